package hearthcast.server.origin;

import hearthcast.client.directory.Listing;
import hearthcast.client.hls.TitleIndex;
import hearthcast.client.hls.TrackLayout;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Title;
import hearthcast.protocol.transfer.Segment;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * A live channel that was taken over in a new edition goes on listing segments of the earlier ones. Those editions are in
 * use for as long as it does, whether or not anyone publishes or watches it.
 */
final class Inheritance {
    private Inheritance() {}

    /** The editions that published live titles need, of those that it keeps. Where this origin cannot read a title's index, that is all of its name. */
    static Set<Integer> needed(Listing listing, OriginStore store, IntPredicate isKept) {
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
            TitleIndex index = ofName.isEmpty() ? null : newestIndex(store, title.id());
            if (index == null) {
                needed.addAll(ofName);
            } else {
                index.files().values().stream()
                        .flatMap(List::stream)
                        .forEach(piece -> needed.add(SegmentKey.title(piece.key(title.id()))));
            }
        }
        return needed;
    }

    /** An old one errs on the safe side, since an edition inherits only at its start. */
    static @Nullable TitleIndex newestIndex(OriginStore store, int title) {
        try {
            NavigableSet<Long> keys = store.stock(title, TrackLayout.INDEX_TRACK);
            Segment newest = keys.isEmpty() ? null : store.read(keys.last());
            return newest == null ? null : TitleIndex.fromBytes(newest.content());
        } catch (IOException _) {
            return null;
        }
    }
}
