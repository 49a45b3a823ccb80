package hearthcast.server.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hearthcast.client.cluster.Server;
import hearthcast.server.bootstrap.Replicas;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** What a restore does to the replicas' folders. */
class RestoreFoldersTest extends RestoreFixture {
    @Test
    void aRestoreIsRefusedBesideAReplicaThatIsPausedElsewhere() throws Exception {
        ControlBackup.save(control, backup);
        cluster.stopControl();
        Server paused = cluster.dir().spec().controls().getLast();
        running.add(new ServerSocket()).bind(paused.socket(paused.adminPort()));
        Server here = cluster.dir().spec().controls().getFirst();

        assertThatThrownBy(() -> ControlBackup.restore(
                        backup, cluster.dir(), Map.of(here, cluster.dir().dataDir(here))))
                .hasMessageContaining("control is running");
    }

    @Test
    void aReplicasFolderThatLeadsToAnotherDiskIsRestoredThere() throws Exception {
        control.leaveOut(3);
        ControlBackup.save(control, backup);
        control.leaveOut(4);
        cluster.stopControl();
        Path folder = Replicas.dir(
                cluster.dir().dataDir(cluster.dir().spec().controls().getFirst()));
        Path disk = Files.move(folder, temp.resolve("disk"));
        Files.createSymbolicLink(folder, disk);

        cluster.restoreControl(backup);
        cluster.restoreControl(backup);
        control.resume(STATED_CAP);

        assertThat(control.listing().settings().leftOutPpm()).isEqualTo(3);
        assertThat(folder).isSymbolicLink();
        assertThat(disk.toFile().list())
                .filteredOn(name -> name.contains("before-restore"))
                .hasSize(2)
                .allSatisfy(name ->
                        assertThat(disk.resolve(name).resolve("snapshot")).exists());
    }
}
