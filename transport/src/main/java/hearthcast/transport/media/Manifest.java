package hearthcast.transport.media;

import hearthcast.common.io.Sha256;
import hearthcast.protocol.auth.Worth;
import hearthcast.protocol.transfer.Chunks;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What the publisher states about one segment. Its signed form travels at the head of every transfer.
 *
 * <p>Chunk hashes are SHA-256 cut to 128 bits. A peer has to find a second preimage for a hash that the publisher
 * chose, so the birthday bound does not apply.
 */
public record Manifest(long segment, int size, byte[] sha256, byte[] chunkHashes) {
    /** Eight seconds at 32 Mbps. A viewer holds a whole segment in memory until it has verified. */
    public static final int MAX_SEGMENT_BYTES = Worth.UNKNOWN_SEGMENT_BYTES;

    private static final int MAGIC_AND_VERSION = 'H' << 24 | 'C' << 16 | 'M' << 8 | 1;
    private static final int SHA256_BYTES = 32;
    private static final int CHUNK_HASH_BYTES = 16;
    private static final int SIGNATURE_BYTES = 64;

    static final int STATEMENT_BYTES =
            Integer.BYTES + Long.BYTES + Integer.BYTES + SHA256_BYTES + Chunks.COUNT * CHUNK_HASH_BYTES;

    /** The size of the signed form. */
    public static final int BYTES = STATEMENT_BYTES + SIGNATURE_BYTES;

    private static final ThreadLocal<MessageDigest> DIGEST = ThreadLocal.withInitial(Sha256::newDigest);

    static Manifest of(long segment, byte[] content) {
        ByteBuffer hashes = ByteBuffer.allocate(Chunks.COUNT * CHUNK_HASH_BYTES);
        for (int chunk = 0; chunk < Chunks.COUNT; chunk++) {
            int from = Chunks.offset(content.length, chunk);
            hashes.put(hash(content, from, Chunks.offset(content.length, chunk + 1) - from), 0, CHUNK_HASH_BYTES);
        }
        return new Manifest(segment, content.length, hash(content, 0, content.length), hashes.array());
    }

    /** Reads the signed form without checking its signature. Null if it is not a manifest of this version. */
    public static @Nullable Manifest parse(byte[] signed) {
        ByteBuffer in = ByteBuffer.wrap(signed);
        if (signed.length != BYTES || in.getInt() != MAGIC_AND_VERSION) {
            return null;
        }
        long segment = in.getLong();
        int size = in.getInt();
        byte[] sha256 = new byte[SHA256_BYTES];
        byte[] chunkHashes = new byte[Chunks.COUNT * CHUNK_HASH_BYTES];
        in.get(sha256).get(chunkHashes);
        return size < 0 || size > MAX_SEGMENT_BYTES ? null : new Manifest(segment, size, sha256, chunkHashes);
    }

    /** Cuts a series of signed forms apart. */
    public static List<byte[]> split(byte[] series) {
        return IntStream.range(0, series.length / BYTES)
                .mapToObj(index -> Arrays.copyOfRange(series, index * BYTES, (index + 1) * BYTES))
                .toList();
    }

    /** Whether two signed forms differ in nothing but their signatures. */
    public static boolean stateTheSame(byte[] signed, byte[] other) {
        return Arrays.equals(signed, 0, STATEMENT_BYTES, other, 0, STATEMENT_BYTES);
    }

    /** Where a chunk starts; {@link Chunks#COUNT} gives the size. */
    public int offset(int chunk) {
        return Chunks.offset(size, chunk);
    }

    public int chunkBytes(int chunk) {
        return offset(chunk + 1) - offset(chunk);
    }

    /** Whether the bytes starting at {@code from} are this chunk. */
    public boolean matchesChunk(int chunk, byte[] bytes, int from) {
        int at = chunk * CHUNK_HASH_BYTES;
        return Arrays.equals(
                hash(bytes, from, chunkBytes(chunk)), 0, CHUNK_HASH_BYTES, chunkHashes, at, at + CHUNK_HASH_BYTES);
    }

    public boolean matches(byte[] content) {
        return content.length == size && Arrays.equals(hash(content, 0, size), sha256);
    }

    /** The signed form with its signature still blank. */
    byte[] unsigned() {
        return ByteBuffer.allocate(BYTES)
                .putInt(MAGIC_AND_VERSION)
                .putLong(segment)
                .putInt(size)
                .put(sha256)
                .put(chunkHashes)
                .array();
    }

    private static byte[] hash(byte[] bytes, int from, int length) {
        MessageDigest digest = DIGEST.get();
        digest.update(bytes, from, length);
        return digest.digest();
    }
}
