package hearthcast.core.viewer;

import hearthcast.wire.Purpose;
import java.util.List;

/** What one ask says. The fields are described in the wire schema. */
record Query(
        long segment,
        int whole,
        int unbooked,
        int missing,
        int slackUs,
        Purpose purpose,
        boolean urgent,
        boolean flexible,
        boolean mayLower,
        boolean distrust,
        boolean buffered,
        int spares,
        List<Long> avoid) {
    boolean isForPlayer() {
        return purpose == Purpose.PLAY || purpose == Purpose.STARTUP;
    }
}
