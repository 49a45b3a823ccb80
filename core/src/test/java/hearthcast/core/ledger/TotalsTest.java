package hearthcast.core.ledger;

import static hearthcast.core.ledger.LedgerWorld.KEYS;
import static hearthcast.core.ledger.LedgerWorld.SECOND;
import static hearthcast.core.ledger.LedgerWorld.ofRun;
import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.core.ledger.Account.Outcome;
import hearthcast.core.ledger.LedgerWorld.Box;
import hearthcast.protocol.auth.Mac;
import hearthcast.protocol.auth.Receipt;
import hearthcast.protocol.auth.Run;
import hearthcast.protocol.message.Verdict;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One receipt for all of a grant's leases. */
class TotalsTest {
    private final LedgerWorld world = new LedgerWorld(1);
    private final Box box = world.new Box(10);

    @Test
    void aGrantThatIsUsedSteadilyGivesOneReceiptThoughAProofIsLostOrLate() {
        box.outbox.mayLease(1, 0, 104 * SECOND);
        for (int index = 0; index < 25; index++) {
            if (index != 3 && index != 7) {
                prove(box.outbox, 1, 0, index);
            }
            world.run(4 * SECOND);
        }
        prove(box.outbox, 1, 0, 7);
        world.run(30 * SECOND);

        assertThat(world.accounts.balance(10)).isEqualTo(new Balance(10, 1, 25_000));
        assertThat(box.store.load()).isEmpty();
    }

    @Property(tries = 60, seed = "3")
    void everyByteIsCreditedOnceThroughPausesOutagesRestartsAndLostAnswers(@ForAll long seed) {
        LedgerWorld faulty = new LedgerWorld(seed);
        Box honest = faulty.new Box(10);
        faulty.faultRate = 0.15;
        long term = honest.outbox.terms().next(0);
        long bytes = 0;
        for (int grant = 0; grant < 200; grant++) {
            faulty.leader = grant / 40 == 2 ? CreditLog.NO_LEADER : grant / 30 % 3;
            if (faulty.random.nextInt(60) == 0) {
                faulty.run(100 * SECOND);
                honest.restart();
                faulty.run(12 * SECOND);
                term = honest.outbox.terms().next(0);
            }
            bytes += play(faulty, honest.outbox, term, grant);
            faulty.run(faulty.random.nextLong(8 * SECOND));
        }
        faulty.faultRate = 0;
        faulty.run(400 * SECOND);

        assertThat(honest.verdicts.values())
                .hasSize((int) faulty.accounts.receipts())
                .containsOnly(Verdict.CREDITED);
        assertThat(honest.verdicts.keySet()).anyMatch(Receipt::isTotal).anyMatch(receipt -> !receipt.isTotal());
        assertThat(faulty.accounts.bytes()).isEqualTo(bytes);
    }

    @Property(tries = 300, seed = "4")
    void inAnyOrderARangeIsCreditedJustIfNoneOfItsLeasesWas(@ForAll long seed) {
        Random random = new Random(seed);
        Accounts accounts = new Accounts();
        LedgerEntry entry = new LedgerEntry();
        BitSet credited = new BitSet();
        for (int claims = 0; claims < 40; claims++) {
            int grant = random.nextInt(8);
            int last = Run.number(grant, random.nextInt(random.nextBoolean() ? 4 : Run.MAX_LEASES));
            boolean isTotal = random.nextBoolean();
            int first = isTotal ? Run.number(grant, 0) : last;
            entry.claim(10, 1, random.nextInt(2), last, 100, isTotal ? Receipt.TOTAL : Receipt.OF_RUN, false);

            Outcome outcome = Outcome.values()[accounts.apply(ByteBuffer.wrap(entry.take()))[0]];

            int before = credited.get(first, last + 1).cardinality();
            assertThat(outcome == Outcome.FRESH).isEqualTo(before == 0);
            assertThat(outcome != Outcome.REPEAT || before == last + 1 - first).isTrue();
            if (outcome == Outcome.FRESH) {
                credited.set(first, last + 1);
            }
        }
    }

    @Test
    void aBoxThatEndsAGrantLateStillKnowsThatItsTotalHasGone() {
        box.outbox.mayLease(1, 0, SECOND);
        prove(box.outbox, 1, 0, 0);
        world.leader = CreditLog.NO_LEADER;
        world.run(40 * SECOND);
        box.outbox.mayLease(1, 0, world.nowUs + SECOND);
        prove(box.outbox, 1, 0, 1);
        world.leader = 0;
        world.run(100 * SECOND);

        assertThat(world.accounts.balance(10)).isEqualTo(new Balance(10, 2, 2_000));
        assertThat(box.verdicts.values()).containsOnly(Verdict.CREDITED);
    }

    @Test
    void aShorterTotalFromAnOldDiskIsNotAcknowledged() {
        prove(box.outbox, 1, 0, 5);
        world.run(30 * SECOND);
        box.store.add(total(1, 0, 3, 4_000));
        box.restart();
        world.run(30 * SECOND);

        assertThat(box.verdicts).containsEntry(total(1, 0, 3, 4_000), Verdict.EXPIRED);
        assertThat(world.accounts.bytes()).isEqualTo(6_000);
    }

    @Test
    void ofTwoTotalsThatACrashLeftTheLaterIsSent() {
        box.store.add(total(1, 0, 3, 4_000));
        box.store.add(total(1, 0, 4, 5_000));
        box.restart();
        world.run(30 * SECOND);

        assertThat(box.verdicts).containsOnlyKeys(total(1, 0, 4, 5_000));
        assertThat(box.store.load()).isEmpty();
    }

    @Test
    void aReplacedOutboxLeavesAloneTheTotalThatItsSuccessorMayHaveSent() {
        Outbox replaced = box.outbox;
        prove(replaced, 1, 0, 0);
        box.restart();
        prove(replaced, 1, 0, 1);
        world.run(60 * SECOND);

        assertThat(world.accounts.balance(10)).isEqualTo(new Balance(10, 2, 2_000));
    }

    @Test
    void aHolderCannotTakeBackWhatItProvedNorATotalEarnMoreThanItsLeases() {
        prove(box.outbox, 1, 0, 2);
        box.outbox.add(ofRun(1, 0, 3, Run.MAX_LEASES, false), total(1, 0, 3, 1_000));
        box.outbox.add(ofRun(1, 1, 0, Run.MAX_LEASES, false), total(1, 1, 0, 9_000));
        box.outbox.add(total(1, 2, 1, 2_300));
        Receipt ofOneLease = ofRun(1, 3, 9, Run.MAX_LEASES, false);
        box.outbox.add(ofOneLease.asTotal(ofOneLease.bytes(), ofOneLease.proof()));
        world.run(60 * SECOND);

        assertThat(world.accounts.bytes()).isEqualTo(5_000);
        assertThat(box.verdicts.values()).filteredOn(Verdict.REJECTED::equals).hasSize(2);
    }

    @Test
    void theFirstUploadOfAGrantThatIsUsedToItsEndIsCreditedWithinTwoMinutes() {
        box.outbox.mayLease(1, 0, 100 * SECOND);
        for (int lease = 0; lease < 25; lease++) {
            int index = lease;
            world.after((2 + 4L * lease) * SECOND, () -> prove(box.outbox, 1, 0, index));
        }

        world.run(122 * SECOND);

        assertThat(world.accounts.bytes()).isPositive();
    }

    /** Each viewer uses one grant after another to its end, as on a live channel. */
    @ParameterizedTest
    @CsvSource({"1, 4", "3, 4", "12, 4", "12, 2", "40, 4"})
    void onABusyBoxEveryUploadIsCreditedWithinTwoMinutesAtLittleCost(int viewers, int segmentS) {
        int rounds = 36;
        int leases = 100 / segmentS;
        int[] grants = {0};
        Map<Integer, Long> unpaidSinceUs = new HashMap<>();
        for (int viewer = 0; viewer < viewers; viewer++) {
            long atUs = world.random.nextLong(100 * SECOND);
            for (int round = 0; round < rounds; round++, atUs += 100 * SECOND - world.random.nextLong(10 * SECOND)) {
                world.after(atUs, () -> {
                    int grant = grants[0]++;
                    box.outbox.mayLease(1, grant, world.nowUs + 100 * SECOND);
                    IntStream.range(0, leases)
                            .forEach(index -> world.after(SECOND * index * segmentS + SECOND, () -> {
                                unpaidSinceUs.put(Run.number(grant, index), world.nowUs);
                                prove(box.outbox, 1, grant, index);
                            }));
                });
            }
        }
        long longestUs = 0;
        while (world.nowUs < 100 * SECOND * (rounds + 3)) {
            world.run(SECOND / 2);
            for (Receipt paid : box.verdicts.keySet()) {
                for (int back = paid.isTotal() ? Run.index(paid.number()) : 0; back >= 0; back--) {
                    longestUs = Math.max(longestUs, world.nowUs - unpaidSinceUs.remove(paid.number() - back));
                }
            }
            box.verdicts.clear();
        }

        assertThat(world.accounts.bytes()).isEqualTo(1_000L * leases * grants[0]);
        assertThat(longestUs).isLessThanOrEqualTo(120 * SECOND);
        assertThat((double) world.accounts.receipts()).isLessThan(1.5 * grants[0]);
        assertThat(world.count(FrontCounter.SETTLED)).isLessThan(rounds * 100L / 20);
    }

    /** Uses a grant with pauses, some of which outlast the hold, and returns its bytes. */
    static long play(LedgerWorld world, Outbox outbox, long term, int grant) {
        outbox.mayLease(term, grant, world.nowUs + 100 * SECOND);
        int leases = 0;
        for (long atUs = 0; atUs < 99 * SECOND && leases < Run.MAX_LEASES; leases++) {
            int index = leases;
            world.after(atUs, () -> prove(outbox, term, grant, index));
            atUs += world.random.nextLong((world.random.nextInt(10) == 0 ? 90 : 8) * SECOND);
        }
        return 1_000L * leases;
    }

    static void prove(Outbox outbox, long term, int grant, int index) {
        outbox.add(ofRun(term, grant, index, Run.MAX_LEASES, false), total(term, grant, index, 1_000 * (index + 1)));
    }

    private static Receipt total(long term, int grant, int index, int bytes) {
        Receipt last = ofRun(term, grant, index, Run.MAX_LEASES, false);
        Mac holder = new Mac().use(KEYS.credentials(last.holder()).key());
        return last.asTotal(bytes, holder.totalProof(last.mint(), last.number(), bytes));
    }
}
