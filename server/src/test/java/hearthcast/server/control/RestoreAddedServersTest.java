package hearthcast.server.control;

import static hearthcast.server.control.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import hearthcast.client.cluster.ClusterDir;
import hearthcast.client.cluster.ClusterFile;
import hearthcast.client.cluster.ClusterSpec;
import hearthcast.client.cluster.Role;
import hearthcast.client.cluster.Server;
import hearthcast.client.directory.CapSplit;
import hearthcast.client.directory.ServerSettings;
import hearthcast.daemon.admin.AdminServer;
import hearthcast.server.directory.DirectorySync;
import java.nio.file.Files;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Servers that were added after the backup. */
class RestoreAddedServersTest extends RestoreFixture {
    @Test
    void roomIsLeftForASilentOriginThatWasAddedAfterTheBackupUntilItIsHeard() throws Exception {
        ClusterSpec added = resumeWithoutAddedOrigin();
        ClusterDir dir = ClusterDir.open(cluster.dir().path());
        Server origin = added.origins().getLast();

        control.apply(added);
        running.add(DirectorySync.start(dir, origin, dir.dataDir(origin), running.add(AdminServer.start(dir, origin))));

        eventually("both have their shares", () -> {
            CapSplit cap = control.listing().settings().cap();
            return cap.shares().stream().allMatch(share -> share.granted() == cap.ofOrigins() / 2);
        });
    }

    @Test
    void orUntilTheOperatorSaysThatItHasStopped() throws Exception {
        resumeWithoutAddedOrigin();

        control.apply(control.listing().settings().spec(), true);

        eventually("the first has all", () -> {
            CapSplit cap = control.listing().settings().cap();
            return cap.shares().getFirst().granted() == cap.ofOrigins();
        });
    }

    private ClusterSpec resumeWithoutAddedOrigin() throws Exception {
        ClusterSpec was = cluster.dir().spec();
        ClusterSpec added = new ClusterSpec(
                was.capBytesPerS(),
                was.regions(),
                List.of(
                        was.origins().getFirst(),
                        TestCluster.builder().origins(2).build().origins().getLast()),
                was.ledgers(),
                was.controls());
        ControlBackup.save(control, backup);
        Files.writeString(cluster.dir().specFile(), ClusterFile.write(added));
        cluster.restoreControl(backup);
        control.resume(STATED_CAP);
        assertThat(control.listing().settings().cap().shares())
                .as("while most witnesses are silent")
                .allMatch(share -> share.granted() == 0);
        cluster.followAll(running);
        eventually("the others confirm", () -> {
            ServerSettings now = control.listing().settings();
            return now.cap().leavers().isEmpty()
                    && List.of("the retired origin-1").containsAll(now.unconfirmed());
        });

        CapSplit cap = control.listing().settings().cap();
        assertThat(cap.shares().getFirst().granted()).isCloseTo(cap.ofOrigins() / 2, within(1L));
        return added;
    }

    @Test
    void aServerThatWasAddedAfterTheBackupIsAwaitedUntilAnApplyLeavesItOut() throws Exception {
        ClusterSpec all = cluster.dir().spec();
        String toml = ClusterFile.write(all);
        ClusterSpec fewer =
                ClusterFile.parse("cluster.toml", toml.substring(0, toml.lastIndexOf("[[region.scheduler]]")));
        Server added = all.regions().getLast().schedulers().getLast();
        control.apply(fewer);
        ControlBackup.save(control, backup);
        control.apply(all);
        cluster.restoreControl(backup);
        control.resume(STATED_CAP);
        long resumed = control.listing().version();
        for (Server server : fewer.servers()) {
            if (server.role() != Role.CONTROL) {
                DirectorySync sync = running.add(cluster.follow(server)).sync();
                eventually("it follows control", () -> sync.settledVersion() >= resumed);
            }
        }

        assertThatThrownBy(control::prepareEpoch).hasMessageContaining(added.name());
        control.apply(fewer);
        control.prepareEpoch();
    }
}
