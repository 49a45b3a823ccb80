package hearthcast.client.directory;

import hearthcast.client.directory.TitleTree.Bare;
import hearthcast.client.directory.TitleTree.Fork;
import hearthcast.client.directory.TitleTree.Leaf;
import hearthcast.core.catalog.Title;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A server's {@link TitleTree}, and the pages that it was made from. Control and each scheduler make their own, so it never
 * travels between them. Immutable.
 *
 * @param replaced the ids of each name's replaced editions, in the order of their publication
 */
record WholeTree(TitleTree top, Map<Integer, CatalogPage> pages, Map<String, List<Integer>> replaced) {
    static final WholeTree NONE = new WholeTree(Bare.RANGE, Map.of(), Map.of());

    List<Integer> replacedOf(String name) {
        return replaced.getOrDefault(name, List.of());
    }

    /** Reads only the pages that differ, and those of titles whose predecessors do. */
    WholeTree follow(OpenPages open, long version) {
        Map<Integer, CatalogPage> next = new TreeMap<>(open.values());
        Map<String, List<Integer>> nextReplaced = new HashMap<>();
        next.values().forEach(page -> addReplaced(page, nextReplaced));
        // Ids may fall where two lines of control's restores have been merged.
        nextReplaced.values().forEach(ids -> ids.sort(open.byPublication()));
        NavigableSet<Integer> changed = new TreeSet<>(differing(pages, next).toList());
        differing(replaced, nextReplaced)
                .map(open::titleNamed)
                .filter(Objects::nonNull)
                .forEach(title -> changed.add(title.id() / CatalogPage.IDS));
        Growth growth =
                new Growth(changed, number -> next.getOrDefault(number, CatalogPage.EMPTY), nextReplaced, version);
        return new WholeTree(growth.from(top), next, nextReplaced);
    }

    static void addReplaced(CatalogPage page, Map<String, List<Integer>> idsByName) {
        page.replaced()
                .forEach((id, title) -> idsByName
                        .computeIfAbsent(title.name(), _ -> new ArrayList<>())
                        .add(id));
    }

    private static <K, V> Stream<K> differing(Map<K, V> before, Map<K, V> after) {
        return Stream.concat(before.keySet().stream(), after.keySet().stream())
                .filter(key -> !Objects.equals(before.get(key), after.get(key)));
    }

    /** Makes the ranges of the {@code changed} pages anew, reading each once. Nodes that come out the same keep their age. */
    record Growth(
            NavigableSet<Integer> changed,
            IntFunction<CatalogPage> pages,
            Map<String, List<Integer>> replaced,
            long version) {
        TitleTree from(TitleTree old) {
            return grow(old, 0, TitleTree.FIRST_LEAF, CatalogPage.EMPTY);
        }

        private TitleTree grow(TitleTree old, int firstId, int ids, CatalogPage enclosing) {
            int firstPage = firstId / CatalogPage.IDS;
            if (ids >= CatalogPage.IDS
                    && changed.subSet(firstPage, firstPage + ids / CatalogPage.IDS)
                            .isEmpty()) {
                return old;
            }
            CatalogPage page = ids == CatalogPage.IDS ? pages.apply(firstPage) : enclosing;
            if (ids == 1) {
                return leaf(old, listed(firstId, page));
            }
            TitleTree low = grow(old instanceof Fork fork ? fork.low : Bare.RANGE, firstId, ids / 2, page);
            TitleTree high = grow(old instanceof Fork fork ? fork.high : Bare.RANGE, firstId + ids / 2, ids / 2, page);
            return old instanceof Fork fork && fork.low == low && fork.high == high
                    ? old
                    : TitleTree.fork(low, high, version);
        }

        private TitleTree leaf(TitleTree old, @Nullable ListedTitle listed) {
            if (listed == null) {
                return Bare.RANGE;
            }
            byte[] packed = listed.pack();
            return old instanceof Leaf leaf && Arrays.equals(leaf.packed, packed) ? old : new Leaf(packed, version);
        }

        private @Nullable ListedTitle listed(int id, CatalogPage page) {
            Title current = page.titles().get(id);
            Title earlier = page.replaced().get(id);
            if (current != null) {
                String fallback = page.fallbacks().getOrDefault(id, "");
                return new ListedTitle(current, false, fallback, replaced.getOrDefault(current.name(), List.of()));
            }
            return earlier == null ? null : new ListedTitle(earlier, true, "", List.of());
        }
    }
}
