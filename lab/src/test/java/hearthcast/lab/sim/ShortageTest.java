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

/** Where the top rung does not fit for all, about as many get it as could, and few are refused. */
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
                        "at_s = 4;kind = 'boxes_offline';region = 'east';share = 1;over_s = 1")
                .score();

        assertThat(score.refused(10, 40)).isZero();
        assertThat(score.downgraded(10, 40)).isLessThan(score.requests(10, 40) * 45 / 100);
    }

    /** East has little over half of its demand for 30 s, which is about what it has read ahead. */
    @Test
    void whatIsReadAheadCarriesMostPlayersThroughAnOutage() {
        Score score = simulate(
                        steered(70, "read_ahead_s = 20"),
                        "at_s = 20;kind = 'boxes_offline';region = 'east';share = 0.955;over_s = 2;back_after_s = 26")
                .score();

        assertThat(score.refused(20, 70)).isZero();
        assertThat(score.downgraded(20, 70)).isLessThan(score.requests(20, 70) * 36 / 1_000);
    }

    /** Two segments of each of east's 60 viewers are promised before any is late. A third would be before the first has failed. */
    @Test
    void aPromiseThatIsStillOpenLowersTheNext() {
        Report report = simulate(
                steered(50, "")
                        .replace("deadline_ms = 4000", "deadline_ms = 8000")
                        .replace("[4000, 1000]", "[4000, 400]"),
                "at_s = 20;kind = 'boxes_slow';region = 'east';share = 1;uplink_share = 0.03;for_s = 30");

        assertThat(report.score().refused(20, 50)).isLessThan(60 * 5 / 2);
        // East's viewings are spoiled, and step down once or twice in 46 s. West's are a quarter, and do neither.
        assertThat(report.json().path("clean_viewing_share").asDouble()).isBetween(0.25, 0.45);
        assertThat(report.json().path("switches_per_minute").asDouble()).isBetween(1.0, 4.0);
    }

    /** Players that name their rung, in regions that cannot help each other. */
    private static String steered(int durationS, String viewers) {
        return edited(
                "duration_s = 40",
                "duration_s = " + durationS,
                "cap_mbps = 40",
                "cap_mbps = 10",
                "[viewers]",
                "[viewers]\nplayer = 'hls'\n" + viewers,
                "[network]",
                "[network]\ncross_region_mbps = 0");
    }

    private static Report simulate(String toml, String... events) {
        Report report = new Simulator(
                        parse(toml, events), ProductPolicy.DEFAULT, new PrintWriter(Writer.nullWriter()), false)
                .runUnrecorded();
        assertThat(report.violations()).isEmpty();
        return report;
    }
}
