package hearthcast.core.origin;

/** What an origin counts. */
public enum OriginCounter {
    DATAGRAMS_REFUSED,
    UPLOADS,
    UPLOADS_CUT_OFF,
    LEASES_FORGED,
    LEASES_STALE,
    LEASES_OVER_BACKLOG,
    RESCUES_REFUSED
}
