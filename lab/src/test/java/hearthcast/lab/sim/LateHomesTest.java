package hearthcast.lab.sim;

import static hearthcast.lab.scenario.Scenarios.SMALL;
import static hearthcast.lab.scenario.Scenarios.parse;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hearthcast.lab.report.Report;
import hearthcast.lab.report.Score;
import java.io.PrintWriter;
import java.io.Writer;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("virtual-time")
class LateHomesTest {
    private static final String EAST = "at_s=8;kind='homes_late';region='east';for_s=12;";

    @ParameterizedTest
    @ValueSource(strings = {"delay_ms=2500", "packets_per_s=0.1;queue_ms=2000"})
    void aLateLineCostsItsHomesRequestsWhileItLasts(String line) {
        Score score = run(EAST + "share=1;" + line);

        assertThat(score.refused(0, 4)).isZero();
        assertThat(score.refused(12, 16)).isGreaterThan(score.requests(12, 16) / 2);
        assertThat(score.refused(36, 40)).isZero();
    }

    @Test
    void anEventThatWouldDoNothingIsRefused() {
        assertThatThrownBy(() -> run(EAST + "share=1")).hasMessageContaining("delay_ms or packets_per_s");
    }

    private static Score run(String event) {
        Report report = new Simulator(
                        parse(SMALL, event), ProductPolicy.DEFAULT, new PrintWriter(Writer.nullWriter()), false)
                .runUnrecorded();
        assertThat(report.violations()).isEmpty();
        return report.score();
    }
}
