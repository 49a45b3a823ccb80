package hearthcast.core.catalog;

/** Names a segment in one long: 23 bits of title, 8 of track and 31 of sequence number. */
public final class SegmentKey {
    public static final int MAX_TITLES = 1 << 23;
    public static final int MAX_TRACKS = 1 << 8;

    private SegmentKey() {}

    public static long of(int title, int track, int sequence) {
        return (long) title << 40 | (long) track << 32 | sequence;
    }

    public static boolean isWellFormed(long key) {
        return key >= 0 && (int) key >= 0;
    }

    public static int title(long key) {
        return (int) (key >>> 40) & (MAX_TITLES - 1);
    }

    public static int track(long key) {
        return (int) (key >>> 32) & (MAX_TRACKS - 1);
    }

    public static int sequence(long key) {
        return (int) key & Integer.MAX_VALUE;
    }

    /** The title and track together, never negative. */
    public static int rendition(long key) {
        return (int) (key >>> 32) & Integer.MAX_VALUE;
    }

    public static long inRendition(int rendition, int sequence) {
        return (long) rendition << 32 | sequence;
    }

    /** Stands for all the segments of this one's rendition. */
    public static long whole(long key) {
        return key | Integer.MAX_VALUE;
    }

    public static long withSequence(long key, int sequence) {
        return inRendition(rendition(key), sequence);
    }

    public static long onTrack(long key, int track) {
        return of(title(key), track, sequence(key));
    }

    public static String format(long key) {
        String segment = title(key) + "/" + track(key) + "/" + sequence(Sliver.segment(key));
        return Sliver.isKey(key) ? segment + "-" + Sliver.number(key) : segment;
    }
}
