package hearthcast.core.viewer;

import hearthcast.core.catalog.Reel;
import hearthcast.core.pool.Pool;
import hearthcast.core.pool.Pools;
import hearthcast.protocol.Env;
import hearthcast.protocol.Times;
import hearthcast.protocol.transfer.Segment;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Fetches the parts of one live ladder. A request may be for one that is not published yet. What follows the furthest request is
 * fetched as relays get it, so that a rung is promised from what is in hand.
 */
final class PartStream {
    /** It reads no further ahead than this, and only for this long after a request. */
    private static final long AHEAD_US = 4_000_000;

    private static final long IDLE_US = 10_000_000;
    /** So many parts come at once. More would only delay the first. */
    private static final int MOST_MOVING = 2;

    private record Request(PartFetch fetch, Deadline deadline, Requester requester) {}

    private final Env env;
    private final Pools home;
    private final Pool pool;
    private final PartAdvice advice;
    private final List<Request> requests = new ArrayList<>(1);
    private final List<PartFetch> fetches = new ArrayList<>();
    private int aheadParts;
    private long usedUs;

    /** The furthest part that was asked for: its number, its rung, and when it was asked for and due. */
    private int position = -1;

    private int playing;
    private long askedUs = Times.LONG_AGO;
    private long dueUs;

    /** The latest advice, and the parts that it is for. */
    private int advised = -1;

    private int advisedFrom;
    private int advisedEnd;
    /** The best rung that the player could take, and the newest part that has been fetched on trial. */
    private int best;

    private int tried = -1;

    PartStream(Env env, Pools home, Reel reel) {
        this.env = env;
        this.home = home;
        pool = home.open(reel, -1);
        advice = new PartAdvice(home, pool);
        playing = reel.top();
        pool.like(1 << playing);
        pool.expect(reel.end() - 1, home.nowUs(), Times.NEVER);
    }

    boolean carries(Reel reel) {
        return pool.reel.isSame(reel);
    }

    int openRequests() {
        return requests.size();
    }

    List<PartFetch> fetches() {
        return fetches;
    }

    /** @param aheadUs how much it may fetch beyond the segment that the player is in */
    void onUsed(int aheadUs) {
        usedUs = home.nowUs();
        int perSegment = pool.reel.partsPerSegment();
        aheadParts = (int) (aheadUs / pool.reel.periodUs()) / perSegment * perSegment;
    }

    void request(int rung, int part, int timeUs, Requester requester) {
        long now = home.nowUs();
        Deadline deadline = new Deadline(timeUs, now);
        requests.add(new Request(fetch(rung, part), deadline, requester));
        if (part > position || (part == position && rung > playing) || now - askedUs > AHEAD_US) {
            position = part;
            playing = rung;
            askedUs = now;
            dueUs = deadline.endUs();
        }
    }

    /** The rung, up to {@code top}, for the segment that begins with this part. */
    int advise(int top, int first) {
        advised = Math.min(top, advice.rung());
        best = top;
        advisedFrom = first;
        advisedEnd = first + pool.reel.partsPerSegment();
        return advised;
    }

    /** Returns whether it is still needed. */
    boolean advance(List<Runnable> endings) {
        long now = home.nowUs();
        plan(now);
        fetches.forEach(fetch -> fetch.judge(advice, now));
        requests.removeIf(request -> end(request, now, endings));
        int moving = 0;
        for (PartFetch fetch : fetches) {
            if (fetch.isDone()) {
                fetch.hangUp();
            } else if (moving < MOST_MOVING || fetch.isMoving() || isRequested(fetch)) {
                fetch.pursue(now);
                moving += fetch.isMoving() ? 1 : 0;
            }
        }
        if (now < usedUs + IDLE_US) {
            home.alarm.wakeAt(usedUs + IDLE_US);
        }
        return now < usedUs + IDLE_US || !requests.isEmpty();
    }

    void close() {
        fetches.forEach(PartFetch::hangUp);
        home.close(pool);
    }

    /** Starts what follows the position, drops what is no longer wanted, and puts the rest in the order in which they are due. */
    private void plan(long nowUs) {
        long last = nowUs - askedUs > AHEAD_US
                ? position
                : Math.min(
                        Math.min(pool.edge.sequence() + 1L, position + AHEAD_US / pool.reel.periodUs()),
                        Math.max(position, advisedEnd - 1L) + aheadParts);
        for (long part = position + 1L; part <= last; part++) {
            fetch(rungAhead((int) part), (int) part);
        }
        int trial = Math.min(best, advice.worthTrying());
        int newest = (int) Math.min(last, pool.edge.sequence());
        if (trial > Math.max(playing, advice.proven()) && newest > tried && nowUs - askedUs <= AHEAD_US) {
            tried = newest;
            fetch(trial, tried);
        }
        int liked = 1 << playing | 1 << best | 1 << trial;
        for (int at = fetches.size() - 1; at >= 0; at--) {
            PartFetch fetch = fetches.get(at);
            if (isRequested(fetch)) {
                fetch.must = true;
                fetch.dueAt(Times.NEVER);
            } else if (fetch.sequence <= last && (isAhead(fetch) || isOnTrial(fetch, trial))) {
                fetch.must = isAhead(fetch) && fetch.sequence < advisedEnd;
                fetch.dueAt(dueUs + (fetch.sequence - position) * pool.reel.periodUs());
            } else if (!mayYetBeAskedFor(fetch, nowUs)) {
                fetches.remove(at).hangUp();
            }
            fetch.climbs = !fetch.must && fetch.rung > playing;
        }
        for (Request request : requests) {
            request.fetch.dueAt(Math.min(request.fetch.dueUs(), request.deadline.endUs()));
            liked |= 1 << request.fetch.rung;
        }
        fetches.sort(Comparator.comparingLong(PartFetch::dueUs));
        pool.like(liked);
        if (position >= 0) {
            pool.expect(position, nowUs, Times.NEVER);
        }
    }

    /** A player that took the latest advice will take the next too. Any other stays where it is. */
    private int rungAhead(int part) {
        if (part < advisedFrom || (position >= advisedFrom && playing != advised)) {
            return playing;
        }
        return part < advisedEnd ? advised : Math.min(best, advice.proven());
    }

    private boolean isAhead(PartFetch fetch) {
        return fetch.sequence > position && fetch.rung == rungAhead(fetch.sequence);
    }

    /** One that has come is kept while it may yet be played. */
    private boolean isOnTrial(PartFetch fetch, int trial) {
        return fetch.rung > playing
                && fetch.rung <= trial
                && fetch.sequence <= tried
                && (!fetch.isJudged() || fetch.sequence >= advisedEnd);
    }

    /** Returns whether it has ended. */
    private boolean end(Request request, long nowUs, List<Runnable> endings) {
        PartFetch fetch = request.fetch;
        request.deadline.allowForLateness(home.alarm.lateUs(nowUs));
        if (fetch.isDone()) {
            Segment content = fetch.content();
            fetch.isHandedOver = true;
            fetch.hangUp();
            endings.add(() -> request.requester.onPlayed(fetch.segment, content, fetch.centralBytes()));
        } else if (nowUs >= request.deadline.endUs()) {
            Refusal reason = whyLate(fetch);
            endings.add(() -> request.requester.onRefused(reason, (int) (pool.reel.periodUs() / 2_000)));
        } else {
            env.wakeUrgentlyAt(request.deadline.endUs());
            return false;
        }
        return true;
    }

    private Refusal whyLate(PartFetch fetch) {
        if (pool.isNew()) {
            return Refusal.NO_SCHEDULER;
        } else if (fetch.wasLeased()) {
            return Refusal.TOO_SLOW;
        } else if (fetch.sequence > pool.edge.sequence()) {
            return Refusal.NOT_PUBLISHED;
        }
        return fetch.isMissing() || fetch.seemsMissing() ? Refusal.UNAVAILABLE : Refusal.NO_CAPACITY;
    }

    private boolean isRequested(PartFetch fetch) {
        for (Request request : requests) {
            if (request.fetch.equals(fetch)) {
                return true;
            }
        }
        return false;
    }

    /** A player may begin a segment while it still waits for parts of the one before, or ask again after a refusal. */
    private boolean mayYetBeAskedFor(PartFetch fetch, long nowUs) {
        return fetch.must
                && !fetch.isHandedOver
                && fetch.sequence <= position
                && nowUs - pool.reel.periodUs() / 2 < fetch.dueUs();
    }

    private PartFetch fetch(int rung, int part) {
        for (PartFetch fetch : fetches) {
            if (fetch.rung == rung && fetch.sequence == part) {
                return fetch;
            }
        }
        fetches.add(new PartFetch(home, pool, rung, part, Times.NEVER));
        return fetches.getLast();
    }
}
