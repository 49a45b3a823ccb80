package hearthcast.hls.gateway;

import java.time.Duration;

/** The time that one request has for everything that must happen before its answer starts. */
final class Patience {
    /** Under the ten seconds that hls.js waits for a first byte. */
    static final Duration TOTAL = Duration.ofSeconds(9);

    private static final Duration LEAST_USEFUL = Duration.ofMillis(100);

    private final long startNs = System.nanoTime();

    Duration left() throws Unavailable {
        Duration left = TOTAL.minusNanos(System.nanoTime() - startNs);
        if (left.compareTo(LEAST_USEFUL) < 0) {
            throw exhausted();
        }
        return left;
    }

    Duration atMost(Duration most) throws Unavailable {
        Duration left = left();
        return left.compareTo(most) < 0 ? left : most;
    }

    static Unavailable exhausted() {
        return new Unavailable(Unavailable.Kind.OUTAGE, "it did not arrive in time", 0);
    }
}
