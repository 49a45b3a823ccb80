package hearthcast.core;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A town whose shared link shrinks for a minute, behind a short queue that drops and behind long ones that delay. */
class OverloadTest {
    private static final double UNLIMITED = 1e9;

    @ParameterizedTest
    @CsvSource({"50, 1.2", "50, 2", "50, 3", "250, 1.2", "250, 2", "250, 3", "2000, 1.2", "2000, 2", "2000, 3"})
    void serviceFallsNoFurtherThanCapacityAndReturnsWithIt(int queueMs, double overload) {
        Evening.Period squeezed = squeezeAndRelease(new Evening(queueMs * 1_000L, true), overload);
        assertThat(squeezed.asksPerRequest()).isLessThan(2);
    }

    @ParameterizedTest
    @CsvSource({"50, 1.2", "50, 3", "250, 1.2", "250, 3", "2000, 1.2", "2000, 3"})
    void homesHoldBackWhenOnlyTransfersAreHeldUp(int queueMs, double overload) {
        squeezeAndRelease(new Evening(queueMs * 1_000L, false), overload);
    }

    @ParameterizedTest
    @CsvSource({"50, 2", "50, 3", "250, 2", "250, 3"})
    void behindAShortQueueEvenTheFirstSecondsRefuseNoMoreThanTheExcess(int queueMs, double overload) {
        squeezeSuddenly(queueMs, overload);
    }

    @Test
    @ExpectedToFail(value = "a queue of seconds fills before homes hold back", withExceptions = AssertionError.class)
    void theFirstSecondsOfASqueezeRefuseNoMoreThanTheExcess() {
        squeezeSuddenly(2_000, 2);
        squeezeSuddenly(2_000, 3);
    }

    private static void squeezeSuddenly(int queueMs, double overload) {
        Evening evening = new Evening(queueMs * 1_000L, true);
        double packetsPerS = settle(evening).packetsPerS / overload;
        Evening.Period onset = evening.run(12, packetsPerS);
        evening.run(4, packetsPerS);

        assertThat(onset.refusedShare()).isLessThan(1 - 1 / overload);
    }

    /** Returns a usual period. */
    private static Evening.Period settle(Evening evening) {
        evening.run(8, UNLIMITED);
        Evening.Period usual = evening.run(8, UNLIMITED);
        evening.run(4, UNLIMITED);
        return usual;
    }

    private static Evening.Period squeezeAndRelease(Evening evening, double overload) {
        Evening.Period usual = settle(evening);
        Evening.Period onset = evening.run(12, usual.packetsPerS / overload);
        Evening.Period squeezed = evening.run(40, usual.packetsPerS / overload);
        double roomy = 1.4 * usual.packetsPerS;
        evening.run(4, roomy);
        Evening.Period relieved = evening.run(24, roomy);
        Evening.Period recovered = evening.run(8, roomy);
        evening.run(4, roomy);

        assertThat(usual.refused + usual.downgraded).isZero();
        assertThat(squeezed.refusedShare()).isLessThan(1 - 1 / overload);
        assertThat((double) (onset.refused + squeezed.refused) / (onset.requests + squeezed.requests))
                .isLessThan(1 - 1 / overload);
        assertThat(squeezed.packetsPerS).isLessThan(usual.packetsPerS);
        assertThat(relieved.refusedShare()).isLessThan(0.01);
        assertThat(recovered.refused).isZero();
        assertThat(recovered.downgradedShare()).isLessThan(0.02);
        assertThat(onset.late + squeezed.late + relieved.late).isZero();
        return squeezed;
    }
}
