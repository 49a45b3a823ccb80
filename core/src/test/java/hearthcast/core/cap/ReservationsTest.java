package hearthcast.core.cap;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.core.cap.Quota.Request;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** One origin. {@link ReservedEgressTest} has both sides. */
class ReservationsTest {
    private static final long SHARE = 1_000_000;

    private long nowUs;
    private long contentBytesPerS;
    private int walks;

    private final Map<Long, Long> floors = new HashMap<>() {
        @Override
        public Collection<Long> values() {
            walks++;
            return super.values();
        }
    };

    @Test
    void requestsOfAllSendersWalkThemOnceATick() {
        Reservations origin = origin(349, 100);
        run(origin, 4, () -> {});
        walks = 0;

        for (long sender = 0; sender < 349; sender++) {
            assertThat(origin.onRequest(new Request(sender, 1, 0, nowUs, nowUs, 0, 1_000, 0)))
                    .extracting(Quota.Grant::granted)
                    .isEqualTo(1_000L);
            assertThat(contentBytesPerS).isEqualTo(SHARE - 349 * 100 - (sender + 1) * 1_000);
        }

        assertThat(walks).isLessThanOrEqualTo(1);
    }

    @Test
    void shardsOfTheLastReleaseCostOnlyWhatTheySendAndHaveTheirFloorsBackBeforeASuccessorCanUseThem() {
        Reservations origin = origin(2, SHARE / 6);
        Runnable poll = () -> Set.of(0L, 1L).forEach(shard -> origin.onTold(shard, 10_000));

        run(origin, 1.5, poll);
        assertThat(contentBytesPerS).isEqualTo(SHARE - 20_000);

        run(origin, (double) (Quota.TERM_US - Quota.MARGIN_US) / 1e6, () -> {});
        assertThat(contentBytesPerS).isLessThanOrEqualTo(SHARE - 2 * (SHARE / 6));
    }

    @Test
    void thoseThatAreSilentNeverTakeAllThatIsLeftButThoseThatAreHeardMay() {
        Reservations origin = origin(2, 1_000);
        run(origin, 4, () -> Set.of(0L, 1L).forEach(shard -> origin.onTold(shard, SHARE * 45 / 100)));
        assertThat(contentBytesPerS).isEqualTo(SHARE / 10);

        run(origin, 4, () -> {});
        assertThat(contentBytesPerS).isEqualTo(SHARE / 2 - 2_000);
    }

    private Reservations origin(int senders, long floor) {
        for (long sender = 0; sender < senders; sender++) {
            floors.put(sender, floor);
        }
        Reservations origin = new Reservations(
                () -> nowUs,
                0,
                new Reservations.Fixed(SHARE, new Floors(SHARE, floors), rate -> contentBytesPerS = rate));
        origin.follow();
        return origin;
    }

    private void run(Reservations origin, double seconds, Runnable eachTick) {
        for (long untilUs = nowUs + (long) (seconds * 1e6); nowUs + Quota.TICK_US <= untilUs; ) {
            eachTick.run();
            nowUs += Quota.TICK_US;
            origin.follow();
        }
    }
}
