package hearthcast.lab.drill;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * A drill as the user asked for it. Whatever is null is chosen to suit the scenario.
 *
 * @param hosts empty on a single machine
 * @param startAtEpochS when the scenario's time 0 is, if there are hosts
 */
public record DrillRequest(
        Path scenario,
        Path out,
        @Nullable Integer shrink,
        List<String> hosts,
        int hostIndex,
        double startAtEpochS,
        @Nullable Integer serverHosts,
        @Nullable Integer basePort,
        @Nullable Integer sampleOneIn) {
    /** Hosts cannot agree on a random number, but no two drills on the same hosts start at the same time. */
    long runId() {
        return hosts.isEmpty() ? ThreadLocalRandom.current().nextLong() : Math.round(startAtEpochS * 1_000);
    }
}
