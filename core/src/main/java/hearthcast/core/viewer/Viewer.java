package hearthcast.core.viewer;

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
}
