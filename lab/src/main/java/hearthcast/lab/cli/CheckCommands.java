package hearthcast.lab.cli;

import hearthcast.BadInput;
import hearthcast.lab.availability.Accuracy;
import hearthcast.lab.availability.PredictionsFile;
import hearthcast.lab.availability.Replay;
import hearthcast.lab.availability.Trace;
import hearthcast.lab.check.Checker;
import hearthcast.lab.record.RunFacts;
import hearthcast.lab.report.Report;
import java.math.BigDecimal;
import java.math.MathContext;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

public final class CheckCommands {
    private CheckCommands() {}

    @Command(
            name = "check",
            description =
                    "Checks a run's record against the five promises, and writes its report into the first folder.")
    public static final class Check implements Callable<Integer> {
        @Spec
        CommandSpec spec;

        @Parameters(paramLabel = "DIR", arity = "1..*", description = "Each host's output folder.")
        List<Path> dirs;

        @Option(
                names = "--cap-mbps",
                paramLabel = "MBPS",
                description = "The cap, for a record that does not state it.")
        @Nullable
        Double capMbps;

        @Option(names = "--warmup-s", paramLabel = "S", description = "Score only the requests from this time on.")
        @Nullable
        Double warmupS;

        @Override
        public Integer call() {
            if (capMbps != null && !(capMbps > 0 && Double.isFinite(capMbps))) {
                throw new BadInput("--cap-mbps must be above 0");
            }
            if (warmupS != null && !(warmupS >= 0 && Double.isFinite(warmupS))) {
                throw new BadInput("--warmup-s must be 0 or more");
            }
            Report report;
            try {
                report = Checker.check(dirs, this::amend);
            } catch (OutOfMemoryError e) {
                throw new BadInput(
                        "the record needs more heap, about 100 bytes a row; set HEARTHCAST_JAVA_OPTS=-Xmx...", e);
            }
            report.writeTo(dirs.getFirst());
            spec.commandLine().getOut().println(report.summary());
            return report.kept() ? 0 : 1;
        }

        private RunFacts amend(RunFacts run) {
            return run.with(
                    capMbps == null ? run.capMbps() : capMbps,
                    warmupS == null ? run.warmupUs() : Math.round(warmupS * 1e6));
        }
    }

    @Command(
            name = "availability",
            description = "Replays a trace through the availability predictor and prints its accuracy as JSON.")
    public static final class Availability implements Runnable {
        @Spec
        CommandSpec spec;

        @Parameters(paramLabel = "TRACE", description = "CSV with the header box,online_from_s,online_until_s.")
        Path traceFile;

        @Option(names = "--horizon-s", paramLabel = "H", required = true, description = "How far ahead to predict.")
        int horizonS;

        @Option(
                names = "--every-s",
                paramLabel = "E",
                required = true,
                description = "Predict at each multiple of this.")
        int everyS;

        @Option(names = "--predictions", paramLabel = "FILE", description = "Also write box,at_s,p_stays rows here.")
        @Nullable
        Path predictions;

        @Override
        public void run() {
            if (horizonS <= 0 || everyS <= 0) {
                throw new BadInput((horizonS <= 0 ? "--horizon-s" : "--every-s") + " must be above 0");
            }
            if (predictions != null
                    && predictions
                            .toAbsolutePath()
                            .normalize()
                            .equals(traceFile.toAbsolutePath().normalize())) {
                throw new BadInput("--predictions would overwrite the trace");
            }
            Trace trace = Trace.read(traceFile);
            Replay replay = new Replay(trace, horizonS, everyS);
            Accuracy accuracy =
                    predictions == null ? replay.run((_, _, _) -> {}) : PredictionsFile.write(replay, predictions);
            ObjectNode json = JsonNodeFactory.instance.objectNode();
            json.put("boxes", trace.boxes().size()).put("scored", accuracy.scored());
            json.put("stay_rate", rounded(accuracy.stayRate())).put("mean_p_stays", rounded(accuracy.meanPrediction()));
            json.put("auc", rounded(accuracy.auc())).put("brier", rounded(accuracy.brier()));
            json.put("brier_of_average", rounded(accuracy.brierOfAverage()));
            json.put("brier_skill", rounded(accuracy.brierSkill()));
            spec.commandLine().getOut().println(json);
        }

        private static @Nullable Double rounded(double value) {
            return Double.isFinite(value) ? new BigDecimal(value, new MathContext(5)).doubleValue() : null;
        }
    }
}
