package hearthcast.core.predict;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class PredictTest {
    private static final long HOUR_S = 3_600;
    private static final long DAY_S = 24 * HOUR_S;
    private static final Outlook STEADY = new Outlook(200_000, 0.5f, 1);
    private static final Outlook FLAKY = new Outlook(300, 40, 1);

    @Test
    void aBoxThatLeavesEachEveningIsDoubtedOnlyThen() {
        UptimeHistory history = evenings();
        Outlook noon = history.outlook(14 * DAY_S + 12 * HOUR_S, 60);
        Outlook nine = history.outlook(14 * DAY_S + 21 * HOUR_S, 60);
        assertThat(nine.uptimeS()).isEqualTo(16f * HOUR_S);
        assertThat(nine.departuresPerDay()).isCloseTo(1.5f, within(0.1f));
        assertThat(nine.habit()).isGreaterThan(5);
        assertThat(noon.habit()).isLessThan(0.5f);
        StayPredictor untrained = new StayPredictor(60);
        assertThat(1 - untrained.pStays(nine)).isGreaterThan(5 * (1 - untrained.pStays(noon)));
        assertThat(untrained.pStays(STEADY)).isGreaterThan(0.999).isGreaterThan(untrained.pStays(FLAKY));
    }

    @Test
    void historySurvivesStorageAndDamageEmptiesIt() {
        byte[] stored = evenings().toBytes();
        assertThat(UptimeHistory.fromBytes(stored).outlook(15 * DAY_S, 60))
                .isEqualTo(evenings().outlook(15 * DAY_S, 60));
        stored[20] = stored[21] = stored[22] = (byte) 0xff;
        stored[17] = (byte) 0xff;
        assertThat(UptimeHistory.fromBytes(stored).outlook(0, 0)).isEqualTo(Outlook.UNKNOWN);
        assertThat(UptimeHistory.fromBytes(new byte[3]).outlook(0, 0)).isEqualTo(Outlook.UNKNOWN);
    }

    @Test
    void aRestartWithinMomentsKeepsTheUptime() {
        UptimeHistory history = new UptimeHistory();
        history.online(0);
        history.alive(1_000);
        history.online(1_001);
        assertThat(history.outlook(1_001, 60).uptimeS()).isEqualTo(1_001);
        history.online(1_100);
        assertThat(history.outlook(1_101, 60).uptimeS()).isEqualTo(1);
    }

    @Test
    void learnsAFleetThatContradictsThePrior() {
        StayPredictor predictor = new StayPredictor(3_600);
        SplittableRandom random = new SplittableRandom(1);
        for (int lesson = 0; lesson < 100_000; lesson++) {
            predictor.learn(STEADY, random.nextDouble() < 0.6);
            predictor.learn(FLAKY, random.nextDouble() < 0.9);
        }
        assertThat(predictor.pStays(STEADY)).isCloseTo(0.6, within(0.05));
        assertThat(predictor.pStays(FLAKY)).isCloseTo(0.9, within(0.03));
    }

    @Test
    void aMassFailureKeepsTheRankingAndIsForgotten() {
        StayPredictor predictor = new StayPredictor(60);
        SplittableRandom random = new SplittableRandom(1);
        for (int lesson = 0; lesson < 2_000; lesson++) {
            predictor.learn(lesson % 8 == 0 ? FLAKY : STEADY, false);
        }
        assertThat(predictor.pStays(STEADY)).isLessThan(0.95).isGreaterThan(predictor.pStays(FLAKY));
        for (int lesson = 0; lesson < 20_000; lesson++) {
            predictor.learn(lesson % 8 == 0 ? FLAKY : STEADY, lesson % 8 != 0 || random.nextDouble() < 0.97);
        }
        assertThat(predictor.pStays(STEADY)).isGreaterThan(0.99);
    }

    @Test
    void nonsenseFromABoxCannotPoisonIt() {
        StayPredictor predictor = new StayPredictor(60);
        float[] odd = {
            Float.NaN, Float.NEGATIVE_INFINITY, Float.POSITIVE_INFINITY, -1, 0, Float.MIN_VALUE, Float.MAX_VALUE
        };
        for (float first : odd) {
            for (float second : odd) {
                predictor.learn(first, second, first, true);
                assertThat(predictor.pStays(second, first, first)).isBetween(0.0, 1.0);
            }
        }
        assertThat(predictor.pStays(STEADY)).isBetween(0.99, 1.0);
    }

    /** Online from five in the morning to nine in the evening for two weeks, and back again this morning. */
    private static UptimeHistory evenings() {
        UptimeHistory history = new UptimeHistory();
        for (int day = 0; day < 14; day++) {
            history.online(day * DAY_S + 5 * HOUR_S);
            history.alive(day * DAY_S + 21 * HOUR_S);
        }
        history.online(14 * DAY_S + 5 * HOUR_S);
        return history;
    }
}
