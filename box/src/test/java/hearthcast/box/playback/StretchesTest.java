package hearthcast.box.playback;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.client.hls.Initialization;
import hearthcast.core.catalog.Title;
import hearthcast.server.publish.Edition;
import java.io.IOException;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The library gives each segment of a rendition the initialisation that its manifest names for it. */
class StretchesTest extends PackageStage {
    StretchesTest() throws IOException {}

    @BeforeEach
    void writeFiles() throws IOException {
        for (String name : List.of("A", "B", "C", "1", "2", "3", "4")) {
            write(name + ".mp4", name);
        }
    }

    @Test
    void eachRungHasItsOwnMapAfterALogoThatTheyShare() throws Exception {
        write("lo.m3u8", playlist(map("A"), "1.mp4", map("B") + "2.mp4"));
        write("hi.m3u8", playlist(map("A"), "1.mp4", map("C") + "3.mp4", "4.mp4", map("A") + "1.mp4"));
        Title title = publish(new Edition(write("top.m3u8", master("lo.m3u8", "hi.m3u8"))));

        assertThat(stretches(title, 2)).containsExactly("A1", "B2");
        assertThat(stretches(title, 3)).containsExactly("A1", "C34", "A1");
    }

    @Test
    void theSameBytesUnderAnotherNameAreNoChange() throws Exception {
        write("B.mp4", "A");
        Title title = publish(new Edition(write("v.m3u8", playlist(map("A"), "1.mp4", map("B") + "2.mp4"))));

        assertThat(stretches(title, 2)).containsExactly("A12");
    }

    @Test
    void aRenditionWithoutAMapIsOneStretch() throws Exception {
        Title title = publish(new Edition(write("v.m3u8", playlist("", "1.mp4", "2.mp4"))));

        assertThat(stretches(title, 2)).containsExactly("12");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "<SegmentTemplate initialization='INIT.mp4' media='$Number$.mp4' duration='1' startNumber='FIRST'/>",
                "<SegmentTemplate initialization='INIT.mp4' media='$Time$.mp4' presentationTimeOffset='FIRST'>"
                        + "<SegmentTimeline><S t='FIRST' d='1'/><S d='1'/></SegmentTimeline></SegmentTemplate>",
                "<SegmentList duration='1'><Initialization sourceURL='INIT.mp4'/>"
                        + "<SegmentURL media='FIRST.mp4'/><SegmentURL media='LAST.mp4'/></SegmentList>"
            })
    void aPeriodMayChangeItsRepresentationsInitialization(String addressing) throws Exception {
        String period = "<Period duration='PT2S'><AdaptationSet><Representation id='v'>" + addressing
                + "</Representation></AdaptationSet></Period>";
        String first = period.replace("INIT", "A").replace("FIRST", "1").replace("LAST", "2");
        String second = period.replace("INIT", "B").replace("FIRST", "3").replace("LAST", "4");
        Title title = publish(new Edition(write("m.mpd", "<MPD>" + first + second + "</MPD>")));

        assertThat(stretches(title, 2)).containsExactly("A12", "B34");
    }

    private static String map(String name) {
        return "#EXT-X-MAP:URI=\"" + name + ".mp4\"\n";
    }

    private List<String> stretches(Title title, int track) throws Exception {
        return Initialization.stretches(title, track, cluster.stored::get).stream()
                .map(one -> one.segments().stream()
                        .map(key -> new String(cluster.stored.get(key), UTF_8))
                        .collect(Collectors.joining("", new String(one.initialization(), UTF_8), "")))
                .toList();
    }
}
