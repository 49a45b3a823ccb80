package hearthcast.box.playback;

import static hearthcast.origin.source.Cdn.media;
import static hearthcast.origin.source.Cdn.ok;
import static hearthcast.origin.source.Cdn.status;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.box.playback.SeenMpd.Listed;
import hearthcast.client.index.Piece;
import hearthcast.client.index.TitleIndex;
import hearthcast.client.index.TrackLayout;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Title;
import hearthcast.core.catalog.Track;
import hearthcast.origin.source.Cdn;
import hearthcast.origin.source.Cdn.Ask;
import hearthcast.origin.source.Cdn.Reply;
import hearthcast.publisher.channel.LiveChannel;
import hearthcast.publisher.live.LiveEnv;
import hearthcast.publisher.read.Input;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.LongUnaryOperator;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.w3c.dom.Element;

/** Where a live MPD's segments and events lie on the players' timeline. It begins in 1970, and each file holds its path. */
class LiveTimelineTest {
    private static final int WINDOW = 5;

    @AutoClose
    final MemoryCluster cluster = new MemoryCluster();

    @AutoClose
    final Cdn cdn = new Cdn();

    private final List<String> notices = new ArrayList<>();
    private final List<LiveChannel> running = new ArrayList<>();
    private volatile long nowMs = 100_000_700;
    private volatile Function<Ask, Reply> files = ask -> ok(media(ask.path()));

    private Input.Flag[] flags = {};

    LiveTimelineTest() throws IOException {}

    /** The sound's jump comes one segment after the picture's. */
    @ParameterizedTest
    @ValueSource(longs = {-95_000, 95_000})
    void timestampsThatJumpWithinATimelineStayNearThePresent(long byS) throws Exception {
        serve(() -> mpd(period(
                "p",
                set("video", timeline(s -> s < 100_010 ? s : s + byS))
                        + set("audio", timeline(s -> s < 100_012 ? s : s + byS)))));
        start("a", false);
        for (int second = 0; second < 40; second++) {
            pass(1);
            assertThat(seen().segments()).allMatch(one -> one.endMs() < nowMs + 3000 && one.startMs() > nowMs - 22_000);
        }

        assertThat(played("video")).endsWith("/a/video-" + (100_038 + byS) + ".m4s");
        assertThat(played("audio")).endsWith("/a/audio-" + (100_038 + byS) + ".m4s");
        assertThat(notices)
                .filteredOn(notice -> notice.contains("started over"))
                .hasSize(1);
    }

    @Test
    void oneWildTimestampIsSoonForgotten() throws Exception {
        serve(() -> mpd(period("p", set("video", timeline(s -> s == 100_004 ? 9_000_000 : s)))));
        start("a", false);
        pass(30);

        assertThat(seen().segments().getLast().endMs()).isBetween(nowMs - 3000, nowMs + 1000);
        assertThat(played("video")).endsWith("/a/video-100026.m4s", "/a/video-100028.m4s");
    }

    /** ffmpeg raises the period's start with the number. The publisher also misses a whole window. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aListThatHasSlidLiesAtItsTime(boolean startSlides) throws Exception {
        serve(() -> {
            long first = nowMs / 2000 - WINDOW;
            String list = LongStream.range(first, first + WINDOW)
                    .mapToObj(n -> "<SegmentURL media='video-" + 2 * n + ".m4s'/>")
                    .collect(Collectors.joining(
                            "", "<SegmentList duration='2' startNumber='" + (first + 1) + "'>", "</SegmentList>"));
            return mpd(period("p", set("video", list)).replace("PT0S", "PT" + (startSlides ? 2 * first : 0) + "S"));
        });
        start("a", false);
        pass(6);
        skip(14_000);
        pass(6);

        assertThat(seen().periods()).hasSize(1);
        for (Listed one : seen().segments()) {
            assertThat(cluster.text("tv/" + one.uri())).isEqualTo(media("/a/video-" + one.startMs() / 1000 + ".m4s"));
            assertThat(one.uri()).endsWith("/" + one.startMs() / 1000 + ".m4s");
        }
        assertThat(seen().segments().getLast().endMs()).isEqualTo(100_026_000);
        assertThat(notices).isEmpty();
    }

    @Test
    void aStreamWhoseSoundStopsSlidesOnAndEndsWithItsPicture() throws Exception {
        String sound = set("audio", runs(99_990, 100_000, s -> s));
        serve(() -> mpd(period("p", set("video", timeline(s -> s)) + sound)));
        start("a", false);
        pass(39);
        assertThat(played("video")).hasSizeLessThan(10);

        serve(() -> mpd(period("p", set("video", runs(100_030, 100_040, s -> s)) + sound))
                .replace("dynamic", "static"));
        pass(6);
        assertThat(SeenMpd.millis(seen().root(), "mediaPresentationDuration")).isEqualTo(100_040_000);
    }

    @Test
    void aStreamWhoseSoundIsAMomentLongerEndsWhereBothHaveMedia() throws Exception {
        String sound = runs(0, 4, s -> s).replace("<SegmentTemplate", "<SegmentTemplate timescale='48000'");
        serve(() -> mpd(period(
                        "p",
                        set("video", runs(0, 4, s -> s))
                                + set("audio", sound.replaceFirst("<S .*/>", "<S t='0' d='96256' r='1'/>"))))
                .replace("dynamic", "static"));
        start("a", false);
        pass(2);

        assertThat(SeenMpd.millis(seen().root(), "mediaPresentationDuration")).isEqualTo(4000);
    }

    @Test
    void cuesStayWithTheirPicturesWhenAnotherEncoderTakesOver() throws Exception {
        String cues = """
                <EventStream timescale='10' presentationTimeOffset='70'>
                  <Event id='past' presentationTime='1000090' duration='10'/><Event id='due' presentationTime='1000670'/>
                </EventStream>""";
        serve(() -> mpd(period("p", cues + set("video", timeline(s -> s)))));
        start("a", false);
        start("b", true);
        pass(6);
        running.removeFirst();
        pass(6);

        assertThat(played("video")).containsSequence("/a/video-100004.m4s", "/b/video-100006.m4s");
        assertThat(seen().periods())
                .map(LiveTimelineTest::cues)
                .containsExactly(List.of("past 100002000"), List.of("due 100060000"));
    }

    @Test
    void cuesStayWithTheirPicturesWhenThePackagerMovesItsPeriodsStart() throws Exception {
        serve(() -> {
            long startS = 2 * (nowMs / 2000 - WINDOW);
            String cue = "<EventStream><Event id='due' presentationTime='" + (100_060 - startS) + "'/></EventStream>";
            return mpd(period("p", cue + set("video", timeline(s -> s)))
                    .replace("PT0S", "PT" + startS + "S")
                    .replace("<SegmentTemplate", "<SegmentTemplate presentationTimeOffset='" + startS + "'"));
        });
        start("a", false);
        pass(10);

        assertThat(seen().periods()).map(LiveTimelineTest::cues).containsExactly(List.of("due 100060000"));
    }

    @Test
    void aPeriodThatGoesOnFromAnotherNamesItAsPlayersKnowIt() throws Exception {
        String follows = "<SupplementalProperty schemeIdUri='urn:mpeg:dash:period-continuity:2015' value='one'/>";
        serve(() -> mpd(period("one", set("video", runs(99_990, 99_996, s -> s)))
                + period("two", set("video", runs(0, 4, s -> s)))
                        .replace("PT0S", "PT99996S")
                        .replace("<Representation ", follows + "<Representation ")));
        start("a", false);

        assertThat(SeenMpd.all(seen().root(), "SupplementalProperty"))
                .map(one -> one.getAttribute("value"))
                .containsExactly(seen().periods().getFirst().getAttribute("id"));
    }

    @ParameterizedTest
    @CsvSource({"init.mp4, 100008", "other.mp4, 100004"})
    void aLatePeriodBeginsAfterTheSoundThatPlayersHaveOnlyIfItsPicturesGoOnToo(String map, long startS)
            throws Exception {
        serve(() -> {
            long untilS = nowMs / 2000 * 2;
            String first = set("audio", runs(99_996, untilS > 100_008 ? 100_004 : untilS, s -> s))
                    + set("video", runs(99_996, Math.min(untilS, 100_004), s -> s));
            String rest = runs(100_004, untilS, s -> s)
                    .replace("<SegmentTemplate", "<SegmentTemplate presentationTimeOffset='100004'");
            String second = period("two", set("audio", rest) + set("video", rest.replace("init.mp4", map)));
            return mpd(period("one", first) + (untilS > 100_008 ? second.replace("PT0S", "PT100004S") : ""));
        });
        start("a", false);
        pass(11);

        assertThat(played("video"))
                .containsSequence("/a/video-100004.m4s", "/a/video-100006.m4s", "/a/video-100008.m4s");
        assertThat(SeenMpd.millis(seen().periods().getLast(), "start")).isEqualTo(1000 * startS);
    }

    /** As a new session at an ad server has. */
    @Test
    void periodsThatComeBackUnderOtherIdsAreNotTakenAgain() throws Exception {
        serve(() -> {
            String session = nowMs < 100_005_000 ? "x" : "y";
            return mpd(period(session + 1, set("video", runs(99_990, 99_996, s -> s)))
                    + period(session + 2, set("video", runs(0, nowMs / 2000 * 2 - 99_996, s -> s)))
                            .replace("PT0S", "PT99996S"));
        });
        start("a", false);
        pass(6);

        assertThat(seen().segments()).map(Listed::startMs).isSorted().doesNotHaveDuplicates();
        assertThat(seen().periods()).hasSize(2);
    }

    @Test
    void anEncoderThatRestartsOnTheSameTimelineWithOtherSettingsGetsANewPeriod() throws Exception {
        files = ask -> ok(media(ask.name().equals("init.mp4") ? "init " + (nowMs > 100_006_000) : ask.path()));
        serve(() -> mpd(period(
                "p",
                set(
                        "video",
                        nowMs > 100_005_000 && nowMs < 100_010_000
                                ? runs(99_994, 100_004, s -> s)
                                : timeline(s -> s)))));
        start("a", false);
        pass(12);

        for (Listed one : seen().segments()) {
            assertThat(cluster.text("tv/" + one.initialization()))
                    .isEqualTo(media("init " + (one.startMs() >= 100_004_000)));
        }
        assertThat(played("video")).containsSequence("/a/video-100002.m4s", "/a/video-100004.m4s");
    }

    @Test
    void aGatewaysPlayersKeepTheirTimelineWhenTheChannelIsPublishedAnew() throws Exception {
        serve(() -> mpd(period("p", set("video", timeline(s -> s)))));
        start("a", false);
        cluster.get("tv/m.mpd");
        running.clear();
        skip(6000);
        serve(() -> mpd(period("p", set("video", runs(0, 2, s -> s)))).replace("01T00:00:00Z", "02T03:46:44Z"));
        start("b", false);

        SeenMpd sent = SeenMpd.of(cluster.text("tv/m.mpd"));
        assertThat(sent.root().getAttribute("availabilityStartTime")).isEqualTo("1970-01-01T00:00:00Z");
        assertThat(sent.segments())
                .map(one -> one.period() + " " + one.startMs())
                .endsWith("0 99998000", "1 100004000");
        List<Listed> pinned =
                SeenMpd.of(new String(cluster.get("tv/m.mpd").body(), UTF_8)).segments();
        assertThat(cluster.text("tv/" + pinned.getFirst().uri())).isEqualTo(media("/a/video-99990.m4s"));
        assertThat(cluster.text("tv/" + pinned.getLast().uri())).isEqualTo(media("/b/video-0.m4s"));
    }

    @Test
    void aPeriodsLastSegmentThatFailsOnceIsNotPassedOverForTheNextPeriod() throws Exception {
        files = ask -> ask.name().equals("video-100000.m4s") && cdn.count(ask.name()) == 1
                ? status(503)
                : ok(media(ask.path()));
        serve(() -> nowMs < 100_004_000
                ? mpd(period("one", set("video", runs(99_998, 100_000, s -> s))))
                : mpd(period("one", set("video", runs(99_998, 100_002, s -> s)))
                        + period("two", set("video", runs(0, 2, s -> s))).replace("PT0S", "PT100002S")));
        start("a", false);
        pass(6);

        assertThat(played("video")).containsExactly("/a/video-99998.m4s", "/a/video-100000.m4s", "/a/video-0.m4s");
    }

    @Test
    void aRunThatStatesItsNumberIsFetchedByIt() throws Exception {
        serve(() -> mpd(period("p", set("video", runs(99_994, 100_000, s -> s))))
                .replace("$Time$", "$Number$")
                .replace("t='99996'", "t='99996' n='7'"));
        start("a", false);

        assertThat(played("video")).containsExactly("/a/video-1.m4s", "/a/video-7.m4s", "/a/video-8.m4s");
    }

    @Test
    void afterALongOutageThePeriodThatPlayersAreInIsStillListed() throws Exception {
        serve(() -> mpd(period("p", set("video", timeline(s -> s)))));
        start("a", false);
        skip(44_000);
        serve(() -> mpd(period("p", set("video", runs(0, 2, s -> s)))).replace("01T00:00:00Z", "02T03:47:22Z"));
        pass(1);

        assertThat(played("video")).containsExactly("/a/video-99998.m4s", "/a/video-0.m4s");
    }

    @Test
    void aRestartsPeriodWaitsForSoundThatIsListedLate() throws Exception {
        serve(() -> mpd(period("p", set("video", timeline(s -> s)) + set("audio", timeline(s -> s)))));
        start("a", false);
        serve(() -> {
            String made = runs(0, nowMs / 2000 * 2 - 99_998, s -> s);
            return mpd(period("p", set("video", made) + (nowMs < 100_007_000 ? "" : set("audio", made))))
                    .replace("01T00:00:00Z", "02T03:46:40Z");
        });
        pass(6);
        assertThat(seen().periods()).hasSize(1);

        pass(3);
        assertThat(SeenMpd.all(seen().periods().getLast(), "Representation")).hasSize(2);
        assertThat(seen().periods()).hasSize(2);
    }

    @Test
    void aRestartOfFfmpegWithoutSoundWaitsForNone() throws Exception {
        String head = "<ProgramInformation></ProgramInformation><ServiceDescription id='0'></ServiceDescription>";
        serve(() -> mpd(head + period("p", set("video", timeline(s -> s)) + set("audio", timeline(s -> s)))));
        start("a", false);
        serve(() -> mpd(head + period("p", set("video", runs(0, nowMs / 2000 * 2 - 99_998, s -> s))))
                .replace("01T00:00:00Z", "02T03:46:40Z"));
        pass(3);

        assertThat(seen().periods()).hasSize(2);
    }

    @Test
    void aDurationWithAFractionKeepsTheNumbersInStepWithTheClock() throws Exception {
        serve(() -> mpd(period(
                "p", set("video", "<SegmentTemplate duration='2.5' startNumber='0' media='video-$Number$.m4s'/>"))));
        start("a", false);
        pass(10);

        assertThat(played("video")).endsWith("/a/video-40002.m4s", "/a/video-40003.m4s");
        assertThat(seen().segments().getLast().endMs()).isEqualTo(100_010_000);
    }

    /** As its --ad_cues does, live. */
    @Test
    void shakaPackagersPeriodsKeepTheMediaTimesOfTheFirst() throws Exception {
        serve(() -> {
            StringBuilder periods = new StringBuilder();
            for (long fromS = 99_990; fromS < nowMs / 2000 * 2; fromS += 8) {
                periods.append(period(
                                "p" + fromS, set("video", runs(fromS, Math.min(fromS + 8, nowMs / 2000 * 2), s -> s)))
                        .replace("PT0S", "PT" + (fromS == 99_990 ? 0 : fromS) + "S"));
            }
            return "<!--Generated with https://github.com/shaka-project/shaka-packager version v3-->"
                    + mpd(periods.toString()).replace("PT10S", "PT60S");
        });
        start("a", false);
        pass(20);

        assertThat(seen().segments())
                .map(one -> one.startMs() / 1000)
                .isEqualTo(LongStream.range(0, 15).mapToObj(n -> 99_990 + 2 * n).toList());
        assertThat(played("video")).contains("/a/video-100006.m4s").endsWith("/a/video-100018.m4s");
        assertThat(notices).isEmpty();
    }

    @Test
    void aMirrorThatLagsIsNoRestart() throws Exception {
        serve(() -> mpd(period(
                "p",
                set(
                        "video",
                        nowMs > 100_005_000 && nowMs < 100_009_000
                                ? runs(99_990, 100_000, s -> s)
                                : timeline(s -> s)))));
        start("a", false);
        pass(12);

        assertThat(played("video")).doesNotHaveDuplicates().endsWith("/a/video-100010.m4s");
        assertThat(notices).isEmpty();
    }

    @Test
    void norIsOneThatLagsAsAnotherPublisherTakesOver() throws Exception {
        serve(() -> mpd(period(
                "p",
                set(
                        "video",
                        nowMs > 100_005_000 && nowMs < 100_009_000
                                ? runs(99_990, 100_000, s -> s)
                                : timeline(s -> s)))));
        start("a", false);
        pass(4);
        running.clear();
        pass(1);
        start("a", false);
        pass(6);

        assertThat(played("video")).doesNotHaveDuplicates().endsWith("/a/video-100008.m4s");
        assertThat(seen().periods()).hasSize(1);
    }

    @ParameterizedTest
    @CsvSource({"403, false, 15", "403, true, 90", "200, false, 15", "200, true, 90"})
    void aManifestThatIsDeniedOrEmptyIsWaitedForLikeOneThatIsMissing(int code, boolean standby, int seconds)
            throws Exception {
        cdn.script = _ -> Cdn.status(code);
        start("a", standby);
        pass(seconds);
        serve(() -> mpd(period("p", set("video", timeline(s -> s)))));
        pass(10);

        assertThat(played("video")).isNotEmpty();
    }

    @Test
    void aSegmentThatOneServerLacksForAMomentLeavesNoGap() throws Exception {
        files = ask -> ask.name().equals("video-100000.m4s") && cdn.count(ask.name()) == 1
                ? Cdn.status(404)
                : ok(media(ask.path()));
        serve(() -> mpd(period("p", set("video", runs(99_996, nowMs / 4000 * 4, s -> s)))));
        start("a", false);
        pass(6);

        assertThat(played("video")).contains("/a/video-100000.m4s", "/a/video-100002.m4s");
    }

    @Test
    void segmentsThatGetLongerAreListedAsSuch() throws Exception {
        serve(() -> mpd(period(
                "p",
                set(
                        "video",
                        runs(99_998, 100_000, s -> s)
                                .replace(
                                        "</SegmentTimeline>",
                                        nowMs < 100_010_000
                                                ? "</SegmentTimeline>"
                                                : "<S d='10' r='" + (nowMs / 10_000 - 10_001)
                                                        + "'/></SegmentTimeline>")))));
        start("a", false);
        pass(60);

        assertThat(cluster.titles.get("tv").tracks()).allMatch(track -> track.segmentMs() > 7000);
    }

    @Test
    void oneFailedRequestAtTheStartLeavesNoGap() throws Exception {
        files = ask -> ask.name().equals("video-99994.m4s") && cdn.count(ask.name()) == 1
                ? status(503)
                : ok(media(ask.path()));
        serve(() -> mpd(period("p", set("video", timeline(s -> s)))));
        start("a", false);
        pass(1);

        assertThat(played("video")).hasSize(WINDOW).contains("/a/video-99994.m4s");
    }

    @Test
    void aFileOfTheEncodersLastRunIsNotTakenForTheOneThatTheClockLists() throws Exception {
        serve(() -> mpd(period("p", set("video", "<SegmentTemplate duration='2' media='video-$Number$.m4s'/>")))
                .replace("00:00:00Z", "00:00:10Z"));
        skip(10_000);
        files = ask -> {
            boolean isOld = ask.name().equals("video-50002.m4s") && nowMs < 100_015_000;
            return ok(
                    media(isOld ? "old" : ask.path()),
                    "Last-Modified: Thu, 01 Jan 1970 00:00:" + (isOld ? "01" : "59") + " GMT");
        };
        start("a", false);
        pass(8);

        assertThat(played("video")).endsWith("/a/video-50002.m4s", "/a/video-50003.m4s", "/a/video-50004.m4s");
    }

    @Test
    void norIsItIfTheEncoderKeepsItsInitialisationSegmentAndIsLateWithItsFirst() throws Exception {
        openWithOldFiles(() -> nowMs < 100_004_000, "old");

        assertThat(played("video")).isNotEmpty().doesNotContain("old");
        assertThat(notices).anyMatch(notice -> notice.contains("--stored-opening"));
    }

    @Test
    void aChannelThatOpensWithStoredFilesPlaysThemIfItsOperatorSaysSo() throws Exception {
        flags = new Input.Flag[] {Input.Flag.STORED_OPENING};
        openWithOldFiles(() -> true, "stored");

        assertThat(played("video")).contains("stored");
    }

    @Test
    void anAdOfOldFilesPlaysOnWhenThePeriodBeforeItHasLeftTheWindow() throws Exception {
        String template = set("video", "<SegmentTemplate duration='2' media='NAME-$Number$.m4s'/>");
        String show = "<Period id='show' start='PT0S'>" + template.replace("NAME", "show") + "</Period>";
        String ad = "<Period id='ad' start='PT6S'>" + template.replace("NAME", "ad") + "</Period>";
        serve(() -> mpd(nowMs < 100_008_000 ? show + ad : ad).replace("1970-01-01T00:00:00Z", "1970-01-02T03:46:38Z"));
        files = ask -> ok(
                media(ask.name()),
                "Last-Modified: " + (ask.name().startsWith("ad") ? "Thu, 01" : "Fri, 02") + " Jan 1970 03:46:44 GMT");
        start("a", false);
        pass(24);

        assertThat(played("video")).contains("ad-8.m4s");
    }

    private void openWithOldFiles(BooleanSupplier isOld, String content) throws Exception {
        serve(() -> mpd(period(
                        "p",
                        set(
                                "video",
                                "<SegmentTemplate duration='2' initialization='init.mp4' media='video-$Number$.m4s'/>")))
                .replace("1970-01-01T00:00:00Z", "1970-01-02T03:46:38Z"));
        files = ask -> isOld.getAsBoolean() || ask.name().equals("init.mp4")
                ? ok(media(content), "Last-Modified: Thu, 01 Jan 1970 00:00:01 GMT")
                : ok(media(ask.path()), "Last-Modified: Fri, 02 Jan 1970 03:46:44 GMT");
        start("a", false);
        pass(8);
    }

    @Test
    void oneLongSegmentDoesNotSetTheDelayForGood() throws Exception {
        serve(() -> mpd(period("p", set("video", timeline(s -> s).replace("t='99990' d='2'", "t='99962' d='30'")))));
        start("a", false);
        assertThat(SeenMpd.millis(seen().root(), "suggestedPresentationDelay")).isEqualTo(90_000);

        pass(250);
        assertThat(SeenMpd.millis(seen().root(), "suggestedPresentationDelay")).isEqualTo(6000);
    }

    @Test
    void aWindowWithoutADepthNeverSlides() throws Exception {
        String rungs = IntStream.range(0, 250)
                .mapToObj(n -> "<Representation id='" + n + "' bandwidth='9000'/>")
                .collect(Collectors.joining());
        String lone =
                "<SegmentTemplate media='lone.m4s'><SegmentTimeline><S t='100000' d='2'/></SegmentTimeline></SegmentTemplate>";
        String idle = "<AdaptationSet mimeType='text/mp4'>" + lone + rungs + "</AdaptationSet>";
        serve(() -> mpd(period("p", set("video", timeline(s -> s)) + (nowMs < 100_002_000 ? idle : "")))
                .replace(" timeShiftBufferDepth='PT10S'", ""));
        start("a", false);
        pass(220);

        assertThat(played("video")).hasSizeGreaterThan(110).startsWith("/a/video-99990.m4s");
        assertThat(notices).isEmpty();
    }

    @Test
    void thumbnailsKeepTheirTypeAndAFileWithoutSegmentsIsNamed() throws Exception {
        serve(() -> mpd(period(
                "p",
                set("video", timeline(s -> s))
                        + set("image", timeline(s -> s)).replace("image/mp4", "image/jpeg")
                        + set("text", "<BaseURL>all.vtt</BaseURL>"))));
        start("a", false);

        assertThat(cluster.get("tv/" + seen().segments().getLast().uri())
                        .headers()
                        .firstValue("Content-Type"))
                .hasValue("image/jpeg");
        assertThat(notices).singleElement().asString().contains("Representation text", "left out");
    }

    /** Release 32fec20 gave each id a track, offered a period before its tracks were listed, and could list an ad twice. */
    @Test
    void anEarlierReleasesIndexIsAdopted() throws Exception {
        String old = """
                <Period id="%d" start="PT%dS"><AdaptationSet mimeType="video/mp4"><Representation bandwidth="9000" id="%s">
                <SegmentTemplate media="hearthcast-live/%1$d/%d/$Time$.m4s" presentationTimeOffset="0" timescale="1">
                <SegmentTimeline><S d="2" t="0"/></SegmentTimeline></SegmentTemplate></Representation></AdaptationSet></Period>""";
        String text = mpd(old.formatted(0, 99_996, "ad", 3) + old.formatted(1, 99_998, "video", 2)
                + old.formatted(2, 99_996, "ad", 3) + "<Period id='3' start='PT99990S'/>");
        byte[] ad = media("/a/ad-0.m4s").getBytes(UTF_8);
        byte[] show = media("/a/video-0.m4s").getBytes(UTF_8);
        Map<String, List<Piece>> pieces = Map.of(
                "hearthcast-live/0/3/0.m4s", List.of(Piece.of(0, ad, 3, 0, false)),
                "hearthcast-live/1/2/0.m4s", List.of(Piece.of(0, show, 2, 0, false)),
                "hearthcast-live/2/3/0.m4s", List.of(Piece.of(0, ad, 3, 1, false)));
        serve(() -> mpd(period("p", set("video", timeline(s -> s)))));
        start("a", false);
        running.clear();
        Title title = cluster.titles.get("tv");
        List<Track> tracks = Stream.of(0, 1, 2, 2).map(title.tracks()::get).toList();
        cluster.list(new Title(0, "tv", tracks, true, 0, 0));
        cluster.stored.clear();
        cluster.stored.putAll(Map.of(
                SegmentKey.of(0, 0, 0), new TitleIndex("m.mpd", Map.of("m.mpd", text), pieces, List.of()).toBytes(),
                SegmentKey.of(0, 2, 0), show,
                SegmentKey.of(0, 3, 0), ad,
                SegmentKey.of(0, 3, 1), ad));
        serve(() -> mpd(period("ad", set("video", runs(0, 2, s -> s)).replace("id='video'", "id='ad'"))
                        .replace("PT0S", "PT99996S")
                + period("on", set("video", runs(0, 6, s -> s))).replace("PT0S", "PT99998S")
                + (nowMs < 100_006_000
                        ? ""
                        : period("next", set("video", runs(0, 2, s -> s))).replace("PT0S", "PT100004S"))));
        start("a", true);
        pass(8);

        assertThat(seen().segments())
                .map(one -> one.period() + " " + one.startMs() / 1000 + " " + one.id())
                .containsExactly("0 99996 ad", "1 99998 video", "1 100000 video", "1 100002 video", "4 100004 video");
        assertThat(played("ad")).containsExactly("/a/ad-0.m4s");
        assertThat(played("video")).startsWith("/a/video-0.m4s", "/a/video-2.m4s");
    }

    private void serve(Supplier<String> mpd) {
        cdn.script = ask -> ask.name().equals("m.mpd") ? ok(mpd.get()) : files.apply(ask);
    }

    private void start(String encoder, boolean standby) throws IOException {
        Input input = new Input(List.of(cdn.url("/" + encoder + "/m.mpd").toString()), cdn.access(), flags);
        LiveEnv env = new LiveEnv(() -> Instant.ofEpochMilli(nowMs), Runnable::run);
        running.add(new LiveChannel(cluster, "tv", input, 1000, standby, env, notices::add));
        poll();
    }

    private void pass(int seconds) throws IOException {
        for (int step = 0; step < 10 * seconds; step++) {
            skip(100);
            poll();
        }
    }

    private synchronized void skip(long ms) {
        nowMs += ms;
    }

    private void poll() throws IOException {
        for (LiveChannel channel : running) {
            channel.check(() -> cluster.current("tv"));
            channel.poll(nowMs);
        }
    }

    private SeenMpd seen() throws Exception {
        int id = cluster.titles.get("tv").id();
        byte[] index = cluster.stored
                .lowerEntry(SegmentKey.of(id, TrackLayout.INDEX_TRACK + 1, 0))
                .getValue();
        return SeenMpd.of(TitleIndex.fromBytes(index).playlists().get("m.mpd"));
    }

    private List<String> played(String id) throws Exception {
        List<String> played = new ArrayList<>();
        for (Listed one : seen().segments()) {
            if (one.id().equals(id)) {
                played.add(cluster.text("tv/" + one.uri()).substring(1));
            }
        }
        return played;
    }

    /** Each with its time on the MPD's timeline. */
    private static List<String> cues(Element period) {
        Element stream = SeenMpd.all(period, "EventStream").getFirst();
        return SeenMpd.all(stream, "Event").stream()
                .map(event -> event.getAttribute("id") + " "
                        + (SeenMpd.millis(period, "start")
                                + (SeenMpd.number(event, "presentationTime")
                                                - SeenMpd.number(stream, "presentationTimeOffset"))
                                        * 1000
                                        / Math.max(1, SeenMpd.number(stream, "timescale"))))
                .toList();
    }

    private static String mpd(String periods) {
        return "<MPD type='dynamic' availabilityStartTime='1970-01-01T00:00:00Z' timeShiftBufferDepth='PT10S'>"
                + periods + "</MPD>";
    }

    private static String period(String id, String body) {
        return "<Period id='" + id + "' start='PT0S'>" + body + "</Period>";
    }

    private static String set(String type, String addressing) {
        return "<AdaptationSet mimeType='%s/mp4'><Representation id='%s' bandwidth='9000'>%s</Representation></AdaptationSet>"
                .formatted(type, type, addressing);
    }

    /** The newest segments, each at the media time that {@code stamp} gives its second. */
    private String timeline(LongUnaryOperator stamp) {
        return runs(2 * (nowMs / 2000 - WINDOW), 2 * (nowMs / 2000), stamp);
    }

    private static String runs(long fromS, long untilS, LongUnaryOperator stamp) {
        return LongStream.iterate(fromS, second -> second < untilS, second -> second + 2)
                .mapToObj(second -> "<S t='" + stamp.applyAsLong(second) + "' d='2'/>")
                .collect(Collectors.joining(
                        "",
                        "<SegmentTemplate initialization='init.mp4' media='$RepresentationID$-$Time$.m4s'><SegmentTimeline>",
                        "</SegmentTimeline></SegmentTemplate>"));
    }
}
