package hearthcast.origin.host;

import java.util.HashMap;
import java.util.Map;

/**
 * Shares an origin's searches among the stores that it reads. A store may hold only a multiple of what is still free, so
 * slow ones leave room for the next, and give way as their reads end (Choudhury and Hahne's dynamic thresholds). Thread-safe.
 */
final class ReadShares {
    private static final int HELD_PER_FREE = 3;

    private final Map<String, Integer> held = new HashMap<>();
    private int free;

    /** @param mostForOne what a store gets while no other is read, which leaves a quarter of the whole free */
    ReadShares(int mostForOne) {
        free = mostForOne + mostForOne / HELD_PER_FREE;
    }

    synchronized boolean tryTake(String host) {
        if (held.getOrDefault(host, 0) >= HELD_PER_FREE * free) {
            return false;
        }
        held.merge(host, 1, Integer::sum);
        free--;
        return true;
    }

    synchronized void giveBack(String host) {
        held.computeIfPresent(host, (_, count) -> count == 1 ? null : count - 1);
        free++;
    }
}
