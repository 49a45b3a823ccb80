package hearthcast.publisher.read;

import hearthcast.client.index.Uris;
import hearthcast.origin.source.Urls;
import java.net.URI;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Says what the URIs in one manifest mean. Whether a file is there is found out when it is read. */
public interface Locator {
    /**
     * A file of the package.
     *
     * @param url where it is fetched, or null if it is in the folder
     * @param uri how the manifest names it to players
     */
    record Found(String path, @Nullable URI url, String uri) {}

    /**
     * Throws {@link hearthcast.BadInput}, with only the cause, if it cannot be part of the package.
     *
     * @param ranged whether only a range of the file is meant
     */
    Found locate(String uri, Reference.Kind kind, boolean ranged);

    /** How a player reaches a key or other side file that is not the package's. Null if it is the package's. */
    @Nullable
    String elsewhere(String uri);

    /** Where the manifest was fetched, after redirects. Null if it was not. */
    default @Nullable URI url() {
        return null;
    }

    /** How a player reaches at the source what the URI names. That of a local manifest stays as it is. */
    default String outside(String uri) {
        URI base = url();
        if (base == null || (Uris.isAbsolute(uri) && !uri.startsWith("//"))) {
            return uri;
        }
        String joined = Urls.join(Urls.shown(base), uri);
        return uri.contains("$") ? joined : Objects.toString(Urls.resolve(null, joined), joined);
    }

    /** Whether some of the package may be fetched, so that its manifests may hold a source's tokens. */
    default boolean mayFetch() {
        return false;
    }

    /** Whether homes may see only what is listed of the manifest, and none of the source's names. */
    default boolean isPrivate() {
        return false;
    }

    /** Where a range that has no last byte ends. Without a source, that is as far as any file goes. */
    default long sizeOf(Reference file) {
        return Long.MAX_VALUE;
    }

    /** Tells the operator, once. */
    default void tell(String notice) {}

    /** Tells the URLs of the manifest's files, in which a private source may give the publisher further credentials. */
    default void onListed(Stream<URI> urls) {}

    /** The credentials that no home may get. */
    default SourceTokens tokens() {
        return new SourceTokens();
    }

    /** Says what players get of the manifest's links and keys. {@code uris} are those of the files that it lists. */
    default WaysOut waysOut(Stream<String> uris) {
        return new WaysOut(this, Input.Keys.ALL, null, Stream.empty());
    }

    /** Which of these places with the same files gives them their names. They are read from any that answers. */
    default String chooseMirror(List<String> bases) {
        return bases.getFirst();
    }

    /** The path that the relative {@code name} means in the manifest at {@code from}, or null if it leads out. */
    static @Nullable String resolve(String from, String name) {
        Deque<String> steps = new ArrayDeque<>();
        for (String step : (folderOf(from) + name).split("/", -1)) {
            if (step.equals("..")) {
                if (steps.pollLast() == null) {
                    return null;
                }
            } else if (!step.isEmpty() && !step.equals(".")) {
                steps.add(step);
            }
        }
        return String.join("/", steps);
    }

    /** A URI by which the manifest at {@code from} reaches {@code path}. */
    static String uriOf(String from, String path) {
        String folder = folderOf(from);
        return path.startsWith(folder)
                ? Uris.encodePath(path.substring(folder.length()))
                : "../".repeat((int) folder.chars().filter(c -> c == '/').count()) + Uris.encodePath(path);
    }

    /** With its last slash. */
    static String folderOf(String path) {
        return path.substring(0, path.lastIndexOf('/') + 1);
    }
}
