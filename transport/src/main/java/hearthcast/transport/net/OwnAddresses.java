package hearthcast.transport.net;

import hearthcast.protocol.Address;
import java.io.IOException;
import java.net.Inet4Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.net.SocketException;
import java.nio.channels.DatagramChannel;
import java.nio.channels.UnsupportedAddressTypeException;
import java.util.List;
import java.util.Optional;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * The addresses that a socket's datagrams leave from: one IPv4 and one global IPv6, where the host has them. A host may
 * have several of each, and a firewall opens only for the one that was used, so the kernel's routes choose. One thread
 * owns an instance.
 */
public final class OwnAddresses implements Supplier<List<Long>> {
    /** How long a change may go unseen. */
    public static final long FRESH_US = 10_000_000;

    /** A host that has none is waiting for its network, and cannot tell by which family to send until it has one. */
    private static final long NONE_FRESH_US = 200_000;

    /** The first of 2000::/3, which stands for a peer anywhere. */
    private static final long FAR_SUBNET = 0x2000L << 48;

    private final long bound;
    private final Supplier<Stream<InetAddress>> lookUp;
    private final LongSupplier clockUs;
    private List<Long> known = List.of();
    private long staleAtUs;

    /** @param server where the socket's IPv4 datagrams go, or {@link Addresses#ANY} if there is no such server */
    public OwnAddresses(long bound, LongSupplier server) {
        this(bound, () -> Stream.concat(ipv4(server.getAsLong()).stream(), ipv6().stream()), Loop::nowUs);
    }

    OwnAddresses(long bound, Supplier<Stream<InetAddress>> lookUp, LongSupplier clockUs) {
        this.bound = bound;
        this.lookUp = lookUp;
        this.clockUs = clockUs;
    }

    @Override
    public List<Long> get() {
        if (!Addresses.isAny(bound)) {
            return List.of(bound);
        }
        long nowUs = clockUs.getAsLong();
        if (nowUs >= staleAtUs) {
            known = lookUp.get()
                    .map(host -> Addresses.of(new InetSocketAddress(host, Address.port(bound))))
                    .toList();
            staleAtUs = nowUs + (known.isEmpty() ? NONE_FRESH_US : FRESH_US);
        }
        return known;
    }

    private static Optional<InetAddress> ipv4(long target) {
        return Addresses.isAny(target)
                ? local().filter(host -> host instanceof Inet4Address && !host.isLoopbackAddress())
                        .findFirst()
                : sourceFor(target);
    }

    /**
     * A route gives the address that the host prefers, which is often a temporary one. The default route comes first, since
     * the host may still have an address under a former prefix, or on a bridge for its containers.
     */
    private static Optional<InetAddress> ipv6() {
        Stream<Long> subnets = local().filter(OwnAddresses::isGlobalIpv6)
                .map(host -> Address.high(Addresses.of(new InetSocketAddress(host, 0))));
        return Stream.concat(Stream.of(FAR_SUBNET), subnets)
                .flatMap(subnet -> sourceFor(Address.of(subnet, 0, 1)).stream())
                .filter(OwnAddresses::isGlobalIpv6)
                .findFirst();
    }

    /** Within 2000::/3. */
    private static boolean isGlobalIpv6(InetAddress host) {
        return !(host instanceof Inet4Address) && (host.getAddress()[0] & 0xe0) == 0x20;
    }

    /** Looks the route up, and sends nothing. A host without IPv6 has no route to such an address. */
    private static Optional<InetAddress> sourceFor(long target) {
        try (DatagramChannel probe = DatagramChannel.open()) {
            probe.connect(Addresses.toSocket(target));
            return Optional.of(((InetSocketAddress) probe.getLocalAddress()).getAddress());
        } catch (IOException | UnsupportedAddressTypeException noRoute) {
            return Optional.empty();
        }
    }

    static Stream<InetAddress> local() {
        try {
            return NetworkInterface.networkInterfaces().flatMap(NetworkInterface::inetAddresses);
        } catch (SocketException noInterfaces) {
            return Stream.empty();
        }
    }
}
