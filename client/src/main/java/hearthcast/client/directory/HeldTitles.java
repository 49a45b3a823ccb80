package hearthcast.client.directory;

import hearthcast.client.directory.TitleTree.Folded;
import hearthcast.client.directory.TitleTree.Leaf;
import hearthcast.core.catalog.Catalog;
import hearthcast.core.catalog.Title;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The part of the catalogue that a home has. It reads a few titles a second, so each is unpacked when it is asked for. */
final class HeldTitles implements Catalog {
    /** Besides those in its cache, a home keeps so many titles: about 200 KB of memory. */
    static final int MOST_SPARE = 512;

    private static final AtomicLong READS = new AtomicLong();

    final TitleTree tree;
    private final int rankedBelow;
    private volatile @Nullable Map<String, List<Integer>> idsByName;

    HeldTitles(TitleTree tree, int rankedBelow) {
        this.tree = tree;
        this.rankedBelow = rankedBelow;
    }

    /** This very catalogue if nothing differs, since cores notice changes by identity. */
    HeldTitles with(TitleTree next, int nextRankedBelow) {
        return next == tree && nextRankedBelow == rankedBelow ? this : new HeldTitles(next, nextRankedBelow);
    }

    /** Null also for a title that this home has not fetched. */
    @Override
    public @Nullable Title title(int id) {
        ListedTitle listed = read(id);
        return listed == null ? null : listed.title();
    }

    @Override
    public List<Title> titles() {
        List<Title> titles = new ArrayList<>();
        tree.forEachLeaf((leaf, id) -> titles.add(unpack(leaf, id).title()));
        return titles;
    }

    @Override
    public List<Title> editionsOf(String name) {
        return editions(name).map(ListedTitle::title).toList();
    }

    /** Whether it has this title, or knows that there is none. */
    boolean knows(int id) {
        return !(tree.find(id) instanceof Folded);
    }

    @Nullable
    ListedTitle read(int id) {
        if (tree.find(id) instanceof Leaf leaf) {
            leaf.readAt = READS.incrementAndGet();
            return unpack(leaf, id);
        }
        return null;
    }

    /** The newest, since a stale edition may not know yet that it has been replaced. */
    @Nullable
    ListedTitle named(String name) {
        return editions(name)
                .filter(listed -> !listed.isReplaced())
                .reduce((_, later) -> later)
                .orElse(null);
    }

    /** The names of which it has only replaced editions. */
    List<String> namesWithoutSuccessor() {
        Map<String, Boolean> isReplaced = new HashMap<>();
        tree.forEachLeaf((leaf, id) -> {
            ListedTitle listed = unpack(leaf, id);
            isReplaced.merge(listed.title().name(), listed.isReplaced(), Boolean::logicalAnd);
        });
        isReplaced.values().removeIf(replaced -> !replaced);
        return List.copyOf(isReplaced.keySet());
    }

    /** Keeps these titles, and of the others those that were read last, and then the newest. */
    HeldTitles trimmed(Set<Integer> cached) {
        record Spare(int id, long readAt) {}
        List<Spare> spares = new ArrayList<>();
        tree.forEachLeaf((leaf, id) -> spares.add(new Spare(id, leaf.readAt)));
        Set<Integer> kept = new HashSet<>(cached);
        spares.stream()
                .filter(spare -> !cached.contains(spare.id))
                .sorted(Comparator.comparingLong(Spare::readAt)
                        .thenComparingInt(Spare::id)
                        .reversed())
                .limit(MOST_SPARE)
                .forEach(spare -> kept.add(spare.id));
        return with(Grafting.fold(tree, kept::contains), rankedBelow);
    }

    /** In the order of their publication, where the present one tells it. */
    private Stream<ListedTitle> editions(String name) {
        Map<String, List<Integer>> index = idsByName;
        if (index == null) {
            Map<String, List<Integer>> made = new HashMap<>();
            tree.forEachLeaf(
                    (leaf, id) -> made.computeIfAbsent(unpack(leaf, id).title().name(), _ -> new ArrayList<>(1))
                            .add(id));
            idsByName = made;
            index = made;
        }
        List<ListedTitle> all = index.getOrDefault(name, List.of()).stream()
                .map(this::read)
                .filter(Objects::nonNull)
                .toList();
        // A stale edition may not know yet that it has been replaced, but its successor does.
        List<Integer> order = all.stream()
                .filter(one -> !one.isReplaced())
                .max(Comparator.comparingLong((ListedTitle one) -> all.stream()
                                .filter(other -> one.predecessors()
                                        .contains(other.title().id()))
                                .count())
                        .thenComparingInt(one -> one.title().id()))
                .map(last -> Stream.concat(
                                last.predecessors().stream(),
                                Stream.of(last.title().id()))
                        .toList())
                .orElse(List.of());
        return all.stream()
                .sorted(Comparator.comparingInt(one -> order.indexOf(one.title().id())));
    }

    /** A home asks only whether a title has been about for long enough to be on shelves, so all those get an even share. */
    private ListedTitle unpack(Leaf leaf, int id) {
        return ListedTitle.unpack(leaf.packed, id, id < rankedBelow ? 1.0 / rankedBelow : 0);
    }
}
