package hearthcast.raft;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.rpc.CallId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppenderBase;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLogIOException;
import org.apache.ratis.util.LifeCycle;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The leader's thread for one follower. One call is in flight at a time and carries all that has gathered since the
 * last, so the follower pays one fsync a batch. Unlike Ratis's own appenders, it believes a follower that says it has
 * less than it once acknowledged.
 */
final class Appender extends LogAppenderBase {
    private static final Logger LOG = LoggerFactory.getLogger(Appender.class);
    private static final int HEARTBEAT_MS = 100;
    private static final int RETRY_MS = 50;
    private static final int BATCH_BYTES = Replica.MAX_COMMAND_BYTES;

    private final RatisSession session;
    private final FollowerLink log;
    private final FollowerLink pulse;
    private final Semaphore wakeUps = new Semaphore(0);

    /** Where the logs part is not known, so calls carry no entries until one succeeds. */
    private boolean probing;

    private long toldCommitIndex = -1;

    Appender(
            RaftServer.Division server,
            LeaderState leader,
            FollowerInfo follower,
            RatisSession session,
            OtherReplicas peers) {
        super(server, leader, follower);
        this.session = session;
        log = new FollowerLink(peers, OtherReplicas.index(follower.getId()));
        pulse = new FollowerLink(peers, OtherReplicas.index(follower.getId()));
    }

    @Override
    public void run() throws InterruptedException {
        Thread.ofPlatform().name("replica-pulse").daemon().start(this::beat);
        try (log;
                pulse) {
            while (isRunning()) {
                wakeUps.drainPermits();
                boolean due = probing || hasAppendEntries() || getRaftLog().getLastCommittedIndex() > toldCommitIndex;
                if (due || !wakeUps.tryAcquire(HEARTBEAT_MS, TimeUnit.MILLISECONDS)) {
                    exchangeOrPause();
                }
            }
        }
    }

    @Override
    public void notifyLogAppender() {
        wakeUps.release();
    }

    /** Ratis waits for this thread before it follows a new leader, and an interrupt does not end a socket call. */
    @Override
    public CompletableFuture<LifeCycle.State> stopAsync() {
        CompletableFuture<LifeCycle.State> stopped = super.stopAsync();
        log.close();
        return stopped;
    }

    @Override
    public long getCallId() {
        return CallId.get();
    }

    @Override
    public Comparator<Long> getCallIdComparator() {
        return CallId.getComparator();
    }

    /**
     * A large batch on a slow link or a busy machine can take longer than an election timeout, so beats go beside it.
     * They also tell a follower whose disk is slow from one that has gone.
     */
    private void beat() {
        while (isRunning()) {
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(HEARTBEAT_MS));
            try {
                AppendEntriesRequestProto empty = getLeaderState()
                        .newAppendEntriesRequestProto(getFollower(), List.of(), null, CallId.getAndIncrement());
                long askedNs = System.nanoTime();
                AppendEntriesReplyProto reply = pulse.beat(empty);
                if (CallBack.isComplaint(reply)) {
                    session.onComplaint(OtherReplicas.index(getFollower().getId()));
                }
                if (reply.getResult() == AppendEntriesReplyProto.AppendResult.SUCCESS) {
                    getFollower().updateLastRpcResponseTime();
                    session.onFollowerHeard();
                    session.onAnswer(askedNs);
                }
            } catch (IOException | RuntimeException e) {
                LOG.trace("{}: {}", this, e.toString());
                if (pulse.isBroken()) {
                    log.hangUp();
                }
            }
        }
    }

    private void exchangeOrPause() throws InterruptedException {
        try {
            if (exchange()) {
                return;
            }
        } catch (IOException | RuntimeException e) {
            // Ratis answers an exception from this thread by treating the follower as a new member that cannot vote.
            LOG.debug("{}: {}", this, e.toString());
        }
        probing = true;
        Thread.sleep(RETRY_MS);
    }

    /** Makes one call. Returns false if the next should wait a little. */
    private boolean exchange() throws IOException {
        long next = getFollower().getNextIndex();
        TermIndex previous = getPrevious(next);
        if (previous == null) {
            log.sayBehind(
                    OtherReplicas.index(getServer().getId()),
                    getServer().getStateMachine().getLatestSnapshot().getIndex());
            getFollower().setNextIndex(getRaftLog().getNextIndex());
            return false;
        }
        List<LogEntryProto> entries = probing ? List.of() : entriesFrom(next);
        toldCommitIndex = getRaftLog().getLastCommittedIndex();
        AppendEntriesRequestProto request = getLeaderState()
                .newAppendEntriesRequestProto(getFollower(), entries, previous, CallId.getAndIncrement());
        getFollower().updateLastRpcSendTime(entries.isEmpty());
        AppendEntriesReplyProto reply = log.store(request);
        getFollower().updateLastRpcResponseTime();
        switch (reply.getResult()) {
            case SUCCESS -> onAppended(next, entries.size());
            case INCONSISTENCY -> {
                // Whatever the follower has committed matches this log, even where its snapshot hides the entries.
                long resumeAt = Math.max(reply.getNextIndex(), reply.getFollowerCommit() + 1);
                getFollower().setNextIndex(Math.min(resumeAt, getRaftLog().getNextIndex()));
                probing = true;
                return getFollower().getNextIndex() != next;
            }
            default -> {
                onFollowerTerm(reply.getTerm());
                return false;
            }
        }
        return true;
    }

    private void onAppended(long first, int count) {
        probing = false;
        session.onFollowerHeard();
        if (count > 0) {
            session.onFollowerStored(OtherReplicas.index(getFollower().getId()), first + count - 1);
            getFollower().updateMatchIndex(first + count - 1);
            getFollower().setNextIndex(first + count);
            getLeaderState().onFollowerSuccessAppendEntries(getFollower());
        }
    }

    private List<LogEntryProto> entriesFrom(long first) throws RaftLogIOException {
        List<LogEntryProto> entries = new ArrayList<>();
        long end = getRaftLog().getNextIndex();
        int bytes = 0;
        for (long index = first; index < end && bytes < BATCH_BYTES; index++) {
            LogEntryProto entry = read(index);
            entries.add(entry);
            bytes += entry.getSerializedSize() + Long.BYTES;
        }
        return entries;
    }

    private LogEntryProto read(long index) throws RaftLogIOException {
        try {
            LogEntryProto entry = getRaftLog().get(index);
            if (entry == null) {
                throw new RaftLogIOException("entry " + index + " is gone");
            }
            return entry;
        } catch (RaftLogIOException e) {
            if (isRunning()
                    && index >= getRaftLog().getStartIndex()
                    && getRaftLog().getTermIndex(index) != null) {
                session.onDiskFault(e);
            }
            throw e;
        }
    }
}
