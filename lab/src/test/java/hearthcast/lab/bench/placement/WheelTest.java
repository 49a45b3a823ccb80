package hearthcast.lab.bench.placement;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.LongRange;
import net.jqwik.api.constraints.Size;

class WheelTest {
    private static final int STEP_US = 100;

    @Property(tries = 50, seed = "1")
    void everyTimerFiresOnceWithinAStepOfItsTime(
            @ForAll @Size(max = 2_000) List<@LongRange(max = 50_000) Long> timesUs) {
        Wheel wheel = new Wheel(STEP_US, 0);
        timesUs.forEach(atUs -> wheel.add(atUs, atUs));
        List<Long> fired = new ArrayList<>();
        long[] batch = new long[3];

        for (long nowUs = 0; nowUs <= 50_000 + STEP_US; nowUs += 10) {
            for (int count = wheel.drain(nowUs, batch); count > 0; count = wheel.drain(nowUs, batch)) {
                for (int at = 0; at < count; at++) {
                    assertThat(nowUs - batch[at]).isBetween(0L, (long) STEP_US);
                    fired.add(batch[at]);
                }
            }
        }

        assertThat(fired).containsExactlyInAnyOrderElementsOf(timesUs);
    }
}
