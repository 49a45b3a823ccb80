package hearthcast.client.directory;

import hearthcast.core.catalog.Catalog;
import hearthcast.core.catalog.Title;
import java.io.IOException;
import java.util.HashMap;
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

    private final Map<Integer, PackedPage> pages;

    private PackedPages(Map<Integer, PackedPage> pages) {
        this.pages = pages;
    }

    @Override
    public Pages follow(Map<Integer, String> hashes, Part.Source source) throws IOException {
        Map<Integer, PackedPage> next = new HashMap<>();
        for (Map.Entry<Integer, String> page : hashes.entrySet()) {
            PackedPage known = pages.get(page.getKey());
            next.put(
                    page.getKey(),
                    known != null && known.hash().equals(page.getValue())
                            ? known
                            : new PackedPage(Part.fetch(page.getValue(), source, CatalogPage.class)));
        }
        return new PackedPages(next);
    }

    @Override
    public Map<String, byte[]> bytes() {
        return Map.of();
    }

    @Override
    public Catalog catalog() {
        return this;
    }

    @Override
    public @Nullable Title titleNamed(String name) {
        for (PackedPage page : pages.values()) {
            Title title = page.titleNamed(name);
            if (title != null) {
                return title;
            }
        }
        return null;
    }

    @Override
    public @Nullable String fallback(int title) {
        PackedPage page = pages.get(title / CatalogPage.IDS);
        return page == null ? null : page.fallback(title);
    }

    @Override
    public boolean isPurged(int title) {
        PackedPage page = pages.get(title / CatalogPage.IDS);
        return page != null && page.isPurged(title);
    }

    @Override
    public @Nullable Title title(int id) {
        PackedPage page = pages.get(id / CatalogPage.IDS);
        return page == null ? null : page.title(id);
    }

    @Override
    public List<Title> titles() {
        return pages.keySet().stream()
                .sorted()
                .flatMap(page -> titlesFrom(page * CatalogPage.IDS, CatalogPage.IDS))
                .toList();
    }

    private Stream<Title> titlesFrom(int firstId, int ids) {
        return IntStream.range(firstId, firstId + ids).mapToObj(this::title).filter(Objects::nonNull);
    }
}
