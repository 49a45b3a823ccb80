package hearthcast.core.ledger;

import hearthcast.core.ledger.Account.Outcome;
import hearthcast.protocol.auth.Receipt;
import java.nio.LongBuffer;
import java.util.Arrays;
import java.util.stream.LongStream;

/**
 * The memory of credited leases for a box's blind starts (see {@link TermIds}): it lies in a record that only a box
 * with such a start has, stored among the accounts under {@link #key}.
 *
 * <p>The two starts that came last each have a {@link Credited}. Those before them are {@link RestingStarts}, and once forgotten are
 * listed, beside the record or in it. Any other start is new, so starts may come in any order. Only when both lists are full does the
 * lowest become a floor.
 */
final class BlindStarts {
    private static final int LIVE_WORDS = Credited.WORDS + 1;
    private static final int LATEST = 1;
    private static final int PREVIOUS = LATEST + LIVE_WORDS;

    /** In rising order; the first is the floor. */
    private static final int ENDED = PREVIOUS + LIVE_WORDS;

    /** Bounds what a box that invents starts can take: 32 KB. */
    static final int MOST_BESIDE = 4_096;

    /** How many starts may be higher than a new one, besides those. */
    static final int KEPT = 2 + Account.WORDS - ENDED - 1;

    private final Records records;
    private final int record;
    private final RestingStarts resting;
    private long[] ended;

    /** Beside the record lie the ended starts. If any has a memory, those follow, and then their count of words, negated. */
    private BlindStarts(Records records, int record, Retention retention) {
        this.records = records;
        this.record = record;
        long[] beside = records.starts[record];
        int memoryWords = beside.length == 0 ? 0 : (int) Math.max(0, -beside[beside.length - 1]);
        ended = memoryWords == 0 ? beside : Arrays.copyOf(beside, beside.length - 1 - memoryWords);
        resting = new RestingStarts(LongBuffer.wrap(beside, ended.length, memoryWords), retention);
    }

    /** Negative, as no box's id is. */
    static long key(long box) {
        return ~box;
    }

    /** No start up to this one is new. */
    static long floor(Records records, int record) {
        return records.words[record * Account.WORDS + ENDED];
    }

    /** @param keepsEnded false for log entries of 0.5.0 and before */
    static Outcome remember(
            Records records, int record, long term, int number, int form, Retention retention, boolean keepsEnded) {
        long start = TermIds.start(term);
        if (start == start(records, record, PREVIOUS)) {
            return overtaken(credited(records, record, PREVIOUS).remember(term, 0, number, form), form);
        }
        if (start != start(records, record, LATEST)) {
            BlindStarts others = new BlindStarts(records, record, retention);
            if (others.hasEnded(start)) {
                return keepsEnded ? overtaken(others.rememberInEnded(term, number, form), form) : Outcome.TOO_OLD;
            }
            if (others.resting.isFull()) {
                return Outcome.NO_ROOM;
            }
            others.makeRoom(keepsEnded, keepsEnded && retention instanceof Retention.ByAge);
        }
        return credited(records, record, LATEST).remember(term, 0, number, form);
    }

    private static Outcome overtaken(Outcome outcome, int form) {
        return form == Receipt.SINGLE ? outcome : outcome.overtaken();
    }

    private boolean hasEnded(long start) {
        return isListed(start) || resting.has(highest -> TermIds.start(highest) == start);
    }

    private boolean isListed(long start) {
        int at = record * Account.WORDS;
        return start <= floor(records, record)
                || Arrays.binarySearch(records.words, at + ENDED, at + Account.WORDS, start) >= 0
                || Arrays.binarySearch(ended, start) >= 0;
    }

    private Outcome rememberInEnded(long term, int number, int form) {
        Records memory = resting.take(highest -> TermIds.start(highest) == TermIds.start(term));
        if (memory == null) {
            return Outcome.TOO_OLD;
        }
        Outcome outcome = resting.remember(memory, term, 0, number, form);
        save();
        return outcome;
    }

    /** @param listsForgotten false for the logs of 0.6.0 and before, which list a start at once, and so raise the floor by count */
    private void makeRoom(boolean keepsEnded, boolean listsForgotten) {
        long[] words = records.words;
        int at = record * Account.WORDS;
        long leaving = start(records, record, PREVIOUS);
        if (leaving != 0 && keepsEnded) {
            Records memory = new Records(1);
            System.arraycopy(words, at + PREVIOUS, memory.words, Account.CREDITED, Credited.WORDS);
            memory.words[Account.CREDITED_TOPS] = words[at + PREVIOUS + Credited.WORDS];
            memory.gaps[0] = SkippedLeases.ofPreviousStart(records, record);
            resting.add(memory);
            LongStream forgotten = resting.trimTo(OpenStarts.KEPT);
            if (listsForgotten) {
                list(forgotten.map(TermIds::start).filter(start -> !isListed(start)));
            }
        }
        if (!listsForgotten) {
            if (leaving != 0 && ended.length < MOST_BESIDE) {
                list(LongStream.of(leaving));
            } else {
                endWithin(records, record, leaving);
            }
        }
        save();
        SkippedLeases.onNewStart(records, record);
        System.arraycopy(words, at + LATEST, words, at + PREVIOUS, LIVE_WORDS);
        Arrays.fill(words, at + LATEST, at + LATEST + LIVE_WORDS, 0);
    }

    /** The lowest make room. */
    private void list(LongStream starts) {
        long[] all = LongStream.concat(Arrays.stream(ended), starts).sorted().toArray();
        int excess = Math.max(0, all.length - MOST_BESIDE);
        Arrays.stream(all, 0, excess).forEach(start -> endWithin(records, record, start));
        ended = Arrays.copyOfRange(all, excess, all.length);
    }

    private void save() {
        int words = resting.words();
        if (words == 0) {
            records.starts[record] = ended;
        } else {
            LongBuffer beside = LongBuffer.allocate(ended.length + words + 1).put(ended);
            records.starts[record] = resting.writeTo(beside).put(-words).array();
        }
    }

    /** Lists a start in the record itself, in place of the lowest. */
    static void endWithin(Records records, int record, long start) {
        int at = record * Account.WORDS;
        records.words[at + ENDED] = Math.max(records.words[at + ENDED], start);
        Arrays.sort(records.words, at + ENDED, at + Account.WORDS);
    }

    private static long start(Records records, int record, int live) {
        return TermIds.start(credited(records, record, live).highestTerm());
    }

    private static Credited credited(Records records, int record, int live) {
        return new Credited(records, record, live, live + Credited.WORDS, live == PREVIOUS);
    }
}
