package hearthcast.publisher.channel;

import hearthcast.client.index.Piece;
import hearthcast.client.index.TitleIndex;
import hearthcast.client.index.TrackLayout;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.publisher.upload.Destination;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Lets a publisher read one edition's index again and again, and fetch each page once. For one thread. */
final class PageCache {
    private final Map<Long, byte[]> pages = new HashMap<>();

    /** A head, and those of its pages that an origin in reach has, as they are stored. */
    record Packed(TitleIndex head, int edition, Map<Long, byte[]> pages, boolean isLast) {
        Packed asEarlier() {
            return new Packed(head, edition, pages, false);
        }

        boolean isWhole() {
            return head.pages().pieces().allMatch(page -> pages.containsKey(page.key(edition)));
        }

        /** With holes for the pages that it lacks. */
        TitleIndex index() throws IOException {
            return isWhole() ? Pager.whole(head, edition, pages::get) : Salvage.of(head, edition, pages);
        }
    }

    /** The last of these indexes, unless no origin in reach has it. */
    @Nullable
    Packed read(Destination destination, Map<Integer, Long> newest) throws IOException {
        Long key = newest.get(TrackLayout.INDEX_TRACK);
        TitleIndex head = LiveStream.readHead(destination, newest);
        if (key == null || head == null) {
            return null;
        }
        int edition = SegmentKey.title(key);
        pages.keySet()
                .retainAll(head.pages().pieces().map(page -> page.key(edition)).collect(Collectors.toSet()));
        for (Piece page : head.pages().pieces().toList()) {
            if (!pages.containsKey(page.key(edition))) {
                byte[] content = destination.store().read(page.key(edition));
                if (content != null && page.matches(content)) {
                    pages.put(page.key(edition), content);
                }
            }
        }
        return new Packed(head, edition, Map.copyOf(pages), true);
    }
}
