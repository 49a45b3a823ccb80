package hearthcast.server.control;

import static hearthcast.server.control.TestCluster.eventually;
import static hearthcast.server.control.TestCluster.originShareOf;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import hearthcast.BadInput;
import hearthcast.client.admin.AdminClient;
import hearthcast.client.admin.ServerStatus;
import hearthcast.client.cluster.ClusterDir;
import hearthcast.client.cluster.ClusterFile;
import hearthcast.client.cluster.ClusterSpec;
import hearthcast.client.cluster.EnrolmentToken;
import hearthcast.client.cluster.JoinFile;
import hearthcast.client.cluster.Role;
import hearthcast.client.cluster.Server;
import hearthcast.client.directory.AdmissionKeys;
import hearthcast.client.directory.CapSplit;
import hearthcast.client.directory.CatalogPage;
import hearthcast.client.directory.HomeDirectory;
import hearthcast.client.directory.Listing;
import hearthcast.client.directory.ServerSettings;
import hearthcast.client.enrolment.Enrolment;
import hearthcast.common.io.DurableFiles;
import hearthcast.common.io.Json;
import hearthcast.common.io.Sha256;
import hearthcast.common.process.Resources;
import hearthcast.core.catalog.Nonce;
import hearthcast.core.catalog.Title;
import hearthcast.core.catalog.Track;
import hearthcast.daemon.admin.AdminServer;
import hearthcast.protocol.auth.Key;
import hearthcast.raft.Replica;
import hearthcast.server.bootstrap.Replicas;
import hearthcast.server.cli.CatalogCommands;
import hearthcast.server.cli.StatusCommand;
import hearthcast.server.directory.DirectorySync;
import hearthcast.server.directory.TestCaches;
import hearthcast.server.publish.ClusterDestination;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import picocli.CommandLine;

/** A control that has been set back, among servers that have not. */
@Timeout(180)
class RecallTest {
    private static final long STATED_CAP = 5_000_000;
    private static final String OLD_CDN = "https://old.example/a/";
    private static final String NEW_CDN = "https://new.example/a/";

    private final Resources running = new Resources();

    @TempDir
    Path temp;

    private TestCluster cluster;
    private ControlClient control;
    private Path backup;

    @BeforeEach
    void start() throws IOException {
        cluster = running.add(new TestCluster(temp.resolve("cluster")));
        control = cluster.control();
        backup = temp.resolve("backup");
    }

    @AfterEach
    void stop() {
        running.close();
    }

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
        assertThat(server.catalog().titles()).extracting(Title::name).containsExactly("kept", "later");
        assertThat(control.allocateTitles(1)).isGreaterThan(100_000);
        inForce(control.purge("later"));
        assertThat(server.isPurged(100_000)).isTrue();
    }

    @Test
    void aRestoreThatNoServerCanTellOfIdsSkipsAWholeCatalogue() throws Exception {
        ControlBackup.save(control, backup);
        cluster.restoreControl(backup);
        control.resume(STATED_CAP);

        assertThat(control.begin("first", "", false, new Nonce(1, 2))).isGreaterThan(CatalogRules.MAX_PUBLISHED);
    }

    @Test
    void aServerOrHomeThatWasAwayDuringARestoreFollowsOnItsReturn() throws Exception {
        JoinFile join = cluster.dir().join();
        Server away = cluster.dir().spec().origins().getFirst();
        ControlBackup.save(control, backup);
        ServerSettings was = control.listing().settings();
        ServerSettings rotated = was.with(new AdmissionKeys(Map.of(1, new Key(1, 2)), 1, 0, Set.of(), "", List.of()));
        TestCaches.plant(farAhead(rotated), cluster.dir().dataDir(away), true);
        cluster.restoreControl(backup);
        try (ControlClient hasty = new ControlClient(cluster.dir(), Duration.ofSeconds(1))) {
            assertThatThrownBy(() -> hasty.setPeerUpload(false)).hasMessageContaining("waiting for the other servers");
        }
        List<Server> others = cluster.dir().spec().servers().stream()
                .filter(server -> server.role() == Role.LEDGER || server.role() == Role.SCHEDULER)
                .toList();
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            List<Future<TestCluster.Follower>> empty = others.stream()
                    .map(server -> threads.submit(() -> cluster.follow(server)))
                    .toList();
            control.resume(STATED_CAP);
            for (Future<TestCluster.Follower> started : empty) {
                running.add(started.get());
            }
        }
        control.setPeerUpload(false);

        DirectorySync back = running.add(cluster.follow(away)).sync();
        eventually("it follows control", () -> !back.topology().peerUpload());
        assertThat(control.listing().settings().keys().epoch()).isOne();

        TestCaches.plant(farAhead(was), temp.resolve("home"), false);
        HomeDirectory home = running.add(HomeDirectory.start(join, 0, temp.resolve("home")));
        control.load(List.of(TestCluster.title(0, "after")));
        eventually("a home that was ahead of every server follows", () -> home.titleNamed("after") != null);
    }

    @Test
    void whatOnlyTheLastServerToReturnKnowsComesBackInForceBesideLaterChanges() throws Exception {
        JoinFile join = cluster.dir().join();
        Server origin = cluster.dir().spec().origins().getFirst();
        long banned = Enrolment.credentials(join, null, temp.resolve("banned")).id();
        control.load(List.of(TestCluster.title(0, "film"), TestCluster.title(1, "illegal")));
        ControlBackup.save(control, backup);
        try (Resources stale = new Resources()) {
            cluster.followAll(stale);
        }
        try (TestCluster.Follower only = cluster.follow(origin)) {
            control.prepareEpoch();
            control.useEpoch(1, 0);
            control.revoke(banned);
            control.purge("illegal");
            control.commit(TestCluster.title(control.allocateTitles(1), "film"));
            control.change(new Command.Expire(List.of(0)));
            control.leaveOut(5);
            long version = control.setCap(500_000);
            eventually("it has all", () -> only.sync().settledVersion() >= version);
        }
        cluster.stopControl();
        DirectorySync stale = null;
        for (Server server : cluster.dir().spec().servers()) {
            if (server.role() == Role.LEDGER || server.role() == Role.SCHEDULER) {
                stale = running.add(cluster.follow(server)).sync();
            }
        }
        cluster.restoreControl(backup);
        control.resume(1_000_000L);
        control.leaveOut(7);
        control.commit(TestCluster.title(control.allocateTitles(1), "since"));

        DirectorySync back = running.add(cluster.follow(origin)).sync();
        assertThat(back.originCapBytesPerS()).isLessThanOrEqualTo(originShareOf(1_000_000));
        inForce(control.listing().version());
        for (DirectorySync server : List.of(back, stale)) {
            ServerSettings settings = server.listing().settings();
            assertThat(settings.cap().bytesPerS()).isEqualTo(1_000_000);
            assertThat(settings.leftOutPpm()).isEqualTo(7);
            assertThat(settings.keys().epoch()).isOne();
            assertThat(server.get().isRevoked(banned)).isTrue();
            assertThat(server.listing().titles()).extracting(Title::name).containsExactly("film", "since");
            assertThat(server.titleNamed("film").id()).isEqualTo(2);
        }
        eventually("it has its share", () -> back.originCapBytesPerS() == originShareOf(1_000_000));

        assertThat(status()).contains("knew a cap of 4 Mbps");
        control.setCap(1_000_000);
        assertThat(status()).contains("Cap ").doesNotContain("knew a cap");
    }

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

        assertThat(control.listing().pageOf(0).titles()).hasSize(CatalogPage.IDS);
    }

    @Test
    void aNameKeepsItsLaterEditionWhateverBecameOfTheBackups() throws Exception {
        DirectorySync server = cluster.followAll(running).getFirst().sync();
        Title channel = TestCluster.title(2, "channel");
        control.load(List.of(
                TestCluster.title(0, "purged"),
                TestCluster.title(1, "kept"),
                new Title(2, "channel", channel.tracks(), true, 0, 0)));
        ControlBackup.save(control, backup);
        for (String name : List.of("purged", "kept", "channel")) {
            control.commit(TestCluster.title(control.allocateTitles(1), name));
        }
        control.change(new Command.Expire(List.of(0)));
        inForce(control.listing().version());

        cluster.restoreControl(backup);
        inForce(control.listing().version());
        assertThat(Stream.of("purged", "kept", "channel")
                        .map(name -> server.titleNamed(name).id()))
                .containsExactly(3, 4, 5);
    }

    @Test
    void aServerThatCannotCheckItsCopyIsUnhealthyUntilItCan() throws Exception {
        List<Server> schedulers = cluster.dir().spec().regions().getFirst().schedulers();
        cluster.follow(schedulers.getFirst()).close();
        cluster.stopControl();
        running.add(cluster.follow(schedulers.getFirst()));
        try (AdminClient admin = AdminClient.operator(cluster.dir())) {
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
    void aLateServerUndoesNeitherAPublishOfTheSameBytesNorTheEndOfADrain() throws Exception {
        Server origin = cluster.dir().spec().origins().getFirst();
        Server scheduler =
                cluster.dir().spec().regions().getFirst().schedulers().getFirst();
        control.load(List.of(TestCluster.title(0, "film")));
        ControlBackup.save(control, backup);
        try (TestCluster.Follower only = cluster.follow(origin)) {
            control.drain(scheduler, true);
            long version = control.purge("film");
            eventually("it has all", () -> only.sync().settledVersion() >= version);
        }
        cluster.restoreControl(backup);
        control.resume(STATED_CAP);
        control.drain(scheduler, false);
        int again = control.allocateTitles(1);
        try (ClusterDestination destination = new ClusterDestination(cluster.dir(), control)) {
            assertThat(destination.isInDoubt(0)).isTrue();
            control.commit(TestCluster.title(again, "film"));
            assertThat(destination.isInDoubt(again)).isFalse();
        }

        DirectorySync back = running.add(cluster.follow(origin)).sync();

        eventually("it follows control", () -> back.titleNamed("film") != null);
        assertThat(back.titleNamed("film").id()).isEqualTo(again);
        assertThat(back.listing().settings().drained()).isEmpty();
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
        cluster.followAll(running);
        eventually(
                "the others confirm",
                () -> List.of("the retired origin-1")
                        .containsAll(control.listing().settings().unconfirmed()));

        CapSplit cap = control.listing().settings().cap();
        assertThat(cap.shares().getFirst().granted()).isCloseTo(cap.ofOrigins() / 2, within(1L));
        return added;
    }

    @Test
    void aLateServerPurgesNeitherAResumedUploadNorAnEditionThatHasTakenAnIdOfItsOwn() throws Exception {
        Server origin = cluster.dir().spec().origins().getFirst();
        Nonce nonce = new Nonce(1, 2);
        control.begin("film", "same bytes", false, new Nonce(1, 1));
        ControlBackup.save(control, backup);
        int reused = control.allocateTitles(1_000_000) + 1_000_000;
        try (TestCluster.Follower only = cluster.follow(origin)) {
            control.commit(TestCluster.title(control.allocateTitles(1), "gone"));
            control.purge("gone");
            long version = control.purge("film");
            eventually("it has all", () -> only.sync().settledVersion() >= version);
        }
        cluster.restoreControl(backup);
        control.resume(STATED_CAP);
        control.commit(TestCluster.title(control.begin("film", "same bytes", false, nonce), "film")
                .withNonce(nonce));
        control.allocateTitles(reused - control.allocateTitles(1) - 1);
        long version = control.commit(TestCluster.title(control.allocateTitles(1), "new"));

        DirectorySync back = running.add(cluster.follow(origin)).sync();

        eventually("it follows control", () -> back.listing().version() >= version);
        assertThat(back.titleNamed("film")).isNotNull();
        assertThat(back.titleNamed("new").id()).isEqualTo(reused);
        assertThat(back.isPurged(reused)).isFalse();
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
                image.outcomes(),
                image.backedUpMs() - Duration.ofDays(30).toMillis(),
                image.losses());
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
        assertThat(server.listing().titles()).extracting(Title::id).containsExactly(2, 4);
        assertThat(server.catalog().titles()).extracting(Title::id).containsExactly(0, 1, 2, 3, 4);
    }

    @Test
    void editionsThatWereUnpublishedStaySoThoughTheirNameIsListedAgain() throws Exception {
        DirectorySync server = cluster.followAll(running).getFirst().sync();
        control.load(List.of(TestCluster.title(0, "film")));
        control.commit(TestCluster.title(control.allocateTitles(1), "film"));
        ControlBackup.save(control, backup);
        control.unpublish("film");
        inForce(control.commit(TestCluster.title(control.allocateTitles(1), "film")));

        cluster.restoreControl(backup);

        inForce(control.listing().version());
        assertThat(server.catalog().titles()).extracting(Title::id).containsExactly(2);
    }

    @Test
    void aLateServerDoesNotUndoTheUnpublishingOfANameThatTheBackupHasAsGone() throws Exception {
        Server origin = cluster.dir().spec().origins().getFirst();
        control.load(List.of(TestCluster.title(0, "film")));
        control.unpublish("film");
        ControlBackup.save(control, backup);
        try (TestCluster.Follower only = cluster.follow(origin)) {
            long version = control.commit(TestCluster.title(control.allocateTitles(1), "film"));
            eventually("it has all", () -> only.sync().settledVersion() >= version);
        }
        cluster.restoreControl(backup);
        control.resume(STATED_CAP);
        long version = control.unpublishAgain("film");

        DirectorySync back = running.add(cluster.follow(origin)).sync();

        eventually("it follows control", () -> back.listing().version() >= version);
        assertThat(back.catalog().titles()).isEmpty();
    }

    @Test
    void norOfOneThatHasBeenPublishedAgainSince() throws Exception {
        Server origin = cluster.dir().spec().origins().getFirst();
        control.load(List.of(TestCluster.title(0, "film")));
        ControlBackup.save(control, backup);
        try (TestCluster.Follower only = cluster.follow(origin)) {
            long version = control.commit(TestCluster.title(control.allocateTitles(1), "film"));
            eventually("it has all", () -> only.sync().settledVersion() >= version);
        }
        cluster.restoreControl(backup);
        control.resume(STATED_CAP);
        control.unpublish("film");
        Nonce nonce = new Nonce(1, 2);
        long version = control.commit(TestCluster.title(control.begin("film", "", false, nonce), "film")
                .withNonce(nonce));

        DirectorySync back = running.add(cluster.follow(origin)).sync();

        eventually("it follows control", () -> back.listing().version() >= version);
        assertThat(back.catalog().titles()).extracting(Title::id).hasSize(1).doesNotContain(0, 1);
    }

    @Test
    void aSecondRestoreKeepsWhatAServerThatMissedTheFirstKnows() throws Exception {
        Server origin = cluster.dir().spec().origins().getFirst();
        ControlBackup.save(control, backup);
        try (TestCluster.Follower only = cluster.follow(origin)) {
            long version = control.commit(TestCluster.title(control.allocateTitles(1), "film"));
            eventually("it has all", () -> only.sync().settledVersion() >= version);
        }
        cluster.restoreControl(backup);
        control.resume(STATED_CAP);
        backup = temp.resolve("second");
        ControlBackup.save(control, backup);
        cluster.stopControl();
        DirectorySync back = begin(origin, cluster.dir().dataDir(origin));

        restoreAmongEmptyServersBut(List.of(origin));

        long version = control.listing().version();
        eventually("it follows control", () -> back.listing().version() >= version);
        assertThat(back.listing().titles()).extracting(Title::name).contains("film");
    }

    @Test
    void aNewerBackupBringsNoKeyBackThatWasReplacedAsStolenAfterTheRestoreOfAnOlder() throws Exception {
        long banned = Enrolment.credentials(cluster.dir().join(), null, temp.resolve("banned"))
                .id();
        ControlBackup.save(control, backup);
        control.revoke(banned);
        for (int epoch = 1; epoch <= 2; epoch++) {
            control.prepareEpoch();
            control.useEpoch(epoch, 0);
        }
        Path newer = temp.resolve("newer");
        ControlBackup.save(control, newer);
        restoreAmongEmptyServersBut(List.of());
        rotate(1);
        inForce(control.retireEpochs(true));
        AdmissionKeys keys = control.listing().settings().keys();

        cluster.restoreControl(newer);

        assertThat(control.listing().settings().keys()).isEqualTo(keys.withRevoked(Set.of(banned)));
    }

    @Test
    @ExpectedToFail(value = "the revocations of both sides are kept", withExceptions = AssertionError.class)
    void norARevocationThatWasUndoneMeanwhile() throws Exception {
        long home = Enrolment.credentials(cluster.dir().join(), null, temp.resolve("home"))
                .id();
        control.revoke(home);
        ControlBackup.save(control, backup);
        control.leaveOut(7);
        Path newer = temp.resolve("newer");
        ControlBackup.save(control, newer);
        restoreAmongEmptyServersBut(List.of());
        inForce(control.reinstate(home));

        cluster.restoreControl(newer);

        assertThat(control.listing().settings().keys().revoked()).isEmpty();
    }

    @Test
    void aNewerBackupIsInForceAfterTheRestoreOfAnOlderBesideWhatWasSetMeanwhile() throws Exception {
        long banned = Enrolment.credentials(cluster.dir().join(), null, temp.resolve("banned"))
                .id();
        ControlBackup.save(control, backup);
        control.revoke(banned);
        control.setCap(1_000_000);
        control.prepareEpoch();
        control.useEpoch(1, 0);
        Path newer = temp.resolve("newer");
        ControlBackup.save(control, newer);
        AdmissionKeys keys = control.listing().settings().keys();
        restoreAmongEmptyServersBut(List.of());
        inForce(control.setPeerUpload(false));

        cluster.restoreControl(newer);

        ServerSettings settings = control.listing().settings();
        assertThat(settings.keys()).isEqualTo(keys);
        assertThat(settings.cap().bytesPerS()).isEqualTo(1_000_000);
        assertThat(settings.peerUpload()).isFalse();
        inForce(control.listing().version());
    }

    @Test
    void aServerThatMissedTwoRestoresUndoesNothingThatWasDoneAfterTheSecondBackup() throws Exception {
        assertLateServerUndoesNothingAfterRestoring(temp.resolve("second"));
    }

    @Test
    @ExpectedToFail(
            value = "that backup does not tell later commands from what the servers knew before",
            withExceptions = AssertionError.class)
    void norIfTheFirstBackupIsRestoredAgain() throws Exception {
        assertLateServerUndoesNothingAfterRestoring(backup);
    }

    private void assertLateServerUndoesNothingAfterRestoring(Path restored) throws Exception {
        Server origin = cluster.dir().spec().origins().getFirst();
        long home = Enrolment.credentials(cluster.dir().join(), null, temp.resolve("home"))
                .id();
        control.revoke(home);
        control.load(
                List.of(TestCluster.title(0, "pilot"), TestCluster.title(1, "purged"), TestCluster.title(2, "gone")));
        control.fallbacks(Map.of("pilot", OLD_CDN));
        ControlBackup.save(control, backup);
        try (TestCluster.Follower only = cluster.follow(origin)) {
            long version = control.load(List.of(
                    TestCluster.title(3, "purged"), TestCluster.title(4, "gone"), TestCluster.title(5, "late")));
            eventually("it has all", () -> only.sync().settledVersion() >= version);
        }
        cluster.restoreControl(backup);
        control.resume(STATED_CAP);
        ControlBackup.save(control, temp.resolve("second"));
        DirectorySync other = running.add(
                        cluster.follow(cluster.dir().spec().ledgers().getFirst()))
                .sync();
        control.purge("purged");
        control.unpublish("gone");
        control.fallbacks(Map.of("pilot", ""));
        long last = control.reinstate(home);
        eventually("another has all", () -> other.settledVersion() >= last);
        cluster.restoreControl(restored);
        long resumed = control.resume(STATED_CAP);

        DirectorySync back = running.add(cluster.follow(origin)).sync();

        eventually("it follows control", () -> back.listing().version() >= resumed);
        Listing listing = control.listing();
        assertThat(listing.titles()).extracting(Title::name).containsExactlyInAnyOrder("pilot", "late");
        assertThat(listing.isPurged(3)).isTrue();
        assertThat(listing.pageOf(0).fallbacks()).isEmpty();
        assertThat(listing.settings().keys().revoked()).isEmpty();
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
    void aPurgeCoversAnEditionThatOnlyALateServerKnew() throws Exception {
        Server origin = cluster.dir().spec().origins().getFirst();
        control.load(List.of(TestCluster.title(0, "film")));
        ControlBackup.save(control, backup);
        try (TestCluster.Follower only = cluster.follow(origin)) {
            long version = control.commit(TestCluster.title(control.allocateTitles(1), "film"));
            eventually("it has all", () -> only.sync().settledVersion() >= version);
        }
        cluster.restoreControl(backup);
        control.resume(STATED_CAP);
        long version = control.purge("film");

        DirectorySync back = running.add(cluster.follow(origin)).sync();

        eventually("it follows control", () -> back.listing().version() >= version);
        assertThat(back.isPurged(1)).isTrue();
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
    void emptiedServersAreNoWitnessesAndABlindRestoreTakesNoTitleWithoutANonce() throws Exception {
        ControlBackup.save(control, backup);
        Server kept = cluster.dir().spec().regions().getFirst().schedulers().getFirst();
        DirectorySync witness = running.add(cluster.follow(kept)).sync();
        long version = control.listing().version();
        eventually("it is level", () -> witness.listing().version() >= version);
        restoreAmongEmptyServersBut(List.of(kept));

        assertThat(control.allocateTitles(1)).isGreaterThan(CatalogRules.MAX_PUBLISHED);
        assertThatThrownBy(() -> control.begin("film", "", false)).hasMessageContaining("upgrade");
    }

    @Test
    void aTokenThatWasReplacedAfterTheBackupStaysReplacedThoughEveryDiskIsLost() throws Exception {
        ControlBackup.save(control, backup);
        String token = EnrolmentToken.stamped(control.listing().version(), "secret");
        control.setEnrolmentToken(token);
        cluster.dir()
                .join()
                .with(cluster.dir().spec(), token)
                .write(cluster.dir().joinFile());
        restoreAmongEmptyServersBut(List.of());

        assertThat(control.listing().settings().keys().enrolmentTokenHash()).isEqualTo(Sha256.ofToken(token));
    }

    @Test
    void aLateServersOldDiskDoesNotReviveATokenThatAnEarlierReleaseReplaced() throws Exception {
        Server origin = cluster.dir().spec().origins().getFirst();
        ControlBackup.save(control, backup);
        try (TestCluster.Follower only = cluster.follow(origin)) {
            long version = control.leaveOut(5);
            eventually("it has that", () -> only.sync().settledVersion() >= version);
        }
        control.setEnrolmentToken("unstamped");
        cluster.dir()
                .join()
                .with(cluster.dir().spec(), "unstamped")
                .write(cluster.dir().joinFile());
        cluster.restoreControl(backup);
        control.resume(STATED_CAP);

        cluster.followAll(running);

        eventually("the origin is heard", () -> control.listing().settings().leftOutPpm() == 5);
        assertThat(control.listing().settings().keys().enrolmentTokenHash()).isEqualTo(EnrolmentToken.NONE);
    }

    @Test
    void anEarlierReleasesTokenInAStaleJoinFileCastsNoDoubtOnItsSuccessor() throws Exception {
        control.setEnrolmentToken("unstamped");
        cluster.dir()
                .join()
                .with(cluster.dir().spec(), "unstamped")
                .write(cluster.dir().joinFile());
        control.setEnrolmentToken("later");
        ControlBackup.save(control, backup);
        cluster.restoreControl(backup);

        control.resume(STATED_CAP);

        assertThat(control.listing().settings().keys().enrolmentTokenHash()).isEqualTo(Sha256.ofToken("later"));
    }

    @Test
    void aRecoverThatLeavesNoEntryAtAllFoundsNoNewCluster() throws Exception {
        JoinFile join = cluster.dir().join();
        List<Server> controls = cluster.dir().spec().controls();
        cluster.followAll(running);
        long home = Enrolment.credentials(join, null, temp.resolve("home")).id();
        control.load(List.of(TestCluster.title(0, "film")));
        long version = control.revoke(home);
        inForce(version);
        cluster.stopControl();
        for (Server replica : controls) {
            try (Stream<Path> files = Files.walk(Replicas.dir(cluster.dir().dataDir(replica)))) {
                for (Path log : files.filter(
                                file -> file.getFileName().toString().startsWith("log_"))
                        .toList()) {
                    Files.delete(log);
                }
            }
        }
        cluster.startControl(0);
        cluster.startControl(1);
        awaitProblem(controls.get(0), "replica 2 does not answer");
        awaitProblem(controls.get(1), "replica 2 does not answer");

        Replica.recover(Replicas.dir(cluster.dir().dataDir(controls.get(0))));

        eventually("it has resumed", () -> control.listing().version() > version);
        assertThat(control.listing().titleNamed("film")).isNotNull();
        assertThat(control.listing().settings().keys().revoked()).contains(home);
        assertThat(Enrolment.credentials(join, null, temp.resolve("new")).id()).isGreaterThan(home);
    }

    @Test
    void recoverKeepsTheTokenThoughJoinFileIsStaleAndEveryServerSilent() throws Exception {
        String hash = control.listing().settings().keys().enrolmentTokenHash();
        cluster.dir()
                .join()
                .with(cluster.dir().spec(), "unstamped")
                .write(cluster.dir().joinFile());
        cluster.stopControl();
        List<Server> controls = cluster.dir().spec().controls();
        cluster.startControl(0);
        cluster.startControl(1);
        awaitProblem(controls.get(0), "replica 2 does not answer");
        awaitProblem(controls.get(1), "replica 2 does not answer");

        Replica.recover(Replicas.dir(cluster.dir().dataDir(controls.get(0))));
        control.resume(STATED_CAP);

        assertThat(control.listing().settings().keys().enrolmentTokenHash()).isEqualTo(hash);
    }

    @Test
    void whatWasPublishedUnpublishedOrRankedSinceTheBackupStaysSo() throws Exception {
        cluster.followAll(running);
        control.load(
                List.of(TestCluster.title(0, "ranked"), TestCluster.title(1, "gone"), TestCluster.title(2, "recut")));
        control.fallbacks(Map.of("gone", OLD_CDN, "recut", OLD_CDN));
        ControlBackup.save(control, backup);
        control.fallbacks(Map.of("gone", ""));
        control.unpublish("gone");
        for (String name : List.of("recut", "new", "new")) {
            control.commit(TestCluster.title(control.begin(name, "", false), name));
        }
        control.fallbacks(Map.of("new", NEW_CDN));
        inForce(control.popularity(Map.of("ranked", 0.75, "recut", 0.0, "new", 0.25)));
        Listing before = control.listing();

        cluster.restoreControl(backup);

        assertThat(control.listing().pagesByNumber()).isEqualTo(before.pagesByNumber());
        // The manual of 0.5.0 has it run again.
        assertThat(new CommandLine(new CatalogCommands.Unpublish())
                        .execute(
                                "--title",
                                "gone",
                                "--cluster",
                                cluster.dir().path().toString()))
                .isZero();
    }

    @Test
    void aLateServerBringsItsCatalogueBackExceptForWhatWasChangedMeanwhile() throws Exception {
        Server origin = cluster.dir().spec().origins().getFirst();
        List<String> names = List.of("gone", "back", "dropped", "ranked");
        control.load(names.stream()
                .map(name -> TestCluster.title(names.indexOf(name), name))
                .toList());
        ControlBackup.save(control, backup);
        try (TestCluster.Follower only = cluster.follow(origin)) {
            control.unpublish("gone");
            control.unpublish("back");
            control.load(List.of(TestCluster.title(4, "dropped"), TestCluster.title(5, "new")));
            long version = control.popularity(Map.of("ranked", 0.25));
            eventually("it has that", () -> only.sync().settledVersion() >= version);
        }
        cluster.restoreControl(backup);
        control.resume(STATED_CAP);
        control.commit(TestCluster.title(1, "back"));
        control.unpublish("dropped");
        long version = control.popularity(Map.of("ranked", 0.75));

        DirectorySync late = running.add(cluster.follow(origin)).sync();

        eventually("it follows control", () -> late.listing().version() > version);
        assertThat(control.listing().titles())
                .extracting(Title::name)
                .containsExactlyInAnyOrder("back", "ranked", "new");
        assertThat(control.listing().titleNamed("ranked").popularity()).isEqualTo(0.75);
    }

    @Test
    void aRestoreAmongServersWhoseDisksMayAllBeOldTakesNoTitleWithoutANonce() throws Exception {
        try (Resources earlier = new Resources()) {
            cluster.followAll(earlier);
            ControlBackup.save(control, backup);
            inForce(control.leaveOut(1));
        }
        cluster.stopControl();
        for (Server server : cluster.dir().spec().servers()) {
            if (server.role() != Role.CONTROL) {
                begin(server, cluster.dir().dataDir(server));
            }
        }

        cluster.restoreControl(backup);

        assertThatThrownBy(() -> control.begin("film", "", false)).hasMessageContaining("upgrade");
    }

    @Test
    void aRestoreAmongServersThatKeptRunningTakesTitlesWithoutANonce() throws Exception {
        cluster.followAll(running);
        ControlBackup.save(control, backup);
        inForce(control.leaveOut(1));

        cluster.restoreControl(backup);

        assertThat(control.begin("film", "", false)).isPositive();
    }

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

    private void restoreAmongEmptyServersBut(List<Server> kept) throws IOException {
        cluster.stopControl();
        for (Server server : cluster.dir().spec().servers()) {
            if (server.role() != Role.CONTROL && !kept.contains(server)) {
                beginEmpty(server);
            }
        }
        cluster.restoreControl(backup);
    }

    private String status() {
        StringWriter out = new StringWriter();
        new CommandLine(new StatusCommand())
                .setOut(new PrintWriter(out))
                .execute("--cluster", cluster.dir().path().toString());
        return out.toString();
    }

    private DirectorySync beginEmpty(Server server) throws IOException {
        return begin(server, Files.createDirectory(temp.resolve(server.name())));
    }

    private DirectorySync begin(Server server, Path disk) throws IOException {
        AdminServer admin = running.add(AdminServer.start(cluster.dir(), server));
        DirectorySync sync = running.add(DirectorySync.begin(cluster.dir(), server, disk, admin));
        admin.ready();
        return sync;
    }

    private void awaitProblem(Server server, String text) throws Exception {
        try (AdminClient admin = AdminClient.operator(cluster.dir())) {
            eventually(
                    text,
                    () -> admin.get(server, "/status", ServerStatus.class)
                            .problems()
                            .toString()
                            .contains(text));
        }
    }

    private Listing farAhead(ServerSettings settings) throws IOException {
        return Listing.sign(
                2 * control.listing().version(),
                settings,
                Map.of(),
                cluster.dir().directorySigningKey(),
                null);
    }

    private void rotate(int epoch) throws IOException {
        control.prepareEpoch();
        inForce(control.useEpoch(epoch, 0));
    }

    private void inForce(long version) throws IOException {
        assertThat(control.awaitServers(version, Duration.ofSeconds(60))).isEmpty();
    }

    /** The backup, as if the leader's calendar had been so far ahead at the last change. */
    private Path ahead(Duration skew) throws IOException {
        try (InputStream in = new GZIPInputStream(Files.newInputStream(backup))) {
            ControlState.Image image =
                    Json.MAPPER.treeToValue(Json.MAPPER.readTree(in).get("state"), ControlState.Image.class);
            ControlState.View view = new ControlState.View(
                    image.view().version() + skew.toMillis(),
                    image.view().settings(),
                    image.view().pages());
            return Files.write(
                    temp.resolve("ahead"),
                    ControlBackup.encode(cluster.dir().clusterId(), image.with(view, image.nextTitle())));
        }
    }
}
