package hearthcast.cli;

import hearthcast.cluster.ClusterDir;
import hearthcast.cluster.Role;
import hearthcast.cluster.Server;
import hearthcast.role.SchedulerProcess;
import hearthcast.role.Wiring;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "scheduler", description = "Runs one of a region's schedulers, which introduce viewers to boxes.")
final class SchedulerCommand implements Callable<Integer> {
    @Mixin
    ServerOptions options;

    @Option(names = "--region", required = true, paramLabel = "NAME", description = "Its region in cluster.toml.")
    String region;

    @Override
    public Integer call() throws IOException, InterruptedException {
        ClusterDir cluster = options.cluster.open();
        Server me = cluster.spec().server(Role.SCHEDULER, region, options.index);
        return Signals.runUntilSignalled(
                SchedulerProcess.start(cluster, me, options.dataDir(cluster, me), Wiring.DIRECT)::close);
    }
}
