package hearthcast.server.control;

import static hearthcast.server.control.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.client.cluster.Role;
import hearthcast.client.cluster.Server;
import hearthcast.client.directory.Listing;
import hearthcast.common.io.DurableFiles;
import hearthcast.common.process.Resources;
import hearthcast.server.bootstrap.Replicas;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

/** All three of control's disks are as {@code init} made them again, in a cluster that has run. */
class BlankControlTest extends RestoreFixture {
    private long revoked;

    @Test
    void itTakesItsStateFromTheServersThatRun() throws Exception {
        cluster.followAll(running);
        useCluster();

        startBlank();

        assertNothingIsLost();
    }

    @Test
    void serversThatReturnAfterItsFoundingKeepTheirCopies() throws Exception {
        try (Resources first = new Resources()) {
            cluster.followAll(first);
            useCluster();
        }
        startBlank();
        try (ControlClient fresh = new ControlClient(cluster.dir())) {
            assertThat(fresh.listing().titles()).isEmpty();
            fresh.leaveOut(7);
        }

        for (Server server : cluster.dir().spec().servers()) {
            if (server.role() != Role.CONTROL) {
                begin(server, cluster.dir().dataDir(server));
            }
        }
        eventually("it has the title", () -> control.listing().titleNamed("film") != null);

        assertNothingIsLost();
        assertThat(control.listing().settings().leftOutPpm()).isEqualTo(7);
    }

    private void useCluster() throws Exception {
        revoked = control.reserveIds(List.of(0)).getFirst();
        control.load(List.of(TestCluster.title(0, "film")));
        control.revoke(revoked);
        control.setTokenKey("ab".repeat(32), false);
        control.setTokensOnly(true);
        rotate(1);
        control.retireEpochs(true);
        inForce(control.setCap(STATED_CAP));
    }

    private void startBlank() throws IOException {
        cluster.stopControl();
        for (Server replica : cluster.dir().spec().controls()) {
            Path data = cluster.dir().dataDir(replica);
            DurableFiles.deleteTree(data);
            Replicas.create(cluster.dir().clusterId(), replica, data);
        }
        cluster.startControl();
    }

    private void assertNothingIsLost() throws Exception {
        inForce(control.listing().version());
        Listing now = control.listing();
        assertThat(now.titleNamed("film")).isNotNull();
        assertThat(now.settings().keys().revoked()).containsExactly(revoked);
        assertThat(now.settings().keys().masters()).containsOnlyKeys(1);
        assertThat(now.settings().cap().bytesPerS()).isEqualTo(STATED_CAP);
        assertThat(now.settings().tokensOnly()).isTrue();
        assertThat(control.reserveIds(List.of(0)).getFirst()).isGreaterThan(revoked);
    }
}
