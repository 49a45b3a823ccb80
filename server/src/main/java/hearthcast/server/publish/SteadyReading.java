package hearthcast.server.publish;

import hearthcast.BadInput;
import hearthcast.common.io.Crc;
import hearthcast.server.publish.NamedKeys.Files;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BinaryOperator;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Keeps an edition from being a mixture of two packages, when its source changes while it is read. Each segment must have
 * the same bytes whenever it is read. A file with a new date or ETag may only have been copied again, or come from another
 * server, so then the last segment's reader reads every segment and key again and compares. Thread-safe.
 */
final class SteadyReading {
    private final String entry;
    private final int[] checksums;
    private final BitSet read = new BitSet();
    private final Supplier<List<Supplier<byte[]>>> afresh;
    private final Predicate<Files> hasOtherKeys;
    private volatile boolean isInDoubt;
    private final AtomicReference<Files> known = new AtomicReference<>(Files.UNTOUCHED);

    /** @param afresh its segments as the source now gives them */
    SteadyReading(String entry, int segments, Supplier<List<Supplier<byte[]>>> afresh, Predicate<Files> hasOtherKeys) {
        this.entry = entry;
        this.checksums = new int[segments];
        this.afresh = afresh;
        this.hasOtherKeys = hasOtherKeys;
    }

    /** @param mayHaveChanged whether the file has another version or beginning than it had */
    void onRead(Files file, boolean mayHaveChanged) {
        known.accumulateAndGet(file, BinaryOperator.maxBy(Comparator.naturalOrder()));
        if (mayHaveChanged) {
            isInDoubt = true;
        }
    }

    /** Returns the content, or throws {@link BadInput}. */
    byte[] checked(int segment, byte[] content) {
        boolean isLast = note(segment, Crc.of(content));
        if (isLast && hasOtherKeys.test(known.get())) {
            throw changed();
        }
        if (isLast && isInDoubt) {
            int[] now = afresh.get().stream().mapToInt(one -> Crc.of(one.get())).toArray();
            if (!Arrays.equals(now, checksums)) {
                throw changed();
            }
        }
        return content;
    }

    /** Whether it was the last to be read for the first time. */
    private synchronized boolean note(int segment, int checksum) {
        if (read.get(segment)) {
            if (checksums[segment] != checksum) {
                throw changed();
            }
            return false;
        }
        read.set(segment);
        checksums[segment] = checksum;
        return read.nextClearBit(0) == checksums.length;
    }

    private BadInput changed() {
        return new BadInput(entry + " or its files changed while they were being published; publish it again");
    }
}
