package hearthcast.box;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.core.catalog.SegmentKey;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class SegmentSizesTest {
    @Property(tries = 30, seed = "1")
    void agreesWithAMap(@ForAll long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        SegmentSizes sizes = new SegmentSizes();
        Map<Long, Long> model = new HashMap<>();
        for (int step = 0; step < 500; step++) {
            long key = SegmentKey.of(random.nextInt(2), random.nextInt(3), random.nextInt(3) * 1_500);
            long known = model.getOrDefault(key, SegmentSizes.ABSENT);
            assertThat(sizes.get(key)).isEqualTo(known);
            if (known == SegmentSizes.ABSENT && random.nextBoolean()) {
                sizes.add(key, step);
                model.put(key, (long) step);
            } else {
                assertThat(sizes.remove(key)).isEqualTo(known);
                model.remove(key);
            }
            assertThat(sizes.count()).isEqualTo(model.size());
            assertThat(sizes.keys()).containsExactlyInAnyOrderElementsOf(model.keySet());
        }
    }
}
