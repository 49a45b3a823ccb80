package hearthcast.daemon;

import hearthcast.protocol.transfer.Chunks;
import hearthcast.transport.media.Manifest;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.UserDefinedFileAttributeView;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What a segment's file held when it passed its full check, kept in an extended attribute. Comparing with this finds rot
 * for a twentieth of the cost of a signature and hashes. It only ever spares that check: whatever differs gets the full one.
 *
 * <p>A chunk has 16 bits, so that the whole fits in an ext4 inode and costs no seek. Rot that slips through once in
 * 65,536 times is refused by the viewer, and found by the next full check.
 */
final class Checksums {
    private static final Logger LOG = LoggerFactory.getLogger(Checksums.class);
    private static final String NAME = "crc";
    private static final int BYTES = Integer.BYTES + Chunks.COUNT * Short.BYTES;

    private final ByteBuffer sums = ByteBuffer.allocate(BYTES);

    private Checksums() {}

    /** @param keys those that were accepted when the signature was checked */
    static Checksums of(List<byte[]> keys, byte[] signed, byte[] content) {
        Checksums made = new Checksums();
        made.sums.putInt(ofManifest(keys, signed));
        for (int chunk = 0; chunk < Chunks.COUNT; chunk++) {
            int from = Chunks.offset(content.length, chunk);
            made.sums.putShort(ofChunk(content, from, Chunks.offset(content.length, chunk + 1) - from));
        }
        return made;
    }

    /** Null if the file has none, or its file system keeps none. */
    static @Nullable Checksums read(Path file) {
        Checksums found = new Checksums();
        UserDefinedFileAttributeView attributes = attributes(file);
        try {
            return attributes != null && attributes.read(NAME, found.sums) == BYTES ? found : null;
        } catch (IOException none) {
            return null;
        }
    }

    void keepWith(Path file) {
        Checksums kept = read(file);
        UserDefinedFileAttributeView attributes = attributes(file);
        try {
            if (attributes != null && (kept == null || !Arrays.equals(kept.sums.array(), sums.array()))) {
                attributes.write(NAME, ByteBuffer.wrap(sums.array()));
            }
        } catch (IOException e) {
            LOG.debug("cannot keep checksums with {}", file, e);
        }
    }

    /** Whether this manifest was found to be signed, while just these keys were accepted. */
    boolean vouchFor(List<byte[]> keys, byte[] signed) {
        return sums.getInt(0) == ofManifest(keys, signed);
    }

    boolean matchChunk(Manifest manifest, int chunk, byte[] bytes, int from) {
        return sums.getShort(Integer.BYTES + chunk * Short.BYTES) == ofChunk(bytes, from, manifest.chunkBytes(chunk));
    }

    private static int ofManifest(List<byte[]> keys, byte[] signed) {
        CRC32C crc = new CRC32C();
        keys.forEach(crc::update);
        crc.update(signed);
        return (int) crc.getValue();
    }

    private static short ofChunk(byte[] bytes, int from, int length) {
        CRC32C crc = new CRC32C();
        crc.update(bytes, from, length);
        return (short) crc.getValue();
    }

    private static @Nullable UserDefinedFileAttributeView attributes(Path file) {
        return Files.getFileAttributeView(file, UserDefinedFileAttributeView.class);
    }
}
