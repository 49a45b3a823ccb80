package hearthcast.server.control;

import hearthcast.BadInput;
import hearthcast.client.directory.CatalogPage;
import hearthcast.client.directory.Publication;
import hearthcast.client.hls.FallbackUrl;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Title;
import hearthcast.core.catalog.Track;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/** The catalogue's rules. A command is checked in full before it changes anything. The apply thread owns it. */
final class CatalogRules {
    static final int MAX_PUBLISHED = 200_000;
    static final String NO_SUCH_TITLE = "no title named ";
    private static final int MAX_NAME_CHARS = 255;
    private static final int MAX_FINGERPRINT_CHARS = 64;

    /** A page that the current command is changing. */
    private static final class Edit {
        final Map<Integer, Title> titles;
        final Map<Integer, String> withdrawn;
        final Set<Integer> purged;
        final Map<Integer, Title> replaced;
        final Map<Integer, Publication> publications;
        final Map<Integer, Publication> drafts;
        final Map<Integer, String> fallbacks;

        Edit(CatalogPage page) {
            titles = new HashMap<>(page.titles());
            withdrawn = new HashMap<>(page.withdrawn());
            purged = new HashSet<>(page.purged());
            replaced = new HashMap<>(page.replaced());
            publications = new HashMap<>(page.publications());
            drafts = new HashMap<>(page.drafts());
            fallbacks = new HashMap<>(page.fallbacks());
        }

        CatalogPage toPage() {
            fallbacks.keySet().removeIf(id -> !titles.containsKey(id) && !replaced.containsKey(id));
            return new CatalogPage(titles, withdrawn, purged, replaced, publications, drafts, fallbacks);
        }
    }

    private final Map<String, Title> named = new HashMap<>();
    private final Map<Integer, Edit> edits = new HashMap<>();
    private Map<Integer, CatalogPage> pages;
    private int nextId;

    CatalogRules(Map<Integer, CatalogPage> pages, int nextId) {
        this.pages = Map.copyOf(pages);
        this.nextId = nextId;
        pages.values().forEach(page -> page.titles().values().forEach(title -> named.put(title.name(), title)));
    }

    /** Immutable. */
    Map<Integer, CatalogPage> pages() {
        return pages;
    }

    boolean isListed(int id) {
        return page(id).titles().containsKey(id);
    }

    int nextId() {
        return nextId;
    }

    /** Returns the first id that the command gave out, if it gave any. */
    int apply(Command.OfCatalog command, long nowMs) {
        int first = nextId;
        switch (command) {
            case Command.CatchUpPage(int number, CatalogPage theirs) -> catchUp(number, theirs);
            case Command.RelistKeeping(List<Title> later) -> later.forEach(this::relistKeeping);
            case Command.TakeListing(long _, List<Title> listed, Map<Integer, String> unpublished) -> {
                listed.forEach(this::takeListed);
                unpublished.forEach(this::takeUnpublished);
            }
            case Command.KeepPlayable(List<Title> editions) -> editions.forEach(this::keepPlayable);
            case Command.StopPlaying(List<Integer> editions) ->
                editions.stream()
                        .filter(this::isReplaced)
                        .forEach(id -> edit(id).replaced.remove(id));
            case Command.Refresh refresh -> refresh(refresh);
            case Command.Allocate(int count) -> allocate(count);
            case Command.Begin begin ->
                first = begin(new Publication(begin.name(), begin.fingerprint(), begin.inPlace(), nowMs)
                        .withNonce(begin.nonce()));
            case Command.Publish(Title title, var _) -> publish(title, nowMs);
            case Command.StandBy(int edition) -> countStandbys(edition, 1, nowMs);
            case Command.StandDown(int edition) -> countStandbys(edition, -1, nowMs);
            case Command.End(int edition) -> end(edition);
            case Command.EndStored(int edition) -> {
                end(edition);
                amend(edition, nowMs, Publication::withEnd);
            }
            case Command.Relink(int edition, long version) ->
                amend(edition, nowMs, was -> was.withLinksVersion(version));
            case Command.Discard(List<Integer> ids) ->
                eraseUnlisted(ids, id -> !page(id).withdrawn().containsKey(id));
            case Command.Expire(List<Integer> ids) -> eraseUnlisted(ids, this::isReplaced);
            case Command.Erase(List<Integer> ids) -> eraseUnlisted(ids, _ -> true);
            case Command.Load(List<Title> titles) -> commit(titles, SegmentKey.MAX_TITLES);
            case Command.Unpublish(String name) -> unpublish(published(name));
            case Command.Purge(String name) -> purge(name);
            case Command.SetPopularity(Map<String, Double> shares) -> setPopularity(shares);
            case Command.SetFallbacks(Map<String, String> urls) -> setFallbacks(urls);
        }
        if (!edits.isEmpty()) {
            Map<Integer, CatalogPage> next = new HashMap<>(pages);
            edits.forEach((number, edit) -> next.put(number, edit.toPage()));
            edits.clear();
            pages = Map.copyOf(next);
        }
        return first;
    }

    private void catchUp(int number, CatalogPage theirs) {
        CatalogPage ours = pages.getOrDefault(number, CatalogPage.EMPTY);
        ours.titles().values().stream()
                .filter(title -> theirs.purged().contains(title.id()))
                .forEach(title -> named.remove(title.name()));
        edits.put(number, new Edit(ours.restoredAfter(theirs)));
        nextId = Math.max(nextId, (number + 1) * CatalogPage.IDS);
    }

    private void relistKeeping(Title later) {
        Title old = named.get(later.name());
        if (old != null && old.id() < later.id() && !page(later.id()).purged().contains(later.id())) {
            withdraw(old);
            setFallback(later.id(), page(old.id()).fallbacks().getOrDefault(old.id(), ""));
            edit(later.id()).withdrawn.remove(later.id());
            put(later);
            nextId = Math.max(nextId, later.id() + 1);
            edit(later.id()).replaced.remove(later.id());
            edit(old.id()).replaced.put(old.id(), withAudience(old, 0, 0));
        }
    }

    private void takeListed(Title theirs) {
        int id = theirs.id();
        CatalogPage page = page(id);
        Title sameId = page.titles().get(id);
        Publication draft = page.drafts().get(id);
        if (sameId != null) {
            if (sameId.name().equals(theirs.name()) && sameId.isSameEdition(theirs)) {
                put(withAudience(sameId, theirs.popularity(), theirs.announcedViewers()));
            }
        } else if (!page.purged().contains(id)
                && (draft == null || draft.nonce().equals(theirs.nonce()))) {
            relistKeeping(theirs);
            if (!named.containsKey(theirs.name()) && !page.withdrawn().containsKey(id)) {
                put(theirs);
                nextId = Math.max(nextId, id + 1);
            }
        }
    }

    private void takeUnpublished(int id, String name) {
        Title title = named.get(name);
        if (title != null && title.id() == id) {
            unpublish(title);
        }
    }

    /** One that is known here to be unpublished or purged stays so. */
    private void keepPlayable(Title edition) {
        int id = edition.id();
        CatalogPage page = page(id);
        if (named.containsKey(edition.name())
                && !page.titles().containsKey(id)
                && !page.purged().contains(id)
                && (page.replaced().containsKey(id) || !page.withdrawn().containsKey(id))) {
            edit(id).drafts.remove(id);
            edit(id).withdrawn.put(id, edition.name());
            edit(id).replaced.put(id, withAudience(edition, 0, 0));
            nextId = Math.max(nextId, id + 1);
        }
    }

    private void refresh(Command.Refresh later) {
        Map<String, String> urls = new HashMap<>(later.fallbacks());
        urls.keySet().retainAll(named.keySet());
        putFallbacks(urls);
        for (Title title : later.live()) {
            Title old = named.get(title.name());
            if (old != null && old.isSameEdition(title) && old.live()) {
                put(inherit(old, withAudience(title, 0, 0)));
            }
        }
    }

    private void allocate(int count) {
        require(count > 0, "the number of title ids must be positive");
        require(count <= SegmentKey.MAX_TITLES - nextId, "all " + SegmentKey.MAX_TITLES + " title ids are used");
        nextId += count;
    }

    /**
     * The drafts that an upload resumes get its nonce, so that their own publishers can commit them no more, and origins may take
     * them apart. Only an upload without a nonce goes on under the old id, as stored logs have it.
     */
    private int begin(Publication upload) {
        checkName(upload.name());
        require(upload.fingerprint().length() <= MAX_FINGERPRINT_CHARS, "the fingerprint is too long");
        Title current = named.get(upload.name());
        SortedMap<Integer, Publication> resumed =
                draftsOf(upload.name()).tailMap(current == null ? 0 : current.id() + 1);
        resumed.values().removeIf(draft -> !upload.resumes(draft));
        if (upload.nonce().isNone() && !resumed.isEmpty()) {
            return resumed.firstKey();
        }
        int id = nextId;
        allocate(1);
        resumed.forEach((earlier, draft) -> edit(earlier).drafts.put(earlier, draft.withNonce(upload.nonce())));
        edit(id).drafts.put(id, upload);
        return id;
    }

    /** Older drafts of the name go, since they could never be committed after this one. */
    private void publish(Title title, long nowMs) {
        Publication draft = page(title.id()).drafts().get(title.id());
        require(draft == null || draft.name().equals(title.name()), "title id " + title.id() + " is taken");
        require(
                draft == null || draft.nonce().equals(title.nonce()),
                "a later publish of '" + title.name() + "' has taken over this upload");
        Title old = named.get(title.name());
        commit(List.of(title), nextId);
        if (old != null && old.id() != title.id()) {
            edit(old.id()).replaced.put(old.id(), withAudience(old, 0, 0));
        }
        Edit edit = edit(title.id());
        edit.publications.putIfAbsent(
                title.id(),
                draft == null
                        ? new Publication(title.name(), "", false, nowMs)
                        : new Publication(title.name(), draft.fingerprint(), draft.inPlace(), nowMs));
        draftsOf(title.name()).headMap(title.id()).keySet().forEach(this::erase);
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
                setFallback(title.id(), page(old.id()).fallbacks().getOrDefault(old.id(), ""));
            }
            put(old == null ? title : inherit(old, title));
            nextId = Math.max(nextId, title.id() + 1);
        }
    }

    private void checkAgainstCatalog(Title title) {
        CatalogPage page = page(title.id());
        require(
                !page.withdrawn().containsKey(title.id()) && !page.purged().contains(title.id()),
                "this edition of '" + title.name() + "' has been unpublished or replaced");
        Title sameId = page.titles().get(title.id());
        require(
                sameId == null || (sameId.name().equals(title.name()) && sameId.isSameEdition(title)),
                "title id " + title.id() + " is taken");
        Title sameName = named.get(title.name());
        require(sameName == null || sameName.id() <= title.id(), "'" + title.name() + "' has a newer edition");
    }

    private void end(int edition) {
        Title title = page(edition).titles().get(edition);
        if (title != null) {
            put(withAudience(title, title.popularity(), 0));
        }
    }

    private void countStandbys(int edition, int more, long nowMs) {
        if (!page(edition).titles().containsKey(edition)) {
            throw new BadInput("title id " + edition + " has been unpublished or replaced");
        }
        amend(edition, nowMs, was -> was.withMoreStandbys(more));
    }

    /** Does nothing unless the edition is published. */
    private void amend(int edition, long nowMs, UnaryOperator<Publication> change) {
        Title title = page(edition).titles().get(edition);
        if (title != null) {
            Publication loaded = new Publication(title.name(), "", false, nowMs);
            Map<Integer, Publication> publications = edit(edition).publications;
            publications.put(edition, change.apply(publications.getOrDefault(edition, loaded)));
        }
    }

    /** Also true once it is listed, since the answer may have been lost. */
    boolean mayFollow(Title title, Predecessor expected) {
        Title current = named.get(title.name());
        Publication publication = page(expected.edition()).publications().get(expected.edition());
        return current != null
                && (current.id() == title.id()
                        || (current.id() == expected.edition()
                                && (publication == null || publication.standbys() <= expected.mostStandbys())));
    }

    /** Whether this id is that of a takeover's draft, which may only carry on a channel that is published. */
    boolean isStrandedTakeover(int id) {
        Publication draft = page(id).drafts().get(id);
        return draft != null
                && draft.fingerprint().startsWith(Publication.TAKEOVER)
                && !named.containsKey(draft.name());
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

    /** Yesterday's figures may name titles that have gone since, so unknown names are passed over. */
    private void setPopularity(Map<String, Double> shares) {
        require(shares.values().stream().allMatch(CatalogRules::isShare), "a popularity must be from 0 to 1");
        shares.forEach((name, share) -> {
            Title title = named.get(name);
            if (title != null) {
                put(withAudience(title, share, title.announcedViewers()));
            }
        });
    }

    private void setFallbacks(Map<String, String> urls) {
        urls.keySet().forEach(this::published);
        urls.values().stream().filter(url -> !url.isEmpty()).forEach(FallbackUrl::parse);
        putFallbacks(urls);
    }

    /** A replaced edition keeps its own URL for the players that are finishing it, unless the fallback is taken away. */
    private void putFallbacks(Map<String, String> urls) {
        urls.forEach((name, url) -> setFallback(published(name).id(), url));
        pages.values().stream()
                .flatMap(page -> page.replaced().values().stream())
                .filter(old -> "".equals(urls.get(old.name())))
                .forEach(old -> setFallback(old.id(), ""));
    }

    private void setFallback(int id, String url) {
        edit(id).fallbacks.compute(id, (_, _) -> url.isEmpty() ? null : url);
    }

    private void unpublish(Title title) {
        withdraw(title);
        withdrawnOf(title.name()).forEach(id -> edit(id).replaced.remove(id));
    }

    private void purge(String name) {
        Set<Integer> editions = withdrawnOf(name);
        editions.addAll(draftsOf(name).keySet());
        if (editions.isEmpty() || named.containsKey(name)) {
            Title current = published(name);
            withdraw(current);
            editions.add(current.id());
        }
        editions.forEach(this::erase);
    }

    private void eraseUnlisted(List<Integer> ids, Predicate<Integer> mayGo) {
        ids.stream()
                .filter(id -> id >= 0 && id < nextId && !page(id).titles().containsKey(id))
                .filter(mayGo)
                .forEach(this::erase);
    }

    /** An unpublished name keeps its bytes until it is purged. */
    private boolean isReplaced(int id) {
        String name = page(id).withdrawn().get(id);
        return page(id).replaced().containsKey(id) || (name != null && named.containsKey(name));
    }

    private void erase(int id) {
        Edit edit = edit(id);
        edit.withdrawn.remove(id);
        edit.replaced.remove(id);
        edit.publications.remove(id);
        edit.drafts.remove(id);
        edit.purged.add(id);
    }

    /** As they were before the current command. */
    private Set<Integer> withdrawnOf(String name) {
        return pages.values().stream()
                .flatMap(page -> page.withdrawn().entrySet().stream())
                .filter(withdrawn -> withdrawn.getValue().equals(name))
                .map(Map.Entry::getKey)
                .collect(Collectors.toCollection(HashSet::new));
    }

    /** As they were before the current command. */
    private SortedMap<Integer, Publication> draftsOf(String name) {
        SortedMap<Integer, Publication> drafts = new TreeMap<>();
        pages.values().forEach(page -> drafts.putAll(page.drafts()));
        drafts.values().removeIf(draft -> !draft.name().equals(name));
        return drafts;
    }

    private void withdraw(Title title) {
        named.remove(title.name());
        edit(title.id()).titles.remove(title.id());
        edit(title.id()).withdrawn.put(title.id(), title.name());
    }

    private void put(Title title) {
        named.put(title.name(), title);
        edit(title.id()).titles.put(title.id(), title);
        edit(title.id()).drafts.remove(title.id());
    }

    private CatalogPage page(int id) {
        return pages.getOrDefault(id / CatalogPage.IDS, CatalogPage.EMPTY);
    }

    private Edit edit(int id) {
        return edits.computeIfAbsent(id / CatalogPage.IDS, _ -> new Edit(page(id)));
    }

    private Title published(String name) {
        Title title = named.get(name);
        if (title == null) {
            throw new BadInput(NO_SUCH_TITLE + "'" + name + "' is published");
        }
        return title;
    }

    private static Title withAudience(Title title, double popularity, int announcedViewers) {
        return title.withAudience(popularity, announcedViewers);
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
