package hearthcast.lab.sim;

import hearthcast.lab.scenario.Event;
import hearthcast.lab.sim.net.Machine;
import hearthcast.lab.sim.net.Network;
import hearthcast.lab.world.BoxLife;
import hearthcast.lab.world.BoxLife.State;
import hearthcast.lab.world.World;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.function.BiFunction;
import java.util.function.Consumer;

/** Adds to a simulation the random faults that a scenario file cannot express. */
final class Mischief {
    private static final int MOST_FAULTS = 12;
    private static final int MOST_HOME_FAULTS = 3;
    private static final int RESTARTS = 4;

    /** The record's number for a fault that is no event of the scenario. */
    static final int NO_EVENT = -1;

    private final Simulation simulation;
    private final Studio studio;
    private final World world;
    private final SplittableRandom random;

    private Mischief(Simulation simulation) {
        this.simulation = simulation;
        studio = simulation.studio();
        world = studio.world;
        random = new SplittableRandom(~world.scenario().seed()).split();
    }

    /** {@code diary} is told of each fault in a line. */
    static void addTo(Simulation simulation, Consumer<String> diary) {
        Mischief mischief = new Mischief(simulation);
        mischief.addEach(mischief.random.nextInt(1, MOST_FAULTS + 1), mischief::add, diary);
        mischief.addEach(mischief.random.nextInt(MOST_HOME_FAULTS + 1), mischief::addInHomes, diary);
    }

    private void addEach(int count, BiFunction<Long, Long, String> fault, Consumer<String> diary) {
        for (int left = count; left > 0; left--) {
            long fromUs = RandomScenario.drawStartUs(random);
            long untilUs = fromUs + RandomScenario.drawLengthUs(random, fromUs);
            String what = fault.apply(fromUs, untilUs);
            diary.accept(String.format(Locale.ROOT, "%.3f to %.3f s: %s", fromUs / 1e6, untilUs / 1e6, what));
        }
    }

    private String addInHomes(long fromUs, long untilUs) {
        return random.nextBoolean() ? rebind(fromUs, untilUs) : restartAgainAndAgain(fromUs, untilUs);
    }

    private String rebind(long fromUs, long untilUs) {
        BitSet homes = some(0, world.homes());
        homes.stream()
                .mapToObj(studio.network::machine)
                .forEach(home -> home.lane().at(random.nextLong(fromUs, untilUs), home::rebind));
        return "the routers of " + homes.cardinality() + " homes rebind";
    }

    /** Each outage is so short that leases and grants from before it are still running after it. */
    private String restartAgainAndAgain(long fromUs, long untilUs) {
        BitSet boxes = some(0, world.boxes());
        boxes.stream()
                .forEach(box -> random.longs(RESTARTS, fromUs, untilUs)
                        .forEach(atUs ->
                                hit(box, State.OFFLINE, atUs, Math.min(untilUs, atUs + random.nextLong(1, 300_000)))));
        return boxes.cardinality() + " boxes restart " + RESTARTS + " times";
    }

    private String add(long fromUs, long untilUs) {
        return switch (random.nextInt(10)) {
            case 0, 1 -> badWeather(fromUs);
            case 2, 3, 4 -> splitShard(fromUs, untilUs);
            case 5 -> hitHomes(0, world.boxes(), State.OFFLINE, fromUs, untilUs);
            case 6 -> hitHomes(world.boxes(), world.homes(), State.OFFLINE, fromUs, untilUs);
            case 7 -> hitHomes(0, world.homes(), State.PAUSED, fromUs, untilUs);
            case 8 -> changeSlots(fromUs, untilUs);
            default -> oldDisks(fromUs, untilUs);
        };
    }

    /** Lasts until the healing, or until other weather replaces it. */
    private String badWeather(long fromUs) {
        Network.Weather weather = new Network.Weather(
                random.nextBoolean() ? 0 : random.nextDouble(0.3), random.nextDouble(0.4), random.nextDouble(0.6), (int)
                        RandomScenario.drawLengthUs(random, RandomScenario.HEALED_US - 20_000_000));
        studio.lanes.at(fromUs, () -> studio.network.setWeather(weather));
        studio.lanes.at(RandomScenario.HEALED_US, () -> studio.network.setWeather(null));
        return weather + " until the healing";
    }

    /**
     * Some homes lose one scheduler, in one direction or both. Those boxes move to its neighbour while it goes on serving
     * the other viewers, so the two compete for the same slots.
     */
    private String splitShard(long fromUs, long untilUs) {
        List<SimServer> schedulers = simulation
                .servers()
                .schedulers(random.nextInt(world.scenario().regions().size()));
        SimServer scheduler = schedulers.get(random.nextInt(schedulers.size()));
        Machine shard = scheduler.machine();
        BitSet homes = some(0, random.nextBoolean() ? world.boxes() : world.homes());
        int direction = random.nextInt(3);
        studio.network.cut(
                (from, to) -> (direction != 0 && from.equals(shard) && homes.get(to.number()))
                        || (direction != 1 && to.equals(shard) && homes.get(from.number())),
                fromUs,
                untilUs);
        return scheduler.name()
                + List.of(" does not hear ", " is not heard by ", " is cut off from ")
                        .get(direction) + homes.cardinality() + " homes";
    }

    private String hitHomes(int first, int end, State state, long fromUs, long untilUs) {
        BitSet homes = some(first, end);
        homes.stream().forEach(home -> hit(home, state, fromUs, untilUs));
        return homes.cardinality() + " of homes " + first + " to " + (end - 1)
                + (state == State.OFFLINE ? " restart" : " pause");
    }

    private String oldDisks(long fromUs, long untilUs) {
        BitSet boxes = some(0, world.boxes());
        long copiedUs = fromUs - random.nextLong(Event.Disk.OLD_BY_US);
        boxes.stream().forEach(box -> {
            hit(box, State.OFFLINE, fromUs, untilUs);
            simulation.household(box).rollBackDisk(copiedUs, (fromUs + untilUs) / 2);
        });
        return boxes.cardinality() + " boxes restart with their disks of " + copiedUs / 1e6 + " s";
    }

    private String changeSlots(long fromUs, long untilUs) {
        BitSet boxes = some(0, world.boxes());
        int slots = random.nextInt(6);
        boxes.stream().forEach(box -> {
            simulation.household(box).lendSlots(fromUs, slots);
            simulation.household(box).lendSlots(untilUs, world.offer(box).slots());
        });
        return boxes.cardinality() + " boxes offer " + slots + " slots";
    }

    private void hit(int home, State state, long fromUs, long untilUs) {
        simulation.household(home).add(new BoxLife.Hit(NO_EVENT, new BoxLife.Span(fromUs, untilUs), state, 1));
    }

    private BitSet some(int first, int end) {
        BitSet homes = new BitSet();
        double share = random.nextDouble();
        for (int home = first; home < end; home++) {
            homes.set(home, random.nextDouble() < share);
        }
        return homes;
    }
}
