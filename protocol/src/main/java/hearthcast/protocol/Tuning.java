package hearthcast.protocol;

/**
 * Protocol settings that every node of a deployment shares. Only experiments depart from {@link #DEFAULT}.
 *
 * @param beatUs how often a box tells its shard that it is there, which also keeps its router's mapping alive
 * @param maxLeaseUs the longest lease on a slot, and so how long a box waits after it starts
 */
public record Tuning(int beatUs, int maxLeaseUs, boolean prediction, boolean hedging) {
    public static final Tuning DEFAULT = new Tuning(25_000_000, 4_200_000, true, true);

    /** The promises assume that every clock's rate is within this many parts per million of true. */
    public static final int MAX_DRIFT_PPM = 1_000;

    public Tuning {
        if (beatUs <= 0 || maxLeaseUs <= 0) {
            throw new IllegalArgumentException("beats and leases must have a length");
        }
    }

    /** The least that any other clock advances while this one advances by {@code durationUs}. */
    public static long discountDrift(long durationUs) {
        return durationUs - Math.ceilDiv(Math.abs(durationUs) * 2 * MAX_DRIFT_PPM, 1_000_000);
    }
}
