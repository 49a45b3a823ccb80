package hearthcast.server.scheduler;

import hearthcast.client.admin.Metrics;
import hearthcast.core.scheduler.ShardCounter;
import hearthcast.daemon.admin.RouterLabel;
import hearthcast.protocol.Counters;
import hearthcast.protocol.message.Router;
import hearthcast.server.control.FleetHealth;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;

/** What a shard has counted lately, for commands that look only once and so cannot take a rate. Thread-safe. */
final class RecentCounts {
    static final int STEPS = 12;
    static final long STEP_US = FleetHealth.RECENT.toNanos() / 1_000 / STEPS;

    private final Counters<ShardCounter> counters;
    private final Deque<long[]> past = new ArrayDeque<>();

    RecentCounts(Counters<ShardCounter> counters) {
        this.counters = counters;
        past.add(new long[ShardCounter.values().length]);
    }

    synchronized void step() {
        past.addLast(
                Arrays.stream(ShardCounter.values()).mapToLong(counters::get).toArray());
        if (past.size() > STEPS) {
            past.removeFirst();
        }
    }

    void reportTo(Metrics metrics, String shard) {
        String lately = " in the last " + FleetHealth.RECENT.toMinutes() + " minutes.";
        metrics.gauge(
                "scheduler_recent_asks_first",
                "Viewers' first asks" + lately,
                () -> of(ShardCounter.ASKS_FIRST),
                "shard",
                shard);
        metrics.gauge(
                "scheduler_recent_segments_granted",
                "Segments granted on boxes" + lately,
                () -> of(ShardCounter.SEGMENTS_GRANTED),
                "shard",
                shard);
        for (Router router : RouterLabel.KINDS) {
            for (boolean connected : new boolean[] {true, false}) {
                metrics.gauge(
                        "scheduler_recent_connections",
                        "Connections reported" + lately,
                        () -> of(connected ? ShardCounter.connected(router) : ShardCounter.unreachable(router)),
                        "shard",
                        shard,
                        RouterLabel.NAME,
                        RouterLabel.of(router),
                        "outcome",
                        connected ? FleetHealth.CONNECTED : FleetHealth.UNREACHABLE);
            }
        }
    }

    private synchronized double of(ShardCounter counter) {
        return (double) (counters.get(counter) - past.getFirst()[counter.ordinal()]);
    }
}
