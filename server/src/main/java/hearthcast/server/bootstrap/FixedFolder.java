package hearthcast.server.bootstrap;

import hearthcast.common.io.DurableFiles;
import hearthcast.common.process.FolderLock;
import java.io.IOException;
import java.nio.file.AtomicMoveNotSupportedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.agrona.IoUtil;

/**
 * A replica's folder that has to stay where it is: a mount point cannot be renamed, and renaming a link would leave its disk
 * behind. Its contents are moved instead.
 */
public final class FixedFolder {
    private FixedFolder() {}

    public static boolean is(Path dir) {
        return Files.exists(dir) && (Files.isSymbolicLink(dir) || isMountPoint(dir));
    }

    /** Where other versions of a replica's data go, so that they are on its disk. */
    public static Path annex(Path dir, String suffix) {
        String name = dir.getFileName() + suffix;
        return is(dir) ? dir.resolve(name) : dir.resolveSibling(name);
    }

    /** The snapshot first, and nothing that stays: the lock, the file system's own, and what is named after {@code dir}. */
    public static List<Path> contents(Path folder, Path dir) throws IOException {
        try (Stream<Path> files = Files.list(folder)) {
            return files.filter(file -> !file.endsWith(FolderLock.FILE) && !file.endsWith("lost+found"))
                    .filter(file -> !file.getFileName().toString().startsWith(dir.getFileName() + "."))
                    .sorted(Comparator.comparing(file -> !file.endsWith("snapshot")))
                    .toList();
        }
    }

    public static void move(List<Path> files, Path folder) throws IOException {
        DurableFiles.createFolder(folder);
        for (Path file : files) {
            DurableFiles.rename(file, folder.resolve(file.getFileName()));
            DurableFiles.sync(file.resolveSibling("."));
        }
    }

    /** Moves the data out of a replica's folder, fixed or not. Returns where it went. */
    static Path setAside(Path dir, String suffix) throws IOException {
        Path aside = annex(dir, suffix);
        if (aside.startsWith(dir)) {
            move(contents(dir, dir), aside);
        } else {
            DurableFiles.rename(dir, aside);
        }
        return aside;
    }

    /** Puts an {@link #annex} in the place of what was set aside. A folder without a snapshot counts as empty, so that comes last. */
    static void moveIn(Path draft, Path dir) throws IOException {
        if (draft.startsWith(dir)) {
            move(contents(draft, dir).reversed(), dir);
            DurableFiles.deleteTree(draft);
        } else {
            DurableFiles.rename(draft, dir);
        }
    }

    /** No file can be renamed out of one. The device's number would miss a bind mount. */
    private static boolean isMountPoint(Path dir) {
        Path probe = dir.resolve(dir.getFileName() + ".probe");
        try {
            Files.write(probe, new byte[0]);
            Files.delete(Files.move(probe, dir.resolveSibling(probe.getFileName()), StandardCopyOption.ATOMIC_MOVE));
            return false;
        } catch (IOException e) {
            IoUtil.delete(probe.toFile(), true);
            return e instanceof AtomicMoveNotSupportedException;
        }
    }
}
