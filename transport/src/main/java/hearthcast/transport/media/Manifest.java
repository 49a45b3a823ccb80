package hearthcast.transport.media;

import hearthcast.common.io.Sha256;
import hearthcast.core.catalog.Nonce;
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
 * <p>Hashes are SHA-256 cut to 128 bits. A peer has to find a second preimage for a hash that the publisher chose, so the
 * birthday bound does not apply. One that vouches for parity makes room for that by cutting its chunks' hashes to 120 bits.
 *
 * @param hash of the whole content; in full only if there is no nonce, which takes the place of its second half
 * @param chunkHashes one after the other, and then the root of the {@link ParityTree} if it is coded
 * @param coded whether it vouches for parity. Only one with a nonce can.
 */
public record Manifest(long segment, Nonce nonce, int size, byte[] hash, byte[] chunkHashes, boolean coded) {
    /** Eight seconds at 32 Mbps. A viewer holds a whole segment in memory until it has verified. */
    public static final int MAX_SEGMENT_BYTES = Worth.UNKNOWN_SEGMENT_BYTES;

    /** How much of a hash every manifest has. */
    public static final int HASH_BYTES = 16;

    private static final int WITHOUT_NONCE = 'H' << 24 | 'C' << 16 | 'M' << 8 | 1;
    private static final int WITH_NONCE = WITHOUT_NONCE + 1;
    private static final int SHA256_BYTES = HASH_BYTES + Nonce.BYTES;
    private static final int SIGNATURE_BYTES = 64;
    private static final int CODED = WITH_NONCE + 1;
    private static final int CODED_HASH_BYTES = HASH_BYTES - SHA256_BYTES / Chunks.COUNT;

    static final int STATEMENT_BYTES =
            Integer.BYTES + Long.BYTES + Integer.BYTES + SHA256_BYTES + Chunks.COUNT * HASH_BYTES;

    /** The size of the signed form. */
    public static final int BYTES = STATEMENT_BYTES + SIGNATURE_BYTES;

    private static final ThreadLocal<MessageDigest> DIGEST = ThreadLocal.withInitial(Sha256::newDigest);

    static Manifest of(long segment, Nonce nonce, byte[] content, boolean coded) {
        ByteBuffer hashes = ByteBuffer.allocate(Chunks.COUNT * HASH_BYTES);
        for (int chunk = 0; chunk < Chunks.COUNT; chunk++) {
            int from = Chunks.offset(content.length, chunk);
            hashes.put(
                    sha256(content, from, Chunks.offset(content.length, chunk + 1) - from), 0, chunkHashBytes(coded));
        }
        if (coded) {
            hashes.put(ParityTree.root(content));
        }
        byte[] whole = Arrays.copyOf(sha256(content, 0, content.length), nonce.isNone() ? SHA256_BYTES : HASH_BYTES);
        return new Manifest(segment, nonce, content.length, whole, hashes.array(), coded);
    }

    /** Reads the signed form without checking its signature. Null if it is not the manifest of a whole segment. */
    public static @Nullable Manifest parse(byte[] signed) {
        ByteBuffer in = ByteBuffer.wrap(signed);
        int kind = signed.length == BYTES ? in.getInt() : 0;
        if (kind != WITHOUT_NONCE && kind != WITH_NONCE && kind != CODED) {
            return null;
        }
        long segment = in.getLong();
        int size = in.getInt();
        byte[] hash = new byte[kind != WITHOUT_NONCE ? HASH_BYTES : SHA256_BYTES];
        in.get(hash);
        Nonce nonce = kind != WITHOUT_NONCE ? new Nonce(in.getLong(), in.getLong()) : Nonce.NONE;
        byte[] chunkHashes = new byte[Chunks.COUNT * HASH_BYTES];
        in.get(chunkHashes);
        return size < 0 || size > MAX_SEGMENT_BYTES || (kind != WITHOUT_NONCE && nonce.isNone())
                ? null
                : new Manifest(segment, nonce, size, hash, chunkHashes, kind == CODED);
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

    /** Whether the bytes starting at {@code from} are this chunk, or this piece of parity. */
    public boolean matchesChunk(int chunk, byte[] bytes, int from) {
        int length = chunkHashBytes(coded);
        if (chunk >= Chunks.COUNT) {
            byte[] root = Arrays.copyOfRange(chunkHashes, Chunks.COUNT * length, chunkHashes.length);
            return coded && Arrays.equals(ParityTree.rootOf(chunk, bytes, from, chunkBytes(chunk)), root);
        }
        int at = chunk * length;
        return Arrays.equals(sha256(bytes, from, chunkBytes(chunk)), 0, length, chunkHashes, at, at + length);
    }

    public boolean matches(byte[] content) {
        return content.length == size && Arrays.equals(sha256(content, 0, size), 0, hash.length, hash, 0, hash.length);
    }

    /** The signed form with its signature still blank. */
    byte[] unsigned() {
        ByteBuffer out = ByteBuffer.allocate(BYTES)
                .putInt(nonce.isNone() ? WITHOUT_NONCE : coded ? CODED : WITH_NONCE)
                .putLong(segment)
                .putInt(size)
                .put(hash);
        if (!nonce.isNone()) {
            out.putLong(nonce.high()).putLong(nonce.low());
        }
        return out.put(chunkHashes).array();
    }

    private static int chunkHashBytes(boolean coded) {
        return coded ? CODED_HASH_BYTES : HASH_BYTES;
    }

    static byte[] sha256(byte[] bytes, int from, int length) {
        MessageDigest digest = DIGEST.get();
        digest.update(bytes, from, length);
        return digest.digest();
    }
}
