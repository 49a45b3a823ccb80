package hearthcast.raft;

import hearthcast.BadInput;
import hearthcast.common.process.FolderLock;
import hearthcast.common.process.Health;
import hearthcast.common.process.Resources;
import hearthcast.raft.Provenance.Founding;
import hearthcast.raft.ReplicaUnavailable.Reason;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.SecureRandom;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * One of a group's three replicas. A command whose future completes normally is on two disks, and survives any number
 * of crashes together with the loss of any one disk at a time. Thread-safe. Futures complete on the replica's own
 * threads, so their callbacks must not block.
 */
public final class Replica implements AutoCloseable {
    public static final int MAX_COMMAND_BYTES = 4 << 20;

    private final Supervisor supervisor;
    private final Resources resources;

    private Replica(Supervisor supervisor, Resources resources) {
        this.supervisor = supervisor;
        this.resources = resources;
    }

    /**
     * Founds one replica of a new group, offline. Give all three an initial state that writes the same bytes. A replica that
     * starts without data never founds a group, but takes the others'.
     */
    public static void create(Path dir, UUID cluster, String group, int index, StateMachine initial) {
        found(dir, cluster, group, index, initial, cluster.hashCode());
    }

    /**
     * The same for a group that has run before. At their first start the three agree on a lineage that no other restore
     * has, even of the same state, so that they take no log from before it.
     */
    public static void createAnew(Path dir, UUID cluster, String group, int index, StateMachine restored) {
        int share = new SecureRandom().nextInt(1, Integer.MAX_VALUE);
        try {
            new Provenance(dir).write(new Founding(share, found(dir, cluster, group, index, restored, share)));
        } catch (IOException e) {
            throw new BadInput("cannot create a replica in " + dir + ": " + e, e);
        }
    }

    /** Ratis makes its files as the umask has it, and a log may hold keys. */
    public static void makePrivate(Path dir) throws IOException {
        Set<PosixFilePermission> ownerOnly = PosixFilePermissions.fromString("rwx------");
        if (!ownerOnly.containsAll(Files.getPosixFilePermissions(dir))) {
            Files.setPosixFilePermissions(dir, ownerOnly);
        }
    }

    private static int found(Path dir, UUID cluster, String group, int index, StateMachine initial, int salt) {
        try {
            try (Stream<Path> files = Files.isDirectory(dir) ? Files.list(dir) : Stream.empty()) {
                if (files.anyMatch(file -> !file.endsWith("lost+found"))) {
                    throw new BadInput(dir + " is not empty");
                }
            }
            DataDir data = new DataDir(dir, group, index);
            data.layOut();
            makePrivate(dir);
            StateMachine.Snapshot snapshot = initial.capture();
            try {
                return new SnapshotFile(data.snapshot(), cluster).writeFirst(salt, snapshot::writeTo);
            } finally {
                snapshot.release();
            }
        } catch (IOException e) {
            throw new BadInput("cannot create a replica in " + dir + ": " + e, e);
        }
    }

    /** Binds the port and returns. The replica joins its group in the background, once both others have answered. */
    public static Replica start(ReplicaConfig config, StateMachine machine) {
        return start(config, machine, () -> Repute.NEW);
    }

    /** The same, but it also hears other servers. A folder that is as it was founded counts as lost if the group has run. */
    public static Replica start(ReplicaConfig config, StateMachine machine, Outsiders outsiders) {
        DataDir dir = new DataDir(config.dir(), config.group(), config.index());
        try {
            dir.checkOwnedBy(config.cluster());
            return Resources.opening(resources -> {
                resources.add(FolderLock.take(config.dir()));
                Supervisor supervisor = new Supervisor(config, machine, dir, outsiders);
                resources.add(new PeerServer(config, supervisor));
                supervisor.start();
                return new Replica(supervisor, resources);
            });
        } catch (IOException e) {
            throw new BadInput("cannot start " + config.name() + " in " + config.dir() + ": " + e, e);
        }
    }

    /**
     * Tells the running replica that is waiting in {@code dir} to go on with the peers that answer now. Commands that
     * only the missing or damaged disks held are given up.
     */
    public static void recover(Path dir) {
        try {
            RecoveryOrder.give(dir);
        } catch (IOException e) {
            throw new BadInput("cannot reach the replica in " + dir + ": " + e, e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IllegalStateException("interrupted before the replica took the order", e);
        }
    }

    /**
     * Commits and applies a command, and returns its result, or fails with {@link ReplicaUnavailable}. Waits for neither disk
     * nor peers. The array belongs to the replica from now on.
     */
    public CompletableFuture<byte[]> submit(byte[] command) {
        if (command.length == 0 || command.length > MAX_COMMAND_BYTES) {
            throw new IllegalArgumentException("a command of " + command.length + " bytes");
        }
        return submit(command, Function.identity());
    }

    /**
     * Runs a short query on the apply thread, where it sees every command that was answered before this call, or fails
     * with {@link ReplicaUnavailable}. It costs one commit, which is what proves that this replica still leads.
     */
    public <T> CompletableFuture<T> read(Supplier<T> query) {
        return submit(new byte[0], _ -> query.get());
    }

    /** Takes a snapshot now, in any role, or joins the one being written. They are also taken unasked. */
    public CompletableFuture<Void> snapshot() {
        RatisSession session = supervisor.sessionIfAny();
        return session == null
                ? CompletableFuture.failedFuture(new ReplicaUnavailable(Reason.NOT_LEADER, -1))
                : session.snapshot().copy();
    }

    /** Gives the other two the first chance to lead, if this replica does. */
    public void standAside() throws IOException {
        RatisSession session = supervisor.sessionIfAny();
        if (session != null && session.isLeader()) {
            session.standAside();
        }
    }

    /** A hint: leadership can be lost at any moment. */
    public boolean isLeader() {
        RatisSession session = supervisor.sessionIfAny();
        return session != null && session.isLeader();
    }

    /** The leader's index, or -1 if none is known. */
    public int leader() {
        RatisSession session = supervisor.sessionIfAny();
        return session == null ? -1 : session.leader();
    }

    /** The same on all three, and another after each restore. Empty until this replica takes part. */
    public OptionalInt history() {
        RatisSession session = supervisor.sessionIfAny();
        return session == null ? OptionalInt.empty() : OptionalInt.of(session.lineage());
    }

    /** The last entry whose effects the state machine shows. Empty until this replica takes part. */
    public Optional<Sighting> sighting() {
        return Optional.ofNullable(supervisor.sessionIfAny()).map(RatisSession::sighting);
    }

    public Health health() {
        return supervisor.health();
    }

    /** Completes, exceptionally, only if the replica stops for good. The process should then exit. */
    public CompletableFuture<Void> failure() {
        return supervisor.failure().copy();
    }

    @Override
    public void close() {
        try (resources) {
            supervisor.stop();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private <T> CompletableFuture<T> submit(byte[] command, Function<byte[], T> finish) {
        RatisSession session = supervisor.sessionIfAny();
        return session == null
                ? CompletableFuture.failedFuture(new ReplicaUnavailable(Reason.NOT_LEADER, -1))
                : session.submit(command, finish);
    }
}
