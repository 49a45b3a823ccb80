package hearthcast.core.pool;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class DelayTest {
    private final Delay delay = new Delay();
    private long nowUs;
    private long boxes;

    @Test
    void aLateAnswerThatAnotherOvertookIsNoQueue() {
        trips(10, 8_000);
        delay.sample(++boxes, 50_000, nowUs + 1_000_000);
        delay.sample(++boxes, 3_000_000, nowUs + 3_500_000);
        assertThat(delay.queueUs(1, nowUs + 3_500_000)).isZero();
    }

    @Test
    void norDoesItLengthenAQueueThatTheOtherMet() {
        trips(10, 8_000);
        delay.sample(++boxes, 300_000, nowUs + 1_000_000);
        delay.sample(++boxes, 3_000_000, nowUs + 3_500_000);
        assertThat(delay.queueUs(1, nowUs + 3_500_000)).isBetween(1L, 300_000L);
    }

    @Test
    void aQueueThatNothingHasMetForTenSecondsIsForgotten() {
        trips(10, 8_000);
        trips(3, 300_000);
        assertThat(delay.queueUs(3, nowUs + 9_000_000)).isPositive();
        assertThat(delay.queueUs(3, nowUs + 10_000_000)).isZero();
    }

    @Test
    void slowTripsInARowAreAQueueUntilOneIsPrompt() {
        trips(10, 8_000);
        trips(2, 108_000);
        assertThat(delay.queueUs(3, nowUs)).isZero();
        trips(1, 108_000);
        assertThat(delay.queueUs(3, nowUs)).isBetween(95_000L, 100_000L);
        trips(1, 8_000);
        assertThat(delay.queueUs(1, nowUs)).isZero();
    }

    @Test
    void heavyJitterIsSeldomAQueue() {
        SplittableRandom random = new SplittableRandom(1);
        int queued = 0;
        for (int trip = 0; trip < 10_000; trip++) {
            trips(1, 20_000 + (long) (30_000 * (random.nextExponential() + random.nextExponential())));
            queued += delay.queueUs(3, nowUs) > 0 ? 1 : 0;
        }
        assertThat(queued).isLessThan(20);
    }

    @Test
    void theUnluckiestOfTripsThatLeftTogetherAreNoQueue() {
        trips(10, 50_000);
        for (long tookUs : new long[] {80_000, 140_000, 150_000, 160_000}) {
            delay.sample(++boxes, tookUs, nowUs + 1_000_000 + tookUs);
        }
        assertThat(delay.queueUs(1, nowUs + 1_200_000)).isZero();
    }

    @Test
    void aPathThatHasBecomeLongerForGoodStopsBeingAQueue() {
        trips(10, 8_000);
        trips(900, 308_000);
        assertThat(delay.queueUs(1, nowUs)).isZero();
    }

    private void trips(int count, long tookUs) {
        for (int trip = 0; trip < count; trip++) {
            nowUs += 1_000_000;
            delay.sample(++boxes, tookUs, nowUs);
        }
    }
}
