package hearthcast.client.directory;

import hearthcast.core.guard.HomeTable;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** The number of the last report that a scheduler has counted from each home, so that it counts no repeat. Thread-safe. */
final class HeardReports {
    /** A home that has stopped reporting is remembered for this long at least. */
    static final Duration KEPT = Duration.ofMinutes(30);

    /** Each start of a home counts on from a random number, so one that is further back than this is another start's. */
    private static final long MOST_BEHIND = 1 << 20;

    /** A shard's thread fills these, so they must grow a part at a time. Null until needed, since a home hears no reports. */
    private @Nullable HomeTable latest;

    private @Nullable HomeTable earlier;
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

    /** The number is above 0. */
    synchronized boolean isNew(long home, long number, long nowNs) {
        if (latest == null || nowNs - sinceNs > KEPT.toNanos()) {
            earlier = latest;
            latest = new HomeTable(ThreadLocalRandom.current().nextLong());
            sinceNs = nowNs;
        }
        long last = latest.get(home);
        long behind = (last == 0 && earlier != null ? earlier.get(home) : last) - number;
        if (behind >= 0 && behind < MOST_BEHIND) {
            return false;
        }
        latest.put(home, number);
        return true;
    }
}
