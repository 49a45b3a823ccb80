package hearthcast.common.io;

import java.io.IOException;
import java.net.Inet4Address;
import java.net.Inet6Address;
import java.net.InetSocketAddress;
import java.net.StandardProtocolFamily;
import java.nio.channels.ServerSocketChannel;

/**
 * The JDK takes {@code 0.0.0.0} for {@code ::}, so a port that IPv4's NAT seems to hide is open to the internet by IPv6. A
 * ServerSocket cannot be of one family, but any socket can be bound to IPv4's wildcard as IPv6 spells it.
 */
public final class Listening {
    /** ::ffff:0.0.0.0, of RFC 4291, 2.5.5.2. */
    private static final byte[] ALL_OF_IPV4 = {0, 0, 0, 0, 0, 0, 0, 0, 0, 0, -1, -1, 0, 0, 0, 0};

    private Listening() {}

    /** What to bind a TCP listener to, so that it takes calls at this address and no other. {@code ::} takes both families. */
    public static InetSocketAddress only(InetSocketAddress address) {
        if (!(address.getAddress() instanceof Inet4Address host) || !host.isAnyLocalAddress()) {
            return address;
        }
        try (var _ = ServerSocketChannel.open(StandardProtocolFamily.INET6)) {
            return new InetSocketAddress(Inet6Address.getByAddress(null, ALL_OF_IPV4, 0), address.getPort());
        } catch (IOException | UnsupportedOperationException noIpv6) {
            return address;
        }
    }
}
