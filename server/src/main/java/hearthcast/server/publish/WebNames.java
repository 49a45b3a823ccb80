package hearthcast.server.publish;

import hearthcast.BadInput;
import hearthcast.server.publish.Reference.Kind;
import java.net.URI;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Gives each fetched file a path of its own that holds no token, and on demand is the same when the source signs its URLs
 * anew. So what holds a token is named by the order in which it is met. Thread-safe.
 */
final class WebNames {
    /** The URLs that have one path but for their queries. */
    private static final class Namesakes {
        final Map<URI, String> paths = new HashMap<>();
        final Map<Object, String> byLooks = new HashMap<>();
        final Map<URI, String> unexamined = new LinkedHashMap<>();
        int files;
    }

    private final UrlTokens tokens;
    private final boolean live;
    private final Function<URI, Optional<Object>> looks;
    private final Map<String, Namesakes> named = new HashMap<>();
    private final Map<String, Integer> hidden = new HashMap<>();

    /** @param looks what is equal for URLs of one file; empty if the file is missing, or its name does not matter */
    WebNames(UrlTokens tokens, boolean live, Function<URI, Optional<Object>> looks) {
        this.tokens = tokens;
        this.live = live;
        this.looks = looks;
    }

    /** With another name for each folder that may hold a token, and for a file that does. */
    String withoutTokens(String path, URI url) {
        String folders = Locator.folderOf(path);
        String name = path.substring(folders.length());
        String left = tokens.scrubName(name);
        if (url.getRawQuery() != null) {
            left = UrlTokens.of(List.of(), List.of(url.toString())).scrubName(left);
        }
        return foldersWithoutTokens(folders) + (left.equals(name) ? name : WebFolder.OTHERS + left);
    }

    private String foldersWithoutTokens(String folders) {
        if (Stream.of(folders.split("/", -1)).noneMatch(tokens::isIn)) {
            return folders;
        }
        return Stream.of(folders.split("/", -1))
                .map(folder -> tokens.isIn(folder) || UrlTokens.mayBeExpiry(folder) ? hide(folder) : folder)
                .collect(Collectors.joining("/"));
    }

    /**
     * The path of the file at this URL, which is {@code plain} unless another file has that. A query may choose the file
     * or only sign a range of it, and a file must not be stored once for each range, so then the source is asked.
     */
    synchronized String of(String plain, URI url, Kind kind, boolean ranged) {
        Namesakes same = named.computeIfAbsent(plain, _ -> new Namesakes());
        String path = same.paths.get(url);
        if (path != null) {
            return path;
        }
        Optional<Object> seen = Optional.empty();
        if (ranged && !(same.unexamined.isEmpty() && same.byLooks.isEmpty())) {
            examine(same);
            seen = looks.apply(url);
            path = seen.map(same.byLooks::get).orElse(null);
        }
        if (path == null) {
            path = same.files++ == 0
                    ? plain
                    : WebFolder.apart(plain, distinction(url.toString(), plain + " " + same.files));
            if (seen.isPresent()) {
                same.byLooks.put(seen.get(), path);
            } else if (kind != Kind.PLAYLIST) {
                same.unexamined.put(url, path);
            }
        }
        same.paths.put(url, path);
        return path;
    }

    synchronized boolean isTaken(String path) {
        return named.containsKey(path);
    }

    /** What tells a file from its namesakes: its URI, unless that may be other at the next reading. */
    String distinction(String uri, String place) {
        return tokens.mayBeSigned(uri) ? place : uri;
    }

    private void examine(Namesakes same) {
        var waiting = new LinkedHashMap<>(same.unexamined);
        same.unexamined.clear();
        waiting.forEach((url, path) -> {
            try {
                looks.apply(url).ifPresent(seen -> same.byLooks.putIfAbsent(seen, path));
            } catch (BadInput _) {
                // If the package needs that file, it is refused when the file is read.
            }
        });
    }

    /** A live stream has no order that two publishers share. */
    private synchronized String hide(String folder) {
        return WebFolder.OTHERS
                + (live ? WebFolder.digest(folder) : hidden.computeIfAbsent(folder, _ -> hidden.size() + 1));
    }
}
