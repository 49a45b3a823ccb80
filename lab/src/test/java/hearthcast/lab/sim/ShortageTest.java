package hearthcast.lab.sim;

import static hearthcast.lab.scenario.Scenarios.edited;
import static hearthcast.lab.scenario.Scenarios.parse;
import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.lab.report.Report;
import hearthcast.lab.report.Score;
import java.io.PrintWriter;
import java.io.Writer;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Where the top rung does not fit for all, about as many get it as could, and nobody is refused. */
@Tag("virtual-time")
class ShortageTest {
    /** East's 60 viewers need 240 Mbps, and have 160. So 42% of them must play the lowest rung, which is 31% of all viewers. */
    @Test
    void aFullLinkCarriesWholeSegmentsForAsManyAsItCan() {
        Score score = simulate(
                edited(
                        "cap_mbps = 40",
                        "cap_mbps = 10",
                        "[4000, 1000]",
                        "[4000, 800]",
                        "boxes = 100",
                        "boxes = 200",
                        "[network]",
                        "[network]\ncross_region_mbps = 150"),
                "at_s = 4;kind = 'boxes_offline';region = 'east';share = 1;over_s = 1");

        assertThat(score.refused(10, 40)).isZero();
        assertThat(score.downgraded(10, 40)).isLessThan(score.requests(10, 40) * 45 / 100);
    }

    private static Score simulate(String toml, String... events) {
        Report report = new Simulator(
                        parse(toml, events), ProductPolicy.DEFAULT, new PrintWriter(Writer.nullWriter()), false)
                .runUnrecorded();
        assertThat(report.violations()).isEmpty();
        return report.score();
    }
}
