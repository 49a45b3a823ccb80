package hearthcast.core.catalog;

import hearthcast.core.Scatter;
import java.util.List;
import java.util.function.LongConsumer;

/**
 * The unit in which boxes hold on-demand video: every 128th segment, on all tracks, of 32 consecutive titles.
 *
 * <p>A title is thus spread over 128 shelves, each with its own holders, so a title that turns popular overnight
 * already sits on thousands of uplinks. Whoever holds a segment also holds its lower rungs. A box's holding is a shelf
 * number and a 32-bit mask of the titles that it has complete.
 */
public final class Shelf {
    public static final int TITLES = Integer.SIZE;
    public static final int STRIPES = 128;

    /** The most shelves that one box holds. */
    public static final int MAX_PER_BOX = 1_024;

    /** Shelves may fill this much of a cache. The rest is for relayed segments. */
    public static final double CACHE_SHARE = 0.94;

    /** Odd, so that the first segments of a bundle's titles fall on different shelves. */
    private static final int TITLE_STAGGER = 37;

    private Shelf() {}

    public static int of(long segment) {
        int title = SegmentKey.title(segment);
        return firstOf(title) + ((SegmentKey.sequence(segment) + title * TITLE_STAGGER) & (STRIPES - 1));
    }

    public static int titleBit(int title) {
        return 1 << (title % TITLES);
    }

    /** Summed over a box's shelves, this lets box and shard see cheaply whether they agree. */
    public static long digest(int shelf, int titles) {
        return titles == 0 ? 0 : Scatter.mix((long) shelf << 32 | Integer.toUnsignedLong(titles));
    }

    /** The first of the consecutive shelves that a title is spread over. */
    public static int firstOf(int title) {
        return title / TITLES * STRIPES;
    }

    public static int firstTitle(int shelf) {
        return shelf / STRIPES * TITLES;
    }

    /** The first of the two neighbouring shards, in a ring of {@code shards}, whose boxes hold this shelf. */
    public static int firstShard(int shelf, int shards) {
        return Scatter.arc(shelf, shards);
    }

    public static boolean livesOn(int shelf, int shard, int shards) {
        return Math.floorMod(shard - firstShard(shelf, shards), shards) < 2;
    }

    /** The size of this title's part of the shelf, from its tracks' mean segment sizes. */
    public static long bytes(int shelf, Title title) {
        int first = firstSequence(shelf, title);
        long bytes = 0;
        for (Track track : title.tracks()) {
            bytes += bytesFrom(first, track);
        }
        return title.live() ? 0 : bytes;
    }

    /** The same for each of the title's shelves, in order, several times faster than asking for them one by one. */
    static long[] bytesByStripe(Title title) {
        long[] bytes = new long[STRIPES];
        for (Track track : title.live() ? List.<Track>of() : title.tracks()) {
            long most = bytesFrom(0, track);
            long least = bytesFrom(STRIPES - 1, track);
            int withMost = track.segments() % STRIPES;
            for (int stripe = 0; stripe < STRIPES; stripe++) {
                bytes[stripe] += firstSequence(stripe, title) < withMost ? most : least;
            }
        }
        return bytes;
    }

    public static void forEachSegment(int shelf, Title title, LongConsumer action) {
        for (int track = 0; track < title.tracks().size(); track++) {
            int segments = title.tracks().get(track).segments();
            for (int sequence = firstSequence(shelf, title); sequence < segments; sequence += STRIPES) {
                action.accept(SegmentKey.of(title.id(), track, sequence));
            }
        }
    }

    private static long bytesFrom(int firstSequence, Track track) {
        return (long) Math.max(1, track.segmentBytes())
                * Math.max(0, Math.ceilDiv(track.segments() - firstSequence, STRIPES));
    }

    private static int firstSequence(int shelf, Title title) {
        return (shelf - title.id() * TITLE_STAGGER) & (STRIPES - 1);
    }
}
