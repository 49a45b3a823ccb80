package hearthcast.core.pool;

import hearthcast.protocol.Witness;
import java.util.Map;
import java.util.TreeMap;

/**
 * How fast origins that have room send to a viewer. A slow one looks just like a thin line of the home's own, so the home
 * tries others. It keeps away from the first only if one of those is quicker.
 */
final class Paces {
    /** Below so many times the top rung's rate, a viewer is made to step down. */
    private static final double CRAWL_TIMES = 2;

    /** A reading lasts this long, or ends sooner once it has more bytes than a crawl could bring. A hiccup is shorter. */
    private static final double READING_S = 3;

    /** Time for two more readings, unless the viewer has stopped needing origins. */
    private static final long TRIAL_US = 30_000_000;

    /** A return costs a few downgrades, and a thin line's trials a few connections. */
    private static final long REMEMBERED_US = 180_000_000;

    /** If so many are all slow, it is the home's own line. */
    private static final int MOST_TRIED = 3;

    private static final double QUICKER = 2;

    /** A wireless line can double its speed from one reading to the next, so the operator is told only of more. */
    private static final double FAR_QUICKER = 4;

    private record Pace(double bytesPerS, boolean crawls, long atUs) {}

    private final Witness witness;
    private final Map<Long, Pace> paces = new TreeMap<>();

    // The reading that is under way. Sound and picture share it.
    private long origin;
    private double bytes;
    private double seconds;
    private double crawlBytesPerS;

    Paces(Witness witness) {
        this.witness = witness;
    }

    /**
     * Takes one transfer, and returns whether that has ended a reading.
     *
     * @param isPressing false for a rank that the origin may rightly have kept waiting
     */
    boolean onSent(long from, int sentBytes, long tookUs, double topBytesPerS, boolean isPressing, long nowUs) {
        if (!isPressing && sentBytes * 1e6 < CRAWL_TIMES * topBytesPerS * (double) tookUs) {
            return false;
        } else if (from != origin) {
            origin = from;
            bytes = 0;
            seconds = 0;
            crawlBytesPerS = 0;
        }
        bytes += sentBytes;
        seconds += (double) Math.max(1, tookUs) / 1e6;
        crawlBytesPerS = Math.max(crawlBytesPerS, CRAWL_TIMES * topBytesPerS);
        if (seconds < READING_S && bytes < crawlBytesPerS * READING_S) {
            return false;
        }
        Pace pace = new Pace(bytes / seconds, bytes < crawlBytesPerS * seconds, nowUs);
        origin = 0;
        paces.values().removeIf(old -> nowUs - old.atUs > REMEMBERED_US);
        paces.put(from, pace);
        paces.forEach((other, its) -> {
            if (its.crawls && pace.bytesPerS > FAR_QUICKER * its.bytesPerS) {
                witness.originOutpaced(other);
            }
        });
        return true;
    }

    /** Whether it crawls, and another is quicker or has yet to be tried. */
    boolean isAvoided(long one, int listed, long nowUs) {
        Pace own = paces.get(one);
        return own != null
                && own.crawls
                && nowUs - own.atUs <= REMEMBERED_US
                && (paces.values().stream().anyMatch(other -> other.bytesPerS > QUICKER * own.bytesPerS)
                        || (paces.size() < Math.min(MOST_TRIED, listed) && nowUs - own.atUs < TRIAL_US));
    }

    void forget() {
        paces.clear();
    }
}
