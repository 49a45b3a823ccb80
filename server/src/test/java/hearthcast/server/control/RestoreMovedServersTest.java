package hearthcast.server.control;

import static hearthcast.server.control.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hearthcast.client.cluster.ClusterDir;
import hearthcast.client.cluster.ClusterFile;
import hearthcast.client.cluster.ClusterSpec;
import hearthcast.client.cluster.Role;
import hearthcast.client.cluster.Server;
import hearthcast.daemon.admin.AdminServer;
import hearthcast.server.directory.DirectorySync;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Servers that moved or left around a restore. */
class RestoreMovedServersTest extends RestoreFixture {
    @Test
    void aServerThatMovedAfterTheBackupIsNotAwaitedAtItsOldAddress() throws Exception {
        ClusterSpec was = cluster.dir().spec();
        ControlBackup.save(control, backup);
        ClusterSpec moved = new ClusterSpec(
                was.capBytesPerS(),
                TestCluster.builder().build().regions(),
                was.origins(),
                was.ledgers(),
                was.controls());
        control.apply(moved);
        Files.writeString(cluster.dir().specFile(), ClusterFile.write(moved));
        ClusterDir dir = ClusterDir.open(cluster.dir().path());
        for (Server server : moved.servers().stream()
                .filter(one -> one.role() != Role.CONTROL)
                .toList()) {
            running.add(
                    DirectorySync.start(dir, server, dir.dataDir(server), running.add(AdminServer.start(dir, server))));
        }

        cluster.restoreControl(backup);

        assertThat(control.listing().settings().spec()).isEqualTo(moved);
    }

    @Test
    void aServerThatIsMovedWithItsDiskAfterARestoreIsStillAwaited() throws Exception {
        ClusterSpec was = cluster.dir().spec();
        ControlBackup.save(control, backup);
        cluster.restoreControl(backup);
        control.resume(STATED_CAP);
        ClusterSpec moved = new ClusterSpec(
                was.capBytesPerS(),
                TestCluster.builder().build().regions(),
                was.origins(),
                was.ledgers(),
                was.controls());

        control.apply(moved);

        assertThatThrownBy(control::prepareEpoch)
                .hasMessageContaining(
                        moved.regions().getFirst().schedulers().getFirst().name());
    }

    @Test
    void aServerFindsAControlThatWasRestoredOnNewHostsByItsOwnFile() throws Exception {
        ClusterSpec was = cluster.dir().spec();
        Server scheduler = was.regions().getFirst().schedulers().getFirst();
        ControlBackup.save(control, backup);
        try (TestCluster.Follower only = cluster.follow(scheduler)) {
            eventually("it has a directory on disk", () -> only.sync().settledVersion() > 0);
        }
        cluster.stopControl();
        ClusterSpec moved = new ClusterSpec(
                was.capBytesPerS(),
                was.regions(),
                was.origins(),
                was.ledgers(),
                TestCluster.builder().build().controls());
        Files.writeString(cluster.dir().specFile(), ClusterFile.write(moved));
        ClusterDir dir = ClusterDir.open(cluster.dir().path());
        DirectorySync server = running.add(DirectorySync.start(
                dir, scheduler, dir.dataDir(scheduler), running.add(AdminServer.start(dir, scheduler))));

        cluster.restoreControl(backup);
        ControlClient operator = running.add(new ControlClient(dir, Duration.ofSeconds(60)));
        operator.resume(STATED_CAP);
        operator.apply(moved);

        eventually("it follows control", () -> server.spec().equals(moved));
    }

    @Test
    void aServerThatWasRemovedAfterTheBackupIsNotAwaited() throws Exception {
        ControlBackup.save(control, backup);
        String toml = ClusterFile.write(cluster.dir().spec());
        String fewer = toml.substring(0, toml.lastIndexOf("[[region.scheduler]]"));
        ClusterSpec spec = ClusterFile.parse("cluster.toml", fewer);
        control.apply(spec);
        Files.writeString(cluster.dir().specFile(), fewer);
        for (Server server : spec.servers()) {
            if (server.role() != Role.CONTROL) {
                running.add(cluster.follow(server));
            }
        }
        cluster.restoreControl(backup);

        assertThat(control.listing().settings().spec()).isEqualTo(spec);
    }

    @Test
    void aServerThatLeavesTheFileWhileControlRunsIsNotAwaited() throws Exception {
        String toml = ClusterFile.write(cluster.dir().spec());
        String fewer = toml.substring(0, toml.lastIndexOf("[[region.scheduler]]"));
        ClusterSpec spec = ClusterFile.parse("cluster.toml", fewer);
        control.apply(spec);
        ControlBackup.save(control, backup);
        restoreAmongEmptyServersBut(
                List.of(cluster.dir().spec().regions().getLast().schedulers().getLast()));
        Files.writeString(cluster.dir().specFile(), fewer);

        assertThat(control.listing().settings().spec()).isEqualTo(spec);
    }
}
