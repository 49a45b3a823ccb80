package hearthcast.transport.media;

import hearthcast.protocol.transfer.Segment;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Where a source reads the segments that it uploads. No call blocks. Each calls {@code done} once, at once or on any
 * thread, with null if the bytes cannot be had.
 */
@FunctionalInterface
public interface SegmentStore {
    /** One pass over a range of chunks. It holds nothing that needs closing. */
    @FunctionalInterface
    interface Reader {
        /** Reads one or more further chunks. Call again only after {@code done}, and until the range has ended. */
        void next(Consumer<@Nullable Stretch> done);

        /** Nothing will read this stretch's bytes any more. Optional, and at most once for each. */
        default void release(Stretch stretch) {}
    }

    /** Reads that have not begun. */
    default Backlog backlog() {
        return Backlog.NONE;
    }

    void read(long segment, Consumer<@Nullable Segment> done);

    /** A store on disk overrides this to read a little at a time, so that an upload needs little memory. */
    default Reader reader(long segment, int first, int end) {
        return done -> read(segment, whole -> done.accept(whole == null ? null : Stretch.of(whole, first, end)));
    }
}
