package hearthcast.lab.bench.placement;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.lab.bench.placement.PlacementTally.Time;
import java.util.stream.IntStream;
import java.util.zip.DataFormatException;
import org.junit.jupiter.api.Test;

class PlacementTallyTest {
    @Test
    void undecidedRequestsCountAsTheSlowestAlsoAfterPacking() throws DataFormatException {
        PlacementTally own = new PlacementTally();
        TrialWindow window = new TrialWindow(0, 0, 1, 0, TrialWindow.NEVER, 1);
        IntStream.range(0, 90).forEach(_ -> own.onAnswered(window, 0, 1_000));
        own.onCovered(window, 0, 900);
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
