package hearthcast.server.publish;

import hearthcast.BadInput;
import hearthcast.client.hls.Uris;
import hearthcast.server.publish.Reference.Kind;
import hearthcast.server.source.Urls;
import java.net.URI;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the URIs mean in one of a package's manifests.
 *
 * @param folder null unless the top manifest is local
 * @param from the manifest's path
 * @param url where it was fetched, after redirects; null if it is local
 */
record PackageLocator(
        @Nullable PackageFolder folder,
        WebFolder web,
        String from,
        @Nullable URI url) implements Locator {
    @Override
    public Found locate(String uri, Kind kind, boolean ranged) {
        if (folder == null || url != null || isUrl(uri)) {
            return web.locate(from, url, uri, kind, ranged);
        }
        Found found = folder.locate(from, uri);
        if (found == null) {
            throw new BadInput(uri + " leads outside the playlist's folder");
        }
        return found;
    }

    @Override
    public @Nullable String elsewhere(String uri) {
        if (Uris.isAbsolute(uri)) {
            Found named = folder == null || isUrl(uri) ? null : folder.locate(from, uri);
            return named != null && folder != null && folder.exists(named) ? null : outside(uri);
        }
        return url == null || web.ownPath(from, url, WebFolder.absolute(url, uri)) != null ? null : outside(uri);
    }

    @Override
    public boolean mayFetch() {
        return !web.input().access().hosts().isEmpty();
    }

    @Override
    public WaysOut waysOut(Stream<String> uris) {
        List<String> listed = uris.toList();
        List<String> own = url == null ? List.of() : List.of(url.toString());
        boolean isSecret = mayFetch() && !web.input().hasPublicUrls();
        return new WaysOut(
                this,
                web.input().keys(),
                isSecret
                        ? UrlTokens.of(
                                        Stream.concat(web.entrances(), own.stream())
                                                .toList(),
                                        listed)
                                .asking(askable(listed), web::demands)
                        : null,
                Stream.concat(own.stream(), listed.stream())
                        .flatMap(uri -> WebFolder.parameters(uri).keySet().stream())
                        .collect(Collectors.toSet()),
                web::tell);
    }

    @Override
    public String chooseMirror(List<String> bases) {
        List<String> usable = bases.stream()
                .filter(base -> web.allows(Urls.resolve(url, base)))
                .toList();
        if (usable.isEmpty() || (url == null && !isUrl(bases.getFirst()))) {
            return bases.getFirst();
        }
        web.addMirrors(usable.stream()
                .map(base -> Objects.requireNonNull(Urls.resolve(url, base)))
                .toList());
        return usable.getFirst();
    }

    /** The manifests' URLs, and that of the first file with a query, unless that is a template. */
    private Stream<URI> askable(List<String> listed) {
        Stream<String> file =
                listed.stream().filter(uri -> uri.matches("[^?$]+\\?[^$]+")).limit(1);
        return Stream.of(web.entrances(), Stream.ofNullable(url).map(URI::toString), file)
                .flatMap(some -> some)
                .flatMap(uri -> Stream.ofNullable(Urls.resolve(url, uri)))
                .filter(web::allows)
                .distinct();
    }

    static boolean isUrl(String uri) {
        return uri.startsWith("//") || Uris.path(uri).contains("://");
    }
}
