package hearthcast.hls;

import org.jspecify.annotations.Nullable;

/**
 * A stretch of a published file, and the segment that carries it.
 *
 * @param inline the bytes themselves, when they travel inside the index instead
 */
public record Piece(long offset, int length, int track, int sequence, byte @Nullable [] inline) {
    public Piece(long offset, int length, int track, int sequence) {
        this(offset, length, track, sequence, null);
    }

    public long end() {
        return offset + length;
    }
}
