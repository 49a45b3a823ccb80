package hearthcast.box;

import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Sliver;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import org.agrona.collections.IntHashSet;
import org.agrona.collections.LongHashSet;

/**
 * What is left of the shelves that version 0.2.0 filled: each is every 128th segment, on all tracks, of 32 consecutive
 * titles, with a bit for each title. Not thread-safe.
 *
 * <p>Whatever of them makes up whole cells is reshelved when the cache opens. The rest are <em>spares</em>, which the
 * core does not count: the box plays them, a fill claims them in place of fetching, and they go when room is needed.
 */
final class OldShelves {
    private static final int TITLES = Integer.SIZE;
    private static final int STRIPES = 128;
    private static final int TITLE_STAGGER = 37;

    private final NavigableMap<Integer, Integer> masks = new TreeMap<>();
    private final LongHashSet claimed = new LongHashSet();

    NavigableMap<Integer, Integer> masks() {
        return masks;
    }

    boolean covers(long key) {
        return !Sliver.isKey(key) && (masks.getOrDefault(shelfOf(key), 0) & 1 << SegmentKey.title(key) % TITLES) != 0;
    }

    /** From now on the core counts on this stored segment. Returns whether it is an old one. */
    boolean claim(long key) {
        boolean isOld = covers(key);
        if (isOld) {
            claimed.add(key);
        }
        return isOld;
    }

    /** The core no longer counts on it. Returns whether it stays as a spare. */
    boolean release(long key) {
        claimed.remove(key);
        return covers(key);
    }

    /** Forgets the shelves that have none of these spares. */
    void keepThoseOf(LongStream spares) {
        IntHashSet needed = new IntHashSet();
        spares.forEach(key -> needed.add(shelfOf(key)));
        masks.keySet().retainAll(needed);
    }

    /** Forgets one shelf, and returns a test for the segments that it had and that nobody has claimed. */
    LongPredicate dropOne() {
        var last = masks.pollLastEntry();
        return key -> !Sliver.isKey(key)
                && shelfOf(key) == last.getKey()
                && (last.getValue() & 1 << SegmentKey.title(key) % TITLES) != 0
                && !claimed.remove(key);
    }

    private static int shelfOf(long key) {
        int title = SegmentKey.title(key);
        return title / TITLES * STRIPES + ((SegmentKey.sequence(key) + title * TITLE_STAGGER) & (STRIPES - 1));
    }
}
