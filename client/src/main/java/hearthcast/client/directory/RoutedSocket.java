package hearthcast.client.directory;

import hearthcast.client.cluster.ServerLayout;
import hearthcast.protocol.Address;
import hearthcast.protocol.Batch;
import hearthcast.transport.net.Addresses;
import hearthcast.transport.net.DatagramSocket;
import hearthcast.transport.net.OwnAddresses;
import hearthcast.transport.net.ServiceTimes;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;

/**
 * Lets a core know each server by its one number in the {@link ServerLayout}, whichever family reaches it. IPv4 is used
 * where both ends have it, since that is the address that a shard must observe. The loop's thread owns it.
 */
public final class RoutedSocket implements DatagramSocket {
    private final DatagramSocket socket;
    private final CachedDirectory<?> directory;
    private final OwnAddresses own;
    private final Long2LongHashMap ipv6ByNumber = new Long2LongHashMap(0);
    private final Long2LongHashMap numberByIpv6 = new Long2LongHashMap(0);
    private final LongHashSet withoutIpv4 = new LongHashSet();
    private @Nullable ServerLayout followed;

    public RoutedSocket(DatagramSocket socket, CachedDirectory<?> directory) {
        this.socket = socket;
        this.directory = directory;
        own = new OwnAddresses(socket.address(), this::ipv4Server);
    }

    public List<Long> ownAddresses() {
        return own.get();
    }

    /** Where to reach a server from this host. Any other address is left as it is. */
    public long route(long to) {
        follow();
        long ipv6 = ipv6ByNumber.get(to);
        boolean useIpv6 = ipv6 != 0
                && (withoutIpv4.contains(to) || ownAddresses().stream().allMatch(Address::isIpv6));
        return useIpv6 ? ipv6 : to;
    }

    /** A server's IPv6 address, or 0 if it has none. */
    public long ipv6(long server) {
        follow();
        return ipv6ByNumber.get(server);
    }

    @Override
    public void receive(Receiver receiver) {
        socket.receive((datagram, length, from) -> receiver.onDatagram(datagram, length, number(from)));
    }

    @Override
    public void send(long to, DirectBuffer datagram, int length) {
        socket.send(route(to), datagram, length);
    }

    @Override
    public void sendWithin(int hops, long to, DirectBuffer datagram, int length) {
        socket.sendWithin(hops, to, datagram, length);
    }

    @Override
    public void sendAside(long to, DirectBuffer datagram, int length) {
        socket.sendAside(to, datagram, length);
    }

    @Override
    public long address() {
        return socket.address();
    }

    @Override
    public void announce(Consumer<Batch> expectant) {
        socket.announce(expectant);
    }

    @Override
    public void dedicate(int readEveryUs, ServiceTimes times) {
        socket.dedicate(readEveryUs, times);
    }

    @Override
    public void close() {
        socket.close();
    }

    /** The server at this address. Any other address is left as it is. */
    public long number(long from) {
        if (!Address.isIpv6(from)) {
            return from;
        }
        follow();
        return numberByIpv6.getOrDefault(from, from);
    }

    private long ipv4Server() {
        follow();
        return directory.topology().regions().stream()
                .flatMap(region -> region.shards().stream())
                .filter(shard -> !withoutIpv4.contains(shard))
                .findFirst()
                .orElse(Addresses.ANY);
    }

    @SuppressWarnings("ReferenceEquality") // Runs for each datagram, and a new directory has a new layout.
    private void follow() {
        ServerLayout layout = directory.listing().layout();
        if (layout == followed) {
            return;
        }
        followed = layout;
        ipv6ByNumber.clear();
        numberByIpv6.clear();
        withoutIpv4.clear();
        for (long number : layout.ipv6().keySet()) {
            List<InetSocketAddress> addresses = layout.addresses(number);
            long ipv6 = Addresses.of(addresses.getLast());
            ipv6ByNumber.put(number, ipv6);
            numberByIpv6.put(ipv6, number);
            if (addresses.size() == 1) {
                withoutIpv4.add(number);
            }
        }
    }
}
