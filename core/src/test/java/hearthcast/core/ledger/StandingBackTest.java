package hearthcast.core.ledger;

import static hearthcast.core.ledger.LedgerWorld.SECOND;
import static hearthcast.core.ledger.TotalsTest.prove;
import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.core.ledger.LedgerWorld.Box;
import hearthcast.protocol.auth.Mac;
import hearthcast.protocol.message.AskHighestTermEncoder;
import hearthcast.protocol.wire.Outbound;
import java.util.ArrayList;
import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Clones of one disk that no scheduler hears together. All lend at first; what is promised is that this ends, and stays so. */
class StandingBackTest {
    private static final long MINUTE = 60 * SECOND;

    private LedgerWorld world = new LedgerWorld(1);
    private final List<Lender> lenders = new ArrayList<>();
    private long proved;

    @Property(tries = 30, seed = "1", shrinking = ShrinkingMode.OFF)
    void onceAllAreCreditedOnlyOneLendsForAsLongAsItEarnsAndAllArePaid(@ForAll long seed) {
        world = new LedgerWorld(seed);
        lenders.clear();
        proved = 0;
        Box original = world.new Box(10);
        join(original);
        for (int clone = world.random.nextInt(1, 4); clone > 0; clone--) {
            lendFor(world.random.nextInt(3));
            join(original.cloneAt(20 + clone));
        }
        lendFor(3);
        assertThat(lending()).hasSize(1);
        Lender last = lending().getFirst();

        world.faultRate = 0.15;
        for (int minute = 0; minute < 300; minute++) {
            if (world.random.nextInt(60) == 0) {
                last.restart();
            }
            lendFor(1);
            assertThat(lending()).as("minute %d", minute).containsExactly(last);
        }
        world.faultRate = 0;
        world.run(5 * MINUTE);
        assertThat(world.accounts.bytes()).isEqualTo(1_000 * proved);
    }

    @Test
    void theOtherLendsAgainAnHourAfterItsTwinLastEarned() {
        Lender first = overtaken();
        lendFor(200);
        lenders.removeLast();

        lendFor(59);
        assertThat(lending()).isEmpty();
        lendFor(8);
        assertThat(lending()).containsExactly(first);

        lendFor(120);
        world.run(MINUTE);
        assertThat(lending()).containsExactly(first);
        assertThat(TermIds.isBlind(first.term)).as("a twin could be told of it").isFalse();
        assertThat(world.accounts.bytes()).isEqualTo(1_000 * proved);
    }

    @Test
    void aCloneThatOneSchedulerTurnedAwayDoesNotLendBesideItsTwinThroughAnother() {
        Box original = world.new Box(10);
        join(original);
        lendFor(2);
        join(original.cloneAt(20));
        lenders.getLast().box.outbox.terms().keepApart();

        lendFor(4);

        for (int minute = 0; minute < 150; minute++) {
            assertThat(lending()).hasSize(1);
            lendFor(1);
        }
        assertThat(world.accounts.bytes()).isGreaterThanOrEqualTo(1_000 * (proved - 2));
    }

    @Test
    void aSilentLedgerDoesNotShowThatTheTwinHasGone() {
        Lender first = overtaken();
        world.down.addAll(List.of(0L, 1L, 2L));

        lendFor(180);
        assertThat(lending()).hasSize(1).doesNotContain(first);

        world.down.clear();
        lendFor(90);
        assertThat(lending()).hasSize(1).doesNotContain(first);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void noAnswerIsLongerThanItsRecall(boolean isOf060) {
        Box box = world.new Box(10);
        int bytes = isOf060 ? Submitter.LEAST_RECALL_BYTES : Submitter.RECALL_BYTES;
        Outbound out = new Outbound();
        AskHighestTermEncoder recall = out.begin(new AskHighestTermEncoder()).batch(7);
        out.sendPadded(world.env(box.address), world.leader, recall, 10, 0, new Mac().use(box.me.key()), bytes);

        world.run(SECOND / 10);

        assertThat(world.count(FrontCounter.RECALLED)).isOne();
        assertThat(box.lastDatagramBytes).isEqualTo(bytes);
    }

    @Test
    void underALeaderThatTellsNoCountItStandsBackForAnHour() {
        Lender first = overtaken();
        world.resultsOf060 = true;

        lendFor(55);
        assertThat(lending()).doesNotContain(first);
        for (int minute = 0; minute < 15 && !lending().contains(first); minute++) {
            world.run(MINUTE);
        }

        assertThat(lending()).contains(first);
    }

    private Lender overtaken() {
        Box original = world.new Box(10);
        join(original);
        lendFor(2);
        join(original.cloneAt(20));
        lendFor(3);
        assertThat(lending()).containsExactly(lenders.getLast());
        return lenders.getFirst();
    }

    private void join(Box box) {
        lenders.add(new Lender(box));
        world.run(12 * SECOND);
    }

    private List<Lender> lending() {
        return lenders.stream().filter(each -> !each.box.outbox.standsBack()).toList();
    }

    private void lendFor(int minutes) {
        for (int step = 0; step < 2 * minutes; step++) {
            lenders.forEach(Lender::step);
            world.run(MINUTE / 2);
        }
    }

    private final class Lender {
        final Box box;
        long term;
        int grants;

        Lender(Box box) {
            this.box = box;
        }

        @Override
        public String toString() {
            return "%d in term %x".formatted(box.address, term);
        }

        /** Its line is good meanwhile, or it would start blind. */
        void restart() {
            double faultRate = world.faultRate;
            world.faultRate = 0;
            box.restart();
            term = 0;
            world.run(12 * SECOND);
            world.faultRate = faultRate;
        }

        /** Like a real box, it keeps a term open at its shard while it stands back. */
        void step() {
            if (term == 0 || box.outbox.terms().isOutranked()) {
                term = box.outbox.terms().next(world.nowUs / 1_000);
                grants = 0;
            }
            if (!box.outbox.standsBack()) {
                prove(box.outbox, term, grants++, 0);
                proved++;
            }
        }
    }
}
