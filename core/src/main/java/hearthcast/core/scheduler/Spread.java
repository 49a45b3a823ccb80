package hearthcast.core.scheduler;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.PriorityQueue;
import java.util.TreeMap;
import org.agrona.collections.Long2ObjectHashMap;
import org.agrona.collections.LongHashSet;

/** What one set of relays carries, a live rendition or a single segment in demand: its audience, its relays, and their asks that wait for a source. */
final class Spread {
    private static final double LIVE_LEAD_S = 14;
    private static final long EDGE_VALID_US = 2_000_000;
    private static final long COMING_VALID_US = 2_000_000;

    /** A box that follows the rendition, and the segments that it has reported. */
    static final class Relay {
        final Lender box;
        final long term;
        int first;
        long held;
        int sequence;
        long heardUs;
        long orderedUs = Long.MIN_VALUE / 2;

        Relay(Lender box) {
            this.box = box;
            this.term = box.term;
        }

        boolean holds(int segment) {
            return segment >= first
                    && segment - first < Long.SIZE
                    && (held >>> (segment - first) & 1) != 0
                    && box.term == term;
        }
    }

    /** The relays that wait for one segment, and the first copies of it that are on their way from elsewhere. */
    static final class Queue {
        /** Fastest first, since the first to get a segment pass it on the most often. */
        final PriorityQueue<Wish> waiting = new PriorityQueue<>(
                Comparator.<Wish>comparingDouble(wish -> -wish.bytesPerS).thenComparingLong(wish -> wish.readUs));

        final LongHashSet askers = new LongHashSet();

        long fedUs;
        int seeds;
        long seededUs;
    }

    /** The segment, or for a live rendition {@code SegmentKey.whole}. */
    final long key;

    final boolean live;
    final long startedUs;
    final Audience audience;
    final List<Relay> relays = new ArrayList<>();
    final Long2ObjectHashMap<Relay> relayByBox = new Long2ObjectHashMap<>();
    final NavigableMap<Integer, Queue> queues = new TreeMap<>();

    /** The newest published segment of a live rendition, or -1. */
    int edge = -1;

    long edgeHeardUs;
    long plannedUs;

    /** For a single segment: how many requests a second the segments just before it draw. */
    double comingPerS;

    long comingUs;

    Spread(long key, boolean live, long nowUs) {
        this.key = key;
        this.live = live;
        this.startedUs = nowUs;
        this.plannedUs = nowUs;
        this.comingUs = nowUs;
        this.audience = new Audience(nowUs);
    }

    /** The edge, or -1 if the origin has been silent for so long that it may be stale. */
    int freshEdge(long nowUs) {
        return nowUs - edgeHeardUs < EDGE_VALID_US ? edge : -1;
    }

    /** The requests a second that relays must be ready for by the time that a new one is useful. */
    double expectedPerS(long nowUs) {
        return live
                ? audience.expectedPerS(LIVE_LEAD_S)
                : Math.max(audience.expectedPerS(0), nowUs - comingUs < COMING_VALID_US ? comingPerS : 0);
    }
}
