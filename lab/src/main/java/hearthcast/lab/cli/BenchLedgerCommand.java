package hearthcast.lab.cli;

import static hearthcast.daemon.cli.Options.requireWithin;

import hearthcast.client.cluster.ClusterDir;
import hearthcast.lab.bench.ledger.LedgerBench;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
        name = "ledger",
        showDefaultValues = true,
        description = {
            "Finds the most receipts a second that three replicas credit with p99 within 100 ms, through a snapshot.",
            "Checks every answer and balance, and exits with 1 if any is wrong."
        })
final class BenchLedgerCommand implements Callable<Integer> {
    private static final int LEAST_BOXES = 1_000;
    private static final int MOST_BOXES = 200_000_000;
    private static final int MOST_THREADS = 64;

    @Spec
    CommandSpec command;

    @Option(names = "--rate", paramLabel = "R", description = "Hold this many receipts a second instead of searching.")
    @Nullable
    Long rate;

    @Option(names = "--boxes", paramLabel = "N", description = "The size of the fleet.")
    int boxes = 14_000_000;

    @Option(names = "--seconds", paramLabel = "S", description = "How long each rate is held.")
    int seconds = 60;

    @Option(names = "--threads", paramLabel = "N", description = "Threads that generate load.")
    int threads = Math.clamp(Runtime.getRuntime().availableProcessors() / 3, 1, 10);

    @Option(names = "--dir", paramLabel = "DIR", description = "A folder on the disk to measure; left as it was.")
    Path dir = Path.of(System.getProperty("java.io.tmpdir"));

    @Option(
            names = "--cluster",
            paramLabel = "DIR",
            description = "Load this running cluster, in which no real box has earned, instead of a new one.")
    @Nullable
    Path cluster;

    @Override
    public Integer call() {
        requireWithin("--boxes", boxes, LEAST_BOXES, MOST_BOXES);
        requireWithin("--seconds", seconds, 1, Integer.MAX_VALUE);
        requireWithin("--threads", threads, 1, MOST_THREADS);
        requireWithin("--rate", rate, 1, Integer.MAX_VALUE);
        LedgerBench.Settings settings = new LedgerBench.Settings(boxes, Duration.ofSeconds(seconds), threads, rate);
        return BenchCommand.run(
                command,
                dir,
                progress -> cluster == null
                        ? LedgerBench.onNewCluster(dir, settings, progress)
                        : LedgerBench.on(ClusterDir.open(cluster), settings, progress));
    }
}
