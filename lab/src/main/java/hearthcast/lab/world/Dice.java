package hearthcast.lab.world;

import hearthcast.protocol.Scatter;
import java.util.SplittableRandom;

/** Random draws addressed by purpose and subject, so that any host gets the same draw without making the others. */
record Dice(long seed) {
    private static final long GOLDEN_GAMMA = 0x9E3779B97F4A7C15L;

    enum Use {
        CLASSES,
        EVENT,
        HABIT,
        SESSIONS,
        PAST_SESSIONS,
        UPLOAD,
        REPLAY,
        PAIR,
        DRIFT,
        RANKS,
        VIEWING,
        CROWD,
        WARM,
        DOWNLINK,
        ROUTER,
        REBIND,
        BUSY,
        NEW_TITLES,
        ISP
    }

    long bits(Use use, long subject, long detail) {
        return mix(mix(mix(mix(seed) + use.ordinal()) + subject) + detail);
    }

    /** Uniform in [0, 1). */
    double unit(Use use, long subject, long detail) {
        return (bits(use, subject, detail) >>> 11) * 0x1.0p-53;
    }

    SplittableRandom stream(Use use, long subject, long detail) {
        return new SplittableRandom(bits(use, subject, detail));
    }

    /**
     * Where {@code index} lands in a random shuffle of {@code size} things, in constant time. A Feistel network permutes
     * the next power of four, and is applied again until the result is in range.
     */
    int shuffle(Use use, long subject, int index, int size) {
        long key = bits(use, subject, size);
        int halfBits = (Integer.SIZE - Integer.numberOfLeadingZeros(size) + 1) / 2;
        long mask = (1L << halfBits) - 1;
        long place = index;
        do {
            for (int round = 0; round < 6; round++) {
                long right = place & mask;
                place = right << halfBits | ((place >>> halfBits) ^ (mix(key + round * GOLDEN_GAMMA + right) & mask));
            }
        } while (place >= size);
        return (int) place;
    }

    /** One step of SplitMix64. */
    private static long mix(long value) {
        return Scatter.mix(value + GOLDEN_GAMMA);
    }
}
