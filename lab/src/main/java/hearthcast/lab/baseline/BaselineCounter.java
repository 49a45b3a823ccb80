package hearthcast.lab.baseline;

/** What the baselines count. */
public enum BaselineCounter {
    PEER_BUSY,
    PEER_FAILED,
    PEER_SILENT,
    PEER_SLOW,
    PREEMPTED,
    INTRODUCED,
    CONNECTED,
    CENTRAL_SERVED,
    CENTRAL_BUSY,
    STEPPED_DOWN,
    NEIGHBOUR_ASKED,
    EMPTY_LISTS,
    RELAYS_ORDERED
}
