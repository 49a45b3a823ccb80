package hearthcast.box.gateway;

/** What a gateway has answered. */
public enum GatewayCounter {
    PLAYLISTS,
    FROM_PEER,
    FROM_CENTRAL,
    FROM_MIXED,
    FROM_CACHE,
    /** Requests sent to a title's fallback, since no scheduler answers. */
    CUT_OFF,
    /** The same, since this home is outside the share. */
    LEFT_OUT,
    /** Answers of 503. */
    UNAVAILABLE,
    REVOKED,
    /** Segments handed over slowly, to keep a player off the upper rungs. */
    STEERED_DOWN,
    /** Requests from a web page, or for a host name, that is not listed. */
    FORBIDDEN,
    NOT_FOUND,
    BYTES_SENT
}
