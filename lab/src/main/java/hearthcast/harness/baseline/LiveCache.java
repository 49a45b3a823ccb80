package hearthcast.harness.baseline;

import hearthcast.core.Env;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Track;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Has a tracker's boxes cache live segments on demand.
 *
 * <p>Once viewers ask for a rendition, each of its segments from theirs up to the newest is copied to boxes in
 * proportion to the audience. The first copies come from the origin, and each holder passes the segment on to one box at
 * a time. Nothing is done for an audience that has only been announced.
 */
final class LiveCache {
    private static final int SEEDS = 2;
    private static final int SEGMENTS_KEPT = 32;
    private static final int CANDIDATES = 4;
    private static final int LOST_ORDER_US = Seeder.LONGEST_COPY_US + 300_000;
    private static final int ALL_TITLES = -1;

    private final Surroundings around;
    private final Env env;
    private final List<Peer> boxes = new ArrayList<>();
    private final Map<Integer, Rendition> renditions = new TreeMap<>();

    LiveCache(Surroundings around) {
        this.around = around;
        this.env = around.env();
    }

    void enlist(Peer box) {
        boxes.add(box);
    }

    void onPublished(long segment) {
        Rendition rendition = rendition(segment);
        rendition.newest = Math.max(rendition.newest, SegmentKey.sequence(segment));
        rendition.swarms.headMap(rendition.newest - SEGMENTS_KEPT).clear();
    }

    /** Counts the demand, and returns the holders. */
    List<Tracker.Holding> onAsk(long segment, boolean firstAsk) {
        if (firstAsk) {
            rendition(segment).asks.add(new Ask(env.nowUs(), SegmentKey.sequence(segment)));
        }
        return swarm(segment).holders;
    }

    void onFetched(long box, long segment, boolean whole) {
        Swarm swarm = swarm(segment);
        Order order = swarm.orders.remove(box);
        if (order != null) {
            if (order.source != null) {
                swarm.idle.add(order.source);
            }
            if (whole) {
                swarm.holders.add(new Tracker.Holding(order.target, ALL_TITLES));
                swarm.idle.add(order.target);
                spread(segment, swarm);
            }
        }
    }

    void onTick() {
        renditions.forEach((number, rendition) -> {
            Track track = around.track(SegmentKey.inRendition(number, 0));
            long sinceUs = env.nowUs() - (track == null ? 0 : track.segmentMs() * 1_000L);
            while (!rendition.asks.isEmpty() && rendition.asks.getFirst().atUs < sinceUs) {
                rendition.asks.removeFirst();
            }
            if (!rendition.asks.isEmpty()) {
                int wanted =
                        (int) Math.ceil(rendition.asks.size() * around.tactics().copiesPerViewer()) + SEEDS;
                int first = rendition.asks.getLast().sequence;
                for (int sequence = first; sequence <= Math.max(first, rendition.newest); sequence++) {
                    long segment = SegmentKey.inRendition(number, sequence);
                    Swarm swarm = swarm(segment);
                    swarm.wanted = wanted;
                    swarm.orders.values().removeIf(order -> env.nowUs() - order.atUs > LOST_ORDER_US);
                    spread(segment, swarm);
                }
            }
        });
    }

    private void spread(long segment, Swarm swarm) {
        while (swarm.size() < swarm.wanted && (swarm.size() < SEEDS || !swarm.idle.isEmpty())) {
            Peer target = fastBox();
            if (target == null || swarm.orders.containsKey(target.address)) {
                return;
            }
            Peer source = swarm.idle.poll();
            if (source == null || source.speed(env.nowUs()) > 0) {
                swarm.orders.put(target.address, new Order(target, source, env.nowUs()));
                around.counters().increment(BaselineCounter.LIVE_COPIES_ORDERED);
                Message.send(
                        env,
                        target.address,
                        Message.Type.FETCH,
                        segment,
                        source == null ? around.origin() : source.address);
            }
        }
    }

    /** The fastest of a few, so that the work is spread over the better boxes. */
    private @Nullable Peer fastBox() {
        Peer best = null;
        long bestSpeed = 0;
        for (int i = 0; i < CANDIDATES && !boxes.isEmpty(); i++) {
            Peer box = boxes.get(env.random().nextInt(boxes.size()));
            if (box.speed(env.nowUs()) > bestSpeed) {
                best = box;
                bestSpeed = box.speed(env.nowUs());
            }
        }
        return best;
    }

    private Rendition rendition(long segment) {
        return renditions.computeIfAbsent(SegmentKey.rendition(segment), _ -> new Rendition());
    }

    private Swarm swarm(long segment) {
        return rendition(segment).swarms.computeIfAbsent(SegmentKey.sequence(segment), _ -> new Swarm());
    }

    private record Ask(long atUs, int sequence) {}

    /** A null source is the origin. */
    private record Order(Peer target, @Nullable Peer source, long atUs) {}

    private static final class Rendition {
        /** Those of the last segment's duration, so one for each viewer. */
        final ArrayDeque<Ask> asks = new ArrayDeque<>();

        final TreeMap<Integer, Swarm> swarms = new TreeMap<>();
        int newest = -1;
    }

    private static final class Swarm {
        final List<Tracker.Holding> holders = new ArrayList<>();
        final ArrayDeque<Peer> idle = new ArrayDeque<>();
        final Map<Long, Order> orders = new LinkedHashMap<>();
        int wanted;

        int size() {
            return holders.size() + orders.size();
        }
    }
}
