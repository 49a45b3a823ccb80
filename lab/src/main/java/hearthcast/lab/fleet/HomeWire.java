package hearthcast.lab.fleet;

import hearthcast.lab.rig.DatagramPaths;
import hearthcast.lab.rig.DelayLine;
import hearthcast.lab.rig.Overlay;
import hearthcast.lab.scenario.Event.Side;
import hearthcast.lab.world.Attachment;
import hearthcast.lab.world.DatagramBudget;
import hearthcast.lab.world.LateLine;
import hearthcast.lab.world.World;
import hearthcast.transport.net.DatagramSocket;
import hearthcast.transport.net.Sender;
import hearthcast.transport.peer.PeerPath;
import java.util.List;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The network as one home meets it: its routers, which act on every packet, and distance, loss and partitions. It
 * outlasts the home's sessions. A packet between two homes is delayed and lost by its sender's wire alone. Jitter
 * acts on a transfer's start, in {@link ShapedCall}, and not on each of its packets.
 */
final class HomeWire implements Sender {
    private final FleetLane lane;
    private final World world;
    private final Overlay overlay;
    private final DatagramPaths paths;
    private final Attachment attachment;
    private final @Nullable LateLine lateLine;
    private final int home;
    private final int region;
    private int rebinds;
    private DatagramSocket.@Nullable Receiver receiver;

    HomeWire(FleetLane lane, int home, int laneNumber, @Nullable LateLine lateLine) {
        this.lateLine = lateLine;
        this.lane = lane;
        this.home = home;
        world = lane.world();
        overlay = lane.fleet().overlay();
        paths = lane.paths();
        attachment = overlay.attach(home, laneNumber);
        region = world.region(home);
    }

    /** Call once time 0 is known. */
    void planRebind(long lastUs) {
        long atUs = world.nextRebindUs(home, lastUs);
        if (atUs != Long.MAX_VALUE) {
            lane.at(atUs, () -> {
                attachment.rebind();
                rebinds++;
                planRebind(atUs);
            });
        }
    }

    /** Nothing receives while the home is off. */
    void deliverTo(DatagramSocket.@Nullable Receiver next) {
        receiver = next;
    }

    int rebinds() {
        return rebinds;
    }

    List<Long> ownAddresses() {
        return attachment.ownAddresses();
    }

    boolean isCutFrom(long server) {
        return lane.fleet().rig().bulletin().isCut(server, home < world.boxes() ? Side.BOXES : Side.VIEWERS);
    }

    @Override
    public void send(long to, DirectBuffer datagram, int length) {
        long from = attachment.send(to, lane.taskUs());
        long lateUs = lateUs();
        if (from == 0 || lateUs == DatagramBudget.DROPPED) {
            return;
        }
        if (paths.isServer(to)) {
            lane.traffic().count(Traffic.Other.TO_SERVERS);
            if (!isCutFrom(to) && !paths.loses()) {
                post(
                        to,
                        paths.isUnwrapped(to)
                                ? DelayLine.copy(datagram, length)
                                : Overlay.wrap(datagram, length, from, to),
                        lateUs + paths.delayUs(region, to));
            }
            return;
        }
        lane.traffic().countBetweenHomes(datagram, length);
        int other = overlay.homeAt(to);
        if (other >= 0 && world.reachable(home, other) && !paths.loses()) {
            long delayUs = lateUs
                    + paths.peerDelayUs(region, world.region(other))
                    + (PeerPath.isPacket(datagram, length) ? 0 : paths.jitterUs());
            lane.tunnel().send(overlay.socketOf(to), datagram, length, from, to, delayUs);
        }
    }

    @Override
    public void sendNear(long to, DirectBuffer datagram, int length) {
        lane.traffic().count(Traffic.Other.OPENING);
        attachment.send(to, lane.taskUs());
    }

    /**
     * A server's datagram for this home has reached its lane.
     *
     * @param socket the real one that sent it
     * @param to 0 if the sender is unwrapped, and so answers wherever it was asked from
     */
    void onFromServer(DirectBuffer datagram, int length, long socket, long from, long to) {
        if (!isCutFrom(socket) && !paths.loses()) {
            lane.traffic().count(Traffic.Other.FROM_SERVERS);
            DirectBuffer copy = DelayLine.copy(datagram, length);
            lane.timers()
                    .after(paths.delayUs(region, socket) - FleetLane.TURN_US, () -> arrive(copy, length, from, to));
        }
    }

    /** A datagram has come as far as the home's line. */
    void arrive(DirectBuffer datagram, int length, long from, long to) {
        long lateUs = lateUs();
        if (lateUs == 0) {
            enter(datagram, length, from, to);
        } else if (lateUs != DatagramBudget.DROPPED) {
            DirectBuffer copy = DelayLine.copy(datagram, length);
            lane.timers().after(lateUs, () -> enter(copy, length, from, to));
        }
    }

    private long lateUs() {
        return lateLine == null ? 0 : lateLine.waitUs(1, lane.taskUs());
    }

    private void enter(DirectBuffer datagram, int length, long from, long to) {
        long nowUs = lane.taskUs();
        if (receiver != null && (to == 0 ? attachment.openTo(from, nowUs) != 0 : attachment.letsIn(from, to, nowUs))) {
            receiver.onDatagram(datagram, length, from);
        }
    }

    /** A timer waits half a turn for its lane. */
    private void post(long socket, DirectBuffer packet, long delayUs) {
        lane.timers().after(delayUs - FleetLane.TURN_US / 2, () -> lane.send(socket, packet, packet.capacity()));
    }
}
