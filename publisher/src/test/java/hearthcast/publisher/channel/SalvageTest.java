package hearthcast.publisher.channel;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.client.index.Pages;
import hearthcast.client.index.Pages.TextPage;
import hearthcast.client.index.Piece;
import hearthcast.client.index.TitleIndex;
import hearthcast.client.index.TrackLayout;
import hearthcast.publisher.read.PublishedNames;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SalvageTest {
    private static final String ID = "0".repeat(32);
    private static final String PLAYLIST = "#EXTM3U\n#EXT-X-TARGETDURATION:2\n" + key("a") + "#EXTINF:2,\n0.ts\n"
            + TextPage.mark(ID, false) + "#EXTINF:2,\n3.ts\n" + key("c") + "#EXTINF:2,\n4.ts\n";

    private final Map<String, List<Piece>> files = new HashMap<>();

    @Test
    void segmentsKeepTheirNumbersBehindALostPage() throws IOException {
        storeAll(2);

        assertThat(played()).containsExactly("0.ts", "gap", "gap", "3.ts", "4.ts");
    }

    @Test
    void noneIsOfferedWithAKeyThatTheLostPageMayHaveReplaced() throws IOException {
        storeAll(2);
        store("b.key", TrackLayout.KEY_TRACK, 2);

        assertThat(played()).containsExactly("0.ts", "gap", "gap", "gap", "4.ts");
    }

    @Test
    void norWithAVectorThatFollowsFromAGuessedNumber() throws IOException {
        storeAll(TrackLayout.ASSET_TRACK);

        assertThat(played()).startsWith("0.ts").containsOnly("0.ts", "gap");
    }

    @Test
    void norWithAKeyThatIsLost() throws IOException {
        storeAll(2);
        files.remove("c.key");

        assertThat(played()).containsExactly("0.ts", "gap", "gap", "3.ts", "gap");
    }

    @Test
    void anMpdsOtherRunsStayWhereTheyAre() throws IOException {
        String mpd = """
                <MPD type='static' mediaPresentationDuration='PT30S'><Period id='0' start='PT0S'><AdaptationSet contentType='video'>
                <Representation id='v' bandwidth='1000'><SegmentTemplate media='hearthcast-live/0/2/$Time$.m4s'><SegmentTimeline>
                <S t='0' d='2'/>%s<S t='20' d='3' r='1'/>
                </SegmentTimeline></SegmentTemplate></Representation></AdaptationSet></Period></MPD>
                """.formatted(TextPage.mark(ID, true));
        List.of(0, 2, 20, 23).forEach(time -> store("hearthcast-live/0/2/" + time + ".m4s", 2, time));

        assertThat(salvaged("v.mpd", mpd))
                .doesNotContain("hearthcast-page")
                .contains("<S d=\"2\" t=\"0\"/><S d=\"3\" r=\"1\" t=\"20\"/>");
    }

    private static String key(String name) {
        return "#EXT-X-KEY:METHOD=AES-128,URI=\"" + name + ".key\"\n";
    }

    private void storeAll(int track) {
        for (int number = 0; number < 5; number++) {
            store(number + ".ts", track, number);
        }
        store("a.key", TrackLayout.KEY_TRACK, 0);
        store("c.key", TrackLayout.KEY_TRACK, 1);
    }

    private void store(String name, int track, int sequence) {
        files.put(name, List.of(new Piece(0, 16, track, sequence)));
    }

    private List<String> played() throws IOException {
        return PublishedNames.read("v.m3u8", salvaged("v.m3u8", PLAYLIST)).items().stream()
                .filter(item -> item.line().isUri())
                .map(item -> item.gap() ? "gap" : item.line().text())
                .toList();
    }

    private String salvaged(String path, String text) throws IOException {
        TitleIndex head = new TitleIndex(path, Map.of(), Map.of(), List.of());
        TextPage lost = new TextPage(ID, new Piece(0, 10, TrackLayout.ASSET_TRACK, 100), "", 200);
        return Salvage.of(
                        head.with(Map.of(path, text), files, Map.of(), new Pages(List.of(lost), List.of())),
                        0,
                        Map.of())
                .playlists()
                .get(path);
    }
}
