package hearthcast.lab.sim.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class TimelineTest {
    private record Task(long dueUs, int order) {}

    @Property(tries = 30, seed = "1")
    void runsEveryTaskAtItsTimeAndTiesInOrderOfScheduling(@ForAll long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        Timeline timeline = new Timeline(-5_000_000);
        List<Task> scheduled = new ArrayList<>();
        List<Task> ran = new ArrayList<>();
        for (int root = 0; root < 100; root++) {
            schedule(timeline, random, 4, scheduled, ran);
        }
        while (ran.size() < scheduled.size()) {
            timeline.runUntil(timeline.nowUs() + random.nextLong(3_000_000));
        }

        scheduled.sort(Comparator.comparingLong(Task::dueUs).thenComparingInt(Task::order));
        assertThat(ran).isEqualTo(scheduled);
    }

    private static void schedule(
            Timeline timeline, SplittableRandom random, int depth, List<Task> scheduled, List<Task> ran) {
        long delayUs = random.nextLong(1L << random.nextInt(28));
        Task task = new Task(timeline.nowUs() + delayUs, scheduled.size());
        scheduled.add(task);
        timeline.after(delayUs, () -> {
            ran.add(new Task(timeline.nowUs(), task.order));
            for (int child = 0; depth > 0 && child < 2; child++) {
                schedule(timeline, random, depth - 1, scheduled, ran);
            }
        });
    }
}
