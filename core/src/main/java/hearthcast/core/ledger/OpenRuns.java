package hearthcast.core.ledger;

import hearthcast.protocol.auth.Grant;
import hearthcast.protocol.auth.Receipt;
import hearthcast.protocol.auth.Run;
import hearthcast.protocol.wire.Sizes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The runs that may still bring a box receipts. Sending a receipt moves the ledger's memory up to its grant, so a batch
 * asks for a {@link Depth} that keeps all of them, and a receipt waits while none would.
 *
 * <p>A shard numbers a term's grants one by one, so a number that was skipped is a run too: its holder may yet call.
 */
final class OpenRuns {
    /** A grant that is not heard of so soon is void, and a skipped one is older than the one that skipped it. */
    static final long UNHEARD_US = Sizes.GRANT_START_US;

    private record Id(long term, int grant) implements Comparable<Id> {
        static Id of(Receipt receipt) {
            return new Id(receipt.term(), Run.grant(receipt.number()));
        }

        boolean isOfSameStart(Id other) {
            return TermIds.start(term) == TermIds.start(other.term);
        }

        /** Whether the ledger would forget this run on crediting the other. */
        boolean holdsBack(Id other) {
            return isOfSameStart(other)
                    && (term == other.term ? other.grant - grant >= Depth.grants(Depth.most(term)) : term < other.term);
        }

        @Override
        public int compareTo(Id other) {
            return term == other.term ? Integer.compare(grant, other.grant) : Long.compare(term, other.term);
        }
    }

    private static final class Open {
        long untilUs;
        long ripeAtUs = Long.MIN_VALUE;
        boolean isHeard;

        Open(long untilUs) {
            this.untilUs = untilUs;
        }
    }

    /** What has been sent of the grants that the ledger is sure to remember. It outlasts their runs. */
    private static final class Sent {
        final Id floor;

        /** A bit for each lease, and a word for each grant from the floor to the highest that was sent. */
        final long[] leases;

        Sent(Id floor, int topGrant) {
            this.floor = floor;
            this.leases = new long[topGrant - floor.grant + 1];
        }

        long of(Id id) {
            return spans(id) ? leases[id.grant - floor.grant] : 0;
        }

        void add(Receipt receipt) {
            Id id = Id.of(receipt);
            long own = 1L << Run.index(receipt.number());
            if (spans(id)) {
                leases[id.grant - floor.grant] |= receipt.isTotal() ? own | (own - 1) : own;
            }
        }

        Sent advancedTo(Sent next) {
            Sent both = new Sent(max(floor, next.floor), max(top(), next.top()).grant);
            Arrays.setAll(both.leases, at -> of(new Id(both.floor.term, both.floor.grant + at)));
            return both;
        }

        private Id top() {
            return new Id(floor.term, floor.grant + leases.length - 1);
        }

        private boolean spans(Id id) {
            return id.term == floor.term && id.grant >= floor.grant && id.grant - floor.grant < leases.length;
        }
    }

    private final TreeMap<Id, Open> open = new TreeMap<>();

    /** One for each start of the box. */
    private final List<Sent> sent = new ArrayList<>(1);

    private Id newest = new Id(0, -1);

    boolean expect(long term, int grant, long untilUs, long nowUs) {
        Id id = new Id(term, grant);
        if (isForgotten(id)) {
            return false;
        }
        if (!open.containsKey(id)) {
            expire(nowUs);
            expectSkipped(id, nowUs);
        }
        Open run = open.computeIfAbsent(id, _ -> new Open(untilUs));
        run.untilUs = untilUs;
        run.isHeard = true;
        return true;
    }

    void end(long term, int grant, long nowUs) {
        Open run = open.get(new Id(term, grant));
        if (run != null) {
            run.untilUs = Math.min(run.untilUs, nowUs);
        }
    }

    /** A run's last proof may come a little after its end, and then has to ripen. */
    void expire(long nowUs) {
        open.values().removeIf(run -> nowUs - run.untilUs >= 2 * UnansweredReceipts.RIPE_US && nowUs >= run.ripeAtUs);
    }

    /** Keeps a new receipt's run in mind until it is ripe. False if its lease has been sent, or the ledger may have forgotten its grant. */
    boolean admit(Receipt receipt, long nowUs) {
        if (!receipt.isOfRun()) {
            return true;
        }
        Id id = Id.of(receipt);
        if (isForgotten(id) || (sentLeases(id) >>> Run.index(receipt.number()) & 1) != 0) {
            return false;
        }
        Open run = open.computeIfAbsent(id, _ -> new Open(nowUs - UnansweredReceipts.RIPE_US));
        run.ripeAtUs = Math.max(run.ripeAtUs, nowUs + UnansweredReceipts.ripeUs(receipt));
        run.isHeard = true;
        return true;
    }

    /** For a receipt that was admitted. */
    boolean hasSentAny(Receipt ofRun) {
        return sentLeases(Id.of(ofRun)) != 0;
    }

    private boolean isForgotten(Id id) {
        Sent ofStart = sentOfStart(id);
        return ofStart != null && id.compareTo(ofStart.floor) < 0;
    }

    private long sentLeases(Id id) {
        Sent ofStart = sentOfStart(id);
        return ofStart == null ? 0 : ofStart.of(id);
    }

    private @Nullable Sent sentOfStart(Id id) {
        for (Sent each : sent) {
            if (each.floor.isOfSameStart(id)) {
                return each;
            }
        }
        return null;
    }

    boolean mayBringMore(Receipt ofRun, long nowUs) {
        Open run = open.get(Id.of(ofRun));
        return run != null && nowUs < run.untilUs;
    }

    boolean holdBack(Receipt receipt) {
        Id id = Id.of(receipt);
        return oldestUpTo(id).holdsBack(id);
    }

    static boolean holdsBack(Grant one, Grant other) {
        return new Id(one.term(), one.number()).holdsBack(new Id(other.term(), other.number()));
    }

    /** Notes a batch that is about to leave, and returns the depth for it. */
    int onSent(List<Receipt> batch) {
        Id last = Id.of(batch.getLast());
        int depth = batch.getLast().isOfRun()
                ? Depth.spanning(last.term, oldestUpTo(Id.of(batch.getFirst())).grant, last.grant)
                : 0;
        Sent now = new Sent(new Id(last.term, last.grant - Depth.grants(depth) + 1), last.grant);
        Sent before = sentOfStart(last);
        sent.remove(before);
        sent.add(before == null ? now : before.advancedTo(now));
        batch.forEach(sent.getLast()::add);
        return depth;
    }

    /** A box admits no grant of a term that has ended, so those unheard of are given up. */
    private void expectSkipped(Id id, long nowUs) {
        if (id.isOfSameStart(newest) && id.compareTo(newest) <= 0) {
            return;
        }
        if (id.term != newest.term) {
            open.values().removeIf(run -> !run.isHeard);
            newest = new Id(id.term, -1);
        }
        int first = Math.max(newest.grant, id.grant - Depth.grants(Depth.most(id.term))) + 1;
        for (int skipped = first; skipped < id.grant; skipped++) {
            open.putIfAbsent(new Id(id.term, skipped), new Open(nowUs + UNHEARD_US));
        }
        newest = id;
    }

    /** Of this one and the open runs of the same start. */
    private Id oldestUpTo(Id id) {
        Id oldest = open.ceilingKey(new Id(TermIds.firstOfStart(id.term), 0));
        return oldest != null && oldest.compareTo(id) < 0 ? oldest : id;
    }

    private static Id max(Id one, Id other) {
        return one.compareTo(other) < 0 ? other : one;
    }
}
