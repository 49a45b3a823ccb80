package hearthcast.box;

import hearthcast.common.io.Crc;
import hearthcast.common.io.DurableFiles;
import hearthcast.common.io.SmallFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.stream.LongStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A list of what a cache keeps, on disk: a version, entries of 8 bytes, and a checksum. */
final class ShelfFile {
    private static final Logger LOG = LoggerFactory.getLogger(ShelfFile.class);
    private static final int MAGIC_AND_VERSION = 'H' << 24 | 'C' << 16 | 'S' << 8 | 1;
    private static final int FRAME_BYTES = 2 * Integer.BYTES;
    private static final int ENTRY_BYTES = Long.BYTES;

    private ShelfFile() {}

    static int bytes(int entries) {
        return FRAME_BYTES + entries * ENTRY_BYTES;
    }

    static void write(Path file, long[] entries) throws IOException {
        ByteBuffer out = ByteBuffer.allocate(bytes(entries.length));
        out.putInt(MAGIC_AND_VERSION);
        LongStream.of(entries).forEach(out::putLong);
        DurableFiles.write(file, out.putInt(checksum(out.array())).array());
    }

    /** A missing or damaged file has no entries: the cache then fills again. */
    static long[] read(Path file) {
        byte[] stored = SmallFile.read(file).orElse(null);
        if (stored == null) {
            return new long[0];
        }
        ByteBuffer in = ByteBuffer.wrap(stored);
        if (in.limit() < FRAME_BYTES
                || in.limit() % ENTRY_BYTES != 0
                || in.getInt() != MAGIC_AND_VERSION
                || in.getInt(in.limit() - Integer.BYTES) != checksum(stored)) {
            LOG.warn("{} is damaged or of another version; what it listed will be fetched again", file);
            return new long[0];
        }
        long[] entries = new long[(in.limit() - FRAME_BYTES) / ENTRY_BYTES];
        in.asLongBuffer().get(entries);
        return entries;
    }

    private static int checksum(byte[] file) {
        return Crc.of(ByteBuffer.wrap(file, 0, file.length - Integer.BYTES));
    }
}
