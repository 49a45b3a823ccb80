package hearthcast.app.trials;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.lab.bench.placement.BenchSettings;
import hearthcast.lab.bench.placement.Mix;
import hearthcast.lab.bench.placement.PlacementBench;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PlacementBenchTest {
    @Test
    @Tag("real-time")
    void killedSchedulersBoxesMoveAndNoGrantIsWrong(@TempDir Path dir) throws IOException {
        // Shards of this size hear their boxes every few seconds, so those soon notice a dead one.
        var settings =
                new BenchSettings(Mix.HOMES, 2, 2, 2, 100L, 1, 8, Duration.ofSeconds(20), Duration.ZERO, 1, true);

        Map<String, Object> result = PlacementBench.run(dir, settings, _ -> {});

        assertThat(result).containsEntry("wrong", 0L).containsEntry("boxes", 510L);
        assertThat((Long) result.get("decisions_per_s")).isPositive();
        assertThat((Double) result.get("grants_checked_share")).isPositive();
        Map<?, ?> kill = (Map<?, ?>) result.get("kill");
        assertThat((Long) kill.get("boxes_moved")).isGreaterThan((Long) kill.get("boxes") / 4);
        assertThat((Double) kill.get("first_grant_s")).isPositive();
    }
}
