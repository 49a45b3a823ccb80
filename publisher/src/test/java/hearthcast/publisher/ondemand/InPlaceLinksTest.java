package hearthcast.publisher.ondemand;

import static hearthcast.origin.source.Cdn.media;
import static hearthcast.origin.source.Cdn.ok;
import static hearthcast.origin.source.Cdn.status;
import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.client.index.Piece;
import hearthcast.client.index.TitleIndex;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.origin.source.Cdn;
import hearthcast.origin.source.SourceAccess.Top;
import hearthcast.publisher.read.Input;
import hearthcast.publisher.upload.EditionPart;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class InPlaceLinksTest {
    @Test
    void eachLinkHasTheQueryThatItsFileWasReadWith() throws IOException {
        try (Cdn cdn = new Cdn()) {
            cdn.script = ask -> !ask.query().equals(ask.name().equals("ad.ts") ? "sig=own" : "token=top")
                    ? status(403)
                    : ok(
                            ask.name().endsWith(".ts")
                                    ? media("video")
                                    : "#EXTM3U\n#EXTINF:2,\na.ts\n#EXTINF:2,\nad.ts?sig=own\n");
            Edition edition =
                    new Edition(new Input(List.of(cdn.url("/v.m3u8?token=top").toString()), cdn.access()));

            assertThat(edition.parts().stream().map(EditionPart::location).filter(Objects::nonNull))
                    .map(location -> location.url())
                    .containsExactly(cdn.url("/a.ts?token=top"), cdn.url("/ad.ts?sig=own"));
        }
    }

    @Test
    void aFurtherTopIsFoundUnderTheNameThatAnEarlierReleaseGaveIt() throws IOException {
        String list = "#EXTM3U\n#EXTINF:2,\na.ts\n";
        String mpd = """
                <MPD><Period duration="PT2S"><AdaptationSet><Representation id="v">
                <SegmentTemplate duration="2" media="$Number$.m4s"/></Representation></AdaptationSet></Period></MPD>""";
        String folder = "hearthcast-files/127.0.0.1_9000/film/dash/";
        TitleIndex index = new TitleIndex(
                "v.m3u8",
                Map.of("v.m3u8", list, folder + "m.mpd", mpd),
                Map.of(folder + "1.m4s", List.of(new Piece(0, 6, 3, 0))),
                List.of());
        try (Cdn cdn = new Cdn()) {
            cdn.script = ask -> ok(Map.of("v.m3u8", list, "m.mpd", mpd).getOrDefault(ask.name(), media(ask.name())));
            List<Top> tops = Stream.of("/film/hls/v.m3u8", "/film/dash/m.mpd")
                    .map(path -> new Top(cdn.url(path), "OPEN_FILES", false))
                    .toList();

            assertThat(InPlaceFiles.list(0, index, cdn.access().withTops(tops)).read(SegmentKey.of(0, 3, 0)))
                    .asString()
                    .isEqualTo(media("1.m4s"));
        }
    }

    @Test
    void aLinkHasTheSignatureThatWasRenewedWhileItsFileWasRead() throws IOException {
        try (Cdn cdn = new Cdn()) {
            AtomicInteger signature = new AtomicInteger(1);
            cdn.script = ask -> ask.name().equals("v.m3u8")
                    ? ok("#EXTM3U\n#EXTINF:2,\na.ts?sig=" + signature + "\n")
                    : ask.query().equals("sig=" + signature) ? ok(media("video")) : status(403);
            Edition edition = new Edition(new Input(List.of(cdn.url("/v.m3u8").toString()), cdn.access()));
            signature.set(2);
            EditionPart part = edition.parts().getFirst();

            assertThat(part.content().get()).hasSize(6);
            assertThat(part.location().url()).isEqualTo(cdn.url("/a.ts?sig=2"));
        }
    }
}
