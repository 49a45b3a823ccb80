package hearthcast.core.ledger;

/**
 * One box's totals and its memory of {@link Credited} leases: a view of one of some {@link Records}. Make one
 * for each use: that is free, while pointing a lasting one elsewhere costs the collector a memory fence.
 *
 * <p>It splits the totals over the open payout period and the closed ones still kept. Closing a period touches no
 * account; each catches up when it is next credited or read.
 */
public final class Account {
    public static final int WORDS = 17;

    static final int PERIODS = 3;

    private static final int BOX = 0;
    private static final int RECEIPTS = 1;
    private static final int BYTES = 2;
    static final int CREDITED = 3;
    private static final int PERIOD_BYTES = 7;
    static final int CREDITED_TOPS = 10;
    // Two words hold two ints each, addressed in halves.
    private static final int PERIOD_HALF = 2 * 11;
    private static final int PERIOD_RECEIPTS_HALF = PERIOD_HALF + 1;
    private static final int COPY_BYTES = 13;
    private static final int PERIOD_COPY_BYTES = COPY_BYTES + 1;

    /** What became of a claim. The ordinals travel in the log's results. */
    enum Outcome {
        FRESH,
        REPEAT,
        TOO_OLD,
        /** See {@link UnreconciledRestore.Limit#WAIT}. */
        NOT_NOW,

        /** Fresh, though a later start of the box has been credited. */
        OVERTAKEN,

        /** A total of which some leases have been credited, and some have not. */
        PARTLY_CREDITED,

        /** It has to wait, since its box has too many recent starts; see {@link Retention.ByAge}. */
        NO_ROOM;

        boolean isFresh() {
            return this == FRESH || this == OVERTAKEN;
        }

        Outcome overtaken() {
            return this == FRESH ? OVERTAKEN : this;
        }
    }

    private final Records records;
    private final int record;
    private final long[] words;
    private final int at;

    public Account(Records records, int record) {
        this.records = records;
        this.record = record;
        this.words = records.words;
        this.at = record * WORDS;
    }

    /** False for a record of {@link BlindStarts}, whose other words mean nothing here. */
    public boolean isAccount() {
        return box() >= 0;
    }

    public Earned total() {
        return new Earned(box(), words[at + RECEIPTS], words[at + BYTES], words[at + COPY_BYTES]);
    }

    /** For a period that {@link Periods} still keeps. */
    public Earned in(int period) {
        int age = half(PERIOD_HALF) - period;
        return age < 0
                ? new Earned(box(), 0, 0, 0)
                : new Earned(
                        box(),
                        Integer.toUnsignedLong(half(PERIOD_RECEIPTS_HALF + age)),
                        words[at + PERIOD_BYTES + age],
                        words[at + PERIOD_COPY_BYTES + age]);
    }

    /** Whether it has been credited in a later period. */
    public boolean isAfter(int period) {
        return half(PERIOD_HALF) > period;
    }

    long box() {
        return words[at + BOX];
    }

    Credited credited() {
        return new Credited(records, record, CREDITED, CREDITED_TOPS, false);
    }

    /** For a record of {@link BlindStarts}. */
    long floorOfStarts() {
        return BlindStarts.floor(records, record);
    }

    /** A cheap check that reads every cache line that a credit or a copy touches. */
    boolean isSound(long box) {
        return box() == box
                && words[at + PERIOD_BYTES] <= words[at + BYTES]
                && Integer.toUnsignedLong(half(PERIOD_RECEIPTS_HALF + PERIODS - 1)) <= words[at + RECEIPTS]
                && words[at + WORDS - 1] <= words[at + BYTES]
                && records.olderMarks[record].length <= Depth.grants(Depth.MOST);
    }

    void open(long box) {
        words[at + BOX] = box;
    }

    void rememberAs(Account other) {
        if (isAccount()) {
            System.arraycopy(other.words, other.at + CREDITED, words, at + CREDITED, Credited.WORDS);
            words[at + CREDITED_TOPS] = other.words[other.at + CREDITED_TOPS];
        } else {
            System.arraycopy(other.words, other.at, words, at, WORDS);
        }
        other.records.copyBeside(other.record, records, record);
    }

    void credit(int bytes, boolean isCopy, int period) {
        advanceTo(period);
        words[at + RECEIPTS]++;
        words[at + BYTES] += bytes;
        setHalf(PERIOD_RECEIPTS_HALF, half(PERIOD_RECEIPTS_HALF) + 1);
        words[at + PERIOD_BYTES] += bytes;
        if (isCopy) {
            words[at + COPY_BYTES] += bytes;
            words[at + PERIOD_COPY_BYTES] += bytes;
        }
    }

    void set(Earned total, Earned open, int period) {
        advanceTo(period);
        words[at + RECEIPTS] = total.receipts();
        words[at + BYTES] = total.bytes();
        words[at + COPY_BYTES] = total.copyBytes();
        setHalf(PERIOD_RECEIPTS_HALF, (int) open.receipts());
        words[at + PERIOD_BYTES] = open.bytes();
        words[at + PERIOD_COPY_BYTES] = open.copyBytes();
    }

    private void advanceTo(int period) {
        if (half(PERIOD_HALF) == period) {
            return;
        }
        for (int age = PERIODS - 1; age >= 0; age--) {
            Earned earned = in(period - age);
            setHalf(PERIOD_RECEIPTS_HALF + age, (int) earned.receipts());
            words[at + PERIOD_BYTES + age] = earned.bytes();
            words[at + PERIOD_COPY_BYTES + age] = earned.copyBytes();
        }
        setHalf(PERIOD_HALF, period);
    }

    private int half(int half) {
        return Halves.get(words, 2 * at + half);
    }

    private void setHalf(int half, int value) {
        Halves.set(words, 2 * at + half, value);
    }
}
