package hearthcast.server.ledger;

import hearthcast.core.ledger.Accounts;
import hearthcast.core.ledger.LedgerEntry;
import hearthcast.core.ledger.Pendulum;
import hearthcast.raft.Replica;
import hearthcast.transport.net.Loop;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** Commits the ticks of a {@link Pendulum} while its replica leads. One thread runs it, often. */
final class Timekeeper implements Runnable {
    private final Replica replica;
    private final SharedAccounts accounts;
    private final BooleanSupplier canAllRead;
    private final Pendulum pendulum = new Pendulum();
    private CompletableFuture<?> latest = CompletableFuture.completedFuture(null);

    /** @param canAllRead whether all three replicas say that they read ticks; asked only until the first */
    Timekeeper(Replica replica, SharedAccounts accounts, BooleanSupplier canAllRead) {
        this.replica = replica;
        this.accounts = accounts;
        this.canAllRead = canAllRead;
    }

    @Override
    public void run() {
        int ticks = accounts.with(Accounts::ticks);
        if (pendulum.isDue(ticks, Loop.nowUs())
                && latest.isDone()
                && replica.isLeader()
                && (ticks > 0 || canAllRead.getAsBoolean())) {
            latest = replica.submit(LedgerEntry.ticking(ticks));
        }
    }
}
