package hearthcast.core.ledger;

import hearthcast.protocol.message.Verdict;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The batches that went into one log entry, and await its commit. */
final class Waiting {
    /** One box's batch, or without receipts its recall. */
    record Batch(long from, long box, int epoch, long id, int receipts, long arrivedUs) {}

    record Recall(Batch request, boolean hasRoomForCount) {}

    final List<Batch> batches = new ArrayList<>();

    final List<Recall> recalls = new ArrayList<>();

    /** For each receipt of each batch: the verdict reached without the log, or null if the entry claims it. */
    final List<@Nullable Verdict> verdicts = new ArrayList<>();

    /** At least as many as the entry has claims and recalls. */
    int size() {
        return verdicts.size() + recalls.size();
    }
}
