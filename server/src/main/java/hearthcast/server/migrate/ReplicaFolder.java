package hearthcast.server.migrate;

import hearthcast.client.cluster.ClusterDir;
import hearthcast.client.cluster.ClusterSpec;
import hearthcast.client.cluster.Server;
import hearthcast.common.io.DurableFiles;
import hearthcast.common.process.FolderLock;
import hearthcast.common.process.Resources;
import hearthcast.raft.LogHistory;
import hearthcast.raft.Replica;
import hearthcast.raft.StateMachine;
import hearthcast.raft.StoppedReplica;
import hearthcast.server.bootstrap.FixedFolder;
import hearthcast.server.bootstrap.Replicas;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * One replica's data on this host, locked. Its new folder is made beside it, and the old one is moved aside only when that is
 * complete. So after an interruption there is either the old folder, or a complete new one. A {@link FixedFolder}
 * has both inside it.
 */
final class ReplicaFolder implements AutoCloseable {
    /** A file in the old folder, made once all three replicas have been seen migrated. */
    static final String ALL_DONE = "group-migrated";

    private final Resources locks = new Resources();
    private final StoppedReplica.Seat seat;
    private final Path dir;
    private final boolean isFixed;
    private final Path draft;
    private final Path ready;
    private final Path kept;
    private volatile StoppedReplica content;

    ReplicaFolder(ClusterDir cluster, Server server, Path dataDir) throws IOException {
        seat = seatOf(cluster, server);
        dir = Replicas.dir(dataDir);
        isFixed = FixedFolder.is(dir);
        draft = annex(".migrating");
        ready = annex(".migrated");
        kept = annex(Migration.KEPT);
        try {
            boolean isMovedAside = !isFixed && Files.exists(ready) && Files.exists(kept);
            if (isMovedAside && !Files.exists(dir)) {
                DurableFiles.rename(ready, dir);
            }
            if (Files.exists(dir)) {
                locks.add(FolderLock.take(dir));
                new ContentSwap(dir).finish(kept);
            }
            content = new StoppedReplica(dir, seat);
            if (isMovedAside
                    && Files.exists(ready)
                    && !history().isEarlier()
                    && history().entries().isEmpty()) {
                // A server was started between the two renames, and found nothing.
                DurableFiles.deleteTree(dir);
                moveIn();
            }
        } catch (IOException | RuntimeException e) {
            locks.close();
            throw e;
        }
    }

    static StoppedReplica.Seat seatOf(ClusterDir cluster, Server server) {
        return new StoppedReplica.Seat(
                cluster.clusterId(), Replicas.group(server), server.index() % ClusterSpec.REPLICAS, server.name());
    }

    /** Whether {@code migrate} has anything to do here. It reads little. */
    static boolean isPending(Path dataDir) throws IOException {
        Path dir = Replicas.dir(dataDir);
        return StoppedReplica.hasEarlierFormat(dir)
                || new ContentSwap(dir).hasBegun()
                || Files.exists(dir.resolveSibling(dir.getFileName() + ".migrated"));
    }

    StoppedReplica content() {
        return content;
    }

    LogHistory history() {
        return content.history();
    }

    StoppedReplica.Seat seat() {
        return seat;
    }

    /** Where the old folder is, once it has been replaced. */
    Path kept() {
        return kept;
    }

    /** An empty place for another host's files. */
    Path emptyScratch() throws IOException {
        DurableFiles.deleteTree(scratch());
        return scratch();
    }

    /** Makes the new folder from the chosen replica's data, and leaves the old one in place. */
    void prepare(StoppedReplica source, LogHistory chosen, long term, StateMachine reader) throws IOException {
        clear();
        source.succeed(draft, seat, chosen, term, history().isLost(), reader);
        DurableFiles.rename(draft, ready);
    }

    /** The same where no replica has any data. */
    void prepareEmpty() throws IOException {
        clear();
        DurableFiles.createFolder(ready);
    }

    void commit() throws IOException {
        Replica.makePrivate(dir);
        Files.deleteIfExists(dir.resolve(ALL_DONE));
        if (Files.exists(kept)) {
            DurableFiles.rename(kept, annex(Migration.KEPT + "-" + System.currentTimeMillis()));
        }
        if (isFixed) {
            ContentSwap swap = new ContentSwap(dir);
            swap.begin(ready);
            swap.finish(kept);
            content = new StoppedReplica(dir, seat);
        } else {
            DurableFiles.rename(dir, kept);
            moveIn();
        }
    }

    @Override
    public void close() throws IOException {
        try (locks) {
            if (Files.exists(dir)) {
                clear();
            }
            DurableFiles.deleteTree(scratch());
        }
    }

    private void moveIn() throws IOException {
        DurableFiles.rename(ready, dir);
        content = new StoppedReplica(dir, seat);
    }

    /** A new folder is renamed before it is deleted, lest half of one pass for complete. */
    private void clear() throws IOException {
        DurableFiles.deleteTree(draft);
        if (Files.exists(ready)) {
            DurableFiles.rename(ready, draft);
            DurableFiles.deleteTree(draft);
        }
    }

    private Path scratch() {
        return annex(".fetched");
    }

    private Path annex(String suffix) {
        return isFixed ? dir.resolve(dir.getFileName() + suffix) : dir.resolveSibling(dir.getFileName() + suffix);
    }
}
