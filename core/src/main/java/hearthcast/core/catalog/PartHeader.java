package hearthcast.core.catalog;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * What a part's signed content begins with. The rest is its media: a segment's parts, from place 0 to the one that is last,
 * have consecutive numbers, and their media together are the segment.
 *
 * <p>A segment's first part has the same number on every rung. A last part may have no media, if the packager told of the
 * segment's end only afterwards. Numbers jump ahead when another publisher takes over.
 *
 * @param segment its segment's sequence number
 * @param place counted from 0 in that segment
 * @param isIndependent whether a player can begin with it
 */
public record PartHeader(int segment, int place, int durationUs, boolean isIndependent, Role role) {
    public static final int BYTES = 12;
    public static final int MOST_PLACES = 1 << Short.SIZE;

    /** Stored by ordinal. */
    public enum Role {
        /** More of its segment follows. */
        INNER,
        LAST,
        /** No media. Its segment gets no more parts, and any that it has had are not all of it: wait for the index. */
        BROKEN,
        /** No media. It comes after its segment's end, and uses up a number that another rung needed. */
        FILLER
    }

    /** The content of a part with this header. */
    public byte[] before(byte[] media) {
        return ByteBuffer.allocate(BYTES + media.length)
                .put((byte) role.ordinal())
                .put((byte) (isIndependent ? 1 : 0))
                .putShort((short) place)
                .putInt(segment)
                .putInt(durationUs)
                .put(media)
                .array();
    }

    /** Null unless the content begins with a header that this version knows. */
    public static @Nullable PartHeader of(byte[] content) {
        if (content.length < BYTES || content[0] < 0 || content[0] >= Role.values().length) {
            return null;
        }
        ByteBuffer in = ByteBuffer.wrap(content);
        Role role = Role.values()[in.get()];
        boolean isIndependent = (in.get() & 1) != 0;
        int place = Short.toUnsignedInt(in.getShort());
        return new PartHeader(in.getInt(), place, in.getInt(), isIndependent, role);
    }

    /** A part's content less its header. */
    public static byte[] media(byte[] content) {
        return Arrays.copyOfRange(content, BYTES, content.length);
    }
}
