package hearthcast.core.scheduler;

import hearthcast.protocol.Counters;
import hearthcast.protocol.Times;
import hearthcast.protocol.message.Router;
import java.util.Comparator;
import java.util.List;

/** What the shard's usable boxes add up to, counted afresh about every two seconds, or less often in a large shard that is steady. */
final class Census {
    private static final int TICKS = 80;

    /** A very large shard counts more slowly, so that no tick holds up its asks. */
    private static final int MOST_PER_TICK = 4_096;

    /** Reading a box's record is dear, so it hurries only while this share of the boxes has come, gone or is filling, or the second of the slots has become busy or idle. */
    private static final double UNSTEADY_SHARE = 0.002;

    private static final double UNSTEADY_LOAD = 0.005;
    private static final int LEAST_PER_TICK = 256;

    private static final int LOAD_BEATS = 20;
    private static final long GROWING_US = 4_000_000;

    /** Boxes that have been silent for this long are no longer waited for, and what they held is copied again. */
    private static final long AWAITED_US = 120_000_000;

    /** Homes before 0.7.0 hold up slivers while they are over this share of the boxes, or of about so many of the latest asks. */
    private static final double ODD_SHARE = 0.02;

    private static final int ASKS = 1_000;

    /** Their share of the asks counts for this long after the last, however few asks follow. It outlasts a night, when they may all be off. */
    private static final long OLD_ASK_US = 86_400_000_000L;

    /** One such home holds up parity for this long, since it could not play such a title at all. Viewing has a weekly round. */
    private static final long OLD_HOME_US = 7 * 86_400_000_000L;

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
        double usedBytes;
        double advertisedBytesPerS;
        int old;
    }

    private final Roster roster;
    private final Counters<ShardCounter> counters;
    private Sums latest = new Sums();
    private Sums counting = new Sums();
    private List<Isp> isps = List.of();
    private List<Isp> walled = List.of();
    private double load;
    private double oldAskShare;
    private int asks;
    private long oldAskUs = Times.LONG_AGO;
    private long oldHomeUs = Times.LONG_AGO;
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
        oldHomeUs = box.takesCuts ? oldHomeUs : box.heardUs;
        load += (box.load - load) / Math.clamp(latest.boxes, 1, LOAD_BEATS);
    }

    double bytesPerS() {
        return latest.bytesPerS;
    }

    double meanAdvertisedBytesPerS() {
        return latest.advertisedBytesPerS / Math.max(1, latest.boxes);
    }

    void onAsk(Question ask) {
        asks = Math.min(asks + 1, ASKS);
        oldAskShare += ((ask.takesSlivers ? 0 : 1) - oldAskShare) / asks;
        oldAskUs = ask.takesSlivers ? oldAskUs : ask.nowUs;
        oldHomeUs = ask.takesSlivers ? oldHomeUs : ask.nowUs;
    }

    /** Whether all but the odd box can hold shelves that are cut, and all but the odd viewer can play from them. */
    boolean takesCuts() {
        return latest.old <= ODD_SHARE * latest.boxes && oldAskShare <= ODD_SHARE;
    }

    /** Whether it has lately heard a home that would reject a title with parity. */
    boolean hasOldHomes() {
        return nowUs - oldHomeUs < OLD_HOME_US;
    }

    /** Whether the boxes have next to nothing on their shelves. */
    boolean isBare() {
        return latest.usedBytes < latest.cacheBytes / 20;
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
        oldAskShare = nowUs - oldAskUs < OLD_ASK_US ? oldAskShare : 0;
        boolean isSteady = Math.abs(roster.usable() - latest.boxes) + latest.filling < UNSTEADY_SHARE * latest.boxes
                && Math.abs(roster.busySlots() - latest.busySlots) < UNSTEADY_LOAD * latest.slots;
        int left = Math.clamp(isSteady ? 0 : roster.size() / TICKS, LEAST_PER_TICK, MOST_PER_TICK);
        for (; left > 0 && cursor < roster.size(); left--) {
            Member box = roster.at(cursor++);
            counting.known += box == null || box.left || !box.mayLend() || nowUs - box.heardUs > AWAITED_US ? 0 : 1;
            if (box != null && roster.isUsable(box, nowUs)) {
                count(box);
            }
        }
        if (cursor >= roster.size()) {
            latest = counting;
            counting = new Sums();
            cursor = 0;
            rankIsps();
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

    /** Those with the most room first. */
    List<Isp> isps() {
        return isps;
    }

    /** Of the shard's boxes, and so presumably of its viewers. */
    double share(Isp isp) {
        return (double) isp.boxes / Math.max(1, latest.boxes);
    }

    List<Isp> walledIsps() {
        return walled;
    }

    private void rankIsps() {
        for (Isp isp : roster.isps()) {
            isp.endCensus(latest.slots, latest.busySlots);
        }
        isps = roster.isps().stream()
                .sorted(Comparator.comparingDouble(isp -> -isp.cacheBytes))
                .toList();
        walled = isps.stream().filter(isp -> isp.isWalled).toList();
    }

    /** One wild claim must not skew the sums, so a box counts for at most a few times the mean. */
    private void count(Member box) {
        double most = latest.boxes == 0 ? Double.MAX_VALUE : 8.0 / latest.boxes;
        double bytesPerS = Math.min(box.bytesPerS, most * Math.max(1, latest.bytesPerS));
        int kind = Roster.kind(roster.mark(box.index));
        Router router = Candidates.routerOf(kind);
        counting.boxes++;
        counting.old += box.takesCuts ? 0 : 1;
        counting.advertisedBytesPerS +=
                Math.min(box.advertisedBytesPerS, most * Math.max(1, latest.advertisedBytesPerS));
        counting.filling += box.fillingUntilUs > nowUs ? 1 : 0;
        counting.byRouter[router.value()]++;
        counting.reachable += router != Router.SYMMETRIC || Candidates.hasIpv6(kind) ? 1 : 0;
        counting.slots += box.slots;
        counting.busySlots += box.slots * box.load;
        counting.bytesPerS += bytesPerS;

        double cacheBytes = Math.clamp((double) box.cacheBytes, 0, most * Math.max(1, latest.cacheBytes));
        counting.cacheBytes += cacheBytes;
        counting.usedBytes += Math.clamp((double) box.usedBytes, 0, cacheBytes);
        if (box.isp != null) {
            box.isp.count(box, cacheBytes);
        }
    }
}
