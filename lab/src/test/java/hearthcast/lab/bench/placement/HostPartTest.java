package hearthcast.lab.bench.placement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hearthcast.BadInput;
import hearthcast.client.cluster.Server;
import hearthcast.common.io.Json;
import hearthcast.lab.bench.placement.PlacementTally.Time;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.assertj.core.api.InstanceOfAssertFactories;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HostPartTest {
    @TempDir
    Path dir;

    @Test
    void percentilesAreThoseOfAllHostsRequestsTogether() throws IOException {
        PlacementTally schedulers = new PlacementTally();
        schedulers.add(Count.SCHEDULER_CPU_US, 500_000);
        PlacementTally quick = new PlacementTally();
        quick.record(Time.DECISION, 1_000, 9_980);
        quick.onCovered(new TrialWindow(0, 0, 1, 0, TrialWindow.NEVER, TrialWindow.NEVER, 1), 0, 10_000);
        PlacementTally slow = new PlacementTally();
        slow.record(Time.DECISION, 2_000, 20);
        slow.add(Count.WRONG_TIME, 1);

        Map<String, Object> result = HostPart.merge(List.of(
                saved(part("a", 3, HostPart.Job.GENERATOR, slow)),
                saved(part("a", 0, HostPart.Job.CONTROL, new PlacementTally())),
                saved(part("a", 1, HostPart.Job.SCHEDULERS, schedulers)),
                saved(part("a", 2, HostPart.Job.GENERATOR, quick))));

        assertThat(result)
                .containsEntry("decisions_per_s", 1_000L)
                .containsEntry("decisions_per_cpu_s", 20_000L)
                .containsEntry("p99_ms", 1.0)
                .containsEntry("p999_ms", 2.0)
                .containsEntry("wrong", 1L);
    }

    @Test
    void missingRepeatedOrForeignHostIsRefused() throws IOException {
        HostPart first = part("a", 0, HostPart.Job.CONTROL, new PlacementTally());
        HostPart foreign = part("b", 1, HostPart.Job.SCHEDULERS, new PlacementTally());
        Path notes = Files.writeString(dir.resolve("notes"), "ready\n");

        assertThatThrownBy(() -> HostPart.merge(List.of(first))).hasMessageContaining("host 1's result is missing");
        assertThatThrownBy(() -> HostPart.merge(List.of(first, first))).hasMessageContaining("twice");
        assertThatThrownBy(() -> HostPart.merge(List.of(first, foreign))).hasMessageContaining("another run");
        assertThatThrownBy(() -> HostPart.read(notes))
                .isInstanceOf(BadInput.class)
                .hasMessageContaining("notes");
    }

    @Test
    void hostsAgreeOnWhoRunsWhat() {
        List<String> hosts =
                IntStream.rangeClosed(1, 7).mapToObj(n -> "127.0.0." + n).toList();
        Spread spread = new Spread(hosts, 2, 2, 0, 12_000, 0);
        var settings = new BenchSettings(Mix.FULL, 2, 2, 3, 400L, 1, 64, Duration.ofSeconds(1), null, null, 1, true);

        assertThat(spread.cluster(settings).regions().getLast().schedulers())
                .extracting(Server::host)
                .containsExactly("127.0.0.2", "127.0.0.3");
        assertThat(IntStream.range(3, 7).map(spread::regionOf)).containsExactly(0, 0, 1, 1);
        assertThat(IntStream.range(3, 7).map(spread::placeInRegion)).containsExactly(0, 1, 0, 1);
        assertThatThrownBy(() -> new Spread(hosts, 3, 2, 0, 12_000, 0)).isInstanceOf(BadInput.class);
    }

    @Test
    void theLedgersHostsComeBetweenSchedulersAndGenerators() {
        List<String> hosts =
                IntStream.rangeClosed(1, 7).mapToObj(n -> "127.0.0." + n).toList();
        Spread spread = new Spread(hosts, 1, 1, 1, 12_000, 0);
        var settings = new BenchSettings(Mix.FULL, 1, 1, 1, 400L, 1, 64, Duration.ofSeconds(1), null, null, 1, true);

        assertThat(spread.cluster(settings).ledgerGroup(0))
                .extracting(Server::host)
                .containsExactly("127.0.0.3", "127.0.0.4", "127.0.0.5");
        assertThat(IntStream.range(4, 7).mapToObj(spread::job))
                .containsExactly(HostPart.Job.LEDGER, HostPart.Job.RECEIPTS, HostPart.Job.GENERATOR);
        assertThat(spread.regionOf(6)).isZero();
    }

    @Test
    void serviceIsBackFromTheSecondAfterTheLastThatMissedOverAThousandth() {
        TrialWindow window = new TrialWindow(0, 0, 6_000_000, 0, TrialWindow.NEVER, 1_000_000, 1);
        PlacementTally tally = new PlacementTally();
        long[] covered = {1_000, 400, 1_000, 998, 1_000, 1_000};
        for (int second = 0; second < covered.length; second++) {
            tally.onCovered(window, second * 1_000_000L, covered[second]);
        }

        assertThat(Summary.of(tally, 1))
                .containsEntry("decisions_per_s", 1_000L)
                .extractingByKey("restart", InstanceOfAssertFactories.MAP)
                .containsEntry("undecided_each_second", List.of(0.6, 0.0, 0.002, 0.0, 0.0))
                .containsEntry("back_after_s", 3);
    }

    private static HostPart part(String run, int host, HostPart.Job job, PlacementTally tally) {
        return new HostPart(HostPart.VERSION, run, host, 4, job, 2, 0.5, 0, 10, tally.pack());
    }

    /** As an editor on Windows might leave it. */
    private HostPart saved(HostPart part) throws IOException {
        String text = "\uFEFF" + Json.MAPPER.writeValueAsString(part) + "\r\n\r\n";
        return HostPart.read(Files.writeString(dir.resolve("host-" + part.host()), text));
    }
}
