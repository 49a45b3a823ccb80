package hearthcast.ledger;

import hearthcast.BadInput;
import hearthcast.cluster.ClusterDir;
import hearthcast.cluster.ClusterSpec;
import hearthcast.cluster.Refounding;
import hearthcast.cluster.Replicas;
import hearthcast.cluster.Server;
import hearthcast.core.ledger.Accounts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Founds ledger replicas anew from a backup. */
public final class Restore {
    private Restore() {}

    /**
     * Nothing is replaced until the backup has been verified. A group that was added after the backup keeps its data, and
     * starts empty if it has none.
     *
     * @param dataDirs the replicas to restore on this host; those that keep their data are removed
     * @return where the earlier data went
     */
    public static List<Path> from(Path backup, ClusterDir cluster, Map<Server, Path> dataDirs) throws IOException {
        List<Integer> groups = Archive.BACKUP.verify(backup);
        if (groups.getLast() >= cluster.spec().ledgerGroups()) {
            throw new BadInput(backup + " holds " + groups.size() + " ledger groups, but the cluster has "
                    + cluster.spec().ledgerGroups());
        }
        Set<Integer> spared = new HashSet<>();
        dataDirs.forEach((replica, dataDir) -> {
            if (!groups.contains(group(replica))
                    && Files.exists(Replicas.dir(dataDir).resolve("snapshot"))) {
                spared.add(group(replica));
            }
        });
        dataDirs.keySet().removeIf(replica -> spared.contains(group(replica)));
        checkStopped(cluster, dataDirs.keySet());
        return Refounding.found(dataDirs, replica -> {
            Accounts accounts = groups.contains(group(replica))
                    ? Archive.BACKUP.read(backup, group(replica), AccountsFormat::read)
                    : new Accounts();
            return new SharedAccounts(accounts.doubted());
        });
    }

    private static void checkStopped(ClusterDir cluster, Iterable<Server> replicas) {
        try (LedgerClient ledger = new LedgerClient(cluster)) {
            for (Server replica : replicas) {
                if (ledger.health(group(replica)).stream().anyMatch(Optional::isPresent)) {
                    throw new BadInput(
                            "ledger group " + group(replica) + " is running; stop all three replicas before restoring");
                }
            }
        }
    }

    private static int group(Server replica) {
        return replica.index() / ClusterSpec.REPLICAS;
    }
}
