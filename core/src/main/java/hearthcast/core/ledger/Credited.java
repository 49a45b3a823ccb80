package hearthcast.core.ledger;

import hearthcast.core.ledger.Account.Outcome;
import hearthcast.protocol.auth.Receipt;
import hearthcast.protocol.auth.Run;

/**
 * The memory of which leases were credited: a view of four words and one more that holds two ints. It takes one of
 * two layouts, after the receipts of the highest term.
 *
 * <ul>
 *   <li>For runs: that term, the top grant, and for each of the {@link #GRANTS} up to it, how far its leases have been
 *       credited. One at or below that mark has come before, unless it is among the {@link SkippedLeases}. The
 *       marks of as many earlier grants as the box's {@link Depth} asks for lie beside the record, a byte each, newest first.
 *   <li>For single leases: the {@link #TERMS} highest terms, each with its top number and a bit for each of the
 *       {@link #NUMBERS} up to it.
 * </ul>
 *
 * Every bound only rises and no gap opens below one, so a lease that was credited never again looks new, whatever the box sends and in whatever order.
 */
final class Credited {
    static final int WORDS = 4;
    static final int TERMS = 2;
    static final int NUMBERS = Long.SIZE;

    private static final int MARK_BITS = Integer.SIZE - Integer.numberOfLeadingZeros(Run.MAX_LEASES);
    private static final long MARK_MASK = (1L << MARK_BITS) - 1;
    private static final int MARKS_PER_WORD = Long.SIZE / MARK_BITS;

    static final int GRANTS = (WORDS - 1) * MARKS_PER_WORD;

    /** In place of the second term's top number, which is never negative. */
    private static final int HOLDS_RUNS = -1;

    private final long[] words;
    private final byte[][] olderMarks;
    private final SkippedLeases gaps;
    private final int record;
    private final int at;
    private final int topHalf;

    /** The two places count from the record's first word. */
    Credited(Records records, int record, int word, int topsWord, boolean isOfPreviousStart) {
        this.words = records.words;
        this.olderMarks = records.olderMarks;
        this.gaps = new SkippedLeases(records, record, isOfPreviousStart);
        this.record = record;
        this.at = record * Account.WORDS + word;
        this.topHalf = 2 * (record * Account.WORDS + topsWord);
    }

    long highestTerm() {
        return words[at];
    }

    boolean holdsRuns() {
        return top(1) == HOLDS_RUNS;
    }

    Outcome remember(long term, int depth, int number, int form) {
        boolean holdsRuns = holdsRuns();
        if (form != Receipt.SINGLE) {
            if (term > highestTerm()) {
                setSingles(0, term, Run.grant(number), 0);
                setSingles(1, 0, HOLDS_RUNS, 0);
                olderMarks[record] = Records.marks(Depth.grants(depth) - GRANTS);
                gaps.clear();
            } else if (term < highestTerm() || !holdsRuns) {
                return Outcome.TOO_OLD;
            }
            return rememberOfRun(Run.grant(number), Run.index(number) + 1, form == Receipt.TOTAL, depth);
        }
        if (holdsRuns) {
            if (term <= highestTerm()) {
                return Outcome.TOO_OLD;
            }
            // Leaves the term of runs with every number below what is remembered.
            setSingles(0, highestTerm(), Integer.MAX_VALUE, 1);
            olderMarks[record] = Records.NO_MARKS;
            gaps.clear();
        }
        return rememberSingle(term, number);
    }

    /** A total that only overlaps what was credited, as one from a box's old disk may, is neither credited nor called a repeat. */
    private Outcome rememberOfRun(int grant, int mark, boolean isTotal, int depth) {
        if (grant > top(0)) {
            advanceTo(grant, depth);
        }
        int older = top(0) - grant - GRANTS;
        if (older >= 0 && older >= olderMarks[record].length) {
            return Outcome.TOO_OLD;
        }
        long reached = older < 0 ? markOf(grant) : olderMarks[record][older];
        int first = isTotal ? 0 : mark - 1;
        int number = Run.number(grant, first);
        if (first < reached) {
            int leases = mark - first;
            int skipped = gaps.count(number, number + leases);
            if (skipped == leases) {
                gaps.fill(number, number + leases);
                return Outcome.FRESH;
            }
            if (skipped > 0 || mark > reached) {
                return Outcome.PARTLY_CREDITED;
            }
            return mark == reached || !isTotal ? Outcome.REPEAT : Outcome.TOO_OLD;
        }
        if (first > reached) {
            gaps.add(Run.number(grant, (int) reached), number, top(0) - GRANTS - olderMarks[record].length + 1);
        }
        if (older < 0) {
            words[markWord(grant)] += (mark - reached) << markShift(grant);
        } else {
            olderMarks[record][older] = (byte) mark;
        }
        return Outcome.FRESH;
    }

    /** The older marks grow only by those that leave the ring, so no forgotten grant comes back. */
    private void advanceTo(int grant, int depth) {
        int top = top(0);
        int step = grant - top;
        byte[] before = olderMarks[record];
        int length = Math.min(Depth.grants(depth) - GRANTS, before.length + step);
        byte[] after = length == before.length ? before : Records.marks(length);
        if (step < length) {
            System.arraycopy(before, 0, after, step, length - step);
        }
        for (int older = 0; older < Math.min(step, length); older++) {
            int leaving = grant - GRANTS - older;
            after[older] = leaving < 0 || leaving > top ? 0 : (byte) markOf(leaving);
        }
        if (after.length != before.length) {
            olderMarks[record] = after;
        }
        for (int later = Math.max(top, grant - GRANTS) + 1; later <= grant; later++) {
            words[markWord(later)] &= ~(MARK_MASK << markShift(later));
        }
        Halves.set(words, topHalf, grant);
    }

    /** The top grants' marks form a ring in all words but the first. */
    private long markOf(int grant) {
        return words[markWord(grant)] >>> markShift(grant) & MARK_MASK;
    }

    private int markWord(int grant) {
        return at + 1 + grant % GRANTS / MARKS_PER_WORD;
    }

    private static int markShift(int grant) {
        return grant % MARKS_PER_WORD * MARK_BITS;
    }

    private Outcome rememberSingle(long term, int number) {
        for (int rank = 0; rank < TERMS; rank++) {
            if (seen(rank) == 0 || term > words[at + rank]) {
                if (rank == 0) {
                    setSingles(1, highestTerm(), top(0), seen(0));
                }
                setSingles(rank, term, number, 1);
                return Outcome.FRESH;
            }
            if (term == words[at + rank]) {
                return rememberNumber(rank, term, number);
            }
        }
        return Outcome.TOO_OLD;
    }

    private Outcome rememberNumber(int rank, long term, int number) {
        long seen = seen(rank);
        long behind = (long) top(rank) - number;
        if (behind < 0) {
            setSingles(rank, term, number, (-behind < NUMBERS ? seen << -behind : 0) | 1);
            return Outcome.FRESH;
        }
        if (behind >= NUMBERS) {
            return Outcome.TOO_OLD;
        }
        setSingles(rank, term, top(rank), seen | 1L << behind);
        return (seen >>> behind & 1) == 0 ? Outcome.FRESH : Outcome.REPEAT;
    }

    /** Bit i stands for the term's top number less i; 0 is no term yet. */
    private long seen(int rank) {
        return words[at + TERMS + rank];
    }

    private int top(int rank) {
        return Halves.get(words, topHalf + rank);
    }

    private void setSingles(int rank, long term, int top, long seen) {
        words[at + rank] = term;
        words[at + TERMS + rank] = seen;
        Halves.set(words, topHalf + rank, top);
    }
}
