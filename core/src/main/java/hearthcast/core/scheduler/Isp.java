package hearthcast.core.scheduler;

import java.util.ArrayList;
import java.util.List;

/** The boxes of one ISP on this shard, apart from those that never lend. */
final class Isp {
    private static final double STRAIN = 0.1;

    final String name;

    /** Tells it from the shard's others. It is above 0. */
    final int number;

    final List<Member> members = new ArrayList<>();

    /** What the usable ones add up to, by the latest {@link Census} and by the one under way. */
    int boxes;

    double cacheBytes;
    private int countedBoxes;
    private int countedWalled;
    private int countedSlots;
    private double countedBusySlots;
    private double countedCacheBytes;

    /** Whether a clearly larger share of its slots is in use than of the others'. If all are full, crossing helps nobody. */
    boolean isStrained;

    /** Whether most of its boxes never cross. It then has crowds of its own, since no tree or copy could be shared. */
    boolean isWalled;

    Isp(String name, int number) {
        this.name = name;
        this.number = number;
    }

    void count(Member box, double bytes) {
        countedBoxes++;
        countedWalled += box.candidates.locality.crosses() ? 0 : 1;
        countedCacheBytes += bytes;
        countedSlots += box.slots;
        countedBusySlots += box.slots * box.load;
    }

    /** Takes the sums of the whole shard. */
    void endCensus(int slots, double busySlots) {
        isStrained = countedBusySlots / Math.max(1, countedSlots)
                > STRAIN + (busySlots - countedBusySlots) / Math.max(1, slots - countedSlots);
        boxes = countedBoxes;
        cacheBytes = countedCacheBytes;
        isWalled = 2 * countedWalled > countedBoxes;
        countedBoxes = 0;
        countedWalled = 0;
        countedSlots = 0;
        countedBusySlots = 0;
        countedCacheBytes = 0;
    }

    void add(Member box) {
        box.isp = this;
        box.placeInIsp = members.size();
        members.add(box);
    }

    void remove(Member box) {
        members.getLast().placeInIsp = box.placeInIsp;
        members.set(box.placeInIsp, members.getLast());
        members.removeLast();
        box.isp = null;
    }
}
