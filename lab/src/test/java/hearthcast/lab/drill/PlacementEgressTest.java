package hearthcast.lab.drill;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PlacementEgressTest {
    @Test
    void aRiseCountsOnceItHasLastedAndAFallAtOnce() {
        assertThat(covered(10, 10, 10, 50, 50, 50, 20)).containsExactly(0L, 0L, 10L, 10L, 10L, 50L, 20L);
    }

    @Test
    void nothingCountsBeyondASchedulersPartOfHalfTheCap() {
        assertThat(covered(900, 900, 900)).endsWith(125L);
    }

    private static List<Long> covered(int... bytesInEachHalfSecond) {
        PlacementEgress egress = new PlacementEgress(1_000, 2);
        return IntStream.range(0, bytesInEachHalfSecond.length)
                .mapToObj(half -> IntStream.range(0, bytesInEachHalfSecond[half])
                        .mapToLong(nth -> egress.covered(half * 500_000L + nth, 1))
                        .sum())
                .toList();
    }
}
