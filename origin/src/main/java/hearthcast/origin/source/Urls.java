package hearthcast.origin.source;

import hearthcast.client.index.Uris;
import java.net.URI;
import java.net.URISyntaxException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * URLs as players resolve them (RFC 3986). {@link URI#resolve} follows the older rule, which drops the file's name
 * before a bare query, and it merges slashes that a signature may cover.
 */
public final class Urls {
    private static final Pattern ILLEGAL = Pattern.compile(
            "[^\\w.~!$&'()*+,;=@/:?%\\[\\]-]|%(?!\\p{XDigit}{2})|(?<!//)\\[|(?<!//\\[[\\p{XDigit}:.]{2,45})]");

    private Urls() {}

    /** Escapes what players would escape. Null if it is still no URI. */
    public static @Nullable URI parse(String text) {
        try {
            return new URI(ILLEGAL.matcher(text.split("#", 2)[0])
                    .replaceAll(found -> Matcher.quoteReplacement(Uris.encodePath(found.group()))));
        } catch (URISyntaxException _) {
            return null;
        }
    }

    /** The URL that {@code text} means at {@code base}, without a user or password. Null if it has no host. */
    public static @Nullable URI resolve(@Nullable URI base, String text) {
        URI url = parse(base == null ? text : join(base.toString(), text));
        if (url == null || url.getScheme() == null || url.getHost() == null) {
            return null;
        }
        String query = url.getRawQuery() == null ? "" : "?" + url.getRawQuery();
        return URI.create(site(url) + withoutDots(url.getRawPath()) + query);
    }

    /** Resolves a URL against a base that may itself be relative, and leaves its dots in. */
    public static String join(String base, String uri) {
        if (uri.startsWith("//")) {
            return base.replaceFirst("(?s)^([A-Za-z]+:)?.*", "$1") + uri;
        }
        if (uri.isEmpty() || Uris.isAbsolute(uri)) {
            return uri.isEmpty() ? base : uri;
        }
        String path = Uris.path(base);
        String host = path.replaceFirst("(?s)^((?:[A-Za-z]+:)?//[^/]*)?.*", "$1");
        if (uri.startsWith("/") || (!host.isEmpty() && host.equals(path))) {
            return host + (uri.startsWith("/") ? "" : "/") + uri;
        }
        return (uri.startsWith("?") ? path : path.substring(0, path.lastIndexOf('/') + 1)) + uri;
    }

    /** The URL as a message may show it: without a password or a query. */
    public static String shown(URI url) {
        return site(url) + Objects.requireNonNullElse(url.getRawPath(), "");
    }

    /** Its scheme, host and port. */
    public static String site(URI url) {
        return url.getScheme() + "://" + host(url);
    }

    static String host(URI url) {
        return url.getHost() + (url.getPort() < 0 ? "" : ":" + url.getPort());
    }

    private static String withoutDots(String path) {
        Deque<String> kept = new ArrayDeque<>();
        for (String step : path.replaceFirst("(?<=/)\\.\\.?$", "$0/")
                .replaceFirst("^/", "")
                .split("/", -1)) {
            if (step.equals("..")) {
                kept.pollLast();
            } else if (!step.equals(".")) {
                kept.add(step);
            }
        }
        return "/" + String.join("/", kept);
    }
}
