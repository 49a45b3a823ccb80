package hearthcast.lab.sim;

import static hearthcast.lab.scenario.Scenarios.edited;
import static hearthcast.lab.scenario.Scenarios.parse;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hearthcast.lab.report.Report;
import hearthcast.lab.report.Score;
import hearthcast.lab.scenario.Event;
import java.io.PrintWriter;
import java.io.Writer;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Twelve viewers who have no boxes, and need 48 Mbps from origins for the top rung. */
@Tag("virtual-time")
class SickServersTest {
    private static final String ORIGIN = "at_s=5;role='origin';index=0;";

    @ParameterizedTest
    @ValueSource(
            strings = {
                "kind='thin_line';mbps=2",
                "kind='bad_link';loss=1;direction='out'",
                "kind='bad_link';loss=0.5;from='viewers'",
                "kind='bad_link';delay_ms=2000",
                "kind='stutter';share=0.99;spell_s=1"
            })
    void aLoneOriginsSicknessReachesViewersUntilItEnds(String sickness) {
        Score score = run("hearthcast", 1, 200, ORIGIN + "for_s=20;" + sickness);

        assertThat(score.refused(10, 20)).isGreaterThan(score.requests(10, 20) / 2);
        assertThat(score.refused(50, 60)).isZero();
    }

    @ParameterizedTest
    @ValueSource(strings = {"hearthcast", "tracker", "fastest-first"})
    void aDeadOriginsShareGoesToTheOthersUnderEveryPolicy(String policy) {
        Score score = run(policy, 3, 17, ORIGIN + "kind='kill'");

        assertThat(score.refused(8, 20))
                .as("12 Mbps on the lowest rung, from 11")
                .isPositive();
        assertThat(score.refused(40, 52)).isLessThan(score.refused(8, 20) / 2);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "kind='thin_line';mbps=0.4",
                "kind='thin_line';mbps=3",
                "kind='bad_link';loss=0.1",
                "kind='bad_link';loss=1;direction='out';from='viewers'",
                "kind='stutter';share=0.99;spell_s=0.15"
            })
    void oneSickOriginOfThreeCostsNoRefusal(String sickness) {
        assertThat(run("hearthcast", 3, 400, ORIGIN + "for_s=55;" + sickness).refused(5, 60))
                .isZero();
    }

    @Test
    void randomSicknessBreaksNoPromiseAndServiceReturns() {
        PrintWriter quiet = new PrintWriter(Writer.nullWriter());

        assertThat(RandomTrial.runAll(RandomScenario.FIRST_SICK_SEED, 4, ProductPolicy.DEFAULT, quiet))
                .allSatisfy(trial -> assertThat(trial.problems()).isEmpty());
    }

    @Test
    void norDoesItUnderALowLatencyChannel() {
        PrintWriter quiet = new PrintWriter(Writer.nullWriter());

        assertThat(RandomScenario.draw(RandomScenario.FIRST_PARTS_SEED).events())
                .anyMatch(event -> event instanceof Event.Live live && live.partUs() > 0);
        assertThat(RandomTrial.runAll(RandomScenario.FIRST_PARTS_SEED, 4, ProductPolicy.DEFAULT, quiet))
                .allSatisfy(trial -> assertThat(trial.problems()).isEmpty());
    }

    @Test
    void anEventThatWouldDoNothingIsRefused() {
        assertThatThrownBy(() -> run("hearthcast", 1, 200, ORIGIN + "for_s=1;kind='bad_link'"))
                .hasMessageContaining("delay_ms or loss");
        assertThatThrownBy(
                        () -> run("hearthcast", 1, 200, "at_s=1;role='ledger';index=0;for_s=1;kind='thin_line';mbps=1"))
                .hasMessageContaining("role");
    }

    private static Score run(String policy, int origins, int capMbps, String... events) {
        String world = edited(
                "cap_mbps = 40", "cap_mbps = " + capMbps + "\norigins = " + origins,
                "duration_s = 40", "duration_s = 60",
                "boxes = 200", "boxes = 0",
                "boxes = 100", "boxes = 0",
                "viewers = 60", "viewers = 12",
                "viewers = 20", "viewers = 0");
        Report report = new Simulator(
                        parse(world, events),
                        Policies.named(policy, Map.of()),
                        new PrintWriter(Writer.nullWriter()),
                        false)
                .runUnrecorded();
        assertThat(report.violations()).isEmpty();
        return report.score();
    }
}
