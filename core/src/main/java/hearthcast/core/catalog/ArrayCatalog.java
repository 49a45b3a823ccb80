package hearthcast.core.catalog;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The catalogue as a shard reads it for every ask. Ids index arrays, and titles with equal ladders
 * share one, which then stays in the processor's cache.
 */
final class ArrayCatalog implements Catalog {
    private final List<Title> titles;
    private final IdTable<Title> byId = new IdTable<>();

    ArrayCatalog(Collection<Title> unsorted) {
        titles = sharingLadders(
                unsorted.stream().sorted(Comparator.comparingInt(Title::id)).toList());
        titles.forEach(title -> byId.put(title.id(), title));
    }

    @Override
    public @Nullable Title title(int id) {
        return byId.get(id);
    }

    @Override
    public List<Title> titles() {
        return titles;
    }

    private static List<Title> sharingLadders(List<Title> titles) {
        Map<List<Track>, List<Track>> ladders = new HashMap<>();
        List<Title> sharing = new ArrayList<>(titles.size());
        for (Title title : titles) {
            List<Track> seen = ladders.putIfAbsent(title.tracks(), title.tracks());
            sharing.add(seen == null ? title : title.withTracks(seen));
        }
        return List.copyOf(sharing);
    }
}
