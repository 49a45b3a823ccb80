package hearthcast.transport.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;

class SteadyClockTest {
    private long trueUs;
    private long suspendedUs;
    private long pauseUs;

    /** A time daemon runs the slewed clocks 8% fast. */
    private final LongSupplier clock = KernelClock.unslewedSinceBoot(
            () -> trueUs, () -> trueUs * 108 / 100 + suspendedUs, () -> (trueUs += pauseUs) * 108 / 100);

    @Test
    void itKeepsTheTrueRateCountsASuspensionAndNeverGoesBack() {
        long beganUs = clock.getAsLong();
        trueUs += 1_000_000;
        assertThat(clock.getAsLong() - beganUs).isEqualTo(1_000_000);

        suspendedUs += 5_000_000;
        assertThat(clock.getAsLong() - beganUs).isEqualTo(6_000_000);

        pauseUs = 300_000;
        assertThat(clock.getAsLong() - beganUs).isEqualTo(6_300_000);
    }
}
