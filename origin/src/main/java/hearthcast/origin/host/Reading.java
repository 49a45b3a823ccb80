package hearthcast.origin.host;

import hearthcast.transport.media.ReadBuffers;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * What an origin has found in reading its copies of some keys. A file's name proves nothing, and the {@link Scrub} takes days.
 *
 * @param count how many of the keys it had time for, from the first on
 * @param unsound those of them that it has neither a whole file nor a link for. What has slid out of a live window is not missed.
 */
record Reading(int count, List<Long> unsound) {
    private static final Duration LIMIT = Duration.ofSeconds(1);

    static Reading of(OriginStore store, int title, List<Long> keys) throws IOException {
        long untilNs = System.nanoTime() + LIMIT.toNanos();
        Set<Long> linked = store.readableLinks(title, keys);
        ReadBuffers buffers = new ReadBuffers();
        List<Long> unsound = new ArrayList<>();
        int count = 0;
        while (count < keys.size() && (count == 0 || System.nanoTime() - untilNs < 0)) {
            long key = keys.get(count++);
            if (!linked.contains(key)
                    && !store.disk().read(() -> store.sizeIfUnchanged(key, buffers) >= 0 || store.read(key) != null)
                    && !store.isTrimmed(key)) {
                unsound.add(key);
            }
        }
        return new Reading(count, unsound);
    }
}
