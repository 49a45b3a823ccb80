package hearthcast.media;

import hearthcast.core.transfer.Chunks;
import hearthcast.core.transfer.Segment;

/**
 * Some consecutive chunks of a segment, ready to upload. Nobody changes the arrays.
 *
 * @param manifest the signed form
 * @param segmentBytes the size of the whole segment
 * @param end one past the last of these chunks
 */
public record Stretch(byte[] manifest, int segmentBytes, int end, byte[] bytes, int offset, int length) {
    public static Stretch of(Segment whole, int first, int end) {
        int size = whole.content().length;
        int offset = Chunks.offset(size, first);
        return new Stretch(whole.manifest(), size, end, whole.content(), offset, Chunks.offset(size, end) - offset);
    }
}
