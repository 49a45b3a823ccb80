package hearthcast.core.viewer;

import hearthcast.core.auth.HomeId;
import hearthcast.core.catalog.Region;
import hearthcast.core.catalog.Shelf;
import hearthcast.core.wire.HomeLink;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.LongPredicate;

/** Which shards to ask for a segment, best first. */
public final class Route {
    /** The two shards that a shelf lives on, and the next, where the second one's boxes go when it fails. */
    private static final int LENGTH = 3;

    /** How long a shard whose answer was overdue stays a suspect, unless it answers. */
    public static final long SUSPECT_US = 8_000_000;

    private Route() {}

    /**
     * Writes places in the ring, from {@code first} on, and returns how many. Suspects come last, and each lengthens the
     * walk by one. Allocates nothing, since the placement benchmark routes its viewers with it too.
     *
     * @param swap whether the first two change places
     * @param places as long as the ring
     */
    public static int walk(int first, boolean swap, IntPredicate suspect, int[] places) {
        int trusted = 0;
        int step = 0;
        for (; step < places.length && trusted < LENGTH; step++) {
            int place = (first + (swap && step < 2 ? 1 - step : step)) % places.length;
            if (suspect.test(place)) {
                places[step] = place;
            } else {
                System.arraycopy(places, trusted, places, trusted + 1, step - trusted);
                places[trusted++] = place;
            }
        }
        return step;
    }

    /** Shards of the home's own region. */
    static List<Long> atHome(HomeLink link, long segment, boolean hot, boolean live, LongPredicate suspect) {
        List<Long> ring = link.shards();
        int size = ring.size();
        int own = HomeId.homeShard(link.me().id(), size);
        int first = live ? own : Shelf.firstShard(Shelf.of(segment), size);
        boolean swap = !live && size > 1 && link.env().random().nextBoolean();
        int[] places = new int[size];
        int length = walk(first, swap, place -> suspect.test(ring.get(place)), places);
        List<Long> route = new ArrayList<>(length + 1);
        for (int step = 0; step < length; step++) {
            route.add(ring.get(places[step]));
        }
        if (hot && !live && !suspect.test(ring.get(own))) {
            route.remove(ring.get(own));
            route.addFirst(ring.get(own));
        }
        return route;
    }

    /** A shard of some other region that should have the segment, or -1 if there is no other region. */
    static long abroad(HomeLink link, long segment, boolean live) {
        List<Region> regions = link.directory().topology().regions();
        if (regions.size() < 2 || regions.get(link.region()).inboundBytesPerS() == 0) {
            return -1;
        }
        // Weighted by shards, as the link's budget is.
        int others = regions.stream().mapToInt(region -> region.shards().size()).sum()
                - link.shards().size();
        int draw = link.env().random().nextInt(others);
        for (int region = 0; ; region++) {
            List<Long> ring = regions.get(region).shards();
            if (region == link.region()) {
                continue;
            }
            if (draw < ring.size()) {
                int shelfShard = Shelf.firstShard(Shelf.of(segment), ring.size())
                        + link.env().random().nextInt(2);
                return ring.get(live ? draw : shelfShard % ring.size());
            }
            draw -= ring.size();
        }
    }
}
