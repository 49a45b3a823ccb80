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

    /** @param number 0 from a home that does not number its reports, and repeats none */
    synchronized boolean isNew(long home, long number, long ageMs, long nowNs) {
        if (number <= 0) {
            return true;
        } else if (ageMs > (nowNs - startedNs) / 1_000_000) {
            // An earlier start may have counted it, and savings are better understated.
            return false;
        } else if (nowNs - sinceNs > KEPT.toNanos()) {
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
