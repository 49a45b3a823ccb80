package hearthcast.lab.drill;

import hearthcast.client.cluster.ClusterSpec;
import hearthcast.client.cluster.Role;
import hearthcast.client.cluster.Server;
import hearthcast.lab.rig.Bulletin;
import hearthcast.lab.rig.DatagramPaths;
import hearthcast.lab.rig.DelayLine;
import hearthcast.lab.rig.Overlay;
import hearthcast.lab.rig.Rig;
import hearthcast.lab.scenario.Event.Side;
import hearthcast.lab.world.Attachment;
import hearthcast.lab.world.DatagramBudget;
import hearthcast.protocol.Env;
import hearthcast.protocol.Node;
import hearthcast.transport.net.Loop;
import hearthcast.transport.net.Sender;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The network as one core of a scheduler or origin meets it. It shows homes by their {@link Overlay} addresses, and
 * delays, loses and cuts off what goes to other servers; the homes shape their own side. The core's loop owns it.
 */
final class ServerWire implements Sender {
    /** A shorter wait would not survive the timers' rounding. */
    private static final int SHORTEST_WAIT_US = 500;

    /** IPv4 and UDP. */
    private static final int HEADER_BYTES = 28;

    private final Rig rig;
    private final Server me;
    private final Env real;
    private final Overlay overlay;
    private final @Nullable SchedulerMeter meter;
    private final SideEgress egress;
    private final DatagramPaths paths;
    private final DelayLine line;
    private final int region;
    /** This core's socket, as the last home to write to it named it. */
    private long address;

    ServerWire(
            Rig rig,
            Server me,
            Loop loop,
            Env real,
            Overlay overlay,
            @Nullable SchedulerMeter meter,
            SideEgress egress) {
        this.rig = rig;
        this.me = me;
        this.real = real;
        this.overlay = overlay;
        this.meter = meter;
        this.egress = egress;
        ClusterSpec spec = rig.cluster().spec();
        paths = new DatagramPaths(rig.world().scenario().network(), spec);
        line = new DelayLine(loop);
        region = me.role() == Role.SCHEDULER ? spec.regionIndex(me.region()) : DatagramPaths.CENTRAL;
        address = me.address();
    }

    /** What the socket is to call in place of the core. */
    Node around(Node core) {
        return new Node() {
            @Override
            public void onDatagram(DirectBuffer datagram, int length, long socket) {
                if (paths.isServer(socket)) {
                    read(core, datagram, length, socket);
                } else if (length >= Overlay.TRAILER_BYTES) {
                    address = Overlay.to(datagram, length);
                    read(core, datagram, length - Overlay.TRAILER_BYTES, Overlay.from(datagram, length));
                }
            }

            @Override
            public void onWake() {
                core.onWake();
            }
        };
    }

    @Override
    public void send(long to, DirectBuffer datagram, int length) {
        if (!paths.isServer(to)) {
            sendHome(address, to, datagram, length);
            return;
        }
        if (me.role() == Role.ORIGIN) {
            egress.beforeSending(length + HEADER_BYTES);
        }
        long waitUs = waitUs();
        Bulletin bulletin = rig.bulletin();
        boolean cut = bulletin.isCut(me.address(), Side.SERVERS) || bulletin.isCut(to, Side.SERVERS);
        if (waitUs != DatagramBudget.DROPPED && !cut && !paths.loses()) {
            post(to, DelayLine.copy(datagram, length), waitUs + paths.delayUs(region, to));
        }
    }

    @Override
    public void sendAside(long to, DirectBuffer datagram, int length) {
        sendHome(Attachment.aside(address), to, datagram, length);
    }

    private void sendHome(long from, long to, DirectBuffer datagram, int length) {
        egress.beforeSending(length + HEADER_BYTES);
        long waitUs = waitUs();
        long socket = overlay.socketOf(to);
        if (waitUs != DatagramBudget.DROPPED && socket != 0) {
            post(socket, Overlay.wrap(datagram, length, from, to), waitUs);
        }
    }

    private void post(long socket, DirectBuffer packet, long delayUs) {
        if (delayUs < SHORTEST_WAIT_US) {
            real.send(socket, packet, packet.capacity());
        } else {
            line.after(delayUs, () -> real.send(socket, packet, packet.capacity()));
        }
    }

    private void read(Node core, DirectBuffer datagram, int length, long from) {
        long waitUs = waitUs();
        if (waitUs >= SHORTEST_WAIT_US) {
            DirectBuffer copy = DelayLine.copy(datagram, length);
            line.after(waitUs, () -> core.onDatagram(copy, length, from));
        } else if (waitUs != DatagramBudget.DROPPED) {
            core.onDatagram(datagram, length, from);
        }
    }

    private long waitUs() {
        return meter == null ? 0 : meter.waitUs();
    }
}
