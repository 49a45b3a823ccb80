package hearthcast.core.ledger;

import hearthcast.core.ledger.Account.Outcome;
import hearthcast.protocol.auth.Receipt;
import java.util.Arrays;
import java.util.stream.LongStream;

/**
 * The memory of credited leases for a box's blind starts (see {@link TermIds}): it lies in a record that only a box
 * with such a start has, stored among the accounts under {@link #key}.
 *
 * <p>The two starts that came last each have a {@link Credited}. Those before them are listed, beside the record or in it,
 * and any other start is new, so starts may come in any order. Only when both lists are full does the lowest become a floor.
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

    private BlindStarts() {}

    /** Negative, as no box's id is. */
    static long key(long box) {
        return ~box;
    }

    /** No start up to this one is new. */
    static long floor(Records records, int record) {
        return records.words[record * Account.WORDS + ENDED];
    }

    static Outcome remember(Records records, int record, long term, int number, int form) {
        long[] words = records.words;
        int at = record * Account.WORDS;
        long start = TermIds.start(term);
        int live = start(records, record, PREVIOUS) == start ? PREVIOUS : LATEST;
        if (start(records, record, live) != start) {
            if (start <= floor(records, record)
                    || Arrays.binarySearch(words, at + ENDED, at + Account.WORDS, start) >= 0
                    || Arrays.binarySearch(records.starts[record], start) >= 0) {
                return Outcome.TOO_OLD;
            }
            end(records, record, start(records, record, PREVIOUS));
            SkippedLeases.onNewStart(records, record);
            System.arraycopy(words, at + live, words, at + PREVIOUS, LIVE_WORDS);
            Arrays.fill(words, at + live, at + live + LIVE_WORDS, 0);
        }
        Outcome outcome = credited(records, record, live).remember(term, 0, number, form);
        return live == PREVIOUS && form != Receipt.SINGLE ? outcome.overtaken() : outcome;
    }

    private static void end(Records records, int record, long start) {
        long[] beside = records.starts[record];
        if (start != 0 && beside.length < MOST_BESIDE) {
            records.starts[record] = Records.words(LongStream.concat(Arrays.stream(beside), LongStream.of(start))
                    .sorted());
        } else {
            endWithin(records, record, start);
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
