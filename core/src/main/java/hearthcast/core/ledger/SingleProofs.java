package hearthcast.core.ledger;

import hearthcast.protocol.auth.Receipt;
import hearthcast.protocol.auth.Run;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * The receipts for single leases that a box's unanswered totals stand for. The ledger keeps marks and not bytes, so it cannot pay the
 * rest of a total of which a copy of the box has claimed a part. These can be paid. Not thread-safe.
 */
public final class SingleProofs {
    private record Id(long box, long term, int grant) {
        Id(Receipt receipt) {
            this(receipt.box(), receipt.term(), Run.grant(receipt.number()));
        }
    }

    private final Map<Id, List<Receipt>> byGrant = new HashMap<>();
    private int size;

    /** A store then takes no more, which leaves the total alone to claim a lease. */
    public boolean isFull() {
        return size >= Outbox.CAPACITY;
    }

    public void add(Receipt single) {
        size++;
        byGrant.computeIfAbsent(new Id(single), _ -> new ArrayList<>(1)).add(single);
    }

    /** Removes those of this receipt's grant. */
    public List<Receipt> take(Receipt total) {
        List<Receipt> taken = Objects.requireNonNullElse(byGrant.remove(new Id(total)), List.of());
        size -= taken.size();
        return taken;
    }

    public List<Receipt> all() {
        return byGrant.values().stream().flatMap(List::stream).toList();
    }

    public int size() {
        return size;
    }
}
