package hearthcast.client.directory;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import hearthcast.core.catalog.Title;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * The part of the catalogue with one run of ids: the unit in which it is hashed and fetched. All but three fields are
 * left out when empty, since a page that was stored without them must keep its hash.
 *
 * <p>Pages with negative numbers have only {@code marks}. As pages, servers of 0.6.0 store them and pass them on.
 *
 * @param titles the editions that names lead to
 * @param withdrawn the names of titles that were unpublished or replaced, whose bytes may still be kept
 * @param purged titles whose bytes must be deleted
 * @param replaced those of the withdrawn that players may still finish, by id
 * @param publications of titles and of the withdrawn, where known
 * @param drafts uploads that have begun and are not committed
 * @param fallbacks the {@link hearthcast.client.index.FallbackUrl} of each playable edition that has one
 * @param stamps by id
 * @param marks tombstones and revocations, each on the page that {@link #numberOf} gives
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
        Map<Integer, String> fallbacks,

        @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        Map<Integer, EditionStamps> stamps,

        @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        Map<String, Mark> marks) {
    public static final int IDS = 256;
    public static final CatalogPage EMPTY = new CatalogPage(Map.of(), Map.of(), Set.of());

    /** With the most revocations, a page of marks is as large as a piece of their list. */
    private static final int PAGES_OF_MARKS = 64;

    public CatalogPage {
        titles = sorted(titles);
        withdrawn = sorted(withdrawn);
        purged = Collections.unmodifiableSet(new TreeSet<>(purged));
        replaced = sorted(replaced);
        publications = sorted(publications);
        drafts = sorted(drafts);
        fallbacks = sorted(fallbacks);
        stamps = sorted(stamps);
        marks = Map.copyOf(marks);
    }

    public CatalogPage(Map<Integer, Title> titles, Map<Integer, String> withdrawn, Set<Integer> purged) {
        this(titles, withdrawn, purged, Map.of(), Map.of(), Map.of(), Map.of(), Map.of(), Map.of());
    }

    /** That of the page which has this mark. */
    public static int numberOf(String mark) {
        return -1 - Math.floorMod(mark.hashCode(), PAGES_OF_MARKS);
    }

    /** The editions that can be played, in order of id. */
    List<Title> playable() {
        return Stream.concat(titles.values().stream(), replaced.values().stream())
                .sorted(Comparator.comparingInt(Title::id))
                .toList();
    }

    private static <V> Map<Integer, V> sorted(Map<Integer, V> map) {
        return Collections.unmodifiableMap(new TreeMap<>(map));
    }
}
