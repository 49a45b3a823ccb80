package hearthcast.core.ledger;

/**
 * One box's totals and its memory of credited leases: a flyweight over {@link #WORDS} longs.
 *
 * <p>It remembers the {@link #TERMS} highest terms ever credited and, in each, which of the {@link #WINDOW} numbers up
 * to the highest were credited. A lease is therefore exactly one of: known to be credited, known not to be, or below
 * what is remembered. Both bounds only rise, so a lease that was credited never again looks new, whatever the box
 * sends and in whatever order.
 *
 * <p>It also splits the totals over the open payout period and the closed ones still kept. Closing a period touches no
 * account; each catches up when it is next credited or read.
 */
public final class Account {
    public static final int WORDS = 13;

    static final int TERMS = 2;
    static final int WINDOW = Long.SIZE;
    static final int PERIODS = 3;

    private static final int BOX = 0;
    private static final int RECEIPTS = 1;
    private static final int BYTES = 2;
    // One word for each term, highest first. Bit i of SEEN stands for the term's top number less i; 0 is no term yet.
    private static final int TERM = 3;
    private static final int SEEN = 5;
    private static final int PERIOD_BYTES = 7;
    // The remaining words hold two ints each, addressed in halves.
    private static final int TOP_HALF = 2 * 10;
    private static final int PERIOD_HALF = TOP_HALF + TERMS;
    private static final int PERIOD_RECEIPTS_HALF = PERIOD_HALF + 1;

    /** What became of a claim. The ordinals travel in the log's results. */
    enum Outcome {
        FRESH,
        REPEAT,
        TOO_OLD
    }

    private long[] words = {};
    private int at;

    public Account wrap(long[] words, int record) {
        this.words = words;
        this.at = record * WORDS;
        return this;
    }

    public long box() {
        return words[at + BOX];
    }

    public long receipts() {
        return words[at + RECEIPTS];
    }

    public long bytes() {
        return words[at + BYTES];
    }

    /** Receipts credited in a period that {@link Periods} still keeps. */
    public long receiptsIn(int period) {
        int age = half(PERIOD_HALF) - period;
        return age < 0 ? 0 : Integer.toUnsignedLong(half(PERIOD_RECEIPTS_HALF + age));
    }

    public long bytesIn(int period) {
        int age = half(PERIOD_HALF) - period;
        return age < 0 ? 0 : words[at + PERIOD_BYTES + age];
    }

    long highestTerm() {
        return words[at + TERM];
    }

    /** A cheap check that reads the first, a middle and the last word. */
    boolean isSound(long box) {
        return box() == box
                && words[at + PERIOD_BYTES] <= bytes()
                && Integer.toUnsignedLong(half(2 * WORDS - 1)) <= receipts();
    }

    void open(long box) {
        words[at + BOX] = box;
    }

    Outcome credit(long term, int number, int bytes, int period) {
        Outcome outcome = remember(term, number);
        if (outcome == Outcome.FRESH) {
            advanceTo(period);
            words[at + RECEIPTS]++;
            words[at + BYTES] += bytes;
            setHalf(PERIOD_RECEIPTS_HALF, half(PERIOD_RECEIPTS_HALF) + 1);
            words[at + PERIOD_BYTES] += bytes;
        }
        return outcome;
    }

    private Outcome remember(long term, int number) {
        for (int rank = 0; rank < TERMS; rank++) {
            if (words[at + SEEN + rank] == 0 || term > words[at + TERM + rank]) {
                for (int lower = TERMS - 1; lower > rank; lower--) {
                    int from = lower - 1;
                    setTerm(lower, words[at + TERM + from], half(TOP_HALF + from), words[at + SEEN + from]);
                }
                setTerm(rank, term, number, 1);
                return Outcome.FRESH;
            }
            if (term == words[at + TERM + rank]) {
                return rememberNumber(rank, number);
            }
        }
        return Outcome.TOO_OLD;
    }

    private Outcome rememberNumber(int rank, int number) {
        long seen = words[at + SEEN + rank];
        long behind = (long) half(TOP_HALF + rank) - number;
        if (behind < 0) {
            words[at + SEEN + rank] = (-behind < WINDOW ? seen << -behind : 0) | 1;
            setHalf(TOP_HALF + rank, number);
            return Outcome.FRESH;
        }
        if (behind >= WINDOW) {
            return Outcome.TOO_OLD;
        }
        words[at + SEEN + rank] = seen | 1L << behind;
        return (seen >>> behind & 1) == 0 ? Outcome.FRESH : Outcome.REPEAT;
    }

    private void setTerm(int rank, long term, int top, long seen) {
        words[at + TERM + rank] = term;
        words[at + SEEN + rank] = seen;
        setHalf(TOP_HALF + rank, top);
    }

    private void advanceTo(int period) {
        if (half(PERIOD_HALF) == period) {
            return;
        }
        for (int age = PERIODS - 1; age >= 0; age--) {
            words[at + PERIOD_BYTES + age] = bytesIn(period - age);
            setHalf(PERIOD_RECEIPTS_HALF + age, (int) receiptsIn(period - age));
        }
        setHalf(PERIOD_HALF, period);
    }

    private int half(int half) {
        return (int) (words[at + half / 2] >>> (half % 2 * Integer.SIZE));
    }

    private void setHalf(int half, int value) {
        int shift = half % 2 * Integer.SIZE;
        words[at + half / 2] =
                (words[at + half / 2] & ~(0xffffffffL << shift)) | Integer.toUnsignedLong(value) << shift;
    }
}
