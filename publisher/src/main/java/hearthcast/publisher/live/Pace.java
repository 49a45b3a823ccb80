package hearthcast.publisher.live;

/**
 * When to ask a live source for what it makes once a segment. It asks when the next is due, a little sooner each time
 * until that is too soon, which costs three requests for two segments and keeps an eighth of a segment behind. The
 * longer the source is overdue, the less often it asks.
 */
final class Pace {
    private static final int USUAL_SEGMENT_MS = 2000;
    private static final int LEAST_STEP_MS = 100;
    private static final int MOST_STEP_MS = 500;

    /** Whatever duration a source states, it is asked this often. */
    private static final int MOST_WAIT_MS = 10_000;

    private int segmentMs = USUAL_SEGMENT_MS;
    private long dueMs = Long.MIN_VALUE;
    private long askedMs;
    private long waitedMs;
    private long earlyMs;

    /** When there was last news, or else the first request. */
    private long newsMs = Long.MAX_VALUE;

    private boolean hadNews;
    private int asksSinceNews;

    /** Whether to ask now. */
    boolean ask(long nowMs) {
        if (nowMs < dueMs) {
            return false;
        }
        newsMs = Math.min(newsMs, nowMs);
        waitedMs = nowMs - askedMs;
        askedMs = nowMs;
        asksSinceNews++;
        dueMs = nowMs
                + Math.clamp(
                        (nowMs - newsMs - segmentMs) / 2, stepMs(), Math.clamp(segmentMs / 2, stepMs(), MOST_WAIT_MS));
        return true;
    }

    /** The last request found a new segment. How long the first had been there is unknown. */
    void onNews(int lengthMs) {
        segmentMs = Math.max(lengthMs, LEAST_STEP_MS);
        earlyMs = asksSinceNews == 1 ? Math.max(stepMs(), 2 * earlyMs) : waitedMs - stepMs();
        earlyMs = hadNews ? Math.clamp(earlyMs, 0, segmentMs) : segmentMs;
        dueMs = askedMs + Math.clamp(segmentMs - earlyMs, stepMs(), MOST_WAIT_MS);
        newsMs = askedMs;
        hadNews = true;
        asksSinceNews = 0;
    }

    void rest(int forMs) {
        newsMs = askedMs;
        dueMs = askedMs + Math.min(forMs, MOST_WAIT_MS);
        segmentMs = forMs;
    }

    /** The next request need not wait. */
    void hurry() {
        dueMs = Long.MIN_VALUE;
    }

    long askedMs() {
        return askedMs;
    }

    long stallMs() {
        return segmentMs * 3L / 2 + stepMs();
    }

    boolean isStalled(long nowMs) {
        return newsMs < nowMs - stallMs();
    }

    private long stepMs() {
        return Math.clamp(segmentMs / 8, LEAST_STEP_MS, MOST_STEP_MS);
    }
}
