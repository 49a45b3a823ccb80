package hearthcast.backport.standin;

import io.netty.util.NetUtil;
import java.io.IOException;
import java.io.UnsupportedEncodingException;
import java.net.InetAddress;
import java.net.NetworkInterface;
import java.net.ProtocolFamily;
import java.net.SocketException;
import java.net.SocketOption;
import java.net.StandardProtocolFamily;
import java.net.StandardSocketOptions;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.net.UnknownHostException;
import java.nio.channels.ServerSocketChannel;
import java.nio.charset.Charset;
import java.util.Collections;
import java.util.stream.Stream;
import jdk.net.ExtendedSocketOptions;

/** For {@code java.net}. */
@Extensions
public final class NetExtensions {
    @StaticOf(StandardSocketOptions.class)
    public static final SocketOption<Boolean> SO_REUSEPORT = new Unsupported("SO_REUSEPORT", Boolean.class);

    /** No channel lists it among its options. */
    private record Unsupported(String name, Class<Boolean> type) implements SocketOption<Boolean> {}

    /** Linux then splits only a datagram that it knows to be too long for its path. */
    @Replaces(ExtendedSocketOptions.class)
    public static final class MoreOptions {
        public static final SocketOption<Boolean> IP_DONTFRAGMENT = new Unsupported("IP_DONTFRAGMENT", Boolean.class);

        private MoreOptions() {}
    }

    private NetExtensions() {}

    /** Takes IPv4 only as four numbers. */
    @StaticOf(InetAddress.class)
    public static InetAddress ofLiteral(String text) {
        try {
            if (NetUtil.isValidIpV4Address(text) || NetUtil.isValidIpV6Address(text)) {
                return InetAddress.getByName(text);
            }
            throw new IllegalArgumentException("Invalid IP address literal: " + text);
        } catch (UnknownHostException e) {
            throw new IllegalArgumentException(e);
        }
    }

    /** Android's sockets take both families. */
    @StaticOf(ServerSocketChannel.class)
    public static ServerSocketChannel open(ProtocolFamily family) throws IOException {
        if (family != StandardProtocolFamily.INET6) {
            throw new UnsupportedOperationException(family.name());
        }
        return ServerSocketChannel.open();
    }

    @StaticOf(NetworkInterface.class)
    public static Stream<NetworkInterface> networkInterfaces() throws SocketException {
        return Stream.ofNullable(NetworkInterface.getNetworkInterfaces())
                .flatMap(all -> Collections.list(all).stream());
    }

    public static Stream<InetAddress> inetAddresses(NetworkInterface card) {
        return Collections.list(card.getInetAddresses()).stream();
    }

    @StaticOf(URLDecoder.class)
    @SuppressWarnings({"JdkObsolete", "PreferCharsetOverload"})
    public static String decode(String text, Charset charset) throws UnsupportedEncodingException {
        return URLDecoder.decode(text, charset.name());
    }

    @StaticOf(URLEncoder.class)
    @SuppressWarnings({"JdkObsolete", "PreferCharsetOverload"})
    public static String encode(String text, Charset charset) throws UnsupportedEncodingException {
        return URLEncoder.encode(text, charset.name());
    }
}
