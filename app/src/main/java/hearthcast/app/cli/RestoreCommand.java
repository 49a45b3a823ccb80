package hearthcast.app.cli;

import hearthcast.BadInput;
import hearthcast.client.cluster.ClusterDir;
import hearthcast.client.cluster.Role;
import hearthcast.client.cluster.Server;
import hearthcast.server.control.ControlBackup;
import hearthcast.server.ledger.Restore;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Puts the replicas of a stopped group back as they were at a backup. */
abstract class RestoreCommand implements Runnable {
    private static final String HOW =
            "Restore all three replicas of a group before starting any. Their present data is moved aside.";

    @Spec
    CommandSpec command;

    @Mixin
    ClusterOption cluster;

    @Parameters(paramLabel = "FILE", description = "Made by `backup`.")
    Path file;

    @Option(names = "--index", paramLabel = "I", description = "Only this replica. Default: all, on this host.")
    @Nullable
    Integer index;

    @Option(
            names = "--data",
            paramLabel = "DIR",
            description = "With --index: the replica's data, if it was given one.")
    @Nullable
    Path data;

    private final Role role;

    RestoreCommand(Role role) {
        this.role = role;
    }

    /** Returns where the earlier data went. */
    abstract List<Path> restore(ClusterDir opened, Map<Server, Path> dataDirs) throws IOException;

    /** The replicas that keep their data, each with the reason. */
    Map<Server, String> spared(ClusterDir opened, Map<Server, Path> dataDirs) throws IOException {
        return Map.of();
    }

    @Override
    public final void run() {
        if (data != null && index == null) {
            throw new BadInput("--data needs --index");
        }
        ClusterDir opened = cluster.open();
        List<Server> replicas = index == null
                ? opened.spec().servers().stream()
                        .filter(server -> server.role() == role)
                        .toList()
                : List.of(opened.spec().server(role, "", index));
        Map<Server, Path> dataDirs = new LinkedHashMap<>();
        replicas.forEach(replica -> dataDirs.put(replica, data == null ? opened.dataDir(replica) : data));
        PrintWriter out = command.commandLine().getOut();
        Map<Server, String> spared;
        try {
            spared = spared(opened, dataDirs);
            dataDirs.keySet().removeAll(spared.keySet());
            restore(opened, dataDirs).forEach(earlier -> out.println("Kept the earlier data in " + earlier));
        } catch (IOException e) {
            throw new BadInput("cannot restore " + file + ": " + e, e);
        }
        replicas.forEach(replica -> out.println(
                dataDirs.containsKey(replica)
                        ? "Restored " + replica.name()
                        : "Left " + replica.name() + " as it is: " + spared.get(replica)));
        out.println(
                dataDirs.isEmpty()
                        ? "Nothing was restored."
                        : "This is in force on no server yet. Start the replicas; `hearthcast status` passes once it is.");
    }

    @Command(
            name = "restore",
            description = {
                "Puts a stopped ledger back as it was at a backup, or at a later close that payouts/ holds. Credit given since is lost.",
                "A group that was added since, or still holds later credit, keeps its data.",
                HOW
            })
    static final class OfLedger extends RestoreCommand {
        /**
         * Starts a group that the backup lacks. Off, since one host cannot see whether another still has the group's
         * credit. Turn it on once you have looked at all three. It lifts a refusal, and no gain was measured. See
         * journal/bugs/restore_strands_newer_group.md.
         */
        @Option(
                names = "--all-lost",
                description =
                        "With --index: all three replicas of a group that the backup lacks have lost their data, so it starts empty.")
        boolean areAllLost;

        /**
         * Rolls back replicas that hold more than the backup. Off, since boxes have forgotten that credit, and are never paid
         * for it. Turn it on if the later data is itself the fault. It lifts a refusal, and no gain was measured. See
         * journal/bugs/restore_rolls_back_sound_group.md.
         */
        @Option(
                names = "--accept-loss",
                description = "Also replace replicas that hold later credit, and give that up.")
        boolean acceptsLoss;

        OfLedger() {
            super(Role.LEDGER);
        }

        @Override
        Map<Server, String> spared(ClusterDir opened, Map<Server, Path> dataDirs) throws IOException {
            return Restore.spared(file, opened, dataDirs, areAllLost, acceptsLoss);
        }

        @Override
        List<Path> restore(ClusterDir opened, Map<Server, Path> dataDirs) throws IOException {
            return Restore.from(file, opened, dataDirs, command.commandLine().getOut()::println);
        }
    }

    @Command(
            name = "restore",
            description = {
                "Puts a stopped control's catalogue back as it was at a backup. Once started, it takes settings and keys from the other servers.",
                HOW
            })
    static final class OfControl extends RestoreCommand {
        OfControl() {
            super(Role.CONTROL);
        }

        @Override
        List<Path> restore(ClusterDir opened, Map<Server, Path> dataDirs) throws IOException {
            return ControlBackup.restore(file, opened, dataDirs);
        }
    }
}
