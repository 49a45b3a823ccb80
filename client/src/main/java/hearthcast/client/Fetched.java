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

    /** The core's count can be a little high, since it takes the chunks of ranges that overlapped to be of one size. */
    static Fetched counted(long segment, byte[] content, int centralBytes) {
        From from = centralBytes == 0 ? From.PEER : centralBytes < content.length ? From.MIXED : From.CENTRAL;
        return new Fetched(segment, content, from, Math.min(centralBytes, content.length));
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
