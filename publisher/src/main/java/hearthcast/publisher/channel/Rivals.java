package hearthcast.publisher.channel;

import hearthcast.publisher.upload.EditionFence;
import hearthcast.server.control.Predecessor;
import java.io.IOException;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Tells one publisher whether another can have numbered an edition's segments behind its back. Origins may not: they can be out
 * of reach, or come back with old disks. So control counts every standby before it may claim an edition, which is long before it
 * needs to, and the takeover itself still works while control is down. Thread-safe.
 */
final class Rivals {
    private final EditionFence fence;
    private final Set<Integer> counted = ConcurrentHashMap.newKeySet();
    private final Set<Integer> claimed = ConcurrentHashMap.newKeySet();
    private final Set<Integer> written = ConcurrentHashMap.newKeySet();

    Rivals(EditionFence fence) {
        this.fence = fence;
    }

    /** On return this publisher may claim the edition. Its first publisher always may. */
    void beforeClaim(int edition) throws IOException {
        claimed.add(edition);
        join(edition);
    }

    /** Only a standby itself knows that it has never claimed an edition. Its word spares the publisher a leap. */
    synchronized void standDown(int edition) throws IOException {
        // In this order, so that a claim either is seen here or has itself counted anew.
        if (counted.remove(edition)) {
            if (claimed.contains(edition)) {
                counted.add(edition);
            } else {
                fence.standDown(edition);
            }
        }
    }

    void join(int edition) throws IOException {
        if (!written.contains(edition) && !counted.contains(edition)) {
            count(edition);
        }
    }

    private synchronized void count(int edition) throws IOException {
        if (!counted.contains(edition)) {
            fence.standBy(edition);
            counted.add(edition);
        }
    }

    boolean isWaitingFor(int edition) {
        return !written.contains(edition) && !claimed.contains(edition);
    }

    void onWriting(int edition) {
        written.add(edition);
    }

    /** Null unless control's count shows that the edition has had one writer. Then its numbers may go on without a {@link Leap}. */
    @Nullable
    Predecessor ifUncontested(int edition) throws IOException {
        // Once a standby has written, the first publisher stands by in turn, and is not counted.
        int harmless = counted.contains(edition) && !written.contains(edition) ? 1 : 0;
        return fence.standbys(edition) > harmless ? null : new Predecessor(edition, harmless);
    }

    /** Null unless nobody can have written the edition after the publisher of this term, whose encoder's segments may then go on so. */
    @Nullable
    Predecessor ifLastWriter(int edition, int term) throws IOException {
        Predecessor alone = ifUncontested(edition);
        return alone == null && fence.closeToClaims(edition, term) ? new Predecessor(edition) : alone;
    }
}
