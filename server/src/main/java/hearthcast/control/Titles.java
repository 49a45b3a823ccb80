package hearthcast.control;

import hearthcast.BadInput;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Title;
import hearthcast.core.catalog.Track;
import hearthcast.directory.Page;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The catalogue's rules. A command is checked in full before it changes anything. The apply thread owns it. */
final class Titles {
    static final int MAX_PUBLISHED = 200_000;
    private static final int MAX_NAME_CHARS = 255;

    /** A page that the current command is changing. */
    private record Draft(Map<Integer, Title> titles, Map<Integer, String> withdrawn, Set<Integer> purged) {
        Draft(Page page) {
            this(new HashMap<>(page.titles()), new HashMap<>(page.withdrawn()), new HashSet<>(page.purged()));
        }
    }

    private final Map<String, Title> named = new HashMap<>();
    private final Map<Integer, Draft> drafts = new HashMap<>();
    private Map<Integer, Page> pages;
    private int nextId;

    Titles(Map<Integer, Page> pages, int nextId) {
        this.pages = Map.copyOf(pages);
        this.nextId = nextId;
        pages.values().forEach(page -> page.titles().values().forEach(title -> named.put(title.name(), title)));
    }

    /** Immutable. */
    Map<Integer, Page> pages() {
        return pages;
    }

    int nextId() {
        return nextId;
    }

    /** Returns the first id that was free before the command. */
    int apply(Command.OfCatalog command) {
        int firstFree = nextId;
        switch (command) {
            case Command.Allocate(int count) -> allocate(count);
            case Command.Commit(Title title) -> commit(List.of(title), nextId);
            case Command.Load(List<Title> titles) -> commit(titles, SegmentKey.MAX_TITLES);
            case Command.Unpublish(String name) -> withdraw(published(name));
            case Command.Purge(String name) -> purge(name);
            case Command.Announce(String name, int viewers) -> announce(published(name), viewers);
            case Command.SetPopularity(Map<String, Double> shares) -> setPopularity(shares);
        }
        if (!drafts.isEmpty()) {
            Map<Integer, Page> next = new HashMap<>(pages);
            drafts.forEach((number, draft) -> next.put(number, new Page(draft.titles, draft.withdrawn, draft.purged)));
            drafts.clear();
            pages = Map.copyOf(next);
        }
        return firstFree;
    }

    private void allocate(int count) {
        require(count > 0, "the number of title ids must be positive");
        require(count <= SegmentKey.MAX_TITLES - nextId, "all " + SegmentKey.MAX_TITLES + " title ids are used");
        nextId += count;
    }

    private void commit(List<Title> titles, int idLimit) {
        Set<String> names = new HashSet<>();
        Set<Integer> ids = new HashSet<>();
        for (Title title : titles) {
            checkShape(title);
            require(title.id() >= 0 && title.id() < idLimit, "title id " + title.id() + " was not allocated");
            require(names.add(title.name()) && ids.add(title.id()), "'" + title.name() + "' repeats a name or id");
            checkAgainstCatalog(title);
        }
        names.removeIf(named::containsKey);
        require(named.size() + names.size() <= MAX_PUBLISHED, "the catalogue is full at " + MAX_PUBLISHED + " titles");
        for (Title title : titles) {
            Title old = named.get(title.name());
            if (old != null && old.id() != title.id()) {
                withdraw(old);
            }
            put(old == null ? title : inherit(old, title));
            nextId = Math.max(nextId, title.id() + 1);
        }
    }

    private void checkAgainstCatalog(Title title) {
        Page page = pages.getOrDefault(title.id() / Page.IDS, Page.EMPTY);
        require(
                !page.withdrawn().containsKey(title.id()) && !page.purged().contains(title.id()),
                "this edition of '" + title.name() + "' has been unpublished or replaced");
        Title sameId = page.titles().get(title.id());
        require(sameId == null || sameId.name().equals(title.name()), "title id " + title.id() + " is taken");
        Title sameName = named.get(title.name());
        require(sameName == null || sameName.id() <= title.id(), "'" + title.name() + "' has a newer edition");
    }

    static void checkName(String name) {
        require(
                !name.isEmpty()
                        && name.length() <= MAX_NAME_CHARS
                        && name.chars().noneMatch(Character::isISOControl),
                "a title's name must be 1 to " + MAX_NAME_CHARS + " printable characters");
    }

    private static void checkShape(Title title) {
        String name = title.name();
        checkName(name);
        List<Track> tracks = title.tracks();
        require(
                !tracks.isEmpty() && tracks.size() <= SegmentKey.MAX_TRACKS,
                "'" + name + "' must have 1 to " + SegmentKey.MAX_TRACKS + " tracks");
        require(
                isShare(title.popularity()) && title.announcedViewers() >= 0,
                "'" + name + "' has an impossible audience");
        for (Track track : tracks) {
            require(
                    track.kbps() >= 0 && track.segmentBytes() >= 0 && track.segmentMs() >= 0 && track.segments() >= 0,
                    "'" + name + "' has a track with a negative size");
            int lower = track.lower();
            for (int steps = 0;
                    lower != Track.NONE;
                    steps++, lower = tracks.get(lower).lower()) {
                require(
                        lower >= 0 && lower < tracks.size() && steps < tracks.size(),
                        "'" + name + "' has a broken ladder");
            }
        }
    }

    /** A new edition has the old one's audience, and its announcement unless a live event has just ended. */
    private static Title inherit(Title old, Title title) {
        boolean hasEnded = old.live() && !title.live();
        return withAudience(
                title,
                title.popularity() > 0 ? title.popularity() : old.popularity(),
                title.announcedViewers() > 0 || hasEnded ? title.announcedViewers() : old.announcedViewers());
    }

    private void announce(Title title, int viewers) {
        require(viewers >= 0, "an audience cannot be negative");
        put(withAudience(title, title.popularity(), viewers));
    }

    /** Yesterday's figures may name titles that have gone since, so unknown names are passed over. */
    private void setPopularity(Map<String, Double> shares) {
        require(shares.values().stream().allMatch(Titles::isShare), "a popularity must be from 0 to 1");
        shares.forEach((name, share) -> {
            Title title = named.get(name);
            if (title != null) {
                put(withAudience(title, share, title.announcedViewers()));
            }
        });
    }

    private void purge(String name) {
        Set<Integer> editions = new HashSet<>();
        pages.values()
                .forEach(page -> page.withdrawn().forEach((id, withdrawn) -> {
                    if (withdrawn.equals(name)) {
                        editions.add(id);
                    }
                }));
        if (editions.isEmpty() || named.containsKey(name)) {
            Title current = published(name);
            withdraw(current);
            editions.add(current.id());
        }
        for (int id : editions) {
            draft(id).withdrawn.remove(id);
            draft(id).purged.add(id);
        }
    }

    private void withdraw(Title title) {
        named.remove(title.name());
        draft(title.id()).titles.remove(title.id());
        draft(title.id()).withdrawn.put(title.id(), title.name());
    }

    private void put(Title title) {
        named.put(title.name(), title);
        draft(title.id()).titles.put(title.id(), title);
    }

    private Draft draft(int id) {
        return drafts.computeIfAbsent(id / Page.IDS, number -> new Draft(pages.getOrDefault(number, Page.EMPTY)));
    }

    private Title published(String name) {
        Title title = named.get(name);
        if (title == null) {
            throw new BadInput("no title named '" + name + "' is published");
        }
        return title;
    }

    private static Title withAudience(Title title, double popularity, int announcedViewers) {
        return new Title(title.id(), title.name(), title.tracks(), title.live(), popularity, announcedViewers);
    }

    private static boolean isShare(double value) {
        return value >= 0 && value <= 1;
    }

    static void require(boolean condition, String refusal) {
        if (!condition) {
            throw new BadInput(refusal);
        }
    }
}
