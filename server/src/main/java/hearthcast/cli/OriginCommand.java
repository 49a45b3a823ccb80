package hearthcast.cli;

import hearthcast.cluster.ClusterDir;
import hearthcast.cluster.Role;
import hearthcast.cluster.Server;
import hearthcast.origin.OriginProcess;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "origin", description = "Runs an origin, which stores published titles and serves them under the cap.")
final class OriginCommand implements Callable<Integer> {
    @Mixin
    ServerOptions options;

    @Override
    public Integer call() throws IOException, InterruptedException {
        ClusterDir cluster = options.cluster.open();
        Server me = cluster.spec().server(Role.ORIGIN, "", options.index);
        return Signals.runUntilSignalled(
                OriginProcess.start(cluster, me, options.dataDir(cluster, me), OriginProcess.Hooks.NONE)::close);
    }
}
