package hearthcast.app.cli;

import hearthcast.BadInput;
import hearthcast.client.cluster.ClusterDir;
import hearthcast.client.cluster.ClusterSpec;
import hearthcast.client.cluster.Role;
import hearthcast.client.cluster.Server;
import hearthcast.common.io.DurableFiles;
import hearthcast.server.bootstrap.Replicas;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

@Command(
        name = "found",
        description = {
            "Gives a stopped replica empty accounts, on your word that its group has never run.",
            "A group needs it if it is added after control has been restored. Found all three before starting any."
        })
final class FoundCommand implements Callable<Integer> {
    @Spec
    CommandSpec command;

    @Mixin
    ServerOptions options;

    @Override
    public Integer call() throws IOException {
        ClusterDir cluster = options.cluster.open();
        Server replica = cluster.spec().server(Role.LEDGER, "", options.index);
        if (replica.index() < ClusterSpec.REPLICAS) {
            throw new BadInput("`hearthcast init` founded the first ledger group; restore a backup of it");
        }
        if (Replicas.isAnyRunning(cluster, Replicas.members(cluster.spec(), replica))) {
            throw new BadInput("the group of " + replica.name() + " is running; stop all three replicas first");
        }
        Path data = options.dataDir(cluster, replica);
        if (!Replicas.createAdded(cluster, replica, data)) {
            throw new BadInput(data + " holds a replica's data already");
        }
        DurableFiles.write(Replicas.wordOfFounding(data), new byte[0]);
        command.commandLine().getOut().println("Founded " + replica.name() + " in " + data + ".");
        return 0;
    }
}
