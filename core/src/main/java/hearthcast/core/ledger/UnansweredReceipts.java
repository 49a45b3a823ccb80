package hearthcast.core.ledger;

import hearthcast.protocol.auth.Receipt;
import hearthcast.protocol.auth.Run;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A box's unanswered receipts in lease order, and the rule for cutting a batch from them.
 *
 * <p>The ledger remembers only a box's newest leases (see {@link Credited}). That is enough, however long the backlog,
 * because batches go in lease order, one at a time, and each fits that memory whole: a batch whose answer was lost is
 * still remembered when it comes again, and nothing unsent is older than what was sent. {@link OpenRuns} does the same for
 * receipts that are still to come.
 */
final class UnansweredReceipts {
    /** Uploads finish out of lease order by at most this, so an older receipt has no predecessor still to come. */
    static final long RIPE_US = 5_000_000;

    /** A total is kept back while it grows: this outlasts the pause between two segments of 10 s. */
    private static final long GROWN_US = 15_000_000;

    /** On a busy box an open grant's total is kept this long, since a viewer's spare sources are used only now and then. */
    private static final long RESTED_US = 60_000_000;

    /** A total that earlier grants have held back for this long does not also wait for the pause between batches. */
    private static final long OVERDUE_US = Outbox.MOST_HELD_BACK_US + 2 * RIPE_US;

    /** Credit is due two minutes after a total's first lease. This leaves the 5 s between two looks, and 2 for the answer. */
    private static final long LAST_CALL_US = 113_000_000;

    /** A total this old joins any batch that leaves, though it may grow, so that last calls come 20 s apart; see journal/totals.md. */
    private static final long JOINS_US = LAST_CALL_US - 20_000_000;

    /** @param firstUs when the first lease that it stands for was proved */
    private record Held(Receipt receipt, long sinceUs, long firstUs) {}

    static final Comparator<Receipt> LEASE_ORDER =
            Comparator.comparingLong(Receipt::term).thenComparingInt(Receipt::number);

    private static final Comparator<Held> ORDER = Comparator.comparing(Held::receipt, LEASE_ORDER);

    private final List<Held> held = new ArrayList<>();

    /** When a batch last took all that could go. */
    private long clearedUs = Long.MIN_VALUE;

    int size() {
        return held.size();
    }

    static long ripeUs(Receipt receipt) {
        return receipt.isTotal() ? GROWN_US : RIPE_US;
    }

    /** The receipt for the latest lease of the same run, if there is any. */
    @Nullable
    Receipt lastOfRun(Receipt receipt) {
        int at = find(receipt);
        int end = at < 0 ? -at - 1 : at;
        while (end < held.size() && held.get(end).receipt().isOfSameRun(receipt)) {
            end++;
        }
        Receipt last = end == 0 ? null : held.get(end - 1).receipt();
        return last != null && last.isOfSameRun(receipt) ? last : null;
    }

    /** Whether a total that is here stands for this one's lease. */
    boolean covers(Receipt receipt) {
        int at = find(receipt);
        int next = at < 0 ? -at - 1 : at;
        return next < held.size()
                && held.get(next).receipt().isTotal()
                && held.get(next).receipt().isOfSameRun(receipt);
    }

    /** False if a receipt for this lease is already here. */
    boolean add(Receipt receipt, long sinceUs) {
        int at = find(receipt);
        if (at >= 0) {
            return false;
        }
        Held before = at == -1 ? null : held.get(-at - 2);
        boolean grows = receipt.isTotal() && before != null && before.receipt().isOfSameRun(receipt);
        held.add(-at - 1, new Held(receipt, sinceUs, before != null && grows ? before.firstUs() : sinceUs));
        return true;
    }

    void remove(Receipt receipt) {
        held.remove(find(receipt));
    }

    private int find(Receipt receipt) {
        return Collections.binarySearch(held, new Held(receipt, 0, 0), ORDER);
    }

    /** When one will have waited for so long, or have had its last call. */
    long dueAtUs(long holdUs) {
        return held.stream()
                .mapToLong(entry -> Math.min(entry.sinceUs() + holdUs, entry.firstUs() + LAST_CALL_US))
                .min()
                .orElse(Long.MAX_VALUE);
    }

    /** When a whole datagram's worth will be ripe, as far as can be told now. */
    long fullBatchAtUs() {
        return held.size() < Submitter.MAX_RECEIPTS
                ? Long.MAX_VALUE
                : held.get(Submitter.MAX_RECEIPTS - 1).sinceUs() + RIPE_US;
    }

    /**
     * The first receipts that may go, as many as the ledger can remember together. Empty unless they fill a datagram or one
     * has waited for {@code holdUs}, or has had its last call.
     */
    List<Receipt> cut(long nowUs, long holdUs, OpenRuns runs) {
        List<Held> free = ripe(nowUs, runs);
        free.removeIf(entry -> runs.holdBack(entry.receipt()));
        // Totals become free at their own times, and would each make a batch.
        boolean isDue = free.stream()
                .anyMatch(entry -> entry.firstUs() <= nowUs - LAST_CALL_US
                        || (entry.sinceUs() <= nowUs - holdUs
                                && (!entry.receipt().isTotal()
                                        || clearedUs <= nowUs - holdUs
                                        || entry.sinceUs() <= nowUs - OVERDUE_US)));
        if (free.size() < Submitter.MAX_RECEIPTS && !isDue) {
            return List.of();
        }
        List<Receipt> batch = new ArrayList<>();
        Receipt firstOfTerm = free.getFirst().receipt();
        int terms = 1;
        for (Held entry : free.subList(0, Math.min(free.size(), Submitter.MAX_RECEIPTS))) {
            Receipt receipt = entry.receipt();
            if (receipt.term() != firstOfTerm.term()) {
                if (++terms > Credited.TERMS || !areSinglesOfOneStart(firstOfTerm, receipt)) {
                    break;
                }
                firstOfTerm = receipt;
            }
            // Once a later lease is credited, the ledger no longer knows where a total ended, and so cannot confirm it
            // again.
            boolean followsTotal = !batch.isEmpty()
                    && batch.getLast().isTotal()
                    && batch.getLast().isOfSameRun(receipt);
            if (followsTotal || !isInReach(firstOfTerm, receipt)) {
                break;
            }
            batch.add(receipt);
        }
        clearedUs = batch.size() == free.size() ? nowUs : Long.MIN_VALUE;
        return batch;
    }

    /** Those that are ripe, and those that have to go before one that is. */
    private List<Held> ripe(long nowUs, OpenRuns runs) {
        boolean isBusy = held.stream().anyMatch(entry -> nowUs - entry.sinceUs() < GROWN_US);
        List<Held> ripe = new ArrayList<>();
        for (Held entry : held.reversed()) {
            boolean mayGrow = isBusy && entry.receipt().isTotal() && runs.mayBringMore(entry.receipt(), nowUs);
            if (nowUs - entry.sinceUs() >= (mayGrow ? RESTED_US : ripeUs(entry.receipt()))
                    || nowUs - entry.firstUs() >= JOINS_US
                    || (!ripe.isEmpty()
                            && mustPrecede(entry.receipt(), ripe.getLast().receipt()))) {
                ripe.add(entry);
            }
        }
        Collections.reverse(ripe);
        return ripe;
    }

    /** A receipt of another run need not, since its own run is still open. */
    private static boolean mustPrecede(Receipt receipt, Receipt later) {
        return !receipt.isOfRun() || receipt.isOfSameRun(later);
    }

    private static boolean areSinglesOfOneStart(Receipt one, Receipt other) {
        return !one.isOfRun() && !other.isOfRun() && TermIds.start(one.term()) == TermIds.start(other.term());
    }

    private static boolean isInReach(Receipt first, Receipt receipt) {
        return receipt.isOfRun()
                ? Run.grant(receipt.number()) - Run.grant(first.number()) < Depth.grants(Depth.most(first.term()))
                : (long) receipt.number() - first.number() < Credited.NUMBERS;
    }
}
