package hearthcast.raft;

import hearthcast.common.io.DurableFiles;
import hearthcast.raft.ReplicaUnavailable.Reason;
import hearthcast.raft.Requests.Request;
import hearthcast.raft.SnapshotFile.Head;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientAsynchronousProtocol;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.protocol.TransferLeadershipRequest;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;
import org.apache.ratis.util.LifeCycle;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One run of a Ratis server, from a restored snapshot until it is closed, with the guards that stand between it and its
 * peers. The supervisor starts, checks and closes it; the other methods are thread-safe.
 */
final class RatisSession {
    private static final Logger LOG = LoggerFactory.getLogger(RatisSession.class);

    /** A leader that no follower has answered for this long steps down. Ratis checks only while it is idle. */
    private static final Duration LONELY = Duration.ofSeconds(2);

    private static final Duration ASIDE = Duration.ofSeconds(5);

    /** A candidate asks for votes far more often. If it cannot store its own, Ratis ends its elections and tells nobody. */
    private static final Duration MUTE = Duration.ofSeconds(15);

    /** One for its vote, and one for the folder. */
    private static final int VOTERS_SYNCS = 2;

    private static final int PURGE_STEPS = 64;
    private static final Duration CLOSING = Duration.ofSeconds(30);

    private final DataDir dir;
    private final LogMark mark;
    private final int lineage;
    private final Requests requests = new Requests();
    private final Snapshotter snapshotter;
    private final Applier applier;
    private final RaftServer server;
    private final RaftServer.Division division;
    private final DivisionInfo info;
    private final ElectionTimeout timeout;
    private final CallBack callBack;
    private final String name;

    /** By follower, when it last said that it cannot call this leader. */
    private final Map<Integer, Long> complainedNs = new ConcurrentHashMap<>();

    /** Ratis checks an append's term and writes its entries in two steps. A vote must not come between them. */
    private final ReentrantLock peerCalls = new ReentrantLock();

    /** A beat in a new term waits for the disk, and more must not pile up behind it. */
    private final ReentrantLock beats = new ReentrantLock();

    private final AtomicInteger electionEnders = new AtomicInteger();
    private final LogHold hold = new LogHold();
    private final Stall stall = new Stall(Stall.STORING);
    private final Stall commits = new Stall(Stall.COMMITTING);
    private final Map<Integer, Long> storedAtFollowers = new ConcurrentHashMap<>();
    private volatile long mayStandAtNs = System.nanoTime();
    private volatile long mayTryAtNs = System.nanoTime();
    private volatile long stoodNs = System.nanoTime();
    private volatile long leadersCommitIndex = -1;

    private final AtomicReference<@Nullable Throwable> diskFault = new AtomicReference<>();
    private volatile @Nullable RuntimeException failure;
    private volatile TermIndex floor;
    private volatile TermIndex acknowledged = Standing.NOTHING;
    private volatile long followerHeardNs = System.nanoTime();
    private volatile OptionalInt snapshotSource = OptionalInt.empty();
    private volatile boolean closing;
    private boolean started;
    private long purgedIndex;
    private long purgeStride;

    private interface PeerCall<T> {
        T run() throws IOException;
    }

    /** The machine must hold the state of the snapshot with this head. */
    RatisSession(
            ReplicaConfig config,
            StateMachine machine,
            SnapshotFile file,
            Head snapshot,
            TermIndex floor,
            AtomicLong snapshotsWritten)
            throws IOException {
        this.floor = floor;
        purgedIndex = snapshot.last().getIndex() - 1;
        lineage = snapshot.lineage();
        dir = new DataDir(config.dir(), config.group(), config.index());
        snapshotter = new Snapshotter(config, machine, file, snapshot, snapshotsWritten);
        mark = new LogMark(dir.mark());
        applier = new Applier(machine, requests, snapshotter, dir.segments(), this);
        List<RaftPeer> members = IntStream.range(0, ReplicaConfig.MEMBERS)
                .mapToObj(index ->
                        RaftPeer.newBuilder().setId(OtherReplicas.id(index)).build())
                .toList();
        RaftGroup group = RaftGroup.valueOf(RaftGroupId.valueOf(dir.groupId()), members);
        server = RaftServer.newBuilder()
                .setServerId(OtherReplicas.id(config.index()))
                .setGroup(group)
                .setStateMachine(applier)
                .setProperties(RatisSettings.of(dir))
                .setParameters(new RatisPlug(this, new OtherReplicas(config, lineage), config.listen()).asParameters())
                .setOption(RaftStorage.StartupOption.RECOVER)
                .build();
        division = server.getDivision(group.getGroupId());
        info = division.getInfo();
        timeout = ElectionTimeout.installIn(division);
        callBack = new CallBack(config, new OtherReplicas(config, lineage), this::leader);
        name = config.name();
    }

    void start() throws IOException {
        try {
            server.start();
            LogEviction.installIn(division.getRaftLog());
            started = true;
            callBack.start();
            stoodNs = System.nanoTime();
        } catch (RuntimeException e) {
            throw new IOException(e);
        }
    }

    /** Throws if the session cannot go on, and otherwise does its periodic duty. */
    void check() throws IOException {
        RuntimeException bug = failure;
        if (bug != null) {
            throw bug;
        }
        Throwable fault = diskFault.get();
        if (fault != null) {
            throw new IOException(fault);
        }
        if (!info.isAlive() || !division.getRaftLog().isOpened()) {
            throw new IOException("the log has closed itself");
        }
        if (!info.isCandidate()) {
            stoodNs = System.nanoTime();
        } else if (System.nanoTime() - stoodNs
                > MUTE.toNanos() + timeout.maxRpcTimeout().toLong(TimeUnit.NANOSECONDS)) {
            throw new IOException("its vote could not be stored");
        }
        purgeALittle();
        stall.look(
                storedIndex(),
                info.isLeader() ? division.getRaftLog().getNextIndex() - 1 : leadersCommitIndex,
                System.nanoTime());
        commits.look(
                applied().getIndex(),
                info.isLeader() ? division.getRaftLog().getNextIndex() - 1 : -1,
                System.nanoTime());
        if (!info.isLeader()) {
            onFollowerHeard();
            storedAtFollowers.clear();
            complainedNs.clear();
        } else if (isUncalled()) {
            LOG.warn("{}: neither follower can call it, so it stands aside; check its firewall and its address", name);
            complainedNs.clear();
            standAside();
        } else if (isInTheWay() || System.nanoTime() - followerHeardNs > LONELY.toNanos() * timeout.factor()) {
            stepDown();
        }
    }

    /** Ratis would let it win the next election nearly every time, so it sits that out. */
    void standAside() throws IOException {
        mayStandAtNs = System.nanoTime() + ASIDE.toNanos();
        stepDown();
    }

    private void stepDown() throws IOException {
        var _ = server.transferLeadershipAsync(new TransferLeadershipRequest(
                requests.client(), server.getId(), division.getGroup().getGroupId(), 0, null, LONELY.toMillis()));
    }

    /** Whether its disk hangs, or entries do not reach it though beats do. */
    boolean isStalled() {
        return stall.isOverLimit();
    }

    /** Whether it leads and has entries to commit, and none does, as when both followers are too slow. */
    boolean commitsNothing() {
        return commits.isOverLimit();
    }

    /** By the word of both followers, who can call each other, and so can go on without it. */
    private boolean isUncalled() {
        complainedNs.values().removeIf(atNs -> System.nanoTime() - atNs > LONELY.toNanos());
        return complainedNs.size() == ReplicaConfig.MEMBERS - 1;
    }

    /** A leader commits nothing that it has not stored. If the others' disks are no faster, an election would not help. */
    private boolean isInTheWay() {
        long own = storedIndex();
        return isStalled()
                && storedAtFollowers.values().stream()
                                .filter(index -> index > own)
                                .count()
                        == ReplicaConfig.MEMBERS - 1;
    }

    private long storedIndex() {
        return Math.max(division.getRaftLog().getFlushIndex(), applied().getIndex());
    }

    /** Returns once nothing touches the machine or the directory any more. */
    void close() throws IOException, InterruptedException {
        closing = true;
        callBack.close();
        // Lets the call in progress finish, and is never released.
        var _ = peerCalls.tryLock(ReplicaConnection.TIMEOUT_MS, TimeUnit.MILLISECONDS);
        requests.failAll(new ReplicaUnavailable(Reason.NOT_LEADER, -1));
        server.close();
        // Where Ratis began to close itself, the call above does not wait.
        long startNs = System.nanoTime();
        while (info.getLifeCycleState() == LifeCycle.State.CLOSING) {
            if (System.nanoTime() - startNs > CLOSING.toNanos()) {
                throw new IllegalStateException("Ratis did not stop");
            }
            Thread.sleep(10);
        }
        snapshotter.close();
        requests.failAll(new ReplicaUnavailable(Reason.NOT_LEADER, -1));
    }

    <T> CompletableFuture<T> submit(byte[] command, Function<byte[], T> finish) {
        if (!isLeader()) {
            return CompletableFuture.failedFuture(notLeader());
        }
        Request<T> request = requests.add(command.length, finish, leader());
        if (request.future().isDone()) {
            return request.future();
        }
        RaftClientRequest write = RaftClientRequest.newBuilder()
                .setClientId(requests.client())
                .setServerId(server.getId())
                .setGroupId(division.getMemberId().getGroupId())
                .setCallId(request.callId())
                .setMessage(Message.valueOf(UnsafeByteOperations.unsafeWrap(command)))
                .setType(RaftClientRequest.writeRequestType())
                .build();
        try {
            // Straight to the division, which saves a hop through a thread pool. A success has been answered already.
            var _ = ((RaftClientAsynchronousProtocol) division)
                    .submitClientRequestAsync(write)
                    .whenComplete((reply, e) -> {
                        if (e != null || !reply.isSuccess()) {
                            requests.fail(request.callId(), notLeader());
                        }
                    });
        } catch (IOException | RuntimeException e) {
            requests.fail(request.callId(), notLeader());
        }
        return request.future();
    }

    boolean isLeader() {
        return !closing && info.isLeaderReady();
    }

    /** A leader that has not yet applied its whole log is not worth asking. */
    int leader() {
        RaftPeerId id = info.getLeaderId();
        return id == null || (id.equals(server.getId()) && !isLeader()) ? -1 : OtherReplicas.index(id);
    }

    int lineage() {
        return lineage;
    }

    /** Whether any replica is known to lead, ready or not. */
    boolean hasLeader() {
        return info.getLeaderId() != null;
    }

    long term() {
        return info.getCurrentTerm();
    }

    long commitIndex() {
        return division.getRaftLog().getLastCommittedIndex();
    }

    CompletableFuture<Void> snapshot() {
        return applier.snapshotNow();
    }

    TermIndex applied() {
        return applier.getLastAppliedTermIndex();
    }

    Sighting sighting() {
        TermIndex last = applier.finishedEntry();
        return new Sighting(lineage, last.getTerm(), last.getIndex());
    }

    Snapshotter snapshotter() {
        return snapshotter;
    }

    Standing standing(boolean lost, int share) {
        TermIndex last = division.getRaftLog().getLastEntryTermIndex();
        TermIndex snapshot = snapshotter.latest();
        return new Standing(term(), last == null ? snapshot : last, snapshot.getIndex(), lineage, lost, share);
    }

    /** Call once it is closed. What it has committed as leader needed its own disk too. */
    Promised promised() {
        TermIndex committed =
                started && commitIndex() > applied().getIndex() ? TermIndex.valueOf(term(), commitIndex()) : applied();
        return new Promised(lineage, term(), Collections.max(List.of(floor, acknowledged, committed)));
    }

    void lowerFloor(TermIndex lower) {
        floor = lower;
    }

    /** The peer to fetch a snapshot from, once the leader has said that its log is not enough. */
    OptionalInt snapshotSource() {
        return snapshotSource;
    }

    /** Before this replica asks for a vote. Asking counts its own, which must be allowed and durable. */
    void beforeStanding(RequestVoteRequestProto request) throws IOException {
        stoodNs = System.nanoTime();
        if (System.nanoTime() - mayStandAtNs < 0 || (request.getPreVote() && System.nanoTime() - mayTryAtNs < 0)) {
            throw new IOException("standing aside");
        }
        checkFloor(request);
        if (electionEnders.get() > 0) {
            throw new IOException("an earlier election may not have ended");
        }
        if (request.getPreVote()) {
            return;
        }
        long startNs = System.nanoTime();
        try {
            DurableFiles.sync(dir.segments());
        } finally {
            // An election that has run out of time interrupts this, and then gets no answer to learn from.
            onVoted(startNs - VOTERS_SYNCS * (System.nanoTime() - startNs));
        }
    }

    /** A pre-vote binds nobody and stores nothing. */
    RequestVoteReplyProto onVote(RequestVoteRequestProto request) throws IOException {
        checkFloor(request);
        if (request.getPreVote()) {
            return alone(peerCalls, () -> server.requestVote(request));
        }
        long askedNs = System.nanoTime();
        return mayEndElection(() -> {
            RequestVoteReplyProto reply = alone(peerCalls, () -> server.requestVote(request));
            DurableFiles.sync(dir.segments());
            onVoted(askedNs);
            // On a slow disk its own timeout has run out meanwhile, and it would stand against the one that it has just
            // elected.
            if (reply.getServerReply().getSuccess()) {
                mayTryAtNs = System.nanoTime() + timeout.minRpcTimeout().toLong(TimeUnit.NANOSECONDS);
            }
            return reply;
        });
    }

    AppendEntriesReplyProto onAppend(AppendEntriesRequestProto request) throws IOException {
        if (request.getLeaderTerm() >= term()) {
            request.getCommitInfosList().stream()
                    .filter(each -> each.getServer()
                            .getId()
                            .equals(request.getServerRequest().getRequestorId()))
                    .forEach(leaders -> leadersCommitIndex = leaders.getCommitIndex());
        }
        if (!request.hasPreviousLog()
                && request.getEntriesCount()
                        == 0) { // A beat acknowledges nothing, and must not wait behind the append that it covers for.
            return callBack.withComplaint(
                    alone(beats, () -> mayEndElection(() -> server.appendEntries(request))),
                    OtherReplicas.index(
                            RaftPeerId.valueOf(request.getServerRequest().getRequestorId())));
        }
        return alone(peerCalls, () -> {
            AppendEntriesReplyProto reply = mayEndElection(() -> server.appendEntries(request));
            // Ratis acknowledges a resent entry that it has in memory, even if writing it failed or has not finished.
            // After a truncation that failed, the flush index is too high as well.
            if (diskFault.get() != null
                    || reply.getMatchIndex() > division.getRaftLog().getFlushIndex()) {
                throw new IOException("entry " + reply.getMatchIndex() + " is not on disk");
            }
            if (!vouchFor(reply.getMatchIndex())) {
                throw new IOException("entry " + reply.getMatchIndex() + " cannot be marked");
            }
            if (reply.getResult() == AppendEntriesReplyProto.AppendResult.SUCCESS) {
                TermIndex last = request.getEntriesCount() == 0
                        ? TermIndex.valueOf(request.getPreviousLog())
                        : TermIndex.valueOf(request.getEntriesList().getLast());
                acknowledged = Collections.max(List.of(acknowledged, last));
            }
            if (closing) { // What it has promised may have been noted already.
                throw new IOException("closing");
            }
            return reply;
        });
    }

    /** Call before acknowledging an entry that has been flushed. False if the disk fails, which ends the session. */
    boolean vouchFor(long index) {
        try {
            mark.raiseTo(index);
            return true;
        } catch (IOException e) {
            onDiskFault(e);
            return false;
        }
    }

    /** The same for one that is committed. One sync covers all that is. */
    boolean vouchForCommitted(long index) {
        return index <= mark.index() || vouchFor(Math.max(index, commitIndex()));
    }

    void beforeTruncating(long firstDropped) throws IOException {
        mark.lowerTo(firstDropped - 1);
    }

    void onBehind(int leader, long snapshotIndex) {
        if (snapshotIndex > commitIndex()) {
            snapshotSource = OptionalInt.of(leader);
        }
    }

    void onAnswer(long askedNs) {
        timeout.onAnswer(askedNs);
    }

    void onVoted(long askedNs) {
        timeout.onVoted(askedNs);
    }

    void onComplaint(int follower) {
        complainedNs.put(follower, System.nanoTime());
    }

    void onFollowerHeard() {
        followerHeardNs = System.nanoTime();
    }

    void onFollowerStored(int follower, long index) {
        storedAtFollowers.put(follower, index);
        hold.onStored(follower, index, System.nanoTime());
    }

    /** Call before the snapshot is opened, which is then no older. */
    void onSnapshotAsked() {
        hold.onSnapshotSent(snapshotter.latest().getIndex(), System.nanoTime());
    }

    void onDiskFault(Throwable cause) {
        diskFault.compareAndSet(null, cause);
    }

    void onFailure(RuntimeException cause) {
        failure = cause;
    }

    private void checkFloor(RequestVoteRequestProto request) throws IOException {
        if (TermIndex.valueOf(request.getCandidateLastEntry()).compareTo(floor) < 0) {
            throw new IOException("the candidate's log ends before " + floor);
        }
    }

    /**
     * Ratis 3.3.0 raises its term under the wrong lock (RATIS-2761), so an election that a peer's call has ended may yet do so. That
     * call waits for it. A later election must win no vote meanwhile, or it could lead in a term that it never stood in.
     */
    private <T> T mayEndElection(PeerCall<T> call) throws IOException {
        electionEnders.incrementAndGet();
        try {
            return call.run();
        } finally {
            electionEnders.decrementAndGet();
        }
    }

    private <T> T alone(ReentrantLock lock, PeerCall<T> call) throws IOException {
        try {
            if (closing || !lock.tryLock(ReplicaConnection.TIMEOUT_MS, TimeUnit.MILLISECONDS)) {
                throw new IOException("busy");
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IOException(e);
        }
        try {
            return call.run();
        } finally {
            lock.unlock();
        }
    }

    private ReplicaUnavailable notLeader() {
        int leader = leader();
        return new ReplicaUnavailable(Reason.NOT_LEADER, leader == OtherReplicas.index(server.getId()) ? -1 : leader);
    }

    /** Ratis deletes segments on the thread that writes the log, so they are handed to it a few at a time. */
    private void purgeALittle() {
        long limit = hold.limit(
                snapshotter.latest().getIndex(),
                () -> info.isLeader() && snapshotter.hasRoomToSpare(),
                System.nanoTime());
        long left = Math.min(snapshotter.purgeableIndex(), limit) - purgedIndex;
        purgeStride = left <= 0 ? 0 : Math.max(purgeStride, Math.ceilDiv(left, PURGE_STEPS));
        if (left > 0) {
            purgedIndex += Math.min(left, purgeStride);
            var _ = division.getRaftLog().purge(purgedIndex);
        }
    }
}
