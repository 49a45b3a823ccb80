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
    /** Within a level, old transfers are finished before new ones, so that a backlog makes a few late and not all. */
    private static final Comparator<Flow> ORDER =
            Comparator.comparingInt((Flow flow) -> -flow.level()).thenComparingLong(flow -> flow.arrival);

    /** At three times overload the last one let in waits three times this, well short of a viewer's patience. */
    private static final long MOST_LATE_US = 100_000;

    /** In a burst or a worse overload the oldest is still young when the queue is too long, so its length counts too. */
    private static final int EXPECTED_WAIT_PER_LATE = 3;

    /** Ticks that are each a little late add up, unknown to the core, and a viewer waits only a second. */
    private static final long MOST_EXCUSED_US = 700_000;

    /** A shorter queue is soon served, and only waits because the thread or the disk has stood still. */
    private static final int LEAST_QUEUE = 32;

    private final NavigableSet<Flow> inOrder = new TreeSet<>(ORDER);
    private final SequencedMap<Flow, Long> sinceUs = new LinkedHashMap<>();

    /** Asked of each request before anything is spent on it, even on authenticating it. */
    static boolean turnsAway(long lateUs) {
        return lateUs > MOST_LATE_US;
    }

    static long lateUs(Backlog queue) {
        return queue.waiting() < LEAST_QUEUE
                ? 0
                : Math.max(queue.waitedUs(), (long) (queue.waiting() * queue.eachUs() / EXPECTED_WAIT_PER_LATE));
    }

    long lateUs(long nowUs, double eachUs) {
        return isEmpty()
                ? 0
                : lateUs(
                        new Backlog(sinceUs.size(), nowUs - sinceUs.firstEntry().getValue(), eachUs));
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

    void remove(Flow flow) {
        if (sinceUs.remove(flow) != null) {
            inOrder.remove(flow);
        }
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
        return isEmpty() || ORDER.compare(flow, first()) < 0;
    }
}
