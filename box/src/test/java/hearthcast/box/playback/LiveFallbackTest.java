package hearthcast.box.playback;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.client.index.FallbackUrl;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A home is cut off while a player that keeps its first templates watches live DASH. The fallback is the encoder's folder. */
class LiveFallbackTest extends ChannelStage {
    private static final String[] VLC = {"User-Agent", "VLC/3.0.21"};

    @AutoClose
    Nginx cdn;

    @BeforeEach
    void cutOff(@TempDir Path scratch) throws Exception {
        cdn = new Nginx(scratch, folder, "location = /moved/top.mpd { return 302 /a/top.mpd; }");
        encoder.segment(0, HIGH, LOW);
        start(encoder, "top.mpd", false);
        encode(1, HIGH, LOW);
        cluster.fallbacks.put(0, FallbackUrl.parse(cdn.url(cdn.own, "/a/top.mpd?site=1")));
        assertThat(mpd()).contains("<S d=\"2\" r=\"1\" t=\"0\"");
        cluster.isCutOff = true;
        encode(2, HIGH, LOW);
    }

    @Test
    void itsMpdGoesOnUnderTheSameNamesWhichLeadToTheEncodersFiles() throws Exception {
        rewrite("<S .*?/>", "<S t='2' d='2'/><S d='7'/><S d='1' r='1'/>");
        rewrite("startNumber='0'", "startNumber='1'");

        assertThat(mpd())
                .contains("hearthcast-live/0/3/$Time$.m4s?token=t&amp;hearthcast-edition=0")
                .contains("<S d=\"2\" r=\"0\" t=\"2\"/><S d=\"7\" r=\"0\" t=\"4\"/><S d=\"1\" r=\"1\" t=\"11\"/>");
        assertThat(location("hearthcast-live/0/2/2.m4s")).isEqualTo(atCdn("900-1.m4s"));
        assertThat(location("hearthcast-live/0/3/12.m4s")).isEqualTo(atCdn("300-4.m4s"));
        assertThat(cluster.get("tv/hearthcast-live/0/3/13.m4s", VLC).statusCode())
                .isEqualTo(404);
    }

    @Test
    void segmentsThatOnlyTheClockListsAreListedUpToThePresent() throws Exception {
        rewrite("<SegmentTimeline>.*</SegmentTimeline>", "");
        rewrite("startNumber='0'", "startNumber='0' duration='2'");

        Matcher run = Pattern.compile("<S d=\"2\" r=\"(\\d+)\" t=\"(\\d+)\"").matcher(mpd());

        assertThat(run.find()).isTrue();
        long newest = Long.parseLong(run.group(2)) / 2 + Long.parseLong(run.group(1));
        assertThat(newest).isGreaterThan(1);
        assertThat(location("hearthcast-live/0/2/" + 2 * newest + ".m4s")).isEqualTo(atCdn("900-" + newest + ".m4s"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"T00:00:00Z T00:01:00Z", "</MPD> </", "id='300' id='other'", "d='2' d='two'"})
    void anMpdThatDoesNotGoOnFromThePublishersLeadsToNoSegment(String change) throws Exception {
        rewrite(change.split(" ", -1)[0], change.split(" ", -1)[1]);

        assertThat(location("top.mpd")).isEqualTo(atCdn("top.mpd"));
        assertThat(cluster.get("tv/hearthcast-live/0/2/2.m4s?hearthcast-waited-ms=60000", VLC)
                        .statusCode())
                .isEqualTo(503);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "</Period>|</Period><Period id='next'/>",
                "id='p'|id='p' start='P0Y0M0DT0H0M0.000S'",
                "(?s)2026-01-01T00:00:00Z(.*?)<Period|2025-12-31T23:59:00Z$1<Period id='gone' duration='PT1M'/><Period"
            })
    void itsPeriodsAreReadAsThePublisherReadsThem(String change) throws Exception {
        rewrite(change.split("[|]", -1)[0], change.split("[|]", -1)[1]);

        assertThat(location("hearthcast-live/0/2/2.m4s")).isEqualTo(atCdn("900-1.m4s"));
    }

    @Test
    void itsSegmentsAreWhereItsMpdRedirects() throws Exception {
        cluster.fallbacks.put(0, FallbackUrl.parse(cdn.url(cdn.own, "/moved/top.mpd")));

        assertThat(location("hearthcast-live/0/2/2.m4s")).isEqualTo(cdn.url(cdn.own, "/a/900-1.m4s"));
    }

    @Test
    void whatItWasToldOfStillLeadsThereUntilTheHomeHasCaughtUp() throws Exception {
        encoder.segment(3, HIGH, LOW);
        mpd();
        cluster.isCutOff = false;

        assertThat(location("hearthcast-live/0/2/6.m4s")).isEqualTo(atCdn("900-3.m4s"));
        assertThat(cluster.get("tv/hearthcast-live/0/2/4.m4s", VLC).statusCode())
                .isEqualTo(200);
    }

    private void rewrite(String pattern, String text) throws Exception {
        encoder.write(
                "top.mpd", Files.readString(encoder.folder.resolve("top.mpd")).replaceAll(pattern, text));
    }

    private String mpd() throws Exception {
        return new String(cluster.get("tv/top.mpd?token=t", VLC).body(), UTF_8);
    }

    private String location(String path) throws Exception {
        return cluster.get("tv/" + path + "?token=t", VLC)
                .headers()
                .firstValue("Location")
                .orElse("");
    }

    private String atCdn(String file) {
        return cdn.url(cdn.own, "/a/" + file + "?site=1&token=t");
    }
}
