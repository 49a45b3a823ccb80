package hearthcast.server.ledger;

import hearthcast.client.admin.Metrics;
import hearthcast.core.ledger.Accounts;
import hearthcast.core.ledger.Front;
import hearthcast.core.ledger.Pendulum;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/** What a ledger replica reports, beyond what every replica does. */
final class LedgerMetrics {
    private final Metrics metrics;
    private final List<ReplicaLog> logs = new CopyOnWriteArrayList<>();
    private final List<Front> fronts = new CopyOnWriteArrayList<>();

    LedgerMetrics(Metrics metrics, SharedAccounts accounts) {
        this.metrics = metrics;
        metrics.gauge("ledger_accounts", "Boxes that have been credited.", () -> accounts.with(Accounts::boxes));
        metrics.gauge(
                "ledger_balance_receipts",
                "Receipts in all of this replica's accounts.",
                () -> accounts.with(Accounts::receipts).doubleValue());
        metrics.gauge(
                "ledger_balance_bytes",
                "Bytes in all of this replica's accounts.",
                () -> accounts.with(Accounts::bytes).doubleValue());
        metrics.gauge(
                "ledger_clock_seconds",
                "The clock by which it forgets boxes' starts. It is 0 until all three replicas have been upgraded from 0.6.0.",
                () -> accounts.with(Accounts::ticks) * (Pendulum.TICK_US / 1e6));
        metrics.gauge(
                "ledger_lag_seconds",
                "How long the oldest receipts taken in have been waiting to commit.",
                () -> (double) logs.stream().mapToLong(ReplicaLog::lagUs).max().orElse(0) / 1e6);
    }

    void watch(int number, Front front, ReplicaLog log) {
        fronts.add(front);
        logs.add(log);
        metrics.counters(front.counters(), FrontSeries::of, "front", Integer.toString(number));
    }
}
