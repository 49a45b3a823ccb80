package hearthcast.server.directory;

import hearthcast.client.cluster.Server;
import hearthcast.protocol.Scatter;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;

/**
 * Which origins store a live edition. Every edition ranks them in an order of its own (rendezvous hashing), so the load is even,
 * and an origin that is added or retired moves only its own share. Publishers and origins work it out alike from the directory.
 */
public final class Keepers {
    /** Two copies are left while one origin is away. */
    public static final int COUNT = 3;

    private Keepers() {}

    /** Uploads go to the first that works. */
    public static List<Server> of(int title, List<Server> origins) {
        return ranked(title, origins).subList(0, Math.min(COUNT, origins.size()));
    }

    /** All the origins, keepers first. */
    public static List<Server> ranked(int title, List<Server> origins) {
        if (origins.size() <= COUNT) {
            return origins;
        }
        long seed = Scatter.mix(title);
        List<Server> ranked = new ArrayList<>(origins);
        ranked.sort(Comparator.comparingLong(origin -> Scatter.mix(seed + origin.index())));
        String first = ranked.getFirst().site();
        promote(ranked, 1, site -> !site.equals(first));
        String second = ranked.get(1).site();
        // A third site gets a third of all the load, which would swamp a small one.
        promote(
                ranked,
                2,
                site -> !site.equals(first) && !site.equals(second) && 4 * size(site, origins) >= origins.size());
        return ranked;
    }

    /** A bit for each, by its index. A cluster has at most 64. */
    public static long bits(Collection<Server> origins) {
        return origins.stream().mapToLong(origin -> 1L << origin.index()).reduce(0, (a, b) -> a | b);
    }

    /** Undoes {@link #bits}. */
    public static List<Server> among(long bits, List<Server> origins) {
        return origins.stream()
                .filter(origin -> (bits >>> origin.index() & 1) != 0)
                .toList();
    }

    private static void promote(List<Server> ranked, int place, Predicate<String> sites) {
        for (int at = place; at < ranked.size(); at++) {
            if (sites.test(ranked.get(at).site())) {
                ranked.add(place, ranked.remove(at));
                return;
            }
        }
    }

    private static long size(String site, List<Server> origins) {
        return origins.stream().filter(origin -> origin.site().equals(site)).count();
    }
}
