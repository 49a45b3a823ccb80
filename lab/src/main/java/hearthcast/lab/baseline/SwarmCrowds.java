package hearthcast.lab.baseline;

import hearthcast.core.catalog.SegmentKey;
import hearthcast.protocol.Env;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Has a tracker's boxes relay the swarms that the warm caches cannot carry: live streams, in proportion to their
 * audience, and on-demand runs whose viewers say that they are short. A few relays fetch from the origin, and the others
 * from each other.
 */
final class SwarmCrowds {
    private static final int CANDIDATES = 8;

    private static final int LEAST_LIVE_RELAYS = 4 * Stripes.COUNT;
    /** A run that some boxes hold is copied only for more viewers than this. */
    private static final int LEAST_SHORT_AUDIENCE = 8;

    /** Of a run that no shelf has, every so many relays may use the origin, in case the first is lost. */
    private static final int SEED_EVERY = 12;

    private static final int RECOUNT_US = 1_000_000;
    /** Copying on-demand video only moves the shortage when the fleet is busier than this. */
    private static final int BUSIEST_PERCENT = 50;
    /** A growing audience is supplied as it will be this much later. */
    private static final int FORESIGHT_US = 10_000_000;

    private final Surroundings around;
    private final Env env;
    private final List<Peer> boxes = new ArrayList<>();
    private final Map<Long, Crowd> crowds = new HashMap<>();
    private double loadPercent;

    private static final class Crowd {
        final List<Peer> relays = new ArrayList<>();
        /** When each viewer last asked, oldest first. */
        final LinkedHashMap<Long, Long> audience = new LinkedHashMap<>();

        double spareBytesPerS;
        double joinsPerUs;
        int joins;
        int orders;
        long countedUs;
        int newest = -1;
    }

    SwarmCrowds(Surroundings around) {
        this.around = around;
        this.env = around.env();
    }

    void enlist(Peer box) {
        boxes.add(box);
    }

    void onAnnounce(Peer box, long[] relayed) {
        loadPercent += (box.loadPercent - loadPercent) / 200;
        for (long swarm : relayed) {
            if (!box.relays(swarm) && !crowd(swarm).relays.contains(box)) {
                crowd(swarm).relays.add(box);
            }
        }
        if (env.nowUs() - box.orderedUs > RECOUNT_US) {
            box.relayed = relayed;
        }
    }

    void onPublished(long segment) {
        long swarm = around.swarm(segment);
        Crowd crowd = crowd(swarm);
        crowd.newest = Math.max(crowd.newest, SegmentKey.sequence(segment));
        recount(swarm, crowd);
        if (!crowd.audience.isEmpty()) {
            supply(swarm, crowd);
            for (int stripe = 0; stripe < Stripes.COUNT; stripe++) {
                int wanted = stripe;
                List<Peer> carriers = crowd.relays.stream()
                        .filter(box -> Stripes.of(box.id) == wanted)
                        .collect(Collectors.toCollection(ArrayList::new));
                for (int seeds = (carriers.size() > 2 * LEAST_LIVE_RELAYS / Stripes.COUNT ? 2 : 1)
                                + (int) (carriers.size() * around.tactics().seedShare());
                        seeds > 0;
                        seeds--) {
                    Peer seed = best(carriers, _ -> true);
                    if (seed != null) {
                        carriers.remove(seed);
                        Message.send(env, seed.address, Message.Type.RELAY, swarm, crowd.newest, 1);
                    }
                }
            }
        }
    }

    /** Counts the demand, and returns the swarm's relays. */
    List<Peer> onAsk(long swarm, long client, Swarm.Reason reason, boolean held) {
        boolean live = around.isLive(swarm);
        if (!live && held && reason != Swarm.Reason.SHORT && !crowds.containsKey(swarm)) {
            return List.of();
        }
        Crowd crowd = crowd(swarm);
        recount(swarm, crowd);
        if (reason != Swarm.Reason.COPYING) {
            crowd.joins += crowd.audience.remove(client) == null ? 1 : 0;
            crowd.audience.put(client, env.nowUs());
            if (live) {
                supply(swarm, crowd);
            } else if ((reason == Swarm.Reason.SHORT || !held)
                    && crowd.audience.size() > (held ? LEAST_SHORT_AUDIENCE : 1)
                    && loadPercent < BUSIEST_PERCENT
                    && crowd.relays.size() < crowd.audience.size() / 2 + 2) {
                order(swarm, crowd, !held && crowd.relays.size() % SEED_EVERY == 0);
            }
        }
        return crowd.relays;
    }

    private void supply(long swarm, Crowd crowd) {
        double viewers = crowd.audience.size() + Math.max(crowd.joins, crowd.joinsPerUs * FORESIGHT_US);
        double wanted = viewers * around.bytesPerS(swarm) * around.tactics().relaySupply();
        for (int i = 0;
                i < LEAST_LIVE_RELAYS && (crowd.spareBytesPerS < wanted || crowd.relays.size() < LEAST_LIVE_RELAYS);
                i++) {
            order(swarm, crowd, crowd.relays.size() < Stripes.COUNT);
        }
    }

    private void order(long swarm, Crowd crowd, boolean seed) {
        boolean live = around.isLive(swarm);
        int stripe = crowd.orders++ % Stripes.COUNT;
        Peer box = best(boxes, each -> !each.relays(swarm) && (!live || Stripes.of(each.id) == stripe));
        if (box != null && (!live || spare(box, swarm) > 0)) {
            box.relayed = Arrays.copyOf(box.relayed, box.relayed.length + 1);
            box.relayed[box.relayed.length - 1] = swarm;
            box.orderedUs = env.nowUs();
            crowd.relays.add(box);
            crowd.spareBytesPerS += spare(box, swarm);
            around.counters().increment(BaselineCounter.RELAYS_ORDERED);
            Message.send(env, box.address, Message.Type.RELAY, swarm, crowd.newest, seed ? 1 : 0);
        }
    }

    /** The best of a few, so that the work is spread over the better boxes. */
    private @Nullable Peer best(List<Peer> among, Predicate<Peer> eligible) {
        Peer best = null;
        double bestScore = 0;
        for (int i = 0, seen = 0; i < 2 * Stripes.COUNT * CANDIDATES && seen < CANDIDATES && !among.isEmpty(); i++) {
            Peer box = among.get(env.random().nextInt(among.size()));
            if (!box.isAlive(env.nowUs()) || !eligible.test(box)) {
                continue;
            }
            seen++;
            double score = (double) Math.min(box.advertisedBytesPerS, 2 * box.measuredBytesPerS)
                    * (200 - box.loadPercent)
                    / (1 + 2 * box.relayed.length);
            if (score > bestScore) {
                best = box;
                bestScore = score;
            }
        }
        return best;
    }

    private void recount(long swarm, Crowd crowd) {
        long nowUs = env.nowUs();
        if (nowUs - crowd.countedUs >= RECOUNT_US) {
            crowd.joinsPerUs = (crowd.joinsPerUs + (double) crowd.joins / (double) (nowUs - crowd.countedUs)) / 2;
            crowd.joins = 0;
            crowd.countedUs = nowUs;
            crowd.audience.values().removeIf(askedUs -> nowUs - askedUs > SwarmLink.LIFE_US);
            crowd.relays.removeIf(box -> !box.relays(swarm));
            crowd.spareBytesPerS = crowd.relays.stream()
                    .filter(box -> box.isAlive(nowUs))
                    .mapToDouble(box -> spare(box, swarm))
                    .sum();
        }
    }

    /** A relay costs the swarm one stripe. */
    private double spare(Peer box, long swarm) {
        return Math.min(0.85 * (double) box.advertisedBytesPerS, 2.0 * (double) box.measuredBytesPerS)
                - around.bytesPerS(swarm) / Stripes.COUNT;
    }

    private Crowd crowd(long swarm) {
        return crowds.computeIfAbsent(swarm, _ -> new Crowd());
    }
}
