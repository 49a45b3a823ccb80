package hearthcast.client;

/**
 * A whole, verified segment.
 *
 * @param segment what was obtained, which may be on a lower track than was asked for
 * @param content shared, so not to be changed
 * @param centralBytes how much of it came from the origin
 */
public record Fetched(long segment, byte[] content, From from, int centralBytes) {
    /** For a segment with one kind of source. */
    public Fetched(long segment, byte[] content, From from) {
        this(segment, content, from, from == From.CENTRAL ? content.length : 0);
    }

    /** Where the bytes came from. */
    public enum From {
        PEER,
        CENTRAL,
        MIXED,
        /** This box's own disk. */
        CACHE
    }
}
