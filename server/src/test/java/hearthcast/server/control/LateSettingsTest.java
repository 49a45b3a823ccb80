package hearthcast.server.control;

import static hearthcast.server.control.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hearthcast.client.cluster.ClusterDir;
import hearthcast.client.cluster.ClusterFile;
import hearthcast.client.cluster.ClusterSpec;
import hearthcast.client.cluster.KeyFolder;
import hearthcast.client.cluster.KeyKind;
import hearthcast.client.cluster.Rotation;
import hearthcast.client.cluster.Server;
import hearthcast.client.cluster.Trust;
import hearthcast.client.enrolment.Enrolment;
import hearthcast.server.directory.DirectorySync;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The settings and keys of a server that was away during a restore. */
class LateSettingsTest extends RestoreFixture {
    @Test
    void aLateServerOverrulesNothingThatWasSetSinceAndNoEpochBeginsWithoutIt() throws Exception {
        Server origin = cluster.dir().spec().origins().getFirst();
        long home = Enrolment.credentials(cluster.dir().join(), null, temp.resolve("home"))
                .id();
        control.load(List.of(TestCluster.title(0, "early"), TestCluster.title(1, "late")));
        ControlBackup.save(control, backup);
        try (TestCluster.Follower only = cluster.follow(origin)) {
            control.revoke(home);
            control.leaveOut(5);
            long version = control.fallbacks(Map.of("early", OLD_CDN, "late", OLD_CDN));
            eventually("it has all", () -> only.sync().settledVersion() >= version);
        }
        cluster.restoreControl(backup);
        control.resume(STATED_CAP);
        control.reinstate(home);
        control.leaveOut(0);
        long version = control.fallbacks(Map.of("late", NEW_CDN));
        assertThatThrownBy(control::prepareEpoch).hasMessageContaining(origin.name());

        DirectorySync server = cluster.followAll(running).getFirst().sync();

        eventually("the origin is heard", () -> control.listing().fallback(0) != null);
        inForce(Math.max(version, control.listing().version()));
        assertThat(server.listing().pageOf(0).fallbacks()).isEqualTo(Map.of(0, OLD_CDN, 1, NEW_CDN));
        assertThat(server.listing().settings().leftOutPpm()).isZero();
        assertThat(server.get().isRevoked(home)).isFalse();
        rotate(1);
    }

    @Test
    void aLateServerBringsBackItsOwnDrainAndUndoBesideThoseMadeSince() throws Exception {
        Server origin = cluster.dir().spec().origins().getFirst();
        List<Server> schedulers = cluster.dir().spec().regions().getFirst().schedulers();
        long pardoned = Enrolment.credentials(cluster.dir().join(), null, temp.resolve("pardoned"))
                .id();
        long relapsed = Enrolment.credentials(cluster.dir().join(), null, temp.resolve("relapsed"))
                .id();
        control.revoke(pardoned);
        control.revoke(relapsed);
        ControlBackup.save(control, backup);
        try (TestCluster.Follower only = cluster.follow(origin)) {
            control.reinstate(pardoned);
            control.reinstate(relapsed);
            long version = control.drain(schedulers.getFirst(), true);
            eventually("it has all", () -> only.sync().settledVersion() >= version);
        }
        cluster.restoreControl(backup);
        control.resume(STATED_CAP);
        control.drain(schedulers.getLast(), false);
        control.revoke(relapsed);

        DirectorySync back = running.add(cluster.follow(origin)).sync();

        eventually("it follows control", () -> !back.listing().settings().gaps().isEmpty());
        assertThat(back.listing().settings().keys().revoked()).containsExactly(relapsed);
        assertThat(back.listing().settings().drained())
                .containsExactly(schedulers.getFirst().name());
    }

    @Test
    void aLateServerWithAForcedEpochBringsNoStolenKeyBack() throws Exception {
        Server origin = cluster.dir().spec().origins().getFirst();
        control.prepareEpoch();
        control.useEpoch(1, 0);
        ControlBackup.save(control, backup);
        try (TestCluster.Follower only = cluster.follow(origin)) {
            control.prepareEpoch();
            long version = control.useEpoch(2, 0);
            eventually("it has all", () -> only.sync().settledVersion() >= version);
        }
        cluster.restoreControl(backup);
        control.resume(STATED_CAP);
        control.retireEpochs(true);
        // What was done while the origin was away must outlast another restore too.
        Path second = temp.resolve("second");
        ControlBackup.save(control, second);
        cluster.restoreControl(second);
        control.resume(STATED_CAP);

        running.add(cluster.follow(origin));
        eventually("it is heard", () -> control.listing().settings().keys().epoch() == 2);
        assertThat(control.listing().settings().keys().masters()).containsOnlyKeys(2);
    }

    @Test
    void controlFetchesWhatALateServerKnowsThoughThatCannotFindIt() throws Exception {
        ClusterSpec was = cluster.dir().spec();
        Server scheduler = was.regions().getFirst().schedulers().getFirst();
        ControlBackup.save(control, backup);
        try (TestCluster.Follower only = cluster.follow(scheduler)) {
            long version = control.setPeerUpload(false);
            eventually("it has all", () -> only.sync().settledVersion() >= version);
        }
        ClusterSpec moved = new ClusterSpec(
                was.capBytesPerS(),
                was.regions(),
                was.origins(),
                was.ledgers(),
                TestCluster.builder().build().controls());
        Files.writeString(cluster.dir().specFile(), ClusterFile.write(moved));
        cluster.restoreControl(backup);
        ControlClient operator =
                running.add(new ControlClient(ClusterDir.open(cluster.dir().path()), Duration.ofSeconds(60)));
        operator.resume(STATED_CAP);
        operator.apply(moved);

        // With the file that it was started with.
        running.add(cluster.follow(scheduler));

        eventually("it is heard", () -> !operator.listing().settings().peerUpload());
    }

    @Test
    void theDirectoryKeyIsNotRetiredWhileALateServerHasChangesUnderIt() throws Exception {
        ClusterDir dir = cluster.dir();
        Server late = dir.spec().ledgers().getFirst();
        ControlBackup.save(control, backup);
        long version = control.leaveOut(7);
        try (TestCluster.Follower only = cluster.follow(late)) {
            eventually("it has the change", () -> only.sync().settledVersion() >= version);
        }
        restoreAmongEmptyServersBut(List.of(late));
        control.resume(STATED_CAP);
        Trust trust = dir.trust().now();
        byte[] added = dir.keys().make(dir.clusterId(), KeyKind.DIRECTORY, 1, _ -> KeyFolder.randomSecret());
        for (Rotation.Step step : Rotation.Step.values()) {
            trust = trust.then(
                    KeyKind.DIRECTORY,
                    step,
                    step == Rotation.Step.ADD ? added : new byte[0],
                    dir.keys().signingKey(KeyKind.DIRECTORY, trust.inUse(KeyKind.DIRECTORY)),
                    dir.manifestSigningKey());
        }
        Trust retiring = trust;

        assertThatThrownBy(() -> control.rotate(retiring)).hasMessageContaining(late.name());

        begin(late, dir.dataDir(late));
        inForce(control.listing().version());
        control.rotate(retiring);
        assertThat(control.listing().settings().leftOutPpm()).isEqualTo(7);
    }
}
