package hearthcast.client.directory;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import hearthcast.core.catalog.Title;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * The part of the catalogue with one run of ids: the unit in which it is hashed and fetched. The last four fields are
 * left out when empty, since a page that was stored without them must keep its hash.
 *
 * @param titles the editions that names lead to
 * @param withdrawn the names of titles that were unpublished or replaced, whose bytes may still be kept
 * @param purged titles whose bytes must be deleted
 * @param replaced those of the withdrawn that players may still finish, by id
 * @param publications of titles and of the withdrawn, where known
 * @param drafts uploads that have begun and are not committed
 * @param fallbacks the {@link hearthcast.client.hls.FallbackUrl} of each playable edition that has one
 */
public record CatalogPage(
        Map<Integer, Title> titles,
        Map<Integer, String> withdrawn,
        Set<Integer> purged,

        @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        Map<Integer, Title> replaced,

        @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        Map<Integer, Publication> publications,

        @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        Map<Integer, Publication> drafts,

        @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        Map<Integer, String> fallbacks) {
    public static final int IDS = 256;
    public static final CatalogPage EMPTY = new CatalogPage(Map.of(), Map.of(), Set.of());

    public CatalogPage {
        titles = sorted(titles);
        withdrawn = sorted(withdrawn);
        purged = Collections.unmodifiableSet(new TreeSet<>(purged));
        replaced = sorted(replaced);
        publications = sorted(publications);
        drafts = sorted(drafts);
        fallbacks = sorted(fallbacks);
    }

    public CatalogPage(Map<Integer, Title> titles, Map<Integer, String> withdrawn, Set<Integer> purged) {
        this(titles, withdrawn, purged, Map.of(), Map.of(), Map.of(), Map.of());
    }

    /** This page of a backup, given a later one: what was purged since stays purged, and newer editions are withdrawn. */
    public CatalogPage restoredAfter(CatalogPage later) {
        Set<Integer> deleted = new HashSet<>(purged);
        deleted.addAll(later.purged);
        Map<Integer, String> stored = union(withdrawn, later.withdrawn);
        later.titles.forEach((id, title) -> stored.put(id, title.name()));
        stored.keySet().removeAll(titles.keySet());
        Map<Integer, Publication> begun = without(union(drafts, later.drafts), stored.keySet());
        begun.keySet().removeAll(titles.keySet());
        return new CatalogPage(
                without(titles, deleted),
                without(stored, deleted),
                deleted,
                without(replaced, deleted),
                without(union(publications, later.publications), deleted),
                without(begun, deleted),
                without(fallbacks, deleted));
    }

    /** All that {@link #restoredAfter} takes from a later page, less all mention of some ids. Without the tracks, it is small. */
    public CatalogPage withoutEditions(Set<Integer> leftOut) {
        Map<Integer, String> names = new HashMap<>(withdrawn);
        titles.forEach((id, title) -> names.put(id, title.name()));
        Set<Integer> deleted = new HashSet<>(purged);
        deleted.removeAll(leftOut);
        return new CatalogPage(
                Map.of(),
                without(names, leftOut),
                deleted,
                Map.of(),
                without(publications, leftOut),
                without(drafts, leftOut),
                Map.of());
    }

    /** The editions that can be played, in order of id. */
    List<Title> playable() {
        return Stream.concat(titles.values().stream(), replaced.values().stream())
                .sorted(Comparator.comparingInt(Title::id))
                .toList();
    }

    private static <V> Map<Integer, V> union(Map<Integer, V> first, Map<Integer, V> second) {
        Map<Integer, V> both = new HashMap<>(first);
        both.putAll(second);
        return both;
    }

    private static <V> Map<Integer, V> without(Map<Integer, V> map, Set<Integer> ids) {
        Map<Integer, V> rest = new HashMap<>(map);
        rest.keySet().removeAll(ids);
        return rest;
    }

    private static <V> Map<Integer, V> sorted(Map<Integer, V> map) {
        return Collections.unmodifiableMap(new TreeMap<>(map));
    }
}
