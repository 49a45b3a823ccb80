package hearthcast.core.scheduler;

import hearthcast.protocol.Counters;
import hearthcast.protocol.message.Router;

/** What the shard's usable boxes add up to, counted afresh about every two seconds. */
final class Census {
    private static final int TICKS = 80;

    /** A very large shard counts more slowly, so that no tick holds up its asks. */
    private static final int MOST_PER_TICK = 4_096;

    private static final int LOAD_BEATS = 20;
    private static final long GROWING_US = 4_000_000;

    /** Boxes that have been silent for this long are no longer waited for, and what they held is copied again. */
    private static final long AWAITED_US = 120_000_000;

    private static final class Sums {
        final int[] byRouter = new int[Candidates.KINDS / 2];
        int known;
        int boxes;
        int reachable;
        int filling;
        int slots;
        double busySlots;
        double bytesPerS;

        double cacheBytes;
    }

    private final Roster roster;
    private final Counters<ShardCounter> counters;
    private Sums latest = new Sums();
    private Sums counting = new Sums();
    private double load;
    private int cursor;
    private int settledBoxes;
    private long grewUs;
    private long nowUs;

    Census(Roster roster, Counters<ShardCounter> counters) {
        this.roster = roster;
        this.counters = counters;
    }

    int boxes() {
        return latest.boxes;
    }

    /** Whether most of the boxes that were here lately are away. */
    boolean isOutage() {
        return latest.boxes < latest.known * 2 / 3;
    }

    /** Whether boxes are arriving in numbers, as at a start or after an outage. */
    boolean isGrowing() {
        return nowUs - grewUs < GROWING_US;
    }

    /** The share of slots that is in use, by the latest beats. */
    double load() {
        return load;
    }

    void onBeat(Member box) {
        load += (box.load - load) / Math.clamp(latest.boxes, 1, LOAD_BEATS);
    }

    double bytesPerS() {
        return latest.bytesPerS;
    }

    /** How many boxes are taking a copy. */
    int filling() {
        return latest.filling;
    }

    void onFill() {
        latest.filling++;
    }

    double cacheBytes() {
        return latest.cacheBytes;
    }

    void onTick(long atUs) {
        nowUs = atUs;
        for (int left = Math.clamp(roster.size() / TICKS, 256, MOST_PER_TICK);
                left > 0 && cursor < roster.size();
                left--) {
            Member box = roster.at(cursor++);
            counting.known += box == null || box.left || nowUs - box.heardUs > AWAITED_US ? 0 : 1;
            if (box != null && roster.isUsable(box, nowUs)) {
                count(box);
            }
        }
        if (cursor >= roster.size()) {
            latest = counting;
            counting = new Sums();
            cursor = 0;
            if (latest.boxes > settledBoxes * 1.1) {
                grewUs = nowUs;
                settledBoxes = latest.boxes;
            }
            settledBoxes = Math.min(settledBoxes, latest.known);
            counters.set(ShardCounter.NOW_BOXES, latest.boxes);
            counters.set(ShardCounter.NOW_BOXES_REACHABLE, latest.reachable);
            counters.set(ShardCounter.NOW_SLOTS, latest.slots);
            counters.set(ShardCounter.NOW_LEASED_SLOTS, Math.round(latest.busySlots));
            for (int kind = 0; kind < latest.byRouter.length; kind++) {
                counters.set(ShardCounter.boxes(Candidates.routerOf(kind)), latest.byRouter[kind]);
            }
        }
    }

    /** One wild claim must not skew the sums, so a box counts for at most a few times the mean. */
    private void count(Member box) {
        double most = latest.boxes == 0 ? Double.MAX_VALUE : 8.0 / latest.boxes;
        double bytesPerS = Math.min(box.bytesPerS, most * Math.max(1, latest.bytesPerS));
        int kind = Roster.kind(roster.mark(box.index));
        Router router = Candidates.routerOf(kind);
        counting.boxes++;
        counting.filling += box.fillingUntilUs > nowUs ? 1 : 0;
        counting.byRouter[router.value()]++;
        counting.reachable += router != Router.SYMMETRIC || Candidates.hasIpv6(kind) ? 1 : 0;
        counting.slots += box.slots;
        counting.busySlots += box.slots * box.load;
        counting.bytesPerS += bytesPerS;

        counting.cacheBytes += Math.clamp((double) box.cacheBytes, 0, most * Math.max(1, latest.cacheBytes));
    }
}
