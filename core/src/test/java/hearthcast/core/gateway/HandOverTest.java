package hearthcast.core.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.core.catalog.Title;
import hearthcast.core.catalog.Track;
import java.util.List;
import org.junit.jupiter.api.Test;

class HandOverTest {
    private static final int TOP = 0;
    private static final int MIDDLE = 1;
    private static final int LOWEST = 2;
    private static final int SOUND = 3;
    private static final int LONG_US = 8_000_000;
    private static final Title FILM = new Title(
            0,
            "film",
            List.of(track(4_000, MIDDLE), track(2_000, LOWEST), track(1_000, Track.NONE), track(128, Track.NONE)),
            false,
            0,
            0);

    @Test
    void nothingWaitsWhileTheTopIsAdvised() {
        assertThat(delayUs(TOP, TOP, LONG_US)).isZero();
        assertThat(delayUs(LOWEST, TOP, LONG_US)).isZero();
        assertThat(delayUs(SOUND, SOUND, LONG_US)).isZero();
    }

    @Test
    void thePaceIsJustTooSlowForTheRungAboveTheAdvisedOne() {
        assertThat(delayUs(LOWEST, LOWEST, LONG_US)).isBetween(1_701_000, 1_800_000);
        assertThat(delayUs(LOWEST, MIDDLE, LONG_US)).isBetween(851_000, 900_000);
    }

    @Test
    void theLastByteComesWithinThePlayingTimeAndTheDeadline() {
        assertThat(delayUs(TOP, LOWEST, LONG_US)).isBetween(3_800_000, 3_999_999);
        assertThat(delayUs(TOP, LOWEST, 1_500_000)).isEqualTo(1_500_000);
    }

    @Test
    void aLongBufferIsSpentAtUpToTwiceThePlayingTime() {
        assertThat(HandOver.delayUs(FILM, TOP, LOWEST, 2_000_000, LONG_US, 1_000_000))
                .isBetween(4_800_000, 5_000_000);
        assertThat(HandOver.delayUs(FILM, TOP, LOWEST, 4_000_000, 60_000_000, 60_000_000))
                .isBetween(7_800_000, 8_000_000);
    }

    private static int delayUs(int track, int advised, int deadlineUs) {
        return HandOver.delayUs(FILM, track, advised, FILM.tracks().get(track).segmentBytes(), deadlineUs);
    }

    private static Track track(int kbps, int lower) {
        return new Track(kbps, kbps * 500, 4_000, 100, lower);
    }
}
