package hearthcast.lab.fleet;

import hearthcast.lab.record.LeaseBytes;
import hearthcast.lab.record.Measure;
import hearthcast.lab.world.World;
import hearthcast.protocol.auth.Proof;
import hearthcast.protocol.auth.Ticket;
import hearthcast.transport.media.Dialer;
import hearthcast.transport.media.Manifest;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One transfer's path, seen from its holder, behind the world's bottlenecks.
 *
 * <p>A box's packets meet distance and loss on the {@link HomeWire}. An origin's connection is real, so its round
 * trips are taken here, before dialling; and while the holder is frozen or cut off, everything in either direction
 * waits in order, as it would in TCP's buffers.
 */
final class ShapedCall implements Dialer.Call, Dialer.Receiver {
    private static final int LOST_SYN_US = 1_000_000;
    private static final int BLOCKED_POLL_US = 20_000;

    private final HomeSession session;
    private final FleetLane lane;
    private final long address;
    private final Ticket ticket;
    private final boolean crossesRegions;
    private final boolean crossesIsps;
    private final boolean isCentral;
    private final int rttUs;
    private final int rebindsBefore;
    private final Dialer.Receiver receiver;
    private final ArrayDeque<Runnable> held = new ArrayDeque<>(1);
    private Dialer.@Nullable Call connection;
    private ReceivingLink.@Nullable Stream downlink;
    private ReceivingLink.@Nullable Stream sharedLink;
    private long receivedBytes;
    private boolean closed;

    ShapedCall(HomeSession session, long address, Ticket ticket, int first, int end, Dialer.Receiver receiver) {
        this.session = session;
        this.lane = session.lane();
        this.address = address;
        this.ticket = ticket;
        this.receiver = receiver;
        World world = lane.world();
        rebindsBefore = session.rebinds();
        isCentral = ticket.isCentral();
        crossesRegions = !isCentral && world.region(World.home(ticket.box())) != session.region();
        crossesIsps = !isCentral && world.providers().differ(World.home(ticket.box()), World.home(ticket.holder()));
        rttUs = world.scenario().network().peerRttUs();
        if (!lane.isOpenForTransfers()) {
            return;
        }
        Dialer dialer = isCentral ? session.origins() : session.peers();
        Runnable connect = () -> connect(path -> dialer.dial(address, ticket, first, end, path));
        long jitterUs = lane.paths().jitterUs();
        if (isCentral) {
            long handshakeUs =
                    session.origins().keeps(address) ? 0 : rttUs + (lane.paths().loses() ? LOST_SYN_US : 0);
            lane.timers().after(jitterUs + handshakeUs + rttUs, () -> inTurn(connect));
        } else if (jitterUs > 0) {
            lane.timers().after(jitterUs, () -> inTurn(connect));
        } else {
            connect.run();
        }
    }

    private void connect(Function<Dialer.Receiver, Dialer.Call> dial) {
        if (!isHeard()) {
            return;
        }
        downlink = session.downlink().open(this);
        ReceivingLink shared =
                isCentral ? lane.originLink(address) : crossesRegions ? lane.regionLink(session.region()) : null;
        sharedLink = shared == null ? null : shared.open(downlink);
        connection = dial.apply(sharedLink == null ? downlink : sharedLink);
    }

    @Override
    public void onBytes(ByteBuffer body) {
        receivedBytes += body.remaining();
        if (mustWait()) {
            ByteBuffer copy = ByteBuffer.allocate(body.remaining()).put(body).flip();
            deliver(() -> receiver.onBytes(copy));
        } else if (isHeard()) {
            receiver.onBytes(body);
        }
    }

    @Override
    public void onTurnedAway(boolean missing) {
        deliver(() -> receiver.onTurnedAway(missing));
        endIfOrphaned();
    }

    @Override
    public void onBroken() {
        deliver(receiver::onBroken);
        endIfOrphaned();
    }

    @Override
    public void close(Proof proof) {
        if (closed) {
            return;
        }
        closed = true;
        if (!isCentral && (receivedBytes > 0 || proof.bytes() > 0)) {
            lane.carried(ticket, LeaseBytes.RECEIVED, Math.max(0, receivedBytes - Manifest.BYTES));
            lane.carried(ticket, LeaseBytes.PROVEN, proof.bytes());
        }
        if (!isCentral && receivedBytes > Manifest.BYTES) {
            lane.count(Measure.PEER_BYTES, session.region(), receivedBytes - Manifest.BYTES);
            if (crossesIsps) {
                lane.count(Measure.CROSS_ISP_BYTES, session.region(), receivedBytes - Manifest.BYTES);
            }
        }
        if (crossesRegions && receivedBytes > Manifest.BYTES) {
            lane.count(Measure.CROSS_REGION_BYTES, session.region(), receivedBytes - Manifest.BYTES);
        }
        Dialer.Call open = connection;
        if (open != null) {
            Runnable close = () -> inTurn(() -> {
                open.close(proof);
                closeStreams();
            });
            if (isCentral) {
                lane.timers().after(rttUs / 2, close);
            } else {
                close.run();
            }
        }
    }

    private void closeStreams() {
        if (downlink != null) {
            downlink.close();
        }
        if (sharedLink != null) {
            sharedLink.close();
        }
    }

    /** A holder that went offline closes nothing, so its connections last until their sources give up. */
    private void endIfOrphaned() {
        if (session.isOver()) {
            close(Proof.NONE);
        }
    }

    private void deliver(Runnable event) {
        inTurn(() -> {
            if (isHeard()) {
                event.run();
            }
        });
    }

    private void inTurn(Runnable event) {
        if (!mustWait()) {
            event.run();
            return;
        }
        if (held.isEmpty()) {
            lane.timers().after(BLOCKED_POLL_US, this::poll);
        }
        held.add(event);
    }

    private void poll() {
        while (!held.isEmpty() && !isBlocked()) {
            held.removeFirst().run();
        }
        if (!held.isEmpty()) {
            lane.timers().after(BLOCKED_POLL_US, this::poll);
        }
    }

    /** A connection does not survive its router's rebinding. */
    private boolean isHeard() {
        return !closed && !session.isOver() && (!isCentral || session.rebinds() == rebindsBefore);
    }

    private boolean mustWait() {
        return !held.isEmpty() || isBlocked();
    }

    private boolean isBlocked() {
        return session.isFrozen() || session.isCutFrom(address);
    }
}
