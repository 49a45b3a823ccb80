package hearthcast.publisher.read;

import hearthcast.BadInput;
import hearthcast.common.io.Crc;
import java.util.BitSet;

/**
 * Keeps an edition from being a mixture of two packages, when its source changes while it is read. Each segment must have
 * the same bytes whenever it is read, and the last one's reader has the whole package checked. Thread-safe.
 */
public final class SteadyReading {
    public static final String WAY_ON =
            "publish it again once the source is at rest, and give each version a path of its own";

    private final String entry;
    private final int[] checksums;
    private final BitSet read = new BitSet();
    private final Runnable wholeCheck;
    private final Object checking = new Object();
    private boolean hasPassed;

    /** @param wholeCheck throws if the package has changed, and may {@link #note} segments that it reads again */
    public SteadyReading(String entry, int segments, Runnable wholeCheck) {
        this.entry = entry;
        this.checksums = new int[segments];
        this.wholeCheck = wholeCheck;
    }

    /** Returns the content, or throws {@link BadInput}. */
    public byte[] checked(int segment, byte[] content) {
        if (note(segment, content)) {
            checkWhole();
        }
        return content;
    }

    /** Whether all have now been read. Throws {@link BadInput} if this one had other bytes before. */
    public boolean note(int segment, byte[] content) {
        int checksum = Crc.of(content);
        synchronized (this) {
            if (read.get(segment) && checksums[segment] != checksum) {
                throw changed(entry);
            }
            read.set(segment);
            checksums[segment] = checksum;
            return read.nextClearBit(0) == checksums.length;
        }
    }

    public static BadInput changed(String name) {
        return new BadInput(name + " changed while it was being published; " + WAY_ON);
    }

    /** For a sign of change that some sources at rest give too. */
    public static BadInput changedOrVaries(String name) {
        return new BadInput(
                changed(name).getMessage() + ", or give --source-varies if each reading differs and the files do not");
    }

    /** Every reader makes the check until it has passed once, since a reader may be interrupted and its failure dropped. */
    private void checkWhole() {
        synchronized (checking) {
            if (!hasPassed) {
                wholeCheck.run();
                hasPassed = !Thread.currentThread().isInterrupted();
            }
        }
    }
}
