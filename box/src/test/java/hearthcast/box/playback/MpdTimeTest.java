package hearthcast.box.playback;

import static hearthcast.origin.source.Cdn.ok;
import static hearthcast.origin.source.Cdn.status;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** However a live MPD spells its times, players get its whole programme. Segment n is there once second 2n + 2 has come. */
class MpdTimeTest extends CdnStage {
    private static final String CLOCKED = "duration='2' startNumber='0'>";

    private volatile long downFromMs = Long.MAX_VALUE / 2;
    private volatile long aheadMs;

    MpdTimeTest() throws IOException {}

    /** The event ends at second 1060. Its source is down for 25 s from the given second. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            1004 | mediaPresentationDuration='PT1060S'                            | ""                 | ""
            1050 | mediaPresentationDuration='PT1060S'                            | ""                 | ""
            1004 | mediaPresentationDuration='PT1060S' minimumUpdatePeriod='PT2S' | ""                 | ""
            1004 | availabilityEndTime='1970-01-01T00:17:40Z'                     | ""                 | ""
            1004 | ""                                                             | duration='PT1060S' | ""
            1004 | ""                                                             | ""                 | endNumber='529'
            1004 | mediaPresentationDuration='PT1060S'                            | ""                 | growing
            1004 | mediaPresentationDuration='PT1060S'                            | ""                 | whole
            """)
    void anEventEndsWhereItSaysAndNoSooner(long downS, String inRoot, String inPeriod, String listing)
            throws Exception {
        downFromMs = 1000 * downS;
        serve(() -> mpd(
                "timeShiftBufferDepth='PT40S' " + inRoot,
                period(
                        "start='PT0S' " + inPeriod,
                        switch (listing) {
                            case "growing" -> timeline(480, Math.min(530, nowMs / 2000));
                            case "whole" -> timeline(480, 530);
                            default -> listing + " " + CLOCKED;
                        })));
        run(58);
        assertThat(playlist("m.mpd")).contains("\"dynamic\"");
        run(30);

        assertThat(playlist("m.mpd")).contains("\"static\"");
        assertThat(track(0)).isEqualTo(videos(480, 530));
    }

    @Test
    void aLengthThatGrowsWithTheEventIsNoEnd() throws Exception {
        serve(() -> {
            long until = Math.min(505, nowMs / 2000);
            return mpd(
                    "minimumUpdatePeriod='PT2S' mediaPresentationDuration='PT" + 2 * until + "S'",
                    period("start='PT0S'", timeline(490, until)));
        });
        run(30);

        assertThat(playlist("m.mpd")).contains("\"dynamic\"");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anEventThatOverrunsAgainAndAgainEndsWhereItLastSaid(boolean isClocked) throws Exception {
        serve(() -> mpd(
                "timeShiftBufferDepth='PT40S' minimumUpdatePeriod='PT2S' mediaPresentationDuration='PT%dS'"
                        .formatted(1016 + 4 * Math.min(3, (nowMs - START_MS) / 6000)),
                period("start='PT0S'", isClocked ? CLOCKED : timeline(490, Math.min(514, nowMs / 2000)))));

        run(26);
        assertThat(playlist("m.mpd")).contains("\"dynamic\"");
        run(30);
        assertThat(playlist("m.mpd")).contains("\"static\"");
        assertThat(track(0)).endsWith("video 513");
    }

    @Test
    void aSegmentIsThereThoughTheDepthIsZero() throws Exception {
        serve(() -> mpd("timeShiftBufferDepth='PT0S'", period("start='PT0S'", CLOCKED)));
        run(10);

        assertThat(track(0)).containsSequence(videos(499, 504));
    }

    @Test
    void aPeriodWithoutAStartWaitsForOne() throws Exception {
        serve(() -> mpd(
                "minimumUpdatePeriod='PT2S'",
                period("id='show' start='PT0S'", timeline(495, Math.min(506, nowMs / 2000)))
                        + period(
                                "id='ad' duration='PT8S'" + (nowMs < 1_008_000 ? "" : " start='PT1012S'"),
                                "presentationTimeOffset='1012' " + timeline(506, 510))));
        run(6);
        assertThat(SeenMpd.of(playlist("m.mpd")).periods()).hasSize(1);
        run(16);

        assertThat(track(0)).isEqualTo(videos(495, 510));
    }

    @ParameterizedTest
    @CsvSource({"direct, -45", "direct, -600", "direct, 90", "http-iso, -45"})
    void segmentsAreCountedByTheClockThatTheSourceNames(String scheme, long aheadS) throws Exception {
        aheadMs = 1000 * aheadS;
        serve(() -> timed(scheme, scheme.equals("direct") ? Instant.ofEpochMilli(nowMs + aheadMs) : "time"));
        run(10);

        long newest = (nowMs + aheadMs) / 2000 - 1;
        assertThat(track(0)).containsSequence(videos(newest - 8, newest));
        SeenMpd seen = SeenMpd.of(playlist("m.mpd"));
        assertThat(Instant.parse(seen.root().getAttribute("availabilityStartTime"))
                                .toEpochMilli()
                        + seen.segments().getLast().endMs())
                .isBetween(nowMs - 5000, nowMs);
    }

    @Test
    void segmentsAreTakenWhileTheTimeServerHangs() throws Exception {
        CompletableFuture<Integer> answer = new CompletableFuture<>();
        nowMs = 1_012_700;
        // With segments of 20 s, a request is given up only after as long.
        cdn.script = ask -> switch (ask.name()) {
            case "m.mpd" -> ok(timed("http-iso", "time").replace("duration='2'", "duration='20'"));
            case "time" -> status(cdn.count("time") == 2 ? answer.join() : 503);
            default -> segment(ask);
        };
        try {
            startWhenReady("/m.mpd");
            run(12);

            assertThat(track(0)).contains("video 49", "video 50");
            assertThat(cdn.count("time")).as("the second request is still open").isLessThan(3);
        } finally {
            answer.complete(503);
        }
    }

    @Test
    void aTimeThatWasWrittenOnceIsNoClock() throws Exception {
        serve(() -> timed("direct", Instant.EPOCH));
        run(10);

        assertThat(track(0)).containsSequence(videos(490, 504));
    }

    @Test
    void aFractionInTheDurationDoesNotAddUp() throws Exception {
        nowMs = 1_800_000_000_000L;
        long newest = (long) ((double) nowMs / 2005.333333) - 1;
        aheadMs = 2000 * (newest + 1) - nowMs;
        serve(() ->
                mpd("timeShiftBufferDepth='PT30S'", period("start='PT0S'", "duration='2.005333333' startNumber='0'>")));

        assertThat(track(0)).endsWith("video " + newest);
    }

    @ParameterizedTest
    @ValueSource(strings = {"missing.xml", "page.xml", "text.xml", "empty.xml", "https://ads.invalid/break"})
    void aPeriodPlaysItsOwnSegmentsIfItsLinkFails(String link) throws Exception {
        serve(() -> mpd(
                "minimumUpdatePeriod='PT2S'",
                period("id='show' start='PT0S'", timeline(495, Math.min(502, nowMs / 2000)))
                        + period(
                                "id='break' start='PT1004S' xlink:href='" + link + "'",
                                "presentationTimeOffset='1004' " + timeline(502, 506))));
        run(14);

        assertThat(track(0)).isEqualTo(videos(495, 506));
        assertThat(playlist("m.mpd")).doesNotContain("href");
    }

    private void serve(Supplier<String> mpd) throws IOException {
        cdn.script = ask -> nowMs >= downFromMs && nowMs < downFromMs + 25_000
                ? status(503)
                : switch (ask.name()) {
                    case "m.mpd" -> ok(mpd.get());
                    case "time" -> ok(Instant.ofEpochMilli(nowMs + aheadMs).toString());
                    case "missing.xml" -> status(404);
                    case "page.xml" -> ok("<html>No ads</html>");
                    case "text.xml" -> ok("No ads");
                    case "empty.xml" -> ok("");
                    default -> {
                        long age = (nowMs + aheadMs) / 2000
                                - Long.parseLong(ask.name().replaceAll("s-|.m4s", ""));
                        yield age > 0 && age < 25 ? segment(ask) : status(404);
                    }
                };
        startWhenReady("/m.mpd");
    }

    private static String timed(String scheme, Object value) {
        return mpd(
                "timeShiftBufferDepth='PT30S'",
                period("start='PT0S'", CLOCKED)
                        + "<UTCTiming schemeIdUri='urn:mpeg:dash:utc:%s:2014' value='%s'/>".formatted(scheme, value));
    }

    private static String mpd(String attributes, String content) {
        return "<MPD type='dynamic' availabilityStartTime='1970-01-01T00:00:00Z' %s>%s</MPD>"
                .formatted(attributes, content);
    }

    private static String period(String attributes, String template) {
        return """
                <Period %s><AdaptationSet mimeType='video/mp4'><Representation id='v'>
                <SegmentTemplate media='s-$Number$.m4s' %s</SegmentTemplate></Representation></AdaptationSet></Period>""".formatted(attributes, template);
    }

    private static String timeline(long first, long until) {
        return "startNumber='%d'><SegmentTimeline><S t='%d' d='2' r='%d'/></SegmentTimeline>"
                .formatted(first, 2 * first, until - first - 1);
    }

    private static List<String> videos(long first, long until) {
        return LongStream.range(first, until).mapToObj(n -> "video " + n).toList();
    }
}
