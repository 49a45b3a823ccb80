package hearthcast.role;

import hearthcast.cluster.DurableFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.zip.CRC32C;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A box's shelves on disk: a version, pairs of shelf and mask, and a checksum. */
final class ShelfFile {
    private static final Logger LOG = LoggerFactory.getLogger(ShelfFile.class);
    private static final int MAGIC_AND_VERSION = 'H' << 24 | 'C' << 16 | 'S' << 8 | 1;
    private static final int FRAME_BYTES = 2 * Integer.BYTES;
    private static final int PAIR_BYTES = 2 * Integer.BYTES;

    private ShelfFile() {}

    static int bytes(int shelves) {
        return FRAME_BYTES + shelves * PAIR_BYTES;
    }

    static void write(Path file, Map<Integer, Integer> shelves) throws IOException {
        ByteBuffer out = ByteBuffer.allocate(bytes(shelves.size()));
        out.putInt(MAGIC_AND_VERSION);
        shelves.forEach((shelf, titles) -> out.putInt(shelf).putInt(titles));
        DurableFiles.write(file, out.putInt(checksum(out.array())).array());
    }

    /** A missing or damaged file gives no shelves: the cache then fills again. */
    static NavigableMap<Integer, Integer> read(Path file) throws IOException {
        TreeMap<Integer, Integer> shelves = new TreeMap<>();
        ByteBuffer in;
        try {
            in = ByteBuffer.wrap(Files.readAllBytes(file));
        } catch (NoSuchFileException firstStart) {
            return shelves;
        }
        if (in.limit() < FRAME_BYTES
                || in.limit() % PAIR_BYTES != 0
                || in.getInt() != MAGIC_AND_VERSION
                || in.getInt(in.limit() - Integer.BYTES) != checksum(in.array())) {
            LOG.warn("{} is damaged or of another version; starting with an empty cache", file);
            return shelves;
        }
        while (in.remaining() >= PAIR_BYTES) {
            shelves.put(in.getInt(), in.getInt());
        }
        return shelves;
    }

    private static int checksum(byte[] file) {
        CRC32C crc = new CRC32C();
        crc.update(file, 0, file.length - Integer.BYTES);
        return (int) crc.getValue();
    }
}
