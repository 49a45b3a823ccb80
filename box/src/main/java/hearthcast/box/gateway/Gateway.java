package hearthcast.box.gateway;

import hearthcast.BadInput;
import hearthcast.box.viewing.Sittings;
import hearthcast.client.SegmentFetcher;
import hearthcast.client.cluster.Hosts;
import hearthcast.common.io.Listening;
import hearthcast.common.process.Ambient;
import hearthcast.protocol.Counters;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A home's HLS server. One event loop parses HTTP; each connection's requests are answered in order on a virtual thread.
 * The JDK's own server would do, except that it rejects characters that browsers leave unescaped in query tokens.
 */
public final class Gateway implements AutoCloseable {
    /** Says where a segment came from: peer, central, mixed or cache; or, on a redirect, fallback. */
    public static final String SOURCE_HEADER = "Hearthcast-Source";

    /** A shortage takes two segments to show, and players up to five more to step down. Those have to be in hand. */
    private static final Duration READ_AHEAD = Duration.ofSeconds(32);

    private static final int MAX_CONNECTIONS = 256;
    private static final int SAVE_PLAYERS_S = 5;

    /** Left to itself, the kernel would hold megabytes for each player that has stopped reading. */
    private static final int SEND_BUFFER_BYTES = 128 << 10;

    private final EventLoopGroup loop =
            new MultiThreadIoEventLoopGroup(1, new DefaultThreadFactory("gateway", true), NioIoHandler.newFactory());
    private final Reloaders reloaders;
    private final Responder responder;
    private final Channel listener;

    /** The loop's own. */
    private final Set<PlayerConnection> connections = new HashSet<>();

    private Gateway(GatewaySettings settings, SegmentFetcher fetcher, Pilot pilot, @Nullable Path playersFile) {
        InetSocketAddress listen = settings.listen();
        fetcher.readAhead(READ_AHEAD);
        reloaders = new Reloaders(playersFile, Ambient.here()::nanoTime);
        var _ = loop.scheduleWithFixedDelay(reloaders::save, SAVE_PLAYERS_S, SAVE_PLAYERS_S, TimeUnit.SECONDS);
        responder = new Responder(fetcher, pilot, settings, reloaders);
        var _ = loop.scheduleWithFixedDelay(
                responder::countViewers, Sittings.TICK_MS, Sittings.TICK_MS, TimeUnit.MILLISECONDS);
        ChannelFuture bound = new ServerBootstrap()
                .group(loop)
                .channel(NioServerSocketChannel.class)
                .option(ChannelOption.SO_REUSEADDR, true)
                .childOption(ChannelOption.SO_SNDBUF, SEND_BUFFER_BYTES)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        accept(channel);
                    }
                })
                .bind(Listening.only(listen))
                .awaitUninterruptibly();
        listener = bound.channel();
        if (!bound.isSuccess()) {
            close();
            throw new BadInput(
                    "the gateway cannot listen on " + Hosts.join(listen.getHostString(), listen.getPort()) + ": "
                            + bound.cause().getMessage(),
                    bound.cause());
        }
    }

    /** Starts listening. Port 0 takes any free port. */
    public static Gateway start(GatewaySettings settings, SegmentFetcher fetcher, Pilot pilot) {
        return new Gateway(settings, fetcher, pilot, null);
    }

    /** One that remembers its live players through a restart. */
    public static Gateway start(GatewaySettings settings, SegmentFetcher fetcher, Pilot pilot, Path playersFile) {
        return new Gateway(settings, fetcher, pilot, playersFile);
    }

    public InetSocketAddress address() {
        return (InetSocketAddress) listener.localAddress();
    }

    public Counters<GatewayCounter> counters() {
        return responder.counters();
    }

    @Override
    public void close() {
        loop.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
        reloaders.close();
    }

    /** A full table makes room by dropping whichever connection has kept the gateway waiting longest. */
    private void accept(Channel channel) {
        if (connections.size() >= MAX_CONNECTIONS) {
            long nowNs = Ambient.here().nanoTime();
            PlayerConnection idlest = Collections.max(connections, Comparator.comparingLong(one -> one.idleNs(nowNs)));
            if (idlest.idleNs(nowNs) < 0) {
                var _ = channel.close();
                return;
            }
            connections.remove(idlest);
            idlest.drop();
        }
        PlayerConnection connection = new PlayerConnection(channel, responder);
        connections.add(connection);
        var _ = channel.closeFuture().addListener(_ -> connections.remove(connection));
    }
}
