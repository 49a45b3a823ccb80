package hearthcast.transport.peer;

import hearthcast.protocol.auth.Ticket;
import hearthcast.transport.media.Dialer;
import hearthcast.transport.net.DatagramSocket;
import hearthcast.transport.net.Loop;
import hearthcast.transport.net.LoopEnv;
import hearthcast.transport.net.OriginDialer;
import hearthcast.transport.net.Sender;
import java.util.List;
import java.util.function.LongFunction;

/** Runs a home's transfers on a loop: with other homes through its one socket, and from origins over TCP. */
public final class HomeTransport implements Dialer {
    private final Loop loop;
    private final PeerPath peers;
    private final OriginDialer origins;
    private final LongFunction<List<Long>> routes;

    /** Call on the loop, as all else. */
    public HomeTransport(Loop loop, Sender socket) {
        this(loop, socket, List::of);
    }

    /** @param routes gives the one or two addresses at which this host may reach an origin, the better first */
    public HomeTransport(Loop loop, Sender socket, LongFunction<List<Long>> routes) {
        this.routes = routes;
        LoopEnv env = new LoopEnv(loop, socket);
        this.loop = loop;
        peers = new PeerPath(env);
        origins = new OriginDialer(loop);
        FirstUse.getOverWith(origins);
        env.start(peers);
    }

    /** What the socket should deliver to. It passes on all datagrams but the transport's own. */
    public DatagramSocket.Receiver before(DatagramSocket.Receiver core) {
        return (datagram, length, from) -> {
            if (PeerPath.isPacket(datagram, length)) {
                peers.onDatagram(datagram, length, from);
            } else {
                core.onDatagram(datagram, length, from);
            }
        };
    }

    /** Lets the home upload. */
    public void serve(Supply supply) {
        peers.serve(supply, loop);
    }

    @Override
    public Call dial(long address, Ticket ticket, int first, int end, Receiver receiver) {
        return ticket.isCentral()
                ? origins.dial(routes.apply(address), ticket, first, end, receiver)
                : peers.dial(address, ticket, first, end, receiver);
    }
}
