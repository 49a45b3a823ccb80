package hearthcast.source;

import static java.nio.charset.StandardCharsets.UTF_8;

import hearthcast.BadInput;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.http.HttpRequest;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The hosts that may be fetched from, and the headers for each. A header is a secret, and goes to one host only. */
public final class Hosts {
    private static final int ANY_PORT = -1;
    private static final int HTTP_PORT = 80;
    private static final int HTTPS_PORT = 443;

    /** A header's name cannot contain '='. */
    private static final Pattern HEADER = Pattern.compile("(?s)(?:([^=\\s]+)=)?([^:=\\s]+):(.*)");

    private record Host(String name, int port) {
        /** A host's plain address may send its callers on to its TLS one. */
        boolean covers(URI uri) {
            return name.equalsIgnoreCase(uri.getHost())
                    && (port == ANY_PORT
                            || port == portOf(uri)
                            || (port == HTTP_PORT && isTls(uri) && portOf(uri) == HTTPS_PORT));
        }
    }

    private record Header(Host host, String name, String value) {}

    private final List<Host> allowed = new ArrayList<>();
    private final List<Header> headers = new ArrayList<>();

    private Hosts() {}

    /**
     * Throws {@link BadInput} for a host or header that is malformed.
     *
     * @param own the playlist's URL, whose host and port are allowed, and whose user and password become a header
     * @param named further hosts, as {@code HOST} or {@code HOST:PORT}
     * @param headers {@code Name: value} for {@code own}, or {@code HOST=Name: value}, which also allows that host
     */
    public static Hosts of(@Nullable URI own, List<String> named, List<String> headers) {
        Hosts hosts = new Hosts();
        Host first = own == null ? null : new Host(own.getHost(), portOf(own));
        if (own != null && first != null) {
            hosts.allowed.add(first);
            if (own.getUserInfo() != null) {
                String basic =
                        Base64.getEncoder().encodeToString(own.getUserInfo().getBytes(UTF_8));
                hosts.headers.add(new Header(first, "Authorization", "Basic " + basic));
            }
        }
        named.forEach(text -> hosts.allowed.add(parseHost(text)));
        headers.forEach(text -> hosts.addHeader(text, first));
        return hosts;
    }

    public boolean allows(URI uri) {
        return (isTls(uri) || "http".equalsIgnoreCase(uri.getScheme()))
                && allowed.stream().anyMatch(host -> host.covers(uri));
    }

    List<Map.Entry<String, String>> headersFor(URI uri) {
        return headers.stream()
                .filter(header -> header.host.covers(uri))
                .map(header -> Map.entry(header.name, header.value))
                .toList();
    }

    static boolean isTls(URI uri) {
        return "https".equalsIgnoreCase(uri.getScheme());
    }

    /** No message repeats a header's value. */
    private void addHeader(String text, @Nullable Host own) {
        Matcher parts = HEADER.matcher(text.strip());
        if (!parts.matches()) {
            throw new BadInput("a header is 'Name: value' or 'HOST=Name: value'");
        }
        String name = parts.group(2);
        String value = parts.group(3).strip();
        Host host = parts.group(1) == null ? own : parseHost(parts.group(1));
        if (host == null) {
            throw new BadInput("say which host the header " + name + " is for: 'HOST=" + name + ": value'");
        }
        try {
            HttpRequest.newBuilder().header(name, value);
        } catch (IllegalArgumentException _) {
            throw new BadInput("the header " + name + " cannot be set, or its value is not one line of text");
        }
        allowed.add(host);
        headers.add(new Header(host, name, value));
    }

    private static Host parseHost(String text) {
        try {
            URI uri = new URI("//" + text).parseServerAuthority();
            if (uri.getHost() != null && text.equals(uri.getRawAuthority()) && uri.getUserInfo() == null) {
                return new Host(uri.getHost(), uri.getPort());
            }
        } catch (URISyntaxException _) {
            // Refused below.
        }
        throw new BadInput("'" + text + "' is not HOST or HOST:PORT");
    }

    private static int portOf(URI uri) {
        return uri.getPort() >= 0 ? uri.getPort() : isTls(uri) ? HTTPS_PORT : HTTP_PORT;
    }
}
