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
 * <p>A restored ledger cannot give that word while it may yet adopt a close that it forgot, with terms of any height. It
 * answers with a blind id, and the box makes a blind start above that.
 *
 * <p>Twins, which run on copies of one folder, leap to different ids, and the ledger keeps a few such {@link OpenStarts}. One
 * that is told by the ledger of a later twin stands back. One that learns of a twin in another way makes a blind start first.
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

    /** How far a millisecond moves the leap, which so goes round in three days. */
    private static final int LEAP_PER_MS = 16;

    /** A box waits longer than this for its first lease, so an earlier start that has receipts is older. */
    private static final int LEAP_SPREAD_MS = 4_000;

    private enum Answer {
        NONE,
        HIGHEST,
        CANNOT_TELL
    }

    private final Env env;
    private long highest;
    private long highestBlind;
    private long last;

    /** The first id of the start that {@link #last} is of. */
    private long first;

    private boolean isOvertaken;
    private long expiredStart;
    private boolean keepsApart;

    /** Whether an ordinary start could cost receipts: those of an unreadable file, or its own, as an earlier one has. */
    private boolean staysApart;

    private Answer answer = Answer.NONE;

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

    /** The lowest id of a blind start. */
    static long firstOf(long start) {
        return BLIND | start << COUNT_BITS;
    }

    /** Where blind starts begin when a calendar reads this. */
    static long blindAt(long calendarMs) {
        return firstOf(Math.clamp(calendarMs, 0, Times.LATEST_CALENDAR_MS));
    }

    /** The id of a term that opens now, at a shard whose calendar reads {@code shardMs}. */
    public long next(long shardMs) {
        if (answer == Answer.HIGHEST && !keepsApart) {
            if (highest == last && last != 0) {
                highest++;
            } else {
                highest += leap(shardMs);
                begin(highest);
            }
            last = highest;
        } else if (!isBlind(last) || isOutranked()) {
            long above = start(Math.max(blindAt(shardMs), highestBlind));
            last = firstOf(above + env.random().nextLong(1, START_SPREAD_MS));
            highestBlind = last;
            begin(last);
        } else {
            last++;
        }
        return last;
    }

    private void begin(long term) {
        first = term;
        isOvertaken = false;
    }

    /** A box with an old disk leaps from the same id as its last start did. The calendar makes the later leap the longer. */
    private long leap(long shardMs) {
        return 2 * LEAP
                + Math.floorMod(LEAP_PER_MS * shardMs + env.random().nextInt(LEAP_PER_MS * LEAP_SPREAD_MS), LEAP);
    }

    /** Whether the latest term should end: the ledger has turned out to know a higher one, to be unsure of that, or to take its start for an old one. */
    public boolean isOutranked() {
        return isBlind(last)
                ? answer != Answer.NONE && start(last) == expiredStart
                : highest > last || answer == Answer.CANNOT_TELL;
    }

    /** Says that a twin has receipts of this id. The next term begins a blind start, which lasts until the ledger's next answer. */
    public void keepApart() {
        keepsApart = true;
        last = 0;
    }

    /** The same for receipts in an unreadable file, whose start no later one should push out of the ledger's memory. It lasts. */
    void onUnreadableReceipts() {
        keepApart();
        staysApart = true;
    }

    /** Whether the start is blind only for a twin, which may be lending beside it, unknown to both. */
    boolean hidesFromTwin() {
        return keepsApart && isBlindWithoutNeed();
    }

    /** False if that term is of an earlier start, which the present one may itself have overtaken. */
    boolean onOvertaken(long term) {
        if (last == 0 || term < first || term > last) {
            return false;
        }
        isOvertaken = true;
        onExpired(term);
        return true;
    }

    /** The higher term that the ledger is about to name is that twin's, whatever start has begun here meanwhile. */
    void onTwinGone() {
        isOvertaken = true;
    }

    /** The ledger has refused a receipt of this term as too old. */
    void onRefused(long term) {
        staysApart |= !isBlind(term) && term >= first && term <= last;
        onExpired(term);
    }

    private void onExpired(long term) {
        if (start(term) == start(last)) {
            keepsApart &= !isBlind(term);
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

    /** The next answer ends such a start, since the ledger could never tell it and an ordinary twin of each other. */
    boolean isBlindWithoutNeed() {
        return isBlind(last) && answer == Answer.HIGHEST && !(keepsApart && staysApart) && !isOutranked();
    }

    void onRecalled(long highestInLedger) {
        // A start made without any answer may lie under the ledger's floor. Later answers only follow its calendar.
        if (answer == Answer.NONE && isBlind(last) && highestInLedger > last) {
            onExpired(last);
        }
        if (answer == Answer.HIGHEST && !isBlind(highestInLedger)) {
            if (isBlindWithoutNeed()) {
                onExpired(last);
            } else {
                keepsApart |= !isOvertaken && highestInLedger > highest;
            }
        }
        answer = isBlind(highestInLedger) ? Answer.CANNOT_TELL : Answer.HIGHEST;
        onDisk(highestInLedger);
    }
}
