package hearthcast.core.catalog;

/** A node's latest copy of what control has signed. Calls are cheap and return immutable values. */
public interface Directory {
    Topology topology();

    Catalog catalog();

    /** Whether this home is among the last to have been revoked. The grants of earlier ones have run out. */
    default boolean isLatelyRevoked(long home) {
        return false;
    }
}
