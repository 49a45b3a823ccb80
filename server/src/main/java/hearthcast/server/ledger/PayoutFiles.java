package hearthcast.server.ledger;

import hearthcast.BadInput;
import hearthcast.client.cluster.ClusterDir;
import hearthcast.common.io.DurableFiles;
import hearthcast.common.process.Pause;
import hearthcast.core.ledger.Periods;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Stream;
import org.slf4j.LoggerFactory;

/** The closed periods that a cluster folder holds, one file each. They outlast the ledger's memory and its disks. */
final class PayoutFiles {
    private static final String SUFFIX = ".zip";
    private static final Duration LOCK_PAUSE = Duration.ofMillis(50);

    /** Many times what the close of a full ledger takes. */
    private static final Duration TURN_PATIENCE = Duration.ofMinutes(10);

    interface Work<T> {
        T run() throws IOException;
    }

    private final Path folder;
    private final UUID cluster;

    PayoutFiles(ClusterDir cluster) {
        folder = cluster.payoutsDir();
        this.cluster = cluster.clusterId();
    }

    Path file(String name) {
        return folder.resolve(name + SUFFIX);
    }

    /** A backup from just after the latest close. */
    Path backup() {
        return folder.resolve("latest.backup");
    }

    LatestClose latest() {
        if (Files.exists(backup())) {
            Archive.BACKUP.requireOf(cluster, backup());
        }
        return LatestClose.read(backup());
    }

    LatestClose latestIfSound() {
        try {
            return latest();
        } catch (BadInput damaged) {
            LoggerFactory.getLogger(PayoutFiles.class).warn(damaged.getMessage());
            return LatestClose.none(backup());
        }
    }

    /** Saves the periods of a close that was cut short after its backup. */
    void saveFrom(LatestClose latest) throws IOException {
        PeriodSpans spans = new PeriodSpans(latest.periods());
        for (String name : spans.kept()) {
            if (!has(name) && !spans.holders(name).isEmpty()) {
                save(name, latest.payout(name, spans.holders(name)));
            }
        }
    }

    /** Waits until no other close uses this folder, so that an earlier one's backup never replaces a later one's. */
    <T> T whileLocked(Work<T> work) throws IOException {
        return whileLocked(TURN_PATIENCE, work);
    }

    <T> T whileLocked(Duration patience, Work<T> work) throws IOException {
        // The kernel's lock is the whole process's, and closing any descriptor of the file lets go of it.
        synchronized (PayoutFiles.class) {
            try (FileChannel channel =
                    FileChannel.open(folder.resolve(".lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
                for (long startNs = System.nanoTime(); channel.tryLock() == null; Pause.of(LOCK_PAUSE)) {
                    if (System.nanoTime() - startNs >= patience.toNanos()) {
                        throw new IOException("another `hearthcast ledger close` is still using " + folder
                                + ": let it finish or end it, and run this again");
                    }
                }
                return work.run();
            }
        }
    }

    boolean has(String name) {
        return Files.exists(file(name));
    }

    /** Every period's file, and the backup if there is one. */
    List<Path> all() throws IOException {
        return Stream.concat(
                        names().stream().map(this::file), Stream.of(backup()).filter(Files::exists))
                .toList();
    }

    List<String> names() throws IOException {
        if (!Files.exists(folder)) {
            return List.of();
        }
        try (Stream<Path> files = Files.list(folder)) {
            return files.map(file -> String.valueOf(file.getFileName()))
                    .filter(name -> name.endsWith(SUFFIX) && !name.startsWith("."))
                    .map(name -> name.substring(0, name.length() - SUFFIX.length()))
                    .sorted()
                    .toList();
        }
    }

    /** The saved periods that this group once closed and does not know. */
    List<String> unknownTo(int group, Periods periods) throws IOException {
        return names().stream()
                .filter(name -> !periods.knows(name)
                        && Archive.PAYOUT.groups(file(name)).contains(group))
                .toList();
    }

    /** Empty unless the period's file is here, and tells it. */
    Optional<BalanceStream.Ending> ending(String name, int group) {
        return holds(name, group)
                ? Archive.PAYOUT.read(file(name), group, BalanceStream::readEnding)
                : Optional.empty();
    }

    private boolean holds(String name, int group) {
        return has(name)
                && Archive.PAYOUT.isStamped(cluster, file(name))
                && Archive.PAYOUT.verify(file(name)).contains(group);
    }

    void requireWritable() throws IOException {
        if (!Files.isWritable(DurableFiles.createFolder(folder))) {
            throw new BadInput("closing a period saves it in " + folder + ", which this user may not write to");
        }
    }

    void save(String name, Archive.Source source) throws IOException {
        Archive.PAYOUT.write(file(name), cluster, source);
    }

    void read(String name, Payouts.Pass rows) {
        Archive.PAYOUT.requireOf(cluster, file(name));
        for (int group : Archive.PAYOUT.verify(file(name))) {
            Archive.PAYOUT.read(file(name), group, entry -> {
                BalanceStream.read(entry, rows);
                return group;
            });
        }
    }
}
