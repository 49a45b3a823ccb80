package hearthcast.cli;

import static hearthcast.cli.BenchCommand.checkRange;

import hearthcast.BadInput;
import hearthcast.cluster.Json;
import hearthcast.harness.bench.placement.Mix;
import hearthcast.harness.bench.placement.PlacementBench;
import hearthcast.harness.bench.placement.Settings;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
        name = "placement",
        showDefaultValues = true,
        description = {
            "Finds the most decisions a second that a scheduler makes with p99.9 within 30 ms.",
            "Checks every grant, and exits with 1 if any is wrong."
        })
final class BenchPlacementCommand implements Callable<Integer> {
    @Spec
    CommandSpec command;

    @Option(
            names = "--mix",
            paramLabel = "bare|full",
            description = "Asks alone, or all that a scheduler handles at peak.")
    Mix mix = Mix.FULL;

    @Option(names = "--threads", paramLabel = "N", description = "The shards of a region, on all its schedulers.")
    int threads = 1;

    @Option(names = "--schedulers", paramLabel = "N", description = "The processes that share those shards.")
    int schedulers = 1;

    @Option(
            names = "--kill-after",
            paramLabel = "S",
            description = "Kills the first scheduler this far into the trial. Its boxes need 20 s more to move.")
    @Nullable
    Integer killAfter;

    @Option(names = "--cold", description = "Starts sooner, before the schedulers have reached a steady state.")
    boolean cold;

    @Option(names = "--rate", paramLabel = "R", description = "Hold this many requests a second instead of searching.")
    @Nullable
    Long rate;

    @Option(names = "--boxes", paramLabel = "N", description = "The least fleet in the bare mix.")
    int boxes = 778_000;

    @Option(names = "--titles", paramLabel = "N", description = "The size of the catalogue.")
    int titles = 20_000;

    @Option(names = "--seconds", paramLabel = "S", description = "How long each rate is held.")
    int seconds = 10;

    @Option(
            names = "--generators",
            paramLabel = "N",
            description = "Threads that generate load; by default, as the cores allow.")
    @Nullable
    Integer generators;

    @Override
    public Integer call() {
        Settings settings = settings();
        try {
            Map<String, Object> result = PlacementBench.run(
                    Path.of(System.getProperty("java.io.tmpdir")),
                    settings,
                    command.commandLine().getErr()::println);
            command.commandLine().getOut().println(Json.MAPPER.writeValueAsString(result));
            return Objects.equals(result.get("wrong"), 0L) ? 0 : 1;
        } catch (IOException e) {
            throw new BadInput("the benchmark cannot go on: " + e, e);
        }
    }

    private Settings settings() {
        int cores = Runtime.getRuntime().availableProcessors();
        int spare = cores - cores / 16 - threads;
        int loaders = Objects.requireNonNullElse(generators, Math.clamp(spare, 1, Math.max(1, 4 * threads)));
        checkRange("--threads", threads, 1, 64);
        checkRange("--schedulers", schedulers, 1, threads);
        checkRange("--generators", loaders, 1, 256);
        checkRange("--rate", Objects.requireNonNullElse(rate, 1L), 1, 3_000_000);
        checkRange("--boxes", boxes, 1, 15_000_000);
        checkRange("--titles", titles, 1, 100_000);
        checkRange("--seconds", seconds, 1, mix == Mix.BARE ? 30 : 3_600);
        if (threads % schedulers != 0) {
            throw new BadInput("--threads must be a multiple of --schedulers");
        }
        if (killAfter != null) {
            checkRange("--kill-after", killAfter, 0, seconds - 1);
            if (schedulers < 2 || rate == null || mix != Mix.FULL) {
                throw new BadInput("--kill-after needs the full mix, a --rate, and at least two --schedulers");
            }
        }
        Duration kill = killAfter == null ? null : Duration.ofSeconds(killAfter);
        return new Settings(
                mix, threads, schedulers, loaders, rate, boxes, titles, Duration.ofSeconds(seconds), kill, cold);
    }
}
