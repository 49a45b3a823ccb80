package hearthcast.core.pool;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class NeighboursTest {
    private final Neighbours neighbours = new Neighbours();

    @Test
    void slowBoxesThatAreMinutesApartShowNoFullLink() {
        for (long box = 1; box <= 3; box++) {
            neighbours.onFarSpeed(box, 60_000, 0.01, box * 120_000_000);
        }

        assertThat(neighbours.isLinkFull()).isFalse();
    }

    @Test
    void onlySeveralSlowBoxesInARowShowAFullLink() {
        for (long box : new long[] {1, 1, 1, 2, 1, 2}) {
            neighbours.onFarSpeed(box, 60_000, 0.01, 0);
            assertThat(neighbours.isLinkFull()).isFalse();
        }
        neighbours.onFarSpeed(3, 60_000, 0.01, 0);
        assertThat(neighbours.isLinkFull()).isTrue();
        neighbours.onFarSpeed(4, 3_000_000, 0.5, 0);
        assertThat(neighbours.isLinkFull()).isFalse();
    }
}
