package hearthcast.harness.fleet;

import hearthcast.core.Home;
import hearthcast.core.Node;
import hearthcast.core.Tuning;
import hearthcast.core.auth.Credentials;
import hearthcast.core.auth.HomeId;
import hearthcast.core.auth.Receipt;
import hearthcast.core.auth.Ticket;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.ledger.Submitter;
import hearthcast.core.transfer.Source;
import hearthcast.core.transfer.Transport;
import hearthcast.harness.rig.DelayLine;
import hearthcast.harness.rig.DriftingEnv;
import hearthcast.harness.world.BoxLife;
import hearthcast.harness.world.HomeWitness;
import hearthcast.harness.world.World;
import hearthcast.media.Dialer;
import hearthcast.media.SegmentStore;
import hearthcast.media.VerifyingTransport;
import hearthcast.net.Exchange;
import hearthcast.net.Loop;
import hearthcast.net.LoopEnv;
import hearthcast.net.Pacer;
import hearthcast.net.Rate;
import hearthcast.net.Uploader;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.UnaryOperator;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * One home from power-on to power-off: the product's core, and the world's hold on all that reaches or leaves it. The
 * lane's thread owns it.
 */
final class Session implements Node {
    /** Coarser than a real box's, to spare the machine. An upload's last piece is still timed exactly. */
    static final int UPLINK_TICK_US = 80_000;

    /** About what a frozen process's socket buffer holds. */
    private static final int FROZEN_DATAGRAMS = 256;

    private final Lane lane;
    private final int home;
    private final int region;
    private final HomeWire wire;
    private final Credentials credentials;
    private final LoopEnv loopEnv;
    private final DriftingEnv env;
    private final Link downlink;
    private final Rate uplink = new Rate(0);
    private final Home core;
    private final ArrayDeque<Runnable> backlog = new ArrayDeque<>(1);
    private @Nullable Uploader uploader;
    private boolean frozen;
    private boolean over;

    /** A viewer has no {@code box}. */
    Session(Lane lane, HomeWire wire, int home, Home.@Nullable Box box, UnaryOperator<Transport> watch) {
        World world = lane.world();
        this.lane = lane;
        this.home = home;
        region = world.region(home);
        this.wire = wire;
        credentials = lane.fleet().keyring().credentials(world.id(home));
        loopEnv = new LoopEnv(lane.loop(), wire, wire::ownAddresses);
        env = new DriftingEnv(loopEnv, world.driftPpm(home), wire);
        downlink = new Link(lane.timers(), (double) world.downlinkBytesPerS(home));
        Dialer dialer = (address, ticket, first, end, to) -> new ShapedCall(this, address, ticket, first, end, to);
        Transport transport =
                watch.apply(new VerifyingTransport(dialer, lane.fleet().verifier()));
        core = new Home(env, credentials, lane.directory(), transport, Tuning.DEFAULT, new Watcher(), box);
        wire.deliverTo(this::onDatagram);
        loopEnv.start(this);
    }

    /** Lets a box upload from this store. */
    void serveFrom(SegmentStore store) {
        Pacer pacer = Pacer.shared(lane.loop(), uplink, UPLINK_TICK_US);
        uploader =
                new Uploader(lane.loop(), this::open, store, pacer, lane.world().shrink());
    }

    Lane lane() {
        return lane;
    }

    int home() {
        return home;
    }

    int region() {
        return region;
    }

    Home core() {
        return core;
    }

    Link downlink() {
        return downlink;
    }

    boolean isFrozen() {
        return frozen;
    }

    boolean isOver() {
        return over;
    }

    boolean isCutFrom(long server) {
        return wire.isCutFrom(server);
    }

    void run(long uplinkBytesPerS) {
        uplink.set(uplinkBytesPerS);
        frozen = false;
        while (!backlog.isEmpty()) {
            backlog.removeFirst().run();
        }
    }

    void freeze() {
        uplink.set(0);
        frozen = true;
    }

    /** From now on the core hears nothing and nothing is heard of it. Uploads under way run out into the void. */
    void end() {
        over = true;
        wire.deliverTo(null);
        loopEnv.stop();
        run(Math.max(1, uplink.bytesPerS()));
    }

    /** Runs the task now, or in order once the home is no longer frozen. */
    void whenThawed(Runnable task) {
        if (frozen) {
            backlog.add(task);
        } else {
            task.run();
        }
    }

    @Override
    public void onWake() {
        whenRunning(core::onWake);
    }

    @Override
    public void onDatagram(DirectBuffer datagram, int length, long from) {
        if (!frozen) {
            core.onDatagram(datagram, length, from);
        } else if (backlog.size() < FROZEN_DATAGRAMS) {
            DirectBuffer copy = DelayLine.copy(datagram, length);
            whenRunning(() -> core.onDatagram(copy, length, from));
        }
    }

    void onExchange(Exchange exchange) {
        World world = lane.world();
        Ticket ticket = exchange.ticket();
        int bytes = world.programme()
                .tracks()
                .get(SegmentKey.track(ticket.segment()))
                .segmentBytes();
        Uploader serving = uploader;
        if (serving != null) {
            whenRunning(() ->
                    serving.accept(new FaultyExchange(exchange, this, world.uploadFault(home, ticket.mint()), bytes)));
        }
    }

    private Source.@Nullable Upload open(Ticket ticket, int first, int end, Runnable cutOff) {
        Source.Upload upload = core.open(ticket, first, end, cutOff);
        return upload == null ? null : (provenBytes, proof) -> whenRunning(() -> upload.end(provenBytes, proof));
    }

    private void whenRunning(Runnable task) {
        whenThawed(() -> {
            if (!over) {
                task.run();
            }
        });
    }

    private void resubmit(Receipt receipt) {
        long batch = env.random().nextLong();
        for (long replica : lane.directory().topology().ledgerGroups().get(HomeId.ledgerGroup(credentials.id()))) {
            new Submitter().send(env, replica, credentials, batch, List.of(receipt));
        }
    }

    private final class Watcher extends HomeWitness {
        Watcher() {
            super(lane.world(), credentials.id(), lane.recorder(), lane.leases());
        }

        @Override
        protected long nowUs() {
            return lane.nowUs();
        }

        @Override
        protected long trueUs(long ownUs) {
            return lane.trueUs(env.realUs(ownUs));
        }

        @Override
        protected boolean isGone(int box) {
            return lane.world().life(box).stateAt(lane.nowUs()) == BoxLife.State.OFFLINE;
        }

        @Override
        protected void replay(Receipt receipt, long afterUs) {
            lane.loop().at(Loop.nowUs() + afterUs, () -> whenRunning(() -> resubmit(receipt)));
        }
    }
}
