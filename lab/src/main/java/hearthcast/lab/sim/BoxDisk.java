package hearthcast.lab.sim;

import hearthcast.core.ledger.MemoryReceiptStore;
import hearthcast.core.ledger.ReceiptStore;
import hearthcast.core.predict.UptimeHistory;
import hearthcast.lab.world.TokenCache;

/** What a box keeps while it is offline. */
record BoxDisk(TokenCache cache, UptimeHistory history, ReceiptStore receipts) {
    /** A backup, from which a box can later come back with an old disk. */
    BoxDisk copy() {
        ReceiptStore stored = new MemoryReceiptStore();
        receipts.load().forEach(stored::add);
        return new BoxDisk(cache.durablePart(), UptimeHistory.fromBytes(history.toBytes()), stored);
    }

    BoxDisk withoutTemporarySegments() {
        return new BoxDisk(cache.durablePart(), history, receipts);
    }
}
