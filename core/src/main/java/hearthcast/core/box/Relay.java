package hearthcast.core.box;

import hearthcast.core.HomeCounter;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.transfer.Segment;
import hearthcast.core.viewer.Fetcher;
import hearthcast.core.viewer.Refusal;
import hearthcast.core.viewer.Relayed;
import hearthcast.core.wire.HomeLink;
import hearthcast.core.wire.Sizes;
import hearthcast.wire.FollowDecoder;
import hearthcast.wire.HaveEncoder;
import java.util.Map;
import java.util.TreeMap;
import org.agrona.collections.IntHashSet;

/**
 * A box's part in a spread: a sliding run of a live rendition, or one segment that a crowd wants.
 *
 * <p>Any list of segments may be the last that reaches the shard. So, while there is room, a segment is kept until the
 * shard has stopped believing the last list that named it, and the leases granted by then are over.
 */
final class Relay {
    /** A relay that hears no new order for this long stops. */
    private static final long ORDER_VALID_US = 10_000_000;

    /** For a list's way to the shard, and the shard's delay in noticing its age. */
    private static final long SLACK_US = 2_000_000;

    private static final int FETCHES_AT_ONCE = 6;

    private final HomeLink link;
    private final Fetcher fetcher;
    private final Lending lending;
    private final BoxAgent box;
    private final Cache cache;
    private final long spread;
    private final int mostSegments;

    /** Each segment's number, and until when a lease may name it. */
    private final TreeMap<Integer, Long> stored = new TreeMap<>();

    private final IntHashSet fetching = new IntHashSet();
    private int first;
    private int startAt;
    private int last;

    private long orderedUs;
    private boolean stopped;

    Relay(BoxAgent box, long spread, int mostSegments) {
        this.link = box.link;
        this.fetcher = box.fetcher;
        this.lending = box.lending;
        this.box = box;
        this.cache = box.cache;
        this.spread = spread;
        this.mostSegments = mostSegments;
    }

    boolean holds(long segment) {
        return stored.containsKey(SegmentKey.sequence(segment));
    }

    void onOrder(FollowDecoder order) {
        orderedUs = link.nowUs();
        last = order.last();
        startAt = order.startAt();
        first = Math.max(first, order.keepFrom());
        advance();
    }

    void onLost(long segment) {
        int number = SegmentKey.sequence(segment);
        if (stored.remove(number) != null && !stopped) {
            advance();
        }
    }

    /** Stops if orders have ceased, and returns whether it has also freed the cache. */
    boolean stopIfForgotten() {
        stopped = link.nowUs() - orderedUs >= ORDER_VALID_US;
        if (stopped) {
            dropBefore(Integer.MAX_VALUE);
            if (!stored.isEmpty()) {
                link.env().wakeAt(stored.firstEntry().getValue());
            }
        } else {
            link.env().wakeAt(orderedUs + ORDER_VALID_US);
        }
        return stopped && stored.isEmpty();
    }

    private void advance() {
        int edge = fetcher.liveEdge(SegmentKey.rendition(spread));
        int reach = edge < 0 ? last : Math.max(last, edge + 1);
        first = Math.max(first, reach + 1 - mostSegments);
        dropBefore(first);
        if (lending.term() == 0) {
            return;
        }
        long held = 0;
        long promisedUntilUs =
                link.nowUs() + Sizes.HAVE_VALID_US + link.tuning().maxLeaseUs() + SLACK_US;
        for (Map.Entry<Integer, Long> entry :
                stored.subMap(first, first + Long.SIZE).entrySet()) {
            held |= 1L << (entry.getKey() - first);
            entry.setValue(promisedUntilUs);
        }
        link.send(
                lending.shard(),
                link.begin(new HaveEncoder())
                        .term(lending.term())
                        .sequence(lending.nextSequence())
                        .spread(spread)
                        .first(first)
                        .held(held));
        for (int next = Math.max(first, startAt); next <= reach && fetching.size() < FETCHES_AT_ONCE; next++) {
            if (!stored.containsKey(next) && fetching.add(next)) {
                fetcher.follow(SegmentKey.withSequence(spread, next), new Copy(next));
            }
        }
    }

    private void dropBefore(int keep) {
        while (!stored.isEmpty()
                && stored.firstKey() < keep
                && (stored.firstEntry().getValue() <= link.nowUs()
                        || stored.size() + fetching.size() > mostSegments + 1)) {
            box.discard(SegmentKey.withSequence(spread, stored.pollFirstEntry().getKey()));
        }
    }

    private final class Copy implements Relayed {
        private static final int FURTHER_AFIELD_US = 4_000_000;

        private final int number;
        private boolean furtherAfield;

        Copy(int number) {
            this.number = number;
        }

        @Override
        public long shard() {
            return lending.shard();
        }

        @Override
        public void onPlayed(long segment, Segment content, int centralBytes) {
            fetching.remove(number);
            link.counters().increment(HomeCounter.COPIES);
            link.witness().copyStored(segment, content.content().length);
            if (!stopped && number >= first) {
                cache.put(segment, content);
                stored.put(number, 0L);
                advance();
            }
        }

        @Override
        public void onRefused(Refusal reason, int retryAfterMs) {
            if (retryAfterMs == 0 && !furtherAfield && !stopped) {
                furtherAfield = true;
                fetcher.seed(SegmentKey.withSequence(spread, number), FURTHER_AFIELD_US, this);
            } else {
                // The next order starts it again.
                link.counters().increment(HomeCounter.COPIES_FAILED);
                fetching.remove(number);
            }
        }
    }
}
