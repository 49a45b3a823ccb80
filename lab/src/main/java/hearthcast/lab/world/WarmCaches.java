package hearthcast.lab.world;

import static hearthcast.protocol.message.Router.OPEN;
import static hearthcast.protocol.message.Router.PORT_RESTRICTED;
import static hearthcast.protocol.message.Router.RESTRICTED;
import static hearthcast.protocol.message.Router.SYMMETRIC;

import hearthcast.core.catalog.Reel;
import hearthcast.core.catalog.Region;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.isp.Locality;
import hearthcast.core.scheduler.Cutting;
import hearthcast.core.scheduler.RationedStart;
import hearthcast.core.scheduler.WarmStart;
import hearthcast.lab.scenario.Scenario;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Fills caches as the product's own placement would from yesterday's popularity. */
public final class WarmCaches {
    /** A run begins with the busiest hour. Boxes' pasts are drawn back from then, so any whole hour will do. */
    private static final long PEAK_S = 1_800_000_000;

    private static final int PAST_VIEWERS = 4_000;

    /** Takes one box's shelves. */
    @FunctionalInterface
    public interface Taker {
        void take(int box, Map<Integer, Integer> shelves);
    }

    /** With so many times the catalogue, the least watched shelf is due a copy on each of its two shards. */
    private static final int ROOM_FOR_ALL = 4;

    private WarmCaches() {}

    /**
     * Deals to every box of the region in order, so that all hosts agree; deals nothing if caches start cold.
     *
     * @param predicts whether scarce copies shun the boxes that are away at the peak by habit
     */
    public static void deal(World world, int region, Region shards, boolean mayCut, boolean predicts, Taker taker) {
        if (!world.scenario().catalog().warm()) {
            return;
        }
        Map<String, WarmStart> dealers = new HashMap<>();
        Set<String> apart = ispsApart(world, region);
        Cutting cutting = mayCut ? cutting(world, region) : Cutting.NONE;
        List<Integer> boxes = lenders(world, region).boxed().toList();
        Map<Integer, List<Integer>> byShard =
                boxes.stream().collect(Collectors.groupingBy(box -> shards.choice(world.id(box), 0)));
        Map<Integer, Map<Long, Map<Integer, Integer>>> rationed = new HashMap<>();
        byShard.forEach((shard, own) -> {
            RationedStart start = new RationedStart(
                    world.programme().yesterday(),
                    shards,
                    shard,
                    cutting,
                    world.scenario().seed() * 31 + own.getFirst());
            if (start.isScarce(own.stream()
                    .mapToDouble(box -> (double) world.offer(box).cacheBytes())
                    .sum())) {
                rationed.put(shard, ration(world, own, predicts, start));
            }
        });
        for (int box : boxes) {
            Map<Long, Map<Integer, Integer>> dealt = rationed.get(shards.choice(world.id(box), 0));
            String isp = world.providers().of(box).isp();
            WarmStart dealer = dealers.computeIfAbsent(
                    apart.contains(isp) ? isp : "",
                    _ -> new WarmStart(
                            world.programme().yesterday(),
                            shards,
                            cutting,
                            world.scenario().seed() * 31 + region + 1_000L * dealers.size()));
            taker.take(
                    box,
                    dealt != null
                            ? dealt.getOrDefault(world.id(box), Map.of())
                            : dealer.deal(world.id(box), world.offer(box)));
        }
    }

    /** Whether the product shelves any title in slivers. */
    public static boolean areCut(World world) {
        return IntStream.range(0, world.scenario().regions().size())
                .anyMatch(region -> !cutting(world, region).equals(Cutting.NONE));
    }

    private static Cutting cutting(World world, int region) {
        return Cutting.of(
                world.programme().yesterday(),
                lenders(world, region).mapToObj(world::offer).toList());
    }

    private static IntStream lenders(World world, int region) {
        int first = world.firstBox(region);
        return IntStream.range(
                        first, first + world.scenario().regions().get(region).boxes())
                .filter(box -> world.providers().of(box).lends());
    }

    private static Map<Long, Map<Integer, Integer>> ration(
            World world, List<Integer> boxes, boolean predicts, RationedStart start) {
        for (int box : boxes) {
            double awayAtPeak =
                    predicts ? world.history(box, World.EARLIEST_US, PEAK_S).awayShare(PEAK_S) : 0;
            start.addBox(
                    world.id(box),
                    world.offer(box),
                    router(world, box),
                    world.hasIpv6(box),
                    world.providers().of(box),
                    awayAtPeak);
        }
        // Yesterday's viewers were other homes than today's, with routers and lines drawn alike.
        Reel reel = Reel.of(world.programme().yesterday(), SegmentKey.of(0, 0, 0));
        for (int home = world.homes(); reel != null && home < world.homes() + PAST_VIEWERS; home++) {
            start.addViewer(router(world, home), world.hasIpv6(home), reel, (double) world.downlinkBytesPerS(home));
        }
        return start.deal();
    }

    private static hearthcast.protocol.message.Router router(World world, int home) {
        return switch (world.nat(home)) {
            case OPEN -> OPEN;
            case CONE, RESTRICTED -> RESTRICTED;
            case PORT_RESTRICTED -> PORT_RESTRICTED;
            case SYMMETRIC -> SYMMETRIC;
        };
    }

    /** Those in which shards see to it that every shelf has copies, as far as there is room. */
    private static Set<String> ispsApart(World world, int region) {
        Scenario.Library library = world.scenario().catalog();
        double catalogBytes = (double) library.titles()
                * library.segmentsPerTitle()
                * IntStream.range(0, library.ladderKbps().size())
                        .mapToDouble(library::segmentBytes)
                        .sum();
        Map<Locality, Double> cacheBytes = new HashMap<>();
        IntStream.range(0, world.scenario().regions().get(region).boxes())
                .map(nth -> world.firstBox(region) + nth)
                .forEach(box -> cacheBytes.merge(
                        world.providers().of(box), (double) world.boxClass(box).cacheBytes(), Double::sum));
        return cacheBytes.keySet().stream()
                .filter(isp -> cacheBytes.getOrDefault(isp, 0.0) >= ROOM_FOR_ALL * catalogBytes)
                .map(Locality::isp)
                .collect(Collectors.toSet());
    }
}
