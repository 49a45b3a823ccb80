package hearthcast.box.broadcast;

import hearthcast.BadInput;
import hearthcast.core.catalog.Title;
import hearthcast.publisher.upload.Superseded;
import hearthcast.server.control.Predecessor;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** Control's catalogue for one name, with the refusals of its {@code Preconditions} and {@code CatalogRules}. */
final class StagedControl {
    static final String NAME = "tv";

    private final NavigableMap<Integer, Title> editions = new TreeMap<>();
    private final NavigableSet<Integer> drafts = new TreeSet<>();
    private final Set<Integer> takeovers = new HashSet<>();
    private final Map<Integer, Integer> standbys = new HashMap<>();

    /** When each edition's end was noted, and when the name was unpublished. */
    private final Map<Integer, Long> endsMs = new HashMap<>();

    /** By programme, when it was first listed. */
    final Map<Long, Long> onAirMs = new HashMap<>();

    private final NavigableSet<Long> removalsMs = new TreeSet<>();
    private int nextId;

    /** Null if the name is not published. */
    Title current() {
        return editions.isEmpty() ? null : editions.lastEntry().getValue();
    }

    /** 0 if the name is not published. */
    long programme() {
        return editions.isEmpty() ? 0 : current().programme();
    }

    List<Title> editions() {
        return List.copyOf(editions.values());
    }

    Title edition(int id) {
        return editions.get(id);
    }

    boolean isReplaced(int id) {
        return editions.containsKey(id) && editions.lastKey() != id;
    }

    int begin(boolean isTakeover) {
        drafts.add(nextId);
        if (isTakeover) {
            takeovers.add(nextId);
        }
        return nextId++;
    }

    boolean isTakeover(int id) {
        return editions.containsKey(id) && takeovers.contains(id);
    }

    /** @param after null if any will do */
    void list(Title title, Predecessor after) throws Superseded {
        Title current = current();
        boolean isRelisted = current != null && current.id() == title.id();
        if (current == null && drafts.contains(title.id()) && takeovers.contains(title.id())) {
            throw new BadInput("it has been unpublished");
        } else if (after != null && !isRelisted && !mayFollow(after)) {
            throw new Superseded();
        } else if (!isRelisted && !drafts.contains(title.id())) {
            throw new BadInput("this edition has been unpublished or replaced, or there is a newer one");
        }
        drafts.headSet(title.id(), true).clear();
        editions.put(title.id(), title);
    }

    private boolean mayFollow(Predecessor after) {
        return editions.isEmpty()
                ? after.edition() == Predecessor.NONE.edition()
                : editions.lastKey() == after.edition() && standbys(after.edition()) <= after.mostStandbys();
    }

    /** Tells whether it was only a draft. */
    boolean discard(int id) {
        return drafts.remove(id);
    }

    void noteEnd(long nowMs) {
        endsMs.putIfAbsent(editions.lastKey(), nowMs);
    }

    boolean hadNotedEnd(int id, long thenMs) {
        return endsMs.getOrDefault(id, Long.MAX_VALUE) <= thenMs;
    }

    boolean wasRemovedBetween(long afterMs, long untilMs) {
        Long next = removalsMs.higher(afterMs);
        return next != null && next <= untilMs;
    }

    void unpublish(boolean purges, long nowMs) {
        removalsMs.add(nowMs);
        editions.clear();
        if (purges) {
            drafts.clear();
        }
    }

    void countStandbys(int id, int more) {
        if (!editions.containsKey(id) || isReplaced(id)) {
            throw new BadInput("title id " + id + " has been unpublished or replaced");
        }
        standbys.merge(id, more, Integer::sum);
    }

    int standbys(int id) {
        return standbys.getOrDefault(id, 0);
    }
}
