package hearthcast.lab.bench.placement;

import hearthcast.BadInput;
import hearthcast.client.cluster.ClusterSpec;
import hearthcast.client.cluster.Role;
import hearthcast.common.process.Resources;
import hearthcast.lab.bench.BenchCluster;
import hearthcast.protocol.Scatter;
import hearthcast.server.bootstrap.NewCluster;
import hearthcast.transport.net.Loop;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;

/**
 * One host's part in a benchmark on several machines. Hosts never talk about it: each works out the same keys, titles
 * and timetable from the same options, and keeps to that by its own calendar. Latency is measured on one clock, so a
 * calendar that is off only shifts that host's window.
 */
public final class SpreadBench {
    /** For the last boxes to list their shelves, after lost datagrams if need be. */
    private static final long JOIN_SLACK_US = 4_000_000;

    private static final long NOTICE_US = 500_000;

    private final BenchSettings settings;
    private final Spread spread;
    private final int host;
    private final Consumer<String> progress;
    private final double regionPerS;
    private final long seed;
    private final long startUs;

    private final long joinUs;

    private SpreadBench(BenchSettings settings, Spread spread, int host, Consumer<String> progress) {
        this.settings = settings;
        this.spread = spread;
        this.host = host;
        this.progress = progress;
        regionPerS = (double) Objects.requireNonNull(settings.ratePerS()) / spread.regions();
        seed = Scatter.mix(spread.startAtEpochS() << 32 ^ (settings + " " + spread).hashCode());
        startUs = Loop.nowUs() + spread.startAtEpochS() * 1_000_000 - System.currentTimeMillis() * 1_000;

        joinUs = settings.joinUs(settings.boxes(regionPerS));
    }

    public static HostPart run(Path under, BenchSettings settings, Spread spread, int host, Consumer<String> progress)
            throws IOException {
        try (Resources resources = new Resources()) {
            return new SpreadBench(settings, spread, host, progress).run(resources, under);
        }
    }

    private HostPart run(Resources resources, Path under) throws IOException {
        if (Loop.nowUs() >= startUs) {
            throw new BadInput("--start-at must leave time for the servers to start: try 60 s from now");
        }
        ClusterSpec spec = spread.cluster(settings);
        BenchCluster local = resources.add(new BenchCluster(
                under, dir -> NewCluster.init(dir, spec, seed), spread.hosts().get(host)));
        if (spread.generates(host)) {
            return generate(resources, local);
        }
        local.start(Role.CONTROL, Role.ORIGIN, Role.SCHEDULER);
        if (host == 0) {
            Stand.loadCatalog(local, new BenchCatalog(settings.titles(), seed));
            long lateUs = awaitStart();
            return part(HostPart.Job.CONTROL, lateUs, Meter.watch(window(false), List.of()));
        }
        Meter.sleepUntil(startUs);
        Schedulers schedulers = new Schedulers(resources, local);
        Meter.Reading reading = Meter.watch(window(true), List.of(schedulers));
        schedulers.conclude(reading.tally());
        return part(HostPart.Job.SCHEDULERS, 0, reading);
    }

    private HostPart generate(Resources resources, BenchCluster local) {
        int region = spread.regionOf(host);
        RegionHomes fleet = new RegionHomes(
                new BenchCatalog(settings.titles(), seed),
                local.cluster().initialKeyring(),
                local.cluster().spec().topology(true),
                region,
                settings.mix(),
                seed,
                spread.generators(region),
                spread.placeInRegion(host),
                settings.generators());
        AskGenerator generator = new AskGenerator(resources, fleet, settings, false);
        generator.build(regionPerS);
        long lateUs = awaitStart();

        generator.join(joinUs, false);
        TrialWindow window = window(region == 0);
        Meter.sleepUntil(window.startUs() - NOTICE_US);
        progress.accept("%,d boxes are not lending yet".formatted(generator.countUnready()));
        generator.offer(window);
        Meter.Reading reading = Meter.watch(window, List.of(generator));
        generator.conclude(reading.tally());
        return part(HostPart.Job.GENERATOR, lateUs, reading);
    }

    /** Returns how late this host was for it. */
    private long awaitStart() {
        long earlyUs = startUs - Loop.nowUs();
        progress.accept("ready with %.1f s to spare; the trial ends %d s after --start-at"
                .formatted((double) earlyUs / 1e6, (window(false).toUs() - startUs) / 1_000_000));
        Meter.sleepUntil(startUs);
        return Math.max(0, -earlyUs);
    }

    private TrialWindow window(boolean seesKill) {
        return settings.window(startUs + joinUs + JOIN_SLACK_US, regionPerS, seesKill);
    }

    private HostPart part(HostPart.Job job, long lateUs, Meter.Reading reading) {
        return new HostPart(
                HostPart.VERSION,
                Long.toHexString(seed),
                host,
                spread.hosts().size(),
                job,
                Runtime.getRuntime().availableProcessors(),
                reading.busy(),
                lateUs,
                settings.length().toSeconds(),
                reading.tally().pack());
    }
}
