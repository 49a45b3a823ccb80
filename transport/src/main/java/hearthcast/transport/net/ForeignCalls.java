package hearthcast.transport.net;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import io.netty.channel.IoHandlerFactory;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.socket.ServerSocketChannel;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.SocketProtocolFamily;
import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.charset.Charset;
import org.jspecify.annotations.Nullable;

/** The plug-in. Nothing else that a home runs may name it, or what it is built from. */
public final class ForeignCalls extends NativeCalls {
    /** Linked on first use. */
    private static final class Linux {
        static final MethodHandle CLOCK_GETTIME =
                link("clock_gettime", FunctionDescriptor.of(JAVA_INT, JAVA_INT, ADDRESS), Linker.Option.critical(true));
    }

    private static final class Timespec {
        final long[] fields = new long[2];
        final MemorySegment memory = MemorySegment.ofArray(fields);
    }

    /** A shard reads three clocks for each datagram that it sends. */
    private static final ThreadLocal<Timespec> TIMESPEC = ThreadLocal.withInitial(Timespec::new);

    @Override
    IoHandlerFactory ioHandlers() {
        return EpollIoHandler.newFactory();
    }

    @Override
    SocketChannel newConnection() {
        return new EpollSocketChannel();
    }

    @Override
    ServerSocketChannel newListener(@Nullable SocketProtocolFamily family) {
        return new EpollServerSocketChannel(family);
    }

    @Override
    DatagramSocket bind(Loop loop, long address, boolean shared) throws IOException {
        return new BatchingSocket(loop, address, shared);
    }

    @Override
    RouterCount countRouters(long publicAddress) {
        return new RouterCount(hops -> SocketProbe.send(publicAddress, hops));
    }

    @Override
    int send(int fd, byte[] bytes, int length) {
        return Libc.send(fd, bytes, length);
    }

    @Override
    int unsentBytes(int fd) {
        return Libc.unsentBytes(fd);
    }

    @Override
    TcpCounts tcpCounts(int fd, int headerBytes) {
        return Libc.tcpCounts(fd, headerBytes);
    }

    @Override
    @Nullable
    Throwable whyNoEpoll() {
        return Epoll.unavailabilityCause();
    }

    @Override
    long nowUs(int clock) {
        Timespec time = TIMESPEC.get();
        if (read(clock, time.memory) != 0) {
            throw new IllegalStateException("this kernel has no clock " + clock);
        }
        return time.fields[0] * 1_000_000 + time.fields[1] / 1_000;
    }

    @Override
    @SuppressWarnings("restricted")
    public String wordsFor(int errno) {
        MethodHandle strerror = link("strerror", FunctionDescriptor.of(ADDRESS, JAVA_INT));
        try {
            MemorySegment text = ((MemorySegment) strerror.invokeExact(errno)).reinterpret(Integer.MAX_VALUE);
            int length = 0;
            while (text.get(JAVA_BYTE, length) != 0) {
                length++;
            }
            return Charset.forName(System.getProperty("native.encoding"))
                    .decode(text.asSlice(0, length).asByteBuffer())
                    .toString();
        } catch (Throwable e) {
            throw new IllegalStateException(e);
        }
    }

    /** Not in {@link Libc}, which only Linux can load. */
    static MethodHandle link(String name, FunctionDescriptor signature, Linker.Option... options) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), signature, options);
    }

    private static int read(int clock, MemorySegment timespec) {
        try {
            return (int) Linux.CLOCK_GETTIME.invokeExact(clock, timespec);
        } catch (Throwable e) {
            throw new IllegalStateException(e);
        }
    }
}
