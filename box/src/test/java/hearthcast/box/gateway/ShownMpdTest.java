package hearthcast.box.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Segments last 2 s. */
class ShownMpdTest {
    /** Its media times count from the encoder's start, and it lies so many seconds later than that on the timeline. */
    private record Period(int id, int fromS, int untilS, int laterS) {
        Period(int id, int fromS, int untilS) {
            this(id, fromS, untilS, 0);
        }
    }

    private final ShownMpd shown = new ShownMpd();
    private String window = "";
    private int updates;

    @Test
    void theWindowStaysDeepThroughAnOutageAndThePeriodBeforeItIsSaidToEnd() {
        window = " timeShiftBufferDepth=\"PT12S\"";
        Period old = new Period(0, 0, 30);
        Document last = mpd(old);
        assertThat(textAt(30, last)).isEqualTo(textAt(35, last)).isEqualTo(last.text());
        assertThat(textAt(36, last)).contains("PT86400S", "<Period duration=\"PT36S\"");
        assertThat(textAt(60, mpd(old))).contains("PT86400S");
        assertThat(textAt(62, mpd(old))).contains("PT86400S");

        for (int untilS = 2; untilS < 10; untilS += 2) {
            Document back = mpd(old, new Period(1, 0, untilS, 70));
            assertThat(textAt(70 + untilS, back))
                    .contains("PT12S", "<Period duration=\"PT29.5S\" id=\"0\"", "PT70S")
                    .containsOnlyOnce("duration");
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1600, 1500, 1900})
    void aPeriodWithOnlyTheEndOfOneSegmentKeepsSomeDurationBeforeAHole(int offsetMs) {
        String period = """
                <Period id="%d" start="PT%dS"><AdaptationSet><Representation>
                <SegmentTemplate timescale="1000" presentationTimeOffset="%d">
                <SegmentTimeline><S t="0" d="2000"/></SegmentTimeline>
                </SegmentTemplate></Representation></AdaptationSet></Period>""";
        LiveMpd mpd = new LiveMpd("<MPD>" + period.formatted(0, 10, offsetMs) + period.formatted(1, 70, 0) + "</MPD>");

        assertThat(mpd.markEarlyEnds(false)).isTrue();
        assertThat(Duration.parse(mpd.periods().getFirst().element().getAttribute("duration")))
                .isPositive()
                .isLessThan(Duration.ofMillis(2000 - offsetMs));
    }

    @Test
    void aPlayerThatTunesInDuringAnOutageStartsOnTheLastSegmentsOfADeepWindow() {
        window = " timeShiftBufferDepth=\"PT12S\" suggestedPresentationDelay=\"PT6S\"";
        Document last = mpd(new Period(0, 0, 30));
        textAt(30, last);

        assertThat(textAt(60, last))
                .contains("PT86400S", "<Period duration=\"PT36S\"", "suggestedPresentationDelay=\"PT12S\"");
    }

    @Test
    void aViewerWhoReturnsLongAfterAnOutageGetsTheNewestMpdThoughTheChannelLags() {
        window = " timeShiftBufferDepth=\"PT12S\"";
        Document last = mpd(new Period(0, 0, 30));
        textAt(30, last);
        textAt(40, last);
        Document lagging = mpd(new Period(0, 0, 280));

        assertThat(textAt(300, lagging)).contains("r=\"139\"");
    }

    @Test
    void longThumbnailsDoNotSayWhereAPeriodEnds() {
        String set = """
                <AdaptationSet %s><Representation><SegmentTemplate timescale="1">
                <SegmentTimeline><S t="0" d="%d" r="%d"/></SegmentTimeline></SegmentTemplate></Representation></AdaptationSet>""";
        String sets = set.formatted("contentType='video'", 2, 49) + set.formatted("mimeType='image/jpeg'", 60, 0);
        LiveMpd mpd = new LiveMpd(
                "<MPD><Period start='PT0S'>" + sets + "</Period><Period start='PT140S'>" + sets + "</Period></MPD>");

        mpd.markEarlyEnds(false);

        assertThat(mpd.periods().getFirst().element().getAttribute("duration")).isEqualTo("PT99.5S");
    }

    @Test
    void aPeriodThatGoesOnAfterAnOutageIsSentAsPublished() {
        window = " timeShiftBufferDepth=\"PT12S\"";
        Document last = mpd(new Period(0, 0, 30));
        assertThat(textAt(30, last)).isNotEqualTo(textAt(40, last));
        Document next = mpd(new Period(0, 0, 42));

        assertThat(textAt(42, next)).isEqualTo(next.text());
    }

    @Test
    void anEndedChannelThatCountedFrom1970KeepsItsTimelineForThoseWhoWatch() {
        List<Document> both = runningAndEndedFrom1970();
        assertThat(textAt(100, both.getFirst())).contains("Offset=\"0\"");
        assertThat(textAt(102, both.getLast())).contains("Offset=\"0\"");
        assertThat(textAt(105, both.getLast())).contains("Offset=\"0\"", "PT1800000010S");
    }

    @Test
    void aPlayerThatTunesInJustAfterSuchAnEndStartsAtItsMedia() {
        List<Document> both = runningAndEndedFrom1970();
        textAt(100, both.getFirst());
        textAt(102, both.getLast());

        assertThat(shown.recording(both.getLast()).text())
                .contains("static", "Offset=\"1800000000\"", "\"PT10S\"", "r=\"4\" t=\"1800000000\"");
    }

    /** The second time, the publisher fails again before it has caught up. */
    @ParameterizedTest
    @ValueSource(ints = {0, 60})
    void segmentsFromBeforeAnOutageDoNotEndIt(int awayAgainS) {
        window = " timeShiftBufferDepth=\"PT20S\"";
        Document last = mpd(new Period(0, 0, 38));
        textAt(38, last);
        String still = textAt(80, last);

        assertThat(textAt(94, mpd(new Period(0, 0, 40)))).isEqualTo(still);
        assertThat(textAt(95 + awayAgainS, mpd(new Period(0, 0, 42)))).isEqualTo(still);
        Document caughtUp = mpd(new Period(0, 0, 96 + awayAgainS));
        assertThat(textAt(96 + awayAgainS, caughtUp)).isEqualTo(caughtUp.text());
    }

    @Test
    void aWindowThatHasJumpedEndsTheOutage() {
        window = " timeShiftBufferDepth=\"PT20S\"";
        Document last = mpd(new Period(0, 0, 38));
        textAt(38, last);
        String still = textAt(80, last);
        assertThat(textAt(95, mpd(new Period(0, 0, 40)))).isEqualTo(still);

        // The period keeps its start and its offset, so its segments lie 76 s into it.
        Document later = mpd(new Period(0, 76, 96, -76));
        String jumped = later.text().replace("Offset=\"76\"", "Offset=\"0\"");

        assertThat(textAt(96, Document.of(jumped))).isEqualTo(jumped);
    }

    @Test
    void aChannelThatStaysBehindAfterAnOutageIsSentAsPublishedOnceItHasRunForHalfAWindow() {
        window = " timeShiftBufferDepth=\"PT20S\"";
        Document last = mpd(new Period(0, 0, 38));
        textAt(38, last);
        textAt(80, last);

        for (int untilS = 40; untilS < 80; untilS += 2) {
            assertThat(textAt(untilS + 54, mpd(new Period(0, 0, untilS)))).contains(untilS < 50 ? "PT86400S" : "PT20S");
        }
    }

    @Test
    void aChannelThatStaysBehindIsHeldBackForHalfAMinuteAtMost() {
        window = " timeShiftBufferDepth=\"PT600S\"";
        Document last = mpd(new Period(0, 0, 38));
        textAt(38, last);
        textAt(200, last);
        textAt(400, last);

        assertThat(textAt(440, mpd(new Period(0, 0, 40)))).contains("PT86400S");
        assertThat(textAt(470, mpd(new Period(0, 0, 70)))).contains("PT600S");
    }

    @Test
    void aTakeoverThatBringsNoSegmentDoesNotEndTheOutage() {
        window = " timeShiftBufferDepth=\"PT20S\"";
        Document last = mpd(new Period(0, 0, 38));
        textAt(38, last);
        textAt(80, last);

        assertThat(textAt(81, mpd(new Period(0, 0, 38)))).contains("PT86400S");
    }

    @Test
    void anEndThatBringsNoSegmentLeavesTheMpdDynamicForThoseWhoWatch() {
        List<Document> both = runningAndEndedFrom1970();
        textAt(100, both.getFirst());

        assertThat(textAt(102, both.getLast())).doesNotContain("static");
    }

    @Test
    void thoseWhoWatchGetALengthBeyondTheEndForTwoUpdatesAndThenTheStaticMpd() {
        List<Document> both = runningAndEndedFrom1970();
        textAt(100, both.getFirst());

        assertThat(textAt(102, both.getLast()))
                .contains("\"dynamic\"", "1970-01-01", "minimumUpdatePeriod=\"PT0.5S\"", "Duration=\"PT1800000020S\"")
                .isEqualTo(textAt(104, both.getLast()));
        assertThat(textAt(105, both.getLast()))
                .isEqualTo(textAt(119, both.getLast()))
                .isEqualTo(both.getLast().text());
    }

    private List<Document> runningAndEndedFrom1970() {
        String text = """
                <MPD KIND publishTime="2027-01-01T00:00:00Z"><Period id="0" start="PT0S"><AdaptationSet><Representation>
                <SegmentTemplate media="$Time$.m4s" presentationTimeOffset="0" timescale="1"><SegmentTimeline>
                <S d="2" r="4" t="1800000000"/></SegmentTimeline></SegmentTemplate></Representation></AdaptationSet></Period></MPD>""";
        return Stream.of(
                        "availabilityStartTime=\"1970-01-01T00:00:00Z\" minimumUpdatePeriod=\"PT0.5S\"",
                        "mediaPresentationDuration=\"PT1800000010S\" type=\"static\"")
                .map(kind -> Document.of(text.replace("KIND", kind)))
                .toList();
    }

    /** What a player gets that was watching. */
    private String textAt(int second, Document published) {
        long nowNs = Duration.ofSeconds(second).toNanos();
        return (published.text().contains("static")
                        ? shown.endForWatchers(published, null, nowNs)
                        : shown.whileRunning(published, Duration.ZERO, nowNs))
                .text();
    }

    private Document mpd(Period... periods) {
        StringBuilder text = new StringBuilder("<MPD availabilityStartTime=\"%s\" publishTime=\"%s\"%s>"
                .formatted(Instant.EPOCH, Instant.ofEpochSecond(updates++), window));
        for (Period one : periods) {
            text.append("""
                    <Period id="%d" start="PT%dS"><AdaptationSet><Representation>
                    <SegmentTemplate media="../%1$d/$Time$.m4s" presentationTimeOffset="%d" timescale="1"><SegmentTimeline>
                    <S d="2" r="%d" t="%3$d"/></SegmentTimeline></SegmentTemplate></Representation></AdaptationSet></Period>
                    """.formatted(one.id, one.fromS + one.laterS, one.fromS, (one.untilS - one.fromS) / 2 - 1));
        }
        return Document.of(text + "</MPD>");
    }
}
