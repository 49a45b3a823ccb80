package hearthcast.lab.bench.placement;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** On one machine: holds one rate, or finds the highest that the schedulers hold. */
public final class PlacementBench {
    private static final int MOST_TRIALS = 5;
    private static final double STEP = 1.25;
    private static final double RESOLUTION = 1.06;
    private static final double MOST_STEP = 2.5;

    /** A step aims to keep the shards this busy. */
    private static final double AIMED_BUSY = 0.9;

    private static final double FIRST_PER_THREAD_S = 70_000;
    private static final double MOST_PER_THREAD_S = 2_000_000;
    private static final double MOST_PER_S = 3_000_000;
    private static final List<Count> WRONG =
            Arrays.stream(Count.values()).filter(Count::isWrong).toList();

    private final BenchSettings settings;
    private final PlacementTally wrong = new PlacementTally();
    private @Nullable PlacementTally held;
    private double heldPerS;
    private double tooFastPerS;
    private int trials;

    private PlacementBench(BenchSettings settings) {
        this.settings = settings;
        tooFastPerS = Math.min(MOST_PER_THREAD_S * settings.threads(), MOST_PER_S);
    }

    public static Map<String, Object> run(Path under, BenchSettings settings, Consumer<String> progress)
            throws IOException {
        Long fixed = settings.ratePerS();
        Map<String, Object> result;
        if (fixed == null) {
            result = new PlacementBench(settings).search(under, progress);
        } else {
            try (Stand stand = Stand.open(under, settings, progress)) {
                result = Summary.of(
                        stand.trial((double) fixed), settings.length().toSeconds());
            }
        }
        result.put("threads", settings.threads());
        result.put("generators", settings.generators());
        return result;
    }

    /** Steps up until a rate fails, then narrows the gap. An overload lingers, so each failure gets a fresh start. */
    private Map<String, Object> search(Path under, Consumer<String> progress) throws IOException {
        double perS = FIRST_PER_THREAD_S
                * (settings.mix() == Mix.BARE ? 1 : 2)
                * Math.min(settings.threads(), Runtime.getRuntime().availableProcessors() / 3.0);
        PlacementTally last;
        do {
            try (Stand stand = Stand.open(under, settings, progress)) {
                do {
                    last = stand.trial(perS);
                    perS = next(perS, last);
                } while (Summary.wasHeld(last) && !isDone());
            }
            for (Count count : WRONG) {
                wrong.add(count, last.get(count));
            }
        } while (!isDone());

        PlacementTally best = held == null ? last : held;
        WRONG.forEach(count -> best.add(count, wrong.get(count) - best.get(count)));
        Map<String, Object> result = Summary.of(best, settings.length().toSeconds());
        if (held == null) {
            result.put("decisions_per_s", 0L);
        }
        return result;
    }

    private double next(double perS, PlacementTally trial) {
        trials++;
        if (Summary.wasHeld(trial)) {
            held = trial;
            heldPerS = perS;
        } else {
            tooFastPerS = perS;
        }
        double busy = (double) trial.get(Count.SCHEDULER_CPU_US)
                * 1e3
                / (double) settings.length().toNanos()
                / settings.threads();
        double step = Math.clamp(AIMED_BUSY / busy, STEP, MOST_STEP);
        return held == null ? perS / STEP / STEP : Math.min(heldPerS * step, Math.sqrt(heldPerS * tooFastPerS));
    }

    private boolean isDone() {
        return trials == MOST_TRIALS || tooFastPerS <= heldPerS * RESOLUTION;
    }
}
