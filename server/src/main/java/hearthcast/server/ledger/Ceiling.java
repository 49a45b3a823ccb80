package hearthcast.server.ledger;

import hearthcast.core.ledger.Periods;

/**
 * The most that a period pays one box, as a rate held for the period's whole length. A box states its own speed and its
 * neighbours sign for its bytes, so this is the one bound on its pay that rests on nothing that a home says.
 */
public record Ceiling(long bytesPerS) {
    /** Credit follows an upload within this time, so a period also has that much of the work before it. */
    private static final long CREDIT_LAG_MS = 120_000;

    /**
     * For the open period, if it is closed now.
     *
     * @param foundedMs when the first period began, or 0 if that is not known. It then has no ceiling.
     */
    long bytes(Periods periods, long foundedMs, long nowMs) {
        long beganMs = periods.closed().isEmpty()
                ? foundedMs
                : periods.closed().getLast().atMs();
        double seconds = (Math.max(0, nowMs - beganMs) + CREDIT_LAG_MS) / 1e3;
        return beganMs == 0 ? Periods.Closed.NO_CEILING : (long) (seconds * (double) bytesPerS);
    }
}
