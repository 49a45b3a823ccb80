package hearthcast.server.directory;

import hearthcast.client.admin.Metrics;
import hearthcast.client.directory.Played;
import hearthcast.client.directory.Played.Tally;
import hearthcast.common.io.Json;
import hearthcast.protocol.auth.Keyring;
import hearthcast.protocol.auth.Mac;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Keeps what a scheduler has been told of play from dying with it. It answers a report with its own totals, and the home shows
 * them to the scheduler that it reports to next. That one's metrics then have what nobody read in time. Thread-safe.
 */
final class PlayedDesk {
    private static final int MOST_STARTS = 64;

    /** A fleet that reports more often than this is large. A few of its homes carry the totals as well as all would. */
    private static final int TALLIES_PER_S = 400;

    private static final int CARRIERS_ONE_IN = 32;

    private final String scheduler;
    private final double startedS;
    private final Played own;
    private final Metrics metrics;
    private long second;
    private int reports;
    private boolean isLarge;

    /** By their labels, the one that was heard of longest ago first. */
    private final SequencedMap<List<String>, Played> heard = new LinkedHashMap<>();

    PlayedDesk(String scheduler, double startedS, Played own, Metrics metrics, long nowUs) {
        this.scheduler = scheduler;
        this.startedS = startedS;
        this.own = own;
        this.metrics = metrics;
        second = nowUs / 1_000_000;
    }

    /** Takes what a home has shown, and returns the tally for it to show next, unless enough homes have one. */
    synchronized @Nullable Tally exchange(List<Tally> shown, Keyring keyring, long nowUs) {
        for (Tally tally : shown) {
            if (!isOwn(tally) && tally.equals(sealed(tally, keyring))) {
                hear(tally);
            }
        }
        if (nowUs / 1_000_000 > second) {
            isLarge = nowUs / 1_000_000 == second + 1 && reports > TALLIES_PER_S;
            second = nowUs / 1_000_000;
            reports = 0;
        }
        reports++;
        return (isLarge || reports > TALLIES_PER_S) && reports % CARRIERS_ONE_IN != 0
                ? null
                : sealed(new Tally(scheduler, startedS, own.counts(), keyring.currentEpoch(), 0), keyring);
    }

    private boolean isOwn(Tally tally) {
        return tally.scheduler().equals(scheduler) && tally.startedS() == startedS;
    }

    private void hear(Tally tally) {
        String[] labels = {Tally.SCHEDULER, tally.scheduler(), Tally.STARTED, Double.toString(tally.startedS())};
        Played known = heard.get(List.of(labels));
        if (known == null) {
            known = new Played();
            known.reportTo(metrics, Played.BYTES + Tally.HEARD, Played.HANDOVERS + Tally.HEARD, labels);
        }
        known.raiseTo(tally.counts());
        heard.putLast(List.of(labels), known);
        if (heard.size() > MOST_STARTS) {
            metrics.forget(heard.pollFirstEntry().getKey().toArray(String[]::new));
        }
    }

    /** Null if its epoch is no longer accepted. */
    private static @Nullable Tally sealed(Tally tally, Keyring keyring) {
        Mac mac = new Mac();
        return mac.useMasterKey(keyring, tally.epoch())
                ? tally.withSeal(Played.seal(mac, Json.MAPPER.writeValueAsBytes(tally.withSeal(0))))
                : null;
    }
}
