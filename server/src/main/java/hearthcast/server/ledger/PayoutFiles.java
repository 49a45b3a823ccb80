package hearthcast.server.ledger;

import hearthcast.BadInput;
import hearthcast.client.cluster.ClusterDir;
import hearthcast.common.io.DurableFiles;
import hearthcast.core.ledger.Earned;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** The closed periods that a cluster folder holds, one file each. They outlast the ledger's memory and its disks. */
final class PayoutFiles {
    private static final String SUFFIX = ".zip";

    private final Path folder;

    PayoutFiles(ClusterDir cluster) {
        folder = cluster.payoutsDir();
    }

    Path file(String name) {
        return folder.resolve(name + SUFFIX);
    }

    /** A backup from just after the latest close. */
    Path backup() {
        return folder.resolve("latest.backup");
    }

    /** Reads the whole of it, to be sure that it is sound. */
    boolean hasBackupOf(int group) {
        return Files.exists(backup()) && Archive.BACKUP.verify(backup()).contains(group);
    }

    boolean has(String name) {
        return Files.exists(file(name));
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

    boolean covers(String name, int group) {
        return Archive.PAYOUT.groups(file(name)).contains(group);
    }

    void requireWritable() throws IOException {
        if (!Files.isWritable(DurableFiles.createFolder(folder))) {
            throw new BadInput("closing a period saves it in " + folder + ", which this user may not write to");
        }
    }

    void save(String name, Archive.Source source) throws IOException {
        Archive.PAYOUT.write(file(name), source);
    }

    void read(String name, Consumer<Earned> rows) {
        for (int group : Archive.PAYOUT.verify(file(name))) {
            Archive.PAYOUT.read(file(name), group, entry -> {
                BalanceStream.read(entry, rows);
                return group;
            });
        }
    }
}
