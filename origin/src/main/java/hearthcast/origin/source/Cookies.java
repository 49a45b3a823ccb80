package hearthcast.origin.source;

import io.netty.handler.codec.http.cookie.ClientCookieDecoder;
import java.net.URI;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The cookies that a source has set (RFC 6265). Thread-safe. The JDK's jar follows RFC 2965, which quotes the value of a
 * cookie that has a Max-Age, and no CDN accepts that.
 */
public final class Cookies {
    private static final int MOST = 256;

    /** Its domain has a leading dot if it goes to the hosts below that too. */
    public record Cookie(String name, String value, String domain, String path, boolean secure, long expiresMs) {
        boolean isFor(String host) {
            return domain.startsWith(".")
                    ? ("." + host.toLowerCase(Locale.ROOT)).endsWith(domain)
                    : domain.equalsIgnoreCase(host);
        }

        private boolean goesTo(URI url) {
            return isFor(url.getHost())
                    && (url.getRawPath() + "/").startsWith(path.endsWith("/") ? path : path + "/")
                    && (!secure || SourceAccess.isTls(url))
                    && System.currentTimeMillis() < expiresMs;
        }

        @Override
        public String toString() {
            return name + " for " + domain;
        }
    }

    private final List<Cookie> jar;

    Cookies(List<Cookie> known) {
        jar = new ArrayList<>(known);
    }

    synchronized List<Cookie> all() {
        return List.copyOf(jar);
    }

    /** The value of a request's Cookie header, or empty. {@code given} is the operator's, which the source may renew. */
    synchronized String header(URI url, String given) {
        List<Cookie> own = jar.stream()
                .filter(cookie -> cookie.goesTo(url))
                .sorted(Comparator.comparingInt(cookie -> -cookie.path.length()))
                .toList();
        Stream<String> kept = Stream.of(given.split(";", -1))
                .map(String::strip)
                .filter(pair -> !pair.isEmpty() && own.stream().noneMatch(one -> pair.startsWith(one.name + "=")));
        return Stream.concat(own.stream().map(one -> one.name + "=" + one.value), kept)
                .collect(Collectors.joining("; "));
    }

    /** Takes a Set-Cookie header of the answer from this URL. */
    synchronized void set(URI url, String header) {
        var sent = ClientCookieDecoder.LAX.decode(header);
        if (sent == null) {
            return;
        }
        String domain = Objects.requireNonNullElse(sent.domain(), "").toLowerCase(Locale.ROOT);
        String path = String.valueOf(sent.path());
        Cookie cookie = new Cookie(
                sent.name(),
                sent.wrap() ? '"' + sent.value() + '"' : sent.value(),
                domain.isEmpty() ? url.getHost() : domain.replaceFirst("^\\.?", "."),
                path.startsWith("/") ? path : url.getRawPath().replaceFirst("[^/]*$", ""),
                sent.isSecure(),
                sent.maxAge() == Long.MIN_VALUE
                        ? Long.MAX_VALUE
                        : System.currentTimeMillis() + 1000L * Math.clamp(sent.maxAge(), 0, Integer.MAX_VALUE));
        if (cookie.isFor(url.getHost())) {
            jar.removeIf(old ->
                    old.name.equals(cookie.name) && old.domain.equals(cookie.domain) && old.path.equals(cookie.path));
            jar.add(cookie);
            if (jar.size() > MOST) {
                jar.removeFirst();
            }
        }
    }
}
