package hearthcast.lab.fleet;

import hearthcast.core.Home;
import hearthcast.core.ledger.Submitter;
import hearthcast.lab.record.Measure;
import hearthcast.lab.rig.DelayLine;
import hearthcast.lab.rig.DriftingEnv;
import hearthcast.lab.world.BoxLife;
import hearthcast.lab.world.HomeWitness;
import hearthcast.lab.world.World;
import hearthcast.protocol.Node;
import hearthcast.protocol.Tuning;
import hearthcast.protocol.auth.Credentials;
import hearthcast.protocol.auth.HomeId;
import hearthcast.protocol.auth.Receipt;
import hearthcast.protocol.auth.Ticket;
import hearthcast.protocol.message.AckDecoder;
import hearthcast.protocol.message.Verdict;
import hearthcast.protocol.transfer.Transport;
import hearthcast.protocol.wire.Inbound;
import hearthcast.transport.media.Dialer;
import hearthcast.transport.media.SegmentStore;
import hearthcast.transport.media.VerifyingTransport;
import hearthcast.transport.net.Loop;
import hearthcast.transport.net.LoopEnv;
import hearthcast.transport.net.OriginDialer;
import hearthcast.transport.net.Rate;
import hearthcast.transport.peer.PeerPath;
import hearthcast.transport.peer.Supply;
import hearthcast.transport.seal.Packet;
import hearthcast.transport.seal.PacketKind;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.function.UnaryOperator;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * One home from power-on to power-off: the product's core, and the world's hold on all that reaches or leaves it. The
 * lane's thread owns it.
 */
final class HomeSession implements Node {
    /** About what a frozen process's socket buffer holds. */
    private static final int FROZEN_DATAGRAMS = 256;

    /** For all homes of a process, which has 20,000 descriptors and must leave each home one for a transfer. */
    private static final Semaphore IDLE_CONNECTIONS = new Semaphore(7_000);

    private final FleetLane lane;
    private final int home;
    private final int region;
    private final HomeWire wire;
    private final Credentials credentials;
    private final LoopEnv loopEnv;
    private final DriftingEnv env;
    private final ReceivingLink downlink;
    private final Rate uplink = new Rate(0);
    private final Home core;
    private final ArrayDeque<Runnable> backlog = new ArrayDeque<>(1);
    private final Set<Long> silenced = new HashSet<>(0);
    private final PeerPath path;
    private @Nullable OriginDialer origins;
    private int originsRebinds;
    private @Nullable MovingUploads moving;
    private long transferInHand;
    private boolean frozen;
    private boolean over;
    private boolean isJoining;

    /** A viewer has no {@code box}. */
    HomeSession(FleetLane lane, HomeWire wire, int home, Home.@Nullable Box box, UnaryOperator<Transport> watch) {
        World world = lane.world();
        this.lane = lane;
        this.home = home;
        region = world.region(home);
        this.wire = wire;
        credentials = lane.fleet().keyring().credentials(world.id(home));
        loopEnv = new LoopEnv(lane.loop(), wire, wire::ownAddresses);
        env = new DriftingEnv(new SteppedEnv(loopEnv, lane.timers(), wire, this::onWake), world.driftPpm(home), wire);
        downlink = new ReceivingLink(lane.timers(), (double) world.downlinkBytesPerS(home) * lane.lineShare());
        path = new PeerPath(new SteppedEnv(loopEnv, lane.timers(), this::sendPacket, this::wakePath));
        Dialer dialer = new Dialer() {
            @Override
            public Call dial(long address, Ticket ticket, int first, int end, Receiver to) {
                return new ShapedCall(HomeSession.this, address, ticket, first, end, to);
            }
        };
        Transport transport =
                watch.apply(new VerifyingTransport(dialer, lane.fleet().verifier()));
        core = new Home(env, credentials, lane.directory(), transport, Tuning.DEFAULT, new Watcher(), box);
        isJoining = box != null;
        lane.log("boxes_switched_on", isJoining ? 1 : 0);
        wire.deliverTo(this::onDatagram);
        loopEnv.start(this);
    }

    /** Lets a box upload from this store. */
    void serveFrom(SegmentStore store) {
        moving = new MovingUploads(
                lane.world().offer(home).slots(), () -> lane.count(Measure.UPLOADS_OVER_SLOTS, region, 1));
        FaultyUploads uploads = new FaultyUploads(this, store);
        path.serve(new Supply(uploads, uploads, uplink, lane.world().shrink()), lane.loop());
    }

    /** Makes the upload that is being opened end without a word to its holder. */
    Runnable silently(Runnable cutOff) {
        long transfer = transferInHand;
        return () -> {
            silenced.add(transfer);
            cutOff.run();
        };
    }

    Dialer peers() {
        return path;
    }

    /** Kept connections do not survive the router's rebinding. */
    OriginDialer origins() {
        if (origins == null || originsRebinds != rebinds()) {
            origins = new OriginDialer(lane.loop(), IDLE_CONNECTIONS);
            originsRebinds = rebinds();
        }
        return origins;
    }

    long sendingTakesUs(int bytes) {
        return bytes * 1_000_000L / Math.max(1, uplink.bytesPerS());
    }

    FleetLane lane() {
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

    ReceivingLink downlink() {
        return downlink;
    }

    boolean isFrozen() {
        return frozen;
    }

    boolean isOver() {
        return over;
    }

    int rebinds() {
        return wire.rebinds();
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

    /** From now on the core hears nothing and nothing is heard of it. */
    void end() {
        over = true;
        wire.deliverTo(null);
        loopEnv.stop();
        run(0);
    }

    /** Runs the task now, or in order once the home is no longer frozen; or never, if it is switched off first. */
    void whenRunning(Runnable task) {
        if (frozen) {
            backlog.add(() -> whenRunning(task));
        } else if (!over) {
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
            deliver(datagram, length, from);
        } else if (backlog.size() < FROZEN_DATAGRAMS) {
            DirectBuffer copy = DelayLine.copy(datagram, length);
            whenRunning(() -> deliver(copy, length, from));
        }
    }

    private void deliver(DirectBuffer datagram, int length, long from) {
        boolean isPacket = PeerPath.isPacket(datagram, length);
        if (isPacket && moving != null && Packet.kindOf(datagram).isFromHolder()) {
            transferInHand = Packet.transferOf(datagram);
            moving.onHolderHeard(transferInHand, Packet.wholeTransferOf(datagram));
        }
        if (isJoining && !isPacket && isAck(datagram, length)) {
            isJoining = false;
            lane.log("boxes_joined", 1);
        }
        (isPacket ? path : core).onDatagram(datagram, length, from);
    }

    private static boolean isAck(DirectBuffer datagram, int length) {
        Inbound inbound = new Inbound();
        return inbound.frame(datagram, length) && inbound.type() == AckDecoder.TEMPLATE_ID;
    }

    private void wakePath() {
        whenRunning(path::onWake);
    }

    private void sendPacket(long to, DirectBuffer packet, int length) {
        if (!frozen && !over && !silenced.contains(Packet.transferOf(packet))) {
            if (moving != null && Packet.kindOf(packet).isData()) {
                moving.onDataSent(Packet.transferOf(packet), Packet.kindOf(packet) == PacketKind.LAST_DATA);
            }
            wire.send(to, packet, length);
        }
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
        public void decided(long tookUs) {
            super.decided(tookUs);
            lane.time("ask", tookUs);
        }

        @Override
        public void receiptSettled(Receipt receipt, Verdict verdict) {
            super.receiptSettled(receipt, verdict);
            lane.log("receipts_settled", 1);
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
