package hearthcast.server.migrate;

import hearthcast.BadInput;
import hearthcast.client.cluster.ClusterDir;
import hearthcast.client.cluster.ClusterSpec;
import hearthcast.client.cluster.Role;
import hearthcast.client.cluster.Server;
import hearthcast.common.process.Resources;
import hearthcast.raft.LogHistory;
import hearthcast.raft.StateMachine;
import hearthcast.raft.StoppedReplica;
import hearthcast.server.bootstrap.Replicas;
import hearthcast.server.control.OldControlLog;
import hearthcast.server.ledger.OldArchives;
import hearthcast.server.ledger.OldLedger;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Gives each replica of a stopped group the same current snapshot, made from the log that {@link LogHistory#chosenOf ends furthest}.
 * Each keeps the group's lineage and term, so to Raft they are three replicas that have just taken a snapshot.
 *
 * @param acceptsReplays see {@link OldLedger#capture}
 */
public record Migration(ClusterDir cluster, boolean acceptsReplays, Consumer<String> report) {
    /** Ends the name of what has been replaced. */
    public static final String KEPT = ".before-migration";

    /** Gets at a replica's data by its place in the group, here or on another host. */
    private interface Reach {
        StoppedReplica of(int place) throws IOException;
    }

    /** Migrates the groups whose data are in the cluster's folder. Returns whether there was anything to do. */
    public boolean ofFolder() throws IOException {
        Set<List<Server>> groups = new LinkedHashSet<>();
        for (Server server : cluster.spec().servers()) {
            if (server.role().isReplicated() && ReplicaFolder.isPending(cluster.dataDir(server))) {
                groups.add(Replicas.members(cluster.spec(), server));
            }
        }
        for (List<Server> group : List.copyOf(groups)) {
            if (runsElsewhere(group)) {
                groups.remove(group);
            }
        }
        try (Resources open = new Resources()) {
            // All are made before any is moved in, so that after a refusal the earlier release can still run them all.
            List<ReplicaFolder> prepared = new ArrayList<>();
            for (List<Server> group : groups) {
                prepared.addAll(prepare(group, open));
            }
            for (ReplicaFolder folder : prepared) {
                commit(folder);
            }
        }
        return !groups.isEmpty();
    }

    /** Migrates one replica, while the same runs for the other two of its group, wherever they are. */
    public void ofReplica(Server me, Path dataDir, Duration patience) throws IOException {
        if (!Files.isDirectory(dataDir)) {
            throw new BadInput(dataDir + " is no folder; give --data, or if its disk is lost, make it an empty one");
        }
        try (ReplicaFolder folder = new ReplicaFolder(cluster, me, dataDir)) {
            Path allDone = folder.kept().resolve(ReplicaFolder.ALL_DONE);
            try (Meeting meeting = new Meeting(cluster, me, folder, patience, report)) {
                // One that is done shows itself all the same, to a host that was interrupted and has not seen that.
                if ((Files.exists(allDone) && !folder.history().isEarlier())
                        || (isCurrent(folder.history()) && !Files.exists(folder.kept()))) {
                    report.accept(me.name() + " needs no migration.");
                    return;
                }
                if (folder.history().isEarlier()) {
                    meeting.withAll(histories -> prepare(folder, me, histories, meeting::fetch));
                    commit(folder);
                } else if (folder.history().entries().isEmpty()) {
                    report.accept(me.name() + " has no data in " + dataDir + ", and will refill from the other two.");
                }
                meeting.awaitMigrated();
                if (Files.exists(folder.kept())) {
                    Files.write(allDone, new byte[0]);
                }
                report.accept("All three replicas of " + Replicas.group(me) + " are ready to start.");
            }
        }
    }

    public OldArchives archives() {
        return new OldArchives(cluster, KEPT, acceptsReplays, report);
    }

    /** Its folders here that are not migrated are then only what {@code init} made, to be copied to the hosts. */
    private boolean runsElsewhere(List<Server> group) throws IOException {
        if (!Replicas.isAnyRunning(cluster, group)) {
            return false;
        }
        for (Server replica : group) {
            Path dir = Replicas.dir(cluster.dataDir(replica));
            if (ReplicaFolder.isPending(cluster.dataDir(replica))
                    && new StoppedReplica(dir, ReplicaFolder.seatOf(cluster, replica))
                            .history()
                            .hasRun()) {
                throw new BadInput(
                        "a replica of " + Replicas.group(replica) + " is running; stop all three before migrating");
            }
        }
        return true;
    }

    private static boolean isCurrent(LogHistory history) {
        return !history.isEarlier() && !history.entries().isEmpty();
    }

    private List<ReplicaFolder> prepare(List<Server> group, Resources open) throws IOException {
        String name = Replicas.group(group.getFirst());
        List<ReplicaFolder> folders = new ArrayList<>();
        for (Server server : group) {
            folders.add(open.add(new ReplicaFolder(cluster, server, cluster.dataDir(server))));
        }
        List<LogHistory> histories =
                folders.stream().map(ReplicaFolder::history).toList();
        // The other two may be on other hosts, with further logs.
        if (histories.stream().filter(LogHistory::hasRun).count() == 1
                && histories.stream().noneMatch(Migration::isCurrent)) {
            throw new BadInput(
                    "only one replica of " + name + " has run in " + cluster.path()
                            + "; run `hearthcast migrate` with --role and --index for each of the three, on its host, at the same time");
        }
        List<ReplicaFolder> earlier =
                folders.stream().filter(folder -> folder.history().isEarlier()).toList();
        for (ReplicaFolder folder : earlier) {
            prepare(
                    folder,
                    group.getFirst(),
                    histories,
                    place -> folders.get(place).content());
        }
        return earlier;
    }

    private void prepare(ReplicaFolder folder, Server member, List<LogHistory> histories, Reach reach)
            throws IOException {
        checkNoneIsBlank(histories);
        Optional<LogHistory> chosen = LogHistory.chosenOf(histories);
        if (chosen.isEmpty()) {
            folder.prepareEmpty();
            return;
        }
        StoppedReplica source =
                folder.history().equals(chosen.get()) ? folder.content() : reach.of(histories.indexOf(chosen.get()));
        StateMachine reader = member.role() == Role.CONTROL
                ? new OldControlLog()
                : new OldLedger("ledger group " + member.index() / ClusterSpec.REPLICAS, false, acceptsReplays);
        long term = histories.stream().mapToLong(LogHistory::term).max().orElseThrow();
        folder.prepare(source, chosen.get(), term, reader);
    }

    /**
     * Each host's copy of the cluster's folder may hold data as {@code init} left it, which a forgotten {@code --data} would pass
     * off as the replica's. The last that has run would then be taken for the furthest.
     */
    private static void checkNoneIsBlank(List<LogHistory> histories) {
        if (histories.stream().anyMatch(LogHistory::hasRun)
                && histories.stream().noneMatch(Migration::isCurrent)) {
            for (LogHistory each : histories) {
                if (!each.entries().isEmpty() && !each.hasRun() && !each.namesCluster()) {
                    throw new BadInput(each.name() + " has never run on the data given for it; run `migrate` on its"
                            + " host with --role, --index and --data, or if its disk is lost, move that replica/ away");
                }
            }
        }
    }

    private void commit(ReplicaFolder folder) throws IOException {
        folder.commit();
        LogHistory now = folder.history();
        report.accept("Migrated %s (%s), and kept its earlier data in %s."
                .formatted(
                        now.name(),
                        now.entries().isEmpty() ? "it holds nothing" : "as of entry " + now.lastIndex(),
                        folder.kept()));
    }
}
