package hearthcast.core.ledger;

import hearthcast.core.Env;

/**
 * Names a box's terms so that each outranks all that came before, as the ledger needs (see {@link Account}).
 *
 * <p>Ids count up from the highest that the box knows of, on its disk or in the ledger. The disk may be old or empty, so
 * only the ledger's word is enough. A box that must lend without it starts from the calendar instead, which is far above
 * any count and rises faster. Calendars therefore matter only between two such starts, of which the second has lost its
 * disk.
 */
public final class TermIds {
    private static final int BITS_BELOW_MS = 20;

    /**
     * A run's first id leaps two or three of these, so that it clears ids that are still on their way to the ledger, and
     * no two runs share one. Three are about as much as the calendar gains while a box waits to lend.
     */
    private static final long LEAP = 1L << 32;

    private static final long MOST_CALENDAR_LEAD_MS = 3_600_000;

    /** A calendar that reads before 2026 has not been set. */
    private static final long EARLIEST_CALENDAR_MS = 1_767_225_600_000L;

    /** Leaves half of all ids unused, whatever a calendar reads. */
    private static final long LATEST_CALENDAR_MS = Long.MAX_VALUE >>> (BITS_BELOW_MS + 1);

    private final Env env;
    private long highest;
    private long last;
    private boolean recalled;

    public TermIds(Env env, long highestOnDisk) {
        this.env = env;
        this.highest = highestOnDisk;
    }

    /** The id of a term that opens now, at a shard whose calendar reads {@code shardMs}. */
    public long next(long shardMs) {
        if (last == 0 && !recalled) {
            highest = Math.max(highest, calendarMs(shardMs) << BITS_BELOW_MS);
        }
        highest += last == 0 || isOutranked() ? env.random().nextLong(2 * LEAP, 3 * LEAP) : 1;
        last = highest;
        return last;
    }

    /** Whether the ledger has turned out to know a higher term than the latest, which should therefore end. */
    public boolean isOutranked() {
        return highest > last;
    }

    void onRecalled(long highestInLedger) {
        recalled = true;
        highest = Math.max(highest, highestInLedger);
    }

    /** The shard's calendar, unless it is far ahead of the box's. */
    private long calendarMs(long shardMs) {
        long ownMs = env.wallMs();
        boolean isFarAhead = ownMs >= EARLIEST_CALENDAR_MS && shardMs - ownMs > MOST_CALENDAR_LEAD_MS;
        return Math.clamp(isFarAhead ? ownMs : shardMs, 0, LATEST_CALENDAR_MS);
    }
}
