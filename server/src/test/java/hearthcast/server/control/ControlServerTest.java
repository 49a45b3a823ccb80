package hearthcast.server.control;

import static hearthcast.server.control.TestCluster.eventually;
import static hearthcast.server.control.TestCluster.title;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hearthcast.client.admin.AdminClient;
import hearthcast.client.cluster.ClusterFile;
import hearthcast.client.cluster.ClusterSpec;
import hearthcast.client.cluster.Server;
import hearthcast.client.directory.HomeDirectory;
import hearthcast.client.enrolment.Enrolment;
import hearthcast.common.io.DurableFiles;
import hearthcast.protocol.auth.Credentials;
import hearthcast.server.control.TestCluster.Follower;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Control through the loss of replicas. */
class ControlServerTest extends ControlFixture {
    @Test
    void serversAndBoxesStartWhileControlIsWhollyDown() throws Exception {
        control.load(IntStream.range(0, 20_000)
                .mapToObj(id -> title(id, "title-" + id))
                .toList());
        Credentials box = Enrolment.credentials(dir.join(), null, temp.resolve("box"));
        long banned =
                Enrolment.credentials(dir.join(), null, temp.resolve("banned")).id();
        long version = control.revoke(banned);
        try (Follower ledger = cluster.follow(dir.spec().ledgers().getFirst())) {
            eventually(
                    "the ledger has the directory",
                    () -> ledger.sync().listing().version() == version);
            cluster.stopControl();

            try (Follower emptyDisk = cluster.follow(scheduler());
                    HomeDirectory home = HomeDirectory.start(dir.join(), 0, temp.resolve("box"))) {
                assertThat(emptyDisk.sync().catalog().titles()).hasSize(20_000);
                assertThat(emptyDisk.sync().get().isRevoked(banned)).isTrue();
                assertThat(emptyDisk.sync().get().credentials(box.id())).isEqualTo(box);
                eventually("it finds a title", () -> home.findTitle("title-19999") != null);
                assertThat(home.titleNamed("title-19999")).isEqualTo(title(19_999, "title-19999"));
                assertThat(Enrolment.credentials(dir.join(), null, temp.resolve("box")))
                        .isEqualTo(box);
            }
        }
        try (Follower alone = cluster.follow(scheduler())) {
            assertThat(alone.sync().listing().version()).isEqualTo(version);
        }
    }

    @Test
    void changesSurviveALostLeaderAWipedDiskAndAFullRestart() throws Exception {
        try (Follower follower = cluster.follow(scheduler())) {
            control.commit(title(control.allocateTitles(1), "first"));
            eventually("a leader is known", () -> control.leader().isPresent());
            int leader = control.leader().orElseThrow();
            cluster.stopControl(leader);
            DurableFiles.deleteTree(dir.dataDir(dir.spec().controls().get(leader)));

            int second = control.allocateTitles(1);
            control.commit(title(second, "second"));
            assertThat(follower.sync().awaitTitle(second, Duration.ofSeconds(60)))
                    .isEqualTo(title(1, "second"));

            cluster.stopControl();
            cluster.startControl();
            assertThat(control.allocateTitles(1)).isEqualTo(2);
            assertThat(control.listing().catalog().titles()).containsExactly(title(0, "first"), title(1, "second"));
        }
    }

    @Test
    void aPublisherThatDrawsNoNonceIsRefusedByItsVersion() throws Exception {
        int before = control.begin("tv", "", false);
        Server leader = dir.spec().controls().get(control.leader().orElseThrow());
        Map<String, Object> begin = Map.of("type", "Begin", "name", "tv", "fingerprint", "", "inPlace", false);

        assertThatThrownBy(() -> AdminClient.operator(dir)
                        .post(leader, ControlServer.COMMAND + "?request=1", begin, Outcome.class))
                .hasMessageContainingAll("upgrade this publisher", "0.4.0");
        assertThat(control.begin("tv", "", false)).isEqualTo(before + 1);
    }

    @Test
    void replicasCannotChangePlaces() {
        ClusterSpec was = dir.spec();
        String toml = ClusterFile.write(was);
        for (List<Server> replicas : List.of(was.ledgers(), was.controls())) {
            String first = "\nport = " + replicas.getFirst().port() + "\n";
            String last = "\nport = " + replicas.getLast().port() + "\n";
            ClusterSpec swapped = ClusterFile.parse(
                    "cluster.toml",
                    toml.replace(first, "@@").replace(last, first).replace("@@", last));

            assertThatThrownBy(() -> control.apply(swapped)).hasMessageContaining("cannot be moved in the list");
        }
    }
}
