package hearthcast.server.ledger;

import hearthcast.core.ledger.Accounts;
import hearthcast.core.ledger.LedgerEntry;
import hearthcast.raft.Replica;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.slf4j.LoggerFactory;

/**
 * In a group that an earlier release founded, has a leader write {@link LedgerEntry#keepingGaps} once all three replicas can
 * read it, so that an upgrade stops none.
 */
final class GapKeeping implements AutoCloseable {
    private static final long EVERY_MS = 250;
    private static final int NEEDED_FORMAT = 4;

    private final ScheduledExecutorService thread = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().daemon().name("ledger-format").factory());

    GapKeeping(Replica replica, SharedAccounts accounts, Supplier<LedgerGroup> group) {
        var _ = thread.scheduleWithFixedDelay(
                () -> {
                    try {
                        if (replica.isLeader() && !accounts.with(Accounts::keepsGaps) && allCanRead(group.get())) {
                            var _ = replica.submit(LedgerEntry.keepingGaps());
                        }
                    } catch (RuntimeException e) {
                        LoggerFactory.getLogger(GapKeeping.class).debug("cannot ask the other replicas", e);
                    }
                },
                0,
                EVERY_MS,
                TimeUnit.MILLISECONDS);
    }

    @Override
    public void close() {
        thread.shutdownNow();
    }

    private static boolean allCanRead(LedgerGroup group) {
        return group.reports().stream()
                .allMatch(report -> report.map(ReplicaReport::format).orElse(0) >= NEEDED_FORMAT);
    }
}
