package hearthcast.core.viewer;

/** Why a request ended without a segment. */
public enum Refusal {
    /** The title or track is not in the catalogue. */
    UNKNOWN_TITLE,
    /** A live title has not got that far. The answer has refreshed the live edge. */
    NOT_PUBLISHED,
    /** No scheduler answered. */
    NO_SCHEDULER,
    /** No box, neighbour or share of central was free. */
    NO_CAPACITY,
    /** Sources were asked, or had begun to send, but did not finish in time. */
    TOO_SLOW,
    /** No box was found, and the origins lack the segment, cannot read it or take no connection. */
    UNAVAILABLE,
    /** This home has more requests open, or has asked more often, than one home may. */
    OVER_LIMIT,
    /** The operator has revoked this home. */
    REVOKED
}
