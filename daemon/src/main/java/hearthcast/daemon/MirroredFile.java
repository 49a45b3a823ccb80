package hearthcast.daemon;

import hearthcast.common.io.Crc;
import hearthcast.common.io.DurableFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** A small file that holds its content twice, each time followed by a CRC-32C, so that damage to one half loses nothing. */
public final class MirroredFile {
    private MirroredFile() {}

    public static void write(Path file, byte[] content) throws IOException {
        byte[] half = ByteBuffer.allocate(content.length + Integer.BYTES)
                .put(content)
                .putInt(Crc.of(content))
                .array();
        DurableFiles.write(file, half, half);
    }

    /** What was written, or null if neither half of these bytes is whole. */
    public static byte @Nullable [] content(byte[] stored) {
        int half = stored.length / 2;
        for (int start = 0; half > Integer.BYTES && start <= half; start += half) {
            int end = start + half - Integer.BYTES;
            byte[] content = Arrays.copyOfRange(stored, start, end);
            if (ByteBuffer.wrap(stored).getInt(end) == Crc.of(content)) {
                return content;
            }
        }
        return beforeCut(stored);
    }

    /** A file that was cut short has its halves elsewhere than in the middle, and the first may still be whole. */
    private static byte @Nullable [] beforeCut(byte[] stored) {
        CRC32C crc = new CRC32C();
        for (int end = 1; end + Integer.BYTES <= stored.length; end++) {
            crc.update(stored[end - 1]);
            if (2 * (end + Integer.BYTES) > stored.length
                    && ByteBuffer.wrap(stored).getInt(end) == (int) crc.getValue()) {
                return Arrays.copyOf(stored, end);
            }
        }
        return null;
    }
}
