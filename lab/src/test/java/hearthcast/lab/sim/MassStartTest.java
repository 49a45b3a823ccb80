package hearthcast.lab.sim;

import static hearthcast.lab.scenario.Scenarios.edited;
import static hearthcast.lab.scenario.Scenarios.parse;
import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.lab.report.Report;
import java.io.PrintWriter;
import java.io.Writer;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A hundred players start in each of four seconds. Full lists for them all would take about 2,000 datagrams a second. */
@Tag("virtual-time")
class MassStartTest {
    @Test
    void playersThatStartTogetherDoNotDrownTheirScheduler() {
        String world = edited(
                "warmup_s = 4", "warmup_s = 0",
                "duration_s = 40", "duration_s = 8",
                "cap_mbps = 40", "cap_mbps = 17",
                "[4000, 1000]", "[4000, 400]",
                "mean_watch_s = 600", "mean_watch_s = 600\nplayer = 'hls'\nread_ahead_s = 24",
                "cross_region_rtt_ms = 40", "cross_region_mbps = 0\n[network.nat]\nport_restricted = 0.9",
                "boxes = 200", "boxes = 600",
                "viewers = 60", "viewers = 400",
                "schedulers = 3", "schedulers = 1\nscheduler_datagrams_per_s = 600",
                "boxes = 100", "boxes = 0",
                "viewers = 20", "viewers = 0");
        Report report = new Simulator(
                        parse(world),
                        Policies.named("hearthcast", Map.of()),
                        new PrintWriter(Writer.nullWriter()),
                        false)
                .runUnrecorded();

        assertThat(report.violations()).isEmpty();
        assertThat(report.score().requests(0, 8)).isEqualTo(800);
        assertThat(report.score().refused(0, 8)).isZero();
    }
}
