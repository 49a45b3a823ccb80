package hearthcast.core.scheduler;

import hearthcast.core.catalog.Reel;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The relays of one stripe, by level. Level 0 are the roots, and any other relay is fed from a lower level than its own. A relay
 * changes level only to become a root, so no repair can make a loop or a longer path.
 */
final class Tree {
    /** With four, the few roots that a cap allows needed more children than they could feed. See journal/feeds.md for these numbers. */
    static final int LEVELS = 6;

    static final int NONE = -1;

    /** Children are planned to take this share of an uplink, and so a hop takes at most this share of a segment's length. */
    private static final double FEED_SHARE = 0.3;

    static final int MOST_CHILDREN = 3;

    /** A level may have so many times the relays that are planned for it. */
    private static final double MOST_FULLNESS = 1.3;

    /** Beside the first two, a stripe has a root for so many relays, as far as the cap allows. Full levels would hold 364. */
    static final int LEAST_ROOTS = 2;

    private static final int RELAYS_PER_ROOT = 60;
    /** Each level delays a part, and there is no time to replace roots that fail together. */
    private static final int PART_RELAYS_PER_ROOT = 8;

    final Reel reel;

    private final List<List<Carried>> levels =
            Stream.<List<Carried>>generate(ArrayList::new).limit(LEVELS).toList();

    private final int[] counts = new int[LEVELS];
    private final double[] places = new double[LEVELS];
    private double rootBytesPerS;
    private int recounts;

    Tree(Reel reel) {
        this.reel = reel;
    }

    /** How many children it should have at most. */
    static double places(Carried relay, Roster roster) {
        double bytesPerS = FEED_SHARE * relay.box.bytesPerS * relay.box.trust / Math.max(1, relay.box.relays);
        return Math.clamp(bytesPerS / relay.bytesPerS(), 0.25, MOST_CHILDREN);
    }

    /** Some may have gone. */
    List<Carried> level(int level) {
        return levels.get(level);
    }

    int roots() {
        return counts[0];
    }

    /** What its roots take from origins. */
    double rootBytesPerS() {
        return rootBytesPerS;
    }

    void recount(Roster roster, long nowUs) {
        rootBytesPerS = 0;
        recounts++;
        for (int level = 0; level < LEVELS; level++) {
            List<Carried> relays = levels.get(level);
            counts[level] = 0;
            places[level] = 0;
            int step = 1 + relays.size() * LEVELS / Crowd.MOST_COUNTED;
            roster.expect(relays, Math.floorMod(recounts, step), step, relays.size());
            for (int at = Math.floorMod(recounts, step); at < relays.size(); at += step) {
                Carried relay = relays.get(at);
                if (relay.gone || relay.retired) {
                    relay.feedFrom(List.of());
                    Crowd.removeAt(relays, at--);
                } else {
                    boolean serves = relay.serves(roster, nowUs);
                    relay.setPresent(serves);
                    count(relay, serves ? step : 0, roster);
                }
            }
        }
    }

    /** @param times how many relays this one stands for */
    void count(Carried relay, int times, Roster roster) {
        counts[relay.level] += times;
        places[relay.level] += times * places(relay, roster);
        rootBytesPerS += relay.level == 0 ? times * relay.bytesPerS() : 0;
    }

    /** Null if none serves. */
    @Nullable
    Carried weakestRoot(Roster roster, long nowUs) {
        return levels.getFirst().stream()
                .filter(root -> root.serves(roster, nowUs))
                .min(Comparator.comparingDouble(root -> root.box.bytesPerS * root.box.trust))
                .orElse(null);
    }

    /** Takes one relay out of the highest level that has any. */
    @Nullable
    Carried removeLast() {
        for (int level = LEVELS - 1; level >= 0; level--) {
            if (!levels.get(level).isEmpty()) {
                return levels.get(level).removeLast();
            }
        }
        return null;
    }

    /** The lowest level that is too small for those above it, or {@link #NONE}. */
    int shortLevel(boolean mayAddRoot) {
        int above = 0;
        for (int level = 1; level < LEVELS; level++) {
            above += counts[level];
        }
        if (above > 0
                && counts[0]
                        < leastRoots(mayAddRoot)
                                + (mayAddRoot
                                        ? above / (reel.isOfParts() ? PART_RELAYS_PER_ROOT : RELAYS_PER_ROOT)
                                        : 0)) {
            return 0;
        }
        // Places that a level does not need serve the next.
        double spare = 0;
        for (int level = 0; level < LEVELS - 1; level++) {
            spare = Math.max(0, spare) + places[level] - counts[level + 1];
            if (spare <= -1 && (level == 0 ? mayAddRoot : fullness(level) <= 1)) {
                return level;
            }
        }
        return NONE;
    }

    /** For one more relay: the lowest with room, or else a root, or else the least full. */
    int nextLevel(boolean mayAddRoot) {
        int least = 1;
        for (int level = 1; level < LEVELS && counts[0] >= leastRoots(mayAddRoot); level++) {
            if (fullness(level) <= 1) {
                return level;
            }
            least = fullness(level) < fullness(least) ? level : least;
        }
        return mayAddRoot || counts[0] < leastRoots(false) ? 0 : least;
    }

    /**
     * Without room under the cap, a thin channel makes do with one. A second would cost the origin as much as a viewer. So does
     * any tree of parts, which would be late through a root that origins turn away.
     */
    private int leastRoots(boolean mayAddRoot) {
        return mayAddRoot || (counts[2] > MOST_CHILDREN && !reel.isOfParts()) ? LEAST_ROOTS : 1;
    }

    /** Whether one more relay at this level would find a parent with a place. */
    boolean canFeed(int level) {
        return fullness(level) <= MOST_FULLNESS || counts[level] < LEAST_ROOTS;
    }

    /** With one more relay, over the places that it is fed from. */
    private double fullness(int level) {
        return (counts[level] + 1) / places[level - 1];
    }
}
