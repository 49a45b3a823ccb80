package hearthcast.harness.sim.net;

import hearthcast.harness.scenario.Scenario;
import hearthcast.harness.sim.net.Machine.Kind;
import hearthcast.harness.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BiPredicate;
import java.util.function.IntFunction;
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

    private final World world;
    private final Scenario.Network spec;
    final Lanes lanes;
    private final List<Machine> machines = new ArrayList<>();
    private final List<BiPredicate<Machine, Machine>> cuts = new ArrayList<>();
    private @Nullable Weather weather;

    public Network(World world, Lanes lanes, IntFunction<Lane> laneOfHome) {
        this.world = world;
        this.lanes = lanes;
        spec = world.scenario().network();
        for (int home = 0; home < world.homes(); home++) {
            Kind kind = home < world.boxes() ? Kind.BOX : Kind.VIEWER;
            machines.add(new Machine(
                    laneOfHome.apply(home),
                    home,
                    kind,
                    world.region(home),
                    world.driftPpm(home),
                    world.downlinkBytesPerS()));
        }
    }

    public Machine machine(int number) {
        return machines.get(number);
    }

    public Machine addServer(Lane lane, Kind kind, int region) {
        int number = machines.size();
        machines.add(new Machine(lane, number, kind, region, world.driftPpm(world.homes() - 1L - number), 0));
        return machines.getLast();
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

    @Nullable
    Machine machineAt(long address) {
        int number = Machine.numberAt(address);
        return number >= 0 && number < machines.size() ? machines.get(number) : null;
    }

    boolean drawLoss(Lane lane) {
        return lane.random.nextDouble() < spec.loss();
    }

    void send(Machine from, long address, DirectBuffer datagram, int length) {
        Lane lane = from.lane;
        SplittableRandom random = lane.random;
        lane.datagrams++;
        Machine to = machineAt(address);
        if (to == null || !passes(from, to) || drawLoss(lane)) {
            return;
        }
        byte[] bytes = new byte[length];
        datagram.getBytes(0, bytes);
        Datagram travelling = new Datagram(from.address(), to, bytes);
        int delayUs = roundTripUs(from, to) / 2;
        if (weather == null) {
            lane.post(to.lane, delayUs, travelling);
        } else if (random.nextDouble() >= weather.loss) {
            do {
                boolean held = random.nextDouble() < weather.delayShare;
                lane.post(to.lane, delayUs + (held ? random.nextLong(weather.longestDelayUs + 1L) : 0), travelling);
            } while (random.nextDouble() < weather.duplicateShare);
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

    private static final class Datagram implements Runnable {
        private final long from;
        private final Machine to;
        private final byte[] bytes;

        Datagram(long from, Machine to, byte[] bytes) {
            this.from = from;
            this.to = to;
            this.bytes = bytes;
        }

        @Override
        public void run() {
            Incarnation process = to.running;
            if (process != null && process.hasRoomForDatagram() && process.admits(this)) {
                to.lane.arriving.wrap(bytes);
                process.onDatagram(to.lane.arriving, from);
            }
        }
    }
}
