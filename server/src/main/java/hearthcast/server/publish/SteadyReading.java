package hearthcast.server.publish;

import hearthcast.BadInput;
import hearthcast.common.io.Crc;
import hearthcast.server.publish.NamedKeys.Files;
import hearthcast.server.publish.NamedKeys.Verdict;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BinaryOperator;
import java.util.function.Function;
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
    private final Function<Files, Verdict> keys;
    private final AtomicReference<Files> known = new AtomicReference<>(Files.UNTOUCHED);
    private final Object checking = new Object();
    private boolean hasPassed;

    /** @param afresh its segments as the source now gives them */
    SteadyReading(String entry, int segments, Supplier<List<Supplier<byte[]>>> afresh, Function<Files, Verdict> keys) {
        this.entry = entry;
        this.checksums = new int[segments];
        this.afresh = afresh;
        this.keys = keys;
    }

    void onRead(Files file) {
        known.accumulateAndGet(file, BinaryOperator.maxBy(Comparator.naturalOrder()));
    }

    /** Returns the content, or throws {@link BadInput}. */
    byte[] checked(int segment, byte[] content) {
        if (note(segment, Crc.of(content))) {
            checkWhole();
        }
        return content;
    }

    /** Every reader makes the check until it has passed once, since a reader may be interrupted and its failure dropped. */
    private void checkWhole() {
        synchronized (checking) {
            if (hasPassed) {
                return;
            }
            Verdict verdict = keys.apply(known.get());
            if (verdict == Verdict.OTHER) {
                throw changed();
            }
            Files doubtedFrom = verdict == Verdict.EXCUSED ? Files.UNVERSIONED : Files.BEGIN_ALIKE;
            if (known.get().compareTo(doubtedFrom) >= 0) {
                int[] now =
                        afresh.get().stream().mapToInt(one -> Crc.of(one.get())).toArray();
                if (!Arrays.equals(now, checksums)) {
                    throw changed();
                }
            }
            hasPassed = !Thread.currentThread().isInterrupted();
        }
    }

    /** Whether all have now been read. */
    private synchronized boolean note(int segment, int checksum) {
        if (read.get(segment) && checksums[segment] != checksum) {
            throw changed();
        }
        read.set(segment);
        checksums[segment] = checksum;
        return read.nextClearBit(0) == checksums.length;
    }

    private BadInput changed() {
        return new BadInput(entry + " or its files changed while they were being published; publish it again");
    }
}
