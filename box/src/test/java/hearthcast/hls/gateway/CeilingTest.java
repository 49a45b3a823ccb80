package hearthcast.hls.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CeilingTest {
    private static final long S = 1_000_000_000;

    private final Ceiling ceiling = new Ceiling();

    @Test
    void aFailedRungReopensOnlyWhenLowerOnesArriveFastEnough() {
        ceiling.onShortage(4000, 0);
        assertThat(ceiling.closedForMs(2000, S)).isZero();
        assertThat(ceiling.closedForMs(8000, S)).isEqualTo(3000);

        ceiling.onDelivered(2000, 4000, 3 * S, 10 * S);
        assertThat(ceiling.closedForMs(4000, 10 * S)).isPositive();
        ceiling.onDelivered(2000, 4000, S, 14 * S);
        assertThat(ceiling.closedForMs(4000, 14 * S)).isZero();
        assertThat(ceiling.closedForMs(8000, 14 * S)).isPositive();
    }

    @Test
    void aSecondFailureOnTheWayDownClosesTheRungsBetween() {
        ceiling.onShortage(8000, 0);
        ceiling.onShortage(4000, 2 * S);

        assertThat(ceiling.closedForMs(1000, 2 * S)).isEqualTo(4000);
    }

    @Test
    void theHoldDoublesWhileARungKeepsFailingAndThenIsForgotten() {
        assertThat(ceiling.onShortage(4000, 0)).isEqualTo(4000);
        assertThat(ceiling.onShortage(4000, 5 * S)).isEqualTo(8000);
        assertThat(ceiling.onShortage(4000, 15 * S)).isEqualTo(16_000);
        assertThat(ceiling.onShortage(4000, 300 * S)).isEqualTo(4000);
    }
}
