package hearthcast.core.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class RegionTest {
    private static final int KEYS = 20_000;

    @Property(seed = "1", tries = 300)
    void aKeyRanksEveryShardOnceAndItsFirstTwoInDifferentSchedulers(
            @ForAll long key,
            @ForAll @IntRange(min = 1, max = 5) int schedulers,
            @ForAll @IntRange(min = 1, max = 6) int each) {
        int size = schedulers * each;
        Region region = region(size, schedulers);
        List<Integer> order = IntStream.range(0, size)
                .mapToObj(rank -> region.choice(key, rank))
                .toList();

        assertThat(order)
                .containsExactlyInAnyOrderElementsOf(
                        IntStream.range(0, size).boxed().toList());
        assertThat(region.choice(key, size + 1)).isEqualTo(order.get(1 % size));
        if (schedulers > 1) {
            assertThat(order.get(0) % schedulers).isNotEqualTo(order.get(1) % schedulers);
        }
    }

    @Test
    void withASchedulerAtEachOfThreeSitesEveryShelfOutlivesASite() {
        assertThat(keysWithBothKeepersAtOneSite(region(6, 3))).isZero();
    }

    @Test
    @ExpectedToFail(value = "a region does not know its schedulers' sites", withExceptions = AssertionError.class)
    void withTwoAtEachEveryShelfOutlivesASite() {
        assertThat(keysWithBothKeepersAtOneSite(region(6, 6))).isZero();
    }

    /** Schedulers are dealt round three sites. */
    private static long keysWithBothKeepersAtOneSite(Region region) {
        return LongStream.range(0, KEYS)
                .filter(key -> region.choice(key, 0) % 3 == region.choice(key, 1) % 3)
                .count();
    }

    @Test
    void theKeysOfAShardThatFailsAreSpreadEvenlyOverTheOthers() {
        Region region = region(8, 8);
        int[] first = new int[8];
        int[] heirs = new int[8];
        for (int key = 0; key < KEYS; key++) {
            first[region.choice(key, 0)]++;
            heirs[region.choice(key, 1)] += region.choice(key, 0) == 0 ? 1 : 0;
        }
        assertThat(IntStream.of(first)).allMatch(keys -> Math.abs(keys - KEYS / 8) < KEYS / 8 / 10);
        assertThat(IntStream.of(heirs).skip(1)).allMatch(keys -> Math.abs(keys - KEYS / 56) < KEYS / 56 / 5);
    }

    @Test
    void aNewShardTakesOnlyItsShareAndNoKeyMovesElsewhere() {
        Region before = region(7, 7);
        Region after = region(8, 8);
        assertThat(IntStream.range(0, KEYS)
                        .filter(key -> before.choice(key, 0) != after.choice(key, 0))
                        .map(key -> after.choice(key, 0)))
                .containsOnly(7)
                .hasSizeLessThan(KEYS / 7);
    }

    private static Region region(int shards, int schedulers) {
        return new Region("east", LongStream.rangeClosed(1, shards).boxed().toList(), schedulers, Region.UNLIMITED);
    }
}
