package hearthcast.server.ledger;

import hearthcast.BadInput;
import hearthcast.client.cluster.ClusterDir;
import hearthcast.client.cluster.ClusterSpec;
import hearthcast.client.cluster.Server;
import hearthcast.core.ledger.Accounts;
import hearthcast.server.bootstrap.Refounding;
import hearthcast.server.bootstrap.Replicas;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** Founds ledger replicas anew from a backup. */
public final class Restore {
    private Restore() {}

    /** The replicas of groups that were added after the backup and still have data here. Restoring them would only lose it. */
    public static Set<Server> spared(Path backup, Map<Server, Path> dataDirs) {
        List<Integer> saved = Archive.BACKUP.groups(backup);
        Set<Integer> groups = dataDirs.entrySet().stream()
                .filter(replica -> Files.exists(Replicas.dir(replica.getValue()).resolve("snapshot")))
                .map(replica -> group(replica.getKey()))
                .filter(group -> !saved.contains(group))
                .collect(Collectors.toSet());
        return dataDirs.keySet().stream()
                .filter(replica -> groups.contains(group(replica)))
                .collect(Collectors.toSet());
    }

    /**
     * Nothing is replaced until the backup has been verified. A group that it lacks starts empty.
     *
     * @param dataDirs the replicas to restore on this host
     * @return where the earlier data went
     */
    public static List<Path> from(Path backup, ClusterDir cluster, Map<Server, Path> dataDirs) throws IOException {
        List<Integer> groups = Archive.BACKUP.verify(backup);
        if (groups.getLast() >= cluster.spec().ledgerGroups()) {
            throw new BadInput(backup + " holds " + groups.size() + " ledger groups, but the cluster has "
                    + cluster.spec().ledgerGroups());
        }
        checkStopped(cluster, dataDirs.keySet());
        // Only when all are restored here, since replicas must start alike and other hosts may lack the file.
        // Otherwise the file reaches them through the log, when they are reconciled.
        Path latest = new PayoutFiles(cluster).backup();
        boolean isAllHere = dataDirs.size() >= ClusterSpec.REPLICAS;
        List<Integer> paidGroups = isAllHere && Files.exists(latest) ? Archive.BACKUP.verify(latest) : List.of();
        return Refounding.found(dataDirs, replica -> {
            int group = group(replica);
            Accounts accounts =
                    groups.contains(group) ? Archive.BACKUP.read(backup, group, AccountsFormat::read) : new Accounts();
            accounts.doubted(paidGroups.contains(group));
            if (paidGroups.contains(group)) {
                Archive.BACKUP.read(
                        latest,
                        group,
                        later -> AccountsFormat.readIf(
                                later, theirs -> theirs.hasMoreThan(accounts.periods()), chunk -> {
                                    accounts.rememberPaid(chunk);
                                    return true;
                                }));
            }
            return new SharedAccounts(accounts);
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
