package hearthcast.common.io;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.UUID;

/**
 * A hidden file that is written and then renamed over its target, so that readers see the old content or the new, never
 * part of either. Closing a draft that was not committed deletes it.
 */
public final class Draft implements AutoCloseable {
    /** Starts the name of every write in progress, and of whatever a crash left of one. */
    public static final String PREFIX = ".draft-";

    private final Path target;
    private final Path path;

    private Draft(Path target, Path path) {
        this.target = target;
        this.path = path;
    }

    /** With the permissions of any new file. The target's folder must exist. */
    public static Draft of(Path target) throws IOException {
        return new Draft(target, Files.createFile(target.resolveSibling(PREFIX + UUID.randomUUID())));
    }

    /** The same, for a file that only its owner may read. */
    public static Draft ownerOnly(Path target) throws IOException {
        return new Draft(target, Files.createTempFile(DurableFiles.folderOf(target), PREFIX, ""));
    }

    /** Where to write. */
    public Path path() {
        return path;
    }

    /** Once this returns, the new content survives a power cut. */
    public void commit() throws IOException {
        DurableFiles.sync(path);
        DurableFiles.rename(path, target);
    }

    /** For a file that may be lost with the machine. */
    public void commitUnsynced() throws IOException {
        Files.move(path, target, StandardCopyOption.ATOMIC_MOVE);
    }

    @Override
    public void close() throws IOException {
        Files.deleteIfExists(path);
    }
}
