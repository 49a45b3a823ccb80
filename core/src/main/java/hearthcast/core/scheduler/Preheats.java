package hearthcast.core.scheduler;

import hearthcast.core.catalog.Shelf;
import hearthcast.core.catalog.Sliver;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** The titles that publishers are waiting to see on boxes. A wish lapses unless it is repeated, so none outlives its publisher. */
final class Preheats {
    private static final long WISH_LASTS_US = 10_000_000;
    private static final int MOST_TITLES = 32;

    private final Map<Integer, Long> untilUs = new TreeMap<>();

    void onWish(int title, long nowUs) {
        if (untilUs.size() < MOST_TITLES || untilUs.containsKey(title)) {
            untilUs.put(title, nowUs + WISH_LASTS_US);
        }
    }

    /** The places in the plan of the shelves that have a part of them, whole or cut. */
    int[] places(ShelfPlan plan, long nowUs) {
        untilUs.values().removeIf(endUs -> endUs <= nowUs);
        return untilUs.keySet().stream()
                .flatMapToInt(title -> IntStream.range(Shelf.firstOf(title), Shelf.firstOf(title) + Shelf.STRIPES))
                .flatMap(whole -> IntStream.concat(
                        IntStream.of(whole, Shelf.light(whole)),
                        IntStream.range(0, Sliver.KINDS).map(sliver -> Shelf.sliver(whole, sliver))))
                .map(shelf -> Arrays.binarySearch(plan.shelves, shelf))
                .filter(at -> at >= 0 && (plan.cells[at] & cells(plan.shelves[at])) != 0)
                .distinct()
                .toArray();
    }

    /** Their cells on this shelf. */
    int cells(int shelf) {
        int cells = 0;
        for (int title : untilUs.keySet()) {
            cells |= title / Shelf.TITLES == Shelf.ordinal(shelf) / Shelf.STRIPES ? Shelf.titleCells(title) : 0;
        }
        return cells;
    }
}
