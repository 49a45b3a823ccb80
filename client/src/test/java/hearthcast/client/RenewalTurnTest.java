package hearthcast.client;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.client.RenewalTurn.Circumstances;
import hearthcast.client.RenewalTurn.KeyState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class RenewalTurnTest {
    private static final int HOMES = 200;
    private static final int OVER_S = 21_600;
    private static final Duration OVER = Duration.ofSeconds(OVER_S);
    private static final Circumstances CONTENT = new Circumstances(KeyState.CURRENT, OVER, true, true, false);

    private RenewalTurn turn;
    private long nowMs;

    @Test
    void aPassThatWasMissedAtTheStartIsAskedForAsSoonAsTheLineIsUp() {
        for (int seed = 0; seed < HOMES; seed++) {
            start(seed);
            assertThat(asks(new Circumstances(KeyState.CURRENT, OVER, false, false, false), 3_600))
                    .hasSizeBetween(10, 25);
            assertThat(asks(new Circumstances(KeyState.CURRENT, OVER, false, true, false), 1))
                    .containsExactly(0);
            assertThat(asks(CONTENT, OVER_S)).isEmpty();
        }
    }

    @Test
    void whateverCameBeforeAHomeThatIsShutOutAsksOnceItCan() {
        for (int seed = 0; seed < HOMES; seed++) {
            start(seed);
            SplittableRandom past = new SplittableRandom(seed);
            for (int step = 0; step < 5; step++) {
                boolean isRevoked = past.nextBoolean();
                KeyState key = KeyState.values()[past.nextInt(3)];
                asks(new Circumstances(key, OVER, past.nextBoolean(), isRevoked, isRevoked), past.nextInt(1, 2_000));
            }
            assertThat(asks(new Circumstances(KeyState.RETIRED, OVER, true, true, false), 8))
                    .startsWith(0)
                    .hasSizeGreaterThan(2);
        }
    }

    @Test
    void runningHomesSpreadTheirCallsWhileTheirKeysWork() {
        for (KeyState key : List.of(KeyState.CURRENT, KeyState.OUTDATED)) {
            List<Integer> firsts = new ArrayList<>();
            for (int seed = 0; seed < HOMES; seed++) {
                start(seed);
                asks(CONTENT, 60);
                firsts.add(asks(new Circumstances(key, OVER, false, true, false), OVER_S + 1)
                        .getFirst());
            }
            assertThat(firsts).filteredOn(second -> second < OVER_S / 2).hasSizeBetween(HOMES / 3, 2 * HOMES / 3);
        }
    }

    private void start(int seed) {
        turn = new RenewalTurn(new SplittableRandom(seed));
        nowMs = 0;
    }

    /** The seconds of this stretch in which it asks. */
    private List<Integer> asks(Circumstances now, int seconds) {
        List<Integer> asked = new ArrayList<>();
        for (int second = 0; second < seconds; second++, nowMs += 1_000) {
            if (turn.take(now, nowMs)) {
                asked.add(second);
            }
        }
        return asked;
    }
}
