package hearthcast.core.catalog;

import hearthcast.protocol.Scatter;
import java.util.function.IntUnaryOperator;
import java.util.function.LongConsumer;

/**
 * The unit in which boxes hold on-demand video: every 32nd run of 16 segments, of 8 consecutive titles.
 *
 * <p>One box can thus serve a whole run, and a long title is still spread over 32 shelves, each with its own holders. A
 * holding is a shelf's id and a mask of <em>cells</em>. A cell is one title's part of the shelf on one tier of rungs, so
 * a small cache can hold a part of a shelf, and low rungs can be copied before high ones. A box that has a cell has the
 * lowest tier of that title too.
 *
 * <p>A shelf can be <em>cut</em> into nine, each with an id of its own: one for each {@link Sliver} of its heavy tracks, and
 * one for its light tracks, which stay whole.
 */
public final class Shelf {
    public static final int RUN = 16;
    public static final int STRIPES = 32;
    public static final int TITLES = 8;
    public static final int TIERS = Integer.SIZE / TITLES;

    /** The most shelves that one box holds. */
    public static final int MAX_PER_BOX = 16_384;

    /** Shelves may fill this much of a cache. The rest allows for segments that are larger than their track's mean. */
    public static final double CACHE_SHARE = 0.94;

    /** Lower ids were those of another layout, which may still be on a box's disk. */
    private static final int FIRST_ID = 1 << 30;

    /** An id has its cut above its ordinal: 0 for none, then the light tracks, then each sliver. */
    private static final int CUT_SHIFT = 25;

    private static final int LIGHT = 1;
    private static final int FIRST_SLIVER = 2;
    public static final int CUTS = FIRST_SLIVER + Sliver.KINDS;

    private static final int LOWEST_TIERS = 0x11111111;

    private Shelf() {}

    /** For a segment's key or a sliver's. */
    public static int of(long key) {
        int whole = firstOf(SegmentKey.title(key)) + SegmentKey.sequence(Sliver.segment(key)) / RUN % STRIPES;
        return Sliver.isKey(key) ? sliver(whole, Sliver.number(key)) : whole;
    }

    public static int sliver(int whole, int sliver) {
        return whole | (FIRST_SLIVER + sliver) << CUT_SHIFT;
    }

    /** Whether it holds parity, which no origin has. */
    public static boolean isOfParity(int shelf) {
        return cut(shelf) >= FIRST_SLIVER + Sliver.COUNT;
    }

    public static int light(int whole) {
        return whole | LIGHT << CUT_SHIFT;
    }

    /** The shelf that this one is cut from, or else itself. */
    public static int whole(int shelf) {
        return FIRST_ID + ordinal(shelf);
    }

    /** 0 for a whole shelf. One with {@link #CUTS} or more has no cells. */
    public static int cut(int shelf) {
        return (shelf - FIRST_ID) >>> CUT_SHIFT;
    }

    /** The first of the consecutive shelves that a title is spread over. */
    public static int firstOf(int title) {
        return FIRST_ID + title / TITLES * STRIPES;
    }

    public static boolean isId(int shelf) {
        return shelf >= FIRST_ID;
    }

    /** Counts the whole shelves from 0. One that is cut from another has the same ordinal. */
    public static int ordinal(int shelf) {
        return shelf & ((1 << CUT_SHIFT) - 1);
    }

    /** The bit of the cell that holds this track. */
    public static int cell(Title title, int track) {
        return 1 << (title.id() % TITLES * TIERS + Math.min(TIERS - 1, title.rungsBelow(track)));
    }

    /** All the cells of the title at this place, from 0, among a shelf's. */
    public static int titleCells(int place) {
        return ((1 << TIERS) - 1) << (place % TITLES * TIERS);
    }

    public static int tierCells(int tier) {
        return LOWEST_TIERS << tier;
    }

    /** Whether shelves with the masks that {@code cellsOf} gives cover this segment or sliver. */
    public static boolean covers(long segment, Catalog catalog, IntUnaryOperator cellsOf) {
        Title title = catalog.title(SegmentKey.title(segment));
        int number = SegmentKey.track(segment);
        Track track = title == null || title.live() ? null : title.track(number);
        // Any key maps to a shelf, even one past the end of its title.
        return title != null
                && track != null
                && SegmentKey.sequence(Sliver.segment(segment)) < track.segments()
                && (cellsFor(segment, title, cellsOf) & cell(title, number)) != 0;
    }

    private static int cellsFor(long key, Title title, IntUnaryOperator cellsOf) {
        int cells = cellsOf.applyAsInt(of(key));
        if (Sliver.suits(title, SegmentKey.track(key))) {
            return cells;
        }
        return Sliver.isKey(key) ? 0 : cells | cellsOf.applyAsInt(light(of(key)));
    }

    /** These cells, and those that may not be held without them: a title's upper tiers need its lowest. */
    public static int withDependants(int cells) {
        return cells | (cells & LOWEST_TIERS) * titleCells(0);
    }

    /** The sequence number after the last of this one's run. */
    public static int runEnd(int sequence) {
        return (sequence / RUN + 1) * RUN;
    }

    /** Summed over a box's shelves, this lets box and shard see cheaply whether they agree. */
    public static long digest(int shelf, int cells) {
        return cells == 0 ? 0 : Scatter.mix((long) shelf << 32 | Integer.toUnsignedLong(cells));
    }

    /** The mask of the cells that have any segments. */
    public static int cells(int shelf, Catalog catalog) {
        int[] cells = {0};
        forEachTrack(shelf, -1, catalog, (cell, _, _, _) -> cells[0] |= cell);
        return cells[0];
    }

    /** The mask of the cells that have neither the lowest nor the top rung of any ladder. */
    public static int middles(int shelf, Catalog catalog) {
        int[] others = {LOWEST_TIERS};
        forEachTrack(shelf, -1, catalog, (cell, title, track, _) -> others[0] |= isTop(title, track) ? cell : 0);
        return cells(shelf, catalog) & ~others[0];
    }

    private static boolean isTop(Title title, int track) {
        boolean isTop = true;
        for (int other = 0; other < title.tracks().size(); other++) {
            isTop &= title.tracks().get(other).lower() != track;
        }
        return isTop;
    }

    /** For how long the longest track of these cells plays. */
    public static long playsMs(int shelf, int cells, Catalog catalog) {
        long[] longest = {1};
        forEachTrack(
                shelf,
                cells,
                catalog,
                (_, title, track, segments) -> longest[0] =
                        Math.max(longest[0], (long) title.tracks().get(track).segmentMs() * segments));
        return longest[0];
    }

    /** The size of these cells, from their tracks' mean segment sizes. */
    public static long bytes(int shelf, int cells, Catalog catalog) {
        long[] bytes = {0};
        forEachTrack(
                shelf,
                cells,
                catalog,
                (_, title, track, segments) -> bytes[0] += (long) Math.max(
                                1,
                                Sliver.bytesOfKey(
                                        keyOn(shelf, 0),
                                        title.tracks().get(track).segmentBytes()))
                        * segments);
        return bytes[0];
    }

    /** Track by track, and in order within each. A shelf of slivers gives their keys. */
    public static void forEachSegment(int shelf, int cells, Catalog catalog, LongConsumer action) {
        forEachTrack(shelf, cells, catalog, (_, title, track, segments) -> {
            for (int nth = 0; nth < segments; nth++) {
                int sequence = (nth / RUN * STRIPES + shelf % STRIPES) * RUN + nth % RUN;
                action.accept(keyOn(shelf, SegmentKey.of(title.id(), track, sequence)));
            }
        });
    }

    private static long keyOn(int shelf, long segment) {
        return cut(shelf) < FIRST_SLIVER ? segment : Sliver.key(segment, cut(shelf) - FIRST_SLIVER);
    }

    private static boolean hasTrack(int shelf, Title title, int track) {
        return cut(shelf) == 0
                || (cut(shelf) < FIRST_SLIVER + Sliver.kinds(title)
                        && Sliver.suits(title, track) == (cut(shelf) != LIGHT));
    }

    private interface TrackAction {
        void accept(int cell, Title title, int track, int segments);
    }

    private static void forEachTrack(int shelf, int cells, Catalog catalog, TrackAction action) {
        int first = ordinal(shelf) / STRIPES * TITLES;
        for (int id = first; isId(shelf) && id < first + TITLES; id++) {
            Title title = (cells & titleCells(id)) != 0 ? catalog.title(id) : null;
            for (int track = 0;
                    title != null && !title.live() && track < title.tracks().size();
                    track++) {
                int all = title.tracks().get(track).segments();
                int cell = cell(title, track);
                int segments = segments(shelf, all);
                if ((cells & cell) != 0 && segments > 0 && hasTrack(shelf, title, track)) {
                    action.accept(cell, title, track, segments);
                }
            }
        }
    }

    private static int segments(int shelf, int all) {
        int lap = RUN * STRIPES;
        return all / lap * RUN + Math.clamp(all % lap - shelf % STRIPES * RUN, 0, RUN);
    }
}
