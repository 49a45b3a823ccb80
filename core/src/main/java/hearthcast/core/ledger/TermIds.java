package hearthcast.core.ledger;

import hearthcast.protocol.Env;
import hearthcast.protocol.Times;

/**
 * Names a box's terms so that the ledger can tell each from all that came before.
 *
 * <p>Ordinary ids count up from the highest that the box knows of, as {@link Account} needs. Its disk may be old or
 * empty, so only the ledger's word is enough. A box that must lend without it makes a <em>blind start</em>, and counts in
 * a range of its own, which the ledger remembers apart (see {@link BlindStarts}). A calendar picks that range, but
 * decides only which start the ledger forgets first, after thousands.
 *
 * <p>So a term's id may be lower than the one before. Compare ids only for equality.
 */
public final class TermIds {
    /** Above it come 42 bits for the start, then the count. */
    private static final long BLIND = 1L << 62;

    private static final int COUNT_BITS = 20;

    /** Keeps two starts apart even if they read the same from the calendar or the disk. */
    private static final long START_SPREAD_MS = 1 << 14;

    /** A start's first ordinary id leaps two or three of these, to clear ids that are still on their way to the ledger. */
    private static final long LEAP = 1L << 32;

    /** A restored ledger answers so much higher, to clear the thousands of starts that it may have forgotten. */
    static final long RESTORE_LEAP = LEAP << 12;

    private final Env env;
    private long highest;
    private long highestBlind;
    private long last;
    private long expiredStart;
    private boolean recalled;

    public TermIds(Env env, long highestOnDisk) {
        this.env = env;
        onDisk(highestOnDisk);
    }

    static boolean isBlind(long term) {
        return term >= BLIND;
    }

    /** The same for two terms just if the ledger needs their receipts in order. */
    static long start(long term) {
        return isBlind(term) ? term >>> COUNT_BITS : 0;
    }

    /** No term of the same start has a lower id. */
    static long firstOfStart(long term) {
        return start(term) << COUNT_BITS;
    }

    /** The id of a term that opens now, at a shard whose calendar reads {@code shardMs}. */
    public long next(long shardMs) {
        if (recalled) {
            highest += highest == last && last != 0 ? 1 : env.random().nextLong(2 * LEAP, 3 * LEAP);
            last = highest;
        } else if (last == 0) {
            long calendar = BLIND | Math.clamp(shardMs, 0, Times.LATEST_CALENDAR_MS) << COUNT_BITS;
            last = (start(Math.max(calendar, highestBlind)) + env.random().nextLong(1, START_SPREAD_MS)) << COUNT_BITS;
        } else {
            last++;
        }
        return last;
    }

    /** Whether the latest term should end: the ledger has turned out to know a higher one, or to take its start for an old one. */
    public boolean isOutranked() {
        return highest > last || (recalled && isBlind(last) && start(last) == expiredStart);
    }

    void onExpired(long term) {
        if (start(term) == start(last)) {
            expiredStart = start(term);
        }
    }

    void onDisk(long term) {
        if (isBlind(term)) {
            highestBlind = Math.max(highestBlind, term);
        } else {
            highest = Math.max(highest, term);
        }
    }

    void onRecalled(long highestInLedger) {
        recalled = true;
        highest = Math.max(highest, highestInLedger);
    }
}
