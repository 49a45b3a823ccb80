package hearthcast.server.control;

import static hearthcast.server.control.TestCluster.eventually;

import hearthcast.client.cluster.ClusterDir;
import hearthcast.client.cluster.Role;
import hearthcast.client.cluster.Server;
import hearthcast.common.process.Resources;
import hearthcast.server.control.TestCluster.Follower;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A running control of three replicas. */
@Timeout(180)
abstract class ControlFixture {
    @TempDir
    Path temp;

    TestCluster cluster;
    ClusterDir dir;
    ControlClient control;

    @BeforeEach
    void start() throws IOException {
        cluster = new TestCluster(temp.resolve("cluster"));
        dir = cluster.dir();
        control = cluster.control();
    }

    @AfterEach
    void stop() {
        cluster.close();
    }

    void awaitReplicas(long version) throws Exception {
        eventually(
                "every replica has the change",
                () -> control.awaitServers(version, Duration.ofSeconds(1)).stream()
                        .noneMatch(server -> server.role() == Role.CONTROL));
    }

    Server scheduler() {
        return dir.spec().server(Role.SCHEDULER, "north", 0);
    }

    /** Three of the two schedulers and three ledger replicas. */
    List<Follower> followMostWitnesses(Resources running) throws IOException {
        return List.of(
                running.add(cluster.follow(scheduler())),
                running.add(cluster.follow(dir.spec().ledgers().get(1))),
                running.add(cluster.follow(dir.spec().ledgers().get(2))));
    }
}
