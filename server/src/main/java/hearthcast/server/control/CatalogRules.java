package hearthcast.server.control;

import hearthcast.BadInput;
import hearthcast.client.directory.CatalogPage;
import hearthcast.client.directory.EditionStamps;
import hearthcast.client.directory.Mark;
import hearthcast.client.directory.Publication;
import hearthcast.client.directory.ServerSettings;
import hearthcast.client.directory.Suspensions;
import hearthcast.client.index.FallbackUrl;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Title;
import hearthcast.core.catalog.Track;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/** The catalogue's rules. A command is checked in full before it changes anything, and leaves its stamp on what it sets. */
final class CatalogRules {
    static final int MAX_PUBLISHED = 200_000;
    static final String NO_SUCH_TITLE = "no title named ";
    private static final int MAX_NAME_CHARS = 255;
    private static final int MAX_FINGERPRINT_CHARS = 64;

    private final CatalogEditor catalog;

    /** Of the current command, or 0 while control gives none. */
    private final long stamp;

    private final ServerSettings settings;

    /** False while a replica of 0.7.0 may apply the same entry. */
    private final boolean heedsRemovals;

    CatalogRules(CatalogEditor catalog, ServerSettings settings, long stamp, int format) {
        this.heedsRemovals = format > ControlEntry.STAMPED_FORMAT;
        this.catalog = catalog;
        this.settings = settings;
        this.stamp = stamp;
    }

    Set<Long> suspended() {
        return Suspensions.in(catalog.pages().values().stream());
    }

    /** Returns the first id that the command gave out, if it gave any. */
    int apply(Command.OfCatalog command, long nowMs) {
        int first = catalog.nextId();
        switch (command) {
            case Command.Allocate(int count) -> allocate(count);
            case Command.Begin begin ->
                first = begin(new Publication(begin.name(), begin.fingerprint(), begin.inPlace(), nowMs)
                        .withNonce(begin.nonce()));
            case Command.Publish(Title title, var _, var _) -> publish(title, nowMs);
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
                eraseUnlisted(ids, id -> !catalog.page(id).withdrawn().containsKey(id));
            case Command.Expire(List<Integer> ids) -> eraseUnlisted(ids, catalog::isReplaced);
            case Command.Load(List<Title> titles) -> commit(titles, SegmentKey.MAX_TITLES);
            case Command.Unpublish(String name) -> {
                catalog.unpublish(catalog.published(name));
                bury(name, false, nowMs);
            }
            case Command.Gone(String name, boolean isPurge) -> gone(name, isPurge, nowMs);
            case Command.Purge(String name) -> purge(name, nowMs);
            case Command.SetPopularity(Map<String, Double> shares) -> setPopularity(shares);
            case Command.SetFallbacks(Map<String, String> urls) -> setFallbacks(urls);
        }
        catalog.flush();
        return first;
    }

    private void allocate(int count) {
        require(count > 0, "the number of title ids must be positive");
        require(
                count <= SegmentKey.MAX_TITLES - catalog.nextId(),
                "all " + SegmentKey.MAX_TITLES + " title ids are used");
        catalog.take(catalog.nextId() + count - 1);
    }

    /**
     * The drafts that an upload resumes get its nonce, so that their own publishers can commit them no more, and origins may take
     * them apart. Only an upload without a nonce goes on under the old id, as stored logs have it.
     */
    private int begin(Publication upload) {
        checkName(upload.name());
        require(upload.fingerprint().length() <= MAX_FINGERPRINT_CHARS, "the fingerprint is too long");
        Title current = catalog.named().get(upload.name());
        if (current == null) {
            var _ = DefaultFallback.of(settings.defaultFallback(), upload.name());
        }
        SortedMap<Integer, Publication> resumed =
                catalog.draftsOf(upload.name()).tailMap(current == null ? 0 : current.id() + 1);
        resumed.values().removeIf(draft -> !upload.resumes(draft));
        if (upload.nonce().isNone() && !resumed.isEmpty()) {
            return resumed.firstKey();
        }
        int id = catalog.nextId();
        allocate(1);
        resumed.forEach((earlier, draft) -> {
            catalog.edit(earlier).drafts.put(earlier, draft.withNonce(upload.nonce()));
            restamp(earlier, was -> was.amendedAt(stamp));
        });
        restamp(id, UnaryOperator.identity());
        catalog.edit(id).drafts.put(id, upload);
        return id;
    }

    /** Older drafts of the name go, since they could never be committed after this one. */
    private void publish(Title title, long nowMs) {
        Publication draft = catalog.page(title.id()).drafts().get(title.id());
        require(draft == null || draft.name().equals(title.name()), "title id " + title.id() + " is taken");
        require(
                draft == null || draft.nonce().equals(title.nonce()),
                "a later publish of '" + title.name() + "' has taken over this upload");
        Title old = catalog.named().get(title.name());
        commit(List.of(title), catalog.nextId());
        if (old != null && old.id() != title.id()) {
            catalog.edit(old.id()).replaced.put(old.id(), old.withAudience(0, 0));
        }
        CatalogEditor.Edit edit = catalog.edit(title.id());
        edit.publications.putIfAbsent(
                title.id(),
                draft == null
                        ? new Publication(title.name(), "", false, nowMs)
                        : new Publication(title.name(), draft.fingerprint(), draft.inPlace(), nowMs));
        catalog.draftsOf(title.name()).headMap(title.id()).keySet().forEach(this::erase);
    }

    private void commit(List<Title> titles, int idLimit) {
        Set<String> names = new HashSet<>();
        Set<Integer> ids = new HashSet<>();
        for (Title title : titles) {
            checkShape(title);
            require(title.id() >= 0 && title.id() < idLimit, "title id " + title.id() + " was not allocated");
            require(names.add(title.name()) && ids.add(title.id()), "'" + title.name() + "' repeats a name or id");
            checkAgainstCatalog(title);
            if (!catalog.named().containsKey(title.name())) {
                var _ = DefaultFallback.of(settings.defaultFallback(), title.name());
            }
        }
        names.removeIf(catalog.named()::containsKey);
        require(
                catalog.named().size() + names.size() <= MAX_PUBLISHED,
                "the catalogue is full at " + MAX_PUBLISHED + " titles");
        for (Title title : titles) {
            Title old = catalog.named().get(title.name());
            if (old != null && old.id() != title.id()) {
                catalog.withdraw(old);
                catalog.setFallback(
                        title.id(), catalog.page(old.id()).fallbacks().getOrDefault(old.id(), ""));
            }
            catalog.put(old == null ? title : inherit(old, title));
            EditionStamps ofName = old == null ? EditionStamps.NONE : catalog.stampsOf(old.id());
            restamp(
                    title.id(),
                    was -> was.listedAt(stamp)
                            .fallbackAt(ofName.fallback())
                            .rankedAt(title.popularity() > 0 ? stamp : ofName.ranked()));
            if (old == null && stamp != 0) {
                new CatalogMerge(catalog, settings).furnish(title.name());
            }
            catalog.take(title.id());
        }
    }

    private void checkAgainstCatalog(Title title) {
        CatalogPage page = catalog.page(title.id());
        require(
                !page.withdrawn().containsKey(title.id()) && !page.purged().contains(title.id()),
                "this edition of '" + title.name() + "' has been unpublished or replaced");
        Title sameId = page.titles().get(title.id());
        require(
                sameId == null || (sameId.name().equals(title.name()) && sameId.isSameEdition(title)),
                "title id " + title.id() + " is taken");
        Title sameName = catalog.named().get(title.name());
        require(sameName == null || sameName.id() <= title.id(), "'" + title.name() + "' has a newer edition");
    }

    private void end(int edition) {
        Title title = catalog.page(edition).titles().get(edition);
        if (title != null && title.announcedViewers() != 0) {
            catalog.put(title.withAudience(title.popularity(), 0));
            restamp(edition, was -> was.amendedAt(stamp));
        }
    }

    private void countStandbys(int edition, int more, long nowMs) {
        if (!catalog.page(edition).titles().containsKey(edition)) {
            throw new BadInput("title id " + edition + " has been unpublished or replaced");
        }
        amend(edition, nowMs, was -> was.withMoreStandbys(more));
    }

    /** Does nothing unless the edition is published. */
    private void amend(int edition, long nowMs, UnaryOperator<Publication> change) {
        Title title = catalog.page(edition).titles().get(edition);
        if (title != null) {
            Publication loaded = new Publication(title.name(), "", false, nowMs);
            Map<Integer, Publication> publications = catalog.edit(edition).publications;
            Publication amended = change.apply(publications.getOrDefault(edition, loaded));
            if (!amended.equals(publications.put(edition, amended))) {
                restamp(edition, was -> was.amendedAt(stamp));
            }
        }
    }

    /** Also true once it is listed, since the answer may have been lost. */
    boolean mayFollow(Title title, Predecessor expected) {
        Title current = catalog.named().get(title.name());
        if (current == null) {
            // A replica of 0.6.0 refuses it, so all do until they give stamps.
            return stamp != 0 && expected.equals(Predecessor.NONE);
        }
        Publication publication =
                catalog.page(expected.edition()).publications().get(expected.edition());
        return current.id() == title.id()
                || (current.id() == expected.edition()
                        && (publication == null || publication.standbys() <= expected.mostStandbys()));
    }

    boolean isRemoved(String name, long since) {
        return heedsRemovals && Removals.isRemoved(catalog::mark, name, since);
    }

    /** Whether this id is that of a takeover's draft, which may only carry on a channel that is published. */
    boolean isStrandedTakeover(int id) {
        Publication draft = catalog.page(id).drafts().get(id);
        return draft != null
                && draft.fingerprint().startsWith(Publication.TAKEOVER)
                && !catalog.named().containsKey(draft.name());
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
    static Title inherit(Title old, Title title) {
        boolean hasEnded = old.live() && !title.live();
        return title.withAudience(
                title.popularity() > 0 ? title.popularity() : old.popularity(),
                title.announcedViewers() > 0 || hasEnded ? title.announcedViewers() : old.announcedViewers());
    }

    /** Yesterday's figures may name titles that have gone since, so unknown names are passed over. */
    private void setPopularity(Map<String, Double> shares) {
        require(shares.values().stream().allMatch(CatalogRules::isShare), "a popularity must be from 0 to 1");
        shares.forEach((name, share) -> {
            Title title = catalog.named().get(name);
            if (title != null) {
                catalog.put(title.withAudience(share, title.announcedViewers()));
                restamp(title.id(), was -> was.rankedAt(stamp));
            }
        });
    }

    private void setFallbacks(Map<String, String> urls) {
        urls.keySet().forEach(catalog::published);
        urls.values().stream().filter(url -> !url.isEmpty()).forEach(FallbackUrl::parse);
        catalog.putFallbacks(urls);
        urls.keySet().forEach(name -> restamp(catalog.published(name).id(), was -> was.fallbackAt(stamp)));
    }

    /** The setting's stamp stands for all titles'. */
    void setAllFallbacks(String template) {
        catalog.putFallbacks(catalog.named().keySet().stream()
                .collect(Collectors.toMap(name -> name, name -> DefaultFallback.of(template, name))));
        catalog.flush();
    }

    private void purge(String name, long nowMs) {
        Set<Integer> editions = catalog.withdrawnOf(name);
        editions.addAll(catalog.draftsOf(name).keySet());
        if (editions.isEmpty() || catalog.named().containsKey(name)) {
            Title current = catalog.published(name);
            catalog.withdraw(current);
            editions.add(current.id());
        }
        editions.forEach(this::erase);
        bury(name, true, nowMs);
    }

    /** A publish may have come since the command that found nothing, and the tombstone would cover that at the next merge. */
    private void gone(String name, boolean isPurge, long nowMs) {
        if (stamp != 0) {
            bury(name, isPurge, nowMs);
            new CatalogMerge(catalog, settings).settle(Set.of(name));
        }
    }

    private void bury(String name, boolean isPurge, long nowMs) {
        if (stamp != 0) {
            catalog.setMark(
                    (isPurge ? NameMark.PURGED : NameMark.UNPUBLISHED).of(name),
                    heedsRemovals ? Removals.dated(stamp, nowMs) : new Mark(stamp));
        }
    }

    private void erase(int id) {
        restamp(id, was -> EditionStamps.begunAt(was.begun()));
        catalog.erase(id);
    }

    /** An id that the catalogue has no trace of is begun now. */
    private void restamp(int id, UnaryOperator<EditionStamps> change) {
        if (stamp != 0) {
            boolean isNew = StampedEdition.at(id, catalog.page(id)) == null;
            catalog.setStamps(id, change.apply(isNew ? EditionStamps.begunAt(stamp) : catalog.stampsOf(id)));
        }
    }

    private void eraseUnlisted(List<Integer> ids, Predicate<Integer> mayGo) {
        ids.stream().filter(catalog::isUnlisted).filter(mayGo).forEach(this::erase);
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
