package hearthcast.lab.drill;

/**
 * Picks out the bytes of a scheduler's datagrams to homes that promise 5 covers. A rise counts once it has lasted for half a
 * second, and nothing counts beyond the scheduler's part of half the cap. Thread-safe.
 */
final class PlacementEgress {
    private static final long SLOT_US = 500_000;

    private final long mostBytes;
    private long slot;
    private long bytes;
    private long lastBytes;
    private long secondLastBytes;

    PlacementEgress(long capBytesPerS, int schedulers) {
        mostBytes = capBytesPerS / 2 / schedulers / (1_000_000 / SLOT_US);
    }

    synchronized long covered(long nowUs, long sent) {
        long now = Math.floorDiv(nowUs, SLOT_US);
        if (now != slot) {
            secondLastBytes = now == slot + 1 ? lastBytes : 0;
            lastBytes = now == slot + 1 ? bytes : 0;
            bytes = 0;
            slot = now;
        }
        long left = Math.min(mostBytes, Math.min(lastBytes, secondLastBytes)) - bytes;
        bytes += sent;
        return Math.clamp(left, 0, sent);
    }
}
