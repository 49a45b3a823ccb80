package hearthcast.cli;

import hearthcast.BadInput;
import hearthcast.cluster.ClusterDir;
import hearthcast.cluster.Role;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Spec;

/** Runs one replica of a role whose command also has subcommands. */
abstract class ReplicaCommand implements Callable<Integer> {
    private static final List<String> NEEDED_TO_RUN = List.of("--cluster", "--index");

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
        List<InetSocketAddress> peers = options.raftPeers();
        serve(cluster, options.index, options.dataDir(cluster, cluster.spec().server(role, "", options.index)), peers);
        return 0;
    }
}
