package hearthcast.server.directory;

import java.time.Duration;

/**
 * The share of the cap that whole pages have lately called for. A home of 0.4.0 takes a version only with all its pages, and starts one
 * again that has not come in time, so with less it would never hear of another change. Thread-safe.
 */
final class PageNeed {
    /** Several times the longest pause of a home that keeps failing. */
    static final Duration LASTS = Duration.ofMinutes(3);

    private long bytesPerS;
    private long askedMs;

    synchronized void onAsked(int pageBytes, long nowMs) {
        bytesPerS = Math.max(bytesPerS(nowMs), Outlet.shareFor(pageBytes));
        askedMs = nowMs;
    }

    synchronized long bytesPerS(long nowMs) {
        return nowMs - askedMs < LASTS.toMillis() ? bytesPerS : 0;
    }
}
