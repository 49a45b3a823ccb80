package hearthcast.core.catalog;

import hearthcast.protocol.Scatter;
import java.util.List;

/**
 * A region and its shards. A shard is one scheduler thread with its own datagram address.
 *
 * <p>Every box, shelf and channel ranks the shards in an order of its own (rendezvous hashing). So the load of one that
 * fails is spread over all the others, and a new one takes only its share.
 *
 * @param shards addresses, dealt round the schedulers: shard n runs in scheduler n modulo their number
 * @param inboundBytesPerS the most that this region may receive from other regions' boxes, or {@link #UNLIMITED}
 */
public record Region(String name, List<Long> shards, int schedulers, long inboundBytesPerS) {
    public static final long UNLIMITED = Long.MAX_VALUE;

    public Region {
        shards = List.copyOf(shards);
    }

    /** A region in which each shard has a scheduler to itself. */
    public Region(String name, List<Long> shards, long inboundBytesPerS) {
        this(name, shards, shards.size(), inboundBytesPerS);
    }

    /** The place of the key's first, second or later choice. The first two are in different schedulers. Ranks wrap. */
    public int choice(long key, int rank) {
        int size = shards.size();
        int first = best(key, -1);
        if (rank % size == 0) {
            return first;
        }
        int second = best(key, first);
        int steps = rank % size - 1;
        return (second + steps + (steps >= Math.floorMod(first - second, size) ? 1 : 0)) % size;
    }

    /** Whether the shard is one of the two whose boxes hold this shelf. */
    public boolean keeps(int shelf, int shard) {
        return choice(shelf, 0) == shard || choice(shelf, 1) == shard;
    }

    private int best(long key, int apartFrom) {
        int best = 0;
        long bestScore = Long.MIN_VALUE;
        long seed = Scatter.mix(key);
        for (int place = 0; place < shards.size(); place++) {
            boolean excluded = apartFrom >= 0
                    && (schedulers > 1 ? place % schedulers == apartFrom % schedulers : place == apartFrom);
            long score = Scatter.mix(seed + place);
            if (!excluded && score >= bestScore) {
                best = place;
                bestScore = score;
            }
        }
        return best;
    }
}
