package hearthcast.transport.net;

import static hearthcast.transport.net.ForeignCalls.link;
import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.agrona.BufferUtil;

/** The system calls of 64-bit Linux that Netty lacks or allocates around. Pointers are passed as longs. */
final class Libc {
    private static final long SIOCOUTQNSD = 0x894B;
    private static final int MSG_DONTWAIT_NOSIGNAL = 0x40 | 0x4000;
    private static final int IPPROTO_TCP = 6;
    private static final int TCP_INFO = 11;

    // Places in struct tcp_info, which has had all since Linux 4.19.
    private static final int RETRANSMITS = 2;
    private static final int UNACKED = 24;
    private static final int TOTAL_RETRANS = 100;
    private static final int BYTES_ACKED = 120;
    private static final int NOTSENT_BYTES = 144;
    private static final int DATA_SEGS_OUT = 156;
    private static final int BYTES_RETRANS = 208;
    private static final int TCP_INFO_BYTES = BYTES_RETRANS + Long.BYTES;

    static final short AF_INET = 2;
    static final short AF_INET6 = 10;
    private static final int SOCK_DGRAM_NONBLOCK_CLOEXEC = 2 | 0x800 | 0x80000;

    private static final MethodHandle SOCKET =
            link("socket", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT));
    private static final MethodHandle RECVMMSG =
            link("recvmmsg", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_INT, JAVA_INT, JAVA_LONG));
    private static final MethodHandle SENDMMSG =
            link("sendmmsg", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_INT, JAVA_INT));
    /** It never blocks, so it may hold the collector off and read from the heap. */
    private static final MethodHandle SEND = link(
            "send",
            FunctionDescriptor.of(JAVA_LONG, JAVA_INT, ADDRESS, JAVA_LONG, JAVA_INT),
            Linker.Option.critical(true));

    private static final MethodHandle IOCTL = link(
            "ioctl",
            FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG),
            Linker.Option.firstVariadicArg(2));

    private static final MethodHandle GETSOCKOPT =
            link("getsockopt", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG));

    private static final ThreadLocal<ByteBuffer> RESULT = ThreadLocal.withInitial(
            () -> ByteBuffer.allocateDirect(TCP_INFO_BYTES + Integer.BYTES).order(ByteOrder.nativeOrder()));

    private Libc() {}

    /** A non-blocking datagram socket, or -1. */
    static int udpSocket(boolean ipv6) {
        try {
            return (int) SOCKET.invokeExact((int) (ipv6 ? AF_INET6 : AF_INET), SOCK_DGRAM_NONBLOCK_CLOEXEC, 0);
        } catch (Throwable e) {
            throw new IllegalStateException(e);
        }
    }

    static int recvmmsg(int fd, long headers, int count) {
        try {
            return (int) RECVMMSG.invokeExact(fd, headers, count, 0, 0L);
        } catch (Throwable e) {
            throw new IllegalStateException(e);
        }
    }

    static int sendmmsg(int fd, long headers, int count) {
        try {
            return (int) SENDMMSG.invokeExact(fd, headers, count, 0);
        } catch (Throwable e) {
            throw new IllegalStateException(e);
        }
    }

    /** How many of the array's first bytes a TCP socket took; none on any error. */
    static int send(int fd, byte[] bytes, int length) {
        try {
            return (int) Math.max(
                    0, (long) SEND.invokeExact(fd, MemorySegment.ofArray(bytes), (long) length, MSG_DONTWAIT_NOSIGNAL));
        } catch (Throwable e) {
            throw new IllegalStateException(e);
        }
    }

    /** The bytes that a TCP socket has accepted and not yet sent; none if the connection is gone. */
    static int unsentBytes(int fd) {
        ByteBuffer result = RESULT.get();
        return ioctl(fd, SIOCOUTQNSD, result) ? result.getInt(0) : 0;
    }

    static TcpCounts tcpCounts(int fd, int headerBytes) {
        ByteBuffer info = RESULT.get().putInt(TCP_INFO_BYTES, TCP_INFO_BYTES);
        info.put(RETRANSMITS, (byte) 0)
                .putInt(UNACKED, 0)
                .putInt(TOTAL_RETRANS, 0)
                .putLong(BYTES_ACKED, 0)
                .putInt(NOTSENT_BYTES, 0)
                .putInt(DATA_SEGS_OUT, 0)
                .putLong(BYTES_RETRANS, 0);
        long at = BufferUtil.address(info);
        try {
            var _ = (int) GETSOCKOPT.invokeExact(fd, IPPROTO_TCP, TCP_INFO, at, at + TCP_INFO_BYTES);
        } catch (Throwable e) {
            throw new IllegalStateException(e);
        }
        return new TcpCounts(
                Integer.toUnsignedLong(info.getInt(DATA_SEGS_OUT)) * headerBytes + info.getLong(BYTES_RETRANS),
                info.getLong(BYTES_ACKED),
                info.get(RETRANSMITS) != 0,
                Integer.toUnsignedLong(info.getInt(TOTAL_RETRANS)) * headerBytes + info.getLong(BYTES_RETRANS),
                info.getInt(UNACKED) == 0 && info.getInt(NOTSENT_BYTES) == 0);
    }

    private static boolean ioctl(int fd, long request, ByteBuffer result) {
        try {
            return (int) IOCTL.invokeExact(fd, request, BufferUtil.address(result)) == 0;
        } catch (Throwable e) {
            throw new IllegalStateException(e);
        }
    }
}
