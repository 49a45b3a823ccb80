package hearthcast.core;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A town whose homes share one processor, as in a drill. The lowest rung costs it about 0.3 of the top one. */
class ShortOfCpuTest {
    private static final double UNLIMITED = 1e9;
    private static final long FIRM = Long.MAX_VALUE;
    private static final long YIELDING_US = 15_000;

    @Test
    void aSlightShortageLowersOnlySomeHomesAndEndsWithIt() {
        Evening evening = town(FIRM);
        double usual = settle(evening);
        evening.run(8, usual / 1.2);
        Evening.Period squeezed = evening.run(24, usual / 1.2);
        evening.run(8, 1.4 * usual);
        Evening.Period relieved = evening.run(8, 1.4 * usual);
        evening.run(4, 1.4 * usual);

        assertThat(squeezed.refused).isZero();
        assertThat(squeezed.downgradedShare()).isBetween(0.2, 0.6);
        assertThat(relieved.refused).isZero();
        assertThat(relieved.downgradedShare()).isLessThan(0.02);
    }

    @ParameterizedTest
    @ValueSource(longs = {FIRM, YIELDING_US})
    void halfTheProcessorStillCarriesEveryPlayerThatNamesItsRung(long sourcesYieldAtUs) {
        Evening evening = town(sourcesYieldAtUs).steered();
        double usual = settle(evening);
        Evening.Period squeezed = evening.run(44, usual / 2);
        evening.run(4, usual / 2);

        assertThat(squeezed.refusedShare()).isLessThan(0.02);
        assertThat(squeezed.late).isZero();
    }

    @Test
    void aFewStarvedSecondsPassSoon() {
        Evening evening = town(FIRM);
        double usual = settle(evening);
        evening.run(5, 0.3 * usual);
        Evening.Period after = evening.run(11, 2 * usual);
        Evening.Period later = evening.run(8, 2 * usual);
        evening.run(4, 2 * usual);

        assertThat(after.refusedShare()).isLessThan(0.01);
        assertThat(later.refused).isZero();
        assertThat(later.downgradedShare()).isLessThan(0.1);
    }

    private static Evening town(long sourcesYieldAtUs) {
        return new Evening(2_000_000, true).onOneProcessor(sourcesYieldAtUs);
    }

    /** Returns the usual load. */
    private static double settle(Evening evening) {
        evening.run(16, UNLIMITED);
        return evening.run(8, UNLIMITED).packetsPerS;
    }
}
