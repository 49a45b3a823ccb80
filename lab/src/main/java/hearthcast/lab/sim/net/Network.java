package hearthcast.lab.sim.net;

import hearthcast.lab.record.Measure;
import hearthcast.lab.scenario.Scenario;
import hearthcast.lab.sim.net.Machine.Kind;
import hearthcast.lab.world.Attachment;
import hearthcast.lab.world.DatagramBudget;
import hearthcast.lab.world.Goodput;
import hearthcast.lab.world.LateLine;
import hearthcast.lab.world.World;
import hearthcast.protocol.wire.ServerLink;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BiPredicate;
import java.util.function.IntFunction;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** The machines, the distances between them, and datagrams. A home's machine has the home's number. Cuts and
 * weather change only between windows. */
public final class Network {
    /**
     * What happens to datagrams beyond the scenario's own loss.
     *
     * @param delayShare this share is held for up to {@code longestDelayUs}, so that others pass them
     */
    public record Weather(double loss, double duplicateShare, double delayShare, int longestDelayUs) {}

    private record BadLink(BiPredicate<Machine, Machine> pairs, int delayUs, double loss) {}

    /** Linux's least wait to repeat a segment of an open connection. It doubles each time. */
    static final int TCP_REPEAT_US = 200_000;

    /** A message between servers that has been lost this often takes minutes. */
    private static final int MOST_TCP_REPEATS = 9;

    private final World world;
    private final Scenario.Network spec;
    final Lanes lanes;
    private final List<Machine> machines = new ArrayList<>();
    private final List<BiPredicate<Machine, Machine>> cuts = new ArrayList<>();
    private final List<BadLink> badLinks = new ArrayList<>();
    private @Nullable Weather weather;
    private boolean isChargingServers;

    public Network(World world, Lanes lanes, IntFunction<Lane> laneOfHome) {
        this.world = world;
        this.lanes = lanes;
        spec = world.scenario().network();
        for (int home = 0; home < world.homes(); home++) {
            Kind kind = home < world.boxes() ? Kind.BOX : Kind.VIEWER;
            Machine machine = new Machine(
                    laneOfHome.apply(home),
                    home,
                    kind,
                    world.region(home),
                    world.driftPpm(home),
                    (double) world.downlinkBytesPerS(home),
                    Goodput.ofLine(spec),
                    world.attach(home, home));
            machine.slots = kind == Kind.BOX ? world.offer(home).slots() : 0;
            machines.add(machine);
            planRebind(machine, 0);
        }
        for (List<Machine> together : machines.stream()
                .collect(Collectors.groupingBy(machine -> machine.lane.number()))
                .values()) {
            LateLine.of(world, together.stream().mapToInt(Machine::number).toArray())
                    .forEach((home, line) -> machines.get(home).lateLine = line);
        }
    }

    public Machine machine(int number) {
        return machines.get(number);
    }

    public Machine addServer(Lane lane, Kind kind, int region) {
        int number = machines.size();
        machines.add(new Machine(
                lane,
                number,
                kind,
                region,
                world.driftPpm(world.homes() - 1L - number),
                0,
                1,
                Attachment.ofServer(number)));
        if (kind == Kind.ORIGIN) {
            Scenario.OriginLink link = world.scenario().originLink();
            machines.getLast().budget = new DatagramBudget(link.packetsPerS(), link.queueUs());
        }
        return machines.getLast();
    }

    /** A shard with a budget of datagrams of its own. */
    public Machine addShard(Lane lane, int region) {
        Machine shard = addServer(lane, Kind.SERVER, region);
        shard.budget = new DatagramBudget(world.scenario().regions().get(region));
        return shard;
    }

    /** A shard that shares another's budget. */
    public Machine addShardBeside(Machine sibling) {
        Machine shard = addServer(sibling.lane, Kind.SERVER, sibling.region);
        shard.budget = sibling.budget;
        return shard;
    }

    /** Gives an idle machine a new process. */
    public Incarnation boot(Machine machine) {
        Incarnation process = new Incarnation(this, machine, machine.lane.random.split());
        machine.running = process;
        return process;
    }

    /** For a time, silently loses whatever goes from the first machine to the second of each pair that matches. */
    public void cut(BiPredicate<Machine, Machine> pairs, long fromUs, long untilUs) {
        lanes.at(fromUs, () -> {
            cuts.add(pairs);
            lanes.at(untilUs, () -> cuts.remove(pairs));
        });
    }

    /** From now, whatever goes from the first machine to the second of each pair that matches is late, and may be lost. */
    public void spoil(BiPredicate<Machine, Machine> pairs, int delayUs, double loss, long untilUs) {
        if (loss == 1) {
            cut(pairs, lanes.nowUs(), untilUs);
            return;
        }
        BadLink link = new BadLink(pairs, delayUs, loss);
        badLinks.add(link);
        lanes.at(untilUs, () -> badLinks.remove(link));
    }

    /** From now, an origin's transfers share a line of this rate. */
    public void narrow(Machine origin, long bytesPerS, long untilUs) {
        origin.thinLines.add(bytesPerS);
        lanes.at(untilUs, () -> origin.thinLines.remove(Long.valueOf(bytesPerS)));
    }

    /** How much longer than usual a message on an open connection takes, with its repeats. */
    public long drawLateUs(Machine from, Machine to, RandomGenerator random) {
        long lateUs = addedDelayUs(from, to);
        for (int lost = 0; lost < MOST_TCP_REPEATS && drawAddedLoss(from, to, random); lost++) {
            lateUs += (long) TCP_REPEAT_US << lost;
        }
        return lateUs;
    }

    /** Records servers' datagrams to homes as egress, with their headers. */
    public void chargeServers() {
        isChargingServers = true;
    }

    public void setWeather(@Nullable Weather conditions) {
        weather = conditions;
    }

    /** Whether packets get through both ways now. */
    public boolean connects(Machine one, Machine other) {
        return passes(one, other) && (cuts.isEmpty() || passes(other, one));
    }

    int roundTripUs(Machine one, Machine other) {
        boolean peers = one.kind != Kind.SERVER && other.kind != Kind.SERVER;
        boolean far =
                one.region != other.region && one.region != Machine.NO_REGION && other.region != Machine.NO_REGION;
        return (peers ? spec.peerRttUs() : spec.schedulerRttUs()) + (far ? spec.crossRegionRttUs() : 0);
    }

    int addedDelayUs(Machine from, Machine to) {
        int delayUs = 0;
        for (int at = 0; at < badLinks.size(); at++) {
            delayUs += badLinks.get(at).pairs.test(from, to) ? badLinks.get(at).delayUs : 0;
        }
        return delayUs;
    }

    double addedLoss(Machine from, Machine to) {
        double passing = 1;
        for (int at = 0; at < badLinks.size(); at++) {
            passing *= badLinks.get(at).pairs.test(from, to) ? 1 - badLinks.get(at).loss : 1;
        }
        return 1 - passing;
    }

    /** Draws nothing on a sound link. */
    boolean drawAddedLoss(Machine from, Machine to, RandomGenerator random) {
        double loss = addedLoss(from, to);
        return loss > 0 && random.nextDouble() < loss;
    }

    @Nullable
    Machine machineAt(long address) {
        long number = Attachment.numberAt(address);
        return number >= 0 && number < machines.size() ? machines.get((int) number) : null;
    }

    boolean drawLoss(Lane lane) {
        return lane.random.nextDouble() < spec.loss();
    }

    long drawJitterUs(Lane lane) {
        return spec.drawJitterUs(lane.random);
    }

    void send(Machine from, long address, DirectBuffer datagram, int length, boolean aside) {
        Lane lane = from.lane;
        SplittableRandom random = lane.random;
        lane.datagrams++;
        Machine to = machineAt(address);
        long waitUs = takeTurn(from);
        if (isChargingServers && !from.kind.isHome() && (to == null || to.kind.isHome()) && lane.nowUs() >= 0) {
            lane.recorder().egress(lane.nowUs(), length + ServerLink.HEADER_BYTES);
        }
        long source = from.send(address);
        if (waitUs == DatagramBudget.DROPPED
                || source == 0
                || to == null
                || !passes(from, to)
                || drawLoss(lane)
                || drawAddedLoss(from, to, random)) {
            return;
        }
        byte[] bytes = new byte[length];
        datagram.getBytes(0, bytes);
        Datagram travelling = new Datagram(aside ? Attachment.aside(source) : source, address, to, bytes);
        long delayUs = waitUs + roundTripUs(from, to) / 2 + addedDelayUs(from, to);
        if (weather == null) {
            lane.post(to.lane, delayUs + drawJitterUs(lane), travelling);
        } else if (random.nextDouble() >= weather.loss) {
            do {
                boolean held = random.nextDouble() < weather.delayShare;
                lane.post(
                        to.lane,
                        delayUs + drawJitterUs(lane) + (held ? random.nextLong(weather.longestDelayUs + 1L) : 0),
                        travelling);
            } while (random.nextDouble() < weather.duplicateShare);
        }
    }

    /** How long a datagram waits to be read or sent here, or {@link DatagramBudget#DROPPED}. */
    private static long takeTurn(Machine machine) {
        if (machine.budget == null) {
            return machine.lateUs(1);
        }
        long nowUs = machine.lane.nowUs();
        long waitUs = machine.budget.waitUs(nowUs);
        if (nowUs >= 0 && machine.kind != Kind.ORIGIN) {
            boolean dropped = waitUs == DatagramBudget.DROPPED;
            machine.lane
                    .recorder()
                    .count(
                            dropped ? Measure.SCHEDULER_DATAGRAMS_DROPPED : Measure.SCHEDULER_DATAGRAMS,
                            machine.region,
                            nowUs,
                            1);
        }
        return waitUs;
    }

    private void planRebind(Machine home, long lastUs) {
        long atUs = world.nextRebindUs(home.number, lastUs);
        if (atUs != Long.MAX_VALUE) {
            home.lane.at(atUs, () -> {
                home.rebind();
                planRebind(home, atUs);
            });
        }
    }

    private boolean passes(Machine from, Machine to) {
        for (int cut = 0; cut < cuts.size(); cut++) {
            if (cuts.get(cut).test(from, to)) {
                return false;
            }
        }
        return spec.unreachableShare() == 0
                || !from.kind.isHome()
                || !to.kind.isHome()
                || world.reachable(from.number, to.number);
    }

    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    private record Datagram(long from, long address, Machine to, byte[] bytes) implements Runnable {
        /** It arrives. */
        @Override
        public void run() {
            Incarnation process = to.running;
            if (process != null && process.hasRoomForDatagram() && to.letsIn(from, address)) {
                if (process.isPaused()) {
                    process.call(() -> queue(process));
                } else {
                    queue(process);
                }
            }
        }

        private void queue(Incarnation process) {
            long waitUs = takeTurn(to);
            if (waitUs == 0) {
                read(process);
            } else if (waitUs != DatagramBudget.DROPPED) {
                to.lane.after(waitUs, () -> process.call(() -> read(process)));
            }
        }

        private void read(Incarnation process) {
            to.lane.arriving.wrap(bytes);
            process.onDatagram(to.lane.arriving, from);
        }
    }
}
