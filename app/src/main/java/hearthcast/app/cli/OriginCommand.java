package hearthcast.app.cli;

import hearthcast.client.cluster.ClusterDir;
import hearthcast.client.cluster.Role;
import hearthcast.client.cluster.Server;
import hearthcast.common.cli.Signals;
import hearthcast.daemon.cli.Options;
import hearthcast.origin.host.OriginProcess;
import hearthcast.publisher.ondemand.InPlaceFiles;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "origin", description = "Runs an origin, which stores published titles and serves them under the cap.")
public final class OriginCommand implements Callable<Integer> {
    private static final int MOST_CACHE_GB = 1_000_000;

    @Mixin
    ServerOptions options;

    @Option(
            names = "--cache-gb",
            paramLabel = "GB",
            description = "Disk for segments of titles that were published --in-place. Default: ${DEFAULT-VALUE}.")
    BigDecimal cacheGb = BigDecimal.valueOf(OriginProcess.DEFAULT_CACHE_GB);

    @Override
    public Integer call() throws IOException, InterruptedException {
        Options.requireWithin("--cache-gb", cacheGb, 0, MOST_CACHE_GB);
        long cacheBytes = cacheGb.movePointRight(9).longValue();
        ClusterDir cluster = options.cluster.open();
        Server me = cluster.spec().server(Role.ORIGIN, "", options.index);
        return Signals.runUntilSignalled(
                OriginProcess.start(
                        cluster,
                        me,
                        options.dataDir(cluster, me),
                        cacheBytes,
                        InPlaceFiles::list,
                        OriginProcess.Hooks.NONE)::close);
    }
}
