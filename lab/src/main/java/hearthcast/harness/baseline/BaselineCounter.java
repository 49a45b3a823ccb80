package hearthcast.harness.baseline;

/** What the baselines count. */
enum BaselineCounter {
    PEER_BUSY,
    PEER_FAILED,
    PEER_TIMED_OUT,
    CENTRAL_SERVED,
    CENTRAL_BUSY,
    STEPPED_DOWN,
    NEIGHBOUR_ASKED,
    EMPTY_LISTS,
    LIVE_COPIES_ORDERED
}
