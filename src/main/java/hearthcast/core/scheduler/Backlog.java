package hearthcast.core.scheduler;

/**
 * Decides when a shard that cannot keep up leaves asks unanswered.
 *
 * <p>A viewer whose answer is a few milliseconds late asks another shard. If both then answer, the request costs two
 * decisions and a report, so a queue that has once grown long feeds itself. A passing queue is worked off in full, but
 * one that lasts is cut short and then kept short, as in CoDel (Nichols and Jacobson, 2012).
 */
final class Backlog {
    private static final long PASSING_US = 40_000;
    private static final long SHORT_US = 3_000;
    private static final long WARY_US = 1_000_000;

    private long waryUntilUs;
    private boolean shedding;

    /** @param behindUs for how long the host has had more datagrams waiting than it could read at once */
    void onBatch(long behindUs, long nowUs) {
        shedding = behindUs > (nowUs < waryUntilUs ? SHORT_US : PASSING_US);
        if (shedding) {
            waryUntilUs = nowUs + WARY_US;
        }
    }

    boolean isShedding() {
        return shedding;
    }
}
