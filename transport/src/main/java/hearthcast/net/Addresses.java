package hearthcast.net;

import hearthcast.BadInput;
import hearthcast.core.Address;
import java.io.IOException;
import java.net.Inet4Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.StandardProtocolFamily;
import java.net.URI;
import java.net.UnknownHostException;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;

/** Converts between the cores' packed addresses and the JDK's. */
public final class Addresses {
    /** Any free port on 127.0.0.1. */
    public static final long LOOPBACK = Address.of(0x7f000001, 0);

    private Addresses() {}

    /** Reads {@code host:port}, looking the host up if it is a name. */
    public static long parse(String text) {
        int colon = text.lastIndexOf(':');
        String port = text.substring(colon + 1);
        if (colon <= 0 || !port.matches("[0-9]{1,5}") || Integer.parseInt(port) > 0xffff) {
            throw new BadInput("'" + text + "' is not host:port");
        }
        try {
            for (InetAddress host : InetAddress.getAllByName(text.substring(0, colon))) {
                if (host instanceof Inet4Address) {
                    return of(new InetSocketAddress(host, Integer.parseInt(port)));
                }
            }
        } catch (UnknownHostException e) {
            throw new BadInput("the host in '" + text + "' is unknown", e);
        }
        throw new BadInput("'" + text + "' has no IPv4 address");
    }

    public static long of(InetSocketAddress address) {
        if (!(address.getAddress() instanceof Inet4Address host)) {
            throw new BadInput(address + " is not an IPv4 address");
        }
        return Address.of(ByteBuffer.wrap(host.getAddress()).getInt(), address.getPort());
    }

    public static boolean isLoopback(long address) {
        return toSocket(address).getAddress().isLoopbackAddress();
    }

    /** Any free port on the local address from which this server is reached. Sends nothing. */
    public static long towards(URI server) {
        try (DatagramChannel probe = DatagramChannel.open(StandardProtocolFamily.INET)) {
            probe.connect(toSocket(parse(server.getAuthority())));
            return Address.of(Address.ipv4(of((InetSocketAddress) probe.getLocalAddress())), 0);
        } catch (IOException e) {
            throw new BadInput("this machine has no route to " + server.getAuthority(), e);
        }
    }

    public static InetSocketAddress toSocket(long address) {
        byte[] host =
                ByteBuffer.allocate(Integer.BYTES).putInt(Address.ipv4(address)).array();
        try {
            return new InetSocketAddress(InetAddress.getByAddress(host), Address.port(address));
        } catch (UnknownHostException e) {
            throw new IllegalStateException("four bytes always make an address", e);
        }
    }
}
