package hearthcast.server.directory;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.client.admin.Metrics;
import hearthcast.client.admin.ServerStatus;
import hearthcast.client.directory.Played;
import hearthcast.client.directory.Played.Count;
import hearthcast.client.directory.Played.Tally;
import hearthcast.common.io.Json;
import hearthcast.protocol.auth.Key;
import hearthcast.protocol.auth.Keyring;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PlayedDeskTest {
    private static final Keyring KEYS = new Keyring(Map.of(0, new Key(11, 13)), 0, Set.of());
    private static final long NOW_US = 1_000_000;

    private final Metrics metrics = new Metrics();
    private final PlayedDesk survivor = new PlayedDesk("scheduler-r-1", 7, new Played(), metrics, 0);

    @Test
    void aSchedulerGivesTheMostThatAnotherIsKnownToHaveCounted() {
        show(tally(1.5, 900));
        show(tally(1.5, 400));

        assertThat(heard()).isEqualTo(900);
    }

    @Test
    void aHomeCannotChangeATally() {
        Tally real = tally(1.5, 900);
        show(new Tally(real.scheduler(), real.startedS(), Map.of(Count.PEER, 901L), real.epoch(), real.seal()));

        assertThat(metrics.samples()).isEmpty();
    }

    @Test
    void onlyTheLatestStartsAreKept() {
        for (int start = 0; start < 100; start++) {
            show(tally(start, 1));
        }

        assertThat(heard()).isEqualTo(64);
    }

    @Test
    void everyHomeOfASmallFleetCarriesATallyAndAFewOfALargeOne() {
        assertThat(carriers(1, 400)).isEqualTo(400);
        assertThat(carriers(2, 400)).isEqualTo(400);
        carriers(3, 1_000);
        assertThat(carriers(4, 1_000)).isBetween(20L, 50L);
        assertThat(carriers(6, 10)).isEqualTo(10);
    }

    private long carriers(long second, int reports) {
        return IntStream.range(0, reports)
                .filter(report -> survivor.exchange(List.of(), KEYS, second * 1_000_000 + report) != null)
                .count();
    }

    private void show(Tally tally) {
        Tally carried = Json.MAPPER.readValue(Json.MAPPER.writeValueAsBytes(tally), Tally.class);
        assertThat(survivor.exchange(List.of(carried), KEYS, NOW_US)).isNotNull();
    }

    private double heard() {
        return new ServerStatus(List.of(), metrics.samples()).sum(Played.BYTES + Tally.HEARD, "scheduler-r-0", "peer");
    }

    private static Tally tally(double startedS, long fromPeers) {
        Played played = new Played();
        played.add(Count.PEER, fromPeers);
        return new PlayedDesk("scheduler-r-0", startedS, played, new Metrics(), 0).exchange(List.of(), KEYS, NOW_US);
    }
}
