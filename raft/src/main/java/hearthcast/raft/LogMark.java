package hearthcast.raft;

import static java.nio.file.StandardOpenOption.WRITE;

import hearthcast.common.io.Crc;
import hearthcast.common.io.DurableFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;

/**
 * The last entry that a replica has vouched for, in a file of its own. Nothing in a log tells a write that a power cut tore
 * from sectors that went bad after their flush. So the mark is synced after an entry's flush and before its acknowledgement,
 * and a log that ends before it has lost something. Thread-safe.
 */
final class LogMark {
    /** Of a directory that is new, or from 0.5.0 or earlier. */
    static final long MISSING = Long.MIN_VALUE;

    /** No log reaches a mark that is itself damaged. */
    private static final long DAMAGED = Long.MAX_VALUE;

    private final Path file;
    private volatile long index;

    LogMark(Path file) throws IOException {
        this.file = file;
        index = read(file);
    }

    long index() {
        return index;
    }

    /** For an entry that has been flushed. */
    void raiseTo(long flushed) throws IOException {
        if (flushed > index) {
            synchronized (this) {
                if (flushed > index) {
                    write(flushed);
                }
            }
        }
    }

    /** Call before the entries after this one are dropped. */
    synchronized void lowerTo(long kept) throws IOException {
        if (kept < index) {
            write(kept);
        }
    }

    /** In place where it can, which takes one sync: a disk writes a sector whole or not at all. */
    private void write(long next) throws IOException {
        if (index == MISSING || index == DAMAGED) {
            DurableFiles.write(file, encode(next));
        } else {
            try (FileChannel channel = FileChannel.open(file, WRITE)) {
                channel.write(ByteBuffer.wrap(encode(next)));
                channel.force(false);
            }
        }
        index = next;
    }

    private static long read(Path file) throws IOException {
        try {
            byte[] bytes = Files.readAllBytes(file);
            long found = ByteBuffer.wrap(Arrays.copyOf(bytes, Long.BYTES)).getLong();
            return Arrays.equals(bytes, encode(found)) ? found : DAMAGED;
        } catch (NoSuchFileException _) {
            return MISSING;
        }
    }

    private static byte[] encode(long index) {
        ByteBuffer bytes = ByteBuffer.allocate(Long.BYTES + Integer.BYTES).putLong(index);
        return bytes.putInt(Crc.of(bytes.slice(0, Long.BYTES))).array();
    }
}
