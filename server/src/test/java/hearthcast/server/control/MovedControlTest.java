package hearthcast.server.control;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.client.cluster.ClusterDir;
import hearthcast.client.cluster.ClusterFile;
import hearthcast.client.cluster.ClusterSpec;
import hearthcast.common.process.Resources;
import hearthcast.daemon.admin.AdminServer;
import hearthcast.server.directory.DirectorySync;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A control that was restored on other hosts. */
class MovedControlTest extends ControlFixture {
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aRunningClientFindsAControlThatHasMovedByItsFileOrByAnyServer(boolean isFileUpdated) throws Exception {
        Path backup = temp.resolve("control.backup");
        ControlBackup.save(control, backup);
        ClusterSpec was = control.listing().settings().spec();
        ClusterSpec moved = new ClusterSpec(
                was.capBytesPerS(),
                was.regions(),
                was.origins(),
                was.ledgers(),
                TestCluster.builder().build().controls());
        Files.writeString(dir.specFile(), ClusterFile.write(moved));
        cluster.restoreControl(backup);
        ClusterDir now = ClusterDir.open(dir.path());
        try (Resources running = new Resources()) {
            ControlClient operator = running.add(new ControlClient(now, Duration.ofSeconds(60)));
            operator.resume(1_000_000L);
            if (!isFileUpdated) {
                operator.apply(moved);
                AdminServer admin = running.add(AdminServer.start(now, scheduler()));
                running.add(DirectorySync.start(now, scheduler(), now.dataDir(scheduler()), admin));
                admin.ready();
                Files.writeString(dir.specFile(), ClusterFile.write(was));
            }

            assertThat(control.listing().settings().gaps()).hasSize(1);
            assertThat(control.allocateTitles(1)).isPositive();
        }
    }
}
