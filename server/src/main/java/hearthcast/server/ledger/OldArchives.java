package hearthcast.server.ledger;

import hearthcast.BadInput;
import hearthcast.client.cluster.ClusterDir;
import hearthcast.common.io.Draft;
import hearthcast.raft.StateMachine;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Converts the backups and payouts of earlier releases in place, for {@code migrate}. Each original is kept beside its file. */
public record OldArchives(ClusterDir cluster, String keptSuffix, boolean acceptsReplays, Consumer<String> report) {
    /** What lies in the cluster's own folder is the cluster's. A file that cannot be converted holds up no other. */
    public void convertPayouts(Consumer<BadInput> onRefusal) throws IOException {
        if (!Files.isDirectory(cluster.payoutsDir())) {
            return;
        }
        PayoutFiles files = new PayoutFiles(cluster);
        var _ = files.whileLocked(() -> {
            for (Path file : files.all()) {
                try {
                    var _ = convert(file.equals(files.backup()) ? Archive.BACKUP : Archive.PAYOUT, file);
                } catch (BadInput refusal) {
                    onRefusal.accept(refusal);
                }
            }
            return files;
        });
    }

    /** One that names no cluster is converted only if the operator vouches that it is this one's. */
    public void convertBackup(Path file, boolean isVouchedFor) throws IOException {
        Archive kind = Archive.kindOf(file);
        if (!kind.isStamped(cluster.clusterId(), file) && !isVouchedFor) {
            throw new BadInput(file + " names no cluster, and another's would credit the wrong boxes; if you know that"
                    + " it is this one's, add --cluster-id with the value of \"cluster\" in " + cluster.joinFile());
        }
        if (!convert(kind, file)) {
            report.accept(file + " needs no migration.");
        }
    }

    private boolean convert(Archive kind, Path file) throws IOException {
        boolean isEarlier = kind == Archive.BACKUP && Archive.isEarlier(file);
        if (kind.isStamped(cluster.clusterId(), file) && !isEarlier) {
            return false;
        }
        List<Integer> groups = kind.verify(file);
        Path original = file.resolveSibling(file.getFileName() + keptSuffix);
        kind.write(file, cluster.clusterId(), scratch -> {
            SortedMap<Integer, Path> parts = new TreeMap<>();
            for (int group : groups) {
                Path part = scratch.resolve("group-" + group);
                parts.put(group, part);
                if (isEarlier) {
                    OldLedger reader = new OldLedger(file.toString(), true, acceptsReplays);
                    write(kind.read(file, group, entry -> read(reader, entry)), part);
                } else {
                    kind.read(file, group, entry -> Files.copy(entry, part));
                }
            }
            try (Draft draft = Draft.ownerOnly(original);
                    OutputStream out = Files.newOutputStream(draft.path())) {
                Files.copy(file, out);
                draft.commit();
            }
            return parts;
        });
        report.accept("Converted " + file + ", and kept the original as " + original.getFileName() + ".");
        return true;
    }

    private static StateMachine.Snapshot read(OldLedger reader, InputStream entry) throws IOException {
        reader.restore(entry);
        return reader.capture();
    }

    private static void write(StateMachine.Snapshot accounts, Path file) throws IOException {
        try (OutputStream out = new BufferedOutputStream(Files.newOutputStream(file))) {
            accounts.writeTo(out);
        }
    }
}
