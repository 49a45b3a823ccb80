package hearthcast.lab.bench.placement;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.lab.bench.placement.PlacementTally.Time;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.zip.DataFormatException;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PlacementBenchTest {
    @Test
    @Tag("real-time")
    void killedSchedulersBoxesMoveAndNoGrantIsWrong(@TempDir Path dir) throws IOException {
        // Shards of this size hear their boxes every few seconds, so those soon notice a dead one.
        var settings =
                new BenchSettings(Mix.HOMES, 2, 2, 2, 100L, 1, 8, Duration.ofSeconds(20), Duration.ZERO, null, 1, true);

        Map<String, Object> result = PlacementBench.run(dir, settings, _ -> {});

        assertThat(result).containsEntry("wrong", 0L).containsEntry("boxes", 510L);
        assertThat((Long) result.get("decisions_per_s")).isPositive();
        assertThat((Double) result.get("grants_checked_share")).isPositive();
        Map<?, ?> kill = (Map<?, ?>) result.get("kill");
        assertThat((Long) kill.get("boxes_moved")).isGreaterThan((Long) kill.get("boxes") / 4);
        assertThat((Double) kill.get("first_grant_s")).isPositive();
    }

    @Test
    void undecidedRequestsCountAsTheSlowestAlsoAfterPacking() throws DataFormatException {
        PlacementTally own = new PlacementTally();
        TrialWindow window = new TrialWindow(0, 0, 1, 0, TrialWindow.NEVER, TrialWindow.NEVER, 1);
        IntStream.range(0, 90).forEach(_ -> own.onAnswered(window, 0, 1_000));
        own.onCovered(window, 0, 990);
        own.onCovered(window, 1, 5);
        own.expect(Time.DECISION, 1_000);
        own.add(Count.WRONG_TIME, 2);

        PlacementTally both = PlacementTally.unpack(own.pack()).add(own);

        assertThat(both.decided(Time.DECISION)).isEqualTo(1_980);
        assertThat(both.wrong()).isEqualTo(4);
        assertThat(both.percentileMs(Time.DECISION, 50)).isEqualTo(1);
        assertThat(both.percentileMs(Time.DECISION, 95)).isEqualTo(10_000);
    }
}
