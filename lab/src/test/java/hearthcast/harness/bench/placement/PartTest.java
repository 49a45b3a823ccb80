package hearthcast.harness.bench.placement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hearthcast.BadInput;
import hearthcast.cluster.Json;
import hearthcast.cluster.Server;
import hearthcast.harness.bench.placement.Tally.Time;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PartTest {
    @TempDir
    Path dir;

    @Test
    void percentilesAreThoseOfAllHostsRequestsTogether() throws IOException {
        Tally schedulers = new Tally();
        schedulers.add(Count.SCHEDULER_CPU_US, 500_000);
        Tally quick = new Tally();
        quick.record(Time.DECISION, 1_000, 9_980);
        quick.onCovered(new Window(0, 0, 1, 0, Window.NEVER, 1), 0, 10_000);
        Tally slow = new Tally();
        slow.record(Time.DECISION, 2_000, 20);
        slow.add(Count.WRONG_TIME, 1);

        Map<String, Object> result = Part.merge(List.of(
                saved(part("a", 3, Part.Job.GENERATOR, slow)),
                saved(part("a", 0, Part.Job.CONTROL, new Tally())),
                saved(part("a", 1, Part.Job.SCHEDULERS, schedulers)),
                saved(part("a", 2, Part.Job.GENERATOR, quick))));

        assertThat(result)
                .containsEntry("decisions_per_s", 1_000L)
                .containsEntry("decisions_per_cpu_s", 20_000L)
                .containsEntry("p99_ms", 1.0)
                .containsEntry("p999_ms", 2.0)
                .containsEntry("wrong", 1L);
    }

    @Test
    void missingRepeatedOrForeignHostIsRefused() throws IOException {
        Part first = part("a", 0, Part.Job.CONTROL, new Tally());
        Part foreign = part("b", 1, Part.Job.SCHEDULERS, new Tally());
        Path notes = Files.writeString(dir.resolve("notes"), "ready\n");

        assertThatThrownBy(() -> Part.merge(List.of(first))).hasMessageContaining("host 1's result is missing");
        assertThatThrownBy(() -> Part.merge(List.of(first, first))).hasMessageContaining("twice");
        assertThatThrownBy(() -> Part.merge(List.of(first, foreign))).hasMessageContaining("another run");
        assertThatThrownBy(() -> Part.read(notes)).isInstanceOf(BadInput.class).hasMessageContaining("notes");
    }

    @Test
    void hostsAgreeOnWhoRunsWhat() {
        List<String> hosts =
                IntStream.rangeClosed(1, 7).mapToObj(n -> "127.0.0." + n).toList();
        Spread spread = new Spread(hosts, 2, 2, 12_000, 0);
        var settings = new Settings(Mix.FULL, 2, 2, 3, 400L, 1, 64, Duration.ofSeconds(1), null, 1, true);

        assertThat(spread.cluster(settings).regions().getLast().schedulers())
                .extracting(Server::host)
                .containsExactly("127.0.0.2", "127.0.0.3");
        assertThat(IntStream.range(3, 7).map(spread::regionOf)).containsExactly(0, 0, 1, 1);
        assertThat(IntStream.range(3, 7).map(spread::placeInRegion)).containsExactly(0, 1, 0, 1);
        assertThatThrownBy(() -> new Spread(hosts, 3, 2, 12_000, 0)).isInstanceOf(BadInput.class);
    }

    private static Part part(String run, int host, Part.Job job, Tally tally) {
        return new Part(Part.VERSION, run, host, 4, job, 2, 0.5, 0, 10, tally.pack());
    }

    /** As an editor on Windows might leave it. */
    private Part saved(Part part) throws IOException {
        String text = "\uFEFF" + Json.MAPPER.writeValueAsString(part) + "\r\n\r\n";
        return Part.read(Files.writeString(dir.resolve("host-" + part.host()), text));
    }
}
