package hearthcast.core.ledger;

import hearthcast.core.ledger.Account.Outcome;
import java.util.Arrays;

/**
 * The memory of credited leases for a box's blind starts (see {@link TermIds}): it lies in a record that only a box
 * with such a start has, stored among the accounts under {@link #key}.
 *
 * <p>The two starts that came last each have a {@link Credited}. Of those before them it lists the highest, and has a floor
 * for the rest. Any other start above the floor is new, so starts may come in any order.
 */
final class BlindStarts {
    private static final int LIVE_WORDS = Credited.WORDS + 1;
    private static final int LATEST = 1;
    private static final int PREVIOUS = LATEST + LIVE_WORDS;

    /** In rising order; the first is the floor. */
    private static final int ENDED = PREVIOUS + LIVE_WORDS;

    /** How many starts may be higher than a new one. */
    static final int KEPT = 2 + Account.WORDS - ENDED - 1;

    private BlindStarts() {}

    /** Negative, as no box's id is. */
    static long key(long box) {
        return ~box;
    }

    static Outcome remember(Records records, int record, long term, int number, boolean ofRun) {
        long[] words = records.words;
        int at = record * Account.WORDS;
        long start = TermIds.start(term);
        int live = start(records, record, PREVIOUS) == start ? PREVIOUS : LATEST;
        if (start(records, record, live) != start) {
            if (start <= words[at + ENDED] || Arrays.binarySearch(words, at + ENDED, at + Account.WORDS, start) >= 0) {
                return Outcome.TOO_OLD;
            }
            words[at + ENDED] = Math.max(words[at + ENDED], start(records, record, PREVIOUS));
            Arrays.sort(words, at + ENDED, at + Account.WORDS);
            System.arraycopy(words, at + live, words, at + PREVIOUS, LIVE_WORDS);
            Arrays.fill(words, at + live, at + live + LIVE_WORDS, 0);
        }
        return credited(records, record, live).remember(term, 0, number, ofRun);
    }

    private static long start(Records records, int record, int live) {
        return TermIds.start(credited(records, record, live).highestTerm());
    }

    private static Credited credited(Records records, int record, int live) {
        return new Credited(records, record, live, live + Credited.WORDS);
    }
}
