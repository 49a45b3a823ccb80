package hearthcast.core.pool;

import hearthcast.protocol.Backoff;
import hearthcast.protocol.Times;
import hearthcast.protocol.Witness;
import java.util.Map;
import java.util.TreeMap;

/**
 * How fast origins that have room send to a home, read while they send. A slow one looks just like a thin line of the home's
 * own, so the home tries others. It keeps away from the first only if one of those is quicker. See journal/sick-servers.md.
 */
final class Paces {
    /** Below so many times the top rung's rate, a viewer is made to step down. */
    private static final double CRAWL_TIMES = 2;

    /** A reading is short enough to save the request. It lasts so many round trips at least, for TCP's slow start. */
    private static final long READING_US = 400_000;

    private static final int READING_TRIPS = 8;

    /** Bytes come in bursts, so with fewer than these it lasts twice as long. */
    private static final int READING_BYTES = 48 << 10;

    /** Time for two more readings, unless the home has stopped needing origins. */
    private static final long TRIAL_US = 30_000_000;

    /** A first crawl may be a hiccup. Each further one in a row doubles the time away. */
    private static final long FIRST_AWAY_US = 15_000_000;

    /** A thin line's trials cost a few connections and chunks in this time. */
    private static final long REMEMBERED_US = 180_000_000;

    /** If so many are all slow, it is the home's own line. */
    private static final int MOST_TRIED = 3;

    private static final double QUICKER = 2;

    /** A wireless line can double its speed from one reading to the next, so the operator is told only of more, and of a second time. */
    private static final double FAR_QUICKER = 4;

    private static final class Pace {
        double bytesPerS;
        boolean crawls;
        long atUs = Times.LONG_AGO;

        /** Whether the line has carried much more since its latest reading, which then shows nothing of the line now. */
        boolean isOutdated;

        /** Whether the reading after its latest was another's and far quicker, and how often in a row that was so before. */
        boolean isOutpaced;

        int relapses;

        // The reading that is under way. Sound and picture share it.
        long bytes;
        long sendingUs;
        long countedUntilUs = Times.LONG_AGO;
        double crawlBytesPerS;
    }

    private final Witness witness;
    private final Map<Long, Pace> paces = new TreeMap<>();

    /** The origin of the latest reading. */
    private long latest;

    Paces(Witness witness) {
        this.witness = witness;
    }

    /** Takes what one transfer has brought since a time, and returns whether that has ended a reading. */
    boolean onSent(long from, int bytes, long sinceUs, double topBytesPerS, long roundTripUs, long nowUs) {
        Pace pace = paces.computeIfAbsent(from, _ -> new Pace());
        pace.bytes += bytes;
        pace.sendingUs += nowUs - Math.max(sinceUs, pace.countedUntilUs);
        pace.countedUntilUs = nowUs;
        pace.crawlBytesPerS = Math.max(pace.crawlBytesPerS, CRAWL_TIMES * topBytesPerS);
        long readingUs = Math.max(READING_US, READING_TRIPS * roundTripUs) * (pace.bytes < READING_BYTES ? 2 : 1);
        if (pace.sendingUs < readingUs && (double) pace.bytes * 1e6 < pace.crawlBytesPerS * (double) readingUs) {
            return false;
        }
        double bytesPerS = (double) pace.bytes * 1e6 / (double) Math.max(1, pace.sendingUs);
        read(from, bytesPerS, bytesPerS < pace.crawlBytesPerS, nowUs);
        return true;
    }

    /** It began to send, and fell silent. */
    void onStalled(long origin, long nowUs) {
        read(origin, 0, true, nowUs);
    }

    /** Whether it crawls, and another is quicker or has yet to be tried. */
    boolean isAvoided(long one, int listed, long nowUs) {
        Pace own = paces.get(one);
        if (own == null || !own.crawls) {
            return false;
        }
        int tried = 0;
        for (Pace other : paces.values()) {
            if (nowUs - other.atUs <= REMEMBERED_US) {
                if (other.bytesPerS > QUICKER * own.bytesPerS) {
                    return nowUs - own.atUs < Backoff.doubled(FIRST_AWAY_US, own.relapses, REMEMBERED_US);
                }
                tried += other.isOutdated ? 0 : 1;
            }
        }
        return tried < Math.min(MOST_TRIED, listed) && nowUs - own.atUs < TRIAL_US;
    }

    boolean isBelow(long origin, double bytesPerS) {
        Pace pace = paces.get(origin);
        return pace != null && pace.bytesPerS < bytesPerS;
    }

    void forget() {
        paces.clear();
        latest = 0;
    }

    private void read(long origin, double bytesPerS, boolean crawls, long nowUs) {
        Pace pace = paces.computeIfAbsent(origin, _ -> new Pace());
        pace.relapses = !crawls ? 0 : pace.isOutpaced ? pace.relapses + 1 : pace.relapses;
        pace.isOutpaced = false;
        pace.bytesPerS = bytesPerS;
        pace.crawls = crawls;
        pace.atUs = nowUs;
        pace.bytes = 0;
        pace.sendingUs = 0;
        pace.crawlBytesPerS = 0;
        pace.isOutdated = false;
        paces.values().forEach(other -> other.isOutdated |= bytesPerS > QUICKER * other.bytesPerS);
        Pace before = paces.get(latest);
        if (before != null && before.crawls && bytesPerS > FAR_QUICKER * before.bytesPerS) {
            before.isOutpaced = true;
            if (before.relapses > 0) {
                witness.originOutpaced(latest);
            }
        }
        latest = origin;
    }
}
