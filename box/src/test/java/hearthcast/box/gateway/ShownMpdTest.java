package hearthcast.box.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.box.gateway.Numbering.Shown;
import hearthcast.client.hls.Piece;
import hearthcast.client.hls.TitleIndex;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.daemon.MirroredFile;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Segments last 2 s. A period that is shown is written as its id, its start, and the media times of its start and segments. */
class ShownMpdTest {
    private static final String PATH = "live/tv.mpd";

    /** Its media times count from the encoder's start, and it lies so many seconds later than that on the timeline. */
    private record Period(int id, String encoder, int fromS, int untilS, int laterS) {
        Period(int id, String encoder, int fromS, int untilS) {
            this(id, encoder, fromS, untilS, 0);
        }
    }

    private Numbering numbering = new Numbering(_ -> true, Numbering.Shifts.NONE, _ -> {}, 0);
    private String window = "";
    private int indexes;

    @Test
    void aStandbyThatAdoptedAnOlderWindowStartsWherePlayersWere() {
        show(0, 0, new Period(0, "a", 0, 30));

        assertThat(show(1, 0, new Period(0, "a", 0, 14), new Period(1, "b", 14, 30)))
                .isEqualTo("0@0 0:0-14");
        assertThat(show(1, 0, new Period(0, "a", 0, 14), new Period(1, "b", 14, 34)))
                .isEqualTo("0@0 0:0-14, 1@30 30:30-34");
        assertThat(show(2, 0, new Period(1, "b", 14, 36), new Period(2, "a", 36, 38)))
                .isEqualTo("1@30 30:30-36, 2@36 36:36-38");
    }

    @Test
    void anIdThatTheOtherSideOfACutUsedNamesNoSecondPeriod() {
        show(0, 0, new Period(0, "a", 0, 10), new Period(1, "c", 10, 20));

        assertThat(show(1, 0, new Period(0, "a", 0, 10), new Period(1, "b", 10, 24)))
                .isEqualTo("0@0 0:0-10, 1@10 10:10-20, 2@20 20:20-24");
    }

    @Test
    void aChannelThatIsPublishedAnewGoesOnOnTheTimelineThatPlayersHave() {
        show(0, 0, new Period(0, "a", 0, 30));
        Shown shown = numbering.show(contents(1, 37, new Period(0, "b", 0, 4)), PATH);

        assertThat(periods(shown)).isEqualTo("0@0 0:0-30, 1@37 0:0-4");
        assertThat(shown.document().text())
                .contains("availabilityStartTime=\"1970-01-01T00:00:00Z\"", "0/$Time$.m4s?hearthcast-edition=0");
        assertThat(show(1, 37, new Period(0, "b", 0, 36))).isEqualTo("1@37 0:0-36");
    }

    @Test
    void playersKeepTheOldEditionUntilOneWithASlowerClockHasNews() {
        show(0, 600, new Period(0, "a", 0, 30));
        assertThat(numbering
                        .show(contents(1, 0, new Period(0, "b", 0, 4)), PATH)
                        .edition())
                .isZero();

        assertThat(show(1, 0, new Period(0, "b", 0, 6))).isEqualTo("0@0 0:0-30, 1@30 4:4-6");
    }

    @Test
    void thePeriodThatPlayersWereInIsListedHoweverLongTheChannelWasAway() {
        show(0, 0, new Period(0, "a", 0, 30));

        assertThat(show(1, 500, new Period(0, "b", 0, 4))).isEqualTo("0@0 0:0-30, 1@500 0:0-4");
    }

    @Test
    void aGatewayThatRestartsKeepsTheTimeline(@TempDir Path folder) {
        for (int start = 0; start < 2; start++) {
            try (NumberingFile file = new NumberingFile(folder.resolve("numbering"))) {
                numbering = new Numbering(_ -> true, file.get("tv"), shifts -> file.put("tv", shifts), 0);
                if (start == 0) {
                    show(0, 0, new Period(0, "a", 0, 30));
                    show(1, 0, new Period(0, "a", 0, 14), new Period(1, "b", 14, 34));
                }
                assertThat(show(1, 0, new Period(0, "a", 0, 14), new Period(1, "b", 14, 36)))
                        .isEqualTo("0@0 0:0-14, 1@30 30:30-36");
            }
        }
    }

    @Test
    void aFileThatNamesNoEditionsOfMpdsStillOpens(@TempDir Path folder) throws IOException {
        MirroredFile.write(folder.resolve("numbering"), """
                {"version":1,"channels":[{"name":"tv",
                "shifts":{"edition":7,"views":{},"moreDiscontinuities":0,"layouts":{}}}]}""".getBytes(UTF_8));
        try (NumberingFile file = new NumberingFile(folder.resolve("numbering"))) {
            assertThat(file.get("tv").edition()).isEqualTo(7);
        }
    }

    /** The second time, the channel comes back in a new edition. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void theWindowStaysDeepThroughAnOutageAndThePeriodBeforeItIsSaidToEnd(int edition) {
        window = " timeShiftBufferDepth=\"PT12S\"";
        Period old = new Period(0, "a", 0, 30);
        Contents last = contents(0, 0, old);
        assertThat(textAt(30, last))
                .isEqualTo(textAt(35, last))
                .isEqualTo(last.document(PATH).text());
        assertThat(textAt(36, last)).contains("PT86400S", "<Period duration=\"PT36S\"");
        assertThat(textAt(60, contents(0, 0, old))).contains("PT86400S");
        assertThat(textAt(62, contents(0, 0, old))).contains("PT86400S");

        for (int untilS = 2; untilS < 10; untilS += 2) {
            Contents back = edition == 0
                    ? contents(0, 0, old, new Period(1, "b", 0, untilS, 70))
                    : contents(1, 70, new Period(0, "b", 0, untilS));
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
    void aPeriodThatGoesOnAfterAnOutageIsSentAsPublished() {
        window = " timeShiftBufferDepth=\"PT12S\"";
        Contents last = contents(0, 0, new Period(0, "a", 0, 30));
        assertThat(textAt(30, last)).isNotEqualTo(textAt(40, last));
        Contents next = contents(0, 0, new Period(0, "a", 0, 42));

        assertThat(textAt(42, next)).isEqualTo(next.document(PATH).text());
    }

    @Test
    void anEndedChannelThatCountedFrom1970StartsAtItsMediaOnceItsViewersHaveSeenTheEnd() {
        List<Contents> both = runningAndEndedFrom1970();
        assertThat(textAt(100, both.getFirst())).contains("Offset=\"0\"");
        assertThat(textAt(102, both.getLast())).contains("Offset=\"0\"");
        assertThat(textAt(105, both.getLast())).contains("Offset=\"0\"", "PT1800000010S");

        assertThat(textAt(120, both.getLast()))
                .contains("Offset=\"1800000000\"", "\"PT10S\"", "r=\"4\" t=\"1800000000\"");
    }

    @Test
    @ExpectedToFail(value = "it is taken for a player that was watching", withExceptions = AssertionError.class)
    void aPlayerThatTunesInJustAfterSuchAnEndStartsAtItsMedia() {
        List<Contents> both = runningAndEndedFrom1970();
        textAt(100, both.getFirst());
        textAt(102, both.getLast());

        assertThat(textAt(105, both.getLast())).contains("Offset=\"1800000000\"");
    }

    /** The second time, the publisher fails again before it has caught up. */
    @ParameterizedTest
    @ValueSource(ints = {0, 60})
    void segmentsFromBeforeAnOutageDoNotEndIt(int awayAgainS) {
        window = " timeShiftBufferDepth=\"PT20S\"";
        Contents last = contents(0, 0, new Period(0, "a", 0, 38));
        textAt(38, last);
        String still = textAt(80, last);

        assertThat(textAt(94, contents(0, 0, new Period(0, "a", 0, 40)))).isEqualTo(still);
        assertThat(textAt(95 + awayAgainS, contents(0, 0, new Period(0, "a", 0, 42))))
                .isEqualTo(still);
        Contents caughtUp = contents(0, 0, new Period(0, "a", 0, 96 + awayAgainS));
        assertThat(textAt(96 + awayAgainS, caughtUp))
                .isEqualTo(caughtUp.document(PATH).text());
    }

    @Test
    void aWindowThatHasJumpedEndsTheOutage() {
        window = " timeShiftBufferDepth=\"PT20S\"";
        Contents last = contents(0, 0, new Period(0, "a", 0, 38));
        textAt(38, last);
        String still = textAt(80, last);
        assertThat(textAt(95, contents(0, 0, new Period(0, "a", 0, 40)))).isEqualTo(still);

        // The period keeps its start and its offset, so its segments lie 76 s into it.
        Contents later = contents(0, 0, new Period(0, "a", 76, 96, -76));
        String jumped = later.document(PATH).text().replace("Offset=\"76\"", "Offset=\"0\"");
        TitleIndex index =
                new TitleIndex(PATH, Map.of(PATH, jumped), later.index().files(), List.of());

        assertThat(textAt(96, new Contents(SegmentKey.of(0, 0, indexes++), index, 0)))
                .isEqualTo(jumped);
    }

    @Test
    void aChannelThatStaysBehindAfterAnOutageIsSentAsPublishedOnceItHasRunForHalfAWindow() {
        window = " timeShiftBufferDepth=\"PT20S\"";
        Contents last = contents(0, 0, new Period(0, "a", 0, 38));
        textAt(38, last);
        textAt(80, last);

        for (int untilS = 40; untilS < 80; untilS += 2) {
            assertThat(textAt(untilS + 54, contents(0, 0, new Period(0, "a", 0, untilS))))
                    .contains(untilS < 50 ? "PT86400S" : "PT20S");
        }
    }

    @Test
    void aChannelThatStaysBehindIsHeldBackForHalfAMinuteAtMost() {
        window = " timeShiftBufferDepth=\"PT600S\"";
        Contents last = contents(0, 0, new Period(0, "a", 0, 38));
        textAt(38, last);
        textAt(200, last);
        textAt(400, last);

        assertThat(textAt(440, contents(0, 0, new Period(0, "a", 0, 40)))).contains("PT86400S");
        assertThat(textAt(470, contents(0, 0, new Period(0, "a", 0, 70)))).contains("PT600S");
    }

    @Test
    void aTakeoverThatBringsNoSegmentLeadsPlayersToItsEdition() {
        window = " timeShiftBufferDepth=\"PT20S\"";
        Contents last = contents(0, 0, new Period(0, "a", 0, 38));
        textAt(38, last);
        textAt(80, last);

        Shown shown = numbering.show(contents(1, 0, new Period(0, "a", 0, 38)), PATH);
        assertThat(shown.edition()).isEqualTo(1);
        assertThat(shown.document().text()).contains("PT86400S");
    }

    @Test
    void anEndThatBringsNoSegmentLeavesTheMpdDynamicForThoseWhoWatch() {
        List<Contents> both = runningAndEndedFrom1970();
        textAt(100, both.getFirst());

        assertThat(textAt(102, both.getLast())).doesNotContain("static");
    }

    @Test
    void thoseWhoWatchGetALengthBeyondTheEndForTwoUpdatesAndThenTheStaticMpd() {
        List<Contents> both = runningAndEndedFrom1970();
        textAt(100, both.getFirst());

        assertThat(textAt(102, both.getLast()))
                .contains("\"dynamic\"", "1970-01-01", "minimumUpdatePeriod=\"PT0.5S\"", "Duration=\"PT1800000020S\"")
                .isEqualTo(textAt(104, both.getLast()));
        assertThat(textAt(105, both.getLast()))
                .isEqualTo(textAt(119, both.getLast()))
                .isEqualTo(both.getLast().document(PATH).text());
    }

    @Test
    @ExpectedToFail(value = "its request looks like a watcher's reload", withExceptions = AssertionError.class)
    void aPlayerThatTunesInWhileOthersAreToldOfTheEndGetsTheStaticMpd() {
        List<Contents> both = runningAndEndedFrom1970();
        textAt(100, both.getFirst());
        textAt(102, both.getLast());

        assertThat(textAt(103, both.getLast())).contains("static");
    }

    @Test
    void anEndThatNobodyWatchedIsStaticAtOnce() {
        List<Contents> both = runningAndEndedFrom1970();
        textAt(100, both.getFirst());

        assertThat(textAt(115, both.getLast())).contains("static");
    }

    private List<Contents> runningAndEndedFrom1970() {
        String text = """
                <MPD KIND publishTime="2027-01-01T00:00:00Z"><Period id="0" start="PT0S"><AdaptationSet><Representation>
                <SegmentTemplate media="$Time$.m4s" presentationTimeOffset="0" timescale="1"><SegmentTimeline>
                <S d="2" r="4" t="1800000000"/></SegmentTimeline></SegmentTemplate></Representation></AdaptationSet></Period></MPD>""";
        return Stream.of(
                        "availabilityStartTime=\"1970-01-01T00:00:00Z\" minimumUpdatePeriod=\"PT0.5S\"",
                        "mediaPresentationDuration=\"PT1800000010S\" type=\"static\"")
                .map(kind -> new Contents(
                        SegmentKey.of(0, 0, indexes++),
                        new TitleIndex(PATH, Map.of(PATH, text.replace("KIND", kind)), Map.of(), List.of()),
                        0))
                .toList();
    }

    @Test
    void anEditionThatCarriesOnIsSentAsPublished() {
        show(0, 0, new Period(0, "a", 0, 30));
        Contents next = contents(1, 0, new Period(0, "a", 0, 30), new Period(1, "b", 80, 82, -50));

        assertThat(numbering.show(next, PATH).document()).isSameAs(next.document(PATH));
    }

    private String textAt(int second, Contents contents) {
        numbering.onAsked(Duration.ofSeconds(second).toNanos());
        return numbering.show(contents, PATH).document().text();
    }

    private String show(int edition, int startS, Period... periods) {
        return periods(numbering.show(contents(edition, startS, periods), PATH));
    }

    private Contents contents(int edition, int startS, Period... periods) {
        Map<String, List<Piece>> files = new HashMap<>();
        StringBuilder text = new StringBuilder("<MPD availabilityStartTime=\"%s\" publishTime=\"%s\"%s>"
                .formatted(Instant.ofEpochSecond(startS), Instant.ofEpochSecond(indexes), window));
        for (Period one : periods) {
            text.append("""
                    <Period id="%d" start="PT%dS"><AdaptationSet><Representation>
                    <SegmentTemplate media="../%1$d/$Time$.m4s" presentationTimeOffset="%d" timescale="1"><SegmentTimeline>
                    <S d="2" r="%d" t="%3$d"/></SegmentTimeline></SegmentTemplate></Representation></AdaptationSet></Period>
                    """.formatted(one.id, one.fromS + one.laterS, one.fromS, (one.untilS - one.fromS) / 2 - 1));
            for (int second = one.fromS; second < one.untilS; second += 2) {
                byte[] content = (one.encoder + second).getBytes(UTF_8);
                files.put(one.id + "/" + second + ".m4s", List.of(Piece.of(0, content, 2, 0, false)));
            }
        }
        TitleIndex index = new TitleIndex(PATH, Map.of(PATH, text + "</MPD>"), files, List.of());
        return new Contents(SegmentKey.of(edition, 0, indexes++), index, 0);
    }

    private static String periods(Shown shown) {
        return Pattern.compile("(?s)id=\"(\\d+)\" start=\"PT(\\d+)S\".*?Offset=\"(\\d+)\".*? r=\"(\\d+)\" t=\"(\\d+)\"")
                .matcher(shown.document().text())
                .results()
                .map(found -> "%s@%s %s:%s-%d"
                        .formatted(
                                found.group(1),
                                found.group(2),
                                found.group(3),
                                found.group(5),
                                Integer.parseInt(found.group(5)) + 2 * Integer.parseInt(found.group(4)) + 2))
                .collect(Collectors.joining(", "));
    }
}
