package hearthcast.lab.collusion;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.lab.scenario.Scenario;
import hearthcast.lab.sim.ProductPolicy;
import hearthcast.lab.sim.Simulator;
import java.io.PrintWriter;
import java.io.Writer;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class PayTrialTest {
    private static final String STREET = """
            name = "street"
            seed = 4
            warmup_s = 0
            duration_s = 40
            central = { cap_mbps = 20 }
            catalog = { titles = 16, segments_per_title = 256, segment_s = 2, ladder_kbps = [4000, 400], zipf = 1.0, cache = "warm" }
            viewers = { deadline_ms = 3000, mean_watch_s = 600, read_ahead_s = 10 }
            region = [{ name = "street", boxes = 120, viewers = 60, schedulers = 1 }]
            box_class = [{ name = "box", share = 1.0, uplink_mbps = 20, slots = 2, cache_gb = 2, mean_online_s = 1e6, mean_offline_s = 1 }]
            event = [{ at_s = 5, kind = "live_event", joins = 20, over_s = 5, for_s = 35, behind_live_s = 6 }]
            collusion = { share = 0.1, %s }
            """;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ring = 4, asks_per_s = 1, grant_share = 1",
                "grant_share = 1, most_mbps = 24",
                "diverts = true, padding = 3",
                "signers = 'boxes', asks_per_s = 0.2, grant_share = 1, uplink_times = 10"
            })
    void cheatingThatWouldPayIsHeldAndNobodyElseIs(String strategy) {
        PayTrial.Result result = run(strategy);

        assertThat(result.gainWithoutHolds()).isGreaterThan(0.01);
        assertThat(result.gain()).isLessThan(0.01);
        assertThat(result.honestFlagged()).isZero();
        assertThat(result.heldWithoutCollusion()).isZero();
    }

    @Test
    void aViewerCannotHaveAnHonestBoxHeld() {
        assertThat(run("frames = true").honestHeld()).isZero();
    }

    @Test
    @ExpectedToFail(
            value = "small receipts that are spread over a wide ring look like viewing",
            withExceptions = AssertionError.class)
    void carefulCheatsGainLittleToo() {
        assertThat(run("asks_per_s = 1, grant_share = 0.06, most_mbps = 24").gain())
                .isLessThan(0.01);
    }

    private static PayTrial.Result run(String strategy) {
        Scenario scenario = Scenario.parse(STREET.replace("%s", strategy), "street");
        PayTrial trial = new PayTrial(
                scenario,
                Objects.requireNonNull(scenario.collusion()),
                ProductPolicy.DEFAULT,
                policy -> new Simulator(scenario, policy, new PrintWriter(Writer.nullWriter()), false));
        assertThat(trial.colluding().runUnrecorded().kept()).isTrue();
        return trial.compare();
    }
}
