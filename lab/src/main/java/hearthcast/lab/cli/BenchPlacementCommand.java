package hearthcast.lab.cli;

import static hearthcast.daemon.cli.Options.requireWithin;

import hearthcast.BadInput;
import hearthcast.common.io.Json;
import hearthcast.lab.bench.placement.BenchSettings;
import hearthcast.lab.bench.placement.HostPart;
import hearthcast.lab.bench.placement.Mix;
import hearthcast.lab.bench.placement.PlacementBench;
import hearthcast.lab.bench.placement.Spread;
import hearthcast.lab.bench.placement.SpreadBench;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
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

    private static final int GENERATED_PER_THREAD_S = 25_000;

    @Option(
            names = "--mix",
            paramLabel = "bare|full|homes",
            description =
                    "Asks alone; all that a scheduler handles at peak; or that behind routers, with a live stream.")
    Mix mix = Mix.FULL;

    @Option(names = "--threads", paramLabel = "N", description = "The shards of a region, on all its schedulers.")
    int threads = 1;

    @Option(names = "--schedulers", paramLabel = "N", description = "The processes that share those shards.")
    int schedulers = 1;

    @Option(
            names = "--kill-after",
            paramLabel = "S",
            description = "Kills a third of each region's schedulers, and at least one, this far into the trial.")
    @Nullable
    Integer killAfter;

    @Option(
            names = "--restart-for",
            paramLabel = "S",
            description = "After the trial, kills and restarts every scheduler, and keeps up the load for this long.")
    @Nullable
    Integer restartFor;

    @Option(
            names = "--overload",
            paramLabel = "TIMES",
            description = "Multiplies the load for 10 s, from 5 s into a trial of 25 s or more.")
    double overload = 1;

    /**
     * Skips most of the warm-up; the time saved was not measured. Off, since it scores a load that is not steady yet,
     * and none of six such runs met the benchmark's rule. Turn it on only to see that a setup works. See
     * journal/cost-of-fixes.md.
     */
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
            description = "Threads that generate load; by default, as the cores allow, or 2 on each of --hosts.")
    @Nullable
    Integer generators;

    @Mixin
    HostOptions machines = new HostOptions();

    @Option(names = "--regions", paramLabel = "N", description = "With --hosts: how many share the rate.")
    int regions = 1;

    @Option(
            names = "--scheduler-hosts",
            paramLabel = "N",
            description = "With --hosts: how many run schedulers; by default, one for each.")
    @Nullable
    Integer schedulerHosts;

    @Option(
            names = "--ledger-groups",
            paramLabel = "N",
            description = "With --hosts: how many take the fleet's receipts meanwhile, on four hosts each.")
    int ledgerGroups;

    @Option(names = "--base-port", paramLabel = "PORT", description = "With --hosts: the first of about 1,100 ports.")
    int basePort = 12_000;

    @Option(
            names = "--merge",
            arity = "1..*",
            paramLabel = "FILE",
            description = "Runs nothing, and adds up what the hosts of one run printed.")
    List<Path> parts = List.of();

    @Override
    public Integer call() {
        Path scratch = Path.of(System.getProperty("java.io.tmpdir"));
        Consumer<String> progress = command.commandLine().getErr()::println;
        try {
            if (!parts.isEmpty()) {
                return judge(HostPart.merge(parts.stream().map(HostPart::read).toList()));
            }
            List<String> hosts = machines.addresses();
            if (!hosts.isEmpty()) {
                print(SpreadBench.run(scratch, settings(), spread(hosts), machines.index(), progress));
                return 0;
            } else if (regions != 1 || schedulerHosts != null || ledgerGroups != 0) {
                throw new BadInput("--regions, --scheduler-hosts and --ledger-groups need --hosts");
            }
            return judge(PlacementBench.run(scratch, settings(), progress));
        } catch (IOException e) {
            throw new BadInput("the benchmark cannot go on: " + e, e);
        }
    }

    private int judge(Map<String, Object> result) throws IOException {
        print(result);
        return Objects.equals(result.get("wrong"), 0L) ? 0 : 1;
    }

    private void print(Object result) throws IOException {
        command.commandLine().getOut().println(Json.MAPPER.writeValueAsString(result));
    }

    private Spread spread(List<String> hosts) {
        if (rate == null || mix == Mix.BARE) {
            throw new BadInput("--hosts needs the full or homes mix, and a --rate");
        }
        requireWithin("--regions", regions, 1, 200);
        int servers = Objects.requireNonNullElse(schedulerHosts, regions * schedulers);
        requireWithin("--scheduler-hosts", servers, 1, (long) regions * schedulers);
        requireWithin("--base-port", basePort, 1_024, 60_000);
        requireWithin("--ledger-groups", ledgerGroups, 0, 64);
        return new Spread(hosts, regions, servers, ledgerGroups, basePort, Math.round(machines.startAtS()));
    }

    private BenchSettings settings() {
        int cores = Runtime.getRuntime().availableProcessors();
        int spare = cores - cores / 16 - threads;
        // A thread that spins with nothing to do slows the one that shares its core, which may be a shard.
        long needed = rate == null ? 4L * threads : (long) Math.ceil((double) rate * overload / GENERATED_PER_THREAD_S);
        // Hosts must agree on the number, whatever their sizes.
        int usual = machines.hosts.isEmpty() ? Math.clamp(Math.min(needed, spare), 1, Math.max(1, 4 * threads)) : 2;
        int loaders = Objects.requireNonNullElse(generators, usual);
        requireWithin("--threads", threads, 1, 64);
        requireWithin("--schedulers", schedulers, 1, threads);
        requireWithin("--generators", loaders, 1, 256);
        requireWithin("--rate", rate, 1, 3_000_000L * Math.max(1, regions));
        requireWithin("--boxes", boxes, 1, 15_000_000);
        requireWithin("--titles", titles, 1, 100_000);
        requireWithin("--seconds", seconds, 1, mix == Mix.BARE ? 30 : 3_600);
        if (threads % schedulers != 0) {
            throw new BadInput("--threads must be a multiple of --schedulers");
        }
        if (killAfter != null) {
            requireWithin("--kill-after", killAfter, 0, seconds - 1);
            if (schedulers < 2 || rate == null || mix == Mix.BARE) {
                throw new BadInput("--kill-after needs the full or homes mix, a --rate, and at least two --schedulers");
            }
        }
        requireWithin("--restart-for", restartFor, 1, 600);
        if (restartFor != null && (rate == null || mix == Mix.BARE)) {
            throw new BadInput("--restart-for needs the full or homes mix, and a --rate");
        }
        if (overload != 1 && (!(overload > 1 && overload <= 10) || seconds < 25 || rate == null || mix == Mix.BARE)) {
            throw new BadInput(
                    "--overload is from 1 to 10, and needs the full or homes mix, a --rate, and --seconds 25 or more");
        }
        Duration kill = killAfter == null ? null : Duration.ofSeconds(killAfter);
        return new BenchSettings(
                mix,
                threads,
                schedulers,
                loaders,
                rate,
                boxes,
                titles,
                Duration.ofSeconds(seconds),
                kill,
                restartFor == null ? null : Duration.ofSeconds(restartFor),
                overload,
                cold);
    }
}
