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
import hearthcast.transport.net.Loop;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntFunction;

/** Measures an origin with default settings: what a transfer costs beside nginx, or how it bears overload. */
public final class OriginBench {
    private static final Duration PATIENCE = Duration.ofMinutes(2);
    private static final double STEP = 1.15;
    private static final double HELD_SHARE = 0.95;
    private static final double CALM_SHARE = 0.7;
    private static final int LONGEST_RECOVERY_S = 60;
    private static final int COLD_TURNS = 4;

    /** Above any machine's rate, and yet near enough for the shards to be told within a second. */
    private static final long NO_CAP_BYTES_PER_S = 50_000_000_000L;

    /** Without {@code overloads} it is compared with nginx. Otherwise it has no cap, and the search starts at {@code perS}. */
    public record Settings(
            int cores,
            int perS,
            long capBytesPerS,
            int segmentBytes,
            int files,
            int homes,
            int seconds,
            List<Integer> overloads) {}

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
                .capBytesPerS(settings.overloads.isEmpty() ? settings.capBytesPerS : NO_CAP_BYTES_PER_S)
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
            bench.ofOrigin("each file twice", bench.inTurn(2));
            bench.ofOrigin("warming up", bench.drawn(settings.perS, settings.seconds));
            if (settings.overloads.isEmpty()) {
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
            report("cold_", ofOrigin("each file once", cold(0, 1)));
        } else {
            beside(program);
        }
        OriginTrial full =
                ofOrigin("at the cap", drawn((double) settings.capBytesPerS / film.fileBytes(), settings.seconds));
        result.put("at_cap_mbps", full.inTimePerS() * film.fileBytes() / 125_000);
    }

    private void beside(Path program) throws IOException {
        cores.moveToServers();
        try (NginxRival nginx =
                new NginxRival(program, film, segments.resolveSibling("nginx"), segments, settings.cores)) {
            cores.moveToLoad();
            local.await("nginx to listen", PATIENCE, nginx::isListening);
            nginx.connect(settings.homes);
            note("nginx, each file once", nginx.offer(inTurn(1)).await(nginx::cpuTime));
            note(
                    "nginx warming up",
                    nginx.offer(drawn(settings.perS, settings.seconds)).await(nginx::cpuTime));
            alternate("", nginx, settings.seconds, _ -> drawn(settings.perS, 1));
            alternate("cold_", nginx, COLD_TURNS, turn -> cold(turn, COLD_TURNS));
        }
    }

    /** They take short turns, so that other work on the machine weighs on both alike. */
    private void alternate(String prefix, NginxRival nginx, int turns, IntFunction<OriginTrial> trials) {
        OriginTrial ours = drawn(settings.perS, 0);
        OriginTrial theirs = drawn(settings.perS, 0);
        for (int turn = 0; turn < turns; turn++) {
            ours.add(homes.offer(trials.apply(turn)).await(this::cpuTime));
            theirs.add(nginx.offer(trials.apply(turn)).await(nginx::cpuTime));
        }
        report(prefix, note(prefix + "origin", ours));
        report(prefix + "nginx_", note(prefix + "nginx", theirs));
        result.put(prefix + "times_nginx", ratio(ours.perCpuS(), theirs.perCpuS()));
    }

    /** All the files that are drawn, so many times over, which fills a server's caches. */
    private OriginTrial inTurn(int times) {
        return new OriginTrial(settings.perS / 2.0, times * film.drawn(), request -> request % film.drawn());
    }

    /** One of so many parts of the files that are never drawn, each file once. */
    private OriginTrial cold(int part, int parts) {
        int files = film.drawn() / parts;
        return new OriginTrial(settings.perS, files, request -> film.drawn() + part * files + request);
    }

    private Duration cpuTime() {
        return local.cpuTime(Role.ORIGIN);
    }

    /**
     * A machine's speed drifts by a third within a minute if it is shared. So each spell of overload follows a search
     * for the best rate of the moment, which starts from the last one.
     */
    private void overload() {
        homes.readUnwoken();
        List<Map<String, Object>> spells = new ArrayList<>();
        long best = bestFrom(settings.perS);
        for (int times : settings.overloads) {
            best = bestFrom(CALM_SHARE * (double) best);
            OriginTrial trial = ofOrigin("overloaded", drawn((double) best * times, settings.seconds));
            Map<String, Object> spell = new LinkedHashMap<>();
            spell.put("times", times);
            spell.put("best_transfers_per_s", best);
            spell.put("sent_per_s", (trial.requests - trial.unsent.sum()) / settings.seconds);
            spell.put("transfers_per_s", trial.inTimePerS());
            spell.put("share_of_best", ratio(trial.inTimePerS(), best));
            spell.put("lent_transfers_per_s", lentPerS);
            spell.put("refused", trial.refusedUs.getTotalCount());
            spell.put("lost", trial.lost());
            spell.put("back_after_s", secondsUntilItHolds(CALM_SHARE * (double) best));
            spells.add(spell);
        }
        result.put("spells", spells);
    }

    private int secondsUntilItHolds(double perS) {
        long fromUs = Loop.nowUs();
        int seconds = 0;
        while (seconds < LONGEST_RECOVERY_S
                && (double) ofOrigin("recovering", drawn(perS, 1)).inTimePerS() < HELD_SHARE * perS) {
            seconds = (int) Math.ceilDiv(Loop.nowUs() - fromUs, 1_000_000);
        }
        return seconds;
    }

    /** The most that is finished in time at any rate offered, from this one up to the first that it falls well short of. */
    private long bestFrom(double firstPerS) {
        long best = 1;
        for (double perS = firstPerS; ; perS *= STEP) {
            long finished = ofOrigin("searching", drawn(perS, Math.ceilDiv(settings.seconds, 5)))
                    .inTimePerS();
            best = Math.max(best, finished);
            if ((double) finished < HELD_SHARE * perS) {
                return best;
            }
        }
    }

    private static double ratio(long part, long whole) {
        return Math.round(100.0 * (double) part / (double) Math.max(1, whole)) / 100.0;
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
