package hearthcast.transport.net;

import hearthcast.protocol.Address;
import java.net.Inet4Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.nio.ByteBuffer;

/** Converts between the cores' packed addresses and the JDK's. */
public final class Addresses {
    /** Any free port on all of this host's addresses, IPv4 and IPv6. */
    public static final long ANY = 0;

    /** Any free port on 127.0.0.1. */
    public static final long LOOPBACK = Address.of(0x7f000001, 0);

    private Addresses() {}

    /** For a server's address or this host's. Both {@code 0.0.0.0} and {@code ::} give a port of {@link #ANY}. */
    public static long of(InetSocketAddress address) {
        return address.getAddress().isAnyLocalAddress()
                ? Address.withPort(ANY, address.getPort())
                : pack(address, Address::ofLasting);
    }

    /** For a stranger's. */
    public static long ofSender(InetSocketAddress address) {
        return pack(address, Address::ofSender);
    }

    public static boolean isAny(long address) {
        return Address.sameHost(address, ANY);
    }

    /** The kernel would deliver to this host itself what is sent to no host, or to one that was forgotten. */
    static boolean isNone(long destination) {
        return Address.low(destination) == 0 && Address.high(destination) == 0;
    }

    public static InetSocketAddress toSocket(long address) {
        ByteBuffer host = Address.isIpv6(address)
                ? ByteBuffer.allocate(2 * Long.BYTES)
                        .putLong(Address.high(address))
                        .putLong(Address.low(address))
                : ByteBuffer.allocate(Integer.BYTES).putInt(Address.ipv4(address));
        try {
            return new InetSocketAddress(InetAddress.getByAddress(host.array()), Address.port(address));
        } catch (UnknownHostException e) {
            throw new IllegalStateException("4 or 16 bytes always make an address", e);
        }
    }

    private interface Ipv6Form {
        long of(long high, long low, int port);
    }

    private static long pack(InetSocketAddress address, Ipv6Form form) {
        ByteBuffer host = ByteBuffer.wrap(address.getAddress().getAddress());
        return address.getAddress() instanceof Inet4Address
                ? Address.of(host.getInt(), address.getPort())
                : form.of(host.getLong(), host.getLong(), address.getPort());
    }
}
