package hearthcast.core.ledger;

import hearthcast.core.ledger.Account.Outcome;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The {@link Credited} memories of starts that have left a record's own words, the last used first. Each is packed as its words,
 * one more with its time and two counts, its older marks and its gaps.
 *
 * <p>A restart looks just like a clone whose twin is silent, so only time shows that a start is over. The clock is the group's count
 * of receipts: all replicas read it alike, and it runs fast just where there are many boxes, and so little memory to spare.
 */
final class RestingStarts {
    /** Bounds what a box that invents starts can take, as does the next. */
    static final int MOST = 64;

    private static final int MOST_WORDS = 1 << 15;

    /** Months for a thousand boxes, and many times a receipt's journey for a full group. */
    static final long RECENT_RECEIPTS = 1L << 28;

    private static final int TICK_BITS = 22;
    private static final int COUNTS = Credited.WORDS + 1;
    private static final int TIME_SHIFT = Long.SIZE - Short.SIZE;

    private final List<long[]> packed = new ArrayList<>();
    private final long nowTicks;

    /** Takes all that remains of the buffer. */
    RestingStarts(LongBuffer in, long receipts) {
        nowTicks = receipts >>> TICK_BITS;
        while (in.hasRemaining()) {
            long counts = in.get(in.position() + COUNTS);
            packed.add(new long[COUNTS + 1 + Math.ceilDiv(marks(counts), Long.BYTES) + (int) counts]);
            in.get(packed.getLast());
        }
    }

    int size() {
        return packed.size();
    }

    LongStream words() {
        return packed.stream().flatMapToLong(LongStream::of);
    }

    /** Takes out the memory whose highest term this is, as one account. */
    @Nullable
    Records take(LongPredicate term) {
        for (int at = 0; at < packed.size(); at++) {
            if (term.test(packed.get(at)[0])) {
                return unpack(LongBuffer.wrap(packed.remove(at)));
            }
        }
        return null;
    }

    void add(Records memory) {
        packed.addFirst(pack(memory));
    }

    /** Adds a memory, once it has heard this claim. */
    Outcome remember(Records memory, long term, int depth, int number, int form) {
        Outcome outcome = new Account(memory, 0).credited().remember(term, depth, number, form);
        add(memory);
        return outcome;
    }

    /** Keeps so many, and the recent ones. Returns the highest term that it forgot, or 0. */
    long trimTo(int kept) {
        long forgotten = 0;
        while (packed.size() > kept && (isOverfull() || !isRecent(packed.getLast()))) {
            forgotten = Math.max(forgotten, packed.removeLast()[0]);
        }
        return forgotten;
    }

    private boolean isOverfull() {
        return packed.size() > MOST
                || packed.stream().mapToInt(words -> words.length).sum() > MOST_WORDS;
    }

    /** Reconciling may set the count back. */
    private boolean isRecent(long[] words) {
        return Math.abs((short) (nowTicks - (words[COUNTS] >>> TIME_SHIFT))) <= RECENT_RECEIPTS >>> TICK_BITS;
    }

    private long[] pack(Records memory) {
        byte[] marks = memory.olderMarks[0];
        long[] gaps = memory.gaps[0];
        LongBuffer markWords = wholeWords(marks.length).put(0, marks).asLongBuffer();
        return LongBuffer.allocate(COUNTS + 1 + markWords.capacity() + gaps.length)
                .put(memory.words, Account.CREDITED, Credited.WORDS)
                .put(memory.words[Account.CREDITED_TOPS])
                .put(nowTicks << TIME_SHIFT | (long) marks.length << Integer.SIZE | gaps.length)
                .put(markWords)
                .put(gaps)
                .array();
    }

    private static Records unpack(LongBuffer in) {
        Records memory = new Records(1);
        in.get(memory.words, Account.CREDITED, Credited.WORDS);
        memory.words[Account.CREDITED_TOPS] = in.get();
        long counts = in.get();
        memory.olderMarks[0] = Records.marks(marks(counts));
        ByteBuffer marks = wholeWords(memory.olderMarks[0].length);
        while (marks.hasRemaining()) {
            marks.putLong(in.get());
        }
        marks.get(0, memory.olderMarks[0]);
        memory.gaps[0] = new long[(int) counts];
        in.get(memory.gaps[0]);
        return memory;
    }

    private static int marks(long counts) {
        return (char) (counts >>> Integer.SIZE);
    }

    private static ByteBuffer wholeWords(int bytes) {
        return ByteBuffer.allocate(Math.ceilDiv(bytes, Long.BYTES) * Long.BYTES);
    }
}
