package hearthcast.app.cli;

import hearthcast.BadInput;
import hearthcast.client.cluster.ClusterDir;
import hearthcast.client.cluster.ClusterSpec;
import hearthcast.client.cluster.Hosts;
import hearthcast.client.cluster.Role;
import hearthcast.daemon.cli.Options;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Runs one replica of a role whose command also has subcommands. */
abstract class ReplicaCommand implements Callable<Integer> {
    private static final List<String> NEEDED_TO_RUN = List.of("--cluster", "--index");

    @Option(
            names = "--raft-peers",
            split = ",",
            paramLabel = "HOST:PORT",
            description = "Where to dial the group's three replicas, if not as in cluster.toml.")
    List<String> raftPeers = new ArrayList<>();

    private final ServerOptions options = new ServerOptions();
    private final Role role;

    private CommandSpec command = CommandSpec.create();

    ReplicaCommand(Role role) {
        this.role = role;
    }

    /** Returns only if the replica stops for good. */
    abstract void serve(ClusterDir cluster, int index, Path data, List<InetSocketAddress> peers) throws IOException;

    /** As a mixin, picocli would demand the server's options before a subcommand too. */
    @Spec
    void addServerOptions(CommandSpec spec) {
        command = spec;
        for (OptionSpec option : CommandSpec.forAnnotatedObject(options).options()) {
            spec.addOption(option.toBuilder().required(false).build());
        }
    }

    @Override
    public final Integer call() throws IOException {
        if (!NEEDED_TO_RUN.stream().allMatch(command.commandLine().getParseResult()::hasMatchedOption)) {
            throw new BadInput(
                    role.label() + " needs --cluster DIR --index I, or a command such as backup; see --help");
        }
        ClusterDir cluster = options.cluster.open();
        List<InetSocketAddress> peers = raftPeers();
        serve(cluster, options.index, options.dataDir(cluster, cluster.spec().server(role, "", options.index)), peers);
        return 0;
    }

    /** Empty unless given. */
    private List<InetSocketAddress> raftPeers() {
        if (!raftPeers.isEmpty() && raftPeers.size() != ClusterSpec.REPLICAS) {
            throw new BadInput("--raft-peers takes " + ClusterSpec.REPLICAS + " addresses, not " + raftPeers.size());
        }
        return raftPeers.stream()
                .map(peer -> Options.parse("--raft-peers", peer, Hosts::parse))
                .toList();
    }
}
