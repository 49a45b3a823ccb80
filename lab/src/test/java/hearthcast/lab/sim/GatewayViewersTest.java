package hearthcast.lab.sim;

import static hearthcast.lab.scenario.Scenarios.edited;
import static hearthcast.lab.scenario.Scenarios.parse;
import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.lab.record.Measure;
import hearthcast.lab.report.Report;
import hearthcast.lab.report.Score;
import java.io.PrintWriter;
import java.io.Writer;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What only players behind a gateway meet: live playlists, and the late choice of a rung. */
@Tag("virtual-time")
class GatewayViewersTest {
    private static final int END_S = 100;
    private static final String MATCH =
            "at_s = 4;kind = 'live_event';joins = 40;over_s = 4;for_s = 96;behind_live_s = 12";

    @ParameterizedTest
    @ValueSource(strings = {"hls", "gateway"})
    void livePlaylistsStayFreshWhileASchedulerAndBoxesFail(String player) {
        Score score = simulate(
                player,
                MATCH,
                "at_s = 30;kind = 'kill';role = 'scheduler';region = 'east';index = 0;back_after_s = 30",
                "at_s = 50;kind = 'boxes_offline';region = 'east';share = 0.5;over_s = 2");

        assertThat(score.total(Measure.RELOADS)).isGreaterThan(40 * 20);
        assertThat(score.total(Measure.STALE_RELOADS)).isZero();
    }

    @Test
    void theyGoStaleWithoutAnOriginAndAreFreshSoonAfterItIsBack() {
        Score score = simulate("gateway", MATCH, "at_s = 30;kind = 'kill';role = 'origin';index = 0;back_after_s = 30");

        assertThat(score.total(Measure.STALE_RELOADS, 0, 30)).isZero();
        assertThat(score.total(Measure.STALE_RELOADS, 50, 60))
                .isPositive()
                .isEqualTo(score.total(Measure.RELOADS, 50, 60));
        assertThat(score.total(Measure.STALE_RELOADS, 80, END_S)).isZero();
    }

    /** Boxes and the cap are left with about 200 Mbps, for viewers who need 320 on the top rung and 80 on the lowest. */
    @Test
    void anAutomaticStreamFallsToALowerRungInTimeAndClimbsBack() {
        String slump = "at_s = 10;kind = 'boxes_slow';share = 1;uplink_share = 0.04;for_s = 50;region = ";
        Score score = simulate("gateway", slump + "'east'", slump + "'west'");

        assertThat(score.downgraded(10, 60)).isGreaterThan(score.requests(10, 60) / 10);
        assertThat(score.refused(0, END_S)).isLessThan(score.requests(10, 60) / 100);
        assertThat(score.downgraded(90, END_S)).isLessThan(score.requests(90, END_S) / 20);
    }

    private static Score simulate(String player, String... events) {
        String toml = edited(
                "duration_s = 40",
                "duration_s = " + END_S,
                "[viewers]",
                "[viewers]\nread_ahead_s = 24\nplayer = '" + player + "'");
        Report report = new Simulator(
                        parse(toml, events), ProductPolicy.DEFAULT, new PrintWriter(Writer.nullWriter()), false)
                .runUnrecorded();
        assertThat(report.violations()).isEmpty();
        return report.score();
    }
}
