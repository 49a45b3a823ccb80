package hearthcast.box.playback;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.client.index.TrackLayout;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Shelf;
import java.nio.file.Files;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a gateway fetches of an event's pages, and what it makes of them. Long tags make them fill sooner. */
class PagesTest extends EventStage {
    @Test
    void aBoxWithOneGigabytePlaysAnyOf200000RangesOfOneFile() throws Exception {
        int count = 200_000;
        encoder.write(
                "all.ts",
                IntStream.range(0, count).mapToObj("video%7d"::formatted).collect(Collectors.joining()));
        encoder.write(
                "v.m3u8",
                IntStream.range(0, count)
                        .mapToObj(n -> "#EXTINF:2,\n#EXT-X-BYTERANGE:12@" + 12 * n + "\nall.ts\n")
                        .collect(Collectors.joining("", "#EXTM3U\n#EXT-X-TARGETDURATION:2\n", "#EXT-X-ENDLIST\n")));
        passUntilEnded(start(encoder, "v.m3u8", false));

        assertThat(index().toFields().length).isLessThan(400_000);
        assertThat(index().keys(0)
                        .filter(key -> SegmentKey.track(key) == TrackLayout.FIRST_MEDIA_TRACK)
                        .count())
                .isEqualTo(count);
        assertThat(cluster.text("tv/v.m3u8").lines().filter("all.ts"::equals).count())
                .isEqualTo(count);
        cluster.asked.clear();
        for (int n : new int[] {0, 777, 123_456, count - 1}) {
            var answer = cluster.get("tv/all.ts", "Range", "bytes=" + 12 * n + "-" + (12 * n + 11));
            assertThat(answer.body()).asString().isEqualTo("video%7d".formatted(n));
            assertThat(answer.headers().firstValue("Content-Range").orElseThrow())
                    .endsWith("/" + 12 * count);
        }
        assertThat(pagesAsked()).hasSizeLessThan(5);
    }

    @Test
    void aWatcherFetchesNoPageAndAJoinerOnlyThoseOfItsPlaylistThroughATakeover() throws Exception {
        padding = "#EXT-X-VENDOR:" + "x".repeat(9_000) + "\n";
        start(encoder, "v.m3u8", false);
        for (int n = 0; n < 120; n++) {
            if (n == 90) {
                running.clear();
                start(encoder, "v.m3u8", false);
            }
            encoder.write(n + ".ts", "video " + n);
            list(n + 1, "");
            passSeconds(2);
            assertThat(cluster.text("tv/v.m3u8").lines().filter(line -> line.endsWith(".ts")))
                    .hasSize(n + 1);
        }
        assertThat(pagesAsked()).isEmpty();

        cluster.restartGateway();
        assertThat(cluster.text("tv/v.m3u8").lines().filter(line -> line.endsWith(".ts")))
                .hasSize(120);
        assertThat(pagesAsked())
                .hasSize(5)
                .allSatisfy(page -> assertThat(cluster.stored)
                        .as("what puts it in a run that boxes serve")
                        .containsKey(page + Shelf.RUN));
    }

    @Test
    void aPlaylistIsRefusedWholeWhileOneOfItsPagesCannotBeHad() throws Exception {
        padding = "#EXT-X-VENDOR:" + "x".repeat(100) + "\n";
        for (int n = 0; n < 2000; n++) {
            encoder.write(n + ".ts", "video " + n);
        }
        list(2000, "#EXT-X-ENDLIST\n");
        passUntilEnded(start(encoder, "v.m3u8", false));
        cluster.refuses = key -> SegmentKey.track(key) == TrackLayout.ASSET_TRACK;

        assertThat(cluster.get("tv/v.m3u8").statusCode()).isEqualTo(503);
        assertThat(cluster.get("tv/1500.ts").statusCode()).isEqualTo(503);
        assertThat(cluster.text("tv/1999.ts")).isEqualTo("video 1999");
    }

    @Test
    void aPublishedFileInAPageIsNotTakenForAnAutomaticStreams() throws Exception {
        encoder.write("hearthcast-auto-0.ts", "other");
        StringBuilder text = new StringBuilder("#EXTM3U\n#EXT-X-TARGETDURATION:2\n");
        for (int n = 0; n < 2000; n++) {
            encoder.write(n + ".ts", "video " + n);
            text.append("#EXT-X-VENDOR:" + "x".repeat(100) + "\n#EXTINF:2,\n");
            text.append(n == 1500 ? "hearthcast-auto-0" : n).append(".ts\n");
        }
        encoder.write("v.m3u8", text + "#EXT-X-ENDLIST\n");
        passUntilEnded(start(encoder, "v.m3u8", false));

        assertThat(index().files()).doesNotContainKey("hearthcast-auto-0.ts");
        assertThat(cluster.text("tv/hearthcast-auto-0.ts")).isEqualTo("other");
    }

    @Test
    void aSegmentInAPageIsNotDeniedBeforeItIsReadAndVlcGetsNothingForAGap() throws Exception {
        padding = "#EXT-X-VENDOR:" + "x".repeat(1_000) + "\n";
        for (int n = 0; n < 600; n++) {
            encoder.write(n + ".ts", "video " + n);
        }
        Files.delete(encoder.folder.resolve("200.ts"));
        list(600, "");
        start(encoder, "v.m3u8", false);
        pass(STEP_MS);

        assertThat(text("v.m3u8")).doesNotContain("\n300.ts");
        assertThat(cluster.get("tv/300.ts").statusCode()).isEqualTo(503);
        pass(6_000);
        assertThat(cluster.text("tv/300.ts")).isEqualTo("video 300");
        assertThat(cluster.get("tv/200.ts", "User-Agent", "VLC/3").statusCode()).isEqualTo(204);
        assertThat(cluster.get("tv/600.ts").statusCode()).isEqualTo(404);
    }

    /** It begins long after its timeline does, so the gateway moves every period of the recording. */
    @ParameterizedTest
    @CsvSource({"1, 9000", "400, 10"})
    void anMpdOfUnevenSegmentsOrOfManyPeriodsIsWhole(int periods, int each) throws Exception {
        StringBuilder text = new StringBuilder(
                "<MPD type='static' mediaPresentationDuration='PT%dS'>".formatted(100_000 + periods * each * 5 / 2));
        for (int period = 0; period < periods; period++) {
            int zero = period == 0 ? 100_000 : 0;
            text.append(
                    "<Period id='%d' start='PT%dS'><AdaptationSet contentType='video'><Representation id='v' bandwidth='9000'>"
                            .formatted(period, 100_000 - zero + period * each * 5 / 2));
            text.append("<SegmentTemplate startNumber='%d' media='$Number$.m4s'><SegmentTimeline>"
                    .formatted(period * each));
            for (int n = 0; n < each; n++) {
                encoder.write(period * each + n + ".m4s", "video " + (period * each + n));
                text.append("<S %s d='%d'/>".formatted(n == 0 ? "t='" + zero + "'" : "", 2 + n % 2));
            }
            text.append("</SegmentTimeline></SegmentTemplate></Representation></AdaptationSet></Period>");
        }
        encoder.write("top.mpd", text + "</MPD>");
        passUntilEnded(start(encoder, "top.mpd", false));

        assertThat(index().pages().texts()).isNotEmpty();
        List<SeenMpd.Listed> seen = SeenMpd.of(cluster.text("tv/top.mpd")).segments();
        assertThat(seen).hasSize(periods * each);
        for (int n = 0; n < seen.size(); n += 397) {
            assertThat(seen.get(n).startMs()).isEqualTo(n / 2 * 5_000 + n % 2 * 2_000);
            assertThat(cluster.text("tv/" + seen.get(n).uri())).isEqualTo("video " + n);
        }
    }

    private List<Long> pagesAsked() {
        return cluster.asked.stream()
                .filter(key -> SegmentKey.track(key) == TrackLayout.ASSET_TRACK)
                .distinct()
                .toList();
    }
}
