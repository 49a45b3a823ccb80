package hearthcast.lab.world;

import hearthcast.core.isp.Prefix;
import hearthcast.protocol.Address;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How one machine is attached to the internet: its addresses, which follow from its number, and a home's router and
 * IPv6 firewall. It outlasts the machine's processes, and belongs to their thread.
 */
public final class Attachment {
    /** Each number has two public addresses from here on, between which its router may move. */
    private static final int FIRST_IPV4 = 11 << 24;

    private static final int PRIVATE_IPV4 = 192 << 24 | 168 << 16 | 1 << 8 | 2;
    private static final long IPV6_PREFIX = 0x2001_0db8_0000_0000L;
    private static final long PACKED_IPV6 = 1L << 62;
    private static final int PORT = 7000;

    private final int number;
    private final @Nullable Router router;
    private final @Nullable Router firewall;
    private final boolean hasIpv6;

    Attachment(int number, @Nullable Router router, @Nullable Router firewall, boolean hasIpv6) {
        this.number = number;
        this.router = router;
        this.firewall = firewall;
        this.hasIpv6 = hasIpv6;
    }

    /** Anyone can reach a server, by either family. */
    public static Attachment ofServer(int number) {
        return new Attachment(number, null, null, true);
    }

    /** Whose host this is, whatever the port. Any other address gives a number below 0 or above all in use. */
    public static long numberAt(long address) {
        if (Address.isIpv6(address)) {
            return Address.low(address) == 1 ? Address.high(address) - IPV6_PREFIX : -1;
        }
        return (Integer.toUnsignedLong(Address.ipv4(address)) - FIRST_IPV4) >> 1;
    }

    /** The addresses, of both families, of the numbers that differ from this one only in so many low bits. */
    static List<Prefix> prefixes(int number, int bits) {
        return List.of(
                Prefix.ofIpv4(FIRST_IPV4 + 2 * number, Integer.SIZE - 1 - bits),
                new Prefix(true, IPV6_PREFIX + number, 0, Long.SIZE - bits));
    }

    /** An attachment's address, or any of IPv4, in a form that another process can {@link #unpack}. */
    public static long pack(long address) {
        return Address.isIpv6(address)
                ? PACKED_IPV6 | Address.of((int) Address.high(address), Address.port(address))
                : address;
    }

    public static long unpack(long packed) {
        return packed < PACKED_IPV6 ? packed : Address.of(IPV6_PREFIX + Address.ipv4(packed), 1, Address.port(packed));
    }

    /** Another port of the same host. */
    public static long aside(long address) {
        return Address.withPort(address, Address.port(address) ^ 0x8000);
    }

    /** Where a server or an open home is reached. */
    public long address() {
        return ipv4(PORT);
    }

    /** The socket's own addresses, as the machine sees them. */
    public List<Long> ownAddresses() {
        long ipv4 = router == null ? address() : Address.of(PRIVATE_IPV4 + number % 200, PORT);
        return hasIpv6 ? List.of(ipv4, ipv6()) : List.of(ipv4);
    }

    /** A packet leaves. Returns the address that it then comes from, or 0 if there is no route. */
    public long send(long to, long nowUs) {
        if (!Address.isIpv6(to)) {
            return ipv4(router == null ? PORT : router.send(to, nowUs));
        }
        if (firewall != null) {
            firewall.send(to, nowUs);
        }
        return hasIpv6 ? ipv6() : 0;
    }

    /** Whether a packet that arrives now for this machine's host gets as far as the socket. */
    public boolean letsIn(long from, long to, long nowUs) {
        if (Address.isIpv6(to)) {
            return Address.port(to) == PORT
                    && (firewall == null ? hasIpv6 : firewall.portFor(from, nowUs) != Router.CLOSED);
        }
        return to == openTo(from, nowUs);
    }

    /** The IPv4 address at which that sender gets in now, or 0. */
    public long openTo(long from, long nowUs) {
        int port = router == null ? PORT : router.portFor(from, nowUs);
        return port == Router.CLOSED ? 0 : ipv4(port);
    }

    /** The machine has been sending to this address all along, in packets that are not modelled one by one. */
    public void keepAlive(long to, long nowUs) {
        Router passed = Address.isIpv6(to) ? firewall : router;
        if (passed != null) {
            passed.keepAlive(to, nowUs);
        }
    }

    /** The router forgets everything. Returns false for an open home, which has none. */
    public boolean rebind() {
        if (router == null) {
            return false;
        }
        router.rebind();
        if (firewall != null) {
            firewall.rebind();
        }
        return true;
    }

    private long ipv4(int port) {
        return Address.of(FIRST_IPV4 + 2 * number + (router != null && router.hasMoved() ? 1 : 0), port);
    }

    private long ipv6() {
        return Address.of(IPV6_PREFIX + number, 1, PORT);
    }
}
