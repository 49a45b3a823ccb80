package hearthcast.lab.sim;

import static hearthcast.lab.scenario.Scenarios.SMALL;
import static hearthcast.lab.scenario.Scenarios.edited;
import static hearthcast.lab.scenario.Scenarios.parse;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hearthcast.BadInput;
import hearthcast.core.catalog.Region;
import hearthcast.lab.report.Report;
import hearthcast.lab.scenario.Scenario;
import hearthcast.lab.world.WarmCaches;
import hearthcast.lab.world.World;
import hearthcast.protocol.Tuning;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("virtual-time")
class SimulatorTest {
    private static final PrintWriter QUIET = new PrintWriter(Writer.nullWriter());

    private static final Scenario STORMY = parse(
            edited(
                    "[network]",
                    "[network]\nloss = 0.01\nclock_drift_ppm = 500",
                    "slots = 1",
                    "slots = 1\ncorrupt_rate = 0.2\nreplay_rate = 0.5"),
            "at_s=5;kind='live_event';joins=40;over_s=5;for_s=30;behind_live_s=8",
            "at_s=8;kind='kill';role='scheduler';region='east';index=0;back_after_s=5",
            "at_s=10;kind='boxes_offline';region='west';share=0.9;over_s=1;back_after_s=10",
            "at_s=12;kind='kill';role='ledger';index='all'",
            "at_s=15;kind='partition';role='origin';index=0;from='viewers';for_s=5",
            "at_s=20;kind='pause';role='scheduler';region='east';index=1;for_s=15");

    @Test
    void aCalmFleetPlaysEveryRequestFromPeers() {
        Report report = simulator(parse(SMALL)).runUnrecorded();

        assertThat(report.violations()).isEmpty();
        assertThat(report.score().requests(4, 40)).isEqualTo(80 * 9);
        assertThat(report.score().refused(4, 40)).isZero();
        assertThat(report.json().get("central_share").asDouble()).isLessThan(0.02);
    }

    @Test
    void theReportDependsOnTheSeedAndNotOnWhetherARecordIsWritten(@TempDir Path folder) {
        Report report = simulator(STORMY).runUnrecorded();

        assertThat(report.violations()).isEmpty();
        assertThat(simulator(STORMY).runRecorded(folder).json()).isEqualTo(report.json());

        assertThat(simulator(STORMY.withSeed(4)).runUnrecorded().json().get("copy_share"))
                .isNotEqualTo(report.json().get("copy_share"));
    }

    @Test
    void theReportIsTheSameOnAnyNumberOfThreads() {
        Report alone = simulator(STORMY).inLanes(4).runUnrecorded();

        assertThat(alone.violations()).isEmpty();
        assertThat(simulator(STORMY).inLanes(4).onThreads(3).runUnrecorded().json())
                .isEqualTo(alone.json());
    }

    @Test
    void withEverySchedulerDeadRunsGoOnAndOtherRequestsAreRefusedInTime() {
        Report fromTheStart = withSchedulersKilledAt(0);
        assertThat(fromTheStart.violations()).isEmpty();
        assertThat(fromTheStart.score().refused(20, 36)).isEqualTo(80 * 4);

        Report later = withSchedulersKilledAt(10);
        assertThat(later.violations()).isEmpty();
        assertThat(later.json().get("not_applied")).isEmpty();
        assertThat(later.score().refused(20, 36))
                .as("pools and passes outlive their shards")
                .isZero();
    }

    @Test
    void anEventAfterTheEndIsReportedAsNotApplied() {
        Report report = simulator(parse(SMALL, "at_s=40;kind='kill';role='origin';index=0"))
                .runUnrecorded();
        assertThat(report.json().get("not_applied").toString()).contains("event 0");
    }

    @Test
    void aScenarioThatCannotFitIsRefusedAtOnce() {
        assertThatThrownBy(() -> simulator(parse(edited("boxes = 200", "boxes = 400000000"))))
                .isInstanceOf(BadInput.class)
                .hasMessageContaining("GB of heap");
    }

    @Test
    void rivalsRefuseAChannelInPartsBeforeTheyRun() {
        Scenario inParts =
                parse(SMALL, "at_s=8;kind='live_event';joins=5;over_s=5;for_s=20;behind_live_s=3;part_s=0.5");

        for (String rival : List.of("tracker", "fastest-first")) {
            assertThatThrownBy(() -> new Simulator(inParts, Policies.named(rival, Map.of()), QUIET, false))
                    .isInstanceOf(BadInput.class)
                    .hasMessageContainingAll(rival, "part_s");
        }
    }

    @Test
    void scarceCachesStartWithoutPredictionOnlyWhereItIsSwitchedOff() {
        Scenario scarce = parse(edited(
                "cache_gb = 4", "cache_gb = 0.15",
                "cache_gb = 2", "cache_gb = 0.1",
                "mean_online_s = 900000000", "mean_online_s = 40000",
                "mean_offline_s = 1", "mean_offline_s = 9000"));
        World world = new World(scarce, 1, 1);
        Region shards = new Region("east", List.of(1L, 2L, 3L), 0);
        Function<String, Map<Integer, Map<Integer, Integer>>> caches = policy -> {
            Map<Integer, Map<Integer, Integer>> dealt = new HashMap<>();
            boolean predicts = Policies.named(policy, Map.of()).startsFromPrediction();
            WarmCaches.deal(world, 0, shards, false, predicts, dealt::put);
            return dealt;
        };

        assertThat(caches.apply("hearthcast"))
                .isEqualTo(caches.apply("tracker"))
                .isNotEqualTo(caches.apply("no-prediction"));
    }

    @Test
    void tuningIsChangedByName() {
        Tuning tuning = ((ProductPolicy) Policies.named("no-hedging", Map.of("beatUs", "9000000"))).tuning();

        assertThat(tuning.beatUs()).isEqualTo(9_000_000);
        assertThat(tuning.hedging()).isFalse();
        assertThatThrownBy(() -> Policies.named("hearthcast", Map.of("term", "1")))
                .hasMessageContaining("beatUs");
        assertThatThrownBy(() -> Policies.named("hearthcast", Map.of("beatUs", "x")))
                .isInstanceOf(BadInput.class);
    }

    private static Report withSchedulersKilledAt(int seconds) {
        String kill = "at_s=" + seconds + ";kind='kill';role='scheduler';index='all';region=";
        return simulator(parse(SMALL, kill + "'east'", kill + "'west'")).runUnrecorded();
    }

    private static Simulator simulator(Scenario scenario) {
        return new Simulator(scenario, ProductPolicy.DEFAULT, QUIET, false);
    }
}
