package hearthcast.transport.net;

import io.netty.channel.Channel;
import io.netty.channel.unix.UnixChannel;
import java.net.Inet6Address;
import java.net.InetSocketAddress;

/**
 * What the kernel knows of a connection's sending so far.
 *
 * @param addedBytes what it has sent beside its stream: its data packets' headers, and retransmissions
 * @param ackedBytes of the stream
 * @param isStuck whether it has timed out, and had nothing acknowledged since. A line that is only thin keeps moving.
 * @param resentBytes the retransmissions alone, with their headers
 * @param isSettled whether all that it was given has been acknowledged
 */
public record TcpCounts(long addedBytes, long ackedBytes, boolean isStuck, long resentBytes, boolean isSettled) {
    private static final TcpCounts UNKNOWN = new TcpCounts(0, 0, false, 0, true);

    /** IP, and TCP with timestamps. */
    private static final int IPV4_HEADER_BYTES = 52;

    private static final int IPV6_HEADER_BYTES = 72;

    /** Call on the channel's thread. All are 0 for one that is closed, or not on epoll. */
    public static TcpCounts of(Channel channel) {
        if (!channel.isOpen() || !(channel instanceof UnixChannel unix)) {
            return UNKNOWN;
        }
        boolean isIpv6 =
                channel.remoteAddress() instanceof InetSocketAddress to && to.getAddress() instanceof Inet6Address;
        return NativeCalls.get().tcpCounts(unix.fd().intValue(), isIpv6 ? IPV6_HEADER_BYTES : IPV4_HEADER_BYTES);
    }
}
