package hearthcast.app.cli;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.client.admin.ServerStatus;
import hearthcast.client.admin.ServerStatus.Sample;
import hearthcast.client.directory.Played;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class PilotSummaryTest {
    @Test
    void onlyASourceWithUnconfirmedBytesIsGivenAsARange() {
        List<String> lines = PilotSummary.savings(List.of(
                scheduler(Played.BYTES, "peer", 30e6),
                scheduler(Played.BYTES, "central", 10e6),
                scheduler(Played.BYTES + Played.UNCONFIRMED, "peer", 5e6)));

        assertThat(lines)
                .filteredOn(line -> line.contains("unconfirmed"))
                .singleElement()
                .asString()
                .containsPattern("from peers +30.0 MB +75.0% +\\(up to 35.0 MB");
    }

    private static ServerStatus scheduler(String metric, String source, double bytes) {
        return new ServerStatus(List.of(), List.of(new Sample(metric, Map.of("source", source), bytes)));
    }
}
