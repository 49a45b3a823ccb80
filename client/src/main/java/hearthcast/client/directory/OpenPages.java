package hearthcast.client.directory;

import hearthcast.core.catalog.Catalog;
import hearthcast.core.catalog.Title;
import java.io.IOException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A server's pages: every title is an object, ready to be read. Immutable. */
final class OpenPages {
    static final OpenPages NONE = new OpenPages(Map.of());

    private final Map<Integer, Part<CatalogPage>> parts;
    private final Map<String, Title> named = new HashMap<>();
    private final Catalog catalog;

    private OpenPages(Map<Integer, Part<CatalogPage>> parts) {
        this.parts = parts;
        parts.values().forEach(page -> page.value().titles().values().forEach(title -> named.put(title.name(), title)));
        catalog = Catalog.of(parts.values().stream()
                .flatMap(page -> page.value().playable().stream())
                .toList());
    }

    /** Encodes only the pages that differ from this version's. */
    OpenPages with(Map<Integer, CatalogPage> pages) {
        Map<Integer, Part<CatalogPage>> next = new HashMap<>();
        pages.forEach((number, page) -> {
            Part<CatalogPage> old = parts.get(number);
            next.put(number, old != null && old.value().equals(page) ? old : Part.of(page));
        });
        return next.equals(parts) ? this : new OpenPages(next);
    }

    /** The version whose pages have these hashes, by number. It fetches only those that differ from this one's. */
    OpenPages follow(Map<Integer, String> hashes, Part.Source source) throws IOException {
        Map<Integer, Part<CatalogPage>> next = new HashMap<>();
        for (Map.Entry<Integer, String> page : hashes.entrySet()) {
            next.put(
                    page.getKey(),
                    Part.reuseOrFetch(parts.get(page.getKey()), page.getValue(), source, CatalogPage.class));
        }
        return new OpenPages(next);
    }

    CatalogPage pageOf(int title) {
        Part<CatalogPage> page = parts.get(title / CatalogPage.IDS);
        return page == null ? CatalogPage.EMPTY : page.value();
    }

    List<CatalogPage> all() {
        return parts.values().stream().map(Part::value).toList();
    }

    Map<Integer, CatalogPage> values() {
        return parts.entrySet().stream()
                .collect(Collectors.toMap(
                        Map.Entry::getKey, page -> page.getValue().value()));
    }

    /** By page number. */
    Map<Integer, String> hashes() {
        Map<Integer, String> hashes = new HashMap<>();
        parts.forEach((number, part) -> hashes.put(number, part.hash()));
        return hashes;
    }

    Map<String, byte[]> bytes() {
        Map<String, byte[]> bytes = new HashMap<>();
        parts.values().forEach(part -> bytes.put(part.hash(), part.bytes()));
        return bytes;
    }

    Catalog catalog() {
        return catalog;
    }

    /** Of one name's ids. Those from before stamps are alike. */
    Comparator<Integer> byPublication() {
        return Comparator.comparingLong(
                id -> pageOf(id).stamps().getOrDefault(id, EditionStamps.NONE).listed());
    }

    @Nullable
    Title titleNamed(String name) {
        return named.get(name);
    }

    @Nullable
    String fallback(int title) {
        return pageOf(title).fallbacks().get(title);
    }

    boolean isPurged(int title) {
        return pageOf(title).purged().contains(title);
    }
}
