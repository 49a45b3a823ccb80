package hearthcast.lab.baseline;

import static hearthcast.lab.scenario.Scenarios.SMALL;
import static hearthcast.lab.scenario.Scenarios.edited;
import static hearthcast.lab.scenario.Scenarios.parse;
import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.lab.record.Measure;
import hearthcast.lab.report.Report;
import hearthcast.lab.report.Score;
import hearthcast.lab.scenario.Scenario;
import hearthcast.lab.sim.Policies;
import hearthcast.lab.sim.Simulator;
import java.io.PrintWriter;
import java.io.Writer;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** The rivals must be worthy: a comparison with a broken baseline would flatter the product. */
@ParameterizedClass
@ValueSource(strings = {"fastest-first", "tracker"})
class BaselineTest {
    @Parameter
    String policy;

    @Test
    void aCalmFleetPlaysTheTopRungFromPeersThoughATrackerDies() {
        Score score = run(parse(SMALL, "at_s=8;kind='kill';role='scheduler';region='east';index=0"))
                .score();
        assertThat(score.refused(0, 40) + score.downgraded(0, 40)).isZero();
        assertThat(score.totalEgressBytes()).isLessThan(score.total(Measure.PLAYED_BYTES) / 50);
    }

    @Test
    void boxesThatBoastCostNoRequest() {
        Score score = run(parse(edited(
                        "uplink_mbps = 8",
                        "uplink_mbps = 40\nreal_uplink_share = 0.05",
                        "duration_s = 40",
                        "duration_s = 80")))
                .score();
        assertThat(score.refused(0, 80) + score.downgraded(0, 80)).isZero();
    }

    @Test
    void boxesCacheALiveStreamThatTheOriginCouldNotCarry() {
        Score score = run(parse(SMALL, "at_s=5;kind='live_event';joins=80;over_s=5;for_s=35;behind_live_s=12"))
                .score();
        assertThat(score.total(Measure.COPIED_BYTES)).isPositive();
        assertThat(score.refused(28, 40)).isLessThan(score.requests(28, 40) / 20);
    }

    @Test
    void playersStepDownInAnOutageAndClimbBack() {
        String gone = "at_s=10;kind='boxes_offline';share=1;over_s=1;back_after_s=30;region=";
        Score score = run(parse(
                        edited("duration_s = 40", "duration_s = 100", "cap_mbps = 40", "cap_mbps = 160"),
                        gone + "'east'",
                        gone + "'west'"))
                .score();
        assertThat(score.downgraded(25, 38)).isGreaterThan(score.requests(25, 38) / 2);
        assertThat(score.refused(25, 38)).isLessThan(score.requests(25, 38) / 10);
        assertThat(score.refused(85, 100) + score.downgraded(85, 100)).isZero();
    }

    @Test
    void hlsPlayersBehindRoutersReadAheadFromPeersWhileEveryTrackerIsAway() {
        String away = "at_s=25;kind='kill';role='scheduler';index='all';back_after_s=8;region=";
        String homes = edited(
                "mean_watch_s = 600",
                "mean_watch_s = 600\nplayer = 'hls'\nread_ahead_s = 24",
                "cross_region_rtt_ms = 40",
                "cross_region_rtt_ms = 40\nipv6_share = 0.4\n[network.nat]\nrestricted = 0.3\nport_restricted = 0.5\nsymmetric = 0.2");
        Score score = run(parse(homes, away + "'east'", away + "'west'")).score();
        assertThat(score.refused(20, 40)).isZero();
        assertThat(score.downgraded(20, 40)).isLessThan(score.requests(20, 40) / 50);
        assertThat(score.total(Measure.FETCHES_NOT_ALLOWED)).isZero();
    }

    @Test
    void theSameSeedGivesTheSameReport() {
        Scenario scenario = parse(
                edited("slots = 1", "slots = 1\ncorrupt_rate = 0.2\nstall_rate = 0.2"),
                "at_s=5;kind='live_event';joins=40;over_s=5;for_s=30;behind_live_s=8");
        assertThat(run(scenario).json()).isEqualTo(run(scenario).json());
    }

    private Report run(Scenario scenario) {
        Report report = new Simulator(
                        scenario, Policies.named(policy, Map.of()), new PrintWriter(Writer.nullWriter()), false)
                .runUnrecorded();
        assertThat(report.violations()).isEmpty();
        return report;
    }
}
