package hearthcast.raft;

import hearthcast.raft.SnapshotFile.Head;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.ratis.server.protocol.TermIndex;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Captures a snapshot on the apply thread whenever enough log has been applied, and writes it on a thread of its own.
 *
 */
final class Snapshotter {
    private static final Logger LOG = LoggerFactory.getLogger(Snapshotter.class);

    /** Replaying an entry costs time however small it is, so their number is bounded as well as their size. */
    private static final int MAX_ENTRIES = 50_000;

    /** A small state is saved sooner than configured, to shorten restarts, but never with less log than this in between. */
    private static final long LEAST_LOG_BYTES = 128L << 20;

    private final ReplicaConfig config;
    private final StateMachine machine;
    private final SnapshotFile file;
    private final int lineage;
    private final AtomicLong written;
    private volatile long purgeableIndex = -1;
    private volatile TermIndex latest;
    private volatile long dueAfterBytes;
    private volatile String trouble = "";
    private CompletableFuture<Void> writing = CompletableFuture.completedFuture(null);
    private boolean closed;
    private int entriesSinceCapture;
    private long bytesSinceCapture;

    Snapshotter(ReplicaConfig config, StateMachine machine, SnapshotFile file, Head head, AtomicLong written) {
        this.config = config;
        this.machine = machine;
        this.file = file;
        this.latest = head.last();
        this.lineage = head.lineage();
        this.written = written;
        dueAfterBytes = nextInterval();
    }

    /** The last entry of the snapshot on disk. */
    TermIndex latest() {
        return latest;
    }

    /** The log is kept back to the snapshot before the latest, so that a follower that fetched that one can carry on. */
    long purgeableIndex() {
        return purgeableIndex;
    }

    /** Whether the disk could take another snapshot, and the log up to it. */
    boolean hasRoomToSpare() {
        return config.dir().toFile().getUsableSpace() > file.bytes() + config.snapshotEveryBytes();
    }

    /** Why the last attempt failed, or empty. */
    String trouble() {
        return trouble;
    }

    /** The caller keeps the machine still. */
    synchronized void onApplied(TermIndex entry, int commandBytes) {
        bytesSinceCapture += commandBytes;
        if (++entriesSinceCapture >= MAX_ENTRIES || bytesSinceCapture >= dueAfterBytes) {
            var _ = take(entry);
        }
    }

    /** The caller keeps the machine still, at {@code applied}. */
    synchronized CompletableFuture<Void> take(TermIndex applied) {
        if (closed) {
            return CompletableFuture.failedFuture(new ReplicaUnavailable(ReplicaUnavailable.Reason.NOT_LEADER, -1));
        }
        if (writing.isDone()) {
            bytesSinceCapture = 0;
            entriesSinceCapture = 0;
            StateMachine.Snapshot snapshot = machine.capture();
            writing = CompletableFuture.runAsync(
                    () -> write(applied, snapshot),
                    Thread.ofPlatform().name("replica-snapshot").daemon()::start);
        }
        return writing;
    }

    /** Waits for the snapshot being written, and takes no more. */
    void close() {
        CompletableFuture<Void> last;
        synchronized (this) {
            closed = true;
            last = writing;
        }
        last.exceptionally(_ -> null).join();
    }

    /** Snapshots then add about half to what the log writes. */
    private long nextInterval() {
        return Math.min(config.snapshotEveryBytes(), Math.max(LEAST_LOG_BYTES, 2 * file.bytes()));
    }

    private void write(TermIndex last, StateMachine.Snapshot snapshot) {
        try {
            file.write(new Head(last, lineage), snapshot::writeTo);
        } catch (IOException | RuntimeException e) {
            trouble = "cannot write a snapshot in " + config.dir() + ", so the log keeps growing: " + e;
            LOG.warn("{}: {}", config.name(), trouble);
            throw new IllegalStateException(trouble, e);
        } finally {
            snapshot.release();
        }
        purgeableIndex = latest.getIndex();
        latest = last;
        dueAfterBytes = nextInterval();
        trouble = "";
        written.incrementAndGet();
    }
}
