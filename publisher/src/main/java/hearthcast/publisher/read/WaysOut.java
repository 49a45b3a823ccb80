package hearthcast.publisher.read;

import hearthcast.BadInput;
import hearthcast.client.index.Uris;
import hearthcast.origin.source.Urls;
import hearthcast.publisher.read.Input.Keys;
import hearthcast.publisher.read.KeyParameters.Use;
import java.net.URI;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What players get of one manifest's links to things outside the title: key servers, ads, clocks. Nothing tells a token from
 * any other part of a URL, so a private source's link passes only for a host that the operator has named. What cannot be
 * published without its link is a {@link BadInput}, with only the cause.
 */
final class WaysOut {
    private static final String LEAVE_REMEDY = "--leave-keys sends players to the source with credentials of their own";
    private static final String COPY_REMEDY = "--copy-keys gives the key to every enrolled home";
    static final String KEY_REMEDIES = COPY_REMEDY + ", and " + LEAVE_REMEDY;

    private final Locator locator;
    private final Keys keys;
    private final SourceTokens tokens;

    /** Null if no home gets the manifest. */
    private final @Nullable WebFolder source;

    /** The same, but null too unless the source is private. */
    private final @Nullable WebFolder web;

    /** The names in the queries with which the package is fetched. */
    private final Set<String> parameters = new HashSet<>();

    /** Those names with their values, each with a URI that has it. */
    private final Map<Map.Entry<String, String>, String> pairs = new HashMap<>();

    /** The values in those queries, and the names of the folders from which it is fetched. */
    private final Set<String> steps = new HashSet<>();

    /** @param own the URLs of the manifests, and the URIs of the files that this one lists */
    WaysOut(Locator locator, Keys keys, @Nullable WebFolder source, Stream<String> own) {
        this.locator = locator;
        this.keys = keys;
        this.tokens = locator.tokens();
        this.source = source;
        this.web = locator.isPrivate() ? source : null;
        own.forEach(uri -> {
            parameters.addAll(WebFolder.parameters(uri).keySet());
            WebFolder.parameters(uri).entrySet().forEach(pair -> pairs.putIfAbsent(pair, uri));
            steps.addAll(WebFolder.parameters(uri).values());
            steps.addAll(stepsOf(Locator.folderOf(Uris.path(uri))));
        });
    }

    void onLeftOut(String what) {
        tell("Players do not get " + what + ", which may hold a token; --public-urls passes it.");
    }

    /** For a playlist that steers players among CDNs. Whoever makes its URLs public expects those to stay in reach. */
    void onPathways(List<String> names) {
        String loss = "pathways " + String.join(", ", names) + " all lead to the gateway, and none to its own CDN";
        if (source != null && web == null) {
            throw new BadInput("its " + loss + "; publish a top playlist with one pathway, which may be a local file"
                    + " with its URLs, and give a CDN to `set --fallback`");
        }
        tell("The steering " + loss + ".");
    }

    /** Whether a playlist keeps its steering server. That may clone a pathway onto another host, where nothing is verified. */
    boolean keepsSteering() {
        if (source != null) {
            source.tell("Players do not get EXT-X-CONTENT-STEERING, whose server could lead them off the gateway;"
                    + " give a CDN to `set --fallback`.");
        }
        return source == null;
    }

    /** How a player reaches at the source something that playing does not need. Null if the link is to be left out. */
    @Nullable
    String link(String uri) {
        String link = locator.outside(uri);
        if (web == null) {
            return without(link, tokens::areInChosen);
        }
        if (!isNamed(link)) {
            tell("A link is left out, as it may hold a token; " + remedy(link) + ".");
            return null;
        }
        String left = without(link, this::isCarried);
        if (!left.equals(link)) {
            tell("A link loses a parameter that the package is fetched with; --public-urls passes it.");
        }
        return left;
    }

    String licence(String uri) {
        return server(uri, false);
    }

    /**
     * How a player reaches a key, or null if it is copied.
     *
     * @param isPlain whether the URI gives the key itself, and is no DRM system's
     */
    @Nullable
    String key(String uri, boolean isPlain) {
        if (locator.url() == null && locator.elsewhere(uri) == null) {
            if (keys != Keys.ALL && !PackageKeys.isLocalFile(uri, parameters)) {
                throw new BadInput(Uris.path(uri) + " may be a key server, and would not be found at the gateway; give"
                        + " its whole URL, or --copy-keys to give the file to every enrolled home");
            }
            return null;
        }
        String link = locator.outside(uri);
        if (keys == Keys.ALL && isPlain && locator.mayFetch() && link.matches("(?is)https?://.*")) {
            return null;
        }
        if (keys != Keys.LOCAL_FILES && PackageKeys.isFile(uri, parameters) && locator.elsewhere(uri) == null) {
            checkCopy(KEY_REMEDIES);
            return null;
        }
        return server(uri, isPlain);
    }

    /** For a key that is written into the manifest. */
    void onEmbeddedKey() {
        if (locator.url() != null) {
            checkCopy(COPY_REMEDY);
        }
    }

    /** A source may admit its publisher by a folder or an address, and then no request shows that a key is guarded. */
    private void checkCopy(String remedies) {
        if (source != null && keys != Keys.ALL) {
            throw new BadInput("the source may give this key only to the publisher; " + remedies);
        }
    }

    private String server(String uri, boolean isPlain) {
        String link = shortened(locator.outside(uri), isPlain);
        if (tokens.areInChosen(link)) {
            throw new BadInput(SourceTokens.REFUSAL);
        }
        return link;
    }

    /** A key or licence server would deny a player whose link has lost a part, so that is never done unasked. */
    private String shortened(String link, boolean isPlain) {
        if (link.regionMatches(true, 0, "data:", 0, 5)) {
            return link;
        }
        boolean leaves = keys == Keys.LOCAL_FILES && locator.mayFetch();
        String left = leaves ? without(link, pair -> isPackages(pair, link, isPlain)) : link;
        boolean isCarried = !leaves && !link.equals(without(link, this::isCarried));
        if (web == null || (isNamed(link) && !isCarried)) {
            return left;
        }
        String bare = without(left, _ -> true);
        // A DRM system's own scheme names a key, and leads to no server.
        boolean mayShowPath =
                keys == Keys.LOCAL_FILES || isNamed(link) || isApart(link) || !link.matches("(?is)(https?:)?//.*");
        boolean hasLogin = Uris.path(link).matches("(?s)[^/]*//[^/]*@.*|.*;\\w+=.*");
        if (mayShowPath && !hasLogin && bare.equals(left)) {
            return bare;
        }
        if (mayShowPath && !hasLogin && isPlain && web.ignoresQuery(link)) {
            tell("A key's URL loses its query, without which its server gives the same key; " + remedy(link) + ".");
            return bare;
        }
        String copy = isPlain ? "--copy-keys gives the key to every enrolled home; " : "";
        throw new BadInput("its URL may hold a token, which every home would get; " + copy
                + (isCarried ? LEAVE_REMEDY + "; --public-urls passes it as it is" : remedy(link)));
    }

    private boolean isNamed(String link) {
        return web != null && web.input().linkHosts().stream().anyMatch(host -> host.covers(link));
    }

    /** Whether it leads to a host of the package, by a path that has no parameter and nothing of the package's own URLs. */
    private boolean isApart(String link) {
        return web != null
                && web.allows(Urls.resolve(null, link))
                && !PackageKeys.hasParameter(Uris.path(link))
                && Collections.disjoint(steps, stepsOf(link));
    }

    private boolean isCarried(String pair) {
        return parameters.contains(pair.split("=", 2)[0]);
    }

    /**
     * Whether a key's link has to lose this parameter. A key server may use one of the package's names for an id, even with the
     * same value, and a CDN may sign each URL with another. So where the name does not tell, the key server does.
     */
    private boolean isPackages(String pair, String link, boolean isPlain) {
        if (source == null || !(isCarried(pair) || tokens.areIn(pair))) {
            return false;
        }
        String name = pair.split("=", 2)[0];
        String value = WebFolder.parameters("?" + pair).getOrDefault(name, "");
        boolean isShort = (value.isEmpty() ? name : value).length() < SourceTokens.LEAST_CHARS;
        if (SourceTokens.isCredential(name)) {
            return true;
        }
        boolean isSame = pairs.containsKey(Map.entry(name, value));
        if (isShort && !isSame) {
            return false;
        }
        Use use = isPlain ? source.useOf(name, link, without(link, pair::equals)) : Use.UNKNOWN;
        boolean isFilesToken = PackageKeys.isFile(link, parameters) && use != Use.CHOOSES && !isShort;
        // Of several ids, one may be the server's default.
        if (use == Use.ADMITS || (use == Use.IDLE && isSame) || isFilesToken || admits(source, name, value)) {
            return true;
        }
        if (use == Use.CHOOSES && isShort) {
            return false;
        }
        throw new BadInput(
                "its parameter " + name + " may name the key or be a token; --public-urls without --leave-keys"
                        + " gives every home the URL as it is" + (isPlain ? ", and " + COPY_REMEDY : ""));
    }

    /** Whether the package's own files are denied without it. */
    private boolean admits(WebFolder source, String name, String value) {
        String uri = pairs.get(Map.entry(name, value));
        URI url = uri == null ? null : Urls.resolve(locator.url(), uri);
        return url != null && source.credentials().admits(value.isEmpty() ? name : value, url);
    }

    /** Each player fills in a variable that is left with a value of its own, so that stays. */
    private static String without(String link, Predicate<String> isUnwanted) {
        String path = Uris.path(link);
        List<String> all = Stream.of(link.substring(Math.min(link.length(), path.length() + 1))
                        .split("&"))
                .filter(pair -> !pair.isEmpty())
                .toList();
        List<String> kept = all.stream()
                .filter(pair -> pair.matches("[\\w-]*=\\{\\$[\\w-]+}") || !isUnwanted.test(pair))
                .toList();
        return kept.equals(all) ? link : path + (kept.isEmpty() ? "" : "?") + String.join("&", kept);
    }

    private static Set<String> stepsOf(String uri) {
        return Stream.of(Uris.path(uri)
                        .replaceFirst("^(?:[A-Za-z]+:)?//[^/]*", "")
                        .split("/"))
                .filter(step -> !step.isEmpty())
                .map(Uris::decode)
                .collect(Collectors.toSet());
    }

    private static String remedy(String link) {
        URI url = Urls.resolve(null, Uris.path(link));
        return "if it is no secret, give " + (url == null ? "--public-urls" : "--link-host " + url.getRawAuthority());
    }

    private void tell(String notice) {
        if (web != null) {
            web.tell(notice);
        }
    }
}
