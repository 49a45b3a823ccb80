package hearthcast.box.broadcast;

import hearthcast.core.catalog.SegmentKey;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;

/** One origin: its disk, and what it has only in memory. See the real one's {@code Fence} for terms and vouching. */
final class StagedOrigin {
    private record Kept(byte[] content, long sinceMs) {}

    final Map<Long, byte[]> parts = new HashMap<>();

    /** The editions of which it has been sent an index since it started. */
    final Set<Integer> vouched = new HashSet<>();

    final Set<Integer> closedToClaims = new HashSet<>();
    boolean isInReach = true;

    private final NavigableMap<Long, Kept> files = new TreeMap<>();

    /** By edition, and by when they were raised. */
    private final Map<Integer, NavigableMap<Long, Integer>> terms = new HashMap<>();

    /** A view. */
    NavigableSet<Long> keys() {
        return files.navigableKeySet();
    }

    Set<Long> keys(int edition) {
        return keys().subSet(SegmentKey.of(edition, 0, 0), SegmentKey.of(edition + 1, 0, 0));
    }

    /** Null if it lacks that. */
    byte[] read(long key) {
        Kept kept = files.get(key);
        return kept == null ? null : kept.content;
    }

    void store(long key, byte[] content, long nowMs) {
        files.putIfAbsent(key, new Kept(content, nowMs));
    }

    int term(int edition) {
        NavigableMap<Long, Integer> raised = terms.get(edition);
        return raised == null || raised.isEmpty() ? 0 : raised.lastEntry().getValue();
    }

    void raise(int edition, int term, long nowMs) {
        if (term > term(edition)) {
            terms.computeIfAbsent(edition, _ -> new TreeMap<>()).put(nowMs, term);
        }
    }

    /** With its disk as it was just before that time. */
    void restart(long diskMs) {
        parts.clear();
        vouched.clear();
        closedToClaims.clear();
        files.values().removeIf(kept -> kept.sinceMs >= diskMs);
        terms.values().forEach(raised -> raised.tailMap(diskMs).clear());
    }
}
