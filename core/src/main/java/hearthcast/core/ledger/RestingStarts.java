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
 * one more with its stamp and two counts, its older marks and its gaps.
 *
 * <p>A restart looks just like a clone whose twin is silent, so only time shows that a start is over; see {@link Retention}.
 */
final class RestingStarts {
    /** Bounds what a box that invents starts can take: 256 KB, or some 5,400 starts. */
    static final int MOST_WORDS = 1 << 15;

    private static final int COUNTS = Credited.WORDS + 1;
    private static final int TIME_SHIFT = Long.SIZE - Short.SIZE;

    private final List<long[]> packed = new ArrayList<>();
    private final Retention retention;

    /** Takes all that remains of the buffer. */
    RestingStarts(LongBuffer in, Retention retention) {
        this.retention = retention;
        while (in.hasRemaining()) {
            long counts = in.get(in.position() + COUNTS);
            packed.add(new long[COUNTS + 1 + Math.ceilDiv(marks(counts), Long.BYTES) + gaps(counts)]);
            in.get(packed.getLast());
        }
    }

    int size() {
        return packed.size();
    }

    int words() {
        return packed.stream().mapToInt(words -> words.length).sum();
    }

    LongBuffer writeTo(LongBuffer out) {
        packed.forEach(out::put);
        return out;
    }

    /** Whether there is no room for one more until some are old. */
    boolean isFull() {
        return retention.makesWait(recentWords(), true);
    }

    boolean has(LongPredicate term) {
        return packed.stream().anyMatch(words -> term.test(words[0]));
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

    /** Adds a memory, once it has heard this claim. If the claim has to wait, the start still counts as heard. */
    Outcome remember(Records memory, long term, int depth, int number, int form) {
        Outcome outcome = retention.makesWait(recentWords() + pack(memory).length, false)
                ? Outcome.NO_ROOM
                : new Account(memory, 0).credited().remember(term, depth, number, form);
        add(memory);
        return outcome;
    }

    /** Keeps so many, and the recent ones. Returns the highest term of each that it forgot. */
    LongStream trimTo(int kept) {
        LongStream.Builder forgotten = LongStream.builder();
        int words = words();
        while (packed.size() > kept && (retention.isOverfull(packed.size(), words) || !isRecent(packed.getLast()))) {
            words -= packed.getLast().length;
            forgotten.add(packed.removeLast()[0]);
        }
        return forgotten.build();
    }

    /** Of all but the old ones at the end, which are those that a trim may take. */
    private int recentWords() {
        int words = words();
        for (int at = packed.size() - 1; at >= 0 && !isRecent(packed.get(at)); at--) {
            words -= packed.get(at).length;
        }
        return words;
    }

    private boolean isRecent(long[] words) {
        return retention.isRecent((int) (words[COUNTS] >>> TIME_SHIFT | (words[COUNTS] & Retention.DATED)));
    }

    private long[] pack(Records memory) {
        byte[] marks = memory.olderMarks[0];
        long[] gaps = memory.gaps[0];
        LongBuffer markWords = wholeWords(marks.length).put(0, marks).asLongBuffer();
        long stamp = retention.stamp();
        return LongBuffer.allocate(COUNTS + 1 + markWords.capacity() + gaps.length)
                .put(memory.words, Account.CREDITED, Credited.WORDS)
                .put(memory.words[Account.CREDITED_TOPS])
                .put(stamp << TIME_SHIFT
                        | (long) marks.length << Integer.SIZE
                        | (stamp & Retention.DATED)
                        | gaps.length)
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
        memory.gaps[0] = new long[gaps(counts)];
        in.get(memory.gaps[0]);
        return memory;
    }

    private static int marks(long counts) {
        return (char) (counts >>> Integer.SIZE);
    }

    private static int gaps(long counts) {
        return (char) counts;
    }

    private static ByteBuffer wholeWords(int bytes) {
        return ByteBuffer.allocate(Math.ceilDiv(bytes, Long.BYTES) * Long.BYTES);
    }
}
