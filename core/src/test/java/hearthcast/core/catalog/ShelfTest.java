package hearthcast.core.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

class ShelfTest {
    @Property(seed = "3", tries = 50)
    void aTitlesShelvesHoldEachOfItsSegmentsOnce(
            @ForAll @IntRange(max = 100_000) int id,
            @ForAll @IntRange(max = 1_400) int segments,
            @ForAll @IntRange(min = 1, max = 6) int rungs) {
        Catalog catalog = Catalog.of(List.of(title(id, segments, rungs)));
        List<Long> all = new ArrayList<>();
        long bytes = 0;
        for (int shelf = Shelf.firstOf(id); shelf < Shelf.firstOf(id) + Shelf.STRIPES; shelf++) {
            int cells = Shelf.cells(shelf, catalog);
            assertThat(cells & ~Shelf.titleCells(id)).isZero();
            for (int rest = cells; rest != 0; rest &= rest - 1) {
                all.addAll(checkedSegments(shelf, Integer.lowestOneBit(rest), catalog));
            }
            bytes += Shelf.bytes(shelf, cells, catalog);
        }
        assertThat(Set.copyOf(all)).hasSize(all.size()).hasSize(rungs * segments);
        assertThat(bytes).isEqualTo(10L * rungs * (rungs + 1) / 2 * segments);
        assertThat(Shelf.covers(SegmentKey.of(id, 0, segments), catalog, _ -> -1))
                .isFalse();
    }

    @Property(seed = "4", tries = 200)
    void aRunIsOnOneShelf(
            @ForAll @IntRange(max = SegmentKey.MAX_TITLES - 1) int id, @ForAll @IntRange(max = 1 << 30) int sequence) {
        int shelf = Shelf.of(SegmentKey.of(id, 0, sequence));
        assertThat(Shelf.isId(shelf)).isTrue();
        assertThat(Shelf.of(SegmentKey.of(id, 3, Shelf.runEnd(sequence) - 1))).isEqualTo(shelf);
        assertThat(Shelf.of(SegmentKey.of(id, 0, Shelf.runEnd(sequence)))).isNotEqualTo(shelf);
    }

    /** Each is covered by this cell, and by no other cell or shelf but that of its light tracks. */
    private static List<Long> checkedSegments(int shelf, int cell, Catalog catalog) {
        List<Long> segments = new ArrayList<>();
        Shelf.forEachSegment(shelf, cell, catalog, segments::add);
        assertThat(segments)
                .allMatch(segment -> Shelf.covers(segment, catalog, other -> other == shelf ? cell : 0))
                .noneMatch(segment -> Shelf.covers(
                        segment, catalog, other -> other == shelf || other == Shelf.light(shelf) ? ~cell : -1));
        return segments;
    }

    private static Title title(int id, int segments, int rungs) {
        List<Track> tracks = IntStream.range(0, rungs)
                .mapToObj(at ->
                        new Track(rungs - at, 10 * (rungs - at), 1, segments, at + 1 < rungs ? at + 1 : Track.NONE))
                .toList();
        return new Title(id, "t", tracks, false, 0, 0);
    }
}
