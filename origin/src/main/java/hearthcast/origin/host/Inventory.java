package hearthcast.origin.host;

import hearthcast.BadInput;
import hearthcast.client.cluster.Server;
import hearthcast.client.directory.Listing;
import hearthcast.client.index.TitleIndex;
import hearthcast.client.index.TrackLayout;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Title;
import hearthcast.protocol.transfer.Segment;
import hearthcast.transport.media.SegmentCodec;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What a title's signed index says must exist. Repair, health, retirement, purging and a live publisher's end all go by it.
 *
 * @param hasEnded whether the edition's publisher wrote no later index
 * @param listed the keys of its files' segments and of its pages. A channel that was taken over in a new edition lists some of earlier ones.
 */
public record Inventory(boolean hasEnded, Set<Long> listed) {
    public static final Inventory NONE = new Inventory(false, Set.of());

    /** An origin's word on a title. It {@code isSure} if no other origin can hold the only copy of a later index. */
    record Report(Inventory inventory, boolean isSure) {}

    /** Null unless it is an index that this version reads. */
    public static @Nullable Inventory of(@Nullable Segment signed) {
        TitleIndex index = indexIn(signed);
        return signed == null || index == null ? null : of(index, SegmentKey.title(SegmentCodec.key(signed)));
    }

    private static Inventory of(TitleIndex index, int title) {
        return new Inventory(index.hasEnded(), index.keys(title).boxed().collect(Collectors.toSet()));
    }

    private static @Nullable TitleIndex indexIn(@Nullable Segment signed) {
        try {
            return signed == null ? null : TitleIndex.fromBytes(signed.content());
        } catch (IOException _) {
            return null;
        }
    }

    /** By the newest index on this disk. */
    static @Nullable Inventory at(OriginStore store, int title) throws IOException {
        return of(newestIndex(store, title));
    }

    private static @Nullable Segment newestIndex(OriginStore store, int title) throws IOException {
        NavigableSet<Long> indexes = store.stock(title, TrackLayout.INDEX_TRACK);
        return indexes.isEmpty() ? null : store.read(indexes.last());
    }

    /** By the newest index of the first of these origins that shows one. */
    static @Nullable Inventory atAny(OtherOrigins peers, List<Server> asked, int title) {
        for (Server peer : asked) {
            try {
                List<Long> indexes = peers.stock(peer, title, "&track=" + TrackLayout.INDEX_TRACK);
                List<Segment> newest = indexes.isEmpty() ? List.of() : peers.liveCopy(peer, indexes.getLast());
                if (!newest.isEmpty()) {
                    return of(newest.getFirst());
                }
            } catch (IOException | BadInput _) {
                // The next may have it.
            }
        }
        return null;
    }

    /**
     * The editions that published live titles need, of those that this origin keeps, whether or not anyone publishes or
     * watches them. Where it cannot read a title's index, or that awaits an earlier one, that is all of its name. An old index errs on the safe side, since an
     * edition inherits only at its start.
     */
    static Set<Integer> neededEditions(Listing listing, OriginStore store, IntPredicate isKept) throws IOException {
        Map<String, List<Integer>> earlier = new HashMap<>();
        listing.pages()
                .forEach(page -> page.withdrawn()
                        .forEach((id, name) -> earlier.computeIfAbsent(name, _ -> new ArrayList<>())
                                .add(id)));
        Set<Integer> needed = new HashSet<>();
        for (Title title : listing.titles().stream().filter(Title::live).toList()) {
            // This directory may be behind, and a later edition may need this one.
            needed.add(title.id());
            List<Integer> ofName = isKept.test(title.id()) ? earlier.getOrDefault(title.name(), List.of()) : List.of();
            TitleIndex index = ofName.isEmpty() ? null : indexIn(newestIndex(store, title.id()));
            needed.addAll(
                    index == null || index.notes().containsKey(TitleIndex.PROLOGUE_NOTE)
                            ? ofName
                            : of(index, title.id()).editions());
        }
        return needed;
    }

    /** The keys that had left its window, and that its publisher may have deleted. */
    public Predicate<Long> slidOut() {
        Map<Integer, Long> oldest =
                listed.stream().collect(Collectors.toMap(SegmentKey::rendition, key -> key, Math::min));
        return key -> key < oldest.getOrDefault(SegmentKey.rendition(key), key);
    }

    public Set<Integer> editions() {
        return listed.stream().map(SegmentKey::title).collect(Collectors.toSet());
    }
}
