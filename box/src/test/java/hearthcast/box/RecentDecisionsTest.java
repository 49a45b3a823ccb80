package hearthcast.box;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RecentDecisionsTest {
    @Test
    void aSlowStartIsForgottenAndSilenceLeavesNoFigure() {
        RecentDecisions decisions = new RecentDecisions();
        decisions.add(0, 51_000);
        decisions.add(8_000_000, 5_000);

        assertThat(decisions.quantileS(9_000_000, 0.99)).isEqualTo(0.051);
        assertThat(decisions.quantileS(11_000_000, 0.99)).isEqualTo(0.005);
        assertThat(decisions.quantileS(19_000_000, 0.99)).isZero();
    }
}
