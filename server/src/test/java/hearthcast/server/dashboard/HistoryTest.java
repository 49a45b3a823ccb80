package hearthcast.server.dashboard;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.client.admin.ServerStatus;
import hearthcast.client.admin.ServerStatus.Sample;
import hearthcast.client.cluster.ClusterSpec;
import hearthcast.client.cluster.Role;
import hearthcast.client.directory.Played;
import hearthcast.core.catalog.Region;
import hearthcast.server.bootstrap.ClusterBuilder;
import hearthcast.server.dashboard.History.Frame;
import hearthcast.server.dashboard.History.ServerRow;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class HistoryTest {
    private static final ClusterSpec SPEC = new ClusterBuilder(ClusterBuilder.portsFrom(9_000))
            .region("north", 2, 2, Region.UNLIMITED)
            .region("south", 1, 1, Region.UNLIMITED)
            .build();
    private static final URI NORTH = SPEC.server(Role.SCHEDULER, "north", 0).metricsUri();
    private static final URI SOUTH = SPEC.server(Role.SCHEDULER, "south", 0).metricsUri();
    private static final URI HOME = URI.create("http://127.0.0.1:1/");
    private static final String ASKS = "scheduler_asks_first";

    private final History history = new History(SPEC, List.of(HOME));

    @Test
    void ratesAddUpOverShardsAndRegions() {
        Frame first = round(1, Map.of(NORTH, asks(0, 100, 200), SOUTH, asks(0, 50)));
        Frame second = round(3, Map.of(NORTH, asks(0, 110, 230), SOUTH, asks(0, 52)));

        assertThat(first.all()).doesNotContainKey(ASKS);
        assertThat(second.all()).containsEntry(ASKS, 21.0);
        assertThat(second.regions().get("north")).containsEntry(ASKS, 20.0);
        assertThat(second.regions().get("south")).containsEntry(ASKS, 1.0);
    }

    @Test
    void egressIsMeasuredOnlySinceTheCapWasLowered() {
        URI origin = SPEC.origins().getFirst().metricsUri();
        List<Double> rates = new ArrayList<>();
        double sent = 0;
        for (int second = 1; second <= 13; second += 2) {
            // The round after the change still has bytes from before it.
            sent += second <= 7 ? 2_000 : 100;
            List<Sample> samples =
                    new ArrayList<>(cap(second, second < 5 ? 1_000 : 50).samples());
            samples.add(new Sample("origin_egress_bytes", Map.of(), sent));
            Frame frame = round(second, Map.of(origin, new ServerStatus(List.of(), samples)));
            rates.add(frame.all().get("origin_egress_bytes"));
        }

        assertThat(rates).containsExactly(null, 1_000.0, null, null, 50.0, 50.0, 50.0);
    }

    @Test
    void aServerThatDiesLeavesAGapAndItsRestartNoSpike() {
        round(1, Map.of(SOUTH, asks(0, 5_000)));

        assertThat(round(3, Map.of()).regions()).isEmpty();
        assertThat(history.after(0).servers()).extracting(ServerRow::state).containsOnly("down");
        assertThat(round(5, Map.of(SOUTH, asks(4, 9_000))).all()).doesNotContainKey(ASKS);
        assertThat(round(7, Map.of(SOUTH, asks(4, 9_010))).all()).containsEntry(ASKS, 5.0);
    }

    @Test
    void whatASchedulerHasCountedStaysInTheTotalsWhenItDiesOrRestarts() {
        round(1, Map.of(NORTH, played(0, 700), SOUTH, played(0, 300)));
        Frame dead = round(3, Map.of(NORTH, played(0, 710)));
        Frame back = round(5, Map.of(NORTH, played(0, 710), SOUTH, played(4, 5)));

        String total = "total_" + Played.BYTES + ".peer";
        assertThat(dead.all()).containsEntry(total, 1_010.0);
        assertThat(dead.regions().get("south")).isEqualTo(Map.of(total, 300.0));
        assertThat(back.all()).containsEntry(total, 1_015.0);
    }

    @Test
    void whatItCountedAfterItsLastAnswerIsTakenFromAnotherScheduler() {
        Sample heard = new Sample(
                "scheduler_played_bytes_heard",
                Map.of("scheduler", "scheduler-south-0", "started", "0.0", "source", "peer"),
                340);
        ServerStatus north = new ServerStatus(List.of(), List.of(heard));
        round(1, Map.of(SOUTH, played(0, 300)));
        Frame dead = round(3, Map.of(NORTH, north));
        Frame back = round(5, Map.of(NORTH, north, SOUTH, played(4, 5)));

        String total = "total_" + Played.BYTES + ".peer";
        assertThat(dead.regions().get("south")).containsEntry(total, 340.0);
        assertThat(back.all()).containsEntry(total, 345.0);
    }

    @Test
    void theCapIsThatOfTheNewestDirectory() {
        assertThat(round(1, Map.of(NORTH, cap(7, 1_000), SOUTH, cap(8, 10))).all())
                .containsEntry("cap_bytes_per_second", 10.0);
        assertThat(round(3, Map.of(NORTH, cap(9, 500), SOUTH, cap(8, 10))).all())
                .containsEntry("cap_bytes_per_second", 500.0);
    }

    @Test
    void whatAHomePlayedBeforeItFellSilentLeavesTheRatesOnlyWithTime() {
        for (int second = 2; second <= 30; second += 2) {
            Sample bytes = new Sample("viewer_bytes", Map.of("source", "central"), 90.0 * second);
            round(second, Map.of(HOME, new ServerStatus(List.of(), List.of(bytes))));
        }

        assertThat(round(40, Map.of()).all())
                .containsEntry("viewer_bytes.central", 60.0)
                .containsEntry("homes_lost", 1.0);
        assertThat(round(62, Map.of()).all())
                .doesNotContainKey("viewer_bytes.central")
                .containsEntry("homes_lost", 1.0);
        assertThat(round(92, Map.of()).all()).containsEntry("homes_lost", 0.0);
    }

    @Test
    void aBurstLeavesTheRateOnceItIsOlderThanTheWindow() {
        round(1, Map.of(SOUTH, asks(0, 0)));
        for (int second = 3; second < 11; second += 2) {
            round(second, Map.of(SOUTH, asks(0, 100)));
        }

        assertThat(round(11, Map.of(SOUTH, asks(0, 100))).all()).containsEntry(ASKS, 10.0);
        assertThat(round(13, Map.of(SOUTH, asks(0, 100))).all()).containsEntry(ASKS, 0.0);
    }

    @Test
    void aHomeCountsInItsOwnRegionAndCannotSpeakForServers() {
        Sample region = new Sample("home_info", Map.of("region", "south"), 1);
        Sample boast = new Sample("scheduler_boxes", Map.of(), 1e9);
        Sample newRung = new Sample("viewer_segments", Map.of("kbps", "450"), 4);
        round(1, Map.of(HOME, new ServerStatus(List.of(), List.of(region))));
        Frame frame = round(3, Map.of(HOME, new ServerStatus(List.of(), List.of(region, boast, newRung))));

        assertThat(frame.regions()).isEqualTo(Map.of("south", Map.of("home_info", 1.0, "viewer_segments.450", 2.0)));
    }

    @Test
    void onlyTheNewestFramesAreKeptAndOnlyNewOnesSent() {
        for (int second = 1; second <= History.MAX_FRAMES + 5; second++) {
            round(second, Map.of());
        }

        assertThat(history.after(0).frames()).hasSize(History.MAX_FRAMES);
        assertThat(history.after(History.MAX_FRAMES * 1_000L).frames()).hasSize(5);
    }

    @Test
    void aPageGetsNewFramesAfterTheCalendarIsSetBack() {
        round(100, Map.of());
        round(500, Map.of());
        history.add(202_000, 502_000_000_000L, Map.of());

        assertThat(history.after(500_000).frames()).extracting(Frame::atMs).containsExactly(100_000L, 202_000L);
        assertThat(history.after(202_000).frames()).isEmpty();
    }

    private Frame round(int second, Map<URI, ServerStatus> answers) {
        history.add(second * 1_000L, second * 1_000_000_000L, answers);
        return history.after(0).frames().getLast();
    }

    private static ServerStatus cap(double version, double bytesPerS) {
        return new ServerStatus(
                List.of(),
                List.of(
                        new Sample("directory_version", Map.of(), version),
                        new Sample("cap_bytes_per_second", Map.of(), bytesPerS)));
    }

    private static ServerStatus played(double startedS, double bytes) {
        return new ServerStatus(
                List.of(),
                List.of(
                        new Sample("start_time_seconds", Map.of(), startedS),
                        new Sample(Played.BYTES, Map.of("source", "peer"), bytes)));
    }

    private static ServerStatus asks(double startedS, double... byShard) {
        List<Sample> samples = new ArrayList<>(List.of(new Sample("start_time_seconds", Map.of(), startedS)));
        for (int shard = 0; shard < byShard.length; shard++) {
            samples.add(new Sample(ASKS, Map.of("shard", Integer.toString(shard)), byShard[shard]));
        }
        return new ServerStatus(List.of(), samples);
    }
}
