package hearthcast.box.viewing;

import hearthcast.client.viewing.Arrivals.Reading;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * By how much a title comes more slowly than its lowest rung plays. The box reads half a minute ahead, and players buffer more, so a
 * line that carries two thirds of that rung stalls nobody for two minutes. This is the share of their time that they will then wait.
 */
final class Shortfall {
    /** Longer than a new pool takes to replace a slow box. */
    private static final long WINDOW_MS = 6_000;

    /** With more pauses than this leaves, the home wanted no more. */
    private static final double BUSY = 0.8;

    private record Sample(Reading reading, long atMs) {}

    private final Deque<Sample> samples = new ArrayDeque<>();

    /** From 0 to 1. Call it regularly, with what has come in all. */
    double next(Reading now, int lowestKbps, long nowMs) {
        samples.addLast(new Sample(now, nowMs));
        Sample first = samples.getFirst();
        long spanMs = nowMs - first.atMs;
        if (spanMs < WINDOW_MS) {
            return 0;
        }
        samples.removeFirst();
        double bits = 8.0 * (now.bytes() - first.reading.bytes());
        long busyMs = now.busyMs() - first.reading.busyMs();
        return busyMs < BUSY * spanMs || lowestKbps == 0 ? 0 : Math.clamp(1 - bits / busyMs / lowestKbps, 0, 1);
    }
}
