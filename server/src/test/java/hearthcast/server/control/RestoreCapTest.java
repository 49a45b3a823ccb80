package hearthcast.server.control;

import static hearthcast.server.control.TestCluster.originShareOf;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hearthcast.client.cluster.ClusterDir;
import hearthcast.client.cluster.Role;
import hearthcast.client.cluster.Server;
import hearthcast.client.directory.Listing;
import hearthcast.common.process.Resources;
import hearthcast.server.directory.DirectorySync;
import hearthcast.server.directory.TestCaches;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A lowered cap holds through a restore. */
class RestoreCapTest extends RestoreFixture {
    @Test
    void aLoweredCapHoldsThroughARestoreWhileTheOnlyServerThatKeptItsDiskIsAway() throws Exception {
        ControlBackup.save(control, backup);
        try (Resources before = new Resources()) {
            cluster.followAll(before);
            inForce(control.setCap(1_000_000));
        }
        cluster.stopControl();
        ClusterDir dir = cluster.dir();
        for (Server server : dir.spec().servers()) {
            if (server.role() == Role.SCHEDULER || (server.role() == Role.LEDGER && server.index() > 0)) {
                beginEmpty(server);
            }
        }
        DirectorySync origin = beginEmpty(dir.spec().origins().getFirst());

        cluster.restoreControl(backup);
        try (ControlClient impatient = new ControlClient(dir, Duration.ofSeconds(10))) {
            assertThatThrownBy(impatient::listing).isInstanceOf(IOException.class);
        }
        running.add(cluster.follow(dir.spec().ledgers().getFirst()));
        origin.awaitListed();

        assertThat(origin.originCapBytesPerS()).isLessThanOrEqualTo(originShareOf(1_000_000));
        assertThat(control.listing().settings().cap().bytesPerS()).isEqualTo(1_000_000);
    }

    @Test
    void emptiedServersThatCopyOneOldDiskDoNotOutnumberAServerThatIsAway() throws Exception {
        ControlBackup.save(control, backup);
        Listing old = control.listing();
        try (Resources before = new Resources()) {
            cluster.followAll(before);
            inForce(control.setCap(1_000_000));
        }
        cluster.stopControl();
        ClusterDir dir = cluster.dir();
        Server stale = dir.spec().regions().getFirst().schedulers().getFirst();
        Server away = dir.spec().ledgers().getFirst();
        TestCaches.plant(old, dir.dataDir(stale), true);
        running.add(cluster.follow(stale));
        List<DirectorySync> copiers = new ArrayList<>();
        for (Server server : dir.spec().servers()) {
            if (!List.of(Role.CONTROL, Role.ORIGIN).contains(server.role())
                    && !List.of(stale, away).contains(server)) {
                copiers.add(beginEmpty(server));
            }
        }
        DirectorySync origin = beginEmpty(dir.spec().origins().getFirst());
        for (DirectorySync copier : copiers) {
            copier.awaitListed();
        }

        cluster.restoreControl(backup);
        try (ControlClient impatient = new ControlClient(dir, Duration.ofSeconds(10))) {
            assertThatThrownBy(impatient::listing).isInstanceOf(IOException.class);
        }
        running.add(cluster.follow(away));
        origin.awaitListed();

        assertThat(origin.originCapBytesPerS()).isLessThanOrEqualTo(originShareOf(1_000_000));
        assertThat(control.listing().settings().cap().bytesPerS()).isEqualTo(1_000_000);
    }
}
