package hearthcast.core.catalog;

/**
 * The layout of shelves in caches that version 0.2.0 filled: every 128th segment, on all tracks, of 32 consecutive
 * titles, with a bit for each title. Boxes serve these one segment at a time, until {@link Shelf}s have displaced them.
 */
public final class StripedShelf {
    static final int TITLES = Integer.SIZE;
    private static final int STRIPES = 128;
    private static final int TITLE_STAGGER = 37;

    private StripedShelf() {}

    public static int of(long segment) {
        int title = SegmentKey.title(segment);
        return title / TITLES * STRIPES + ((SegmentKey.sequence(segment) + title * TITLE_STAGGER) & (STRIPES - 1));
    }

    public static int titleBit(int title) {
        return 1 << (title % TITLES);
    }

    static int firstTitle(int shelf) {
        return shelf / STRIPES * TITLES;
    }

    static int sequence(int shelf, int title, int nth) {
        return ((shelf - title * TITLE_STAGGER) & (STRIPES - 1)) + nth * STRIPES;
    }

    static int segments(int shelf, int title, int all) {
        return Math.max(0, Math.ceilDiv(all - sequence(shelf, title, 0), STRIPES));
    }
}
