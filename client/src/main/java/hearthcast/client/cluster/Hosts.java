package hearthcast.client.cluster;

import hearthcast.BadInput;
import java.net.Inet6Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.UnknownHostException;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Host names and IP addresses, as users write them. */
public final class Hosts {
    public static final String LOOPBACK = "127.0.0.1";

    private static final String OCTET = "(25[0-5]|2[0-4]\\d|1\\d\\d|[1-9]?\\d)";
    private static final Pattern IPV4 = Pattern.compile(OCTET + "(\\." + OCTET + "){3}");
    private static final String LABEL_END = "([a-z0-9-]{0,61}[a-z0-9])?";

    /** RFC 1123's names. The last label starts with a letter, so that a mistyped address is not taken for one. */
    private static final Pattern NAME =
            Pattern.compile("(?=.{1,253}$)([a-z0-9]" + LABEL_END + "\\.)*[a-z]" + LABEL_END);

    private static final Pattern HOST_AND_PORT = Pattern.compile("(\\[[^\\]]+]|[^:]+):(\\d{1,5})");
    private static final int MAX_PORT = 65_535;

    private Hosts() {}

    /** In lower case, without brackets or a final dot. Null if it is neither a name nor an address. */
    static @Nullable String normal(String text) {
        String host = text.toLowerCase(Locale.ROOT)
                .replaceFirst("^\\[(.*:.*)]$", "$1")
                .replaceFirst("\\.$", "");
        return NAME.matcher(host).matches() || literal(host) != null ? host : null;
    }

    /** Null for a name. */
    public static @Nullable InetAddress literal(String host) {
        try {
            boolean isAddress = IPV4.matcher(host).matches() || (host.contains(":") && !host.contains("%"));
            return isAddress ? InetAddress.ofLiteral(host) : null;
        } catch (IllegalArgumentException malformed) {
            return null;
        }
    }

    /** As in a URL. */
    public static String join(String host, int port) {
        return (host.contains(":") ? "[" + host + "]" : host) + ":" + port;
    }

    /** Reads {@code host:port} or {@code [address]:port}, and looks nothing up. */
    public static InetSocketAddress parse(String text) {
        Matcher parts = HOST_AND_PORT.matcher(text);
        String host = parts.matches() ? normal(parts.group(1)) : null;
        if (host == null || Integer.parseInt(parts.group(2)) > MAX_PORT) {
            boolean lacksBrackets = text.indexOf(':') != text.lastIndexOf(':') && !text.startsWith("[");
            throw new BadInput("'" + text + "' is not host:port"
                    + (lacksBrackets ? "; an IPv6 address goes in brackets, as in [::1]:7700" : ""));
        }
        return InetSocketAddress.createUnresolved(host, Integer.parseInt(parts.group(2)));
    }

    /** The host's addresses, IPv4 first, or none if it is unknown. May block. */
    public static List<InetAddress> lookUp(String host) {
        try {
            return Stream.of(InetAddress.getAllByName(host))
                    .sorted(Comparator.comparing((InetAddress address) -> address instanceof Inet6Address))
                    .toList();
        } catch (UnknownHostException e) {
            return List.of();
        }
    }

    /** With the first of the host's addresses. */
    public static InetSocketAddress resolve(String host, int port) {
        return new InetSocketAddress(
                lookUp(host).stream().findFirst().orElseThrow(() -> new BadInput("the host '" + host + "' is unknown")),
                port);
    }

    /** The JDK's client tries only a name's first address, which a home may have no route to, so this gives each. May block. */
    public static List<URI> everyAddress(List<URI> uris) {
        return uris.stream()
                .flatMap(uri -> {
                    List<InetAddress> found = lookUp(uri.getHost());
                    return found.size() < 2
                            ? Stream.of(uri)
                            : found.stream()
                                    .map(address -> uri(uri.getScheme(), address.getHostAddress(), uri.getPort()));
                })
                .toList();
    }

    /** The plain HTTP address of a port that has been bound. */
    public static URI url(InetAddress host, int port) {
        return uri("http", host.getHostAddress(), port);
    }

    static URI uri(String scheme, String host, int port) {
        return URI.create(scheme + "://" + join(host, port));
    }
}
