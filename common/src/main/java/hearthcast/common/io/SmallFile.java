package hearthcast.common.io;

import hearthcast.BadInput;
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
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads the files in which a home keeps its state. A read has three outcomes: the content, no such file, or a failure, which
 * says nothing of the content and may pass. So a file that could not be read is never taken for a missing one, or written over.
 */
public final class SmallFile {
    private static final Logger LOG = LoggerFactory.getLogger(SmallFile.class);
    private static final int BLOCK_BYTES = 4_096;
    private static final String ASIDE = ".unreadable";
    private static final int TRIES = 3;
    private static final Duration BETWEEN_TRIES = Duration.ofMillis(50);

    private SmallFile() {}

    /**
     * Changes nothing. Empty only if there is no such file.
     *
     * @throws IOException if several tries have failed
     * @throws BadInput if this user may not read it
     */
    public static Optional<byte[]> readWhole(Path file) throws IOException {
        for (int tried = 1; ; tried++) {
            try {
                return Optional.of(Files.readAllBytes(file));
            } catch (NoSuchFileException missing) {
                return Optional.empty();
            } catch (IOException unreadable) {
                refuseIfDenied(file, unreadable);
                if (tried == TRIES) {
                    throw unreadable;
                }
                LockSupport.parkNanos(BETWEEN_TRIES.toNanos());
            }
        }
    }

    /**
     * For a file that checks its own content, and that the caller goes on to write. One that cannot be read is {@link #keptAside},
     * and replaced by what is left of it, with zeros for each bad block. Empty only if there is no such file.
     *
     * @throws BadInput if this user may not read it, or it can neither be read nor kept from the caller's writes
     */
    public static Optional<byte[]> read(Path file) {
        try {
            return readWhole(file);
        } catch (IOException unreadable) {
            return Optional.of(replace(file, unreadable));
        }
    }

    /** The originals that have been set aside, at this start or an earlier one. Oldest first. */
    public static List<Path> keptAside(Path file) {
        List<Path> kept = new ArrayList<>();
        try (DirectoryStream<Path> files =
                Files.newDirectoryStream(DurableFiles.folderOf(file), file.getFileName() + ASIDE + "*")) {
            files.forEach(kept::add);
        } catch (IOException | DirectoryIteratorException e) {
            LOG.warn("Cannot list the folder of {}: {}", file, e.toString());
        }
        kept.sort(Comparator.comparingInt(SmallFile::numberOf));
        return kept;
    }

    /** Frees the name of a file that could not be read, and returns where it went. */
    public static Path setAside(Path file) throws IOException {
        int number =
                keptAside(file).stream().mapToInt(SmallFile::numberOf).max().orElse(0);
        Path aside;
        do {
            number++;
            aside = file.resolveSibling(file.getFileName() + ASIDE + (number == 1 ? "" : "." + number));
        } while (Files.exists(aside, LinkOption.NOFOLLOW_LINKS));
        DurableFiles.rename(file, aside);
        return aside;
    }

    /** Call once nothing that was {@link #keptAside} is needed. */
    public static void discardAside(Path file) {
        for (Path aside : keptAside(file)) {
            try {
                Files.deleteIfExists(aside);
            } catch (IOException e) {
                LOG.warn("Cannot delete {}: {}", aside, e.toString());
            }
        }
    }

    private static int numberOf(Path aside) {
        String ending = aside.toString().substring(aside.toString().lastIndexOf('.') + 1);
        return ending.matches("\\d{1,9}") ? Integer.parseInt(ending) : 1;
    }

    static void refuseIfDenied(Path file, IOException unreadable) {
        if (unreadable instanceof AccessDeniedException) {
            throw new BadInput(
                    "this user may not read " + file + "; give its folder back to this user with `chown -R`",
                    unreadable);
        }
    }

    private static byte[] replace(Path file, IOException unreadable) {
        LOG.warn("Cannot read {} ({}); using what is left, and keeping it as *{}", file, unreadable, ASIDE);
        byte[] left = salvage(file);
        Path aside = null;
        try {
            aside = setAside(file);
            DurableFiles.write(file, left);
        } catch (IOException e) {
            if (aside == null && Files.exists(file) && Files.isWritable(DurableFiles.folderOf(file))) {
                throw new BadInput(
                        "cannot read " + file + ", nor set it aside (" + e + "); check the disk", unreadable);
            }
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
