package hearthcast.server.bootstrap;

import hearthcast.client.cluster.ClusterSpec;
import hearthcast.client.cluster.Server;
import hearthcast.common.io.DurableFiles;
import hearthcast.common.process.FolderLock;
import hearthcast.common.process.Resources;
import hearthcast.raft.Replica;
import hearthcast.raft.StateMachine;
import java.io.IOException;
import java.nio.file.AtomicMoveNotSupportedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.Stream;
import org.agrona.IoUtil;

/** Founds stopped replicas anew, from a backup's state. What they held before is moved aside, never deleted. */
public final class Refounding {
    private Refounding() {}

    /**
     * Nothing is replaced until every new folder is complete.
     *
     * @param dataDirs the replicas to found on this host
     * @return where the earlier data went
     */
    public static List<Path> found(UUID cluster, Map<Server, Path> dataDirs, Function<Server, StateMachine> state)
            throws IOException {
        List<Path> dirs = dataDirs.values().stream().map(Replicas::dir).toList();
        try (Resources locks = new Resources()) {
            // A replica that is paused, or refuses the caller's token, answers no question but is not stopped.
            dirs.stream().filter(Files::exists).forEach(dir -> locks.add(FolderLock.take(dir)));
            dataDirs.forEach((server, dataDir) -> {
                Path draft = draft(Replicas.dir(dataDir));
                IoUtil.delete(draft.toFile(), true);
                Replica.createAnew(
                        draft,
                        cluster,
                        Replicas.group(server),
                        server.index() % ClusterSpec.REPLICAS,
                        state.apply(server));
            });
            return swapIn(dirs);
        } finally {
            dirs.forEach(dir -> IoUtil.delete(draft(dir).toFile(), true));
        }
    }

    private static List<Path> swapIn(List<Path> dirs) throws IOException {
        List<Path> earlier = new ArrayList<>();
        String suffix = ".before-restore-" + System.currentTimeMillis();
        for (Path dir : dirs) {
            if (Files.exists(dir)) {
                Replica.makePrivate(dir);
                if (isFixed(dir)) {
                    earlier.add(swapContents(dir, dir.resolve(dir.getFileName() + suffix)));
                    continue;
                }
                earlier.add(Files.move(dir, dir.resolveSibling(dir.getFileName() + suffix)));
            }
            DurableFiles.rename(draft(dir), dir);
        }
        return earlier;
    }

    /** A folder without a snapshot counts as empty, so the old one goes first, and the new one comes last. */
    private static Path swapContents(Path dir, Path aside) throws IOException {
        DurableFiles.createFolder(aside);
        for (Path file : contents(dir, dir)) {
            DurableFiles.rename(file, aside.resolve(file.getFileName()));
        }
        DurableFiles.sync(dir);
        for (Path file : contents(draft(dir), dir).reversed()) {
            DurableFiles.rename(file, dir.resolve(file.getFileName()));
        }
        return aside;
    }

    /** The snapshot first, and nothing that stays: the lock, the file system's own, and what is named after {@code dir}. */
    private static List<Path> contents(Path folder, Path dir) throws IOException {
        try (Stream<Path> files = Files.list(folder)) {
            return files.filter(file -> !file.endsWith(FolderLock.FILE) && !file.endsWith("lost+found"))
                    .filter(file -> !file.getFileName().toString().startsWith(dir.getFileName() + "."))
                    .sorted(Comparator.comparing(file -> !file.endsWith("snapshot")))
                    .toList();
        }
    }

    /** A mount point cannot be renamed, and renaming a link would leave its disk behind. */
    private static boolean isFixed(Path dir) {
        return Files.exists(dir) && (Files.isSymbolicLink(dir) || isMountPoint(dir));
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

    private static Path draft(Path dir) {
        String name = dir.getFileName() + ".restoring";
        return isFixed(dir) ? dir.resolve(name) : dir.resolveSibling(name);
    }
}
