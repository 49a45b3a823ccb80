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

    /** Lets it fetch and hold this much of what follows the last request in the same title. It starts with none. */
    default void readAhead(int durationUs) {}

    /**
     * Chooses the track to ask for a coming segment on, and prepares that one.
     *
     * @param segment on the highest track that the player could take
     */
    default int advise(long segment) {
        return SegmentKey.track(segment);
    }

    /**
     * The track, at or below this segment's, that supply can sustain now, whatever is held. It changes nothing. A real
     * player needs several segments' notice to step down, so the gateway paces by this before {@link #advise} falls.
     */
    default int outlook(long segment) {
        return SegmentKey.track(segment);
    }

    /** The bytes received by reading ahead that are still held. */
    default long unplayedBytes() {
        return 0;
    }
}
