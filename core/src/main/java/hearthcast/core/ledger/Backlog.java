package hearthcast.core.ledger;

import hearthcast.core.auth.Receipt;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/**
 * A box's unanswered receipts in lease order, and the rule for cutting a batch from them.
 *
 * <p>The ledger remembers only a box's newest leases (see {@link Account}). That is enough, however long the backlog,
 * because batches go in lease order, one at a time, and each fits that memory whole: a batch whose answer was lost is
 * still remembered when it comes again, and nothing unsent is older than what was sent.
 */
final class Backlog {
    /** Uploads finish out of lease order by at most this, so an older receipt has no predecessor still to come. */
    static final long RIPE_US = 5_000_000;

    private record Held(Receipt receipt, long sinceUs) {}

    private static final Comparator<Held> LEASE_ORDER = Comparator.<Held>comparingLong(
                    held -> held.receipt().term())
            .thenComparingInt(held -> held.receipt().number());

    private final List<Held> held = new ArrayList<>();

    int size() {
        return held.size();
    }

    /** False if a receipt for this lease is already here. */
    boolean add(Receipt receipt, long sinceUs) {
        Held entry = new Held(receipt, sinceUs);
        int at = Collections.binarySearch(held, entry, LEASE_ORDER);
        if (at < 0) {
            held.add(-at - 1, entry);
        }
        return at < 0;
    }

    void remove(Receipt receipt) {
        held.remove(Collections.binarySearch(held, new Held(receipt, 0), LEASE_ORDER));
    }

    long oldestSinceUs() {
        long oldest = Long.MAX_VALUE;
        for (Held entry : held) {
            oldest = Math.min(oldest, entry.sinceUs());
        }
        return oldest;
    }

    /** When a whole datagram's worth will be ripe, as far as can be told now. */
    long fullBatchAtUs() {
        return held.size() < Submitter.MAX_RECEIPTS
                ? Long.MAX_VALUE
                : held.get(Submitter.MAX_RECEIPTS - 1).sinceUs() + RIPE_US;
    }

    /** The first receipts, up to the last ripe one and as many as the ledger can remember together. */
    List<Receipt> cut(long nowUs) {
        int end = held.size();
        while (end > 0 && nowUs - held.get(end - 1).sinceUs() < RIPE_US) {
            end--;
        }
        List<Receipt> batch = new ArrayList<>();
        Receipt firstOfTerm = null;
        int terms = 0;
        for (Held entry : held.subList(0, Math.min(end, Submitter.MAX_RECEIPTS))) {
            Receipt receipt = entry.receipt();
            if (firstOfTerm == null || receipt.term() != firstOfTerm.term()) {
                firstOfTerm = receipt;
                terms++;
            }
            if (terms > Account.TERMS || (long) receipt.number() - firstOfTerm.number() >= Account.WINDOW) {
                break;
            }
            batch.add(receipt);
        }
        return batch;
    }
}
