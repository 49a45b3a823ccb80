package hearthcast.publisher.read;

import hearthcast.BadInput;
import hearthcast.client.index.Uris;
import hearthcast.origin.source.Urls;
import hearthcast.publisher.read.Reference.Kind;
import java.net.URI;
import java.util.List;
import java.util.Objects;
import java.util.function.ToLongFunction;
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
        @Nullable URI url,
        ToLongFunction<Reference> sizes) implements Locator {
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
        return url == null || web.isInPackage(url, WebFolder.absolute(url, uri)) ? null : outside(uri);
    }

    @Override
    public boolean mayFetch() {
        return !web.input().access().hosts().isEmpty();
    }

    @Override
    public boolean isPrivate() {
        return web.input().isPrivate();
    }

    @Override
    public long sizeOf(Reference file) {
        return sizes.applyAsLong(file);
    }

    @Override
    public void tell(String notice) {
        web.tell(notice);
    }

    @Override
    public void onListed(Stream<URI> urls) {
        if (isPrivate()) {
            web.credentials().onListed(from, urls);
        }
    }

    @Override
    public SourceTokens tokens() {
        return web.tokens(from, url);
    }

    @Override
    public WaysOut waysOut(Stream<String> uris) {
        Stream<String> manifests =
                Stream.concat(web.entrances(), Stream.ofNullable(url).map(URI::toString));
        return new WaysOut(
                this,
                web.input().keys(),
                web.input().has(Input.Flag.UNSEEN) ? null : web,
                Stream.concat(manifests, uris));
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

    static boolean isUrl(String uri) {
        return uri.startsWith("//") || Uris.path(uri).contains("://");
    }
}
