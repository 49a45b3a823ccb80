package hearthcast.client.directory;

import java.time.Duration;
import org.agrona.collections.Long2LongHashMap;

/** The number of the last report that a scheduler has counted from each home, so that it counts no repeat. Thread-safe. */
final class HeardReports {
    /** A home that has stopped reporting is remembered for this long at least. */
    static final Duration KEPT = Duration.ofMinutes(30);

    /** Each start of a home counts on from a random number, so one that is further back than this is another start's. */
    private static final long MOST_BEHIND = 1 << 20;

    private Long2LongHashMap latest = new Long2LongHashMap(0);
    private Long2LongHashMap earlier = new Long2LongHashMap(0);
    private final long startedNs;
    private long sinceNs;

    HeardReports(long nowNs) {
        startedNs = nowNs;
        sinceNs = nowNs;
    }

    /** Whether an earlier start may have counted a report of this age. */
    boolean wasSentBeforeStart(long ageMs, long nowNs) {
        return ageMs > (nowNs - startedNs) / 1_000_000;
    }

    synchronized boolean isNew(long home, long number, long nowNs) {
        if (nowNs - sinceNs > KEPT.toNanos()) {
            earlier = latest;
            latest = new Long2LongHashMap(0);
            sinceNs = nowNs;
        }
        long behind = latest.getOrDefault(home, earlier.get(home)) - number;
        if (behind >= 0 && behind < MOST_BEHIND) {
            return false;
        }
        latest.put(home, number);
        return true;
    }
}
