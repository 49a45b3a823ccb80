package hearthcast.publisher.channel;

import hearthcast.core.catalog.SegmentKey;
import hearthcast.publisher.live.LiveTitle;
import hearthcast.publisher.upload.EditionStore;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * The part of {@link Mending} that asks boxes for what neither origins nor the encoder have. A box that is busy looks like none, so
 * each segment is asked for after several audits. See journal/recall.md. For one thread at a time.
 */
final class Recall {
    private static final int TRIES = 3;

    /** As many as a viewer works on at once in one rendition. */
    private static final int AT_ONCE = 3;

    private final LiveTitle title;
    private final Deque<Long> unasked = new ArrayDeque<>();
    private final Map<Long, CompletableFuture<Optional<byte[]>>> asked = new HashMap<>();
    private final Map<Long, Integer> tries = new HashMap<>();
    private Map<Integer, Long> newest = Map.of();

    Recall(LiveTitle title) {
        this.title = title;
    }

    /**
     * Begins a pass, unless one is under way. It goes in the order of play, in which boxes hold runs.
     *
     * @param newestByRendition the last key that the index lists of each
     */
    void onAudit(Map<Integer, Long> newestByRendition) {
        newest = newestByRendition;
        if (!isBusy()) {
            tries.keySet().removeIf(key -> !title.files.boxesMayRestore(key));
            title.files.lostKeys().stream()
                    .filter(key -> title.files.boxesMayRestore(key) && tries.getOrDefault(key, 0) < TRIES)
                    .sorted()
                    .forEach(unasked::add);
        }
    }

    void reset() {
        unasked.clear();
        asked.clear();
        tries.clear();
    }

    boolean isBusy() {
        return !unasked.isEmpty() || !asked.isEmpty();
    }

    /** Only a segment that comes back counts as headway, so boxes that have nothing hold an end up no longer than a silent encoder. */
    void poll(EditionStore store, boolean hasRoom) {
        do {
            while (asked.size() < AT_ONCE && !unasked.isEmpty()) {
                long key = unasked.removeFirst();
                if (title.files.boxesMayRestore(key)) {
                    tries.merge(key, 1, Integer::sum);
                    asked.put(key, store.recall(key, newest.getOrDefault(SegmentKey.rendition(key), key)));
                }
            }
        } while (asked.entrySet().removeIf(one -> isTaken(one.getKey(), one.getValue(), hasRoom)));
    }

    private boolean isTaken(long key, CompletableFuture<Optional<byte[]>> answer, boolean hasRoom) {
        if (!answer.isDone()) {
            return false;
        }
        Optional<byte[]> content = answer.join();
        if (content.isPresent() && title.files.restore(key, content.get(), hasRoom)) {
            title.hasReadOn.set(true);
        }
        return true;
    }
}
