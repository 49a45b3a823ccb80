package hearthcast.hls.gateway;

import hearthcast.client.SegmentFetcher;
import hearthcast.core.catalog.Title;
import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;

/** Keeps the few titles that were played last open. Thread-safe. */
final class Titles {
    private static final int MAX_OPEN = 8;

    private final SegmentFetcher fetcher;
    private final Segments segments;
    private final LinkedHashMap<String, OpenTitle> open = new LinkedHashMap<>();

    Titles(SegmentFetcher fetcher) {
        this.fetcher = fetcher;
        this.segments = new Segments(fetcher);
    }

    /** The current edition of the title with this name. */
    @Nullable
    OpenTitle open(String name) {
        Title title = fetcher.findTitle(name);
        synchronized (open) {
            OpenTitle found = open.remove(name);
            if (title == null) {
                return null;
            }
            if (found == null || found.id() != title.id()) {
                found = new OpenTitle(title, fetcher, segments);
            }
            open.put(name, found);
            if (open.size() > MAX_OPEN) {
                open.pollFirstEntry();
            }
            return found;
        }
    }
}
