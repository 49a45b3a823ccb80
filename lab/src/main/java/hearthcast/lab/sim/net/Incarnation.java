package hearthcast.lab.sim.net;

import hearthcast.lab.world.World;
import hearthcast.protocol.Env;
import hearthcast.protocol.Node;
import hearthcast.protocol.transfer.Source;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * One run of a process, from its start to its crash. Its clock starts at zero, carries on from the machine's, or starts at
 * an arbitrary reading, so that no core can rely on any of these.
 */
public final class Incarnation implements Env, Runnable {
    /** The calendar time of every simulation's time 0: nine in the evening. */
    public static final long WALL_START_S = 1_799_096_400;

    /** Roughly what a socket's buffer holds while its process is paused. */
    private static final int MOST_WAITING_DATAGRAMS = 8_192;

    private static final long LARGEST_CLOCK_ORIGIN_US = 1L << 42;
    private static final long NO_WISH = Long.MAX_VALUE;

    final Machine machine;
    private final Network network;
    private final Lane lane;
    private final SplittableRandom random;
    private final long startedUs;
    private final long clockOriginUs;
    private final double drift;
    private @Nullable Node node;
    private @Nullable Source source;
    private @Nullable List<Runnable> backlog;
    private int pauses;
    private boolean alive = true;
    private boolean waking;
    private long wakeUs = NO_WISH;
    /** The earliest pending wish, on this clock. */
    private long wishedUs = NO_WISH;

    Incarnation(Network network, Machine machine, SplittableRandom random) {
        this.network = network;
        this.machine = machine;
        this.random = random;
        lane = machine.lane;
        startedUs = lane.nowUs();
        drift = machine.driftPpm / 1e6;
        clockOriginUs = switch (random.nextInt(3)) {
            case 0 -> 0;
            case 1 -> (long) ((double) (startedUs - World.EARLIEST_US) * (1 + drift));
            default -> random.nextLong(LARGEST_CLOCK_ORIGIN_US);
        };
    }

    /** Starts the core that was built on this environment. {@code uploads} answers connections, if anything does. */
    public void start(Node core, @Nullable Source uploads) {
        node = core;
        source = uploads;
        wakeUs = lane.nowUs();
        lane.at(wakeUs, this);
    }

    @Override
    public long nowUs() {
        long elapsedUs = lane.nowUs() - startedUs;
        return clockOriginUs + elapsedUs + (long) (elapsedUs * drift);
    }

    /** The first true time at which this clock shows at least {@code ownUs}. */
    public long trueUs(long ownUs) {
        long shownUs = Math.clamp(ownUs, 0, Long.MAX_VALUE / 4) - clockOriginUs;
        if (drift == 0) {
            return startedUs + shownUs;
        }
        long elapsedUs = (long) (shownUs / (1 + drift)) - 2;
        while (elapsedUs + (long) (elapsedUs * drift) < shownUs) {
            elapsedUs++;
        }
        return startedUs + elapsedUs;
    }

    @Override
    public long wallMs() {
        return WALL_START_S * 1_000 + Math.floorDiv(startedUs + nowUs() - clockOriginUs, 1_000);
    }

    @Override
    public void send(long address, DirectBuffer datagram, int length) {
        network.send(machine, address, datagram, length, false);
    }

    @Override
    public void sendNear(long address, DirectBuffer datagram, int length) {
        machine.send(address);
    }

    @Override
    public void sendAside(long address, DirectBuffer datagram, int length) {
        if (!machine.kind.isHome()) {
            network.send(machine, address, datagram, length, true);
        }
    }

    @Override
    public List<Long> ownAddresses() {
        return machine.ownAddresses();
    }

    @Override
    public void wakeAt(long atUs) {
        if (atUs >= wishedUs) {
            return;
        }
        wishedUs = atUs;
        // A wish for the past waits one microsecond, so that a core cannot stop time.
        long wishUs = Math.max(trueUs(atUs), lane.nowUs() + 1);
        if (wishUs < wakeUs) {
            wakeUs = wishUs;
            if (!waking) {
                lane.at(wishUs, this);
            }
        }
    }

    @Override
    public RandomGenerator random() {
        return random;
    }

    /** The alarm. One that an earlier wish overtook finds nothing due. */
    @Override
    public void run() {
        if (wakeUs <= lane.nowUs() && node != null && admits(this)) {
            wakeUs = NO_WISH;
            // Each part of a core makes its own wish, and only the earliest needs a place in the timeline.
            waking = true;
            wishedUs = NO_WISH;
            node.onWake();
            waking = false;
            if (wakeUs != NO_WISH) {
                lane.at(wakeUs, this);
            }
        }
    }

    /** Runs the task on this process: now, when it resumes, or never if it has crashed. */
    public void call(Runnable task) {
        if (admits(task)) {
            task.run();
        }
    }

    public boolean isAlive() {
        return alive;
    }

    public boolean isPaused() {
        return pauses > 0;
    }

    /** Pauses may overlap; each needs its {@link #resume}. */
    public void pause() {
        if (alive && pauses++ == 0) {
            backlog = new ArrayList<>();
            machine.freeze(true);
        }
    }

    public void resume() {
        List<Runnable> waiting = backlog;
        if (alive && --pauses == 0 && waiting != null) {
            backlog = null;
            machine.freeze(false);
            waiting.forEach(Runnable::run);
        }
    }

    /** Ends the process without a word to anyone. */
    public void crash() {
        alive = false;
        backlog = null;
        node = null;
        source = null;
        machine.running = null;
        machine.dropTransfers();
    }

    /** Whether the task may run now. If the process is paused, it is kept and run again on resuming. */
    boolean admits(Runnable task) {
        if (backlog != null) {
            backlog.add(task);
            return false;
        }
        return alive;
    }

    boolean hasRoomForDatagram() {
        return backlog == null || backlog.size() < MOST_WAITING_DATAGRAMS;
    }

    void onDatagram(DirectBuffer datagram, long from) {
        if (node != null) {
            node.onDatagram(datagram, datagram.capacity(), from);
        }
    }

    @Nullable
    Source source() {
        return source;
    }
}
