package hearthcast.directory;

import hearthcast.core.catalog.Catalog;
import hearthcast.core.catalog.Shelf;
import hearthcast.core.catalog.Title;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A home's pages. A home looks at a few titles a second and is short of memory, so each title is unpacked when it is
 * asked for, and nothing is worked out for the catalogue as a whole.
 */
final class PackedPages implements Pages, Catalog {
    static final PackedPages NONE = new PackedPages(Map.of());

    private final Map<Integer, Part<PackedPage>> parts;

    private PackedPages(Map<Integer, Part<PackedPage>> parts) {
        this.parts = parts;
    }

    @Override
    public Pages follow(Map<Integer, String> hashes, Part.Source source) throws IOException {
        return new PackedPages(Part.follow(parts, hashes, source, PackedPage::new));
    }

    @Override
    public Map<Integer, Part<PackedPage>> parts() {
        return parts;
    }

    @Override
    public Catalog catalog() {
        return this;
    }

    @Override
    public @Nullable Title titleNamed(String name) {
        for (Part<PackedPage> page : parts.values()) {
            Title title = page.value().titleNamed(name);
            if (title != null) {
                return title;
            }
        }
        return null;
    }

    @Override
    public boolean isPurged(int title) {
        Part<PackedPage> page = parts.get(title / Page.IDS);
        return page != null && page.value().isPurged(title);
    }

    @Override
    public @Nullable Title title(int id) {
        Part<PackedPage> page = parts.get(id / Page.IDS);
        return page == null ? null : page.value().title(id);
    }

    @Override
    public List<Title> titles() {
        return parts.keySet().stream()
                .sorted()
                .flatMap(page -> titlesFrom(page * Page.IDS, Page.IDS))
                .toList();
    }

    @Override
    public int shelfTitles(int shelf) {
        return sharing(shelf)
                .mapToInt(title -> Shelf.bytes(shelf, title) > 0 ? Shelf.titleBit(title.id()) : 0)
                .sum();
    }

    @Override
    public long shelfBytes(int shelf) {
        return sharing(shelf).mapToLong(title -> Shelf.bytes(shelf, title)).sum();
    }

    private Stream<Title> sharing(int shelf) {
        return shelf < 0 ? Stream.empty() : titlesFrom(Shelf.firstTitle(shelf), Shelf.TITLES);
    }

    private Stream<Title> titlesFrom(int firstId, int ids) {
        return IntStream.range(firstId, firstId + ids).mapToObj(this::title).filter(Objects::nonNull);
    }
}
