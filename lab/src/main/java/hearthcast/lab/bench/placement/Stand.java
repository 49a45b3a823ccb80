package hearthcast.lab.bench.placement;

import hearthcast.client.cluster.ClusterSpec;
import hearthcast.client.cluster.Role;
import hearthcast.common.process.Resources;
import hearthcast.core.catalog.Region;
import hearthcast.lab.bench.BenchCluster;
import hearthcast.server.bootstrap.ClusterBuilder;
import hearthcast.server.bootstrap.NewCluster;
import hearthcast.server.control.ControlClient;
import hearthcast.transport.net.Loop;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;

/** A region's schedulers with default settings, and a generator, on this machine. */
final class Stand implements AutoCloseable {
    private static final long NOTICE_US = 200_000;
    private static final Duration PATIENCE = Duration.ofMinutes(5);

    /** Below this rate, the generator leaves its cores to others between turns. */
    private static final long LEAST_SPINNING_PER_S = 10_000;

    private final Resources resources;
    private final BenchSettings settings;
    private final Consumer<String> progress;
    private final BenchCluster local;
    private final Schedulers schedulers;
    private final AskGenerator generator;

    private int joined;

    private Stand(Resources resources, Path under, BenchSettings settings, Consumer<String> progress)
            throws IOException {
        this.resources = resources;
        this.settings = settings;
        this.progress = progress;
        long seed = new SecureRandom().nextLong();
        BenchCatalog library = new BenchCatalog(settings.titles(), seed);
        ClusterSpec spec = new ClusterBuilder(ClusterBuilder.freePorts())
                .capBytesPerS(BenchSettings.CAP_PER_REGION)
                .region("region", settings.schedulers(), settings.threads() / settings.schedulers(), Region.UNLIMITED)
                .build();
        local = resources
                .add(new BenchCluster(under, dir -> NewCluster.init(dir, spec), ClusterBuilder.LOOPBACK))
                .start(Role.CONTROL, Role.ORIGIN, Role.SCHEDULER);
        loadCatalog(local, library);
        schedulers = new Schedulers(resources, local, settings.killed());
        RegionHomes fleet = new RegionHomes(
                library,
                local.cluster().initialKeyring(),
                spec.topology(true),
                0,
                settings.mix(),
                seed,
                List.of(),
                0,
                settings.generators());
        Long fixed = settings.ratePerS();
        boolean spins = (fixed == null || fixed >= LEAST_SPINNING_PER_S)
                && settings.generators() + settings.threads()
                        <= Runtime.getRuntime().availableProcessors();
        generator = new AskGenerator(resources, fleet, settings, spins);
    }

    static Stand open(Path under, BenchSettings settings, Consumer<String> progress) throws IOException {
        return Resources.opening(resources -> new Stand(resources, under, settings, progress));
    }

    /** Returns once every scheduler has it. */
    static void loadCatalog(BenchCluster local, BenchCatalog library) throws IOException {
        try (ControlClient control = new ControlClient(local.cluster(), PATIENCE)) {
            long version = control.load(library.catalog.titles());
            while (control.awaitServers(version, Duration.ofSeconds(1)).stream()
                    .anyMatch(server -> server.role() == Role.SCHEDULER)) {
                local.checkAlive();
            }
        }
    }

    /** Each trial must be faster than the last. Wrong grants are those of all trials so far. */
    PlacementTally trial(double perS) throws IOException {
        generator.build(perS);

        int boxes = settings.boxes(perS);
        join(settings.joinUs(boxes - joined), false);
        joined = boxes;
        if (settings.mix() == Mix.BARE) {

            join(settings.hushUs(boxes), true);
        }
        progress.accept("%,d boxes are lending".formatted(boxes));

        TrialWindow window = settings.window(Loop.nowUs() + NOTICE_US, perS);
        generator.offer(window);
        PlacementTally tally =
                Meter.watch(window, List.of(schedulers, generator)).tally();
        progress.accept(Summary.line(perS, tally));
        generator.conclude(tally);
        schedulers.conclude(tally);
        return tally;
    }

    @Override
    public void close() {
        resources.close();
    }

    private void join(long overUs, boolean hush) throws IOException {
        generator.join(overUs, hush);
        Meter.sleepUntil(Loop.nowUs() + overUs);
        local.await("the boxes to join", PATIENCE, () -> generator.countUnready() == 0);
    }
}
