package hearthcast.raft;

import hearthcast.common.io.DurableFiles;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.FileInfo;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;

/** What Ratis calls back: committed entries on the apply thread, and flushes and failures on the log's. */
final class Applier extends BaseStateMachine {
    private static final byte[] NO_RESULT = {};
    private static final CompletableFuture<Message> APPLIED = CompletableFuture.completedFuture(Message.EMPTY);

    private final StateMachine machine;
    private final Requests requests;
    private final Snapshotter snapshotter;
    private final Path segments;
    private final RatisSession session;
    private boolean broken;
    private volatile long truncatedIndex = -1;
    private @Nullable Path syncedOpenSegment;

    private record Latest(TermIndex last) implements SnapshotInfo {
        @Override
        public TermIndex getTermIndex() {
            return last;
        }

        @Override
        public List<FileInfo> getFiles() {
            return List.of();
        }
    }

    /** The machine must hold the state of the snapshotter's latest snapshot. */
    Applier(StateMachine machine, Requests requests, Snapshotter snapshotter, Path segments, RatisSession session) {
        this.machine = machine;
        this.requests = requests;
        this.snapshotter = snapshotter;
        this.segments = segments;
        this.session = session;
        setLastAppliedTermIndex(snapshotter.latest());
    }

    @Override
    public SnapshotInfo getLatestSnapshot() {
        return new Latest(snapshotter.latest());
    }

    /** Waits for the one that is being applied. */
    synchronized TermIndex finishedEntry() {
        return getLastAppliedTermIndex();
    }

    synchronized CompletableFuture<Void> snapshotNow() {
        return broken
                ? CompletableFuture.failedFuture(new ReplicaUnavailable(ReplicaUnavailable.Reason.NOT_LEADER, -1))
                : snapshotter.take(getLastAppliedTermIndex());
    }

    /** An empty command is a read's barrier, which the machine does not see. */
    @Override
    public synchronized CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
        TermIndex position = TermIndex.valueOf(transaction.getLogEntry());
        StateMachineLogEntryProto entry = transaction.getStateMachineLogEntry();
        ByteString command = entry.getLogData();
        boolean mayAnswer = session.vouchForCommitted(position.getIndex());
        try {
            byte[] result = command.isEmpty()
                    ? NO_RESULT
                    : machine.apply(command.asReadOnlyByteBuffer().slice());
            updateLastAppliedTermIndex(position);
            if (mayAnswer) {
                requests.onApplied(entry, result);
            }
            snapshotter.onApplied(position, command.size());
        } catch (RuntimeException | Error e) {
            broken = true;
            session.onFailure(new IllegalStateException("applying entry " + position.getIndex() + " failed: " + e, e));
            throw e;
        }
        return APPLIED;
    }

    /**
     * Runs before each fsync of the log. Ratis creates, renames and deletes segments without flushing their directory,
     * so that is done here whenever the open segment has changed, or may have been replaced by one of the same name.
     */
    @Override
    public CompletableFuture<Void> flush(long index) {
        try {
            if (syncedOpenSegment == null
                    || !Files.exists(syncedOpenSegment)
                    || getLastAppliedTermIndex().getIndex() < truncatedIndex) {
                DurableFiles.sync(segments);
                try (DirectoryStream<Path> open = Files.newDirectoryStream(segments, "log_inprogress_*")) {
                    open.forEach(segment -> syncedOpenSegment = segment);
                }
            }
            return CompletableFuture.completedFuture(null);
        } catch (IOException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    @Override
    public CompletableFuture<Void> truncate(long index) {
        truncatedIndex = index;
        try {
            session.beforeTruncating(index);
            return CompletableFuture.completedFuture(null);
        } catch (IOException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    @Override
    public void notifyLogFailed(Throwable cause, @Nullable LogEntryProto entry) {
        session.onDiskFault(cause);
    }
}
