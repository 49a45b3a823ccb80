package hearthcast.box.viewing;

import static hearthcast.box.viewing.Cmcd.UNKNOWN;

import hearthcast.client.viewing.RecentViewing;
import hearthcast.client.viewing.ViewTally;
import org.jspecify.annotations.Nullable;

/**
 * One player's viewing of one title. It goes by the player's word where there is any. Otherwise the player is taken to start with
 * its first segment, and to play all that it is given without a pause. Thread-safe.
 */
public final class Sitting {
    /** What a request is for. */
    public enum Ask {
        /** What a player reads only at its start. */
        TUNE_IN,
        /** Any other playlist. A player may wait for a live one while it plays. */
        RELOAD,
        MEDIA
    }

    /** A player with a full buffer asks for a segment as it finishes one. After three of those, or this, it has paused or left. */
    private static final long LEAST_IDLE_MS = 10_000;

    /** One stall has several signs: a late segment, and the word of some players, which dash.js repeats. Shaka 5 gives none. */
    private static final long SAME_STALL_MS = 4_000;

    /** Players stop just short of their buffer's end, and round what is left. */
    private static final long EMPTY_MS = 200;

    /** Further behind, a viewer has paused or rewound, which is no delay of the channel's. */
    private static final long MOST_BEHIND_MS = 60_000;

    /** A player's buffer tells when it started only once it has played a while, and if it has not paused since. */
    private static final long LEAST_PLAYED_MS = 1_000;

    private static final long START_TOLD_WITHIN_MS = 15_000;

    /** A player that states its start delay does so with its first request after that. */
    private static final long DELAY_TOLD_WITHIN_MS = 3_000;

    /** A player that has no picture counts as stalled only once it has waited longer than for an ordinary start, or seek. */
    private static final long ORDINARY_START_MS = 3_000;

    private static final long ORDINARY_SEEK_MS = 1_000;

    private final RecentViewing viewing;
    private final long openedMs;
    private final Shortfall shortfall = new Shortfall();
    private int title;
    private long activeMs;
    private int openRequests;

    /** Since when it has had a request open, or been refused, without a break. */
    private long waitingSinceMs;

    private long refusedMs = Long.MIN_VALUE / 2;

    /** When its buffer will be empty by its last word, which a pause puts off. */
    private long toldDryMs = Long.MIN_VALUE / 2;

    private @Nullable Footage last;

    /** When the player will have played all that it has. */
    private long dryMs;

    /** How much it had when it last asked of its own accord. */
    private long fullMs;

    private long firstGivenMs;
    private long givenMs;
    private long segments;
    private boolean isStartCounted;
    private boolean speaks;
    private boolean hasToldBuffer;
    private boolean hasToldOfStart;
    private long leapedMs = Long.MIN_VALUE / 2;
    private long starvedMs = Long.MIN_VALUE / 2;
    private boolean hasRecovered = true;

    Sitting(RecentViewing viewing, long nowMs) {
        this.viewing = viewing;
        openedMs = nowMs;
        activeMs = nowMs;
    }

    synchronized void onAsked(int edition, Cmcd said, Ask ask, long nowMs) {
        title = edition;
        if (ask != Ask.RELOAD) {
            waitingSinceMs = isWaiting(nowMs) ? waitingSinceMs : nowMs;
            openRequests++;
            toldDryMs = said.bufferMs() == UNKNOWN ? toldDryMs : nowMs + said.bufferMs();
        }
        speaks |= !said.isEmpty();
    }

    /** Call for each stretch of the picture that has been handed over. */
    public synchronized void onGiven(Footage footage, Cmcd said, long askedMs, long nowMs) {
        viewing.add(title, ViewTally.REQUESTS, 1);
        viewing.add(title, ViewTally.DOWNGRADED, footage.isTopRung() ? 0 : 1);
        viewing.add(title, ViewTally.RUNGS_KBPS, footage.kbps());
        refusedMs = Long.MIN_VALUE / 2;
        takeStartDelay(said);
        int step = last == null ? 0 : footage.number() - last.number();
        // A live player may find no use for its first segment. Shaka says that it is starting, and names no buffer
        // while it has none.
        hasToldOfStart |= said.isStarting();
        boolean hasNothing =
                said.bufferMs() == UNKNOWN ? hasToldOfStart && footage.isLive() : said.bufferMs() <= EMPTY_MS;
        boolean startsHere = ++segments == 2 && !isStartCounted && hasNothing;
        if (last == null || startsHere) {
            givenMs = 0;
            firstGivenMs = nowMs;
            leapedMs = nowMs;
            dryMs = nowMs;
        } else if (step == 1) {
            goOn(footage, said, askedMs, nowMs);
        } else if (step <= 0 && dryMs + (step - 1L) * footage.durationMs() >= askedMs - footage.durationMs()) {
            // It replaces what it has not finished playing, as after a change of rung.
            dryMs += (step - 1L) * footage.durationMs();
            givenMs += (step - 1L) * footage.durationMs();
        } else {
            onStarted(firstGivenMs - openedMs);
            if (footage.isLive() && step > 0 && nowMs > dryMs) {
                onDry(nowMs);
            }
            leapedMs = nowMs;
            dryMs = nowMs;
        }
        dryMs += footage.durationMs();
        givenMs += footage.durationMs();
        activeMs = nowMs;
        last = footage;
    }

    /** Call once for each request, as it ends. */
    public synchronized void onEnded(Cmcd said, Ask ask, boolean isRefused, long nowMs) {
        openRequests -= ask == Ask.RELOAD ? 0 : 1;
        if (isRefused) {
            viewing.add(title, ViewTally.REQUESTS, 1);
            viewing.add(title, ViewTally.REFUSED, 1);
            refusedMs = nowMs;
            activeMs = nowMs;
        }
        if (last == null) {
            return;
        }
        if (said.wasStarved() && nowMs - leapedMs > SAME_STALL_MS) {
            onDry(nowMs);
        }
        takeStartDelay(said);
        if (!speaks || nowMs - firstGivenMs > (last.isLive() ? DELAY_TOLD_WITHIN_MS : START_TOLD_WITHIN_MS)) {
            onStarted(firstGivenMs - openedMs);
        }
    }

    /** Counts the time that has just passed, if it is playing or waiting to. A client that only reads playlists is no viewer. */
    synchronized void onTick(long tickMs, long nowMs) {
        boolean isStalled = isWaiting(nowMs)
                && (last == null
                        ? nowMs - waitingSinceMs > ORDINARY_START_MS
                        : nowMs > Math.max(dryMs, toldDryMs) && nowMs - waitingSinceMs > ORDINARY_SEEK_MS);
        double missing = shortfall.next(viewing.arrivals().of(title), last == null ? 0 : last.lowestKbps(), nowMs);
        if (isStalled || (last != null && !isIdle(nowMs))) {
            viewing.add(title, ViewTally.WATCHED_MS, tickMs);
            viewing.add(title, ViewTally.STALLED_MS, isStalled ? tickMs : 0);
            viewing.add(title, ViewTally.SHORTFALL_MS, Math.round(missing * tickMs));
        }
    }

    synchronized boolean isIdle(long nowMs) {
        long idleMs = Math.max(LEAST_IDLE_MS, last == null ? 0 : 3L * last.durationMs());
        return !isWaiting(nowMs) && (last != null && last.isLast() ? nowMs > dryMs : nowMs - activeMs > idleMs);
    }

    synchronized boolean hasPlayed() {
        return last != null;
    }

    /** A player that has been refused waits a while before it tries again. */
    private boolean isWaiting(long nowMs) {
        return openRequests > 0 || nowMs - refusedMs < LEAST_IDLE_MS;
    }

    private void goOn(Footage footage, Cmcd said, long askedMs, long nowMs) {
        boolean isLive = footage.isLive();
        if (said.bufferMs() != UNKNOWN) {
            if (said.bufferMs() <= EMPTY_MS && askedMs > dryMs) {
                onDry(askedMs);
            }
            // What it has just been given may not be in its buffer yet.
            dryMs = Math.max(askedMs + said.bufferMs(), Math.min(dryMs, activeMs + footage.durationMs() / 2));
            // A live player starts in mid-segment, so only what it first says that it has counts as given.
            givenMs = isLive && !hasToldBuffer ? said.bufferMs() : givenMs;
            hasToldBuffer |= said.bufferMs() > 0;
            long playedMs = givenMs - said.bufferMs();
            if (playedMs >= LEAST_PLAYED_MS && askedMs - firstGivenMs >= LEAST_PLAYED_MS) {
                onStarted(Math.max(firstGivenMs, askedMs - playedMs) - openedMs);
            }
        } else if (askedMs - activeMs > footage.durationMs() / 2
                && (!isLive || footage.ageMs() - (nowMs - askedMs) > 3L * footage.durationMs())) {
            // It could have asked sooner, so its buffer was full, and it may have paused.
            fullMs = Math.max(fullMs, Math.max(dryMs - askedMs, footage.durationMs()));
            dryMs = askedMs + fullMs;
        }
        if (isLive) {
            long behindMs =
                    said.behindLiveMs() != UNKNOWN ? said.behindLiveMs() : footage.ageMs() + Math.max(0, dryMs - nowMs);
            if (behindMs <= MOST_BEHIND_MS && askedMs - firstGivenMs >= LEAST_PLAYED_MS) {
                viewing.add(title, ViewTally.LIVE_SEGMENTS, 1);
                viewing.add(title, ViewTally.BEHIND_LIVE_MS, behindMs);
            }
        }
        if (nowMs > dryMs) {
            onDry(nowMs);
            dryMs = nowMs;
        } else {
            hasRecovered |= dryMs - nowMs > EMPTY_MS;
        }
    }

    private void onDry(long nowMs) {
        onStarted(firstGivenMs - openedMs);
        viewing.add(title, ViewTally.STALLS, hasRecovered && nowMs - starvedMs > SAME_STALL_MS ? 1 : 0);
        hasRecovered = false;
        starvedMs = nowMs;
    }

    /** dash.js 5 gives a few milliseconds, which it cannot have started in. */
    private void takeStartDelay(Cmcd said) {
        if (last != null && said.startDelayMs() >= firstGivenMs - openedMs) {
            onStarted(said.startDelayMs());
        }
    }

    private void onStarted(long tookMs) {
        if (!isStartCounted) {
            isStartCounted = true;
            viewing.add(title, ViewTally.STARTS, 1);
            viewing.add(title, ViewTally.START_MS, tookMs);
        }
    }
}
