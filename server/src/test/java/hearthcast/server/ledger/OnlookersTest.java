package hearthcast.server.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.client.admin.AdminClient;
import hearthcast.client.cluster.ClusterDir;
import hearthcast.client.cluster.Server;
import hearthcast.common.io.Json;
import hearthcast.common.process.Health;
import hearthcast.raft.Sighting;
import hearthcast.server.control.TestCluster;
import hearthcast.server.directory.SightingDesk;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OnlookersTest {
    private static final Sighting SEEN = new Sighting(7, 3, 40);

    @Test
    void aPeriodThatARecoveryLostIsRememberedUntilTheOperatorHasSpoken(@TempDir Path temp) throws Exception {
        try (TestCluster cluster = new TestCluster(temp.resolve("cluster"));
                AdminClient client = AdminClient.server(cluster.dir());
                LedgerClient ledger = new LedgerClient(cluster.dir())) {
            ClusterDir dir = cluster.dir();
            Sighting recovered = new Sighting(SEEN.lineage(), Health.TERMS_PER_RECOVERY + 1, 30);
            for (SightingDesk.Report report : List.of(
                    new SightingDesk.Report(dir.clusterId(), SEEN, 5, 2),
                    new SightingDesk.Report(dir.clusterId(), recovered, 5, 1))) {
                client.send(
                        dir.spec().controls().getFirst(),
                        "POST",
                        SightingDesk.ROUTE + "?group=0",
                        Json.MAPPER.writeValueAsBytes(report));
            }
            assertThat(ledger.mostPeriodsSeen(0)).hasValue(2);

            ledger.forgetPeriodsBeyond(0, 1);
            assertThat(ledger.mostPeriodsSeen(0)).hasValue(1);
        }
    }

    @Test
    void aReplicaThatWaitsHearsLaterServersTooButNotOneWhoseFileIsDamaged(@TempDir Path temp) throws Exception {
        try (TestCluster cluster = new TestCluster(temp.resolve("cluster"));
                TestCluster.Follower origin =
                        cluster.follow(cluster.dir().spec().origins().getFirst());
                AdminClient client = AdminClient.server(cluster.dir())) {
            ClusterDir dir = cluster.dir();
            Server me = dir.spec().ledgers().getFirst();
            Server control = dir.spec().controls().getFirst();
            Onlookers early = new Onlookers(dir, me, temp, origin.sync(), client);
            early.listen();
            assertThat(early.sightings()).hasValue(List.of());

            client.send(
                    control,
                    "POST",
                    SightingDesk.ROUTE + "?group=0",
                    Json.MAPPER.writeValueAsBytes(new SightingDesk.Report(dir.clusterId(), SEEN, 1, 0)));
            early.listen();
            assertThat(early.sightings()).hasValue(List.of(SEEN));

            Path file = dir.dataDir(control).resolve("sightings/ledger-0.json");
            Files.writeString(file, Files.readString(file).replaceFirst("(\"term\"\\s*:\\s*)3", "$17"));
            Onlookers late = new Onlookers(dir, me, temp, origin.sync(), client);
            late.listen();
            assertThat(late.sightings()).hasValue(List.of());
        }
    }
}
