package hearthcast.directory;

import hearthcast.core.catalog.Title;
import java.util.Collections;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * The part of the catalogue with one run of ids: the unit in which it is hashed and fetched.
 *
 * @param withdrawn the names of titles that were unpublished or replaced, whose bytes may still be kept
 * @param purged titles whose bytes must be deleted
 */
public record Page(Map<Integer, Title> titles, Map<Integer, String> withdrawn, Set<Integer> purged) {
    public static final int IDS = 256;
    public static final Page EMPTY = new Page(Map.of(), Map.of(), Set.of());

    public Page {
        titles = Collections.unmodifiableMap(new TreeMap<>(titles));
        withdrawn = Collections.unmodifiableMap(new TreeMap<>(withdrawn));
        purged = Collections.unmodifiableSet(new TreeSet<>(purged));
    }
}
