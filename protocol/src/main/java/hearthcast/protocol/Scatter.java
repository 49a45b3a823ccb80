package hearthcast.protocol;

/** A fast, unkeyed hash for spreading ids. */
public final class Scatter {
    private Scatter() {}

    /** The SplitMix64 finaliser. */
    public static long mix(long value) {
        long mixed = (value ^ value >>> 30) * 0xbf58476d1ce4e5b9L;
        mixed = (mixed ^ mixed >>> 27) * 0x94d049bb133111ebL;
        return mixed ^ mixed >>> 31;
    }

    /**
     * One of {@code parts} equal arcs of a circle. Consecutive values fall evenly, and each keeps its place on the
     * circle when the number of parts changes, so boxes stay near the shelves that they hold as a ring grows.
     */
    public static int arc(long value, int parts) {
        return (int) ((((value * 0x9E3779B97F4A7C15L) >>> 32) * parts) >>> 32);
    }

    /** A value in [0, 1) that depends only on the argument. */
    public static double unit(long value) {
        return (double) (mix(value) >>> 11) * 0x1p-53;
    }
}
