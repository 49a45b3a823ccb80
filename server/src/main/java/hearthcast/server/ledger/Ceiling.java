package hearthcast.server.ledger;

import hearthcast.core.ledger.PayBounds;
import hearthcast.core.ledger.Periods;

/**
 * The most that a period pays one box, and that a household can play in it, as rates held for the period's whole length. A box states
 * its own speed and its neighbours sign for its bytes, so these are the bounds that rest on nothing that a home says.
 */
public record Ceiling(long bytesPerS, long householdBytesPerS) {
    /** A box's own default upload rate, so that no box that keeps to that is ever held. */
    public static final int DEFAULT_MBPS = 20;

    /** Six screens at 4 Mbps, or one in 4K, around the clock. */
    public static final int DEFAULT_HOUSEHOLD_MBPS = 25;

    /** Credit follows an upload within this time, so a period also has that much of the work before it. */
    private static final long CREDIT_LAG_MS = 120_000;

    public PayBounds over(long periodMs) {
        double seconds = (double) (Math.max(0, periodMs) + CREDIT_LAG_MS) / 1e3;
        return new PayBounds((long) (seconds * (double) bytesPerS), (long) (seconds * (double) householdBytesPerS));
    }

    /**
     * For the open period, if it is closed now.
     *
     * @param foundedMs when the first period began, or 0 if that is not known. It then has no bounds.
     */
    PayBounds bounds(Periods periods, long foundedMs, long nowMs) {
        long beganMs = periods.closed().isEmpty()
                ? foundedMs
                : periods.closed().getLast().atMs();
        return beganMs == 0 ? PayBounds.NONE : over(nowMs - beganMs);
    }
}
