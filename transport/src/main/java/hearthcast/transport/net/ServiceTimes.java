package hearthcast.transport.net;

import java.util.List;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * How long a socket's datagrams took, from their arrival in the kernel until their answers had been handed back to it. So it
 * holds all of a server's part in a slow answer, and nothing of the network's. One thread writes; any thread may read.
 */
public final class ServiceTimes {
    public static final List<Integer> STEPS_MS = List.of(0, 3, 6, 8, 10, 15, 20, 30, 50, 100, 300, 1_000);

    private static final int[] STEPS_US =
            STEPS_MS.stream().mapToInt(ms -> 1_000 * ms).toArray();

    /** By the last step that they reached. */
    private final AtomicLongArray counts = new AtomicLongArray(STEPS_US.length);

    /** How many took so long or longer. It must be one of the {@link #STEPS_MS}. */
    public long atLeast(int ms) {
        long sum = 0;
        for (int step = STEPS_MS.indexOf(ms); step < STEPS_US.length; step++) {
            sum += counts.getOpaque(step);
        }
        return sum;
    }

    void add(long tookUs) {
        int step = 0;
        while (step + 1 < STEPS_US.length && tookUs >= STEPS_US[step + 1]) {
            step++;
        }
        counts.setOpaque(step, counts.getPlain(step) + 1);
    }
}
