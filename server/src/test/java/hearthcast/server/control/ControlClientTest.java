package hearthcast.server.control;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.client.cluster.ClusterDir;
import hearthcast.common.process.Resources;
import hearthcast.daemon.admin.Access;
import hearthcast.daemon.admin.AdminReply;
import hearthcast.daemon.admin.AdminServer;
import hearthcast.server.bootstrap.NewCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.function.DoubleSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Against stand-ins for control's replicas, each of which answers with its own index. No call ever times out. */
@Timeout(60)
class ControlClientTest {
    private static final Duration FOR_EVER = Duration.ofDays(1);

    private final Resources running = new Resources();
    private final Semaphore firstMayAnswer = new Semaphore(0);
    private ClusterDir cluster;
    private ControlClient control;

    @BeforeEach
    void found(@TempDir Path temp) throws IOException {
        cluster = NewCluster.init(temp.resolve("cluster"), TestCluster.builder().build());
        control = running.add(new ControlClient(cluster, FOR_EVER, FOR_EVER));
    }

    @AfterEach
    void stop() {
        firstMayAnswer.release(100);
        running.close();
    }

    @Test
    void aCallLeavesASilentReplicaOnceAnotherLeads() throws IOException {
        replica(0, () -> 1, firstMayAnswer::acquireUninterruptibly);
        replica(1, () -> 1, () -> {});

        assertThat(control.allocateTitles(1)).isOne();
    }

    @Test
    void aSlowLeaderIsAwaitedWhileNoOtherLeads() throws IOException {
        replica(0, () -> 1, () -> firstMayAnswer.acquireUninterruptibly(2));
        replica(
                1,
                () -> {
                    firstMayAnswer.release();
                    return 0;
                },
                () -> {});

        assertThat(control.allocateTitles(1)).isZero();
    }

    private void replica(int index, DoubleSupplier leads, Runnable beforeAnswering) throws IOException {
        AdminServer admin =
                running.add(AdminServer.start(cluster, cluster.spec().controls().get(index)));
        admin.metrics().gauge("replica_leader", "1 while it leads.", leads);
        admin.route("POST", ControlServer.COMMAND, Access.ADMIN, _ -> {
            beforeAnswering.run();
            return AdminReply.json(new Outcome(1, 1, index, ""));
        });
        admin.ready();
    }
}
