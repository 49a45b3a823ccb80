package hearthcast.lab.bench.placement;

import hearthcast.BadInput;
import hearthcast.client.cluster.ClusterSpec;
import hearthcast.client.cluster.Role;
import hearthcast.common.process.Resources;
import hearthcast.lab.bench.BenchCluster;
import hearthcast.lab.bench.ledger.ReceiptLoad;
import hearthcast.protocol.Scatter;
import hearthcast.server.bootstrap.NewCluster;
import hearthcast.transport.net.Loop;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.HdrHistogram.Histogram;

/**
 * One host's part in a benchmark on several machines. Hosts never talk about it: each works out the same keys, titles
 * and timetable from the same options, and keeps to that by its own calendar. Latency is measured on one clock, so a
 * calendar that is off only shifts that host's window.
 */
public final class SpreadBench {
    /** For the last boxes to list their shelves, after lost datagrams if need be. */
    private static final long JOIN_SLACK_US = 4_000_000;

    private static final long NOTICE_US = 500_000;

    /** How long the ledger stays up for every sender to read all balances. */
    private static final long LEAST_AUDIT_US = 10_000_000;

    private static final long AUDIT_US_PER_BOX = 5;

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
        return switch (spread.job(host)) {
            case CONTROL -> control(local);
            case SCHEDULERS -> schedule(resources, local);
            case LEDGER -> credit(local);
            case RECEIPTS -> earn(resources, local);
            case GENERATOR -> generate(resources, local);
        };
    }

    private HostPart control(BenchCluster local) throws IOException {
        local.start(Role.CONTROL, Role.ORIGIN);
        Stand.loadCatalog(local, new BenchCatalog(settings.titles(), seed));
        long lateUs = awaitStart();
        return afterAudit(part(lateUs, Meter.watch(window(), List.of())));
    }

    private HostPart schedule(Resources resources, BenchCluster local) throws IOException {
        local.start(Role.SCHEDULER);
        Meter.sleepUntil(startUs);
        Schedulers schedulers = new Schedulers(resources, local, settings.killed());
        Meter.Reading reading = Meter.watch(window(), List.of(schedulers));
        schedulers.conclude(reading.tally());
        return part(0, reading);
    }

    private HostPart credit(BenchCluster local) {
        local.start(Role.LEDGER);
        Meter cpu = (into, sign) ->
                into.add(Count.LEDGER_CPU_US, sign * local.cpuTime(Role.LEDGER).toNanos() / 1_000);
        return afterAudit(part(0, Meter.watch(window(), List.of(cpu))));
    }

    /** One receipt for each request, which is three times what real boxes were counted to make. */
    private HostPart earn(Resources resources, BenchCluster local) throws IOException {
        int senders = spread.ledgerGroups();
        int place = host - spread.firstSender();
        int boxes = Math.ceilDiv(settings.boxes(regionPerS * spread.regions()), senders);
        awaitStart();
        ReceiptLoad load = resources.add(new ReceiptLoad(local.cluster(), boxes * place, boxes * (place + 1)));
        load.openAccounts(progress);
        TrialWindow window = window();
        long lateUs = Math.max(0, Loop.nowUs() - window.fromUs());
        CompletableFuture<Meter.Reading> watched = CompletableFuture.supplyAsync(() -> Meter.watch(window, List.of()));
        Meter.sleepUntil(window.fromUs());
        Duration length = Duration.ofNanos(1_000 * (window.toUs() - window.fromUs()));
        Histogram tookUs = load.offer(regionPerS * spread.regions() / senders, length, progress);
        Meter.Reading reading = watched.join();
        reading.tally().add(PlacementTally.Time.RECEIPT, tookUs);
        reading.tally().add(Count.WRONG_CREDIT, load.audit());
        return part(lateUs, reading);
    }

    private HostPart afterAudit(HostPart part) {
        long boxes = spread.ledgerGroups() == 0 ? 0 : settings.boxes(regionPerS * spread.regions());
        Meter.sleepUntil(window().endUs() + (boxes == 0 ? 0 : LEAST_AUDIT_US + boxes * AUDIT_US_PER_BOX));
        return part;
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
        TrialWindow window = window();
        Meter.sleepUntil(window.startUs() - NOTICE_US);
        progress.accept("%,d boxes are not lending yet".formatted(generator.countUnready()));
        generator.offer(window);
        Meter.Reading reading = Meter.watch(window, List.of(generator));
        generator.conclude(reading.tally());
        return part(lateUs, reading);
    }

    /** Returns how late this host was for it. */
    private long awaitStart() {
        long earlyUs = startUs - Loop.nowUs();
        progress.accept("ready with %.1f s to spare; the trial ends %d s after --start-at"
                .formatted((double) earlyUs / 1e6, (window().toUs() - startUs) / 1_000_000));
        Meter.sleepUntil(startUs);
        return Math.max(0, -earlyUs);
    }

    private TrialWindow window() {
        return settings.window(startUs + joinUs + JOIN_SLACK_US, regionPerS);
    }

    private HostPart part(long lateUs, Meter.Reading reading) {
        return new HostPart(
                HostPart.VERSION,
                Long.toHexString(seed),
                host,
                spread.hosts().size(),
                spread.job(host),
                Runtime.getRuntime().availableProcessors(),
                reading.busy(),
                lateUs,
                settings.length().toSeconds(),
                reading.tally().pack());
    }
}
