package hearthcast.core.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class HoldersTest {
    @Test
    void agreesWithAMapThroughPutsAndRemovals() {
        SplittableRandom random = new SplittableRandom(1);
        Holders holders = new Holders();
        Map<Integer, Long> expected = new HashMap<>();
        for (int step = 0; step < 50_000; step++) {
            int box = random.nextInt(1 + step / 20);
            int at = holders.find(box);
            assertThat(holders.slots[at]).isEqualTo(expected.getOrDefault(box, 0L));
            if (random.nextInt(3) > 0) {
                long entry = (1L + step) << 32 | (long) box << 8 | random.nextInt(256);
                holders.put(entry);
                expected.put(box, entry);
            } else if (expected.remove(box) != null) {
                holders.removeAt(at);
            }
        }
        assertThat(holders.size).isEqualTo(expected.size());
        assertThat(Arrays.stream(holders.slots).filter(entry -> entry != 0))
                .containsExactlyInAnyOrderElementsOf(expected.values());
    }
}
