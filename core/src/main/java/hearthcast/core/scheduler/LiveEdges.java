package hearthcast.core.scheduler;

import hearthcast.core.catalog.SegmentKey;
import hearthcast.protocol.message.PublishedDecoder;
import java.util.function.LongConsumer;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** The newest segment of each live rendition, as origins announce it. */
final class LiveEdges {
    /** An edge that has not been repeated for this long may be stale, and after far longer is forgotten. */
    private static final long VALID_US = 2_000_000;

    private static final long FORGET_US = 600_000_000;

    static final class Edge {
        int sequence = -1;
        long publishedUs;
        long heardUs;

        boolean isFresh(long nowUs) {
            return nowUs - heardUs < VALID_US;
        }
    }

    private final Int2ObjectHashMap<Edge> byRendition = new Int2ObjectHashMap<>();

    @Nullable
    Edge of(long segment) {
        return byRendition.get(SegmentKey.rendition(segment));
    }

    /** @param news takes each segment that is newer than any before */
    void onPublished(PublishedDecoder published, LongConsumer news, long nowUs) {
        for (PublishedDecoder.EdgesDecoder announced : published.edges()) {
            Edge edge = of(announced.segment());
            if (edge == null) {
                byRendition.values().removeIf(old -> nowUs - old.heardUs > FORGET_US);
                edge = new Edge();
                byRendition.put(SegmentKey.rendition(announced.segment()), edge);
            }
            edge.heardUs = nowUs;
            if (SegmentKey.sequence(announced.segment()) > edge.sequence) {
                edge.sequence = SegmentKey.sequence(announced.segment());
                edge.publishedUs = nowUs;
                news.accept(announced.segment());
            }
        }
    }
}
