package hearthcast.lab.sim.net;

import hearthcast.lab.record.Recorder;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.IntFunction;

/**
 * Advances all lanes together, in windows no longer than the shortest delay between two machines. Nothing sent in a window
 * can arrive within it, so the lanes need no locks, and the result does not depend on how many threads run them or how
 * those are scheduled.
 *
 * <p>Tasks given to this class run between windows, while every lane stands still at their exact time. They alone may
 * touch more than one lane, or change what all lanes read.
 */
public final class Lanes implements AutoCloseable {
    /** How much has been simulated. */
    public record Work(long tasks, long datagrams, long transfers) {}

    private record Interlude(long atUs, long order, Runnable task) {}

    private final List<Lane> lanes = new ArrayList<>();
    private final PriorityQueue<Interlude> interludes =
            new PriorityQueue<>(Comparator.comparingLong(Interlude::atUs).thenComparingLong(Interlude::order));
    private final long windowUs;
    private final Gang gang;
    private long nowUs;
    private long windowEndUs;
    private long scheduled;

    /** How many lanes there are and how long a window may be, which shape the result; and the threads, which do not. */
    public record Shape(int lanes, long windowUs, int threads) {
        public static final Shape SINGLE = new Shape(1, Integer.MAX_VALUE, 1);
    }

    public Lanes(Shape shape, long startUs, long seed, IntFunction<Recorder> recorders) {
        windowUs = shape.windowUs;
        nowUs = startUs;
        SplittableRandom random = new SplittableRandom(seed);
        for (int number = 0; number < shape.lanes; number++) {
            lanes.add(new Lane(number, shape.lanes, startUs, random.split(), recorders.apply(number)));
        }
        // The servers' lanes come last and are the longest, so they are started first.
        List<Lane> longestFirst = List.copyOf(lanes.reversed());
        gang = new Gang(
                shape.lanes, shape.threads, number -> longestFirst.get(number).runWindow(lanes, windowEndUs));
    }

    public List<Lane> all() {
        return lanes;
    }

    /** The time between windows. Within one, ask the lane. */
    public long nowUs() {
        return nowUs;
    }

    public void at(long atUs, Runnable task) {
        interludes.add(new Interlude(Math.max(atUs, nowUs), scheduled++, task));
    }

    /** Runs the task after each period, for good. */
    public void every(long periodUs, Runnable task) {
        at(nowUs + periodUs, () -> {
            task.run();
            every(periodUs, task);
        });
    }

    public void runUntil(long untilUs) {
        do {
            Interlude next = interludes.peek();
            windowEndUs = Math.min(Math.min(untilUs, nowUs + windowUs), next == null ? untilUs : next.atUs);
            gang.runAll();
            nowUs = windowEndUs;
            while (!interludes.isEmpty() && interludes.element().atUs <= nowUs) {
                interludes.remove().task.run();
            }
        } while (nowUs < untilUs);
    }

    public Work work() {
        return new Work(
                lanes.stream().mapToLong(Lane::tasksRun).sum(),
                lanes.stream().mapToLong(lane -> lane.datagrams).sum(),
                lanes.stream().mapToLong(lane -> lane.transfers).sum());
    }

    /** Ends the threads and closes the recorders. */
    @Override
    public void close() {
        gang.close();
        lanes.forEach(lane -> lane.recorder().close());
    }
}
