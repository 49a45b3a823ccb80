package hearthcast.lab.bench.placement;

import java.util.Arrays;

/** Timers that cost no allocation: each is a number, handed back no earlier than its time. One thread owns it. */
final class Wheel {
    private static final int STEPS = 1 << 16;
    private static final int NONE = 0;

    private final int stepUs;
    private final int[] heads = new int[STEPS];

    /** Pairs of a value and the place of the next pair in its list. The first pair is never used. */
    private long[] timers = new long[1_024];

    private int used = 2;
    private int free = NONE;
    private long step;

    Wheel(int stepUs, long nowUs) {
        this.stepUs = stepUs;
        this.step = nowUs / stepUs;
    }

    /** Makes room beforehand, since growing would stall the thread. */
    void reserve(int count) {
        if (timers.length < 2 * count) {
            timers = Arrays.copyOf(timers, 2 * count);
        }
    }

    /** A time that is more than a lap away comes back after one lap. */
    void add(long atUs, long value) {
        int at = free;
        if (at != NONE) {
            free = (int) timers[at + 1];
        } else {
            reserve(used == timers.length ? used : 0);
            at = used;
            used += 2;
        }
        int head = (int) (Math.clamp(Math.ceilDiv(atUs, stepUs), step, step + STEPS - 1) % STEPS);
        timers[at] = value;
        timers[at + 1] = heads[head];
        heads[head] = at;
    }

    /** Takes out those that are due, as many as fit, and returns their number. */
    int drain(long nowUs, long[] into) {
        int count = 0;
        while (count < into.length && step * stepUs <= nowUs) {
            int head = (int) (step % STEPS);
            int at = heads[head];
            if (at == NONE) {
                step++;
            } else {
                into[count++] = timers[at];
                heads[head] = (int) timers[at + 1];
                timers[at + 1] = free;
                free = at;
            }
        }
        return count;
    }
}
