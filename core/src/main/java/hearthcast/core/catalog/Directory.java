package hearthcast.core.catalog;

import hearthcast.core.isp.IspTable;
import java.util.Set;

/** A node's latest copy of what control has signed. Calls are cheap and return immutable values. */
public interface Directory {
    Topology topology();

    Catalog catalog();

    /** Only servers have one. It is the same object until it changes. */
    default IspTable isps() {
        return IspTable.NONE;
    }

    /** Only servers know them. */
    default FillLimits fillLimits() {
        return FillLimits.NONE;
    }

    /** The homes whose lending the operator has suspended. Only servers know them. */
    default Set<Long> suspended() {
        return Set.of();
    }

    /**
     * A sealed message has named something that this copy lacks, so it may be old. It does not block, and may be called for
     * every such message: whoever polls must back off by itself.
     */
    default void doubt() {}

    /** Names a title that is lacking, since a home has only those that it has asked for. It does not block either. */
    default void want(int title) {}

    /** Whether this home is among the last to have been revoked. The grants of earlier ones have run out. */
    default boolean isLatelyRevoked(long home) {
        return false;
    }
}
