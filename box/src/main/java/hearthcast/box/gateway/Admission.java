package hearthcast.box.gateway;

import hearthcast.BadInput;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Keeps strangers and web pages out, unless the operator has listed them. A page has four ways in: a script's request, which names
 * its origin; a media element's, which does not; a frame; and a name of its own that it points at the gateway's address.
 */
record Admission(List<String> origins, List<String> hosts, HomeNetwork home) {
    private static final String AUTHORITY = "([a-z0-9._-]+|\\[[0-9a-f:.]+])(?::([0-9]{1,5}))?";
    private static final Pattern HOST = Pattern.compile(AUTHORITY);
    private static final Pattern ORIGIN = Pattern.compile("([a-z][a-z0-9+.-]*)://" + AUTHORITY + "/?");
    private static final String NOT_LISTED = "pages of that origin may not play; list it with --gateway-origin";
    private static final String EXPOSED = Gateway.SOURCE_HEADER
            + ", Content-Length, Content-Range, Accept-Ranges, Retry-After, ETag, " + PartPace.HEADER;

    /** The origin as a browser would name it. */
    static String origin(String text) {
        Matcher url = ORIGIN.matcher(text.toLowerCase(Locale.ROOT));
        if (!url.matches()) {
            throw new BadInput("'" + text + "' is not a web origin; give a scheme, host and port and nothing else,"
                    + " as in https://tv.example.com");
        }
        String port = url.group(3);
        boolean implied = port == null || List.of("http:80", "https:443").contains(url.group(1) + ":" + port);
        return url.group(1) + "://" + url.group(2) + (implied ? "" : ":" + port);
    }

    /** The name without its port. */
    static String host(String text) {
        String name = nameIn(text);
        if (name == null) {
            throw new BadInput("'" + text + "' is not a host name");
        }
        return name;
    }

    /** Sets the headers that tell a browser what its page may do. Returns why the request is refused, if it is. */
    @Nullable
    String check(Request request, HttpHeaders reply) {
        // Without a link-local address's zone.
        if (!home.contains(InetAddress.ofLiteral(request.address().split("%", 2)[0]))) {
            reply.set("Connection", "close");
            return "this gateway serves only its home's network; list another with --gateway-network";
        }
        reply.set("Vary", "Origin, Referer").set("Cross-Origin-Resource-Policy", "same-origin");
        reply.set("Content-Security-Policy", ("frame-ancestors 'self' " + String.join(" ", origins)).strip());
        String host = request.header("Host");
        if (host != null && !isOurs(nameIn(host))) {
            return "this gateway does not go by that host name; list it with --gateway-host";
        }
        String origin = request.header("Origin");
        if (origin == null) {
            String page = request.header("Referer");
            if (page != null && origins.stream().anyMatch(listed -> page.startsWith(listed + "/"))) {
                reply.set("Cross-Origin-Resource-Policy", "cross-origin");
            } else if (isFromOtherPage(request, page, host)) {
                return NOT_LISTED;
            }
        } else if (origins.contains(origin)) {
            reply.set("Access-Control-Allow-Origin", origin)
                    .set("Access-Control-Allow-Credentials", "true")
                    .set("Access-Control-Expose-Headers", EXPOSED)
                    .set("Timing-Allow-Origin", origin);
        } else if (!origin.equals("http://" + host)) {
            return NOT_LISTED;
        }
        return null;
    }

    /**
     * Browsers say where a request comes from only to loopback and HTTPS, and a page can withhold its address. The
     * reply's headers stop what passes here. A person who follows a link is no page, and nor is another kind of player.
     */
    private static boolean isFromOtherPage(Request request, @Nullable String page, @Nullable String host) {
        String site = request.header("Sec-Fetch-Site");
        String destination = request.header("Sec-Fetch-Dest");
        if (site == null) {
            // Only a link or a frame comes with this header, and frame-ancestors stops the frame.
            return request.player().isBrowser()
                    && request.header("Upgrade-Insecure-Requests") == null
                    && page != null
                    && !page.startsWith("http://" + host + "/")
                    && !page.startsWith("https://" + host + "/");
        }
        boolean mayBeListed = page == null && "iframe".equals(destination);
        return site.endsWith("-site") && !"document".equals(destination) && !mayBeListed;
    }

    private boolean isOurs(@Nullable String name) {
        return name != null
                && (name.equals("localhost")
                        || NetUtil.isValidIpV4Address(name)
                        || NetUtil.isValidIpV6Address(name)
                        || hosts.contains(name));
    }

    private static @Nullable String nameIn(String hostAndPort) {
        Matcher host = HOST.matcher(hostAndPort.toLowerCase(Locale.ROOT));
        return host.matches() ? host.group(1).replaceFirst("\\.$", "") : null;
    }
}
