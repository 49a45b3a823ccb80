package hearthcast.core.viewer;

import hearthcast.protocol.transfer.Segment;

/** Hears how one request went. Exactly one of played and refused is called, before the deadline, unless it is abandoned. */
public interface Requester {
    /**
     * The segment is whole and verified.
     *
     * @param segment what was obtained, which may be on a lower track than was asked for
     * @param centralBytes how much of it came from the origin
     */
    void onPlayed(long segment, Segment content, int centralBytes);

    void onRefused(Refusal reason, int retryAfterMs);
}
