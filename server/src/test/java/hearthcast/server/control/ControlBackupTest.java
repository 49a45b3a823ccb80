package hearthcast.server.control;

import static hearthcast.server.control.TestCluster.eventually;
import static hearthcast.server.control.TestCluster.title;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hearthcast.BadInput;
import hearthcast.client.cluster.ClusterDir;
import hearthcast.client.cluster.Server;
import hearthcast.client.enrolment.Enrolment;
import hearthcast.common.io.DurableFiles;
import hearthcast.protocol.auth.Credentials;
import hearthcast.server.bootstrap.NewCluster;
import hearthcast.server.control.TestCluster.Follower;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Backups, and the restores that are refused. */
class ControlBackupTest extends ControlFixture {
    @Test
    void aBackupBringsBackTitlesKeysAndHomesAndReusesNoId() throws Exception {
        Path backup = temp.resolve("control.backup");
        control.commit(title(control.allocateTitles(1), "kept"));
        control.prepareEpoch();
        control.useEpoch(1, 0);
        Credentials early = Enrolment.credentials(dir.join(), null, temp.resolve("early"));
        long banned =
                Enrolment.credentials(dir.join(), null, temp.resolve("banned")).id();
        control.revoke(banned);
        ControlBackup.save(control, backup);
        Credentials late = Enrolment.credentials(dir.join(), null, temp.resolve("late"));
        int lostTitle = control.allocateTitles(1);
        control.commit(title(lostTitle, "lost"));
        Map<Server, Path> replicas = new HashMap<>();
        dir.spec().controls().forEach(replica -> replicas.put(replica, dir.dataDir(replica)));
        assertThatThrownBy(() -> ControlBackup.restore(backup, dir, replicas)).hasMessageContaining("is running");

        try (Follower running = cluster.follow(scheduler())) {
            assertThat(running.sync().awaitTitle(lostTitle, Duration.ofSeconds(60)))
                    .isNotNull();
            cluster.stopControl();
            for (Map.Entry<Server, Path> host : replicas.entrySet()) {
                DurableFiles.deleteTree(host.getValue());
                ControlBackup.restore(backup, dir, Map.ofEntries(host));
            }
            cluster.startControl();
            long version = control.resume(1_000_000L);

            eventually(
                    "a running server follows", () -> running.sync().listing().version() >= version);
            assertThat(running.sync().catalog().titles()).containsExactly(title(0, "kept"), title(lostTitle, "lost"));
            assertThat(running.sync().get().credentials(early.id())).isEqualTo(early);
            assertThat(running.sync().get().credentials(late.id())).isEqualTo(late);
            assertThat(running.sync().get().isRevoked(banned)).isTrue();
            assertThat(Enrolment.credentials(dir.join(), null, temp.resolve("new"))
                            .id())
                    .isGreaterThan(late.id());
            int next = control.allocateTitles(1);
            assertThat(next).isGreaterThan(lostTitle);
            control.commit(title(next, "new"));
            assertThat(running.sync().awaitTitle(next, Duration.ofSeconds(60))).isNotNull();

            cluster.stopControl();
            cluster.startControl();
            assertThat(control.allocateTitles(1)).isEqualTo(next + 1);
        }
    }

    @Test
    void aRestoreWithAnOutdatedTokenLeavesRunningReplicasAlone() throws Exception {
        Path backup = temp.resolve("control.backup");
        ControlBackup.save(control, backup);
        Files.writeString(dir.path().resolve("keys/admin.token"), ClusterDir.randomToken());
        Server replica = dir.spec().controls().getFirst();

        assertThatThrownBy(() -> ControlBackup.restore(backup, dir, Map.of(replica, dir.dataDir(replica))))
                .isInstanceOf(BadInput.class);
        assertThat(dir.dataDir(replica)).isDirectoryNotContaining("glob:**.before-restore-*");
    }

    @Test
    void replicasOnOtherHostsThatRefuseTheTokenAreNotTakenForStopped() throws Exception {
        Path backup = temp.resolve("control.backup");
        ControlBackup.save(control, backup);
        Files.writeString(dir.path().resolve("keys/admin.token"), ClusterDir.randomToken());
        Map<Server, Path> replica = Map.of(dir.spec().controls().getFirst(), temp.resolve("unlocked"));

        assertThatThrownBy(() -> ControlBackup.restore(backup, dir, replica)).hasMessageContaining("is running");
        assertThat(temp.resolve("unlocked")).doesNotExist();

        cluster.stopControl();
        ControlBackup.restore(backup, dir, replica);
        assertThat(temp.resolve("unlocked")).isNotEmptyDirectory();
    }

    @Test
    void aDamagedOrForeignBackupRestoresNothing() throws Exception {
        Path backup = temp.resolve("control.backup");
        ControlBackup.save(control, backup);
        assertThatThrownBy(() -> ControlBackup.save(control, backup)).hasMessageContaining("exists already");
        ClusterDir other =
                NewCluster.init(temp.resolve("other"), TestCluster.builder().build());
        Map<Server, Path> replica = Map.of(other.spec().controls().getFirst(), temp.resolve("data"));
        assertThatThrownBy(() -> ControlBackup.restore(backup, other, replica)).hasMessageContaining("another cluster");

        byte[] bytes = Files.readAllBytes(backup);
        bytes[bytes.length / 2] ^= 1;
        Files.write(backup, bytes);
        assertThatThrownBy(() -> ControlBackup.restore(backup, dir, replica)).hasMessageContaining("damaged");
        assertThat(temp.resolve("data")).doesNotExist();
    }
}
