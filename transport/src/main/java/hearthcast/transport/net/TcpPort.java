package hearthcast.transport.net;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.ServerChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.SocketProtocolFamily;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.Inet4Address;
import java.net.InetSocketAddress;
import java.nio.channels.spi.SelectorProvider;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** A listening TCP socket with threads of its own. They are on epoll if that can be had, so that {@link TcpCounts} are known. */
public final class TcpPort implements AutoCloseable {
    private static final int BACKLOG = 1_024;

    private final EventLoopGroup threads;
    private final int port;

    /** A connection reads only when it is told to, and stays open once its peer has finished sending. */
    public TcpPort(InetSocketAddress address, int threadCount, Consumer<SocketChannel> onAccepted) throws IOException {
        boolean isEpoll = NativeCalls.hasEpoll();
        // A socket of both families would take 0.0.0.0 for ::.
        SocketProtocolFamily family = address.getAddress() instanceof Inet4Address ? SocketProtocolFamily.INET : null;
        threads = new MultiThreadIoEventLoopGroup(
                threadCount,
                new DefaultThreadFactory("port-" + address.getPort(), true),
                isEpoll ? NativeCalls.get().ioHandlers() : NioIoHandler.newFactory());
        ChannelFuture bound = new ServerBootstrap()
                .group(threads)
                .channelFactory((ChannelFactory<ServerChannel>) () -> isEpoll
                        ? NativeCalls.get().newListener(family)
                        : new NioServerSocketChannel(SelectorProvider.provider(), family))
                .option(ChannelOption.SO_BACKLOG, BACKLOG)
                .childOption(ChannelOption.AUTO_READ, false)
                .childOption(ChannelOption.ALLOW_HALF_CLOSURE, true)
                .childHandler(new ChannelInitializer<SocketChannel>() {
                    @Override
                    protected void initChannel(SocketChannel connection) {
                        onAccepted.accept(connection);
                    }
                })
                .bind(address)
                .awaitUninterruptibly();
        if (!bound.isSuccess()) {
            close();
            String why = address.isUnresolved()
                    ? "Unresolved address"
                    : String.valueOf(bound.cause().getMessage());
            throw new IOException(why.replaceFirst("^bind\\(.*?: ", ""), bound.cause());
        }
        port = ((InetSocketAddress) bound.channel().localAddress()).getPort();
    }

    public int port() {
        return port;
    }

    /** Closes every connection too. */
    @Override
    public void close() {
        threads.shutdownGracefully(0, 0, TimeUnit.SECONDS).awaitUninterruptibly();
    }
}
