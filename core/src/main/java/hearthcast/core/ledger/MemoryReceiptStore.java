package hearthcast.core.ledger;

import hearthcast.protocol.auth.Credentials;
import hearthcast.protocol.auth.Receipt;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Stands for a box's disk in a harness, which keeps it while the box is away. */
public final class MemoryReceiptStore implements ReceiptStore {
    private final List<Receipt> receipts = new ArrayList<>();
    private final SingleProofs singles = new SingleProofs();
    private final List<Credentials> formerIds;
    private long highestTerm;
    private Consumer<Receipt> listener = _ -> {};

    public MemoryReceiptStore(Credentials... formerIds) {
        this.formerIds = List.of(formerIds);
    }

    @Override
    public List<Credentials> formerIds() {
        return formerIds;
    }

    @Override
    public List<Receipt> load() {
        return List.copyOf(receipts);
    }

    @Override
    public long highestTerm() {
        return highestTerm;
    }

    @Override
    public void add(Receipt receipt) {
        highestTerm = Math.max(highestTerm, receipt.term());
        receipts.add(receipt);
        listener.accept(receipt);
    }

    @Override
    public void watch(Consumer<Receipt> newListener) {
        listener = newListener;
    }

    @Override
    public boolean isWatchedBy(Consumer<Receipt> other) {
        return listener.equals(other);
    }

    @Override
    public void remove(List<Receipt> settled) {
        settled.forEach(receipts::remove);
    }

    @Override
    public void addSingle(Receipt single) {
        if (!singles.isFull()) {
            singles.add(single);
        }
    }

    @Override
    public List<Receipt> takeSingles(Receipt total) {
        return singles.take(total);
    }

    /** A clone of the disk. */
    MemoryReceiptStore copy() {
        MemoryReceiptStore copy = new MemoryReceiptStore(formerIds.toArray(Credentials[]::new));
        copy.receipts.addAll(receipts);
        copy.highestTerm = highestTerm;
        singles.all().forEach(copy::addSingle);
        return copy;
    }

    public boolean isEmpty() {
        return receipts.isEmpty();
    }
}
