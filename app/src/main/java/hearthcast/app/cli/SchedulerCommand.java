package hearthcast.app.cli;

import hearthcast.client.cluster.ClusterDir;
import hearthcast.client.cluster.Role;
import hearthcast.client.cluster.Server;
import hearthcast.common.cli.Signals;
import hearthcast.server.scheduler.SchedulerProcess;
import hearthcast.server.scheduler.Wiring;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "scheduler", description = "Runs one of a region's schedulers, which introduce viewers to boxes.")
public final class SchedulerCommand implements Callable<Integer> {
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
