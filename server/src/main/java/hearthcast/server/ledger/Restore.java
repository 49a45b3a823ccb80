package hearthcast.server.ledger;

import hearthcast.BadInput;
import hearthcast.client.cluster.ClusterDir;
import hearthcast.client.cluster.ClusterSpec;
import hearthcast.client.cluster.Server;
import hearthcast.core.ledger.Accounts;
import hearthcast.core.ledger.GroupStanding;
import hearthcast.server.bootstrap.Refounding;
import hearthcast.server.bootstrap.Replicas;
import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Founds ledger replicas anew from a backup. */
public final class Restore {
    private Restore() {}

    /**
     * The replicas of groups that were added after the backup, unless all three are seen to have no data. Restoring one would
     * only lose it, or outvote the one on another host that has it.
     */
    public static Set<Server> spared(Path backup, Map<Server, Path> dataDirs, boolean areAllLost) {
        List<Integer> saved = Archive.BACKUP.groups(backup);
        Map<Integer, Long> empty = dataDirs.entrySet().stream()
                .filter(replica -> !Replicas.hasData(replica.getValue()))
                .collect(Collectors.groupingBy(replica -> group(replica.getKey()), Collectors.counting()));
        long needed = areAllLost ? Math.min(dataDirs.size(), ClusterSpec.REPLICAS) : ClusterSpec.REPLICAS;
        return dataDirs.keySet().stream()
                .filter(replica -> !saved.contains(group(replica)) && empty.getOrDefault(group(replica), 0L) < needed)
                .collect(Collectors.toSet());
    }

    /**
     * Nothing is replaced until the backup has been verified. A group that it lacks starts empty. If the latest close in
     * the cluster folder came after the backup, its accounts take the place of the backup's, so that no credit that it paid is dropped.
     *
     * @param dataDirs the replicas to restore on this host
     * @return where the earlier data went
     */
    public static List<Path> from(Path backup, ClusterDir cluster, Map<Server, Path> dataDirs, Consumer<String> report)
            throws IOException {
        List<Integer> groups = Archive.BACKUP.verify(backup);
        Archive.BACKUP.requireOf(cluster.clusterId(), backup);
        if (groups.getLast() >= cluster.spec().ledgerGroups()) {
            throw new BadInput(backup + " holds " + groups.size() + " ledger groups, but the cluster has "
                    + cluster.spec().ledgerGroups());
        }
        checkStopped(cluster, dataDirs.keySet());
        // Only when all are restored here, since replicas must start alike and other hosts may lack the file.
        // Otherwise the file reaches them through the log, when they are reconciled.
        PayoutFiles files = new PayoutFiles(cluster);
        LatestClose latest =
                dataDirs.size() >= ClusterSpec.REPLICAS ? files.latest() : LatestClose.none(files.backup());
        Set<String> remarks = new LinkedHashSet<>();
        List<Path> earlier = Refounding.found(
                cluster.clusterId(),
                dataDirs,
                replica -> new SharedAccounts(restored(group(replica), backup, latest, remarks::add)));
        remarks.forEach(report);
        return earlier;
    }

    private static Accounts restored(int group, Path backup, LatestClose latest, Consumer<String> report) {
        return unlessOvertaken(group, backup, latest, report).orElseGet(() -> {
            report.accept("Ledger group " + group + " goes on from " + latest.file()
                    + ", which has all of the backup's credit and the periods closed since.");
            return Archive.BACKUP
                    .read(latest.file(), group, AccountsFormat::read)
                    .doubted(true, true);
        });
    }

    /** Empty if the latest close holds all that the backup does, and more. */
    private static Optional<Accounts> unlessOvertaken(
            int group, Path backup, LatestClose latest, Consumer<String> report) {
        boolean isSaved = Archive.BACKUP.groups(backup).contains(group);
        Accounts accounts = isSaved ? Archive.BACKUP.read(backup, group, AccountsFormat::read) : new Accounts();
        GroupStanding ours = accounts.doubted(latest.has(group), false).standing();
        if (!latest.isNewsTo(group, ours)) {
            if (!isSaved) {
                report.accept("Ledger group " + group + " starts empty: the backup does not have it.");
            }
            return Optional.of(accounts);
        }
        if (!latest.continues(group, ours)) {
            throw new BadInput(backup + " is a backup that " + Reconciliation.otherHistory(latest) + ": restore "
                    + latest.file() + " instead");
        }
        return accounts.history().isWithin(latest.history(group)) ? Optional.empty() : Optional.of(accounts);
    }

    private static void checkStopped(ClusterDir cluster, Iterable<Server> replicas) {
        for (Server replica : replicas) {
            if (Replicas.isAnyRunning(cluster, cluster.spec().ledgerGroup(group(replica)))) {
                throw new BadInput(
                        "ledger group " + group(replica) + " is running; stop all three replicas before restoring");
            }
        }
    }

    private static int group(Server replica) {
        return replica.index() / ClusterSpec.REPLICAS;
    }
}
