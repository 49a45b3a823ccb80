package hearthcast.publisher.read;

import hearthcast.BadInput;
import hearthcast.client.index.TrackLayout;
import hearthcast.client.index.Uris;
import hearthcast.common.io.Sha256;
import hearthcast.origin.format.FileRole;
import hearthcast.origin.source.HttpSource;
import hearthcast.origin.source.HttpSource.Patience;
import hearthcast.origin.source.HttpSource.Refused;
import hearthcast.origin.source.SourceAccess;
import hearthcast.origin.source.Urls;
import hearthcast.publisher.read.Input.Flag;
import hearthcast.publisher.read.Locator.Found;
import hearthcast.publisher.read.Reference.Kind;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The files of a package that are fetched over HTTP: it gives each URL a path under the title, and makes the requests.
 * Players get no query that the source wrote, and its paths only if they are public. Thread-safe.
 */
public final class WebFolder {
    public static final Patience ON_DEMAND = new Patience(Duration.ofSeconds(20), 30, 6);

    /** A live stream's next poll is its next try. Its stall holds until {@link #onSegmentsOf} gives one. */
    static final Patience LIVE = new Patience(Duration.ofSeconds(10), 4, 1);

    private static final long LEAST_LIVE_STALL_MS = 3000;

    private static final int SAMPLE_BYTES = 32 << 10;

    /** Some CDNs want the top manifest's token on every file, and others refuse a signature made for another file. */
    private enum Token {
        NONE,
        AS_GIVEN,
        AFTER_REDIRECTS
    }

    interface Request<T> {
        T to(HttpSource http, URI url) throws IOException;
    }

    private final Input input;
    private final SourceAccess access;
    private final Patience patience;
    private final HttpSource http;
    private final @Nullable URI top;
    private final boolean live;
    private final WebNames names;
    private final Renewal renewal;
    private final KnownTokens credentials;
    private final KeyParameters keyParameters;
    private final ChoosingQueries queries = new ChoosingQueries(this);
    private final Set<String> told = ConcurrentHashMap.newKeySet();
    private volatile Consumer<String> notices = _ -> {};
    private volatile Token shared = Token.NONE;

    /** What each file of a package on demand was last read with. */
    private final Map<URI, Token> accepted = new ConcurrentHashMap<>();

    private volatile @Nullable URI topReached;

    /** {@code top} is null if the top manifest is local. */
    WebFolder(@Nullable URI top, Input input, boolean live, Patience patience, Renewal renewal) {
        this.patience = patience;
        this.input = input;
        this.renewal = renewal;
        this.credentials = new KnownTokens(input, patience);
        this.access = input.access();
        this.http = new HttpSource(access, patience, input.has(Flag.ACCEPT_UNFRAMED));
        this.top = top == null ? null : absolute(top, top.toString());
        this.live = live;
        this.keyParameters = new KeyParameters(http);
        this.names = new WebNames(input.secret(), this::looks);
    }

    /** Players keep up with a live source that answers within a segment's time, and a longer wait only holds its rung up. */
    void onSegmentsOf(int durationMs) {
        http.setStall(Duration.ofMillis(
                Math.clamp(durationMs, LEAST_LIVE_STALL_MS, ON_DEMAND.stall().toMillis())));
    }

    void tellTo(Consumer<String> listener) {
        notices = listener;
    }

    /** Each notice is given once. */
    void tell(String notice) {
        if (told.add(notice)) {
            notices.accept(notice);
        }
    }

    Input input() {
        return input;
    }

    WebNames names() {
        return names;
    }

    /** The URL that {@code uri} means in the manifest at {@code base}, without a user or password. */
    public static URI absolute(@Nullable URI base, String uri) {
        URI url = Urls.resolve(base, uri);
        if (url == null) {
            throw new BadInput(Uris.path(uri) + " is not an HTTP URL");
        }
        return url;
    }

    /** Those of a URI's query, decoded. */
    static Map<String, String> parameters(String uri) {
        String query = uri.substring(Uris.path(uri).length()).split("#", 2)[0];
        return Stream.of(query.replaceFirst("^\\?", "").split("&", -1))
                .filter(pair -> !pair.isEmpty())
                .map(pair -> pair.split("=", 2))
                .collect(Collectors.toMap(
                        pair -> pair[0], pair -> pair.length < 2 ? "" : Uris.decode(pair[1]), (a, _) -> a));
    }

    boolean allows(@Nullable URI url) {
        return url != null && access.allows(url);
    }

    SourceAccess access() {
        return http.access();
    }

    /** A base may name a folder, or the one file that holds a representation. */
    void addMirrors(List<URI> bases) {
        http.addMirrors(bases.stream().map(URI::toString).distinct().toList());
        http.addMirrors(bases.stream()
                .map(base -> Locator.folderOf(Urls.shown(base)))
                .distinct()
                .toList());
    }

    /** The top manifests' URLs as they were given, and where the first led. */
    Stream<String> entrances() {
        return Stream.concat(
                input.manifests().stream().filter(one -> Input.url(one) != null),
                Stream.ofNullable(topReached).map(URI::toString));
    }

    /** For the manifest with this path and URL, or with nulls for the whole package. */
    SourceTokens tokens(@Nullable String from, @Nullable URI url) {
        return input.has(Flag.UNSEEN)
                ? new SourceTokens()
                : credentials.tokens(
                        access(), from, Stream.concat(Stream.ofNullable(topReached), Stream.ofNullable(url)));
    }

    KnownTokens credentials() {
        return credentials;
    }

    void onTopReached(@Nullable URI url) {
        topReached = url;
    }

    /** {@code base} is the URL of the manifest at {@code from}, after redirects; null if that is local. */
    Found locate(String from, @Nullable URI base, String uri, Kind kind, boolean ranged) {
        URI url = absolute(base, uri);
        if (!access.allows(url)) {
            throw new BadInput(Urls.shown(url) + " is " + (top == null ? "not a local file" : "on another host")
                    + "; --allow-host " + url.getRawAuthority() + " lets it be fetched");
        }
        String path;
        if (base == null && from.isEmpty()) {
            path = topPath(url);
        } else if (live) {
            path = livePath(from, base, url, kind);
            // A live MPD's files get names of the title's own in any case.
            path = !ManifestFiles.isMpdName(from) && isChosen(path, from, url, kind, ranged)
                    ? WebNames.FOLDER + path
                    : path;
        } else {
            String own = input.isPrivate() ? null : ownPath(from, base, url, name -> name);
            path = names.of(own == null || isChosen(own, from, url, kind, ranged) ? null : own, url, kind, ranged);
        }
        return new Found(path, url, Locator.uriOf(from, path));
    }

    /** Whether a gateway would send a player to this path at a fallback, where it is another file's. */
    private boolean isChosen(String path, String from, URI url, Kind kind, boolean ranged) {
        return !TrackLayout.hasOwnNames(path) && queries.chooses(from, url, kind, live && ranged);
    }

    /** Whether the URL is in the folder of its manifest, or of the top one. */
    boolean isInPackage(URI base, URI url) {
        return ownPath("", base, url, name -> name) != null;
    }

    /** One that the operator gave keeps its name. The folders on the way to a further one are the source's own. */
    private String topPath(URI url) {
        String own = ownPath("", null, url, name -> name);
        boolean keeps = own != null && !(input.isPrivate() && own.contains("/"));
        return names.of(keeps ? own : live ? livePath("", null, url, Kind.PLAYLIST) : null, url, Kind.PLAYLIST, false);
    }

    /** A name that comes back with other bytes gets a version, as it does in a folder. */
    private String livePath(String from, @Nullable URI base, URI url, Kind kind) {
        String path = ownPath(from, base, url, name -> input.isPrivate() ? names.digested(name, kind) : name);
        if (path == null) {
            boolean isOwnHost = top != null && Urls.site(url).equals(Urls.site(top));
            String host = isOwnHost ? "" : url.getRawAuthority();
            return WebNames.FOLDER + names.digested(host + "/" + nameIn("/", url), kind);
        }
        if (input.isPrivate() && !path.startsWith(WebNames.FOLDER)) {
            path = WebNames.FOLDER + path;
        }
        // A manifest's path has no versions, as where one script serves both.
        return path.equals(from) || names.isTaken(path) ? WebNames.FOLDER + path : path;
    }

    /** The URL's path under the title if it is in the package's folder, or null. {@code served} gives its steps there. */
    private @Nullable String ownPath(String from, @Nullable URI base, URI url, UnaryOperator<String> served) {
        String shown = Urls.shown(url);
        if (base != null && shown.startsWith(Locator.folderOf(Urls.shown(base)))) {
            return Locator.resolve(from, served.apply(nameIn(base.getRawPath(), url)));
        }
        return top != null && shown.startsWith(Locator.folderOf(Urls.shown(top)))
                ? Locator.resolve("", served.apply(nameIn(top.getRawPath(), url)))
                : null;
    }

    /** The URL as it is requested. */
    URI asRequested(URI url) {
        URI current = renewal.current(url);
        return with(accepted.getOrDefault(current, shared), current);
    }

    <T> T request(URI url, Request<T> request) throws IOException {
        for (int renewals = 0; ; renewals++) {
            long askedNs = System.nanoTime();
            try {
                return withAnyToken(renewal.current(url), request);
            } catch (Refused e) {
                // The first may have been another request's, and spent by the time that this one has its turn.
                if (renewals == 2 || !renewal.renew(e, askedNs)) {
                    throw e;
                }
            }
        }
    }

    /** Whether a caller without a query, a header or a cookie gets these bytes too. */
    private boolean givesStrangers(URI url, byte[] content) throws IOException {
        if (asRequested(url).getRawQuery() == null
                && access.headers().isEmpty()
                && access().session().cookies().isEmpty()) {
            return true; // That is how they were fetched.
        }
        var stranger = new SourceAccess(access.hosts(), List.of(), access.authorities(), new SourceAccess.Session());
        try {
            return Arrays.equals(
                    content,
                    new HttpSource(stranger, patience, true)
                            .whole(URI.create(Urls.shown(url)), content.length, FileRole.ANYTHING)
                            .bytes());
        } catch (Refused _) {
            return false; // Sources turn a stranger away with almost any status.
        }
    }

    /**
     * Whether a key server on one of the package's hosts gives players the same key without the link's query. A live one may
     * give whichever is current, so it is not asked.
     */
    boolean ignoresQuery(String link) {
        URI url = Urls.resolve(null, link);
        try {
            return !live
                    && url != null
                    && allows(url)
                    && givesStrangers(
                            url, http.whole(url, SAMPLE_BYTES, FileRole.KEY).bytes());
        } catch (Refused _) {
            return false;
        } catch (IOException e) {
            throw new UncheckedIOException(e.getMessage(), e);
        }
    }

    /** What a parameter of a key's link does, as far as its server may be asked. */
    KeyParameters.Use useOf(String name, String link, String without) {
        return allows(Urls.resolve(null, link))
                ? keyParameters.useOf(name, absolute(null, link), absolute(null, without))
                : KeyParameters.Use.UNKNOWN;
    }

    /** Its size, and bytes from its middle, since two languages may have the same size and the same start. */
    private Optional<Object> looks(URI file) {
        if (renewal.isReading()) {
            return Optional.empty();
        }
        try {
            return Optional.of(request(file, (source, url) -> {
                long size = source.stat(url, FileRole.ANYTHING).size();
                int length = (int) Math.min(size, SAMPLE_BYTES);
                return List.of(size, Sha256.hex(source.read(url, (size - length) / 2, length, size)));
            }));
        } catch (Refused e) {
            if (e.isMissing()) {
                return Optional.empty();
            }
            throw new BadInput(String.valueOf(e.getMessage()), e);
        } catch (IOException e) {
            throw new UncheckedIOException(e.getMessage(), e);
        }
    }

    /** Makes a request with whichever of the top URL's tokens the source takes. */
    <T> T withAnyToken(URI url, Request<T> request) throws IOException {
        Set<URI> tried = new HashSet<>();
        Refused denial = null;
        Token likeliest = url.equals(top) ? Token.NONE : accepted.getOrDefault(url, shared);
        for (Token token : List.of(likeliest, Token.NONE, Token.AFTER_REDIRECTS, Token.AS_GIVEN)) {
            URI asked = with(token, url);
            try {
                if (tried.add(asked)) {
                    T answer = request.to(http, asked);
                    shared = denial == null ? shared : token;
                    if (!live) {
                        accepted.put(url, token);
                    }
                    return answer;
                }
            } catch (Refused e) {
                if (!e.isDenial()) {
                    throw e;
                }
                denial = e;
            }
        }
        throw Objects.requireNonNull(denial);
    }

    private URI with(Token token, URI url) {
        URI carrier = token == Token.NONE ? null : token == Token.AS_GIVEN ? top : topReached;
        if (carrier == null
                || carrier.getRawQuery() == null
                || !Urls.site(url).equals(Urls.site(carrier))
                || String.valueOf(url.getRawQuery()).contains(carrier.getRawQuery())) {
            return url;
        }
        http.keepFromMirrors(carrier.getRawQuery());
        return URI.create(Uris.withQuery(url.toString(), carrier.getRawQuery()));
    }

    /** What follows the folder of {@code rawPath}. An escaped slash or dot cannot make a step of its own. */
    private static String nameIn(String rawPath, URI url) {
        String name = Uris.decode(WebNames.withoutSession(
                        url.getRawPath().substring(Locator.folderOf(rawPath).length())))
                .replaceAll("(?<=^|/)\\.\\.(?=/|$)", "__");
        return name.isEmpty() || name.endsWith("/") ? name + "index" : name;
    }
}
