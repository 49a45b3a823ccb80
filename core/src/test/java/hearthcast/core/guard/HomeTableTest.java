package hearthcast.core.guard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

class HomeTableTest {
    @Property(tries = 40, seed = "1")
    void itAgreesWithAHashMap(@ForAll long seed, @ForAll @IntRange(min = 1, max = 20_000) int homes) {
        SplittableRandom random = new SplittableRandom(seed);
        HomeTable table = new HomeTable(seed);
        Map<Long, Long> expected = new HashMap<>();
        LongUnaryOperator countDown = number -> number - 1;
        for (int round = 0; round < 4; round++) {
            for (int step = 0; step < homes; step++) {
                long home = random.nextInt(homes);
                long number = random.nextInt(4);
                table.put(home, number);
                expected.put(home, number);
            }
            IntStream.range(0, HomeTable.PARTS).forEach(part -> table.update(part, countDown));
            expected.replaceAll((_, number) -> Math.max(0, number - 1));
            expected.values().removeIf(number -> number == 0);
            assertThat(IntStream.range(0, homes))
                    .allMatch(home -> table.get(home) == expected.getOrDefault((long) home, 0L));
            assertThat(IntStream.range(0, HomeTable.PARTS).map(table::size).sum())
                    .isEqualTo(expected.size());
        }
    }
}
