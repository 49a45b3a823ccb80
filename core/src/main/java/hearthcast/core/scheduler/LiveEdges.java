package hearthcast.core.scheduler;

import hearthcast.core.catalog.Directory;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Title;
import hearthcast.protocol.Times;
import hearthcast.protocol.message.HeraldDecoder;
import hearthcast.protocol.message.HeraldEncoder;
import hearthcast.protocol.message.PublishedDecoder;
import hearthcast.protocol.wire.ServerLink;
import hearthcast.protocol.wire.Sizes;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import java.util.stream.Gatherers;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** The newest segment of each live rendition, as origins announce it. A shard that they choose as a herald passes it on to the rest of its region. */
final class LiveEdges {
    /** An edge that has not been repeated for this long may be stale, and after far longer is forgotten. */
    private static final long VALID_US = 2_000_000;

    private static final long FORGET_US = 600_000_000;

    /** Just under the time between an origin's repeats, so that one of its keepers' is passed on each time. */
    private static final long PASS_AGAIN_US = 400_000;

    /** With two repeats missed, it asks to be told directly. That takes effect before its edges go stale. */
    private static final long UNHERALDED_US = 1_000_000;

    /** What comes sooner than this after the last that it passed on is gathered, until the shard's next tick. */
    private static final long GATHER_US = 25_000;

    static final class Edge {
        private int passedSequence = -1;
        private long passedUs;

        /** The first that had its id, and when an origin last named this very segment. */
        private @Nullable Title edition;

        private long namedUs;
        int sequence = -1;
        long publishedUs;
        long heardUs;

        /** Until then, it may have been published long before this shard heard of it. */
        boolean hasMoved;

        boolean isFresh(long nowUs) {
            return nowUs - heardUs < VALID_US;
        }
    }

    private final Directory directory;
    private final Int2ObjectHashMap<Edge> byRendition = new Int2ObjectHashMap<>();

    private final Map<Integer, Long> unpassed = new LinkedHashMap<>();
    private long passedUs = Times.LONG_AGO;
    private long heraldedUs = Times.LONG_AGO;

    LiveEdges(Directory directory) {
        this.directory = directory;
    }

    boolean isUnheralded(long nowUs) {
        return nowUs - heraldedUs > UNHERALDED_US;
    }

    @Nullable
    Edge of(long segment) {
        return byRendition.get(SegmentKey.rendition(segment));
    }

    /** @param news takes each segment that is newer than any before */
    void onPublished(PublishedDecoder published, LongConsumer news, long nowUs) {
        for (PublishedDecoder.EdgesDecoder announced : published.edges()) {
            take(announced.segment(), news, nowUs);
        }
    }

    /** The same. {@code place} is this shard's among the region's {@code shards}. */
    void onHerald(HeraldDecoder herald, LongConsumer news, ServerLink link, List<Long> shards, int place, long nowUs) {
        heraldedUs = nowUs;
        boolean passesOn = herald.passOn() != 0;
        for (HeraldDecoder.EdgesDecoder announced : herald.edges()) {
            Edge edge = take(announced.segment(), news, nowUs);
            if (passesOn && (edge.sequence > edge.passedSequence || nowUs - edge.passedUs >= PASS_AGAIN_US)) {
                edge.passedSequence = edge.sequence;
                edge.passedUs = nowUs;
                unpassed.put(
                        SegmentKey.rendition(announced.segment()),
                        SegmentKey.withSequence(announced.segment(), edge.sequence));
            }
        }
        if (nowUs - passedUs > GATHER_US) {
            passOn(link, shards, place, nowUs);
        }
    }

    /** Call at every tick. */
    void passOn(ServerLink link, List<Long> shards, int place, long nowUs) {
        if (unpassed.isEmpty()) {
            return;
        }
        for (List<Long> page : unpassed.values().stream()
                .gather(Gatherers.windowFixed(Sizes.EDGES_PER_DATAGRAM))
                .toList()) {
            HeraldEncoder onward = link.begin(new HeraldEncoder()).passOn((short) 0);
            HeraldEncoder.EdgesEncoder group = onward.edgesCount(page.size());
            page.forEach(segment -> group.next().segment(segment));
            for (int other = 0; other < shards.size(); other++) {
                if (other != place) {
                    link.sendToServer(shards.get(other), onward);
                }
            }
        }
        unpassed.clear();
        passedUs = nowUs;
    }

    private Edge take(long segment, LongConsumer news, long nowUs) {
        Edge edge = of(segment);
        if (edge == null) {
            byRendition.values().removeIf(old -> nowUs - old.heardUs > FORGET_US);
            edge = new Edge();
            byRendition.put(SegmentKey.rendition(segment), edge);
        }
        edge.heardUs = nowUs;
        Title listed = directory.catalog().title(SegmentKey.title(segment));
        edge.edition = edge.edition == null ? listed : edge.edition;
        // A restore of control may give an id to another edition, and an origin may hear of that later than this shard.
        if (nowUs - edge.namedUs >= VALID_US
                && listed != null
                && edge.edition != null
                && !listed.isSameEdition(edge.edition)) {
            edge.sequence = -1;
            edge.passedSequence = -1;
        }
        edge.namedUs = SegmentKey.sequence(segment) >= edge.sequence ? nowUs : edge.namedUs;
        if (SegmentKey.sequence(segment) > edge.sequence) {
            edge.hasMoved = edge.sequence >= 0;
            edge.sequence = SegmentKey.sequence(segment);
            edge.publishedUs = nowUs;
            news.accept(segment);
        }
        return edge;
    }
}
