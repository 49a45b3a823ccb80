package hearthcast.core.pool;

import hearthcast.protocol.Times;
import java.util.random.RandomGenerator;

/**
 * For how long a home holds back after a sign of overload. A first sign may be one hiccup, so an overload that has lasted, or
 * soon follows another, is held longer. It ends at a time of the home's own, so that a crowd does not return in step.
 */
final class Hold {
    /** @param waryUs for how long after it another counts as following soon */
    record Lengths(long leastUs, long mostUs, long waryUs) {}

    private final Lengths lengths;
    private final RandomGenerator random;
    private long lengthUs;
    private double ownShare = 1;
    private long beganUs;
    private long untilUs = Times.LONG_AGO;

    Hold(Lengths lengths, RandomGenerator random) {
        this.lengths = lengths;
        this.random = random;
        lengthUs = lengths.leastUs;
    }

    boolean isOn(long nowUs) {
        return nowUs < untilUs;
    }

    /** Whether it is on, or has lately been. */
    boolean isWary(long nowUs) {
        return nowUs - untilUs < lengths.waryUs;
    }

    /**
     * Its end moves to about one length from now, and never comes closer. It keeps one draw throughout: the latest of many would be nearly the same for
     * all homes, and a crowd that returns together brings the overload back.
     */
    void extend(long nowUs, long leastLengthUs) {
        ownShare = isOn(nowUs) ? ownShare : random.nextDouble(0.5, 1.5);
        lengthen(nowUs, leastLengthUs);
        untilUs = Math.max(untilUs, nowUs + (long) (ownShare * (double) lengthUs));
    }

    /** Its end comes no later than that of a first sign would. */
    void shorten(long nowUs) {
        untilUs = Math.min(untilUs, nowUs + (long) (ownShare * (double) lengths.leastUs));
    }

    private void lengthen(long nowUs, long leastLengthUs) {
        if (!isOn(nowUs)) {
            lengthUs = isWary(nowUs) ? 2 * lengthUs : lengths.leastUs;
            beganUs = nowUs;
        }
        lengthUs = Math.min(lengths.mostUs, Math.max(lengthUs, Math.max(nowUs - beganUs, leastLengthUs)));
    }
}
