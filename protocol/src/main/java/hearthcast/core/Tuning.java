package hearthcast.core;

/**
 * Protocol settings that every node of a deployment shares. Only experiments depart from {@link #DEFAULT}.
 *
 * @param termUs how long a box stays bound after its last pledge, and how long it waits after a restart
 * @param maxLeaseUs the longest lease on a slot
 * @param sources how many boxes share an ordinary segment from the start
 */
public record Tuning(int termUs, int maxLeaseUs, int sources, boolean prediction, boolean hedging) {
    public static final Tuning DEFAULT = new Tuning(12_000_000, 4_200_000, 1, true, true);

    /** The promises assume that every clock's rate is within this many parts per million of true. */
    public static final int MAX_DRIFT_PPM = 1_000;

    /** The longest pledge that a shard takes from a box. */
    public static final int MOST_TERM_US = 64_000_000;

    private static final int RENEWAL_RETRY_ROOM_US = 800_000;

    public Tuning {
        if (maxLeaseUs <= 0
                || termUs > MOST_TERM_US
                || sources < 1
                || termUs - (long) maxLeaseUs < 2 * RENEWAL_RETRY_ROOM_US) {
            throw new IllegalArgumentException(
                    "a term must outlast a lease by 1.6 s and end within 64 s, and a segment needs a source");
        }
    }

    /** An idle box renews this often, which leaves its scheduler room for a full lease at any moment. */
    public int renewEveryUs() {
        return termUs - maxLeaseUs - RENEWAL_RETRY_ROOM_US;
    }

    /** The least that any other clock advances while this one advances by {@code durationUs}. */
    public static long discountDrift(long durationUs) {
        return durationUs - Math.ceilDiv(Math.abs(durationUs) * 2 * MAX_DRIFT_PPM, 1_000_000);
    }
}
