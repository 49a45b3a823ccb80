package hearthcast.app.cli;

import hearthcast.BadInput;
import hearthcast.client.cluster.ClusterDir;
import hearthcast.client.cluster.Role;
import hearthcast.client.cluster.Server;
import hearthcast.raft.Replica;
import hearthcast.server.bootstrap.Replicas;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
        name = "recover",
        description = {
            "Lets a waiting ledger or control replica go on without the members that it waits for.",
            "Run it on that replica's host, and only when its log says so: changes that only the others held are lost."
        })
public final class RecoverCommand implements Runnable {
    @Spec
    CommandSpec command;

    @Mixin
    ServerOptions options;

    @Option(names = "--role", required = true, paramLabel = "ROLE", description = "ledger or control.")
    Role role;

    @Override
    public void run() {
        if (!role.isReplicated()) {
            throw new BadInput("--role must be ledger or control; other roles recover by being started");
        }
        ClusterDir cluster = options.cluster.open();
        Server server = cluster.spec().server(role, "", options.index);
        Replica.recover(Replicas.dir(options.dataPath(cluster, server)));
        command.commandLine().getOut().println(server.name() + " may go on; watch it with `hearthcast status`.");
    }
}
