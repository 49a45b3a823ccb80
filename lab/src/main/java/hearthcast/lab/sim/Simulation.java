package hearthcast.lab.sim;

import hearthcast.core.catalog.Catalog;
import hearthcast.core.catalog.Region;
import hearthcast.core.ledger.MemoryReceiptStore;
import hearthcast.lab.scenario.Event;
import hearthcast.lab.scenario.Scenario;
import hearthcast.lab.sim.net.Incarnation;
import hearthcast.lab.sim.net.Lanes;
import hearthcast.lab.sim.net.Machine;
import hearthcast.lab.world.CounterSums;
import hearthcast.lab.world.HomeWitness;
import hearthcast.lab.world.ScenarioFacts;
import hearthcast.lab.world.TokenCache;
import hearthcast.lab.world.WarmCaches;
import hearthcast.lab.world.World;
import hearthcast.protocol.auth.Receipt;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;

/** One run of a scenario: boot, viewing with its events, healing, the drain of receipts, and the ledger's balances. */
final class Simulation {
    private static final long SECOND_US = 1_000_000;

    private final World world;
    private final Scenario scenario;
    private final Studio studio;
    private final SimServers servers;
    private final List<SimHome> households = new ArrayList<>();
    private boolean drained;

    /** Builds every home. The caller closes the lanes. */
    Simulation(World world, Policy policy, LaneLayout layout, Lanes lanes) {
        this.world = world;
        scenario = world.scenario();
        studio = new Studio(world, policy, layout, lanes, this::has);
        servers = new SimServers(studio);
        List<BoxDisk> disks = disks(policy);
        for (int home = 0; home < world.homes(); home++) {
            households.add(new SimHome(
                    studio,
                    studio.desks.get(layout.laneOfHome(home)),
                    servers,
                    home,
                    home < world.boxes() ? disks.get(home) : null));
        }
    }

    /** Runs to the end. {@code eachSecond} is told the time once in each simulated second, with the record up to date. */
    void run(LongConsumer eachSecond) {
        studio.recorder().clock("sim", 0);
        ScenarioFacts.recordEvents(scenario, studio.recorder());
        servers.start();
        households.forEach(SimHome::start);
        for (int number = 0; number < scenario.events().size(); number++) {
            if (scenario.events().get(number) instanceof Event.OnServers fault
                    && fault.atUs() < scenario.durationUs()) {
                int event = number;
                studio.lanes.at(fault.atUs(), () -> apply(event, fault));
            }
        }
        long lastEndUs = scenario.lastDeadlineUs();
        while (studio.lanes.nowUs() <= lastEndUs + 1) {
            runSecond(eachSecond);
        }
        drain(eachSecond);
        studio.desks.forEach(desk -> desk.leases.close());
        households.forEach(
                home -> HomeWitness.recordKept(studio.recorder(), home.unsettledReceipts(), studio.lanes.nowUs()));
        servers.accounts()
                .forEach(balance -> studio.recorder().ledger(balance.box(), balance.receipts(), balance.bytes()));
    }

    /** The counters of every core that has run so far. */
    CounterSums counters() {
        CounterSums sums = new CounterSums();
        studio.desks.forEach(desk -> sums.add(desk.retired));
        households.forEach(household -> household.addCounters(sums));
        servers.all().forEach(server -> server.addCounters(sums));
        return sums;
    }

    /** Whether every receipt that a box held when viewing ended has been answered. */
    boolean isDrained() {
        return drained;
    }

    Studio studio() {
        return studio;
    }

    SimServers servers() {
        return servers;
    }

    SimHome household(int home) {
        return households.get(home);
    }

    private List<BoxDisk> disks(Policy policy) {
        Catalog onDemand = world.programme().onDemand();
        List<BoxDisk> disks = IntStream.range(0, world.boxes())
                .parallel()
                .mapToObj(box -> new BoxDisk(
                        new TokenCache(onDemand, world.offer(box).cacheBytes()),
                        world.history(box, SimHome.firstStartUs(box), Incarnation.WALL_START_S),
                        new MemoryReceiptStore()))
                .toList();
        IntStream.range(0, scenario.regions().size()).parallel().forEach(region -> {
            Region shards = servers.topology().regions().get(region);
            WarmCaches.deal(
                    world,
                    region,
                    shards,
                    policy.takesSlivers(),
                    policy.startsFromPrediction(),
                    (box, shelves) -> disks.get(box).cache().warm(shelves));
        });
        return disks;
    }

    private boolean has(Machine source, long segment, int first, int end) {
        return source.kind() == Machine.Kind.ORIGIN
                ? servers.originHas(segment, source.lane().nowUs())
                : households.get(source.number()).has(segment, first, end);
    }

    private void apply(int event, Event.OnServers fault) {
        long untilUs = Math.min(fault.atUs() + fault.forUs(), scenario.durationUs());
        for (SimServer server : servers.hitBy(fault.target())) {
            studio.recorder().fault(event, server.name(), fault.atUs(), untilUs);
            switch (fault) {
                case Event.Kill _ -> server.kill(untilUs);
                case Event.Pause _ -> server.pause(untilUs);
                case Event.Stutter _ ->
                    fault.spells(untilUs)
                            .forEach(spell -> studio.lanes.at(spell.fromUs(), () -> server.pause(spell.untilUs())));
                case Event.Partition partition ->
                    studio.network.cut(between(server, partition.from(), Event.Direction.BOTH), fault.atUs(), untilUs);
                case Event.BadLink link ->
                    studio.network.spoil(
                            between(server, link.from(), link.direction()), link.delayUs(), link.loss(), untilUs);
                case Event.ThinLine line -> studio.network.narrow(server.machine(), line.bytesPerS(), untilUs);
            }
        }
    }

    private static BiPredicate<Machine, Machine> between(
            SimServer server, Set<Event.Side> sides, Event.Direction direction) {
        List<Machine> inside = server.machines();
        return (from, to) -> inside.contains(from)
                ? direction != Event.Direction.IN && !inside.contains(to) && sides.contains(side(to))
                : direction != Event.Direction.OUT && inside.contains(to) && sides.contains(side(from));
    }

    private static Event.Side side(Machine machine) {
        return switch (machine.kind()) {
            case BOX -> Event.Side.BOXES;
            case VIEWER -> Event.Side.VIEWERS;
            case ORIGIN, SERVER -> Event.Side.SERVERS;
        };
    }

    /** Waits for the receipts that boxes hold now. Copies go on making new ones, which need not be waited for. */
    private void drain(LongConsumer eachSecond) {
        record Debt(SimHome box, List<Receipt> receipts) {
            boolean isOpen() {
                return !Collections.disjoint(receipts, box.unsettledReceipts());
            }
        }
        List<Debt> debts = households.subList(0, world.boxes()).parallelStream()
                .map(box -> new Debt(box, List.copyOf(box.unsettledReceipts())))
                .toList();
        while (!drained && studio.lanes.nowUs() < scenario.durationUs() + Scenario.DRAIN_US) {
            runSecond(eachSecond);
            drained = debts.parallelStream().noneMatch(Debt::isOpen);
        }
    }

    private void runSecond(LongConsumer eachSecond) {
        studio.lanes.runUntil(studio.lanes.nowUs() + SECOND_US);
        eachSecond.accept(studio.lanes.nowUs());
    }
}
