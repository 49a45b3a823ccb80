package hearthcast.harness.bench.placement;

import hearthcast.cluster.ClusterBuilder;
import hearthcast.cluster.ClusterDir;
import hearthcast.cluster.ClusterSpec;
import hearthcast.cluster.Role;
import hearthcast.control.ControlClient;
import hearthcast.harness.bench.BenchCluster;
import hearthcast.net.Loop;
import hearthcast.process.Resources;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** On one machine: starts a region's schedulers with default settings, and finds the highest rate that they hold. */
public final class PlacementBench {
    private static final int MOST_TRIALS = 9;
    private static final double STEP = 1.25;
    private static final double RESOLUTION = 1.06;
    private static final double FIRST_PER_THREAD_S = 70_000;
    private static final double MOST_PER_THREAD_S = 500_000;
    private static final double MOST_PER_S = 3_000_000;
    private static final long NOTICE_US = 200_000;
    private static final Duration PATIENCE = Duration.ofMinutes(5);

    /** Below this rate, the generator leaves its cores to others between turns. */
    private static final long LEAST_SPINNING_PER_S = 10_000;

    private record Trial(double perS, Tally tally) {}

    private final Settings settings;
    private final Consumer<String> progress;
    private final BenchCluster local;
    private final Schedulers schedulers;
    private final Generator generator;
    private double mostPerS;
    private int joined;

    private PlacementBench(Resources resources, Path under, Settings settings, Consumer<String> progress)
            throws IOException {
        this.settings = settings;
        this.progress = progress;
        long seed = new SecureRandom().nextLong();
        Library library = new Library(settings.titles(), seed);
        ClusterSpec spec = BenchCluster.oneRegion(settings.schedulers(), settings.threads() / settings.schedulers());
        local = resources
                .add(new BenchCluster(under, dir -> ClusterDir.init(dir, spec), ClusterBuilder.LOOPBACK))
                .start(Role.CONTROL, Role.ORIGIN, Role.SCHEDULER);
        loadCatalog(local, library);
        schedulers = new Schedulers(resources, local);
        Fleet fleet = new Fleet(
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
        generator = new Generator(resources, fleet, settings, spins);
    }

    public static Map<String, Object> run(Path under, Settings settings, Consumer<String> progress) throws IOException {
        try (Resources resources = new Resources()) {
            return new PlacementBench(resources, under, settings, progress).measure();
        }
    }

    /** Returns once every scheduler has it. */
    static void loadCatalog(BenchCluster local, Library library) throws IOException {
        try (ControlClient control = new ControlClient(local.cluster(), PATIENCE)) {
            long version = control.load(library.catalog.titles());
            while (control.awaitServers(version, Duration.ofSeconds(1)).stream()
                    .anyMatch(server -> server.role() == Role.SCHEDULER)) {
                local.checkAlive();
            }
        }
    }

    private Map<String, Object> measure() throws IOException {
        Long fixed = settings.ratePerS();
        Tally best = (fixed == null ? search() : trial((double) fixed)).tally;
        generator.conclude(best);
        schedulers.conclude(best);
        Map<String, Object> result = Summary.of(best, settings.length().toSeconds());
        if (fixed == null && !Summary.wasHeld(best)) {
            result.put("decisions_per_s", 0L);
        }
        result.put("threads", settings.threads());
        result.put("generators", settings.generators());
        return result;
    }

    /** Steps up until a rate fails, then narrows the gap. */
    private Trial search() throws IOException {
        double rate = FIRST_PER_THREAD_S
                * Math.min(settings.threads(), Runtime.getRuntime().availableProcessors() / 3.0);
        Trial held = null;
        double tooFast = Math.min(MOST_PER_THREAD_S * settings.threads(), MOST_PER_S);
        for (int trials = 1; ; trials++) {
            Trial trial = trial(rate);
            if (Summary.wasHeld(trial.tally)) {
                held = trial;
            } else {
                tooFast = rate;
            }
            if (trials == MOST_TRIALS || (held != null && tooFast <= held.perS * RESOLUTION)) {
                return held == null ? trial : held;
            }
            rate = held == null ? rate / STEP : Math.min(held.perS * STEP, Math.sqrt(held.perS * tooFast));
        }
    }

    private Trial trial(double perS) throws IOException {
        generator.build(perS);
        long introductionUs = settings.introductionUs(Math.max(0, 1 - mostPerS / perS));
        mostPerS = Math.max(mostPerS, perS);
        generator.introduce(introductionUs);
        Meter.sleepUntil(Loop.nowUs() + introductionUs);

        int boxes = settings.boxes(perS);
        join(settings.joinUs(Math.max(0, boxes - joined), perS), false);
        joined = boxes;
        if (settings.mix() == Mix.BARE) {
            // Gives the boxes that joined first as long a term as the last.
            join(settings.pledgeUs(boxes), true);
        }
        progress.accept("%,d boxes are lending".formatted(boxes));

        Window window = settings.window(Loop.nowUs() + NOTICE_US, true);
        generator.offer(window);
        Tally tally = Meter.watch(window, List.of(schedulers, generator)).tally();
        progress.accept(Summary.line(perS, tally));
        return new Trial(perS, tally);
    }

    private void join(long overUs, boolean afresh) throws IOException {
        generator.join(overUs, afresh);
        Meter.sleepUntil(Loop.nowUs() + overUs);
        local.await("the boxes to join", PATIENCE, () -> generator.countUnready() == 0);
    }
}
