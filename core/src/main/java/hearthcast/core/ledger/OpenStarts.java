package hearthcast.core.ledger;

import hearthcast.core.ledger.Account.Outcome;
import hearthcast.protocol.auth.Receipt;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;

/**
 * An account's memory of its box's ordinary starts. Clones of a disk lend side by side, and a file that was unreadable comes
 * back late, so a later start does not show that an earlier one is over.
 *
 * <p>The highest start has the account's own {@link Credited}. Some others each have one beside the record, the last used
 * first, after a floor. A start that has ever been credited has a memory or is no higher than the floor, which only rises, so
 * no lease looks new twice. With nothing beside the record, the floor is the highest start.
 *
 * <p>journal/several-starts.md has the costs, and the designs that were not taken.
 */
final class OpenStarts {
    /** Those that every box has beside its highest, once it has restarted so often. */
    static final int KEPT = 2;

    /** The most that it has once lower starts have turned up late. */
    static final int MOST = 8;

    /** A start's terms count up, and two starts lie thousands apart. One that runs over such a block counts as another. */
    private static final int TERM_BITS = 6;

    private final Records records;
    private final int record;
    private final List<Records> lower = new ArrayList<>();
    private long floor;

    private OpenStarts(Records records, int record) {
        this.records = records;
        this.record = record;
        LongBuffer beside = LongBuffer.wrap(records.starts[record]);
        floor = beside.hasRemaining() ? beside.get() : start(records, record);
        while (beside.hasRemaining()) {
            lower.add(unpack(beside));
        }
    }

    static Outcome remember(Records records, int record, long term, int depth, int number, int form) {
        if (form == Receipt.SINGLE) {
            return rememberHighestOnly(records, record, term, depth, number, form);
        }
        return start(term) == start(records, record)
                ? credited(records, record).remember(term, depth, number, form)
                : new OpenStarts(records, record).rememberInAnother(term, depth, number, form);
    }

    /** The rule for log entries of 0.5.0 and before, and for single leases, which no box earns any more. */
    static Outcome rememberHighestOnly(Records records, int record, long term, int depth, int number, int form) {
        Outcome outcome = credited(records, record).remember(term, depth, number, form);
        if (outcome == Outcome.FRESH) {
            records.starts[record] = Records.NO_WORDS;
        }
        return outcome;
    }

    private Outcome rememberInAnother(long term, int depth, int number, int form) {
        Outcome outcome;
        int room;
        if (start(term) > start(records, record)) {
            room = Math.max(KEPT, lower.size());
            if (credited(records, record).holdsRuns()) {
                lower.addFirst(records.range(record, record + 1));
            }
            outcome = credited(records, record).remember(term, depth, number, form);
        } else {
            room = MOST;
            Records memory = lower.stream()
                    .filter(each -> start(each, 0) == start(term))
                    .findAny()
                    .orElseGet(() -> new Records(1));
            if (!lower.remove(memory) && start(term) <= floor) {
                return Outcome.TOO_OLD;
            }
            lower.addFirst(memory);
            outcome = credited(memory, 0).remember(term, depth, number, form).overtaken();
        }
        while (lower.size() > room) {
            floor = Math.max(floor, start(lower.removeLast(), 0));
        }
        records.starts[record] = Records.words(
                LongStream.concat(LongStream.of(floor), lower.stream().flatMapToLong(OpenStarts::pack)));
        return outcome;
    }

    /** The words of a {@link Credited}, the two counts, its older marks and its gaps. */
    private static LongStream pack(Records memory) {
        byte[] marks = memory.olderMarks[0];
        long[] gaps = memory.gaps[0];
        LongBuffer markWords = wholeWords(marks.length).put(0, marks).asLongBuffer();
        LongBuffer out = LongBuffer.allocate(Credited.WORDS + 2 + markWords.capacity() + gaps.length)
                .put(memory.words, Account.CREDITED, Credited.WORDS)
                .put(memory.words[Account.CREDITED_TOPS])
                .put((long) marks.length << Integer.SIZE | gaps.length)
                .put(markWords)
                .put(gaps);
        return LongStream.of(out.array());
    }

    private static Records unpack(LongBuffer in) {
        Records memory = new Records(1);
        in.get(memory.words, Account.CREDITED, Credited.WORDS);
        memory.words[Account.CREDITED_TOPS] = in.get();
        long counts = in.get();
        memory.olderMarks[0] = Records.marks((int) (counts >>> Integer.SIZE));
        ByteBuffer marks = wholeWords(memory.olderMarks[0].length);
        while (marks.hasRemaining()) {
            marks.putLong(in.get());
        }
        marks.get(0, memory.olderMarks[0]);
        memory.gaps[0] = new long[(int) counts];
        in.get(memory.gaps[0]);
        return memory;
    }

    private static ByteBuffer wholeWords(int bytes) {
        return ByteBuffer.allocate(Math.ceilDiv(bytes, Long.BYTES) * Long.BYTES);
    }

    private static long start(long term) {
        return term >> TERM_BITS;
    }

    private static long start(Records records, int record) {
        return start(credited(records, record).highestTerm());
    }

    private static Credited credited(Records records, int record) {
        return new Account(records, record).credited();
    }
}
