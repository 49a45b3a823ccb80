package hearthcast.transport.media;

import hearthcast.protocol.transfer.Chunks;
import hearthcast.protocol.transfer.Segment;
import java.util.Arrays;
import java.util.Objects;

/**
 * Some consecutive chunks of a segment, ready to upload. Nobody changes the arrays.
 *
 * @param manifest the signed form
 * @param segmentBytes the size of the whole segment
 * @param end one past the last of these chunks
 */
public record Stretch(byte[] manifest, int segmentBytes, int end, byte[] bytes, int offset, int length) {
    /** Parity is worked out, which takes as long as signing the segment did. */
    public static Stretch of(Segment whole, int first, int end) {
        int size = whole.content().length;
        if (first >= Chunks.COUNT) {
            byte[] parity = ParityTree.pieces(whole.content(), first, end);
            return new Stretch(whole.manifest(), size, end, parity, 0, parity.length);
        }
        int offset = Chunks.offset(size, first);
        return new Stretch(whole.manifest(), size, end, whole.content(), offset, Chunks.offset(size, end) - offset);
    }

    /** Without the chunks from this one on. */
    public Stretch upTo(int chunk) {
        int cut = Chunks.offset(segmentBytes, end) - Chunks.offset(segmentBytes, chunk);
        return chunk >= end ? this : new Stretch(manifest, segmentBytes, chunk, bytes, offset, length - cut);
    }

    /** In an array of its own. */
    public Stretch copy() {
        return new Stretch(manifest, segmentBytes, end, Arrays.copyOfRange(bytes, offset, offset + length), 0, length);
    }

    /** From a relayed part: a verified manifest, and the content from chunk {@code partFirst} on. */
    public static Stretch ofPart(Segment part, int partFirst, int first, int end) {
        int size = Objects.requireNonNull(Manifest.parse(part.manifest())).size();
        int from = Chunks.offset(size, first);
        int offset = from - Chunks.offset(size, partFirst);
        return new Stretch(part.manifest(), size, end, part.content(), offset, Chunks.offset(size, end) - from);
    }
}
