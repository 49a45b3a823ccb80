package hearthcast.lab.rig;

import hearthcast.transport.net.Loop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.agrona.DirectBuffer;
import org.agrona.collections.Long2ObjectHashMap;
import org.agrona.concurrent.UnsafeBuffer;

/** Delays tasks to the nearest millisecond, so that the many due together cost one wake-up. One loop owns it. */
public final class DelayLine {
    public static final int STEP_US = 1_000;

    private static final long NO_TASK = Long.MIN_VALUE;

    private final Loop loop;
    private final Long2ObjectHashMap<List<Runnable>> steps = new Long2ObjectHashMap<>();
    private long taskUs = NO_TASK;

    public DelayLine(Loop loop) {
        this.loop = loop;
    }

    /** A datagram that outlasts the call which brought it. */
    public static DirectBuffer copy(DirectBuffer datagram, int length) {
        byte[] bytes = new byte[length];
        datagram.getBytes(0, bytes);
        return new UnsafeBuffer(bytes);
    }

    /** The loop's clock, which is read once for each of these tasks. A core asks the time dozens of times in one. */
    public long nowUs() {
        return taskUs == NO_TASK ? Loop.nowUs() : taskUs;
    }

    /** The task never runs from within this call. Tasks with equal delays keep their order. */
    public void after(long delayUs, Runnable task) {
        add((nowUs() + Math.max(0, delayUs) + STEP_US / 2) / STEP_US, task);
    }

    /** The same for a time on the loop's clock, which is never anticipated. */
    public void notBefore(long atUs, Runnable task) {
        add(Math.ceilDiv(Math.max(atUs, nowUs()), STEP_US), task);
    }

    /** From now on the loop sleeps out each turn, once its timers have run and their packets have left. No packet wakes it. */
    public void workInTurns(int turnUs) {
        long beganUs = Loop.nowUs();
        loop.at(
                beganUs,
                () -> loop.execute(() -> {
                    LockSupport.parkNanos((beganUs + turnUs - Loop.nowUs()) * 1_000);
                    workInTurns(turnUs);
                }));
    }

    private void add(long step, Runnable task) {
        List<Runnable> due = steps.get(step);
        if (due == null) {
            due = new ArrayList<>();
            steps.put(step, due);
            loop.at(step * STEP_US, () -> run(steps.remove(step)));
        }
        due.add(task);
    }

    private void run(List<Runnable> due) {
        for (Runnable task : due) {
            taskUs = Loop.nowUs();
            task.run();
        }
        taskUs = NO_TASK;
    }
}
