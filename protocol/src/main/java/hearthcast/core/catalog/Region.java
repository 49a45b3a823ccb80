package hearthcast.core.catalog;

import java.util.List;

/**
 * A region and its ring of shards. A shard is one scheduler thread with its own datagram address.
 *
 * @param shards addresses, ordered so that neighbours belong to different schedulers
 * @param inboundBytesPerS the most that this region may receive from other regions' boxes, or {@link #UNLIMITED}
 */
public record Region(String name, List<Long> shards, long inboundBytesPerS) {
    public static final long UNLIMITED = Long.MAX_VALUE;

    public Region {
        shards = List.copyOf(shards);
    }
}
