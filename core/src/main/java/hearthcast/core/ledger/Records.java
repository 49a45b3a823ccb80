package hearthcast.core.ledger;

import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/** Some accounts side by side: {@link Account#WORDS} longs for each, and its {@link Credited older marks}. */
public final class Records {
    static final byte[] NO_MARKS = {};

    private static final int FIXED_BYTES = Account.WORDS * Long.BYTES + Character.BYTES;

    public final long[] words;
    final byte[][] olderMarks;

    public Records(int size) {
        words = new long[size * Account.WORDS];
        olderMarks = new byte[size][];
        Arrays.fill(olderMarks, NO_MARKS);
    }

    public int size() {
        return olderMarks.length;
    }

    /** Each record's words, then its older marks after their count, little-endian. */
    public byte[] encode() {
        int marks = Arrays.stream(olderMarks).mapToInt(each -> each.length).sum();
        ByteBuffer out = ByteBuffer.allocate(size() * FIXED_BYTES + marks).order(ByteOrder.LITTLE_ENDIAN);
        for (int record = 0; record < size(); record++) {
            for (int word = 0; word < Account.WORDS; word++) {
                out.putLong(words[record * Account.WORDS + word]);
            }
            out.putChar((char) olderMarks[record].length).put(olderMarks[record]);
        }
        return out.array();
    }

    /** Throws {@link BufferUnderflowException} unless all that remains is whole records. */
    public static Records decode(ByteBuffer encoded) {
        ByteBuffer in = encoded.slice().order(ByteOrder.LITTLE_ENDIAN);
        Records records = new Records(Math.ceilDiv(in.remaining(), FIXED_BYTES));
        int record = 0;
        for (; in.hasRemaining(); record++) {
            for (int word = 0; word < Account.WORDS; word++) {
                records.words[record * Account.WORDS + word] = in.getLong();
            }
            records.olderMarks[record] = marks(in.getChar());
            in.get(records.olderMarks[record]);
        }
        return record == records.size() ? records : records.first(record);
    }

    static byte[] marks(int length) {
        return length == 0 ? NO_MARKS : new byte[length];
    }

    void copy(int record, Records to, int toRecord) {
        System.arraycopy(words, record * Account.WORDS, to.words, toRecord * Account.WORDS, Account.WORDS);
        to.olderMarks[toRecord] = copyOfMarks(record);
    }

    byte[] copyOfMarks(int record) {
        return olderMarks[record].length == 0 ? NO_MARKS : olderMarks[record].clone();
    }

    Records first(int size) {
        Records first = new Records(size);
        System.arraycopy(words, 0, first.words, 0, first.words.length);
        System.arraycopy(olderMarks, 0, first.olderMarks, 0, size);
        return first;
    }
}
