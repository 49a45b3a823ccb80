package hearthcast.protocol;

import java.util.random.RandomGenerator;

/** Exponential back-off with jitter, so that nodes that failed together do not retry together. */
public final class Backoff {
    private final long first;
    private final long longest;
    private final double growth;
    private long pause;

    /** A series of pauses, in any one unit. One thread owns it. */
    public Backoff(long first, long longest, double growth) {
        this.first = first;
        this.longest = longest;
        this.growth = growth;
        pause = first;
    }

    /** The present pause, before jitter. */
    public long pause() {
        return pause;
    }

    public void grow() {
        pause = Math.min((long) ((double) pause * growth), longest);
    }

    public void reset() {
        pause = first;
    }

    /** From half of the present pause to all of it. The next is longer. */
    public long next(RandomGenerator random) {
        long drawn = random.nextLong(pause / 2, pause);
        grow();
        return drawn;
    }

    /** The first pause doubled so many times, up to the longest. */
    public static long doubled(long first, int doublings, long longest) {
        return doublings >= Long.numberOfLeadingZeros(first) ? longest : Math.min(first << doublings, longest);
    }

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
