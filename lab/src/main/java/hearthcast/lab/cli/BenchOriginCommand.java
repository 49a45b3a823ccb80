package hearthcast.lab.cli;

import static hearthcast.daemon.cli.Options.requireWithin;

import hearthcast.lab.bench.origin.OriginBench;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
        name = "origin",
        showDefaultValues = true,
        description = {
            "Measures an origin's transfers per CPU-second, and nginx's for the same files over TLS.",
            "Checks every byte, and exits with 1 if any is wrong."
        })
final class BenchOriginCommand implements Callable<Integer> {
    private static final int HOMES = 1_000;
    private static final int MOST_DISK_KB = 20_000_000;

    @Spec
    CommandSpec command;

    @Option(names = "--rate", paramLabel = "R", description = "Transfers a second.")
    int rate = 4_500;

    @Option(names = "--cores", paramLabel = "N", description = "Cores for the server. The load takes the rest.")
    int cores = Math.clamp(Runtime.getRuntime().availableProcessors() / 4, 1, 4);

    @Option(names = "--cap-mbps", paramLabel = "MBPS", description = "The cap, which one trial fills.")
    int capMbps = 8_000;

    @Option(names = "--segment-kb", paramLabel = "KB", description = "The size of each file.")
    int segmentKb = 200;

    @Option(names = "--files", paramLabel = "N", description = "Files that are asked for. Twice as many are written.")
    int files = 5_000;

    @Option(names = "--seconds", paramLabel = "S", description = "How long each rate is held.")
    int seconds = 10;

    @Option(
            names = "--overload",
            paramLabel = "X",
            split = ",",
            description = "Instead, lift the cap, and for each X find the best rate and offer so many times that.")
    List<Integer> overloads = List.of();

    @Option(names = "--dir", paramLabel = "DIR", description = "A folder on the disk to use; left as it was.")
    Path dir = Path.of(System.getProperty("java.io.tmpdir"));

    @Override
    public Integer call() {
        requireWithin("--rate", rate, 1, 1_000_000);
        requireWithin("--cores", cores, 1, Runtime.getRuntime().availableProcessors());
        requireWithin("--cap-mbps", capMbps, 1, 400_000);
        requireWithin("--segment-kb", segmentKb, 1, 32_000);
        requireWithin("--files", files, 1, Math.min(1_000_000, MOST_DISK_KB / segmentKb));
        requireWithin("--seconds", seconds, 1, 600);
        overloads.forEach(times -> requireWithin("--overload", times, 1, 10));
        var settings = new OriginBench.Settings(
                cores, rate, capMbps * 125_000L, segmentKb * 1_000, files, HOMES, seconds, overloads);
        return BenchCommand.run(command, dir, progress -> OriginBench.run(dir, settings, progress));
    }
}
