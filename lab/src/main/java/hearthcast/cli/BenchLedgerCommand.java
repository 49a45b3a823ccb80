package hearthcast.cli;

import static hearthcast.cli.BenchCommand.checkRange;

import hearthcast.BadInput;
import hearthcast.cluster.ClusterDir;
import hearthcast.cluster.Json;
import hearthcast.harness.bench.ledger.LedgerBench;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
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
            description = "Load this running cluster instead of a new one. Its synthetic accounts stay for good.")
    @Nullable
    Path cluster;

    @Override
    public Integer call() {
        checkRange("--boxes", boxes, LEAST_BOXES, MOST_BOXES);
        checkRange("--seconds", seconds, 1, Integer.MAX_VALUE);
        checkRange("--threads", threads, 1, MOST_THREADS);
        checkRange("--rate", Objects.requireNonNullElse(rate, 1L), 1, Integer.MAX_VALUE);
        if (!Files.isDirectory(dir)) {
            throw new BadInput("--dir " + dir + " is not a folder");
        }
        LedgerBench.Settings settings = new LedgerBench.Settings(boxes, Duration.ofSeconds(seconds), threads, rate);
        Consumer<String> progress = command.commandLine().getErr()::println;
        try {
            Map<String, Object> result = cluster == null
                    ? LedgerBench.onNewCluster(dir, settings, progress)
                    : LedgerBench.on(ClusterDir.open(cluster), settings, progress);
            command.commandLine().getOut().println(Json.MAPPER.writeValueAsString(result));
            return Objects.equals(result.get("wrong"), 0L) ? 0 : 1;
        } catch (IOException e) {
            throw new BadInput("the benchmark cannot go on: " + e, e);
        }
    }
}
