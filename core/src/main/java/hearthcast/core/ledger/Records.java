package hearthcast.core.ledger;

import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Some accounts side by side: {@link Account#WORDS} longs for each, and beside them its {@link Credited older marks}, its
 * {@link SkippedLeases} and its other starts, as {@link OpenStarts} or {@link BlindStarts} lists them. The arrays of the last two are replaced, never changed, so copies share them.
 */
public final class Records {
    static final byte[] NO_MARKS = {};

    static final long[] NO_WORDS = {};
    private static final int WORD_BYTES = Account.WORDS * Long.BYTES;

    public final long[] words;
    final byte[][] olderMarks;
    final long[][] gaps;
    final long[][] starts;

    public Records(int size) {
        words = new long[size * Account.WORDS];
        olderMarks = new byte[size][];
        gaps = new long[size][];
        starts = new long[size][];
        Arrays.fill(olderMarks, NO_MARKS);
        Arrays.fill(gaps, NO_WORDS);
        Arrays.fill(starts, NO_WORDS);
    }

    public int size() {
        return olderMarks.length;
    }

    /** All that its accounts were ever credited. */
    public long receipts() {
        return IntStream.range(0, size())
                .mapToObj(record -> new Account(this, record))
                .filter(Account::isAccount)
                .mapToLong(account -> account.total().receipts())
                .sum();
    }

    /** Each record's words, then its older marks, gaps and other starts, each after their count; little-endian. */
    public byte[] encode() {
        int length = IntStream.range(0, size()).map(this::encodedBytes).sum();
        ByteBuffer out = ByteBuffer.allocate(length).order(ByteOrder.LITTLE_ENDIAN);
        for (int record = 0; record < size(); record++) {
            for (int word = 0; word < Account.WORDS; word++) {
                out.putLong(words[record * Account.WORDS + word]);
            }
            out.putChar((char) olderMarks[record].length).put(olderMarks[record]);
            put(gaps[record], out);
            put(starts[record], out);
        }
        return out.array();
    }

    /** Throws {@link BufferUnderflowException} unless all that remains is whole records. */
    public static Records decode(ByteBuffer encoded) {
        return decode(encoded, true);
    }

    /** In order, as pieces that each encode to at most so many bytes, or hold one record. */
    public List<Records> split(int mostBytes) {
        List<Records> pieces = new ArrayList<>();
        for (int from = 0, to = 0; from < size(); from = to) {
            int bytes = encodedBytes(to++);
            while (to < size() && bytes + encodedBytes(to) <= mostBytes) {
                bytes += encodedBytes(to++);
            }
            pieces.add(range(from, to));
        }
        return pieces;
    }

    static long[] words(LongStream stream) {
        long[] words = stream.toArray();
        return words.length == 0 ? NO_WORDS : words;
    }

    static byte[] marks(int length) {
        return length == 0 ? NO_MARKS : new byte[length];
    }

    void copy(int record, Records to, int toRecord) {
        System.arraycopy(words, record * Account.WORDS, to.words, toRecord * Account.WORDS, Account.WORDS);
        copyBeside(record, to, toRecord);
    }

    void copyBeside(int record, Records to, int toRecord) {
        to.olderMarks[toRecord] = olderMarks[record].length == 0 ? NO_MARKS : olderMarks[record].clone();
        to.gaps[toRecord] = gaps[record];
        to.starts[toRecord] = starts[record];
    }

    Records range(int from, int to) {
        Records range = new Records(to - from);
        for (int record = from; record < to; record++) {
            copy(record, range, record - from);
        }
        return range;
    }

    private int encodedBytes(int record) {
        return WORD_BYTES
                + 3 * Character.BYTES
                + olderMarks[record].length
                + (gaps[record].length + starts[record].length) * Long.BYTES;
    }

    /** @param hasGaps false for the records of earlier releases, which end with their older marks */
    static Records decode(ByteBuffer encoded, boolean hasGaps) {
        ByteBuffer in = encoded.slice().order(ByteOrder.LITTLE_ENDIAN);
        int leastBytes = WORD_BYTES + (hasGaps ? 3 : 1) * Character.BYTES;
        Records records = new Records(Math.ceilDiv(in.remaining(), leastBytes));
        int record = 0;
        for (; in.hasRemaining(); record++) {
            for (int word = 0; word < Account.WORDS; word++) {
                records.words[record * Account.WORDS + word] = in.getLong();
            }
            records.olderMarks[record] = marks(in.getChar());
            in.get(records.olderMarks[record]);
            if (hasGaps) {
                records.gaps[record] = get(in);
                records.starts[record] = get(in);
            }
        }
        return record == records.size() ? records : records.range(0, record);
    }

    private static void put(long[] list, ByteBuffer out) {
        out.putChar((char) list.length);
        for (long word : list) {
            out.putLong(word);
        }
    }

    private static long[] get(ByteBuffer in) {
        int length = in.getChar();
        long[] list = length == 0 ? NO_WORDS : new long[length];
        Arrays.setAll(list, _ -> in.getLong());
        return list;
    }
}
