package hearthcast.server.control;

import static hearthcast.server.control.TestCluster.eventually;
import static hearthcast.server.control.TestCluster.originShareOf;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hearthcast.BadInput;
import hearthcast.client.admin.AdminClient;
import hearthcast.client.admin.ServerStatus;
import hearthcast.client.cluster.ClusterSpec;
import hearthcast.client.cluster.JoinFile;
import hearthcast.client.cluster.Role;
import hearthcast.client.cluster.Server;
import hearthcast.client.directory.CatalogPage;
import hearthcast.client.directory.Listing;
import hearthcast.client.enrolment.Enrolment;
import hearthcast.common.io.DurableFiles;
import hearthcast.common.io.Json;
import hearthcast.common.process.Resources;
import hearthcast.core.catalog.Embargo;
import hearthcast.core.catalog.Nonce;
import hearthcast.core.catalog.Title;
import hearthcast.core.catalog.Track;
import hearthcast.protocol.auth.Key;
import hearthcast.raft.Replica;
import hearthcast.server.bootstrap.Replicas;
import hearthcast.server.cluster.ClusterDir;
import hearthcast.server.cluster.ClusterFile;
import hearthcast.server.directory.DirectorySync;
import hearthcast.server.directory.TestCaches;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What a restored control takes from the servers that it can hear. */
class RecallTest extends RecallStage {
    @Test
    void aRestoreOutranksAWrongCalendarLosesNoKeyAndRevivesNothing() throws Exception {
        JoinFile join = cluster.dir().join();
        DirectorySync server = cluster.followAll(running).getFirst().sync();
        Enrolment.credentials(join, null, temp.resolve("home"));
        Enrolment.credentials(join, null, temp.resolve("thief"));
        long banned = Enrolment.credentials(join, null, temp.resolve("banned")).id();
        control.load(List.of(TestCluster.title(0, "kept"), TestCluster.title(1, "illegal")));
        ControlBackup.save(control, backup);

        cluster.restoreControl(ahead(Duration.ofDays(1)));
        rotate(1);
        Enrolment.rekey(join, temp.resolve("home"));
        control.retireEpochs(true);
        control.revoke(banned);
        control.purge("illegal");
        control.load(List.of(TestCluster.title(100_000, "later")));
        inForce(control.setCap(1_000_000));

        cluster.restoreControl(backup);
        rotate(2);
        assertThat(Enrolment.rekey(join, temp.resolve("home")).epoch()).isEqualTo(2);
        assertThatThrownBy(() -> Enrolment.rekey(join, temp.resolve("thief"))).hasMessageContaining("retired");
        assertThat(server.get().isRevoked(banned)).isTrue();
        assertThat(server.originCapBytesPerS()).isEqualTo(originShareOf(1_000_000));
        assertThat(server.isPurged(1)).isTrue();
        assertThat(server.catalog().titles()).extracting(Title::name).containsExactly("kept");
        assertThat(control.allocateTitles(1)).isGreaterThan(100_000);
        inForce(control.purge("later"));
        assertThat(server.isPurged(100_000)).isTrue();
    }

    @Test
    void aRestoreCancelsTheReleaseOfAnEditionThatHasBeenWithdrawnSince() throws Exception {
        cluster.followAll(running);
        Embargo tomorrow =
                Embargo.until(System.currentTimeMillis() + Duration.ofDays(1).toMillis());
        for (String name : List.of("kept", "pulled", "recut")) {
            hold(name, tomorrow);
        }
        ControlBackup.save(control, backup);
        hold("recut", tomorrow);
        inForce(control.unpublish("pulled"));

        cluster.restoreControl(backup);

        Embargo cancelled = Embargo.until(Embargo.UNTIL_TOLD);
        assertThat(List.of("kept", "pulled", "recut"))
                .map(control.listing()::titleNamed)
                .extracting(Title::embargo)
                .containsExactly(tomorrow.suspended(), cancelled, cancelled);
    }

    @Test
    void noTimeThatMayHaveBeenPutOffComesBackFromABackupOrAnOldDisk() throws Exception {
        long tomorrowMs = System.currentTimeMillis() + Duration.ofDays(1).toMillis();
        hold("film", Embargo.until(tomorrowMs));
        hold("confirmed", Embargo.until(tomorrowMs));
        ControlBackup.save(control, backup);
        control.release("film", tomorrowMs + 1);
        Server away = cluster.dir().spec().origins().getFirst();
        TestCaches.plant(control.listing(), cluster.dir().dataDir(away), true);
        control.release("film", tomorrowMs + Duration.ofDays(30).toMillis());

        cluster.restoreControl(backup);
        control.resume(STATED_CAP);
        assertThat(embargoOf("film")).isEqualTo(new Embargo(Embargo.UNTIL_TOLD, Key.ZERO, tomorrowMs));

        control.release("confirmed", tomorrowMs);
        running.add(cluster.follow(away));
        eventually("the late server is heard", () -> embargoOf("film").suspendedMs() != tomorrowMs);
        assertThat(embargoOf("film")).isEqualTo(new Embargo(Embargo.UNTIL_TOLD, Key.ZERO, tomorrowMs + 1));
        assertThat(embargoOf("confirmed")).isEqualTo(Embargo.until(tomorrowMs));
    }

    private Embargo embargoOf(String name) throws IOException {
        return control.listing().titleNamed(name).embargo();
    }

    private void hold(String name, Embargo embargo) throws IOException {
        Title title = TestCluster.title(control.allocateTitles(1), name);
        control.commitHeld(title.withNonce(new Nonce(1, title.id())).withEmbargo(embargo), new Key(1, title.id()));
    }

    @Test
    void aRestoreThatNoServerCanTellOfIdsSkipsAWholeCatalogue() throws Exception {
        ControlBackup.save(control, backup);
        cluster.restoreControl(backup);
        control.resume(STATED_CAP);

        assertThat(control.begin("first", "", false)).isGreaterThan(CatalogRules.MAX_PUBLISHED);
    }

    @Test
    void aRestoreGoesOnOnceEveryServerHasAnsweredThoughAllAreEmpty() throws Exception {
        control.load(List.of(TestCluster.title(0, "film")));
        ControlBackup.save(control, backup);
        cluster.stopControl();
        for (Server server : cluster.dir().spec().servers()) {
            if (server.role() != Role.CONTROL) {
                beginEmpty(server);
            }
        }

        cluster.restoreControl(backup);

        assertThat(control.listing().titleNamed("film")).isNotNull();
    }

    @Test
    void aLoweredCapHoldsThroughARestoreWhileMostServersAreOnOldDisks() throws Exception {
        ControlBackup.save(control, backup);
        Listing old = control.listing();
        try (Resources before = new Resources()) {
            cluster.followAll(before);
            inForce(control.setCap(1_000_000));
        }
        cluster.stopControl();
        ClusterDir dir = cluster.dir();
        for (Server server : dir.spec().servers()) {
            if (server.role() == Role.SCHEDULER || server.role() == Role.LEDGER) {
                TestCaches.plant(old, dir.dataDir(server), true);
                running.add(cluster.follow(server));
            }
        }

        cluster.restoreControl(backup);
        Server away = dir.spec().origins().getFirst();
        try (ControlClient impatient = new ControlClient(dir, Duration.ofSeconds(6))) {
            assertThatThrownBy(impatient::listing).isInstanceOf(IOException.class);
        }
        assertThatThrownBy(() -> control.resume(null))
                .isInstanceOf(BadInput.class)
                .hasMessageContainingAll(away.name(), "lower cap", "control resume --cap-mbps");
        assertThatThrownBy(() -> control.resume(-1L)).hasMessageContaining("the cap must be");
        running.add(cluster.follow(away));

        assertThat(control.listing().settings().cap().bytesPerS()).isEqualTo(1_000_000);
    }

    @Test
    void aPageThatIsLargerThanACommandHoldsUpNoRestore() throws Exception {
        DirectorySync server = cluster.followAll(running).getFirst().sync();
        ControlBackup.save(control, backup);
        List<Track> tracks = Collections.nCopies(220, new Track(4_000, 2_000_000, 4_000, 900, Track.NONE, 2_500_000));
        inForce(control.load(IntStream.range(0, CatalogPage.IDS)
                .mapToObj(id -> new Title(id, "t" + id, tracks, false, 0, 0))
                .toList()));
        assertThat(Json.MAPPER.writeValueAsBytes(server.listing().pageOf(0)).length)
                .isGreaterThan(Replica.MAX_COMMAND_BYTES);

        cluster.restoreControl(backup);

        assertThat(control.listing().pageOf(0).withdrawn()).hasSize(CatalogPage.IDS);
    }

    @Test
    void aServerThatCannotCheckItsCopyIsUnhealthyUntilItCan() throws Exception {
        List<Server> schedulers = cluster.dir().spec().regions().getFirst().schedulers();
        cluster.follow(schedulers.getFirst()).close();
        cluster.stopControl();
        running.add(cluster.follow(schedulers.getFirst()));
        try (AdminClient admin = cluster.dir().asOperator()) {
            Callable<String> problems = () -> admin.get(schedulers.getFirst(), "/status", ServerStatus.class)
                    .problems()
                    .toString();
            assertThat(problems.call()).contains("may be old");
            running.add(cluster.follow(schedulers.getLast()));
            assertThat(problems.call()).contains("may be old");
            cluster.startControl();
            eventually("it is level", () -> !problems.call().contains("directory"));
        }
    }

    @Test
    void afterRecoverControlWaitsForTheServersKeepsWhatTheyKnowAndReusesNoId() throws Exception {
        JoinFile join = cluster.dir().join();
        List<Server> controls = cluster.dir().spec().controls();
        Server origin = cluster.dir().spec().origins().getFirst();
        cluster.stopControl(2);
        long home = Enrolment.credentials(join, null, temp.resolve("home")).id();
        int title = control.allocateTitles(1);
        control.revoke(home);
        long version = control.setCap(1_000_000);
        try (TestCluster.Follower only = cluster.follow(origin)) {
            eventually("it has all", () -> only.sync().settledVersion() >= version);
        }
        cluster.stopControl();
        Path waiting = Replicas.dir(cluster.dir().dataDir(controls.get(0)));
        DurableFiles.deleteTree(waiting);
        DurableFiles.deleteTree(Replicas.dir(cluster.dir().dataDir(controls.get(1))));
        cluster.startControl();
        awaitProblem(controls.get(0), "have both lost data");

        Replica.recover(waiting);

        awaitProblem(controls.get(2), "waiting for the other servers");
        control.resume(500_000L);
        control.leaveOut(7);
        assertThat(Enrolment.credentials(join, null, temp.resolve("new")).id()).isGreaterThan(home);
        assertThat(control.allocateTitles(1)).isGreaterThan(title);
        DirectorySync back = running.add(cluster.follow(origin)).sync();
        eventually("it follows control", () -> back.listing().settings().leftOutPpm() == 7);
        assertThat(back.listing().settings().cap().bytesPerS()).isEqualTo(500_000);
        assertThat(back.get().isRevoked(home)).isTrue();
    }

    @Test
    void fallbacksAndLiveLaddersSinceTheBackupStayInForce() throws Exception {
        DirectorySync server = cluster.followAll(running).getFirst().sync();
        List<Track> ladder = TestCluster.title(0, "").tracks();
        control.load(List.of(
                TestCluster.title(0, "moved"),
                TestCluster.title(1, "off"),
                new Title(2, "channel", List.of(ladder.getLast()), true, 0, 0)));
        control.fallbacks(Map.of("moved", OLD_CDN, "off", OLD_CDN));
        ControlBackup.save(control, backup);
        control.commit(new Title(2, "channel", ladder, true, 0, 0));
        inForce(control.fallbacks(Map.of("moved", NEW_CDN, "off", "")));

        cluster.restoreControl(backup);

        inForce(control.listing().version());
        assertThat(server.listing().pageOf(0).fallbacks()).isEqualTo(Map.of(0, NEW_CDN));
        assertThat(server.titleNamed("channel").tracks()).isEqualTo(ladder);
    }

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
            running.add(DirectorySync.start(dir, server, dir.dataDir(server), running.add(dir.startAdmin(server))));
        }

        cluster.restoreControl(backup);

        assertThat(control.listing().settings().spec()).isEqualTo(moved);
    }

    @Test
    void homesIdsGoOnAboveThoseOfAnEarlierRestoreOfAnOlderBackup() throws Exception {
        cluster.followAll(running);
        ControlBackup.save(control, backup);
        ControlState.Image image = ControlBackup.read(backup).state();
        ControlState.Image older = new ControlState.Image(
                image.format(),
                image.view(),
                image.nextTitle(),
                image.nextSerial(),
                image.enrolled(),
                image.ispPieces(),
                image.heldKeys(),
                image.outcomes(),
                image.backedUpMs() - Duration.ofDays(30).toMillis(),
                image.losses(),
                image.devices());
        cluster.restoreControl(Files.write(
                temp.resolve("older"), ControlBackup.encode(cluster.dir().clusterId(), older)));
        long first = Enrolment.credentials(cluster.dir().join(), null, temp.resolve("first"))
                .id();
        inForce(control.setCap(1_000_000));

        cluster.restoreControl(backup);
        assertThat(Enrolment.credentials(cluster.dir().join(), null, temp.resolve("second"))
                        .id())
                .isGreaterThan(first);
        control.revoke(first);
    }

    @Test
    void playersFinishEditionsThatARestoreUnlists() throws Exception {
        DirectorySync server = cluster.followAll(running).getFirst().sync();
        List<Track> ladder = TestCluster.title(0, "").tracks();
        control.load(List.of(TestCluster.title(0, "film"), new Title(1, "event", ladder, true, 0, 0)));
        ControlBackup.save(control, backup);
        control.commit(TestCluster.title(control.allocateTitles(1), "film"));
        control.commit(new Title(control.allocateTitles(1), "event", ladder, true, 0, 0));
        inForce(control.commit(new Title(control.allocateTitles(1), "event", ladder, true, 0, 0)));

        cluster.restoreControl(backup);

        inForce(control.listing().version());
        assertThat(server.listing().titles()).extracting(Title::id).containsExactly(0, 4);
        assertThat(server.catalog().titles()).extracting(Title::id).containsExactly(0, 1, 2, 3, 4);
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
        DirectorySync server = running.add(
                DirectorySync.start(dir, scheduler, dir.dataDir(scheduler), running.add(dir.startAdmin(scheduler))));

        cluster.restoreControl(backup);
        ControlClient operator = running.add(new ControlClient(dir, Duration.ofSeconds(60)));
        operator.resume(STATED_CAP);
        operator.apply(moved);

        eventually("it follows control", () -> server.spec().equals(moved));
    }
}
