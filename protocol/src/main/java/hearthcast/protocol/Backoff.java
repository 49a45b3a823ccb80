package hearthcast.protocol;

import java.util.random.RandomGenerator;

/** Exponential back-off with jitter, so that nodes that failed together do not retry together. */
public final class Backoff {
    private Backoff() {}

    /** The pause, give or take a half. */
    public static long spread(long pause, RandomGenerator random) {
        return pause / 2 + random.nextLong(pause + 1);
    }

    /** The first pause doubled so many times, give or take a quarter. It is in whatever unit {@code first} is. */
    public static long jittered(long first, int doublings, RandomGenerator random) {
        long pause = first << doublings;
        return random.nextLong(pause - pause / 4, pause + pause / 4 + 1);
    }
}
