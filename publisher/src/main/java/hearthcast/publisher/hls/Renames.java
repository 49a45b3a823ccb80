package hearthcast.publisher.hls;

import hearthcast.client.index.PlaylistLine;
import hearthcast.publisher.read.Locator;
import hearthcast.publisher.read.Playlist;
import hearthcast.publisher.read.Playlist.Item;
import hearthcast.publisher.read.Reference;
import hearthcast.publisher.read.Reference.Kind;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Keeps an event's local playlists under the paths that they first had, so that the recording leads to their past. One that is new takes
 * the place of one of its kind that the top playlist has dropped. {@link hearthcast.publisher.read.Variants} does the like for fetched
 * ones. For one thread at a time.
 */
final class Renames {
    /** Each as it was last listed, by the path that players have. */
    private final Map<String, Item> known = new HashMap<>();

    /** By those paths, the files that are read in their place. */
    private final Map<String, Reference> files = new HashMap<>();

    /** Takes on the paths in the top playlist that another publisher gave players. */
    void adopt(Playlist published) {
        local(published).forEach(item -> known.put(file(item).path(), item));
    }

    /** @param isEvent whether players have an event's playlist under this path */
    Playlist named(Playlist top, Predicate<String> isEvent) {
        List<String> listed = local(top).map(item -> file(item).path()).toList();
        files.entrySet()
                .removeIf(one -> listed.contains(one.getKey())
                        || !listed.contains(one.getValue().path()));
        Map<String, String> paths = new HashMap<>();
        files.forEach((path, file) -> paths.put(file.path(), path));
        for (Item item : ranked(local(top)).toList()) {
            Reference file = file(item);
            if (!known.containsKey(file.path()) && !paths.containsKey(file.path())) {
                ranked(known.values().stream())
                        .filter(old -> kind(old).equals(kind(item)))
                        .map(old -> file(old).path())
                        .filter(path -> !listed.contains(path) && !files.containsKey(path) && isEvent.test(path))
                        .findFirst()
                        .ifPresent(path -> {
                            files.put(path, file);
                            paths.put(file.path(), path);
                        });
            }
        }
        Playlist named = new Playlist(
                top.path(),
                top.items().stream()
                        .map(item ->
                                isLocal(item) && paths.containsKey(file(item).path())
                                        ? renamed(
                                                item,
                                                top.path(),
                                                Objects.requireNonNull(
                                                        paths.get(file(item).path())))
                                        : item)
                        .toList(),
                top.variables());
        adopt(named);
        return named;
    }

    /** What is read for a playlist that {@link #named} lists. */
    Reference fileOf(Reference listed) {
        return files.getOrDefault(listed.path(), listed);
    }

    /** A media playlist, with its URIs as seen from the path that players have for it. */
    static Playlist movedTo(String path, Playlist read) {
        if (Locator.folderOf(path).equals(Locator.folderOf(read.path()))) {
            return read;
        }
        return new Playlist(
                path,
                read.items().stream()
                        .map(item -> item.reference() == null
                                ? item
                                : new Item(
                                        item.line()
                                                .withUri(Locator.uriOf(
                                                        path, file(item).path())),
                                        item.reference(),
                                        item.described(),
                                        item.gap()))
                        .toList(),
                read.variables());
    }

    private static Item renamed(Item item, String top, String path) {
        return new Item(
                item.line().withUri(Locator.uriOf(top, path)),
                Reference.whole(Kind.PLAYLIST, path, null, file(item).where()),
                item.described(),
                false);
    }

    private static Stream<Item> ranked(Stream<Item> items) {
        return items.sorted(
                Comparator.comparingLong((Item item) -> -PlaylistLine.wholeNumber(attribute(item, "BANDWIDTH")))
                        .thenComparing(item -> file(item).path()));
    }

    private static List<Object> kind(Item item) {
        return List.of(
                attribute(item, "TYPE"),
                attribute(item, "LANGUAGE"),
                attribute(item, "RESOLUTION").isEmpty());
    }

    private static String attribute(Item item, String name) {
        return Objects.toString(
                Objects.requireNonNullElse(item.described(), item.line()).attribute(name), "");
    }

    private static Stream<Item> local(Playlist top) {
        return top.items().stream().filter(Renames::isLocal);
    }

    private static boolean isLocal(Item item) {
        Reference file = item.reference();
        return file != null && file.kind() == Kind.PLAYLIST && file.url() == null;
    }

    private static Reference file(Item item) {
        return Objects.requireNonNull(item.reference());
    }
}
