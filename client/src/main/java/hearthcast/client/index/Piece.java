package hearthcast.client.index;

import hearthcast.common.io.Crc;
import hearthcast.core.catalog.SegmentKey;
import org.jspecify.annotations.Nullable;

/**
 * A stretch of a published file, and the segment that carries it.
 *
 * @param offset below 0 if the segment begins with so many bytes of the file before
 * @param edition the id of the earlier edition that has the segment, or {@link #OWN}
 * @param checksum the bytes' CRC-32C, or {@link #UNCHECKED}. It only has to tell two of the publisher's own signed
 *     segments apart, and a live index repeats it for every segment of the window, so it is short.
 * @param inline the bytes themselves, when they travel inside the index instead
 */
public record Piece(
        long offset, int length, int edition, int track, int sequence, long checksum, byte @Nullable [] inline) {
    public static final int OWN = -1;
    public static final long UNCHECKED = -1;

    public Piece(long offset, int length, int track, int sequence) {
        this(offset, length, OWN, track, sequence, UNCHECKED, null);
    }

    /** One that only these bytes {@linkplain #matches match}. */
    public static Piece of(long offset, byte[] content, int track, int sequence, boolean isInline) {
        return new Piece(offset, content.length, OWN, track, sequence, checksum(content), isInline ? content : null);
    }

    public long end() {
        return offset + length;
    }

    /** Its segment's key, given the edition whose index lists it. */
    public long key(int listedBy) {
        return SegmentKey.of(edition == OWN ? listedBy : edition, track, sequence);
    }

    public boolean matches(byte[] content) {
        return content.length == length && (checksum == UNCHECKED || checksum == checksum(content));
    }

    public Piece shifted(long by) {
        return new Piece(offset + by, length, edition, track, sequence, checksum, inline);
    }

    /** As a later edition than {@code listedBy} has to list it. */
    public Piece inheritedFrom(int listedBy) {
        return edition != OWN || inline != null
                ? this
                : new Piece(offset, length, listedBy, track, sequence, checksum, null);
    }

    private static long checksum(byte[] content) {
        return Integer.toUnsignedLong(Crc.of(content));
    }
}
