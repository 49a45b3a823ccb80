package hearthcast.publisher.channel;

import hearthcast.core.catalog.SegmentKey;
import hearthcast.publisher.live.LiveTitle;
import hearthcast.publisher.upload.EditionStore;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * The part of {@link Mending} that asks boxes for what neither origins nor the encoder have. A box that is busy or out of reach
 * looks like none, so it never gives a segment up, and only asks less often. See journal/recall.md. For one thread at a time.
 */
final class Recall {
    /** In audits: some five minutes, where boxes keep a segment for thirty. */
    private static final int LONGEST_PAUSE = 16;

    /** As many as a viewer works on at once in one rendition. */
    private static final int AT_ONCE = 3;

    private final LiveTitle title;
    private final Deque<Long> unasked = new ArrayDeque<>();
    private final Map<Long, CompletableFuture<Optional<byte[]>>> asked = new HashMap<>();

    /** By key, how many audits have found it lost while no pass was under way. */
    private final Map<Long, Integer> audits = new HashMap<>();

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
            audits.keySet().removeIf(key -> !title.files.boxesMayRestore(key));
            for (long key : wanted()) {
                if (isDue(audits.merge(key, 1, Integer::sum))) {
                    unasked.add(key);
                }
            }
        }
    }

    /** Whether something is asked for that so many audits have found lost. */
    static boolean isDue(int nthAudit) {
        return Integer.bitCount(nthAudit) == 1 || nthAudit % LONGEST_PAUSE == 0;
    }

    /** All that is still lost is asked for once more, after what the pass under way has left. */
    void beforeEnd() {
        Set<Long> due = new HashSet<>(unasked);
        wanted().stream()
                .filter(key -> !due.contains(key) && !asked.containsKey(key))
                .forEach(unasked::add);
    }

    void reset() {
        unasked.clear();
        asked.clear();
        audits.clear();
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
                    asked.put(key, store.recall(key, newest.getOrDefault(SegmentKey.rendition(key), key)));
                }
            }
        } while (asked.entrySet().removeIf(one -> isTaken(one.getKey(), one.getValue(), hasRoom)));
    }

    private List<Long> wanted() {
        return title.files.lostKeys().stream()
                .filter(title.files::boxesMayRestore)
                .sorted()
                .toList();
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
