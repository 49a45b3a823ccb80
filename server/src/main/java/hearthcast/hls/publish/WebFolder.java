package hearthcast.hls.publish;

import hearthcast.BadInput;
import hearthcast.cluster.Sha256;
import hearthcast.hls.Uris;
import hearthcast.hls.publish.Locator.Found;
import hearthcast.source.HttpSource;
import hearthcast.source.HttpSource.Refused;
import hearthcast.source.SourceAccess;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.URI;
import java.net.URISyntaxException;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The files of a package that are fetched over HTTP: it gives each URL a path under the title, and makes the requests.
 * Players get no query that the source wrote, since that is where its tokens are. Thread-safe.
 */
final class WebFolder {
    /** Holds what lies outside the top manifest's folder, or has the same path as another file. */
    static final String OTHERS = "hearthcast-files/";

    private static final Pattern ILLEGAL = Pattern.compile(
            "[^\\w.~!$&'()*+,;=@/:?%\\[\\]-]|%(?!\\p{XDigit}{2})|(?<!//)\\[|(?<!//\\[[\\p{XDigit}:.]{2,45})]");
    private static final Duration STALL = Duration.ofSeconds(20);
    private static final int TRIES = 6;
    private static final Duration FIRST_PAUSE = Duration.ofMillis(250);

    /** A live stream's next poll is its next try, and its other rungs are waiting. */
    private static final Duration LIVE_STALL = Duration.ofSeconds(3);

    interface Request<T> {
        T to(HttpSource http, URI url) throws IOException;
    }

    private final SourceAccess access;
    private final HttpSource http;
    private final @Nullable URI top;
    private final boolean live;
    private final Map<String, URI> named = new ConcurrentHashMap<>();
    private volatile boolean sharesToken;

    /** {@code top} is null if the top manifest is local. */
    WebFolder(@Nullable URI top, SourceAccess access, boolean live) {
        this.access = access;
        this.http = new HttpSource(access, live ? LIVE_STALL : STALL);
        this.top = top == null ? null : absolute(top, top.toString());
        this.live = live;
    }

    /** Escapes what players would escape. Null if it is still no URI. */
    static @Nullable URI parse(String text) {
        try {
            return new URI(ILLEGAL.matcher(text.split("#", 2)[0])
                    .replaceAll(found -> Matcher.quoteReplacement(Uris.encodePath(found.group()))));
        } catch (URISyntaxException _) {
            return null;
        }
    }

    /** The URL that {@code uri} means in the manifest at {@code base}, without a user or password. */
    static URI absolute(@Nullable URI base, String uri) {
        URI parsed = parse(base != null && uri.startsWith("?") ? base.getRawPath() + uri : uri);
        URI url = parsed == null || base == null ? parsed : base.resolve(parsed);
        if (url == null || url.getScheme() == null || url.getHost() == null) {
            throw new BadInput(Uris.path(uri) + " is not an HTTP URL");
        }
        String query = url.getRawQuery() == null ? "" : "?" + url.getRawQuery();
        String path = url.normalize().getRawPath().replaceFirst("^(/\\.\\.)+(?=/)|^$", "");
        return URI.create(
                HttpSource.shown(url.resolve("/")).replaceFirst("/$", "") + (path.isEmpty() ? "/" : path) + query);
    }

    /** {@code base} is the URL of the manifest at {@code from}, after redirects; null if that is local. */
    Found locate(String from, @Nullable URI base, String uri, Reference.Kind kind, boolean ranged) {
        URI url = absolute(base, uri);
        if (!access.allows(url)) {
            throw new BadInput(HttpSource.shown(url) + " is " + (top == null ? "not a local file" : "on another host")
                    + "; --allow-host " + url.getRawAuthority() + " lets it be fetched");
        }
        String path = ownPath(from, base, url);
        if (path == null) {
            path = OTHERS + url.getRawAuthority().replace(':', '_') + "/" + Locator.resolve("", nameIn("/", url));
        }
        // A live name that comes back with other bytes gets a version instead, as it does in a folder.
        if (!live || kind == Reference.Kind.PLAYLIST) {
            URI first = named.computeIfAbsent(path, _ -> url);
            if (ranged ? !HttpSource.shown(first).equals(HttpSource.shown(url)) : !first.equals(url)) {
                path = OTHERS + digest(ranged ? HttpSource.shown(url) : url.toString()) + "/"
                        + path.substring(path.lastIndexOf('/') + 1);
            }
        }
        return new Found(path, url, Locator.uriOf(from, path));
    }

    /** The URL's path under the title if it is in the package's folder, or null. */
    @Nullable
    String ownPath(String from, @Nullable URI base, URI url) {
        String shown = HttpSource.shown(url);
        if (base != null && shown.startsWith(Locator.folderOf(HttpSource.shown(base)))) {
            return Locator.resolve(from, nameIn(base.getRawPath(), url));
        }
        return top != null && shown.startsWith(Locator.folderOf(HttpSource.shown(top)))
                ? Locator.resolve("", nameIn(top.getRawPath(), url))
                : null;
    }

    static String digest(String text) {
        return Sha256.ofToken(text).substring(0, 16);
    }

    /** The URL as it is requested. */
    URI withToken(URI url) {
        return sharesToken && mayTakeToken(url) ? plusToken(url) : url;
    }

    <T> T request(URI url, Request<T> request) throws IOException {
        for (int tries = 1; ; tries++) {
            try {
                return once(url, request);
            } catch (Refused e) {
                throw e;
            } catch (IOException e) {
                if (live || tries == TRIES) {
                    throw e;
                }
            }
            try {
                Thread.sleep(FIRST_PAUSE.multipliedBy(1L << (tries - 1)));
            } catch (InterruptedException _) {
                Thread.currentThread().interrupt();
                throw new InterruptedIOException("interrupted");
            }
        }
    }

    /** Some CDNs want the top manifest's token on every file, and others refuse a signature made for another file. */
    private <T> T once(URI url, Request<T> request) throws IOException {
        URI asked = withToken(url);
        try {
            return request.to(http, asked);
        } catch (Refused e) {
            if ((e.status() != 401 && e.status() != 403) || !mayTakeToken(asked)) {
                throw e;
            }
            T answer = request.to(http, plusToken(url));
            sharesToken = true;
            return answer;
        }
    }

    private boolean mayTakeToken(URI url) {
        return top != null
                && top.getRawQuery() != null
                && url.resolve("/").equals(top.resolve("/"))
                && !String.valueOf(url.getRawQuery()).contains(top.getRawQuery());
    }

    private URI plusToken(URI url) {
        return URI.create(
                Uris.withQuery(url.toString(), Objects.requireNonNull(top).getRawQuery()));
    }

    /** What follows the folder of {@code rawPath}. An escaped slash or dot cannot make a step of its own. */
    private static String nameIn(String rawPath, URI url) {
        String name = Uris.decode(
                        url.getRawPath().substring(Locator.folderOf(rawPath).length()))
                .replaceAll("(?<=^|/)\\.\\.(?=/|$)", "__");
        return name.isEmpty() || name.endsWith("/") ? name + "index" : name;
    }
}
