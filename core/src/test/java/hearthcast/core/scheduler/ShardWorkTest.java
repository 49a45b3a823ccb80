package hearthcast.core.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.core.catalog.Catalog;
import hearthcast.core.catalog.Region;
import hearthcast.core.catalog.Shelf;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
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

    @Test
    void aLargeCataloguesPlanIsMadeALittleAtATime() {
        Catalog catalog = Throng.catalog(1_000);
        Region region = new Region("east", List.of(1L, 2L, 3L), 0);
        ShelfPlan.Draft draft = new ShelfPlan.Draft(catalog, region, 0, Cutting.NONE);

        assertThat(Stream.generate(() -> draft.advance(256)).limit(4)).containsExactly(false, false, false, true);
        ShelfPlan plan = new ShelfPlan(draft);
        assertThat(plan.shelves)
                .containsExactly(IntStream.range(Shelf.firstOf(0), Shelf.firstOf(1_000))
                        .filter(shelf -> region.keeps(shelf, 0))
                        .toArray());
        assertThat(plan.weights).containsExactly(new ShelfPlan(catalog, region, 0, Cutting.NONE).weights);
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
