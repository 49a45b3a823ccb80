package hearthcast.origin.source;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import hearthcast.BadInput;
import hearthcast.client.index.Uris;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.http.HttpRequest;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The hosts that may be fetched from, and the headers for each. A header is a secret, and goes to one host only.
 *
 * @param authorities PEM certificates to trust in place of the system's, or empty
 */
public record SourceAccess(
        List<Host> hosts,
        List<Header> headers,
        String authorities,
        @JsonSetter(nulls = Nulls.AS_EMPTY) Session session) {
    public static final SourceAccess NONE = new SourceAccess(List.of(), List.of(), "", new Session());

    private static final int ANY_PORT = -1;
    private static final int HTTP_PORT = 80;
    private static final int HTTPS_PORT = 443;

    /** A header's name cannot contain '='. */
    private static final Pattern HEADER = Pattern.compile("(?s)(?:([^=\\s]+)=)?([^:=\\s]+):(.*)");

    public record Host(String name, int port) {
        public boolean covers(String link) {
            URI url = Urls.resolve(null, Uris.path(link));
            return url != null && covers(url);
        }

        /** A host's plain address may send its callers on to its TLS one. */
        boolean covers(URI uri) {
            return name.equalsIgnoreCase(uri.getHost())
                    && (port == ANY_PORT
                            || port == portOf(uri)
                            || (port == HTTP_PORT && isTls(uri) && portOf(uri) == HTTPS_PORT));
        }
    }

    public record Header(Host host, String name, String value) {
        boolean isCookie() {
            return name.equalsIgnoreCase("Cookie");
        }

        @Override
        public String toString() {
            return name + " for " + host;
        }
    }

    /** A top manifest, with the publisher's options that decide what it is named and which files it has. */
    public record Top(URI url, String keys, boolean publicUrls) {}

    /**
     * What the publisher learnt from the source, and origins need in order to read it too.
     *
     * @param entrances the manifests that set the cookies, and may renew them
     * @param mirrors groups of places that hold the same files
     * @param ownQueries what the publisher adds to URLs, which no mirror on another site may get
     * @param tops where fresh URLs are listed; none if a top manifest is local
     */
    public record Session(
            List<Cookies.Cookie> cookies,
            List<URI> entrances,
            List<List<String>> mirrors,

            @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
            List<String> ownQueries,

            @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
            List<Top> tops) {
        public Session() {
            this(List.of(), List.of(), List.of(), List.of(), List.of());
        }

        /** Without the cookies that would hide those of these headers. */
        private Session yieldingTo(List<Header> headers) {
            return new Session(
                    cookies.stream()
                            .filter(old ->
                                    headers.stream().noneMatch(one -> one.isCookie() && old.isFor(one.host.name)))
                            .toList(),
                    entrances,
                    mirrors,
                    ownQueries,
                    tops);
        }

        @Override
        public String toString() {
            return cookies.toString();
        }
    }

    public SourceAccess {
        hosts = List.copyOf(hosts);
        headers = List.copyOf(headers);
    }

    /**
     * Throws {@link BadInput} for a host or header that is malformed.
     *
     * @param own the playlist's URL, whose host and port are allowed, and whose user and password become a header
     * @param named further hosts, as {@code HOST} or {@code HOST:PORT}
     * @param headers {@code Name: value} for {@code own}, or {@code HOST=Name: value}, which also allows that host
     */
    public static SourceAccess of(@Nullable URI own, List<String> named, List<String> headers, String authorities) {
        Host first = own == null ? null : new Host(own.getHost(), portOf(own));
        List<Header> parsed = new ArrayList<>();
        if (own != null && first != null && own.getUserInfo() != null) {
            String basic = Base64.getEncoder().encodeToString(own.getUserInfo().getBytes(UTF_8));
            parsed.add(new Header(first, "Authorization", "Basic " + basic));
        }
        headers.forEach(text -> parsed.add(parseHeader(text, first)));
        List<Host> hosts = Stream.of(
                        Stream.ofNullable(first),
                        named.stream().map(SourceAccess::parseHost),
                        parsed.stream().map(Header::host))
                .flatMap(some -> some)
                .distinct()
                .toList();
        return new SourceAccess(hosts, parsed, authorities, new Session());
    }

    /** With these headers in place of any of the same name and host. Null if none of them is for a host that it allows. */
    public @Nullable SourceAccess withHeaders(List<Header> newer) {
        List<Header> applied = newer.stream()
                .flatMap(header -> hosts.stream()
                        .filter(host -> host.name.equalsIgnoreCase(header.host.name)
                                && (header.host.port == ANY_PORT || header.host.port == host.port))
                        .map(host -> new Header(host, header.name, header.value)))
                .toList();
        Stream<Header> kept = headers.stream()
                .filter(old -> applied.stream()
                        .noneMatch(header -> header.host.equals(old.host) && header.name.equalsIgnoreCase(old.name)));
        return applied.isEmpty()
                ? null
                : new SourceAccess(
                        hosts,
                        Stream.concat(kept, applied.stream()).toList(),
                        authorities,
                        session.yieldingTo(applied));
    }

    public SourceAccess withTops(List<Top> tops) {
        return new SourceAccess(
                hosts,
                headers,
                authorities,
                new Session(session.cookies, session.entrances, session.mirrors, session.ownQueries, tops));
    }

    public boolean allows(URI uri) {
        return (isTls(uri) || "http".equalsIgnoreCase(uri.getScheme()))
                && hosts.stream().anyMatch(host -> host.covers(uri));
    }

    List<Header> headersFor(URI uri) {
        return headers.stream().filter(header -> header.host.covers(uri)).toList();
    }

    static boolean isTls(URI uri) {
        return "https".equalsIgnoreCase(uri.getScheme());
    }

    /** No message repeats a header's value. */
    private static Header parseHeader(String text, @Nullable Host own) {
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
        return new Header(host, name, value);
    }

    /** Throws {@link BadInput} unless it is {@code HOST} or {@code HOST:PORT}. */
    public static Host parseHost(String text) {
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
