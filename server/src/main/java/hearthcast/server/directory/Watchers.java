package hearthcast.server.directory;

import hearthcast.client.directory.ExcerptReply;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * The homes that a scheduler tells of each change, and the version that each has said it acts on. So in a small fleet, homes
 * hardly poll, and a command can know that its change has reached players. Thread-safe.
 */
final class Watchers {
    /** Each takes two of a port's 2,048 connections. */
    static final int MOST = 400;

    /** A home that has not come back this long after an answer is taken for gone. It is as long as a home waits for a server. */
    static final long GRACE_MS = 4_000;

    /** A library's upload makes many versions a second, and each costs a home a signature's check. */
    private static final long LEAST_APART_MS = 250;

    private static final class Watcher {
        long version;
        long goneAtMs;
        long toldAtMs = Long.MIN_VALUE;
    }

    private final LongSupplier clockMs;
    private final Map<Long, Watcher> byName = new HashMap<>();
    private long version;
    private long newsIn;
    private long missed;

    /** No watcher is gone before this, so the polls of a large fleet need not look through them all. */
    private long firstGoneAtMs = Long.MIN_VALUE;

    Watchers(LongSupplier clockMs) {
        this.clockMs = clockMs;
    }

    synchronized void onVersion(long next, boolean isNews) {
        version = next;
        if (isNews) {
            newsIn = next;
            notifyAll();
        }
    }

    synchronized boolean has(long name) {
        return byName.containsKey(name);
    }

    /** Call for each poll. Returns whether the home has a place. Under a small cap, there is {@code room} for few. */
    synchronized boolean admit(long name, long room) {
        if (!byName.containsKey(name)) {
            forgetGone();
            if (byName.size() >= Math.min(MOST, room)) {
                return false;
            }
        }
        long goneAtMs = clockMs.getAsLong() + GRACE_MS;
        Watcher known = byName.get(name);
        byName.computeIfAbsent(name, _ -> new Watcher()).goneAtMs =
                known == null ? goneAtMs : Math.max(known.goneAtMs, goneAtMs);
        return true;
    }

    /**
     * Waits until the home should poll, and returns false if that takes too long.
     *
     * @param spacingMs each watcher adds this to the least time between two tellings
     */
    synchronized boolean await(long name, long actsOn, long spacingMs) throws InterruptedException {
        Watcher watcher = byName.get(name);
        if (watcher == null) {
            return true;
        }
        long untilMs = clockMs.getAsLong() + ExcerptReply.WATCH_MS;
        watcher.version = actsOn;
        watcher.goneAtMs = untilMs + GRACE_MS;
        long mayTellAtMs = watcher.toldAtMs + Math.max(LEAST_APART_MS, spacingMs * byName.size());
        while (true) {
            long nowMs = clockMs.getAsLong();
            boolean hasNews = newsIn > actsOn;
            long dueMs = hasNews ? Math.min(mayTellAtMs, untilMs) : untilMs;
            if (nowMs >= dueMs) {
                watcher.toldAtMs = hasNews ? nowMs : watcher.toldAtMs;
                watcher.goneAtMs = nowMs + GRACE_MS;
                return hasNews;
            }
            wait(dueMs - nowMs);
        }
    }

    /** Every watcher has all the news up to this version. */
    synchronized long versionAtAll() {
        forgetGone();
        return byName.values().stream()
                .mapToLong(watcher -> watcher.version)
                .filter(theirs -> theirs < newsIn)
                .min()
                .orElse(version);
    }

    /** The newest news that a watcher had yet to confirm when it was taken for gone, or 0. */
    synchronized long versionMissed() {
        forgetGone();
        return missed;
    }

    private void forgetGone() {
        long nowMs = clockMs.getAsLong();
        if (nowMs < firstGoneAtMs) {
            return;
        }
        if (byName.values().stream().anyMatch(watcher -> watcher.goneAtMs <= nowMs && watcher.version < newsIn)) {
            missed = newsIn;
        }
        byName.values().removeIf(watcher -> watcher.goneAtMs <= nowMs);
        firstGoneAtMs =
                byName.values().stream().mapToLong(watcher -> watcher.goneAtMs).reduce(nowMs + GRACE_MS, Math::min);
    }
}
