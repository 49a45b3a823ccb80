package hearthcast.box.gateway;

import hearthcast.BadInput;
import hearthcast.client.cluster.Hosts;
import io.netty.handler.ipfilter.IpFilterRuleType;
import io.netty.handler.ipfilter.IpSubnetFilterRule;
import java.net.Inet4Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.net.SocketException;
import java.util.List;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Who is in the home. The gateway checks no credentials, and many routers let the internet in by IPv6, so the address that it
 * listens on does not say. A public IPv4 link is no home: it is shared with the ISP's other customers. Thread-safe.
 */
final class HomeNetwork {
    /** Loopback, link-local and private addresses, which the internet does not route. */
    private static final List<String> PRIVATE = List.of(
            "127.0.0.0/8",
            "10.0.0.0/8",
            "172.16.0.0/12",
            "192.168.0.0/16",
            "169.254.0.0/16",
            "::1/128",
            "fc00::/7",
            "fe80::/10");

    private static final Pattern NETWORK = Pattern.compile("([^/]+)/([0-9]{1,3})");

    /** Of every IPv6 link with hosts on it (RFC 7421), whatever DHCPv6 says of one address. */
    private static final int LINK_BITS = 64;

    private final List<IpSubnetFilterRule> fixed;
    private final Supplier<Stream<InetAddress>> ownAddresses;

    /** @param listed further networks, as {@code 100.64.0.0/10} */
    HomeNetwork(List<String> listed, Supplier<Stream<InetAddress>> ownAddresses) {
        fixed = Stream.concat(PRIVATE.stream(), listed.stream())
                .map(HomeNetwork::parse)
                .toList();
        this.ownAddresses = ownAddresses;
    }

    static IpSubnetFilterRule parse(String text) {
        Matcher parts = NETWORK.matcher(text);
        InetAddress first = parts.matches() ? Hosts.literal(parts.group(1)) : null;
        if (first == null || Integer.parseInt(parts.group(2)) > Byte.SIZE * first.getAddress().length) {
            throw new BadInput("'" + text + "' is not a network, such as 100.64.0.0/10 or 2001:db8:1::/48");
        }
        return new IpSubnetFilterRule(first, Integer.parseInt(parts.group(2)), IpFilterRuleType.ACCEPT);
    }

    /** They are read at each call, since an ISP may change the home's prefix at any time. */
    static Stream<InetAddress> ofThisHost() {
        try {
            return NetworkInterface.networkInterfaces().flatMap(NetworkInterface::inetAddresses);
        } catch (SocketException noInterfaces) {
            return Stream.empty();
        }
    }

    boolean contains(InetAddress caller) {
        InetSocketAddress from = new InetSocketAddress(caller, 0);
        return fixed.stream().anyMatch(network -> network.matches(from))
                || ownAddresses.get().map(HomeNetwork::around).anyMatch(network -> network.matches(from));
    }

    private static IpSubnetFilterRule around(InetAddress own) {
        return new IpSubnetFilterRule(
                own, own instanceof Inet4Address ? Integer.SIZE : LINK_BITS, IpFilterRuleType.ACCEPT);
    }
}
