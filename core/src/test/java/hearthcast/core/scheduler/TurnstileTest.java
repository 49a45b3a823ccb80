package hearthcast.core.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.protocol.message.Need;
import org.junit.jupiter.api.Test;

class TurnstileTest {
    private static final long POLL_US = 100_000;
    private static final long PROMPT_US = 20_000;
    private static final long LATE_US = 200_000;

    private final Turnstile turnstile = new Turnstile(0);
    private long nowUs;

    @Test
    void aShardThatIsBehindGivesFewTurnsAtAFullOrigin() {
        assertThat(turnsPerS(LATE_US, true)).isBetween(10, 20);
    }

    @Test
    void itGivesAsManyAsEverAtOneWithRoom() {
        assertThat(turnsPerS(LATE_US, false)).isGreaterThan(240);
    }

    @Test
    void andOnceItHasCaughtUp() {
        turnsPerS(LATE_US, true);
        assertThat(turnsPerS(PROMPT_US, true)).isGreaterThan(240);
    }

    /** In the third second of more knocks than it has turns for. */
    private int turnsPerS(long tripUs, boolean isFull) {
        turnstile.onPollAnswered(PROMPT_US);
        int given = 0;
        for (int poll = 0; poll < 30; poll++, nowUs += POLL_US) {
            turnstile.onPollAnswered(tripUs);
            turnstile.onPoll(0, isFull);
            for (int knock = 0; knock < 100; knock++) {
                given += turnstile.take(Need.RESCUE, nowUs) && poll >= 20 ? 1 : 0;
            }
        }
        return given;
    }
}
