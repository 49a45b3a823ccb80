package hearthcast.transport.net;

import hearthcast.protocol.Address;
import io.netty.channel.ChannelException;
import io.netty.channel.unix.Socket;
import java.io.IOException;
import java.net.Inet6Address;
import java.net.InetSocketAddress;

/** A bound Linux UDP socket. On all addresses it takes both families, unless the kernel has no IPv6. */
record NativeUdp(Socket socket, boolean ipv6, long address) {
    // From linux/in.h, in6.h and udp.h.
    static final int IPPROTO_IP = 0;
    static final int IP_TTL = 2;
    private static final int IP_PKTINFO = 8;
    private static final int IP_MTU_DISCOVER = 10;
    private static final int PMTUDISC_DO = 2;
    static final int IPPROTO_IPV6 = 41;
    private static final int IPV6_UNICAST_HOPS = 16;
    private static final int IPV6_MTU_DISCOVER = 23;
    private static final int IPV6_V6ONLY = 26;
    private static final int IPV6_RECVPKTINFO = 49;
    static final int IPPROTO_UDP = 17;
    static final int UDP_SEGMENT = 103;

    // From asm-generic/socket.h.
    private static final int SOL_SOCKET = 1;
    private static final int SO_TIMESTAMP = 29;

    static final int DEFAULT_HOPS = -1;

    static NativeUdp bind(long wanted, boolean shared) throws IOException {
        boolean ipv6 = Address.isIpv6(wanted) || (Addresses.isAny(wanted) && Socket.isIPv6Preferred());
        int fd = Libc.udpSocket(ipv6);
        if (fd < 0) {
            throw new IOException("no socket could be opened");
        }
        Socket socket = new Socket(fd);
        try {
            socket.setReceiveBufferSize(DatagramSocket.BUFFER_BYTES);
            socket.setSendBufferSize(DatagramSocket.BUFFER_BYTES);
            socket.setReusePort(shared);
            // A wide datagram that arrived in fragments would make its route look wide. And one that is never split
            // needs no fragment id, which all threads draw from one table.
            socket.setIntOpt(IPPROTO_IP, IP_MTU_DISCOVER, PMTUDISC_DO);
            if (ipv6) {
                socket.setIntOpt(IPPROTO_IPV6, IPV6_MTU_DISCOVER, PMTUDISC_DO);
            }
            if (ipv6 && Addresses.isAny(wanted)) {
                socket.setIntOpt(IPPROTO_IPV6, IPV6_V6ONLY, 0);
                socket.bind(new InetSocketAddress(Inet6Address.ofLiteral("::"), Address.port(wanted)));
            } else {
                socket.bind(Addresses.toSocket(wanted));
            }
        } catch (IOException e) {
            socket.close();
            throw e;
        }
        return new NativeUdp(socket, ipv6, Addresses.of(socket.localAddress()));
    }

    /** Whether the kernel cuts a train of datagrams up. Before Linux 4.18 it would send the train as one. */
    boolean canSegment() {
        try {
            socket.setIntOpt(IPPROTO_UDP, UDP_SEGMENT, 0);
            return true;
        } catch (IOException | ChannelException unknownOption) {
            return false;
        }
    }

    /** Has each datagram come with the address that it was sent to. A socket of both families gives an IPv4 one mapped. */
    void tellDestinations() throws IOException {
        socket.setIntOpt(ipv6 ? IPPROTO_IPV6 : IPPROTO_IP, ipv6 ? IPV6_RECVPKTINFO : IP_PKTINFO, 1);
    }

    /** Has each datagram come with the time of its arrival. */
    void tellArrivals() throws IOException {
        socket.setIntOpt(SOL_SOCKET, SO_TIMESTAMP, 1);
    }

    void limitHops(int hops) throws IOException {
        socket.setIntOpt(IPPROTO_IP, IP_TTL, hops);
        if (ipv6) {
            socket.setIntOpt(IPPROTO_IPV6, IPV6_UNICAST_HOPS, hops);
        }
    }
}
