package hearthcast.client;

import hearthcast.BadInput;
import hearthcast.client.WayOut.Exit;
import hearthcast.client.directory.CachedDirectory;
import hearthcast.client.directory.RoutedSocket;
import hearthcast.protocol.Address;
import hearthcast.protocol.Times;
import hearthcast.protocol.message.AskDecoder;
import hearthcast.protocol.message.HelloDecoder;
import hearthcast.protocol.wire.Inbound;
import hearthcast.transport.net.DatagramSocket;
import hearthcast.transport.net.Loop;
import hearthcast.transport.peer.PeerPath;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A home's one socket as its core sees it, which sends by whichever {@link WayOut} works. The loop's thread owns it. */
final class HomeSocket implements DatagramSocket, WayOut.Network {
    private static final Logger LOG = LoggerFactory.getLogger(HomeSocket.class);

    private record Port(DatagramSocket plain, RoutedSocket routed) {}

    private final Loop loop;
    private final CachedDirectory<?> directory;
    private final Supplier<List<Long>> shards;
    private final LongConsumer greeter;
    private final Port usual;
    private final WayOut wayOut = new WayOut(this, ThreadLocalRandom.current().nextInt(1 << 16));
    private final Inbound framed = new Inbound();
    private volatile @Nullable Port other;
    private Receiver receiver = (_, _, _) -> {};

    /** The way in use, but for the moment in which a greeting takes another. */
    private Exit exit = Exit.USUAL;

    private Loop.Timer timer = Loop.Timer.NONE;
    private long wakeUs = Times.NEVER;

    /** {@code greeter} has a greeting for this shard sent through this socket before it returns. */
    HomeSocket(
            Loop loop,
            DatagramSocket socket,
            CachedDirectory<?> directory,
            Supplier<List<Long>> shards,
            LongConsumer greeter) {
        this.loop = loop;
        this.directory = directory;
        this.shards = shards;
        this.greeter = greeter;
        usual = new Port(socket, new RoutedSocket(socket, directory));
    }

    /** A change makes the core learn its router again, and join again. */
    List<Long> ownAddresses() {
        List<Long> own = port().routed.ownAddresses();
        return exit == Exit.IPV6 ? own.stream().filter(Address::isIpv6).toList() : own;
    }

    /** Where to reach a server now. Any other address is left as it is. */
    long route(long to) {
        long ipv6 = exit == Exit.IPV6 ? usual.routed.ipv6(to) : 0;
        return ipv6 != 0 ? ipv6 : usual.routed.route(to);
    }

    /** That address, and after it the server's other one if this host has a use for it. */
    List<Long> routes(long server) {
        long first = route(server);
        long second = first == server ? ipv6Besides(server) : usual.routed.route(server);
        return second == 0 || second == first ? List.of(first) : List.of(first, second);
    }

    void sendToPeer(long to, DirectBuffer datagram, int length) {
        port().plain.send(to, datagram, length);
    }

    @Override
    public void send(long to, DirectBuffer datagram, int length) {
        int type = framed.frame(datagram, length) ? framed.type() : -1;
        if ((type == AskDecoder.TEMPLATE_ID || type == HelloDecoder.TEMPLATE_ID)
                && shards.get().contains(to)) {
            wayOut.onRequest(type == AskDecoder.TEMPLATE_ID, Loop.nowUs());
        }
        port().plain.send(route(to), datagram, length);
    }

    @Override
    public void sendWithin(int hops, long to, DirectBuffer datagram, int length) {
        port().plain.sendWithin(hops, to, datagram, length);
    }

    @Override
    public void receive(Receiver next) {
        receiver = next;
        listen(usual, Exit.USUAL);
    }

    @Override
    public long address() {
        return port().plain.address();
    }

    /** Leaves the usual socket to its owner. */
    @Override
    public void close() {
        closeOtherPort();
    }

    @Override
    public void greet(Exit by, int turn) {
        List<Long> all = shards.get();
        long shard = all.get(Math.floorMod(turn, all.size()));
        if (by == Exit.IPV6 ? ipv6Besides(shard) != 0 : by == Exit.USUAL || other != null) {
            Exit inUse = exit;
            exit = by;
            greeter.accept(shard);
            exit = inUse;
        }
    }

    @Override
    public void renewOtherPort() {
        closeOtherPort();
        try {
            DatagramSocket socket = DatagramSocket.bind(loop, Address.withPort(usual.plain.address(), 0));
            Port port = new Port(socket, new RoutedSocket(socket, directory));
            listen(port, Exit.OTHER_PORT);
            other = port;
        } catch (BadInput noPort) {
            LOG.warn("No scheduler answers, and another port cannot be tried: {}", noPort.getMessage());
        }
    }

    @Override
    public void closeOtherPort() {
        Port port = other;
        if (port != null) {
            other = null;
            port.plain.close();
        }
    }

    @Override
    public void wakeAt(long atUs) {
        if (atUs < wakeUs) {
            wakeUs = atUs;
            timer.cancel();
            timer = loop.at(atUs, () -> {
                wakeUs = Times.NEVER;
                wayOut.onWake(Loop.nowUs());
                follow();
            });
        }
    }

    private Port port() {
        Port port = other;
        return exit == Exit.OTHER_PORT && port != null ? port : usual;
    }

    /** A server's IPv6 address if this host has one too and usually takes IPv4, or 0. */
    private long ipv6Besides(long server) {
        boolean hasChoice = usual.routed.route(server) == server
                && usual.routed.ownAddresses().stream().anyMatch(Address::isIpv6);
        return hasChoice ? usual.routed.ipv6(server) : 0;
    }

    /** What a shard answers by a way that is only being tried would tell the core an address that it does not use. */
    private void listen(Port port, Exit of) {
        port.plain.receive((datagram, length, from) -> {
            long number = port.routed.number(from);
            boolean isInUse = true;
            if (!PeerPath.isPacket(datagram, length) && shards.get().contains(number)) {
                boolean isAside = of == Exit.USUAL && from != port.routed.route(number);
                isInUse = wayOut.onHeard(isAside && Address.isIpv6(from) ? Exit.IPV6 : of, Loop.nowUs());
                follow();
            }
            if (isInUse) {
                receiver.onDatagram(datagram, length, number);
            }
        });
    }

    private void follow() {
        if (exit != wayOut.exit()) {
            exit = wayOut.exit();
            LOG.info(
                    switch (exit) {
                        case USUAL -> "Schedulers answer by the usual way again";
                        case IPV6 -> "Schedulers answer only by IPv6, which is used until IPv4 works again";
                        case OTHER_PORT -> "Schedulers answer only another port, which is used until the first works";
                    });
        }
    }
}
