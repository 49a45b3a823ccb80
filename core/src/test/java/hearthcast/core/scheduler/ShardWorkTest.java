package hearthcast.core.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** Counts a shard's {@link Steps}, which do not depend on the machine. */
class ShardWorkTest {
    /** About a millisecond. Asks wait behind whatever the shard is doing. */
    private static final long MOST_STEPS = 400_000;

    @Test
    void workDoesNotGrowWithTheRegionOrTheCrowd() throws ReflectiveOperationException {
        Map<String, Long> town = steps(5_000, 1_000);
        Map<String, Long> city = steps(50_000, 25_000);

        assertThat(city.get("relays")).isGreaterThan(10 * town.get("relays"));
        assertThat(city.get("roll calls")).isPositive();
        for (String kind : new String[] {"ask", "live ask", "beat", "join", "list of stock", "change of stock"}) {
            assertThat(city.get(kind)).as(kind).isPositive().isLessThan(town.get(kind) * 3 / 2);
        }
        assertThat(city).allSatisfy((kind, steps) -> assertThat(steps).as(kind).isLessThan(MOST_STEPS));
        assertThat(city.get("new segment, at worst")).isLessThan(city.get("relays"));
    }

    @SuppressWarnings("unchecked")
    private static Map<String, Long> steps(int boxes, int viewers) throws ReflectiveOperationException {
        Object throng = new Steps()
                .loadClass(Throng.class.getName())
                .getConstructor(int.class, int.class, LongSupplier.class)
                .newInstance(boxes, viewers, (LongSupplier) Steps::taken);
        return ((Supplier<Map<String, Long>>) throng).get();
    }
}
