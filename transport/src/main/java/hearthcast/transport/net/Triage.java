package hearthcast.transport.net;

import hearthcast.transport.media.Backlog;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.NavigableSet;
import java.util.SequencedMap;
import java.util.TreeSet;

/**
 * Who is served first and who is turned away, at an origin that cannot keep up. An instance is one queue, for a core or
 * for the cap. What the cap itself cannot carry in time is refused by {@link hearthcast.core.origin.Origin#open}.
 */
final class Triage {
    /** Old transfers are finished before new ones, so that a backlog makes a few late and not all. */
    static final Comparator<Flow> BY_AGE = Comparator.comparingLong(flow -> flow.arrival);

    static final Comparator<Flow> BY_LEVEL =
            Comparator.comparingInt((Flow flow) -> -flow.level()).thenComparing(BY_AGE);

    /**
     * The lowest level is let into a queue this long, and each higher one into a longer, all well short of a viewer's
     * patience. The queue settles at the length of the lowest level that still fits, which shuts out those below it.
     */
    private static final long MOST_LATE_US = 100_000;

    private static final long PER_LEVEL_US = 20_000;

    /** Ticks that are each a little late add up, unknown to the core, and a viewer waits only a second. */
    private static final long MOST_EXCUSED_US = 700_000;

    /** A shorter queue is soon served, and only waits because the thread or the disk has stood still. */
    private static final int LEAST_QUEUE = 32;

    /** A standing queue ends up with a place for each millisecond of its limit: from 100 to 280 places. */
    private static final double PLACE_US = 1_000;

    /** It shrinks no faster than it is served, so that the higher levels are let in meanwhile. */
    private static final double SHRINK_US = 300_000;

    private final Comparator<Flow> order;
    private final NavigableSet<Flow> inOrder;
    private final SequencedMap<Flow, Long> sinceUs = new LinkedHashMap<>();

    Triage(Comparator<Flow> order) {
        this.order = order;
        inOrder = new TreeSet<>(order);
    }

    /** Asked of each request before anything is spent on it, even on authenticating it. */
    static boolean turnsAway(long lateUs, int level) {
        return lateUs > MOST_LATE_US + level * PER_LEVEL_US;
    }

    /** In a burst or an overload the oldest is still young when the queue is too long, so its length counts too. */
    static long lateUs(Backlog queue) {
        return queue.waiting() < LEAST_QUEUE
                ? 0
                : Math.max(queue.waitedUs(), (long) (queue.waiting() * queue.eachUs()));
    }

    /**
     * What a place counts for in a queue that has been behind so long. A long queue absorbs a burst. In a lasting overload
     * it only makes homes open more connections, and lets each transfer's state go cold and outlive collections.
     */
    static double weighedUs(double eachUs, long behindForUs) {
        return behindForUs <= 0 || eachUs >= PLACE_US
                ? eachUs
                : Math.min(PLACE_US, Math.max(1, eachUs) * Math.exp((double) behindForUs / SHRINK_US));
    }

    /**
     * Even a short queue is late if its usual pace is slow, as when many loops wait for one thing.
     *
     * @param expectedUs how long a newcomer would wait
     */
    long lateUs(long nowUs, double expectedUs) {
        int waiting = sinceUs.size();
        return isEmpty()
                ? 0
                : Math.max(
                        (long) expectedUs,
                        lateUs(new Backlog(waiting, nowUs - sinceUs.firstEntry().getValue(), 0)));
    }

    /** For the cap's queue, in which so much of the oldest one's wait was the cap's own doing. A low level may wait long. */
    long lateBeyondUs(long nowUs, double excusedUs) {
        // One that has begun joins again for each piece, so its wait says nothing.
        long firstWaitedUs = inOrder.stream()
                .filter(flow -> !flow.begun)
                .findFirst()
                .map(flow -> nowUs - sinceUs.getOrDefault(flow, nowUs))
                .orElse(0L);
        long beyondUs = Math.max(lateUs(nowUs, 0) - (long) excusedUs, firstWaitedUs - MOST_EXCUSED_US);
        return lateUs(new Backlog(sinceUs.size(), beyondUs, 0));
    }

    void add(Flow flow, long nowUs) {
        if (sinceUs.putIfAbsent(flow, nowUs) == null) {
            inOrder.add(flow);
        }
    }

    /** Returns whether it was here. */
    boolean remove(Flow flow) {
        return sinceUs.remove(flow) != null && inOrder.remove(flow);
    }

    boolean isEmpty() {
        return inOrder.isEmpty();
    }

    Flow first() {
        return inOrder.first();
    }

    Flow oldest() {
        return sinceUs.firstEntry().getKey();
    }

    boolean wouldBeFirst(Flow flow) {
        return isEmpty() || order.compare(flow, first()) < 0;
    }
}
