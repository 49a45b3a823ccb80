package hearthcast.server.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.client.admin.ServerStatus;
import hearthcast.client.admin.ServerStatus.Sample;
import hearthcast.client.admin.ServerSurvey;
import hearthcast.client.cluster.Role;
import hearthcast.client.cluster.Server;
import hearthcast.core.catalog.Nonce;
import hearthcast.core.catalog.Title;
import hearthcast.core.catalog.Track;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ParityGateTest {
    private static final Sample UPGRADED = new Sample(ServerStatus.TAKES_PARITY, Map.of(), 1);

    private final ServerSurvey<ServerStatus> survey = new ServerSurvey<>(new HashMap<>(), new HashMap<>());

    ParityGateTest() {
        answer(0, UPGRADED);
        answer(1, UPGRADED, shard(ParityGate.SLIVERS_ABOVE_KBPS, 2_000), shard(ParityGate.OLD_HOMES, 0));
        answer(2, UPGRADED, shard(ParityGate.SLIVERS_ABOVE_KBPS, 0), shard(ParityGate.OLD_HOMES, 0));
    }

    @Test
    void onlyATitleThatSomeShardMayCutGetsParity() {
        assertThat(admits(film(2_400))).isTrue();
        assertThat(admits(film(1_600))).isFalse();
        assertThat(admits(film(2_400).withNonce(Nonce.NONE))).isFalse();

        answer(1, UPGRADED, shard(ParityGate.SLIVERS_ABOVE_KBPS, 0));
        assertThat(admits(film(2_400))).isFalse();
    }

    @Test
    void noneDoesWhileAServerIsOlder() {
        answer(0);
        assertThat(admits(film(2_400))).isFalse();
    }

    @Test
    void norWhileOneIsSilent() {
        survey.failures().put(server(3), "timed out");
        assertThat(admits(film(2_400))).isFalse();
    }

    @Test
    void norWhileAnyShardKnowsOfAnOlderHome() {
        answer(2, UPGRADED, shard(ParityGate.OLD_HOMES, 1));
        assertThat(admits(film(2_400))).isFalse();
    }

    private boolean admits(Title title) {
        return ParityGate.of(survey).admits(title);
    }

    private void answer(int index, Sample... samples) {
        survey.answers().put(server(index), new ServerStatus(List.of(), List.of(samples)));
    }

    private static Sample shard(String name, double value) {
        return new Sample(name, Map.of("shard", "0"), value);
    }

    private static Server server(int index) {
        return new Server(Role.SCHEDULER, "north", index, "127.0.0.1", 2_000, 2_001, 2_002, 0);
    }

    private static Title film(int kbps) {
        return new Title(0, "film", List.of(new Track(kbps, kbps * 500, 4_000, 10, Track.NONE)), false, 0, 0)
                .withNonce(new Nonce(1, 2));
    }
}
