package hearthcast.box.files;

import hearthcast.BadInput;
import hearthcast.common.io.DurableFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SeekableByteChannel;
import java.nio.file.AccessDeniedException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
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
    private static final String ASIDE = ".unreadable";

    private SmallFile() {}

    /**
     * Empty only if there is no such file. One that cannot be read is replaced by what is left of it, and kept beside
     * that, since the fault may pass.
     *
     * @throws BadInput if this user may not read it, which is no damage
     */
    public static Optional<byte[]> read(Path file) {
        try {
            return Optional.of(Files.readAllBytes(file));
        } catch (NoSuchFileException missing) {
            return Optional.empty();
        } catch (IOException unreadable) {
            return Optional.of(replace(file, unreadable));
        }
    }

    /** The originals that {@link #read} has kept, at this start or an earlier one. */
    public static List<Path> keptAside(Path file) {
        List<Path> kept = new ArrayList<>();
        try (DirectoryStream<Path> files =
                Files.newDirectoryStream(file.toAbsolutePath().resolveSibling(""), file.getFileName() + ASIDE + "*")) {
            files.forEach(kept::add);
        } catch (IOException | DirectoryIteratorException e) {
            LOG.warn("Cannot list the folder of {}: {}", file, e.toString());
        }
        return kept;
    }

    static byte[] replace(Path file, IOException unreadable) {
        if (unreadable instanceof AccessDeniedException) {
            throw new BadInput("this user may not read " + file + "; give it back to the box's user", unreadable);
        }
        Path aside = file.resolveSibling(file.getFileName() + ASIDE);
        for (int number = 2; Files.exists(aside, LinkOption.NOFOLLOW_LINKS); number++) {
            aside = file.resolveSibling(file.getFileName() + ASIDE + "." + number);
        }
        LOG.warn("Cannot read {} ({}); using what is left, and keeping it as {}", file, unreadable, aside);
        byte[] left = salvage(file);
        try {
            DurableFiles.rename(file, aside);
            DurableFiles.write(file, left);
        } catch (IOException e) {
            LOG.warn("Cannot replace {}: {}", file, e.toString());
        }
        return left;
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
