package hearthcast.client.index;

import hearthcast.core.catalog.SegmentKey;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The segments that a live index offers on a track, as they are played. Its head has their keys, so no page is fetched. */
public final class LiveOrder {
    private LiveOrder() {}

    /**
     * Each key names the edition that has its segment.
     *
     * @param listedBy the edition whose index this is
     * @param editions those that can be fetched from, in the order of their publication
     */
    public static List<Long> of(TitleIndex index, int listedBy, int track, List<Integer> editions) {
        Map<Integer, NavigableMap<Integer, Long>> byEdition = new HashMap<>();
        index.keys(listedBy)
                .filter(key -> SegmentKey.track(key) == track)
                .forEach(key -> byEdition
                        .computeIfAbsent(SegmentKey.title(key), _ -> new TreeMap<>())
                        .put(SegmentKey.sequence(key), key));
        List<Long> order = new ArrayList<>();
        NavigableMap<Integer, Long> numbered = new TreeMap<>();
        for (int edition : editions) {
            NavigableMap<Integer, Long> own = byEdition.get(edition);
            if (own != null) {
                if (!numbersOn(own, numbered)) {
                    order.addAll(numbered.values());
                    numbered.clear();
                }
                numbered.putAll(own);
            }
        }
        order.addAll(numbered.values());
        return hasGrownFiles(index) ? withLateRests(withRests(order), index, listedBy) : List.copyOf(order);
    }

    /** An edition may also fill holes behind the edge. One that began out of sight of the earlier ones has numbers of its own. */
    private static boolean numbersOn(NavigableMap<Integer, Long> own, NavigableMap<Integer, Long> earlier) {
        return earlier.isEmpty()
                || (own.lastKey() > earlier.lastKey() && Collections.disjoint(own.keySet(), earlier.keySet()));
    }

    private static boolean hasGrownFiles(TitleIndex index) {
        return index.files().values().stream()
                .flatMap(List::stream)
                .anyMatch(piece -> piece.track() == TrackLayout.ASSET_TRACK && piece.offset() > 0);
    }

    /** All that a file gained is on the asset track too. That copy is listed unless a number of its own follows, or it leads the next file. */
    private static List<Long> withLateRests(List<Long> listed, TitleIndex index, int listedBy) {
        Map<Long, List<Piece>> files = new HashMap<>();
        index.files().values().stream()
                .filter(file -> !file.isEmpty()
                        && file.getFirst().offset() <= 0
                        && file.stream().skip(1).allMatch(piece -> piece.track() == TrackLayout.ASSET_TRACK))
                .forEach(file -> files.put(file.getFirst().key(listedBy), file));
        List<Long> order = new ArrayList<>();
        for (int at = 0; at < listed.size(); at++) {
            order.add(listed.get(at));
            boolean isLast = at + 1 == listed.size();
            List<Piece> file = files.get(listed.get(at));
            List<Piece> next = isLast ? null : files.get(listed.get(at + 1));
            if (file != null && (next != null || (isLast && index.hasEnded()))) {
                long onTrackBytes = file.getFirst().end()
                        - (next == null ? 0 : next.getFirst().offset());
                file.stream()
                        .filter(piece -> piece.offset() >= onTrackBytes)
                        .forEach(piece -> order.add(piece.key(listedBy)));
            }
        }
        return List.copyOf(order);
    }

    /** What a file gained may have the number after it, which no index lists. */
    private static List<Long> withRests(List<Long> listed) {
        List<Long> order = new ArrayList<>();
        for (long key : listed) {
            while (!order.isEmpty()
                    && SegmentKey.rendition(order.getLast()) == SegmentKey.rendition(key)
                    && order.getLast() + 1 < key) {
                order.add(order.getLast() + 1);
            }
            order.add(key);
        }
        return List.copyOf(order);
    }
}
