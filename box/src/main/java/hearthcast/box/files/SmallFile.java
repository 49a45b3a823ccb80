package hearthcast.box.files;

import hearthcast.common.io.DurableFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SeekableByteChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads the files in which a box keeps its state. Flash shows damage by failing a read more often than by wrong bytes,
 * and every such file checks its own content. So a block that cannot be read is given as zeros, and costs what any other
 * damage would.
 */
public final class SmallFile {
    private static final Logger LOG = LoggerFactory.getLogger(SmallFile.class);
    private static final int BLOCK_BYTES = 4_096;

    private SmallFile() {}

    /**
     * Empty only if there is no such file. One that cannot be read is replaced by what is left of it, and kept beside
     * that, since the fault may pass.
     */
    public static Optional<byte[]> read(Path file) {
        try {
            return Optional.of(Files.readAllBytes(file));
        } catch (NoSuchFileException missing) {
            return Optional.empty();
        } catch (IOException unreadable) {
            Path aside = file.resolveSibling(file.getFileName() + ".unreadable");
            LOG.warn("Cannot read {} ({}); using what is left, and keeping it as {}", file, unreadable, aside);
            byte[] left = salvage(file);
            try {
                DurableFiles.rename(file, aside);
                DurableFiles.write(file, left);
            } catch (IOException e) {
                LOG.warn("Cannot replace {}: {}", file, e.toString());
            }
            return Optional.of(left);
        }
    }

    private static byte[] salvage(Path file) {
        try (SeekableByteChannel in = Files.newByteChannel(file)) {
            return salvage(in);
        } catch (IOException cannotOpen) {
            return new byte[0];
        }
    }

    static byte[] salvage(SeekableByteChannel in) throws IOException {
        byte[] bytes = new byte[Math.toIntExact(in.size())];
        for (int at = 0; at < bytes.length; at += BLOCK_BYTES) {
            try {
                in.position(at).read(ByteBuffer.wrap(bytes, at, Math.min(BLOCK_BYTES, bytes.length - at)));
            } catch (IOException badBlock) {
                // It stays zero.
            }
        }
        return bytes;
    }
}
