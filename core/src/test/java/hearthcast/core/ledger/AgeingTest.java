package hearthcast.core.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.core.ledger.Account.Outcome;
import hearthcast.protocol.auth.Receipt;
import hearthcast.protocol.auth.Run;
import hearthcast.protocol.message.Verdict;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A start is remembered for seven days of real time after it was last heard, whatever else happens. */
class AgeingTest {
    private static final long WEEK_US = TimeUnit.DAYS.toMicros(7);

    private record Lease(long term, int number) {}

    private final LedgerEntry claims = new LedgerEntry();
    private Accounts accounts = new Accounts();

    /** The model remembers every lease, and when each start was last heard. */
    @Property(tries = 20, seed = "1", shrinking = ShrinkingMode.OFF)
    void noLeaseIsPaidTwiceAndNoneExpiresWithinAWeekOfItsStartsLastReceipt(@ForAll long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        accounts = new Accounts();
        Replicas replicas = new Replicas(random);
        Set<Lease> paid = new HashSet<>();
        Map<Long, Long> heardUs = new HashMap<>();
        List<Long> terms = new ArrayList<>();
        int expired = 0;
        for (int step = 0; step < 3_000; step++) {
            if (step < 20 || random.nextInt(6) == 0) {
                terms.add(term(terms.size() + 1, random.nextBoolean()));
            }
            long term = random.nextInt(3) == 0 ? terms.get(random.nextInt(terms.size())) : terms.getLast();
            Lease lease = new Lease(term, Run.number(random.nextInt(20), random.nextInt(4)));
            Outcome outcome = claim(term, lease.number);
            if (outcome == Outcome.TOO_OLD) {
                expired++;
                // One that was never heard began before a start that has been forgotten.
                assertThat(replicas.nowUs - heardUs.getOrDefault(term, 0L)).isGreaterThan(WEEK_US);
            } else {
                assertThat(outcome.isFresh() ? Outcome.FRESH : outcome)
                        .isEqualTo(paid.add(lease) ? Outcome.FRESH : Outcome.REPEAT);
                heardUs.put(term, replicas.nowUs);
            }
            if (step == 0 || step > 600) {
                replicas.run(random.nextInt(1, 200));
            }
            accounts = step % 500 == 0 ? EarlierRelease.copy(accounts) : accounts;
        }
        assertThat(expired).as("it does forget").isPositive();
    }

    @Property(tries = 20, seed = "2", shrinking = ShrinkingMode.OFF)
    void theClockNeverGainsOnRealTime(@ForAll long seed) {
        accounts = new Accounts();
        Replicas replicas = new Replicas(new SplittableRandom(seed));
        long tickedUs = -Pendulum.TICK_US;
        for (int step = 0; step < 20_000; step++) {
            int before = accounts.ticks();
            replicas.run(1);
            if (accounts.ticks() != before) {
                assertThat(accounts.ticks()).isEqualTo(before + 1);
                assertThat(replicas.nowUs - tickedUs).isGreaterThanOrEqualTo(Pendulum.TICK_US);
                tickedUs = replicas.nowUs;
            }
        }
        assertThat(accounts.ticks()).isGreaterThan(1_000);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aReceiptIsPaidBehindThousandsOfLaterStartsAndFurtherOnesWaitForRoom(boolean isBlind) {
        age(Duration.ofMinutes(1));
        int start = 1;
        int unheard = 4_500;
        while (start < 10_000 && claim(term(start, isBlind), 0).isFresh()) {
            start += start + 1 == unheard ? 2 : 1;
        }
        assertThat(start).isGreaterThan(5_000);
        age(Duration.ofDays(7));
        accounts = EarlierRelease.copy(accounts);

        assertThat(claim(term(start, isBlind), 0)).isEqualTo(Outcome.NO_ROOM);
        assertThat(claim(term(1, isBlind), 0)).isEqualTo(Outcome.REPEAT);
        assertThat(claim(term(1, isBlind), 1).isFresh()).isTrue();

        age(Duration.ofHours(1));
        assertThat(claim(term(start, isBlind), 0)).isEqualTo(Outcome.FRESH);
        assertThat(claim(term(2, isBlind), 0)).isEqualTo(Outcome.TOO_OLD);
        assertThat(claim(term(1, isBlind), 2).isFresh()).isTrue();
        // Only starts that have been forgotten raise the floor, and of blind ones only the lowest.
        assertThat(claim(term(unheard, isBlind), 0).isFresh()).isEqualTo(isBlind);
    }

    @Test
    void aReceiptThatFindsNoRoomStaysOnItsBoxUntilThereIsSome() {
        LedgerWorld world = new LedgerWorld(1);
        world.accounts = accounts;
        age(Duration.ofMinutes(1));
        int start = 1;
        while (start < 10_000 && claim(term(start, false), 0).isFresh()) {
            start++;
        }
        LedgerWorld.Box box = world.new Box(10);
        TotalsTest.prove(box.outbox, term(start, false), 0, 0);
        world.run(60 * LedgerWorld.SECOND);
        assertThat(box.verdicts).isEmpty();
        assertThat(world.count(FrontCounter.TOO_MANY_STARTS)).isPositive();

        age(Duration.ofDays(8));
        world.run(60 * LedgerWorld.SECOND);

        assertThat(box.verdicts.values()).containsExactly(Verdict.CREDITED);
    }

    @Test
    void aBoxThatSwellsItsStartsWaitsAndStillFitsASnapshot() {
        age(Duration.ofMinutes(1));
        for (int start = 1; start <= 100; start++) {
            claim(term(start, false), 0);
        }
        Set<Outcome> outcomes = new HashSet<>();
        for (int start = 1; start < 100; start++) {
            for (int grant = 1; grant < 1_000; grant += outcomes.contains(Outcome.NO_ROOM) ? 1_000 : 1) {
                claims.claim(10, term(start, false), Depth.MOST, Run.number(grant, 63), 100, Receipt.OF_RUN, false);
                outcomes.add(apply(claims.take()));
            }
        }

        assertThat(outcomes).containsOnly(Outcome.OVERTAKEN, Outcome.NO_ROOM);
        assertThat(EarlierRelease.copy(accounts).scan().next().encode())
                .isEqualTo(accounts.scan().next().encode());
    }

    @Test
    void aBoxThatRestartsDailyTakesAWeeksMemoryAndKeepsItsLastNineStartsForGood() {
        for (int day = 1; day <= 30; day++) {
            age(Duration.ofDays(1));
            claim(term(day, false), 0);
        }
        assertThat(accounts.scan().next().starts[0]).hasSize(1 + 8 * (Credited.WORDS + 2));

        age(Duration.ofDays(100));
        claim(term(31, false), 0);
        assertThat(claim(term(22, false), 1)).isEqualTo(Outcome.TOO_OLD);
        assertThat(claim(term(23, false), 1)).isEqualTo(Outcome.OVERTAKEN);
    }

    @Test
    void ofBlindStartsItKeepsTheLastFour() {
        for (int day = 1; day <= 30; day++) {
            claim(term(day, true), 0);
        }
        age(Duration.ofDays(8));
        claim(term(31, true), 0);

        assertThat(claim(term(27, true), 1)).isEqualTo(Outcome.TOO_OLD);
        assertThat(claim(term(28, true), 1).isFresh()).isTrue();
    }

    /** The two closes differ in what they paid of a start that both have forgotten, and remember the same of it. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void aRestoreChangesNoPayForAStartThatTheLastCloseHadForgotten(int paidLease) {
        claim(term(1, false), 0);
        Accounts backup = EarlierRelease.copy(accounts);
        claim(term(1, false), paidLease);
        for (int day = 2; day <= 20; day++) {
            age(Duration.ofDays(1));
            claim(term(day, false), 0);
        }
        accounts.close(new Periods.Closed("one", 0, 1), 0);
        assertThat(claim(term(1, false), 2)).isEqualTo(Outcome.TOO_OLD);
        Accounts latest = accounts;

        accounts = backup.doubted(false, false);
        assertThat(claim(term(1, false), 2).isFresh()).isTrue();
        EarlierRelease.apply(accounts, LedgerEntry.adopting(latest.scan().next(), 1, 1));

        assertThat(accounts.balance(10)).isEqualTo(latest.balance(10));
        assertThat(accounts.open()).isEmpty();
    }

    /** 0.6.0 stamped them with a count of receipts, which says nothing of their age. */
    @ParameterizedTest
    @ValueSource(longs = {0, 1L << 30, 1L << 37, (1L << 38) - 1})
    void startsFromBeforeTheFirstTickGetAWholeWeekFromThen(long receipts) {
        Records account = new Records(1);
        new Account(account, 0).open(10);
        for (int start = 1; start <= 20; start++) {
            OpenStarts.remember(account, 0, term(start, false), 0, 0, Receipt.OF_RUN, Retention.of(0, receipts));
        }
        accounts.restore(account);

        age(Duration.ofDays(7).plusMinutes(1));
        claim(term(21, false), 0);
        assertThat(claim(term(1, false), 1)).isEqualTo(Outcome.OVERTAKEN);

        age(Duration.ofHours(1));
        claim(term(22, false), 0);
        assertThat(claim(term(2, false), 1)).isEqualTo(Outcome.TOO_OLD);
    }

    private static long term(int start, boolean isBlind) {
        return isBlind ? TermIds.firstOf(start) : 1_000L * start;
    }

    private void age(Duration time) {
        for (long minute = 0; minute < time.toMinutes(); minute++) {
            accounts.apply(ByteBuffer.wrap(LedgerEntry.ticking(accounts.ticks())));
        }
    }

    private Outcome claim(long term, int number) {
        claims.claim(10, term, 0, number, 100, Receipt.OF_RUN, false);
        return apply(claims.take());
    }

    private Outcome apply(byte[] entry) {
        return Outcome.values()[accounts.apply(ByteBuffer.wrap(entry))[0]];
    }

    /**
     * All three propose, as if each took itself for the leader. They lag, restart and pause, their ticks commit late or twice,
     * and the whole group may stand still for a month.
     */
    private final class Replicas {
        private final SplittableRandom random;
        private final Pendulum[] pendulums = {new Pendulum(), new Pendulum(), new Pendulum()};
        private final long[] bootUs = new long[3];
        private final int[] applied = new int[3];
        private final List<byte[]> proposed = new ArrayList<>();
        long nowUs;

        Replicas(SplittableRandom random) {
            this.random = random;
            accounts.apply(ByteBuffer.wrap(LedgerEntry.ticking(0)));
            accounts.apply(ByteBuffer.wrap(LedgerEntry.ticking(0)));
            nowUs = Pendulum.TICK_US;
        }

        void run(int steps) {
            for (int step = 0; step < steps; step++) {
                nowUs += random.nextInt(200_000) == 0 ? 4 * WEEK_US : random.nextLong(Pendulum.TICK_US / 2);
                int replica = random.nextInt(3);
                if (random.nextInt(100) == 0) {
                    pendulums[replica] = new Pendulum();
                    bootUs[replica] = random.nextLong(-WEEK_US, WEEK_US);
                    applied[replica] = random.nextInt(applied[replica] + 1);
                } else if (random.nextInt(10) > 0) {
                    applied[replica] = accounts.ticks();
                }
                if (pendulums[replica].isDue(applied[replica], nowUs - bootUs[replica])) {
                    proposed.add(LedgerEntry.ticking(applied[replica]));
                }
                if (!proposed.isEmpty()) {
                    int any = random.nextInt(proposed.size());
                    accounts.apply(ByteBuffer.wrap(random.nextInt(10) == 0 ? proposed.get(any) : proposed.remove(any)));
                }
            }
        }
    }
}
