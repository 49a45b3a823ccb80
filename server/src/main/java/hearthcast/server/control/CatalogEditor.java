package hearthcast.server.control;

import hearthcast.BadInput;
import hearthcast.client.directory.CatalogPage;
import hearthcast.client.directory.EditionStamps;
import hearthcast.client.directory.Mark;
import hearthcast.client.directory.Publication;
import hearthcast.core.catalog.Title;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.LongUnaryOperator;
import java.util.stream.Collectors;

/** The catalogue, as a command changes it. Nothing shows in its pages before a {@link #flush}. The apply thread owns it. */
final class CatalogEditor {
    /** A page that the current command is changing. */
    static final class Edit {
        final Map<Integer, Title> titles;
        final Map<Integer, String> withdrawn;
        final Set<Integer> purged;
        final Map<Integer, Title> replaced;
        final Map<Integer, Publication> publications;
        final Map<Integer, Publication> drafts;
        final Map<Integer, String> fallbacks;
        private final Map<Integer, EditionStamps> stamps;
        private final Map<String, Mark> marks;

        private Edit(CatalogPage page) {
            titles = new HashMap<>(page.titles());
            withdrawn = new HashMap<>(page.withdrawn());
            purged = new HashSet<>(page.purged());
            replaced = new HashMap<>(page.replaced());
            publications = new HashMap<>(page.publications());
            drafts = new HashMap<>(page.drafts());
            fallbacks = new HashMap<>(page.fallbacks());
            stamps = new HashMap<>(page.stamps());
            marks = new HashMap<>(page.marks());
        }

        private CatalogPage toPage() {
            fallbacks.keySet().removeIf(id -> !titles.containsKey(id) && !replaced.containsKey(id));
            stamps.values().removeIf(EditionStamps.NONE::equals);
            return new CatalogPage(titles, withdrawn, purged, replaced, publications, drafts, fallbacks, stamps, marks);
        }
    }

    private final Map<String, Title> named = new HashMap<>();
    private final Map<Integer, Edit> edits = new HashMap<>();
    private Map<Integer, CatalogPage> pages;
    private int nextId;

    CatalogEditor(Map<Integer, CatalogPage> pages, int nextId) {
        this.pages = Map.copyOf(pages);
        this.nextId = nextId;
        pages.values().forEach(page -> page.titles().values().forEach(title -> named.put(title.name(), title)));
    }

    /** Immutable. */
    Map<Integer, CatalogPage> pages() {
        return pages;
    }

    /** With the current command's changes. */
    Map<String, Title> named() {
        return Collections.unmodifiableMap(named);
    }

    int nextId() {
        return nextId;
    }

    /** No id up to this one is given out from now on. */
    void take(int id) {
        nextId = Math.max(nextId, id + 1);
    }

    void flush() {
        if (!edits.isEmpty()) {
            Map<Integer, CatalogPage> next = new HashMap<>(pages);
            edits.forEach((number, edit) -> next.put(number, edit.toPage()));
            next.entrySet()
                    .removeIf(
                            page -> page.getKey() < 0 && page.getValue().marks().isEmpty());
            edits.clear();
            pages = Map.copyOf(next);
        }
    }

    Edit edit(int id) {
        return editPage(id / CatalogPage.IDS);
    }

    /** With the current command's changes. */
    EditionStamps stampsOf(int id) {
        Edit edit = edits.get(id / CatalogPage.IDS);
        return (edit == null ? page(id).stamps() : edit.stamps).getOrDefault(id, EditionStamps.NONE);
    }

    void setStamps(int id, EditionStamps stamps) {
        edit(id).stamps.put(id, stamps);
    }

    /** With the current command's changes. */
    Mark mark(String what) {
        int number = CatalogPage.numberOf(what);
        Edit edit = edits.get(number);
        return (edit == null ? pages.getOrDefault(number, CatalogPage.EMPTY).marks() : edit.marks)
                .getOrDefault(what, Mark.NONE);
    }

    void setMark(String what, Mark mark) {
        if (!mark.equals(mark(what))) {
            editPage(CatalogPage.numberOf(what)).marks.compute(what, (_, _) -> mark.stamp() == 0 ? null : mark);
        }
    }

    void changeEveryStamp(LongUnaryOperator change) {
        for (int number : pages.keySet()) {
            editPage(number).stamps.replaceAll((_, stamps) -> stamps.each(change));
            editPage(number).marks.replaceAll((_, mark) -> new Mark(change.applyAsLong(mark.stamp()), mark.value()));
        }
    }

    void erase(int id) {
        clear(id);
        edit(id).purged.add(id);
    }

    /** Leaves no trace of it. */
    void forget(int id) {
        clear(id);
        setStamps(id, EditionStamps.NONE);
    }

    /** Leaves only the id's stamps. */
    void clear(int id) {
        Edit edit = edit(id);
        Title listed = edit.titles.remove(id);
        if (listed != null) {
            named.remove(listed.name(), listed);
        }
        edit.withdrawn.remove(id);
        edit.replaced.remove(id);
        edit.publications.remove(id);
        edit.drafts.remove(id);
        edit.fallbacks.remove(id);
        edit.purged.remove(id);
    }

    /** A replaced edition keeps its own URL for the players that are finishing it, unless the fallback is taken away. */
    void putFallbacks(Map<String, String> urls) {
        urls.forEach((name, url) -> setFallback(published(name).id(), url));
        pages.values().stream()
                .flatMap(page -> page.replaced().values().stream())
                .filter(old -> "".equals(urls.get(old.name())))
                .forEach(old -> setFallback(old.id(), ""));
    }

    void setFallback(int id, String url) {
        edit(id).fallbacks.compute(id, (_, _) -> url.isEmpty() ? null : url);
    }

    void unpublish(Title title) {
        withdraw(title);
        withdrawnOf(title.name()).forEach(id -> edit(id).replaced.remove(id));
    }

    /** All that have one of these names, as they were before the current command. */
    Set<Integer> idsOf(Set<String> names) {
        Set<Integer> ids = new HashSet<>();
        for (CatalogPage page : pages.values()) {
            page.withdrawn().forEach((id, name) -> addIf(names.contains(name), id, ids));
            page.drafts().forEach((id, draft) -> addIf(names.contains(draft.name()), id, ids));
        }
        names.stream().map(named::get).filter(Objects::nonNull).forEach(title -> ids.add(title.id()));
        return ids;
    }

    /** Whether this id has been given out, and no name leads to it. */
    boolean isUnlisted(int id) {
        return id >= 0 && id < nextId && !page(id).titles().containsKey(id);
    }

    /** An unpublished name keeps its bytes until it is purged. */
    boolean isReplaced(int id) {
        String name = page(id).withdrawn().get(id);
        return page(id).replaced().containsKey(id) || (name != null && named.containsKey(name));
    }

    /** As they were before the current command. */
    Set<Integer> withdrawnOf(String name) {
        return pages.values().stream()
                .flatMap(page -> page.withdrawn().entrySet().stream())
                .filter(withdrawn -> withdrawn.getValue().equals(name))
                .map(Map.Entry::getKey)
                .collect(Collectors.toCollection(HashSet::new));
    }

    /** As they were before the current command. */
    SortedMap<Integer, Publication> draftsOf(String name) {
        SortedMap<Integer, Publication> drafts = new TreeMap<>();
        pages.values().forEach(page -> drafts.putAll(page.drafts()));
        drafts.values().removeIf(draft -> !draft.name().equals(name));
        return drafts;
    }

    void withdraw(Title title) {
        named.remove(title.name());
        edit(title.id()).titles.remove(title.id());
        edit(title.id()).withdrawn.put(title.id(), title.name());
    }

    void put(Title title) {
        named.put(title.name(), title);
        edit(title.id()).titles.put(title.id(), title);
        edit(title.id()).drafts.remove(title.id());
    }

    CatalogPage page(int id) {
        return pages.getOrDefault(id / CatalogPage.IDS, CatalogPage.EMPTY);
    }

    Title published(String name) {
        Title title = named.get(name);
        if (title == null) {
            throw new BadInput(CatalogRules.NO_SUCH_TITLE + "'" + name + "' is published");
        }
        return title;
    }

    private Edit editPage(int number) {
        return edits.computeIfAbsent(number, _ -> new Edit(pages.getOrDefault(number, CatalogPage.EMPTY)));
    }

    private static void addIf(boolean isWanted, int id, Set<Integer> ids) {
        if (isWanted) {
            ids.add(id);
        }
    }
}
