package hearthcast.client.viewing;

/** What is added up of viewing. Reports give amounts in this order, so a new one goes last. */
public enum ViewTally {
    /** Time that players have played or waited for a title. */
    WATCHED_MS,
    /** The part of it in which they waited with no picture to show, beyond an ordinary start or seek. */
    STALLED_MS,
    /** Segments of the picture that players got, and refusals. */
    REQUESTS,
    /** Requests that ended in a 503 or a dropped connection. */
    REFUSED,
    /** Segments of the picture that were below the top rung, whoever chose that. */
    DOWNGRADED,
    /** The sum of the segments' rungs. */
    RUNGS_KBPS,
    /** Times that a buffer ran dry, other than at a start or a seek. */
    STALLS,
    STARTS,
    /** From their first requests to their first pictures. */
    START_MS,
    /** Live segments for which a player's delay is known. */
    LIVE_SEGMENTS,
    /** The sum of those delays. */
    BEHIND_LIVE_MS,
    /** By how much the lowest rung came more slowly than it plays, while the home was fetching without a pause. */
    SHORTFALL_MS;

    public static final int COUNT = values().length;
}
