package hearthcast.core.ledger;

import java.util.Arrays;

/** Some accounts side by side: {@link Account#WORDS} longs for each, and its {@link Credited older marks}. */
public final class Records {
    public static final byte[] NO_MARKS = {};

    public final long[] words;
    public final byte[][] olderMarks;

    public Records(int size) {
        words = new long[size * Account.WORDS];
        olderMarks = new byte[size][];
        Arrays.fill(olderMarks, NO_MARKS);
    }

    public int size() {
        return olderMarks.length;
    }

    void copy(int record, Records to, int toRecord) {
        System.arraycopy(words, record * Account.WORDS, to.words, toRecord * Account.WORDS, Account.WORDS);
        to.olderMarks[toRecord] = olderMarks[record].length == 0 ? NO_MARKS : olderMarks[record].clone();
    }

    Records first(int size) {
        Records first = new Records(size);
        System.arraycopy(words, 0, first.words, 0, first.words.length);
        System.arraycopy(olderMarks, 0, first.olderMarks, 0, size);
        return first;
    }
}
