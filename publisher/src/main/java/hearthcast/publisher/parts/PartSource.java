package hearthcast.publisher.parts;

import hearthcast.core.catalog.PartHeader;
import hearthcast.transport.media.Manifest;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** One segment that a packager is making, or is about to. Thread-safe. */
public interface PartSource {
    /** Of all a segment's parts together. A larger segment is stored in pieces, and has none. */
    int MOST_BYTES = Manifest.MAX_SEGMENT_BYTES - PartHeader.BYTES;

    /** A part as its packager made it. A last one may be empty. */
    record Made(byte[] media, int durationUs, boolean isIndependent, boolean isLast) {}

    interface Sink {
        /** Throws if no more of the segment is wanted. */
        void accept(Made part) throws IOException;
    }

    /** Equal for two sources of one segment. */
    String name();

    int targetUs();

    /** Whether players take it for an error if a part is longer than that. */
    boolean isTargetBinding();

    /**
     * Gives each part as soon as it is whole, and returns after the last. Throws if they cannot all be had, or if the segment
     * does not plainly continue the one before.
     *
     * @return the segment's length, for {@link #next}
     */
    long read(Sink sink) throws IOException, InterruptedException;

    /** The segment after this one, unless that is known to have no parts. */
    @Nullable
    PartSource next(long length);
}
