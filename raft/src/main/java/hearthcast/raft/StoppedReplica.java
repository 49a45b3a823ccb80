package hearthcast.raft;

import hearthcast.BadInput;
import hearthcast.common.io.DurableFiles;
import hearthcast.raft.Provenance.Founding;
import hearthcast.raft.SnapshotFile.Head;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.zip.CRC32C;
import java.util.zip.Deflater;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import java.util.zip.ZipOutputStream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;

/** A replica's directory, of any release, as {@code migrate} and a restore read it. It is never changed. */
public final class StoppedReplica {
    private static final long FIRST_MAGIC = 0x4843_534e_4150_0001L; // "HCSNAP", version 1

    private final Seat seat;
    private final DataDir dir;
    private final SnapshotFile snapshot;
    private final LogRepair log;
    private final LogHistory history;

    /** Which replica a directory must be that of. */
    public record Seat(UUID cluster, String group, int index, String name) {}

    /** Refuses one that says it is another's. One that is missing holds nothing. */
    public StoppedReplica(Path root, Seat seat) throws IOException {
        this.seat = seat;
        dir = new DataDir(root, seat.group, seat.index);
        dir.checkIdentity();
        Provenance provenance = new Provenance(root);
        provenance.checkCluster(seat.cluster);
        SnapshotFile unstamped = unstamped(root);
        Optional<Head> found = unstamped.head();
        boolean isEarlier = found.isPresent() || DataDir.hasEarlierFormat(root);
        snapshot = isEarlier ? unstamped : new SnapshotFile(dir.snapshot(), seat.cluster);
        if (!isEarlier) {
            dir.checkOwnedBy(seat.cluster);
            found = snapshot.head();
        }
        Head head = found.orElse(Head.NONE);
        log = new LogRepair(dir, head.last());
        List<LogHistory.Entry> entries = new ArrayList<>();
        if (found.isPresent()) {
            entries.add(new LogHistory.Entry(head.last().getTerm(), 0));
            if (isEarlier) {
                log.forEachEntry(entry -> entries.add(new LogHistory.Entry(entry.getTerm(), checksum(entry))));
            }
        }
        // Three that were restored and never started differ only by the shares that they drew.
        Founding founding = provenance.readFounding();
        history = new LogHistory(
                seat.name,
                isEarlier,
                provenance.hasRun(),
                found.isEmpty() || dir.isLost() || log.isDamaged() || provenance.hasLostLog(dir, head),
                founding.isOpen(head) ? head.lineage() - founding.share() + 1 : head.lineage(),
                Math.max(dir.readTerm(), log.last().getTerm()),
                head.last().getIndex(),
                entries);
    }

    /** Whether an earlier release wrote it. Quick for any other. */
    public static boolean hasEarlierFormat(Path root) throws IOException {
        return DataDir.hasEarlierFormat(root) || unstamped(root).head().isPresent();
    }

    public LogHistory history() {
        return history;
    }

    /** Gives the machine its snapshot and all sound entries after that, committed or not. It must have a snapshot. */
    public void replay(StateMachine machine) throws IOException {
        snapshot.restore(machine);
        log.forEachEntry(entry -> {
            ByteString command = entry.getStateMachineLogEntry().getLogData();
            if (!command.isEmpty()) {
                var _ = machine.apply(command.asReadOnlyByteBuffer().slice());
            }
        });
    }

    /** Sends what {@link #succeed} needs to another host. */
    public void pack(OutputStream out) throws IOException {
        ZipOutputStream zip = new ZipOutputStream(out);
        zip.setLevel(Deflater.NO_COMPRESSION);
        zip.putNextEntry(new ZipEntry("snapshot"));
        Files.copy(dir.snapshot(), zip);
        for (Path segment : history.isEarlier() ? log.files() : List.<Path>of()) {
            zip.putNextEntry(new ZipEntry(String.valueOf(segment.getFileName())));
            Files.copy(segment, zip);
        }
        zip.finish();
    }

    /** Into a new directory. Fails unless it holds the snapshot and entries that were expected. */
    public static StoppedReplica unpack(InputStream in, Path root, Seat seat, LogHistory expected) throws IOException {
        DataDir dir = new DataDir(root, seat.group, seat.index);
        DurableFiles.createFolder(dir.segments());
        Replica.makePrivate(root);
        ZipInputStream zip = new ZipInputStream(in);
        for (ZipEntry file = zip.getNextEntry(); file != null; file = zip.getNextEntry()) {
            if (!file.getName().matches("snapshot|log_[a-z_0-9-]+")) {
                throw new BadInput(expected.name() + " sent a file that is no replica's");
            }
            Files.copy(
                    zip,
                    file.getName().equals("snapshot")
                            ? dir.snapshot()
                            : dir.segments().resolve(file.getName()));
        }
        StoppedReplica copy = new StoppedReplica(root, seat);
        if (copy.history.snapshotIndex() != expected.snapshotIndex()
                || !copy.history.entries().equals(expected.entries())) {
            throw new IOException("the copy of " + expected.name() + " is not what it announced");
        }
        return copy;
    }

    /**
     * Makes a new directory that holds all of this one's entries in a current snapshot.
     *
     * @param chosen what the original of this directory said of itself
     * @param term the highest of the group, in which the heir's vote is spent
     * @param reader reads an earlier release's snapshot and entries, and writes a current snapshot
     */
    public void succeed(Path root, Seat heir, LogHistory chosen, long term, boolean isLost, StateMachine reader)
            throws IOException {
        DataDir next = new DataDir(root, heir.group, heir.index);
        next.layOut();
        Replica.makePrivate(root);
        if (history.isEarlier()) {
            replay(reader);
            StateMachine.Snapshot state = reader.capture();
            try {
                new SnapshotFile(next.snapshot(), seat.cluster)
                        .write(new Head(history.last(), chosen.lineage()), state::writeTo);
            } finally {
                state.release();
            }
        } else {
            DurableFiles.sync(Files.copy(dir.snapshot(), next.snapshot()));
        }
        next.writeTerm(term, OtherReplicas.id(heir.index).toString());
        if (isLost) {
            next.markLost();
        }
        new Provenance(root).markRunIn(seat.cluster);
    }

    private static SnapshotFile unstamped(Path root) {
        return new SnapshotFile(
                root.resolve("snapshot"),
                ByteBuffer.allocate(Long.BYTES).putLong(FIRST_MAGIC).array());
    }

    /** It covers the random id of the leader that took the command, so no two clusters have the same. */
    private static int checksum(LogEntryProto entry) {
        CRC32C checksum = new CRC32C();
        checksum.update(entry.getStateMachineLogEntry().getClientId().asReadOnlyByteBuffer());
        checksum.update(entry.getStateMachineLogEntry().getLogData().asReadOnlyByteBuffer());
        return (int) checksum.getValue();
    }
}
