package hearthcast.raft;

import hearthcast.common.process.Health;
import hearthcast.common.process.Health.State;
import hearthcast.raft.Provenance.Founding;
import hearthcast.raft.SnapshotFile.Head;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.ratis.server.protocol.TermIndex;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The thread that takes a replica through its life: repair the disk, hear from both peers, fetch a snapshot if need be,
 * and run a {@link RatisSession}. Only this thread changes the directory while no session runs. After a disk fault it waits
 * for room and starts over as if the process had restarted, except that it knows what it has {@link Promised}.
 */
final class Supervisor {
    private static final Logger LOG = LoggerFactory.getLogger(Supervisor.class);
    private static final String OTHER_LINEAGE = "founded from other data";
    private static final Duration TICK = Duration.ofMillis(50);
    private static final Duration RETRY = Duration.ofSeconds(1);

    private final ReplicaConfig config;
    private final StateMachine machine;
    private final Outsiders outsiders;
    private final OtherReplicas peers;
    private final DataDir dir;
    private final Provenance provenance;
    private final SnapshotFile snapshots;
    private final AtomicLong snapshotsWritten = new AtomicLong();
    private final CountDownLatch stopping = new CountDownLatch(1);
    private final CompletableFuture<Void> failure = new CompletableFuture<>();
    private final Thread thread;

    private volatile @Nullable RatisSession session;

    /** Set only while the directory is known and no session runs. */
    private volatile @Nullable Standing atRest;

    /** Null while there is trouble with the disk. */
    private volatile @Nullable Inquiry inquiry;

    private volatile String trouble = "";
    private volatile boolean lost;
    private volatile boolean loading;
    private volatile Founding founding = Founding.NONE;
    private Head snapshot = Head.NONE;
    private @Nullable Promised promised;

    Supervisor(ReplicaConfig config, StateMachine machine, DataDir dir, Outsiders outsiders) {
        this.outsiders = outsiders;
        this.config = config;
        this.machine = machine;
        peers = new OtherReplicas(config, Head.NONE.lineage());
        this.dir = dir;
        provenance = new Provenance(dir.root());
        snapshots = new SnapshotFile(dir.snapshot(), config.cluster());
        thread = Thread.ofPlatform().name("replica-supervisor").daemon().unstarted(this::run);
    }

    void start() {
        thread.start();
    }

    void stop() throws InterruptedException {
        stopping.countDown();
        thread.join();
    }

    CompletableFuture<Void> failure() {
        return failure;
    }

    @Nullable
    RatisSession sessionIfAny() {
        return session;
    }

    RatisSession session(int callersLineage) throws IOException {
        Standing resting = atRest;
        if (resting != null && resting.hasSnapshot() && resting.lineage() != callersLineage) {
            throw new IOException(OTHER_LINEAGE);
        }
        RatisSession current = session();
        if (current.lineage() != callersLineage) {
            throw new IOException(OTHER_LINEAGE);
        }
        return current;
    }

    private RatisSession session() throws IOException {
        RatisSession current = session;
        if (current == null) {
            throw new IOException("not taking part yet");
        }
        return current;
    }

    Standing standing() throws IOException {
        Standing resting = atRest;
        return resting != null ? resting : session().standing(lost, founding.share());
    }

    Waiver waiver() {
        Inquiry asking = inquiry;
        return asking == null ? Waiver.NONE : asking.waiver();
    }

    InputStream openSnapshot() throws IOException {
        RatisSession current = session;
        if (current != null) {
            current.onSnapshotAsked();
        }
        return snapshots.open();
    }

    Health health() {
        RatisSession current = session;
        Inquiry asking = inquiry;
        String obstacle = asking == null ? trouble : asking.obstacle();
        if (current == null || asking == null) {
            State state =
                    failure.isDone() ? State.FAILED : asking != null && loading ? State.CATCHING_UP : State.WAITING;
            return new Health(
                    state,
                    state == State.CATCHING_UP ? "loading a snapshot" : obstacle,
                    -1,
                    0,
                    -1,
                    -1,
                    -1,
                    snapshotsWritten.get());
        }
        State state = current.isLeader() ? State.LEADER : asking.isSettled() ? State.FOLLOWER : State.CATCHING_UP;
        String detail = state != State.CATCHING_UP
                ? current.snapshotter().trouble()
                : obstacle.isEmpty() ? "applying the log" : obstacle;
        if (state != State.CATCHING_UP && current.isStalled()) {
            state = State.WAITING;
            detail = "it has stored no entry for over " + Stall.STORING.toSeconds() + " s; check the disk under "
                    + dir.root() + " and the link to the leader";
        } else if (state == State.LEADER && current.commitsNothing()) {
            state = State.WAITING;
            detail = "it leads, but has committed nothing for over " + Stall.COMMITTING.toSeconds()
                    + " s; check the disks of all three replicas, and the links between them";
        }
        return new Health(
                state,
                detail,
                current.leader(),
                current.term(),
                current.commitIndex(),
                current.applied().getIndex(),
                current.snapshotter().latest().getIndex(),
                snapshotsWritten.get());
    }

    private void run() {
        try {
            while (true) {
                try {
                    takePart();
                } catch (IOException e) {
                    awaitDisk(e);
                }
            }
        } catch (CancellationException | InterruptedException e) {
            LOG.debug("{}: stopped", config.name());
        } catch (RuntimeException | Error e) {
            inquiry = null;
            trouble = "stopped for good: " + e.getMessage();
            LOG.error("{}: {}", config.name(), trouble, e);
            failure.completeExceptionally(e);
        }
    }

    /** Ends only by an exception. */
    private void takePart() throws IOException, InterruptedException {
        Standing own = inspect();
        Rejoin rejoin = new Rejoin(peers.indexes(), own, outsiders);
        while (own.isUnused() && outsiders.repute() == Repute.UNKNOWN) {
            trouble = "it is as it was founded, and waits to hear from other servers whether its group has run";
            pause(TICK);
        }
        if (own.isUnused()) {
            rejoin.onRepute(outsiders.repute());
        }
        if (promised != null) {
            rejoin.remember(promised);
        }
        try (Inquiry asking = new Inquiry(config, peers, rejoin)) {
            loading = false;
            inquiry = asking;
            while (founding.isOpen(snapshot)) {
                OptionalInt lineage = asking.agreeOnLineage();
                if (lineage.isEmpty()) {
                    pause(TICK);
                } else {
                    loading = true;
                    snapshots.relabel(new Head(snapshot.last(), lineage.getAsInt()));
                    own = inspect();
                    break;
                }
            }
            OptionalInt source = OptionalInt.empty();
            while (true) {
                Optional<TermIndex> floor = asking.floor();
                // Before it takes a later term, after which nothing else would show the loss.
                if (own.isUnused() && !own.lost() && asking.isLost()) {
                    LOG.warn("{}: {} is as it was founded; refilling it from the others", config.name(), dir.root());
                    dir.markLost();
                    own = inspect();
                }
                if (floor.isPresent() && !own.hasSnapshot()) {
                    source = asking.snapshotSource();
                }
                loading = floor.isPresent() && (own.hasSnapshot() || source.isPresent());
                if (source.isPresent()) {
                    fetchSnapshot(source.getAsInt());
                    source = OptionalInt.empty();
                    own = inspect();
                }
                if (floor.isPresent() && own.hasSnapshot()) {
                    source = runSession(asking, Math.max(own.term(), asking.term()), floor.get());
                    own = inspect();
                } else {
                    pause(TICK);
                }
            }
        }
    }

    /** Repairs the directory, and tells peers what is in it from now on. */
    private Standing inspect() throws IOException {
        dir.checkOwnedBy(config.cluster());
        dir.layOut();
        Replica.makePrivate(dir.root());
        founding = provenance.readFounding();
        Optional<Head> found = snapshots.inspect();
        snapshot = found.orElse(Head.NONE);
        LogRepair log = new LogRepair(dir, snapshot.last());
        boolean isLogGone = provenance.hasLostLog(dir, snapshot);
        if ((found.isEmpty() || isLogGone || log.isDamaged()) && !dir.isLost()) {
            LOG.warn("{}: {} is empty or damaged; refilling it from the other replicas", config.name(), dir.root());
            dir.markLost();
        }
        log.apply();
        lost = dir.isLost();
        Standing own = new Standing(
                Math.max(dir.readTerm(), log.last().getTerm()),
                log.last(),
                snapshot.last().getIndex(),
                snapshot.lineage(),
                lost,
                founding.share());
        atRest = founding.isOpen(snapshot) ? Standing.ofNothing(founding.share()) : own;
        return own;
    }

    /** Snapshots hold only what is committed, so if the preferred peer's is no good, the other's will do. */
    private void fetchSnapshot(int preferred) throws IOException, InterruptedException {
        for (int peer : peers.indexes().getFirst() == preferred
                ? peers.indexes()
                : peers.indexes().reversed()) {
            LOG.info("{}: fetching a snapshot from replica {}", config.name(), peer);
            try {
                snapshots.adopt(snapshot, out -> peers.copySnapshot(peer, out));
                return;
            } catch (PeerException e) {
                LOG.warn("{}: no snapshot from replica {}: {}", config.name(), peer, e.getMessage());
            }
        }
        pause(RETRY);
    }

    /** Runs Ratis until the replica needs a snapshot, and returns the peer that has one; or until it must leap to a later term. */
    private OptionalInt runSession(Inquiry asking, long term, TermIndex floor)
            throws IOException, InterruptedException {
        dir.writeTerm(term, OtherReplicas.id(config.index()).toString());
        provenance.markRunIn(config.cluster());
        LogRepair.rewriteNewest(dir.segments());
        try {
            snapshots.restore(machine);
        } catch (IOException e) {
            throw new IllegalStateException("cannot restore " + dir.snapshot() + ": " + e, e);
        }
        RatisSession current = new RatisSession(config, machine, snapshots, snapshot, floor, snapshotsWritten);
        try {
            atRest = null;
            current.start();
            session = current;
            int leader = -1;
            while (current.snapshotSource().isEmpty()) {
                current.check();
                if (!asking.isSettled()) {
                    // In this order, since a floor that the operator's word has lowered holds only in the new term.
                    TermIndex lower = asking.floor().orElseThrow();
                    if (asking.term() / Health.TERMS_PER_RECOVERY > current.term() / Health.TERMS_PER_RECOVERY) {
                        break;
                    }
                    catchUp(current, asking, lower);
                }
                if (current.leader() != leader) {
                    leader = current.leader();
                    LOG.info(
                            "{}: {} in term {}",
                            config.name(),
                            leader < 0 ? "no leader" : "replica " + leader + " leads",
                            current.term());
                }
                pause(TICK);
            }
            return current.snapshotSource();
        } finally {
            session = null;
            asking.onProgress(false);
            try {
                current.close();
            } finally {
                Promised latest = new Promised(current.lineage(), term, Standing.NOTHING).and(current.promised());
                promised = promised == null ? latest : promised.and(latest);
            }
        }
    }

    private void catchUp(RatisSession current, Inquiry asking, TermIndex floor) throws IOException {
        current.lowerFloor(floor);
        asking.onProgress(current.hasLeader());
        if (current.applied().compareTo(floor) >= 0) {
            dir.markWhole();
            lost = false;
            asking.settle();
            LOG.info(
                    "{}: caught up at entry {}",
                    config.name(),
                    current.applied().getIndex());
        }
    }

    /** Meanwhile peers that are starting still get an answer, if the directory can be read. */
    private void awaitDisk(IOException fault) throws InterruptedException {
        Throwable cause = fault;
        while (cause.getCause() != null) {
            cause = cause.getCause();
        }
        inquiry = null;
        trouble = "cannot use " + dir.root() + " (" + cause.getMessage()
                + "); free some space or replace the disk, and the replica carries on by itself";
        LOG.error("{}: {}", config.name(), trouble);
        LOG.debug("the fault", fault);
        atRest = null;
        while (true) {
            try {
                if (atRest == null) {
                    inspect();
                }
                pause(RETRY);
                dir.checkHeadroom();
                return;
            } catch (IOException e) {
                pause(atRest == null ? RETRY : Duration.ZERO);
            }
        }
    }

    private void pause(Duration time) throws InterruptedException {
        if (stopping.await(time.toNanos(), TimeUnit.NANOSECONDS)) {
            throw new CancellationException();
        }
    }
}
