package hearthcast.publisher.read;

import hearthcast.client.index.PlaylistLine;
import hearthcast.publisher.read.Playlist.Item;
import hearthcast.publisher.read.Reference.Kind;
import java.net.URI;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Keeps a live ladder's media playlists under the paths that they first had. A CDN may give them new URLs each time that
 * the top playlist is read, with a token or session anywhere in them, so they are known by what it says of them.
 */
public final class Variants {
    /** Ways to know a playlist again, the surest first. */
    private static final List<Function<Item, Object>> MARKS = List.of(
            item -> Objects.toString(file(item).url()),
            item -> List.of(description(item), file(item).sourceName()),
            Variants::description,
            item -> List.of(
                    description(item).replaceAll("BANDWIDTH=\\d+", ""),
                    file(item).sourceName()),
            item -> file(item).path());

    /** What a playlist is to a player. All else may be measured or named afresh for each session. */
    private static final List<String> NATURE = List.of(
            "TYPE", "NAME", "LANGUAGE", "CHANNELS", "CHARACTERISTICS", "FORCED", "CODECS", "RESOLUTION", "VIDEO-RANGE");

    /** Each as it was last listed, by path. */
    private final Map<String, Item> known = new LinkedHashMap<>();

    /** The paths in the last top playlist. */
    private Set<String> listed = Set.of();

    /** Takes on the paths in the top playlist that another publisher gave players. */
    public void adopt(Playlist published) {
        published.items().stream()
                .filter(Variants::isListing)
                .forEach(item -> known.put(file(item).path(), item));
        listed = Set.copyOf(known.keySet());
    }

    public void forget(Predicate<String> path) {
        known.keySet().removeIf(path);
    }

    /** The same top playlist, with a path of its own for each playlist that is fetched. */
    public Playlist named(Playlist top) {
        List<Item> fetched = top.items().stream()
                .filter(item -> isListing(item) && file(item).url() != null)
                .toList();
        Map<URI, String> paths = new HashMap<>();
        for (Function<Item, Object> mark : MARKS) {
            for (Item item : fetched) {
                known.forEach((path, old) -> {
                    if (!paths.containsKey(file(item).url())
                            && !paths.containsValue(path)
                            && mark.apply(old).equals(mark.apply(item))) {
                        paths.put(file(item).url(), path);
                    }
                });
            }
        }
        pairByRank(fetched, paths);
        Set<String> taken = new HashSet<>(known.keySet());
        taken.add(top.path());
        Set<String> noted = new HashSet<>();
        Map<Item, Item> renamed = new HashMap<>();
        for (Item item : fetched) {
            Reference file = file(item);
            String path = paths.computeIfAbsent(file.url(), _ -> untaken(file, taken));
            if (noted.add(path)) {
                known.put(path, item);
            }
            renamed.put(
                    item,
                    new Item(
                            item.line().withUri(Locator.uriOf(top.path(), path)),
                            Reference.whole(Kind.PLAYLIST, path, file.url(), file.where()),
                            item.described(),
                            false));
        }
        listed = noted;
        return new Playlist(
                top.path(),
                top.items().stream()
                        .map(item -> renamed.getOrDefault(item, item))
                        .toList(),
                top.variables());
    }

    /** By the paths in one published top playlist, those in another that are of the same nature, and rank alike in it. */
    public static Map<String, String> counterparts(Playlist top, Playlist other) {
        Map<String, String> paths = new HashMap<>();
        Map<List<String>, List<String>> theirs = ranked(other);
        ranked(top).forEach((nature, own) -> {
            List<String> alike = theirs.getOrDefault(nature, List.of());
            for (int i = 0; i < own.size() && alike.size() == own.size(); i++) {
                paths.put(own.get(i), alike.get(i));
            }
        });
        return paths;
    }

    private static Map<List<String>, List<String>> ranked(Playlist top) {
        return top.items().stream()
                .filter(Variants::isListing)
                .sorted(Comparator.comparingLong(Variants::bandwidth))
                .collect(Collectors.groupingBy(
                        Variants::nature, Collectors.mapping(item -> file(item).path(), Collectors.toList())));
    }

    /** If as many of one nature have gone as have come, they are the same ones, in the order of their bandwidths. */
    private void pairByRank(List<Item> fetched, Map<URI, String> paths) {
        Set<URI> met = new HashSet<>(paths.keySet());
        Map<List<String>, List<Item>> come = fetched.stream()
                .filter(item -> met.add(file(item).url()))
                .sorted(Comparator.comparingLong(Variants::bandwidth))
                .collect(Collectors.groupingBy(Variants::nature));
        come.forEach((nature, items) -> {
            List<String> gone = known.entrySet().stream()
                    .filter(old -> listed.contains(old.getKey())
                            && !paths.containsValue(old.getKey())
                            && nature(old.getValue()).equals(nature))
                    .sorted(Comparator.comparingLong(old -> bandwidth(old.getValue())))
                    .map(Map.Entry::getKey)
                    .toList();
            for (int i = 0; i < items.size() && gone.size() == items.size(); i++) {
                paths.put(file(items.get(i)).url(), gone.get(i));
            }
        });
    }

    private static List<String> nature(Item item) {
        return NATURE.stream().map(name -> attribute(item, name)).toList();
    }

    private static long bandwidth(Item item) {
        return PlaylistLine.wholeNumber(attribute(item, "BANDWIDTH"));
    }

    private static String attribute(Item item, String name) {
        return Objects.toString(
                Objects.requireNonNullElse(item.described(), item.line()).attribute(name), "");
    }

    /** Live playlists that differ only in their queries have one path. */
    private static String untaken(Reference file, Set<String> taken) {
        String path = file.path();
        for (int other = 1; !taken.add(path); other++) {
            path = WebNames.FOLDER + other + "/" + file.name();
        }
        return path;
    }

    private static boolean isListing(Item item) {
        return item.reference() != null && item.reference().kind() == Kind.PLAYLIST;
    }

    private static Reference file(Item item) {
        return Objects.requireNonNull(item.reference());
    }

    private static String description(Item item) {
        PlaylistLine described = item.described();
        PlaylistLine line = described != null ? described : item.line().withUri("");
        return Objects.requireNonNullElse(ListedTags.kept(line, text -> text, _ -> {}), line)
                .text();
    }
}
