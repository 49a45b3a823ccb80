package hearthcast.client;

import hearthcast.core.catalog.Catalog;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Title;
import hearthcast.core.viewer.Refusal;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Fetches verified segments. Thread-safe. */
public interface SegmentFetcher {
    /**
     * Completes before the deadline, with the segment or with a {@link RefusedException}. It may complete on the network
     * thread, so wait for it on a thread of your own, or use the {@code Async} stages.
     *
     * @param segment see {@link hearthcast.core.catalog.SegmentKey}
     * @param startup whether a person is waiting for it, as after a change of title or a seek
     * @param mayDowngrade whether a lower track will do
     */
    CompletableFuture<Fetched> fetch(long segment, Duration deadline, boolean startup, boolean mayDowngrade);

    /**
     * Like {@link #fetch}, for the newest segment of a live rendition. Refused as not published if that is before {@code from}.
     * A home hears of it from relays, so asking often costs no server anything, and the news may be a moment old.
     */
    default CompletableFuture<Fetched> fetchNewest(long from, Duration deadline) {
        return liveEdge(SegmentKey.rendition(from))
                .thenCompose(edge -> edge >= SegmentKey.sequence(from)
                        ? fetch(SegmentKey.withSequence(from, edge), deadline, false, false)
                        : CompletableFuture.failedFuture(new RefusedException(Refusal.NOT_PUBLISHED, 0)));
    }

    /** Cancels the fetches of this segment, which nobody waits for any more, and frees the line for others. Never blocks. */
    default void abandon(long segment) {}

    /** The track, at or below this segment's, to ask for it on. For the next segment, that track is then prepared. */
    default CompletableFuture<Integer> outlook(long segment) {
        return CompletableFuture.completedFuture(SegmentKey.track(segment));
    }

    /** See {@link hearthcast.core.viewer.Viewer#prepare}. */
    default void prepare(long segment) {}

    /** See {@link hearthcast.core.viewer.Viewer#followsSlowly}. */
    default void followsSlowly(long segment) {}

    /** Lets the viewer fetch and hold this much of what follows the last request in a title. It starts with none. */
    default void readAhead(Duration duration) {}

    /** The newest sequence number of a live rendition that was fetched or that any answer has mentioned, or -1. */
    CompletableFuture<Integer> liveEdge(int rendition);

    /** For how long at least a live segment has been its rendition's newest. Zero if that is not known. */
    default CompletableFuture<Duration> newestFor(long segment) {
        return CompletableFuture.completedFuture(Duration.ZERO);
    }

    /** Tells that this live segment exists, as a verified index shows. Never blocks. */
    default void onPublished(long segment) {}

    /** The title of this name. Blocks while it checks whether the catalogue has changed. */
    @Nullable
    Title findTitle(String name);

    /** Like {@link #findTitle}, but throws {@link RefusedException} where null would only mean that no server has answered. */
    default @Nullable Title lookUpTitle(String name) {
        return findTitle(name);
    }

    /** Has the catalogue checked for changes soon, as when a live title stands still. Never blocks. */
    default void refreshCatalog() {}

    /** Tells that a segment was played from a cache of the caller's, so that its edition counts as in use. Never blocks. */
    default void onPlayedFromCache(long segment) {}

    /** Whether the operator has revoked this home, which must then play nothing, even from a cache of the caller's. Cheap. */
    default boolean isRevoked() {
        return false;
    }

    /** The latest catalogue, with at least the titles that have lately been looked up or fetched. Cheap. */
    Catalog catalog();
}
