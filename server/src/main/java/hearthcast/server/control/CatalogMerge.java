package hearthcast.server.control;

import hearthcast.BadInput;
import hearthcast.client.directory.CatalogPage;
import hearthcast.client.directory.EditionStamps;
import hearthcast.client.directory.Mark;
import hearthcast.client.directory.ServerSettings;
import hearthcast.core.catalog.Title;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;

/**
 * Merges another copy's catalogue into control's, a few editions or marks at a time.
 *
 * <p>Each id, and each name's tombstones, fallback and popularity, keeps the later of two words. What a name leads to then follows
 * from those alone. So steps may come in any order, and any number of times.
 */
record CatalogMerge(CatalogEditor catalog, ServerSettings settings) {
    private static final Comparator<StampedEdition> BY_PUBLICATION = Comparator.<StampedEdition>comparingLong(
                    edition -> edition.stamps().listed())
            .thenComparingInt(StampedEdition::id);

    /** What belongs to a name, and passes from one edition to the next. */
    private record Belongings(Mark fallback, Mark popularity) {
        static Belongings of(Title listed, String fallback, EditionStamps stamps) {
            return new Belongings(
                    new Mark(stamps.fallback(), fallback),
                    new Mark(stamps.ranked(), Double.toString(listed.popularity())));
        }

        Belongings orLater(Belongings other) {
            return new Belongings(fallback.orLater(other.fallback), popularity.orLater(other.popularity));
        }
    }

    /** Returns the settings, which have the list of revoked homes. */
    ServerSettings apply(Command.OfPages command) {
        switch (command) {
            case Command.MergeEditions(List<StampedEdition> editions, boolean winsTies) -> merge(editions, winsTies);
            case Command.MergeMarks(var marks) -> {
                Map<String, Mark> ofNames = new HashMap<>();
                Map<String, Mark> ofHomes = new LinkedHashMap<>();
                marks.forEach(
                        each -> (Revocations.isOne(each.what()) ? ofHomes : ofNames).put(each.what(), each.mark()));
                merge(ofNames);
                return ofHomes.isEmpty() ? settings : Revocations.merge(settings, catalog, ofHomes);
            }
        }
        return settings;
    }

    private void merge(List<StampedEdition> theirs, boolean winsTies) {
        Set<String> names = new HashSet<>();
        Map<String, Belongings> told = new HashMap<>();
        List<StampedEdition> later = new ArrayList<>();
        for (StampedEdition edition : theirs) {
            StampedEdition ours = StampedEdition.at(edition.id(), catalog.page(edition.id()));
            int order = ours == null ? 1 : StampedEdition.PRECEDENCE.compare(edition, ours);
            if (order > 0 || (order == 0 && winsTies)) {
                later.add(edition);
            }
            if (edition.standing() == StampedEdition.Standing.LISTED) {
                told.put(
                        edition.name(),
                        Belongings.of(edition.title().orElseThrow(), edition.fallback(), edition.stamps()));
            }
            names.add(edition.name());
            names.add(ours == null ? "" : ours.name());
        }
        names.remove("");
        Map<String, Belongings> belongings = belongingsOf(names);
        told.forEach((name, its) ->
                belongings.merge(name, its, (ours, _) -> winsTies ? its.orLater(ours) : ours.orLater(its)));
        settle(names, later, belongings);
    }

    /** Takes in tombstones, and what names without an edition own. */
    private void merge(Map<String, Mark> theirs) {
        theirs.forEach((what, mark) -> catalog.setMark(what, catalog.mark(what).orLater(mark)));
        Set<String> hashes = theirs.keySet().stream().map(NameMark::hashIn).collect(Collectors.toSet());
        if (!hashes.isEmpty()) {
            settle(StampedEdition.allOf(catalog.pages().values())
                    .map(StampedEdition::name)
                    .filter(name -> !name.isEmpty() && hashes.contains(NameMark.hash(name)))
                    .collect(Collectors.toSet()));
        }
    }

    /** Brings these names in line with their marks and with the default fallback. */
    void settle(Set<String> names) {
        settle(names, List.of(), belongingsOf(names));
    }

    /** For a name that has just been listed, and had no edition to inherit from. */
    void furnish(String name) {
        Title title = catalog.published(name);
        furnish(name, Belongings.of(title, "", catalog.stampsOf(title.id())));
    }

    private Map<String, Belongings> belongingsOf(Set<String> names) {
        Map<String, Belongings> all = new HashMap<>();
        for (String name : names) {
            Title title = catalog.named().get(name);
            if (title != null) {
                String fallback = catalog.page(title.id()).fallbacks().getOrDefault(title.id(), "");
                all.put(name, Belongings.of(title, fallback, catalog.stampsOf(title.id())));
            }
        }
        return all;
    }

    private void settle(Set<String> names, List<StampedEdition> later, Map<String, Belongings> belongings) {
        Map<Integer, StampedEdition> editions = new HashMap<>();
        catalog.idsOf(names)
                .forEach(id -> editions.put(id, Objects.requireNonNull(StampedEdition.at(id, catalog.page(id)))));
        later.forEach(edition -> editions.put(edition.id(), edition));
        editions.replaceAll((_, edition) ->
                edition.after(stamp(NameMark.UNPUBLISHED, edition.name()), stamp(NameMark.PURGED, edition.name())));
        Map<String, StampedEdition> listed = editions.values().stream()
                .filter(StampedEdition::isPlayable)
                .collect(Collectors.toMap(
                        StampedEdition::name, edition -> edition, BinaryOperator.maxBy(BY_PUBLICATION)));
        editions.keySet().forEach(catalog::clear);
        editions.values().forEach(edition -> write(edition, edition.equals(listed.get(edition.name()))));
        names.forEach(name -> furnish(name, belongings.getOrDefault(name, new Belongings(Mark.NONE, Mark.NONE))));
        catalog.flush();
    }

    private void write(StampedEdition edition, boolean isListed) {
        int id = edition.id();
        CatalogEditor.Edit page = catalog.edit(id);
        catalog.setStamps(id, edition.stamps());
        catalog.setFallback(id, edition.fallback());
        // The ids beside it may have been given out too.
        catalog.take(id >= catalog.nextId() ? id + CatalogPage.IDS - 1 - id % CatalogPage.IDS : id);
        switch (edition.standing()) {
            case PURGED -> page.purged.add(id);
            case DRAFT -> page.drafts.put(id, edition.publication().orElseThrow());
            case LISTED, REPLACED, WITHDRAWN -> {
                edition.publication().ifPresent(publication -> page.publications.put(id, publication));
                if (isListed) {
                    catalog.put(edition.title().orElseThrow());
                } else {
                    page.withdrawn.put(id, edition.name());
                    edition.title().ifPresent(title -> page.replaced.put(id, title.withAudience(0, 0)));
                }
            }
        }
    }

    /** Taking a name off the list takes away what it owned. */
    private void furnish(String name, Belongings known) {
        long removed = Math.max(stamp(NameMark.UNPUBLISHED, name), stamp(NameMark.PURGED, name));
        Belongings owned = known.orLater(
                new Belongings(catalog.mark(NameMark.FALLBACK.of(name)), catalog.mark(NameMark.POPULARITY.of(name))));
        Title title = catalog.named().get(name);
        catalog.setMark(
                NameMark.FALLBACK.of(name),
                title == null && owned.fallback.stamp() > removed ? owned.fallback : Mark.NONE);
        catalog.setMark(
                NameMark.POPULARITY.of(name),
                title == null && owned.popularity.stamp() > removed ? owned.popularity : Mark.NONE);
        if (title == null) {
            return;
        }
        boolean isOwn = owned.fallback.stamp() >= Math.max(removed, Setting.DEFAULT_FALLBACK.stampIn(settings));
        boolean isRanked =
                owned.popularity.stamp() >= removed && !owned.popularity.value().isEmpty();
        catalog.setFallback(title.id(), isOwn ? owned.fallback.value() : defaultFallback(name));
        catalog.put(title.withAudience(
                isRanked ? Double.parseDouble(owned.popularity.value()) : 0, title.announcedViewers()));
        catalog.setStamps(
                title.id(),
                catalog.stampsOf(title.id()).fallbackAt(owned.fallback.stamp()).rankedAt(owned.popularity.stamp()));
    }

    private String defaultFallback(String name) {
        try {
            return DefaultFallback.of(settings.defaultFallback(), name);
        } catch (BadInput unfit) {
            return ""; // A merge cannot refuse. `status` counts the titles that have none.
        }
    }

    private long stamp(NameMark kind, String name) {
        return catalog.mark(kind.of(name)).stamp();
    }
}
