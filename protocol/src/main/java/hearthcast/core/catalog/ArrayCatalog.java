package hearthcast.core.catalog;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The catalogue as a shard reads it for every ask. Ids are dense, so they index an array, and titles with equal ladders
 * share one, which then stays in the processor's cache.
 */
final class ArrayCatalog implements Catalog {
    private final List<Title> titles;
    private final @Nullable Title[] byId;
    private final @Nullable Bundle[] bundles;

    /** The shelves of {@link Shelf#TITLES} consecutive titles, by stripe. */
    private record Bundle(int[] titles, long[] bytes) {}

    ArrayCatalog(Collection<Title> unsorted) {
        titles = sharingLadders(
                unsorted.stream().sorted(Comparator.comparingInt(Title::id)).toList());
        int ids = titles.isEmpty() ? 0 : titles.getLast().id() + 1;
        byId = new Title[ids];
        bundles = new Bundle[Math.ceilDiv(ids, Shelf.TITLES)];
        titles.forEach(this::add);
    }

    @Override
    public @Nullable Title title(int id) {
        return id >= 0 && id < byId.length ? byId[id] : null;
    }

    @Override
    public List<Title> titles() {
        return titles;
    }

    @Override
    public int shelfTitles(int shelf) {
        Bundle bundle = bundle(shelf);
        return bundle == null ? 0 : bundle.titles[shelf % Shelf.STRIPES];
    }

    @Override
    public long shelfBytes(int shelf) {
        Bundle bundle = bundle(shelf);
        return bundle == null ? 0 : bundle.bytes[shelf % Shelf.STRIPES];
    }

    private @Nullable Bundle bundle(int shelf) {
        return shelf >= 0 && shelf / Shelf.STRIPES < bundles.length ? bundles[shelf / Shelf.STRIPES] : null;
    }

    private void add(Title title) {
        byId[title.id()] = title;
        int first = Shelf.firstOf(title.id());
        Bundle bundle = bundle(first);
        if (bundle == null) {
            bundle = new Bundle(new int[Shelf.STRIPES], new long[Shelf.STRIPES]);
            bundles[first / Shelf.STRIPES] = bundle;
        }
        long[] bytes = Shelf.bytesByStripe(title);
        for (int stripe = 0; stripe < Shelf.STRIPES; stripe++) {
            bundle.bytes[stripe] += bytes[stripe];
            bundle.titles[stripe] |= bytes[stripe] > 0 ? Shelf.titleBit(title.id()) : 0;
        }
    }

    private static List<Title> sharingLadders(List<Title> titles) {
        Map<List<Track>, List<Track>> ladders = new HashMap<>();
        List<Title> sharing = new ArrayList<>(titles.size());
        for (Title title : titles) {
            List<Track> seen = ladders.putIfAbsent(title.tracks(), title.tracks());
            sharing.add(
                    seen == null
                            ? title
                            : new Title(
                                    title.id(),
                                    title.name(),
                                    seen,
                                    title.live(),
                                    title.popularity(),
                                    title.announcedViewers()));
        }
        return List.copyOf(sharing);
    }
}
