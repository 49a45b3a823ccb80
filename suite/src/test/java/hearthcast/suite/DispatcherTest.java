package hearthcast.suite;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.suite.Dispatcher.Start;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DispatcherTest {
    @Test
    void everyJobRunsOnceAndNoneThatCannotYieldOnTheCoresOfOneThatIsHeldToRealTime() {
        for (int seed = 0; seed < 300; seed++) {
            Random random = new Random(seed);
            int cores = 1 + random.nextInt(40);
            boolean canPin = random.nextInt(4) > 0;
            List<Job> jobs = IntStream.range(0, 1 + random.nextInt(80))
                    .mapToObj(n -> new Job(
                            "module" + n,
                            List.of(),
                            List.of(
                                            CoreNeed.SHARED,
                                            CoreNeed.SHARED,
                                            CoreNeed.SHARED,
                                            CoreNeed.SPARE,
                                            CoreNeed.own(4),
                                            CoreNeed.WHOLE_MACHINE)
                                    .get(random.nextInt(6)),
                            new Cost(random.nextInt(100), random.nextInt(400))))
                    .toList();
            Dispatcher dispatcher =
                    new Dispatcher(jobs, IntStream.range(0, cores).boxed().toList(), canPin);
            List<Start> running = new ArrayList<>();
            List<Job> ran = new ArrayList<>();

            while (!dispatcher.isDone()) {
                running.addAll(dispatcher.poll(_ -> random.nextDouble()));
                assertThat(running).as("seed %d", seed).isNotEmpty();
                assertThat(running).extracting(Start::seat).doesNotHaveDuplicates();
                for (Start own : running) {
                    if (own.job().ownCores() > 0) {
                        assertThat(own.cores())
                                .hasSizeGreaterThanOrEqualTo(
                                        canPin ? Math.min(cores, own.job().ownCores()) : cores);
                        assertThat(running)
                                .filteredOn(other -> !other.yields()
                                        && other.cores().stream().anyMatch(own.cores()::contains))
                                .containsExactly(own);
                    }
                }
                Start ended = running.remove(random.nextInt(running.size()));
                dispatcher.onEnded(ended);
                ran.add(ended.job());
            }
            assertThat(ran).containsExactlyInAnyOrderElementsOf(jobs);
        }
    }

    @Test
    void aLongClassIsSplitUnlessItsTestsAreTiedAndNoTestIsLeftOut() {
        Cost minute = new Cost(60, 1);
        RecordedTimes times =
                new RecordedTimes(Map.of("Long#a", minute, "Long#b", minute, "Story#a", minute, "Story#b", minute));
        List<Unit> units = List.of(
                new Unit("1", "Long", "a", false, CoreNeed.SHARED),
                new Unit("2", "Long", "b", false, CoreNeed.SHARED),
                new Unit("3", "Long", "unrecorded", false, CoreNeed.SHARED),
                new Unit("4", "Long", "timed", false, CoreNeed.own(4)),
                new Unit("5", "Story", "a", true, CoreNeed.SHARED),
                new Unit("6", "Story", "b", true, CoreNeed.SHARED));

        assertThat(Job.of("module", units, times))
                .extracting(job ->
                        String.join("", job.units().stream().map(Unit::id).toList()))
                .containsExactlyInAnyOrder("1", "2", "3", "4", "56");
    }
}
