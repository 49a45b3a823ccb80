package hearthcast.core.box;

import hearthcast.protocol.transfer.Segment;
import java.util.List;
import java.util.Map;

/**
 * A box's segment storage. The core decides what is kept and keeps the total within the offer; no call may block.
 * Segments that no saved shelf or run covers are temporary, and storage may forget them on a restart.
 */
public interface Cache {
    /** The shelves saved so far, each with its mask of complete cells. Read once, at the start. */
    Map<Integer, Integer> shelves();

    /** Records a shelf's mask, and deletes the segments that no saved shelf or run covers any more. A mask of 0 drops the shelf. */
    void saveShelf(int shelf, int cells);

    /** The runs saved so far, each by its first segment on one track. Read once, at the start. */
    List<Long> runs();

    /**
     * Records whether all of a run's segments on one track are to outlast a restart. Segments that are no longer covered
     * become temporary; the core removes them.
     */
    void saveRun(long firstSegment, boolean kept);

    void put(long segment, Segment content);

    void remove(long segment);

    /** Whether storage has this segment although the core never put it. If so, it now counts as put. */
    default boolean claimSpare(long segment) {
        return false;
    }

    /** Keeps some chunks in memory, never on disk, to serve ranges among them. A part that there is no longer room for is reported as lost. */
    default void relay(long segment, int first, int end, Segment part) {}

    /** Frees the part that starts at chunk {@code first}. */
    default void unrelay(long segment, int first) {}

    /** Whether writes have fallen behind, so that background copies should pause. */
    default boolean isBusy() {
        return false;
    }
}
