package hearthcast.core.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class JamTest {
    private final Jam jam = new Jam();
    private long leases;
    private long failures;

    @Test
    void boxesThatLeaveAndPairsThatCannotConnectAreNoJam() {
        assertThat(leastShare(4, 100)).isOne();
        assertThat(leastShare(300, 50)).isOne();
    }

    @Test
    void failuresThatLastHoldBackBytesAndThenRequestsUntilTheyEnd() {
        assertThat(leastShare(7, 100)).isLessThan(1);
        assertThat(jam.requestShare()).isOne();
        leastShare(10, 100);
        assertThat(jam.requestShare()).isLessThan(0.5);
        leastShare(20, 1);
        assertThat(jam.byteShare()).isOne();
    }

    @Test
    void failuresThatHoldingBackDoesNotEndBecomeUsual() {
        leastShare(10, 100);
        leastShare(40, 40);
        assertThat(leastShare(300, 40)).isOne();
    }

    private double leastShare(int seconds, int failedPercent) {
        double least = 1;
        for (int window = 0; window < 10 * seconds; window++) {
            leases += 100;
            failures += failedPercent;
            jam.onWindow(leases, failures);
            least = Math.min(least, jam.byteShare());
        }
        return least;
    }
}
