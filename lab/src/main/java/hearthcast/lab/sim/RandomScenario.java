package hearthcast.lab.sim;

import hearthcast.lab.scenario.Event;
import hearthcast.lab.scenario.Event.Role;
import hearthcast.lab.scenario.Event.Side;
import hearthcast.lab.scenario.Event.Target;
import hearthcast.lab.scenario.Scenario;
import hearthcast.lab.scenario.Scenario.Area;
import hearthcast.lab.scenario.Scenario.Audience;
import hearthcast.lab.scenario.Scenario.BoxClass;
import hearthcast.lab.scenario.Scenario.Library;
import hearthcast.protocol.Tuning;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Draws a small cluster and the faults that a scenario file can express. Healthy, the cluster has several times the
 * uplink that its viewers need, so that a refusal long after healing is a bug; crowds make slots scarce meanwhile.
 */
final class RandomScenario {
    /** Every fault is over by then. */
    static final long HEALED_US = 60_000_000;

    /** Service must be back by then: room for a restart, a term, a walk round the ring, and back-offs. */
    static final long RECOVERED_US = HEALED_US + 40_000_000;

    static final long DURATION_US = RECOVERED_US + 20_000_000;

    /** From here on, seeds draw several origins and sick servers too. Lower ones draw the worlds that they always did. */
    static final long FIRST_SICK_SEED = 1_000_000_000;

    /** From here on they also have a low-latency channel, which is watched to the end. */
    static final long FIRST_PARTS_SEED = 2_000_000_000;

    private static final int MOST_ORIGINS = 4;
    private static final int MOST_SICKNESSES = 5;
    private static final long MBPS = 125_000;

    /** Parts cannot wait for a full origin. This is two sets of roots, with every rung, on each of two shards. */
    private static final long PART_ROOTS_BYTES_PER_S = 30 * MBPS;

    private static final int MOST_EVENTS = 10;

    private final SplittableRandom random;
    /** For what real homes add to a world. */
    private final SplittableRandom homes;

    private final List<Area> regions;
    private final Library library;
    private final boolean isSick;
    private final int origins;

    private RandomScenario(SplittableRandom random, SplittableRandom homes, boolean isSick) {
        this.isSick = isSick;
        origins = isSick ? random.nextInt(1, MOST_ORIGINS + 1) : 1;
        this.random = random;
        this.homes = homes;
        regions = IntStream.range(0, random.nextInt(1, 4)).mapToObj(this::area).toList();
        library = new Library(
                random.nextInt(1, 40),
                random.nextInt(5, 100),
                oneOf(2_000_000, 4_000_000, 4_000_000, 6_000_000),
                List.of(4000, 2000, 1000, 400).subList(0, random.nextInt(1, 5)),
                random.nextDouble(1.3),
                random.nextDouble(0.5),
                random.nextInt(5) > 0,
                0);
    }

    static Scenario draw(long seed) {
        SplittableRandom root = new SplittableRandom(seed);
        return new RandomScenario(root.split(), root.split(), seed >= FIRST_SICK_SEED).scenario(seed);
    }

    /** When a fault starts. */
    static long drawStartUs(SplittableRandom random) {
        return random.nextLong(HEALED_US - 1_000_000);
    }

    /** How long it lasts: from 30 ms to 45 s, evenly on a log scale, and never past the healing. */
    static long drawLengthUs(SplittableRandom random, long fromUs) {
        return Math.min((long) (30_000 * StrictMath.pow(1_500, random.nextDouble())), HEALED_US - fromUs);
    }

    private Scenario scenario(long seed) {
        boolean hasParts = seed >= FIRST_PARTS_SEED;
        long demandBytesPerS = regions.stream().mapToLong(Area::viewers).sum() * 4 * MBPS;
        double capShare = library.warm() ? random.nextDouble(0.05, 0.6) : random.nextDouble(2, 4);
        return new Scenario(
                "random",
                seed,
                DURATION_US,
                0,
                Math.max(10 * MBPS, (long) (demandBytesPerS * capShare)) + (hasParts ? PART_ROOTS_BYTES_PER_S : 0),
                origins,
                0,
                Scenario.OriginLink.USUAL,
                library,
                new Audience(
                        oneOf(3_000_000, 4_000_000, 4_000_000, 6_000_000),
                        40_000_000,
                        List.of(oneOf(25, 50, 100) * MBPS),
                        List.of(0, 0, 6_000_000, 24_000_000, 24_000_000).get(homes.nextInt(5)),
                        player(seed)),
                new Scenario.Network(
                        random.nextInt(60_000),
                        random.nextInt(20_000),
                        random.nextInt(80_000),
                        0,
                        oneOf(Long.MAX_VALUE, 0L, 30 * MBPS),
                        oneOf(0.0, 0.001, 0.01),
                        0,
                        oneOf(0.0, 0.0, 0.05),
                        oneOf(0, 100, Tuning.MAX_DRIFT_PPM, Tuning.MAX_DRIFT_PPM),
                        routers(),
                        Scenario.Isps.NONE),
                regions,
                List.of(boxClass("sound", 0.8, 0.01), boxClass("faulty", 0.2, 0.2)),
                events(hasParts));
    }

    private List<Event> events(boolean hasParts) {
        List<Event> events = new ArrayList<>();
        Stream.concat(Stream.generate(this::event).limit(random.nextInt(MOST_EVENTS + 1)), badDeploy())
                .forEach(events::add);
        Stream.generate(this::sickness)
                .limit(isSick ? random.nextInt(1, MOST_SICKNESSES + 1) : 0)
                .forEach(events::add);
        if (hasParts) {
            events.add(lowLatencyChannel());
        }
        return events;
    }

    /** It has no more viewers than the region's films, which the boxes could carry several times over. */
    private Event lowLatencyChannel() {
        long atUs = random.nextLong(HEALED_US / 2);
        int region = random.nextInt(regions.size());
        return new Event.Live(
                atUs,
                region,
                random.nextInt(regions.get(region).viewers()) + 1,
                random.nextLong(10_000_000),
                DURATION_US - atUs,
                random.nextLong(3_000_000, 5_000_000),
                Event.NEVER,
                oneOf(500_000, 1_000_000));
    }

    /** Sickness outlasts most crashes, since nothing restarts the server. */
    private Event sickness() {
        long atUs = drawStartUs(random);
        long forUs = random.nextLong(HEALED_US - atUs) + 1;
        Target target = target(random.nextInt(regions.size()));
        Event.Direction direction = oneOf(Event.Direction.values());
        return switch (random.nextInt(5)) {
            case 0 -> new Event.BadLink(atUs, target, forUs, sides(), direction, random.nextInt(3_000_000), 0);
            case 1 -> new Event.BadLink(atUs, target, forUs, sides(), direction, 0, random.nextDouble(0.9));
            case 2 -> new Event.BadLink(atUs, target, forUs, sides(), direction, 0, 1);
            case 3 ->
                new Event.Stutter(atUs, target, forUs, random.nextDouble(0.3, 0.99), random.nextInt(50_000, 2_000_000));
            default ->
                new Event.ThinLine(atUs, origin(), forUs, (long) (125 * StrictMath.pow(20_000, random.nextDouble())));
        };
    }

    private Target origin() {
        return new Target(Role.ORIGIN, Event.ANY, isSick ? random.nextInt(origins) : 0);
    }

    /** Automatic streams have the negative seeds, so that every seed on record still draws the same world. */
    private Scenario.Player player(long seed) {
        if (seed < 0) {
            return Scenario.Player.GATEWAY;
        }
        return homes.nextBoolean() ? Scenario.Player.HLS : Scenario.Player.LIBRARY;
    }

    /** Two in five homes at least can be reached from behind any router, so that no viewer is left without boxes. */
    private Scenario.Routers routers() {
        if (homes.nextInt(3) == 0) {
            return Scenario.Routers.NONE;
        }
        return new Scenario.Routers(
                List.of(homes.nextDouble(0.2), homes.nextDouble(0.2), homes.nextDouble(0.45), homes.nextDouble(0.15)),
                homes.nextBoolean() ? 30_000_000 : 120_000_000,
                homes.nextBoolean() ? Event.NEVER : 2_000_000_000L,
                homes.nextBoolean() ? 0 : homes.nextDouble());
    }

    /** Now and then every scheduler of every region restarts at once. */
    private Stream<Event> badDeploy() {
        long atUs = drawStartUs(homes);
        long forUs = drawLengthUs(homes, atUs);
        return IntStream.range(0, homes.nextInt(4) == 0 ? regions.size() : 0)
                .mapToObj(region ->
                        new Event.Kill(atUs, new Target(Role.SCHEDULER, region, Target.ALL), forUs, Event.Disk.KEPT));
    }

    private Area area(int number) {
        int viewers = random.nextInt(4, 16);
        int schedulers = random.nextInt(1, 5);
        return new Area(
                "r" + number,
                3 * viewers + 6 * schedulers + random.nextInt(20),
                viewers,
                schedulers,
                homes.nextInt(4) == 0 ? homes.nextInt(500, 2_000) : Double.POSITIVE_INFINITY);
    }

    private BoxClass boxClass(String name, double share, double worstRate) {
        boolean sound = share > 0.5;
        return new BoxClass(
                name,
                share,
                random.nextInt(sound ? 12 : 2, 30) * MBPS,
                random.nextInt(1, 4),
                (long) ((double) library.titles()
                        * library.segmentsPerTitle()
                        * library.segmentBytes(0)
                        * random.nextDouble(sound ? 1 : 0, 3)),
                sound ? 100_000 : random.nextDouble(20, 2_000),
                random.nextDouble(0.5, 1.2),
                random.nextDouble(1, 60),
                sound ? 1 : random.nextDouble(0.3, 1),
                random.nextDouble(worstRate),
                random.nextDouble(worstRate),
                random.nextDouble(worstRate),
                random.nextDouble(0.3),
                sound ? 0 : homes.nextDouble(0.3),
                homes.nextDouble(1, 40));
    }

    private Event event() {
        long atUs = drawStartUs(random);
        long forUs = drawLengthUs(random, atUs);
        int region = random.nextInt(regions.size());
        double share = random.nextDouble();
        return switch (random.nextInt(12)) {
            case 0 -> new Event.BoxesOffline(atUs, region, share, forUs / 4, Event.ANY, forUs * 3 / 4, 0.5);
            case 1 -> new Event.BoxesSlow(atUs, region, share, random.nextDouble(0.5), forUs);
            case 2 -> new Event.BoxesPaused(atUs, region, share, forUs);
            case 3, 4 ->
                new Event.Live(
                        atUs,
                        oneOf(region, Event.ANY),
                        random.nextInt(2 * regions.get(region).boxes()),
                        random.nextLong(10_000_000),
                        HEALED_US - atUs,
                        random.nextLong(15_000_000),
                        oneOf(Event.NEVER, 20_000_000L),
                        0);
            case 5 -> new Event.TitleSurge(atUs, region, 2, forUs, random.nextInt(library.titles()) + 1);
            case 6, 7 -> new Event.Kill(atUs, target(region), forUs, oneOf(Event.Disk.values()));
            case 8, 9 -> new Event.Pause(atUs, target(region), forUs);
            default -> new Event.Partition(atUs, target(region), forUs, sides());
        };
    }

    private Target target(int region) {
        Role role = oneOf(Role.SCHEDULER, Role.SCHEDULER, Role.SCHEDULER, Role.ORIGIN, Role.LEDGER, Role.CONTROL);
        return switch (role) {
            case SCHEDULER -> {
                int index = random.nextInt(regions.get(region).schedulers());
                yield new Target(role, region, oneOf(index, index, index, Target.ALL));
            }
            case ORIGIN -> origin();
            case LEDGER, CONTROL ->
                new Target(role, Event.ANY, oneOf(random.nextInt(Scenario.REPLICAS), Target.LEADER, Target.ALL));
        };
    }

    private Set<Side> sides() {
        List<Side> sides = new ArrayList<>(List.of(oneOf(Side.values())));
        Stream.of(Side.values()).filter(_ -> random.nextBoolean()).forEach(sides::add);
        return EnumSet.copyOf(sides);
    }

    @SafeVarargs
    private <T> T oneOf(T... choices) {
        return choices[random.nextInt(choices.length)];
    }
}
