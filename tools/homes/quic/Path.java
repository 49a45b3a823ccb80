import hearthcast.core.auth.*;
import hearthcast.core.transfer.*;
import hearthcast.media.*;
import hearthcast.net.*;
import hearthcast.net.peer.*;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.*;
import io.netty.channel.*;
import io.netty.channel.epoll.*;
import io.netty.handler.codec.quic.*;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import java.io.File;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.security.KeyStore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import javax.net.ssl.KeyManagerFactory;

/** Sends 2 MB from memory, two at a time, over our path or over one QUIC connection. Arguments: udp|cubic|bbr serve|fetch HOST KEYSTORE. */
public class Path {
    static final byte[] CONTENT = new byte[2_000_000];
    static final AtomicLong received = new AtomicLong();

    public static void main(String[] args) throws Exception {
        boolean serve = args[1].equals("serve");
        InetSocketAddress server = new InetSocketAddress(args[2], 7700);
        if (args[0].equals("udp")) {
            ours(serve, Addresses.of(server));
        } else {
            quic(serve, server, QuicCongestionControlAlgorithm.valueOf(args[0].toUpperCase()), args[3]);
        }
        while (true) {
            Thread.sleep(100);
            if (!serve) System.out.println(received.get());
        }
    }

    static void ours(boolean serve, long server) {
        Loop loop = new Loop("path");
        DatagramSocket socket = DatagramSocket.bind(loop, serve ? 7700 : 0);
        Segment segment = new Segment(new byte[Manifest.BYTES], CONTENT);
        loop.run(() -> {
            HomeTransport home = new HomeTransport(loop, socket);
            socket.receive(home.before((_, _, _) -> {}));
            home.serve(new Supply(new Source() {
                public Secret secret(Ticket ticket) { return new Secret(Key.ZERO, 0); }
                public Upload open(Ticket ticket, int first, int end, Runnable cutOff) { return (_, _) -> {}; }
            }, (_, done) -> done.accept(segment), new Rate(5_000_000)));
            if (!serve) {
                fetch(home, server);
                loop.after(500_000, () -> fetch(home, server));
            }
        });
    }

    static void fetch(HomeTransport home, long server) {
        Dialer.Call[] call = {null};
        call[0] = home.dial(server, new Ticket(1, 1, 0, 2, 3, 0, 32, 0, 0, 0), 0, 32, new Dialer.Receiver() {
            int left = CONTENT.length + Manifest.BYTES;
            public void onBytes(ByteBuffer body) {
                received.addAndGet(body.remaining());
                if ((left -= body.remaining()) == 0) {
                    call[0].close(1, 1);
                    fetch(home, server);
                }
            }
            public void onTurnedAway() {}
            public void onBroken() { fetch(home, server); }
        });
    }

    static void quic(boolean serve, InetSocketAddress server, QuicCongestionControlAlgorithm control, String keys) throws Exception {
        Bootstrap udp = new Bootstrap().group(new MultiThreadIoEventLoopGroup(1, EpollIoHandler.newFactory())).channel(EpollDatagramChannel.class);
        if (serve) {
            KeyManagerFactory factory = KeyManagerFactory.getInstance("PKIX");
            factory.init(KeyStore.getInstance(new File(keys), "secret".toCharArray()), "secret".toCharArray());
            udp.handler(limits(new QuicServerCodecBuilder(), control)
                    .sslContext(QuicSslContextBuilder.forServer(factory, "secret").applicationProtocols("path").build())
                    .tokenHandler(InsecureQuicTokenHandler.INSTANCE)
                    .option(QuicChannelOption.SEGMENTED_DATAGRAM_PACKET_ALLOCATOR, EpollQuicUtils.newSegmentedAllocator(10))
                    .streamHandler(new ChannelInitializer<QuicStreamChannel>() {
                        protected void initChannel(QuicStreamChannel stream) {
                            stream.writeAndFlush(Unpooled.wrappedBuffer(CONTENT)).addListener(QuicStreamChannel.SHUTDOWN_OUTPUT);
                        }
                    }).build()).bind(7700).sync();
        } else {
            Channel socket = udp.handler(limits(new QuicClientCodecBuilder(), control)
                    .sslContext(QuicSslContextBuilder.forClient().trustManager(InsecureTrustManagerFactory.INSTANCE)
                            .endpointIdentificationAlgorithm(null).applicationProtocols("path").build())
                    .build()).bind(0).sync().channel();
            QuicChannel connection = QuicChannel.newBootstrap(socket).streamHandler(new ChannelInboundHandlerAdapter()).remoteAddress(server).connect().get();
            fetch(connection);
            Thread.sleep(500);
            fetch(connection);
        }
    }

    static <B extends QuicCodecBuilder<B>> B limits(B builder, QuicCongestionControlAlgorithm control) {
        return builder.congestionControlAlgorithm(control).maxIdleTimeout(10, TimeUnit.SECONDS).initialMaxData(16 << 20)
                .maxSendUdpPayloadSize(1400).maxRecvUdpPayloadSize(1400)
                .initialMaxStreamDataBidirectionalLocal(4 << 20).initialMaxStreamDataBidirectionalRemote(4 << 20)
                .initialMaxStreamsBidirectional(10_000);
    }

    static void fetch(QuicChannel connection) {
        connection.createStream(QuicStreamType.BIDIRECTIONAL, new SimpleChannelInboundHandler<ByteBuf>() {
            int left = CONTENT.length;
            public void channelActive(ChannelHandlerContext stream) {
                stream.writeAndFlush(Unpooled.wrappedBuffer(new byte[1])).addListener(QuicStreamChannel.SHUTDOWN_OUTPUT);
            }
            protected void channelRead0(ChannelHandlerContext stream, ByteBuf body) {
                received.addAndGet(body.readableBytes());
                if (body.isReadable() && (left -= body.readableBytes()) == 0) fetch(connection);
            }
        });
    }
}
