package hearthcast.core.viewer;

import hearthcast.core.catalog.Reel;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.link.HomeLink;
import hearthcast.core.pool.Asker;
import hearthcast.core.pool.Edge;
import hearthcast.core.pool.Pool;
import hearthcast.core.pool.Pools;
import hearthcast.protocol.Times;
import hearthcast.protocol.transfer.Segment;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Fetches the newest segment of one live rendition, such as a channel's index, whenever it is asked to. Relays say what they
 * have as they get it, so a shard is asked only when they are late.
 *
 * <p>A relay's word counts for nothing until the segment is verified. One that claims too much costs a moment, and is not
 * believed again. One that keeps silent costs no more than the lateness that sends the home to a shard.
 */
final class Follower {

    /** A whole audience finds a stalled channel late together. Each asks ever less often, down to once in so many periods. */
    private static final int MOST_QUIET_PERIODS = 4;

    /** The pool is left after so many periods without a request, and no sooner than the time. */
    private static final int IDLE_PERIODS = 3;

    private static final long LEAST_IDLE_US = 10_000_000;

    /** A player's playlists reload together, and share a shard's answer. */
    private static final long FRESH_US = 200_000;

    private record Request(int from, Deadline deadline, Requester requester) {}

    private final HomeLink link;
    private final Asker asker;
    private final Pools home;
    private final Pool pool;
    private final int rung;
    private final List<Request> requests = new ArrayList<>(1);
    private @Nullable NewestFetch fetch;
    private @Nullable EdgeProbe probe;

    /** The newest that any relay claims, and since when. */
    private int claimed = -1;

    private long claimedUs;
    private int fetched = -1;

    /** When the rendition last moved, and when a shard is to be asked if it has not moved again. */
    private long movedUs;

    private long lateUs;
    private long requestedUs;
    private long probedUs;

    /** Whether shards have been asked on behalf of the open requests. */
    private boolean hasProbed;

    /** Why there is nothing new, as far as shards last told. */
    private Refusal standstill = Refusal.NOT_PUBLISHED;

    Follower(HomeLink link, Asker asker, Pools home, Reel reel, int rung) {
        this.link = link;
        this.asker = asker;
        this.home = home;
        this.rung = rung;
        movedUs = home.nowUs();
        pool = home.open(reel, -1);
        pool.like(1 << rung);
        // It is at the edge, wherever that is, so relays need keep nothing old for it.
        pool.expect(reel.end() - 1, movedUs, Times.NEVER);
    }

    boolean follows(Reel reel, int otherRung) {
        return pool.reel.isSame(reel) && rung == otherRung;
    }

    int openRequests() {
        return requests.size();
    }

    void request(int from, int timeUs, Requester requester) {
        requestedUs = home.nowUs();
        hasProbed &= !requests.isEmpty() || requestedUs - probedUs < FRESH_US;
        requests.add(new Request(from, new Deadline(timeUs, requestedUs), requester));
    }

    @Nullable
    NewestFetch fetch() {
        return fetch;
    }

    /** Returns whether it is still needed. */
    boolean advance(List<Runnable> endings) {
        long now = home.nowUs();
        int offered = pool.newestOffered(rung);
        claimedUs = offered > claimed ? now : claimedUs;
        claimed = offered;
        if (probe != null && probe.onWake()) {
            probe = null;
        }
        if (fetch != null && fetch.isDone()) {
            onFetched(fetch, now, endings);
        }
        requests.forEach(request -> request.deadline.allowForLateness(home.alarm.lateUs(now)));
        refuseOverdue(now, endings);
        if (!requests.isEmpty() && !pool.isNew()) {
            pursue(now, endings);
        }
        if (requests.isEmpty() && fetch != null && fetch.heldBytes() > 0) {
            // A large one on a slow line outlasts a request, and the next goes on from its chunks.
            fetch.hangUp();
        } else if (requests.isEmpty()) {
            stopFetching();
        }
        requests.forEach(request -> link.env().wakeUrgentlyAt(request.deadline.endUs()));
        long idleUs = requestedUs + Math.max(LEAST_IDLE_US, IDLE_PERIODS * pool.reel.periodUs());
        if (now < idleUs) {
            home.alarm.wakeAt(idleUs);
        }
        return now < idleUs || !requests.isEmpty();
    }

    void close() {
        home.close(pool);
    }

    private void pursue(long nowUs, List<Runnable> endings) {
        // A patient request outlasts the word that it began with.
        hasProbed &= nowUs - probedUs < Edge.overdueAfterUs(pool.reel.periodUs());
        int certain = asker.liveEdge(rendition());
        int newest = hasProbed ? certain : Math.max(certain, claimed);
        boolean isOld = newest > certain
                ? nowUs - claimedUs >= Edge.overdueAfterUs(pool.reel.periodUs())
                : asker.isEdgeOverdue(rendition());
        if (fetch != null && fetch.isOvertakenBy(newest)) {
            stopFetching();
        }
        boolean begins = fetch == null && requests.stream().anyMatch(request -> request.from <= newest);
        if (isOld && !hasProbed && (begins || (fetch != null && fetch.isStalled()))) {
            askShard();
            return;
        } else if (begins && (!isOld || standstill == Refusal.NOT_PUBLISHED)) {
            fetch = new NewestFetch(home, pool, rung, newest);
        }
        if (fetch != null) {
            fetch.pursue(fetch.sequence <= certain, nowUs);
            if (fetch.sequence > certain && fetch.isOverdue(nowUs)) {
                askShard();
            }
        } else if (hasProbed || (certain >= 0 && claimed >= certain && nowUs < lateUs)) {
            refuse(_ -> true, standstill, endings);
        } else {
            askShard();
        }
    }

    private void onFetched(NewestFetch done, long nowUs, List<Runnable> endings) {
        stopFetching();
        asker.onPublished(rendition(), done.sequence, nowUs - Math.min(claimedUs, done.begunUs));
        if (done.sequence > fetched) {
            fetched = done.sequence;
            movedUs = claimed == fetched ? claimedUs : nowUs;
            lateUs = movedUs + Edge.overdueAfterUs(pool.reel.periodUs());
            standstill = Refusal.NOT_PUBLISHED;
        }
        Segment content = done.content();
        end(
                request -> request.from <= done.sequence,
                requester -> requester.onPlayed(done.segment, content, done.centralBytes()),
                endings);
    }

    private void askShard() {
        if (probe == null && !hasProbed) {
            long beyond = pool.reel.segment(rung, Integer.MAX_VALUE);
            probe = new EdgeProbe(link, asker, beyond, NewestFetch.DUE_US, this::onProbed);
            home.soon();
        }
    }

    private void onProbed(Refusal outcome) {
        long now = home.nowUs();
        long periodUs = pool.reel.periodUs();
        hasProbed = true;
        probedUs = now;
        standstill = outcome;
        lateUs = now + Math.clamp((now - movedUs) / 2, periodUs / 2, MOST_QUIET_PERIODS * periodUs);
        int certain = asker.liveEdge(rendition());
        if (fetch != null && outcome == Refusal.NOT_PUBLISHED && fetch.sequence > certain && fetch.heldBytes() == 0) {
            pool.disbelieve(rung, fetch.sequence);
            stopFetching();
        }
        home.soon();
    }

    private void refuseOverdue(long nowUs, List<Runnable> endings) {
        Predicate<Request> isOverdue = request -> nowUs >= request.deadline.endUs();
        Refusal why = whyOverdue();
        if (why == Refusal.NOT_PUBLISHED) {
            // The time may have run out before the fetch of a known segment could begin.
            refuse(isOverdue.and(request -> request.from <= asker.liveEdge(rendition())), Refusal.TOO_SLOW, endings);
        }
        refuse(isOverdue, why, endings);
    }

    private Refusal whyOverdue() {
        if (fetch == null) {
            return pool.isNew() || probe != null ? Refusal.NO_SCHEDULER : standstill;
        } else if (fetch.isMissing() || fetch.seemsMissing()) {
            return Refusal.UNAVAILABLE;
        }
        return fetch.wasLeased() ? Refusal.TOO_SLOW : Refusal.NO_CAPACITY;
    }

    private void refuse(Predicate<Request> which, Refusal reason, List<Runnable> endings) {
        int retryMs = (int) (Math.min(NewestFetch.DUE_US, pool.reel.periodUs()) / 2_000);
        end(which, requester -> requester.onRefused(reason, retryMs), endings);
    }

    private void end(Predicate<Request> which, Consumer<Requester> how, List<Runnable> endings) {
        requests.stream().filter(which).forEach(request -> endings.add(() -> how.accept(request.requester)));
        requests.removeIf(which);
    }

    private void stopFetching() {
        if (fetch != null) {
            fetch.hangUp();
            fetch = null;
        }
    }

    private int rendition() {
        return SegmentKey.rendition(pool.reel.segment(rung, 0));
    }
}
