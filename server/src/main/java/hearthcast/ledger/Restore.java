package hearthcast.ledger;

import hearthcast.BadInput;
import hearthcast.cluster.ClusterDir;
import hearthcast.cluster.ClusterSpec;
import hearthcast.cluster.Refounding;
import hearthcast.cluster.Server;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Founds ledger replicas anew from a backup. */
public final class Restore {
    private Restore() {}

    /**
     * Nothing is replaced until the backup has been verified.
     *
     * @param dataDirs the replicas to restore on this host
     * @return where the earlier data went
     */
    public static List<Path> from(Path backup, ClusterDir cluster, Map<Server, Path> dataDirs) throws IOException {
        Backup.verify(backup, cluster.spec().ledgerGroups());
        checkStopped(cluster, dataDirs.keySet());
        return Refounding.found(dataDirs, replica -> new SharedAccounts(Backup.read(backup, group(replica))));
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
