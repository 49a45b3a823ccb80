package hearthcast.transport.net;

import hearthcast.BadInput;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.socket.ServerSocketChannel;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.SocketProtocolFamily;
import java.io.IOException;
import java.util.Optional;
import java.util.ServiceLoader;
import org.jspecify.annotations.Nullable;

/**
 * All that needs foreign functions or epoll. It is a plug-in, found in {@code META-INF/services}, because Java 21 and Android have
 * neither. A home does without it. All but the last three calls are for a loop that {@link Loop#isEpoll is on epoll}.
 */
public abstract class NativeCalls {
    static final boolean IS_LINUX = System.getProperty("os.name").equals("Linux");

    /** A constant, so that the compiler calls straight through it. */
    private static final class Found {
        static final @Nullable NativeCalls PLUG_IN = ServiceLoader.load(
                        NativeCalls.class, NativeCalls.class.getClassLoader())
                .findFirst()
                .orElse(null);
    }

    NativeCalls() {}

    public static Optional<NativeCalls> find() {
        return Optional.ofNullable(Found.PLUG_IN);
    }

    /** Other systems run servers only for development. */
    public static void requireForServer() {
        if (IS_LINUX) {
            get();
        }
    }

    static NativeCalls get() {
        if (Found.PLUG_IN == null) {
            throw new BadInput(
                    "this build lacks the plug-in for foreign functions, without which a server cannot time its"
                            + " leases or keep to the cap. Start it with bin/hearthcast, from the whole archive");
        }
        return Found.PLUG_IN;
    }

    abstract IoHandlerFactory ioHandlers();

    abstract SocketChannel newConnection();

    /** @param family null for both */
    abstract ServerSocketChannel newListener(@Nullable SocketProtocolFamily family);

    /** Whether loops are on epoll. */
    static boolean hasEpoll() {
        return Found.PLUG_IN != null && Found.PLUG_IN.whyNoEpoll() == null;
    }

    abstract DatagramSocket bind(Loop loop, long address, boolean shared) throws IOException;

    abstract RouterCount countRouters(long publicAddress);

    /** How many of the array's first bytes a TCP socket took; none on any error. */
    abstract int send(int fd, byte[] bytes, int length);

    /** The bytes that a TCP socket has accepted and not yet sent; none if the connection is gone. */
    abstract int unsentBytes(int fd);

    abstract TcpCounts tcpCounts(int fd, int headerBytes);

    /** Null if it can be used. */
    abstract @Nullable Throwable whyNoEpoll();

    /** Reads one of Linux's clocks. */
    abstract long nowUs(int clock);

    /** The C library's, in the system's language. */
    public abstract String wordsFor(int errno);
}
