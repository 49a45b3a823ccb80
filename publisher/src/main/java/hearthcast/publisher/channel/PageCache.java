package hearthcast.publisher.channel;

import hearthcast.client.index.TitleIndex;
import hearthcast.client.index.TrackLayout;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.publisher.upload.Destination;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Lets a standby read one edition's index again and again, and fetch each page once. For one thread. */
final class PageCache {
    private final Map<Long, byte[]> pages = new HashMap<>();

    /** The last of these indexes with all its pages, unless no origin in reach has it. */
    @Nullable
    TitleIndex readIndex(Destination destination, Map<Integer, Long> newest) throws IOException {
        Long key = newest.get(TrackLayout.INDEX_TRACK);
        TitleIndex head = LiveStream.readHead(destination, newest);
        if (key == null || head == null) {
            return null;
        }
        int edition = SegmentKey.title(key);
        pages.keySet()
                .retainAll(head.pages().pieces().map(page -> page.key(edition)).collect(Collectors.toSet()));
        return Pager.whole(head, edition, page -> {
            byte[] content = pages.containsKey(page)
                    ? pages.get(page)
                    : destination.store().read(page);
            pages.compute(page, (_, _) -> content);
            return content;
        });
    }
}
