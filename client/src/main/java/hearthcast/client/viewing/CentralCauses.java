package hearthcast.client.viewing;

import hearthcast.protocol.Counters;
import hearthcast.protocol.HomeCounter;
import java.util.EnumMap;
import java.util.Map;

/** Tells why a home has lately turned to central, by its viewer's counters. For one thread. */
public final class CentralCauses {
    private static final Map<HomeCounter, ViewTally> TALLIES = new EnumMap<>(Map.of(
            HomeCounter.CENTRAL_STARTING, ViewTally.CENTRAL_STARTING_BYTES,
            HomeCounter.CENTRAL_NO_HOLDER, ViewTally.CENTRAL_NO_HOLDER_BYTES,
            HomeCounter.CENTRAL_UNREACHABLE, ViewTally.CENTRAL_UNREACHABLE_BYTES,
            HomeCounter.CENTRAL_BUSY, ViewTally.CENTRAL_BUSY_BYTES));

    private final Map<HomeCounter, Long> seen = new EnumMap<>(HomeCounter.class);
    private ViewTally leading = ViewTally.CENTRAL_STARTING_BYTES;

    /** The cause of most bytes since the last call. It stands if there were none, as for segments that were read ahead. */
    public ViewTally leading(Counters<HomeCounter> counters) {
        long most = 0;
        for (var cause : TALLIES.entrySet()) {
            long bytes = counters.get(cause.getKey()) - seen.getOrDefault(cause.getKey(), 0L);
            seen.merge(cause.getKey(), bytes, Long::sum);
            if (bytes > most) {
                most = bytes;
                leading = cause.getValue();
            }
        }
        return leading;
    }
}
