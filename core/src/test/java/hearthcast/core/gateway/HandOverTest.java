package hearthcast.core.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Title;
import hearthcast.core.catalog.Track;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongToIntFunction;
import org.junit.jupiter.api.Test;

class HandOverTest {
    private static final int TOP = 0;
    private static final int MIDDLE = 1;
    private static final int LOWEST = 2;
    private static final int SOUND = 3;
    private static final Title FILM = new Title(
            0,
            "film",
            List.of(track(4_000, MIDDLE), track(2_000, LOWEST), track(1_000, Track.NONE), track(128, Track.NONE)),
            false,
            0,
            0);
    private static final Title CHANNEL = new Title(0, "channel", FILM.tracks(), true, 0, 0);

    @Test
    void nothingWaitsWhileTheTopIsAdvised() {
        assertThat(delayUs(TOP, TOP)).isZero();
        assertThat(delayUs(LOWEST, TOP)).isZero();
        assertThat(delayUs(SOUND, SOUND)).isZero();
    }

    @Test
    void thePaceIsJustTooSlowForTheRungAboveTheAdvisedOne() {
        assertThat(delayUs(LOWEST, LOWEST)).isEqualTo(2_000_000);
        assertThat(delayUs(LOWEST, MIDDLE)).isEqualTo(1_000_000);
    }

    @Test
    void onlyALivePlayerIsRefusedEarlyOnAnUpperRungAndNotOnceItHasInsistedOnIt() {
        Guide live = new Guide(TOP, _ -> LOWEST, () -> 0);
        assertThat(ask(live, CHANNEL, TOP, 0)).hasValue(4_000_000);
        assertThat(ask(live, CHANNEL, TOP, 0)).isEmpty();
        assertThat(ask(live, CHANNEL, TOP, 1)).isEmpty();
        assertThat(ask(live, CHANNEL, MIDDLE, 2)).hasValue(4_000_000);
        assertThat(ask(live, CHANNEL, MIDDLE, 2)).isEmpty();
        for (int sequence = 2; sequence < 6; sequence++) {
            assertThat(ask(live, CHANNEL, LOWEST, sequence)).isEmpty();
        }
        assertThat(ask(live, CHANNEL, TOP, 6)).as("a third of six segments").hasValue(8_000_000);

        assertThat(ask(live, CHANNEL, TOP, 7))
                .as("a segment that came in time shows nothing")
                .isPresent();

        Guide onDemand = new Guide(TOP, _ -> LOWEST, () -> 0);
        ask(onDemand, FILM, TOP, 0);
        assertThat(ask(onDemand, FILM, MIDDLE, 1)).isEmpty();
    }

    @Test
    void aBrowserLeavesTheTopOnItsBufferOnlyIfThatIsLongerThanShakas() {
        Guide guide = new Guide(TOP, _ -> MIDDLE, () -> 0);
        List<Long> seconds = new ArrayList<>();
        for (int sequence = 0; sequence < 6; sequence++) {
            ask(guide, FILM, TOP, sequence);
            seconds.add(
                    Math.round(guide.pace(FILM, TOP, sequence, 2_000_000, true).timeUs() / 1e6));
        }
        assertThat(seconds).containsExactly(0L, 0L, 4L, 4L, 8L, 8L);
    }

    @Test
    void withoutAShortageABrowserGetsEvenAFarLargerSegmentThanListedInAQuarterOfItsPlayingTime() {
        for (Title title : List.of(FILM, CHANNEL)) {
            Guide guide = new Guide(TOP, _ -> TOP, () -> 0);
            for (int sequence = 0; sequence <= 4; sequence++) {
                ask(guide, title, TOP, sequence);
            }
            assertThat(guide.pace(title, TOP, 4, 1_000_000, true).timeUs()).isEqualTo(500_000);
            assertThat(guide.pace(title, TOP, 4, 16_000_000, true).timeUs()).isEqualTo(1_000_000);
        }
    }

    /** As hls.js does it: the lowest rung to measure the line, the same segment on the top one, and on to the edge. */
    @Test
    void aPlayerThatTunesInIsNotPacedUntilItHasFilledItsBufferAndIsThenSteeredDown() {
        Guide guide = new Guide(TOP, _ -> LOWEST, () -> 0);
        ask(guide, CHANNEL, LOWEST, 10);
        List<Long> seconds = new ArrayList<>();
        for (int sequence = 10; sequence <= 14; sequence++) {
            ask(guide, CHANNEL, TOP, sequence);
            seconds.add(Math.round(
                    guide.pace(CHANNEL, TOP, sequence, 2_000_000, false).timeUs() / 1e6));
        }
        assertThat(seconds).containsExactly(0L, 0L, 0L, 0L, 4L);
    }

    @Test
    void aSegmentThatALivePlayerOnlyProbesIsNotTakenForItsBuffer() {
        long[] nowUs = {0};
        Guide guide = new Guide(TOP, _ -> LOWEST, () -> nowUs[0]);
        ask(guide, CHANNEL, TOP, 8);
        for (int sequence = 10; sequence <= 14; sequence++, nowUs[0] += 3_500_000) {
            ask(guide, CHANNEL, TOP, sequence);
        }
        assertThat(guide.surplusUs(CHANNEL)).isNegative();
    }

    @Test
    void aPlayerThatAsksAgainOnALowerRungIsNotPacedPastTheEndOfItsBuffer() {
        long[] nowUs = {0};
        Guide guide = new Guide(TOP, _ -> LOWEST, () -> nowUs[0]);
        for (int sequence = 0; sequence < 10; sequence++, nowUs[0] += 4_000_000) {
            ask(guide, CHANNEL, TOP, sequence);
        }
        nowUs[0] -= 1_000_000;
        ask(guide, CHANNEL, MIDDLE, 9);
        assertThat(guide.pace(CHANNEL, MIDDLE, 9, 1_000_000, true).timeUs()).isEqualTo(1_000_000);
    }

    @Test
    void twoPlayersOnOneLadderEachHaveAGuideAndSoAreSteered() {
        Guides guides = new Guides(() -> new Guide(TOP, _ -> LOWEST, () -> 0));
        for (int step = 0; step < 5; step++) {
            for (int sequence : new int[] {step, 40 + step}) {
                assertThat(guides.of(sequence).moveTo(FILM, sequence)).isEqualTo(step == 0);
            }
        }
    }

    @Test
    void theLastByteComesWithinThePlayingTime() {
        assertThat(delayUs(TOP, LOWEST)).isBetween(3_800_000, 3_999_999);
    }

    @Test
    void aLongBufferIsSpentAtUpToTwiceThePlayingTime() {
        assertThat(HandOver.delayUs(FILM, TOP, LOWEST, 2_000_000, 1_000_000)).isBetween(4_800_000, 5_000_000);
        assertThat(HandOver.delayUs(FILM, TOP, LOWEST, 4_000_000, 60_000_000)).isBetween(7_800_000, 8_000_000);
    }

    @Test
    void aWarningOutlastsAFlickerOnlyForAPlayerStillOnTheTopRung() {
        for (int track : new int[] {TOP, MIDDLE}) {
            long[] nowUs = {0};
            Guide guide = new Guide(TOP, _ -> nowUs[0] == 0 ? LOWEST : TOP, () -> nowUs[0]);
            List<Integer> advice = new ArrayList<>();
            for (int sequence = 0; sequence < 3; sequence++, nowUs[0] += 4_000_000) {
                assertThat(guide.moveTo(FILM, sequence)).isEqualTo(sequence == 0);
                guide.onRequested(FILM, track, sequence);
                advice.add(guide.advised());
            }
            assertThat(advice).containsExactly(LOWEST, track == TOP ? LOWEST : TOP, TOP);
        }
    }

    @Test
    void aRequestDoesNotWaitForTheAdviceThatAnotherIsWaitingFor() {
        CompletableFuture<Integer> second = new CompletableFuture<>();
        Guide[] guide = new Guide[1];
        LongToIntFunction outlook = segment -> {
            if (SegmentKey.sequence(segment) == 1) {
                second.completeAsync(() -> {
                    guide[0].moveTo(FILM, 1);
                    guide[0].onRequested(FILM, TOP, 1);
                    return guide[0].advised();
                });
                assertThat(second).succeedsWithin(Duration.ofSeconds(10)).isEqualTo(TOP);
            }
            return TOP;
        };
        guide[0] = new Guide(TOP, outlook, () -> 0);
        guide[0].moveTo(FILM, 0);
        guide[0].onRequested(FILM, TOP, 0);
        assertThat(second).isCompleted();
    }

    private static OptionalLong ask(Guide guide, Title title, int track, int sequence) {
        guide.moveTo(title, sequence);
        OptionalLong trialUs = guide.trialUs(title, track, sequence);
        guide.onRequested(title, track, sequence);
        return trialUs;
    }

    private static int delayUs(int track, int advised) {
        return HandOver.delayUs(FILM, track, advised, FILM.tracks().get(track).segmentBytes(), 0);
    }

    private static Track track(int kbps, int lower) {
        return new Track(kbps, kbps * 500, 4_000, 100, lower);
    }
}
