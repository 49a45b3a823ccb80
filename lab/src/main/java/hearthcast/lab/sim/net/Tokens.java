package hearthcast.lab.sim.net;

import hearthcast.protocol.transfer.Chunks;
import java.nio.ByteBuffer;

/** Stands in for content: each chunk is one word, and a segment's token is the sum of its chunks' words. */
public final class Tokens {
    private Tokens() {}

    /** The token of the segment as published. */
    public static byte[] published(long segment) {
        return part(segment, 0, Chunks.COUNT);
    }

    /** The token of some of its chunks. */
    public static byte[] part(long segment, int first, int end) {
        long sum = 0;
        for (int chunk = first; chunk < end; chunk++) {
            sum += chunk(segment, chunk);
        }
        return toBytes(sum);
    }

    /** What the manifest says that this chunk is. */
    static long chunk(long segment, int chunk) {
        long word = (segment * 0x9E3779B97F4A7C15L + chunk + 1) * 0xBF58476D1CE4E5B9L;
        return word ^ (word >>> 29);
    }

    static byte[] toBytes(long token) {
        return ByteBuffer.allocate(Long.BYTES).putLong(token).array();
    }
}
