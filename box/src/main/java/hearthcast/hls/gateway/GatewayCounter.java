package hearthcast.hls.gateway;

/** What a gateway has answered. */
public enum GatewayCounter {
    PLAYLISTS,
    FROM_PEER,
    FROM_CENTRAL,
    FROM_MIXED,
    FROM_CACHE,
    /** Answers of 503. */
    UNAVAILABLE,
    /** Answers of 429, which send a player in a browser to a lower rung. */
    STEERED_DOWN,
    NOT_FOUND,
    BYTES_SENT
}
