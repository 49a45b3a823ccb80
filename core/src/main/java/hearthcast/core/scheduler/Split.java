package hearthcast.core.scheduler;

import hearthcast.core.transfer.Chunks;
import hearthcast.core.wire.Sizes;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Divides a range of chunks among as few boxes as can deliver it in time, so that they all finish together. */
final class Split {
    /** A source is not worth a lease and a connection for less. */
    private static final int LEAST_CHUNKS = 3;

    private final @Nullable Lender[] boxes = new Lender[Sizes.MAX_GRANTS];
    private final int[] chunks = new int[Sizes.MAX_GRANTS];
    private int size;
    private int covered;

    /**
     * Plans so that no source gets more than it can deliver within the ask's budget, and returns whether the whole range is covered.
     *
     * @param aimUs sources are added until the range would take no longer than this
     *
     */
    boolean plan(Shortlist shortlist, Wish wish, int most, int wanted, int segmentBytes, int aimUs) {
        int budgetUs = wish.budgetUs;
        double chunkBytes = Math.max(1, segmentBytes) / (double) Chunks.COUNT;
        double bytesPerS = 0;
        size = 0;
        while (size < most && bytesPerS * aimUs / 1e6 < wanted * chunkBytes) {
            Lender box = shortlist.poll(wish);
            if (box == null) {
                break;
            }
            double deliverable = box.nextBytesPerS() * budgetUs / 1e6 / chunkBytes;
            // A box that is slow already would make its other uploads late.
            if (deliverable >= Math.min(wanted, box.leased == 0 ? LEAST_CHUNKS : Chunks.COUNT * 3 / 4)) {
                boxes[size++] = box;
                bytesPerS += box.nextBytesPerS();
            }
        }
        covered = (int) Math.min(wanted, bytesPerS * budgetUs / 1e6 / chunkBytes);
        int left = covered;
        for (int i = size - 1; i > 0; i--) {
            chunks[i] = (int) (covered * box(i).nextBytesPerS() / bytesPerS);
            left -= chunks[i];
            if (chunks[i] == 0) {
                size--;
                boxes[i] = boxes[size];
                chunks[i] = chunks[size];
            }
        }
        chunks[0] = left;
        return covered == wanted;
    }

    int size() {
        return size;
    }

    int covered() {
        return covered;
    }

    void grant(Answers answers) {
        for (int i = 0; i < size; i++) {
            answers.grant(box(i), chunks[i]);
        }
    }

    private Lender box(int i) {
        return Objects.requireNonNull(boxes[i]);
    }
}
