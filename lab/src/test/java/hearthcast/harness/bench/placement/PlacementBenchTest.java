package hearthcast.harness.bench.placement;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.harness.bench.placement.Tally.Time;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.zip.DataFormatException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PlacementBenchTest {
    @Test
    void killedSchedulersBoxesMoveAndNoGrantIsWrong(@TempDir Path dir) throws IOException {
        // Shards of this size let their boxes be patient, which frees them of a dead shard within 40 s.
        var settings = new Settings(Mix.FULL, 2, 2, 2, 400L, 1, 64, Duration.ofSeconds(40), Duration.ZERO, true);

        Map<String, Object> result = PlacementBench.run(dir, settings, _ -> {});

        assertThat(result).containsEntry("wrong", 0L).containsEntry("boxes", 2_038L);
        assertThat((Long) result.get("decisions_per_s")).isPositive();
        assertThat((Double) result.get("leases_checked_share")).isPositive();
        Map<?, ?> kill = (Map<?, ?>) result.get("kill");
        assertThat((Long) kill.get("boxes_moved")).isGreaterThan((Long) kill.get("boxes") / 4);
        assertThat((Double) kill.get("first_grant_s")).isPositive();
    }

    @Test
    void undecidedRequestsCountAsTheSlowestAlsoAfterPacking() throws DataFormatException {
        Tally own = new Tally();
        own.record(Time.DECISION, 1_000, 990);
        own.expect(Time.DECISION, 1_000);
        own.add(Count.WRONG_SLOT, 2);

        Tally both = Tally.unpack(own.pack()).add(own);

        assertThat(both.decided()).isEqualTo(1_980);
        assertThat(both.wrong()).isEqualTo(4);
        assertThat(both.percentileMs(Time.DECISION, 50)).isEqualTo(1);
        assertThat(both.percentileMs(Time.DECISION, 99.9)).isEqualTo(10_000);
    }
}
