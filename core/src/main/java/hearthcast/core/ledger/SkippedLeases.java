package hearthcast.core.ledger;

import hearthcast.protocol.auth.Run;
import java.util.Arrays;

/**
 * The leases below a {@link Credited} mark that were skipped, and may yet be claimed: a view of words beside a record.
 * Each has a bit for 32 leases under the rest of their number, and only those with a gap exist. A record of {@link BlindStarts}
 * has two memories, told apart by the top bit.
 */
final class SkippedLeases {
    private static final long PREVIOUS = Long.MIN_VALUE;
    private static final long KEY = -1L << Integer.SIZE;

    private final long[][] gaps;
    private final int record;
    private final long owner;

    SkippedLeases(Records records, int record, boolean isOfPreviousStart) {
        this.gaps = records.gaps;
        this.record = record;
        this.owner = isOfPreviousStart ? PREVIOUS : 0;
    }

    /** Adds the numbers up to but not including {@code to}, and drops the grants that are no longer remembered. */
    void add(int from, int to, int oldestGrant) {
        long[] before = gaps[record];
        long[] after = new long[before.length + Run.MAX_LEASES / Integer.SIZE];
        int size = 0;
        for (long word : before) {
            if ((word & PREVIOUS) != owner || word >= key(Run.number(Math.max(0, oldestGrant), 0))) {
                after[size++] = word;
            }
        }
        for (int number = from; number < to; number++) {
            int at = find(after, size, number);
            after[at] |= key(number) | bit(number);
            size = Math.max(size, at + 1);
        }
        gaps[record] = Arrays.copyOf(after, size);
    }

    /** How many of the numbers up to but not including {@code to} are gaps. */
    int count(int from, int to) {
        long[] words = gaps[record];
        int count = 0;
        for (int number = from; number < to && words.length > 0; number++) {
            int at = find(words, words.length, number);
            count += at < words.length && (words[at] & bit(number)) != 0 ? 1 : 0;
        }
        return count;
    }

    /** For numbers that are all gaps. They are none afterwards. */
    void fill(int from, int to) {
        long[] words = gaps[record].clone();
        for (int number = from; number < to; number++) {
            words[find(words, words.length, number)] &= ~bit(number);
        }
        gaps[record] = words;
    }

    void clear() {
        if (gaps[record].length > 0) {
            gaps[record] = Records.words(Arrays.stream(gaps[record]).filter(word -> (word & PREVIOUS) != owner));
        }
    }

    /** As they would be in a record of their own. */
    static long[] ofPreviousStart(Records records, int record) {
        return Records.words(Arrays.stream(records.gaps[record])
                .filter(word -> (word & PREVIOUS) != 0)
                .map(word -> word & ~PREVIOUS));
    }

    /** The latest start becomes the previous one, whose own gaps go. */
    static void onNewStart(Records records, int record) {
        records.gaps[record] = Records.words(Arrays.stream(records.gaps[record])
                .filter(word -> (word & PREVIOUS) == 0)
                .map(word -> word | PREVIOUS));
    }

    private int find(long[] words, int size, int number) {
        int at = 0;
        while (at < size && (words[at] & KEY) != key(number)) {
            at++;
        }
        return at;
    }

    private long key(int number) {
        return owner | (long) (number / Integer.SIZE) << Integer.SIZE;
    }

    private static long bit(int number) {
        return 1L << (number % Integer.SIZE);
    }
}
