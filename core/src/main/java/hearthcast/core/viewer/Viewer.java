package hearthcast.core.viewer;

import hearthcast.core.catalog.SegmentKey;

/** The fetching side of a home. */
public interface Viewer {
    /**
     * Fetches a segment. The requester may be called before this returns.
     *
     * @param timeUs how long from now the request may take
     * @param startup whether a person is waiting for it, as after a change of title or a seek
     * @param mayDowngrade whether a lower track will do
     */
    void request(long segment, int timeUs, boolean startup, boolean mayDowngrade, Requester requester);

    /**
     * Fetches a live rendition's newest segment, or refuses with {@link Refusal#NOT_PUBLISHED} if that is before {@code from}.
     * The news comes from relays, so it may be a moment old, and asking often costs no server anything.
     */
    default void requestNewest(long from, int timeUs, Requester requester) {
        requester.onRefused(Refusal.UNAVAILABLE, 0);
    }

    /**
     * Says that a player is about to start at this segment, or near the edge of a live title, on some rung. The viewer finds its
     * boxes, and fetches nothing. Its first {@link #outlook} goes by what it has found.
     */
    default void prepare(long segment) {}

    /**
     * Nobody waits for this segment any more. Its requests end at once, and their requesters hear nothing further. What was
     * verified is kept for a while, in case it is asked for again.
     */
    default void abandon(long segment) {}

    /** Lets it fetch and hold this much of what follows the last request in the same title. It starts with none. */
    default void readAhead(int durationUs) {}

    /**
     * The track, at or below this segment's, that a player should ask for it on. {@link hearthcast.core.gateway.Guide}
     * asks this of the next segment just after each request, and may ask again. The viewer may prepare what it names,
     * but a real player takes several segments to follow, or never does.
     *
     * @param segment on the highest track that the player could take
     */
    default int outlook(long segment) {
        return SegmentKey.track(segment);
    }

    /**
     * Says that this segment's player averages its speed over time, and so needs several segments to change rung. In a
     * shortage its {@link #outlook} is then the rung that it should be heading for, whatever is in hand.
     */
    default void followsSlowly(long segment) {}

    /** Says that the player has had this segment from the home's own disk, so that advice goes on from there. */
    default void onPlayedFromCache(long segment) {}

    /** The bytes received by reading ahead that are still held. */
    default long unplayedBytes() {
        return 0;
    }
}
