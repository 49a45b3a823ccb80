package hearthcast.server.ledger;

import hearthcast.BadInput;
import hearthcast.client.cluster.ClusterDir;
import hearthcast.client.cluster.ClusterSpec;
import hearthcast.client.cluster.Server;
import hearthcast.core.ledger.Accounts;
import hearthcast.core.ledger.Ancestry;
import hearthcast.core.ledger.GroupStanding;
import hearthcast.raft.StoppedReplica;
import hearthcast.server.bootstrap.Refounding;
import hearthcast.server.bootstrap.Replicas;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Founds ledger replicas anew from a backup. */
public final class Restore {
    private static final String ADDED_SINCE =
            "its group is newer than the backup. If all three have lost their data, add --all-lost";
    private static final String HOLDS_MORE =
            " holds credit or periods that the backup lacks. If the other two have lost theirs, start them empty, and"
                    + " `hearthcast recover` one. To go back to the backup all the same, add --accept-loss";

    /** How far a group's accounts have come. */
    private record Extent(Ancestry history, List<String> periods) {
        static Extent of(Accounts accounts) {
            return new Extent(accounts.history(), accounts.periods().names());
        }

        boolean isWithin(Extent other) {
            return history.isWithin(other.history) && other.periods.containsAll(periods);
        }
    }

    private Restore() {}

    /**
     * The replicas that keep their data, each with the reason. A restore would lose what they hold, or outvote the one on another
     * host that has it.
     *
     * @param areAllLost the operator has seen that no host has data of a group which the backup lacks
     * @param acceptsLoss the operator gives up what the replicas hold beyond the backup
     */
    public static Map<Server, String> spared(
            Path backup, ClusterDir cluster, Map<Server, Path> dataDirs, boolean areAllLost, boolean acceptsLoss)
            throws IOException {
        List<Integer> saved = checked(backup, cluster);
        Map<Server, String> spared = new HashMap<>();
        for (List<Server> replicas : dataDirs.keySet().stream()
                .collect(Collectors.groupingBy(Restore::group))
                .values()) {
            int group = group(replicas.getFirst());
            if (!saved.contains(group)) {
                if (replicas.stream().map(dataDirs::get).anyMatch(Replicas::hasData)
                        || (replicas.size() < ClusterSpec.REPLICAS && !areAllLost)) {
                    replicas.forEach(replica -> spared.put(replica, ADDED_SINCE));
                }
            } else if (!acceptsLoss) {
                checkStopped(cluster, replicas);
                Extent restored = Extent.of(restored(group, backup, latest(cluster, dataDirs), _ -> {}));
                for (Server replica : replicas) {
                    if (!spared.containsKey(replica) && holdsMore(cluster, replica, dataDirs, restored)) {
                        replicas.forEach(each -> spared.put(each, replica.name() + HOLDS_MORE));
                    }
                }
            }
        }
        return spared;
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
        checked(backup, cluster);
        checkStopped(cluster, dataDirs.keySet());
        LatestClose latest = latest(cluster, dataDirs);
        Set<String> remarks = new LinkedHashSet<>();
        List<Path> earlier = Refounding.found(
                cluster.clusterId(),
                dataDirs,
                replica -> new SharedAccounts(restored(group(replica), backup, latest, remarks::add)));
        remarks.forEach(report);
        return earlier;
    }

    /** Returns its groups. */
    private static List<Integer> checked(Path backup, ClusterDir cluster) {
        List<Integer> groups = Archive.BACKUP.verify(backup);
        Archive.BACKUP.requireOf(cluster.clusterId(), backup);
        if (groups.getLast() >= cluster.spec().ledgerGroups()) {
            throw new BadInput(backup + " holds " + groups.size() + " ledger groups, but the cluster has "
                    + cluster.spec().ledgerGroups());
        }
        return groups;
    }

    /**
     * Only when all are restored here, since replicas must start alike and other hosts may lack the file. Otherwise it reaches
     * them through the log, when they are reconciled.
     */
    private static LatestClose latest(ClusterDir cluster, Map<Server, Path> dataDirs) {
        PayoutFiles files = new PayoutFiles(cluster);
        return dataDirs.size() >= ClusterSpec.REPLICAS ? files.latest() : LatestClose.none(files.backup());
    }

    /** A folder that no replica could start from holds nothing. */
    private static boolean holdsMore(ClusterDir cluster, Server replica, Map<Server, Path> dataDirs, Extent restored)
            throws IOException {
        StoppedReplica disk;
        try {
            disk = new StoppedReplica(
                    Replicas.dir(Objects.requireNonNull(dataDirs.get(replica))),
                    new StoppedReplica.Seat(
                            cluster.clusterId(),
                            Replicas.group(replica),
                            replica.index() % ClusterSpec.REPLICAS,
                            replica.name()));
        } catch (BadInput anothers) {
            return false;
        }
        if (disk.history().isEarlier() || disk.history().snapshotIndex() < 0) {
            return false;
        }
        SharedAccounts held = new SharedAccounts(new Accounts());
        disk.replay(held);
        return !held.with(Extent::of).isWithin(restored);
    }

    static Accounts restored(int group, Path backup, LatestClose latest, Consumer<String> report) {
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
