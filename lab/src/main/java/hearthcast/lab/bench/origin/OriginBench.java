package hearthcast.lab.bench.origin;

import hearthcast.client.cluster.ClusterSpec;
import hearthcast.client.cluster.Role;
import hearthcast.client.cluster.Server;
import hearthcast.common.process.Resources;
import hearthcast.core.catalog.Region;
import hearthcast.lab.bench.BenchCluster;
import hearthcast.server.bootstrap.ClusterBuilder;
import hearthcast.server.bootstrap.NewCluster;
import hearthcast.server.control.ControlClient;
import hearthcast.transport.media.Signer;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Measures an origin with default settings: what a transfer costs beside nginx, or how it bears overload. */
public final class OriginBench {
    private static final Duration PATIENCE = Duration.ofMinutes(2);
    private static final double STEP = 1.15;

    /** Above any machine's rate, and yet near enough for the shards to be told within a second. */
    private static final long NO_CAP_BYTES_PER_S = 50_000_000_000L;

    /** With an {@code overload} of 0 it is compared with nginx. Otherwise it has no cap, and the search starts at {@code perS}. */
    public record Settings(
            int cores,
            int perS,
            long capBytesPerS,
            int segmentBytes,
            int files,
            int homes,
            int seconds,
            int overload) {}

    private final Settings settings;
    private final Consumer<String> progress;
    private final Cores cores;
    private final Film film;
    private final BenchCluster local;
    private final Path segments;
    private final StandInShard desk;
    private final Homes homes;
    private final Map<String, Object> result = new LinkedHashMap<>();
    private long wrong;
    private long lentPerS;

    private OriginBench(Resources resources, Path under, Settings settings, Consumer<String> progress)
            throws IOException {
        this.settings = settings;
        this.progress = progress;
        cores = new Cores(settings.cores);
        resources.add(cores::release);
        film = new Film(settings.files, settings.segmentBytes);
        ClusterSpec spec = new ClusterBuilder(ClusterBuilder.freePorts())
                .region(BenchCluster.REGION, 1, 1, Region.UNLIMITED)
                .capBytesPerS(settings.overload == 0 ? settings.capBytesPerS : NO_CAP_BYTES_PER_S)
                .build();
        local = resources.add(new BenchCluster(under, dir -> NewCluster.init(dir, spec), ClusterBuilder.LOOPBACK));
        Server origin = local.servers(Role.ORIGIN).getFirst();
        segments = local.cluster().dataDir(origin).resolve("segments").toAbsolutePath();
        film.write(segments, Signer.of(local.cluster().manifestSigningKey()));
        cores.moveToLoad();
        local.start(Role.CONTROL);
        try (ControlClient control = new ControlClient(local.cluster(), PATIENCE)) {
            control.load(List.of(film.title()));
        }
        cores.moveToServers();
        local.start(Role.ORIGIN);
        cores.moveToLoad();
        long shard = local.servers(Role.SCHEDULER).getFirst().shardAddress(0);
        desk = resources.add(new StandInShard(local.cluster().initialKeyring(), shard, origin.address()));
        local.await("the origin to lend", PATIENCE, desk::isLending);
        homes = resources.add(new Homes(film, desk, origin.address(), settings.homes, cores.forLoad()));
    }

    public static Map<String, Object> run(Path under, Settings settings, Consumer<String> progress) throws IOException {
        try (Resources resources = new Resources()) {
            OriginBench bench = new OriginBench(resources, under, settings, progress);
            bench.ofOrigin("just started", bench.drawn(settings.perS, settings.seconds));
            bench.ofOrigin("warming up", bench.drawn(settings.perS, settings.seconds));
            if (settings.overload == 0) {
                bench.compare();
            } else {
                bench.overload();
            }
            bench.result.put("cores", settings.cores);
            bench.result.put("wrong", bench.wrong);
            return bench.result;
        }
    }

    private void compare() throws IOException {
        Path program = NginxRival.find();
        if (program == null) {
            progress.accept("nginx is not installed, so there is nothing to compare with");
            report("", ofOrigin("origin", drawn(settings.perS, settings.seconds)));
        } else {
            alternate(program);
        }
        OriginTrial full =
                ofOrigin("at the cap", drawn((double) settings.capBytesPerS / film.fileBytes(), settings.seconds));
        result.put("at_cap_mbps", full.inTimePerS() * film.fileBytes() / 125_000);
        OriginTrial cold = ofOrigin(
                "each file once",
                new OriginTrial(settings.perS / 2.0, film.drawn(), request -> film.drawn() + request));
        result.put("cold_transfers_per_cpu_s", cold.perCpuS());
    }

    /** They take turns of a second, so that other work on the machine weighs on both alike. */
    private void alternate(Path program) throws IOException {
        cores.moveToServers();
        try (NginxRival nginx =
                new NginxRival(program, film, segments.resolveSibling("nginx"), segments, settings.cores)) {
            cores.moveToLoad();
            local.await("nginx to listen", PATIENCE, nginx::isListening);
            nginx.connect(settings.homes);
            note(
                    "nginx warming up",
                    nginx.offer(drawn(settings.perS, settings.seconds)).await(nginx::cpuTime));
            OriginTrial ours = drawn(settings.perS, 0);
            OriginTrial theirs = drawn(settings.perS, 0);
            for (int turn = 0; turn < settings.seconds; turn++) {
                ours.add(homes.offer(drawn(settings.perS, 1)).await(this::cpuTime));
                theirs.add(nginx.offer(drawn(settings.perS, 1)).await(nginx::cpuTime));
            }
            report("", note("origin", ours));
            report("nginx_", note("nginx", theirs));
        }
    }

    private Duration cpuTime() {
        return local.cpuTime(Role.ORIGIN);
    }

    /** The best rate is the most that was finished in time at any rate offered, up to two in a row that it could not hold. */
    private void overload() {
        homes.readUnwoken();
        long best = 1;
        double perS = settings.perS;
        for (int misses = 0; misses < 2; perS *= STEP) {
            OriginTrial trial = ofOrigin("searching", drawn(perS, Math.ceilDiv(settings.seconds, 3)));
            best = Math.max(best, trial.inTimePerS());
            misses = (double) trial.inTimePerS() * STEP < perS ? misses + 1 : 0;
        }
        progress.accept("the best rate was %,d a second".formatted(best));
        OriginTrial over = ofOrigin("overloaded", drawn((double) best * settings.overload, settings.seconds));
        result.put("best_transfers_per_s", best);
        result.put("offered_per_s", Math.round(over.perS));
        report("", over);
        result.put("share_of_best", Math.round(100.0 * (double) over.inTimePerS() / (double) best) / 100.0);
        result.put("refused", over.refusedUs.getTotalCount());
        result.put("refused_p99_ms", OriginTrial.ms(over.refusedUs, 99));
        result.put("lent_transfers_per_s", lentPerS);
    }

    private OriginTrial drawn(double perS, int seconds) {
        return new OriginTrial(perS, (int) Math.ceil(perS * seconds), _ -> film.draw());
    }

    private OriginTrial ofOrigin(String label, OriginTrial trial) {
        desk.lentBytesPerS();
        homes.offer(trial).await(this::cpuTime);
        lentPerS = Math.round(desk.lentBytesPerS() / film.fileBytes());
        return note("%s, lending %,d a second".formatted(label, lentPerS), trial);
    }

    private OriginTrial note(String label, OriginTrial trial) {
        wrong += trial.wrong.sum();
        progress.accept(label + ": " + trial);
        return trial;
    }

    private void report(String prefix, OriginTrial trial) {
        result.put(prefix + "transfers_per_s", trial.inTimePerS());
        result.put(prefix + "transfers_per_cpu_s", trial.perCpuS());
        result.put(prefix + "p50_ms", OriginTrial.ms(trial.doneUs, 50));
        result.put(prefix + "p99_ms", OriginTrial.ms(trial.doneUs, 99));
        result.put(prefix + "lost", trial.lost());
    }
}
