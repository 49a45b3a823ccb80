package hearthcast.server.control;

import static hearthcast.server.control.TestCluster.eventually;
import static hearthcast.server.control.TestCluster.originShareOf;
import static hearthcast.server.control.TestCluster.title;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hearthcast.BadInput;
import hearthcast.client.admin.AdminClient;
import hearthcast.client.admin.ServerSurvey;
import hearthcast.client.cluster.ClusterDir;
import hearthcast.client.cluster.ClusterFile;
import hearthcast.client.cluster.ClusterSpec;
import hearthcast.client.cluster.JoinFile;
import hearthcast.client.cluster.KeyFolder;
import hearthcast.client.cluster.KeyKind;
import hearthcast.client.cluster.Role;
import hearthcast.client.cluster.Rotation;
import hearthcast.client.cluster.Server;
import hearthcast.client.cluster.Trust;
import hearthcast.client.cluster.TrustStore;
import hearthcast.client.directory.HomeDirectory;
import hearthcast.client.directory.Publication;
import hearthcast.client.enrolment.Enrolment;
import hearthcast.common.io.DurableFiles;
import hearthcast.common.process.Resources;
import hearthcast.core.catalog.Title;
import hearthcast.daemon.admin.AdminServer;
import hearthcast.protocol.auth.Credentials;
import hearthcast.protocol.auth.Key;
import hearthcast.protocol.auth.Mac;
import hearthcast.server.bootstrap.NewCluster;
import hearthcast.server.control.TestCluster.Follower;
import hearthcast.server.directory.DirectorySync;
import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(180)
class ControlServerTest {
    @TempDir
    Path temp;

    private TestCluster cluster;
    private ClusterDir dir;
    private ControlClient control;

    @BeforeEach
    void start() throws IOException {
        cluster = new TestCluster(temp.resolve("cluster"));
        dir = cluster.dir();
        control = cluster.control();
    }

    @AfterEach
    void stop() {
        cluster.close();
    }

    @Test
    void serversAndBoxesStartWhileControlIsWhollyDown() throws Exception {
        control.load(IntStream.range(0, 20_000)
                .mapToObj(id -> title(id, "title-" + id))
                .toList());
        Credentials box = Enrolment.credentials(dir.join(), null, temp.resolve("box"));
        long banned =
                Enrolment.credentials(dir.join(), null, temp.resolve("banned")).id();
        long version = control.revoke(banned);
        try (Follower ledger = cluster.follow(dir.spec().ledgers().getFirst())) {
            eventually(
                    "the ledger has the directory",
                    () -> ledger.sync().listing().version() == version);
            cluster.stopControl();

            try (Follower emptyDisk = cluster.follow(scheduler());
                    HomeDirectory home = HomeDirectory.start(dir.join(), 0, temp.resolve("box"))) {
                assertThat(emptyDisk.sync().catalog().titles()).hasSize(20_000);
                assertThat(emptyDisk.sync().get().isRevoked(banned)).isTrue();
                assertThat(emptyDisk.sync().get().credentials(box.id())).isEqualTo(box);
                eventually("it finds a title", () -> home.findTitle("title-19999") != null);
                assertThat(home.titleNamed("title-19999")).isEqualTo(title(19_999, "title-19999"));
                assertThat(Enrolment.credentials(dir.join(), null, temp.resolve("box")))
                        .isEqualTo(box);
            }
        }
        try (Follower alone = cluster.follow(scheduler())) {
            assertThat(alone.sync().listing().version()).isEqualTo(version);
        }
    }

    @Test
    void changesSurviveALostLeaderAWipedDiskAndAFullRestart() throws Exception {
        try (Follower follower = cluster.follow(scheduler())) {
            control.commit(title(control.allocateTitles(1), "first"));
            eventually("a leader is known", () -> control.leader().isPresent());
            int leader = control.leader().orElseThrow();
            cluster.stopControl(leader);
            DurableFiles.deleteTree(dir.dataDir(dir.spec().controls().get(leader)));

            int second = control.allocateTitles(1);
            control.commit(title(second, "second"));
            assertThat(follower.sync().awaitTitle(second, Duration.ofSeconds(60)))
                    .isEqualTo(title(1, "second"));

            cluster.stopControl();
            cluster.startControl();
            assertThat(control.allocateTitles(1)).isEqualTo(2);
            assertThat(control.listing().catalog().titles()).containsExactly(title(0, "first"), title(1, "second"));
        }
    }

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
    void aRotationNeverUsesTheKeyOfOneThatWasCutShort() throws Exception {
        control.prepareEpoch();
        Key spread = control.listing().settings().keys().masters().get(1);

        control.prepareEpoch();
        control.useEpoch(1, 0);

        assertThat(control.listing().settings().keys().masters())
                .containsOnlyKeys(0, 1)
                .doesNotContainValue(spread);
    }

    @Test
    void aRetirementThatWouldDropAYoungKeyIsRefused() throws Exception {
        for (int epoch = 1; epoch <= Retirement.MAX_KEPT + 1; epoch++) {
            control.retireEpochs(false);
            control.prepareEpoch();
            control.useEpoch(epoch, 0);
        }

        assertThatThrownBy(() -> control.retireEpochs(false)).hasMessageContaining("retire after");
        assertThat(control.listing().settings().keys().retired().getFirst().epoch())
                .isZero();
        control.retireEpochs(true);
    }

    @Test
    void anOriginThatMayStillBeServingIsMovedOnlyAtTheOperatorsWord() throws Exception {
        ClusterSpec first = withOriginElsewhere();
        try (ServerSocket _ = new ServerSocket(dir.spec().origins().getFirst().adminPort())) {
            assertThatThrownBy(() -> control.apply(first)).hasMessageContaining("share of the cap");
            assertThat(control.listing().settings().spec()).isEqualTo(dir.spec());

            control.apply(first, true);
        }

        assertThat(control.listing().settings().spec()).isEqualTo(first);
    }

    @Test
    void anOriginThatSaysItFollowsControlMayBeCutOffAllTheSame() throws Exception {
        try (Follower _ = cluster.follow(dir.spec().origins().getFirst())) {
            assertThatThrownBy(() -> control.apply(withOriginElsewhere())).hasMessageContaining("share of the cap");
        }
    }

    @Test
    void aMovedOriginHasNoShareUntilMostWitnessesKnowOfTheMove() throws Exception {
        ClusterSpec moved = withOriginElsewhere();
        control.apply(moved, true);
        control.setCap(2 * moved.capBytesPerS());
        try (Resources running = new Resources()) {
            Follower origin = running.add(cluster.follow(moved.origins().getFirst()));
            assertThat(origin.sync().originCapBytesPerS()).isZero();

            followMostWitnesses(running);
            eventually(
                    "it has its share",
                    () -> origin.sync().originCapBytesPerS() == originShareOf(2 * moved.capBytesPerS()));
        }
    }

    @Test
    void anOriginBehindAFirewallThatResetsControlIsNotMoved() throws Exception {
        ClusterSpec moved = withOriginElsewhere();
        // As control sees such an origin: the port for homes is open, and the admin port refuses.
        try (DatagramSocket _ =
                new DatagramSocket(dir.spec().origins().getFirst().port(), InetAddress.getLoopbackAddress())) {
            assertThatThrownBy(() -> control.apply(moved)).hasMessageContaining("share of the cap");
        }
    }

    private ClusterSpec withOriginElsewhere() {
        ClusterSpec was = dir.spec();
        return new ClusterSpec(
                was.capBytesPerS(),
                was.regions(),
                TestCluster.builder().build().origins(),
                was.ledgers(),
                was.controls());
    }

    @Test
    void replicasCannotChangePlaces() {
        ClusterSpec was = dir.spec();
        String toml = ClusterFile.write(was);
        for (List<Server> replicas : List.of(was.ledgers(), was.controls())) {
            String first = "\nport = " + replicas.getFirst().port() + "\n";
            String last = "\nport = " + replicas.getLast().port() + "\n";
            ClusterSpec swapped = ClusterFile.parse(
                    "cluster.toml",
                    toml.replace(first, "@@").replace(last, first).replace("@@", last));

            assertThatThrownBy(() -> control.apply(swapped)).hasMessageContaining("cannot be moved in the list");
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

    @Test
    void aWrongRegionIsRefusedWithoutControlAndAJoinFileWithoutNamesStillWorks() throws Exception {
        Path old = temp.resolve("join.json");
        Files.writeString(
                old,
                Files.readString(dir.joinFile())
                        .replace("regionNames", "unknown")
                        .replace("checksum", "absent"));
        assertThat(Enrolment.credentials(JoinFile.read(old), "north", temp.resolve("box"))
                        .id())
                .isPositive();
        cluster.stopControl();
        assertThatThrownBy(() -> Enrolment.credentials(dir.join(), "south", temp.resolve("lost")))
                .hasMessage("there is no region 'south': the join file lists north");
    }

    @Test
    void anOriginWithAnOldDiskDoesNotStartOnItsOldShare() throws Exception {
        Server origin = dir.spec().origins().getFirst();
        try (Follower before = cluster.follow(origin)) {
            assertThat(before.sync().originCapBytesPerS())
                    .isEqualTo(originShareOf(dir.spec().capBytesPerS()));
        }
        long version = control.setCap(1_000_000);
        try (Resources running = new Resources()) {
            for (Follower peer : followMostWitnesses(running)) {
                eventually(
                        "a witness has the new cap", () -> peer.sync().listing().version() >= version);
            }
            cluster.stopControl();

            try (Follower after = cluster.follow(origin)) {
                assertThat(after.sync().originCapBytesPerS()).isEqualTo(originShareOf(1_000_000));
            }
        }
    }

    @Test
    void anOriginDoesNotStartOnTheWordOfServersWithOldDisks() throws Exception {
        Server origin = dir.spec().origins().getFirst();
        try (Resources before = new Resources()) {
            before.add(cluster.follow(origin));
            followMostWitnesses(before);
        }
        control.setCap(1_000_000);
        cluster.stopControl();

        try (Resources running = new Resources()) {
            followMostWitnesses(running);
            FutureTask<Follower> starting = new FutureTask<>(() -> running.add(cluster.follow(origin)));
            Thread.startVirtualThread(starting);
            assertThatThrownBy(() -> starting.get(4, TimeUnit.SECONDS)).isInstanceOf(TimeoutException.class);

            cluster.startControl();
            assertThat(starting.get(60, TimeUnit.SECONDS).sync().originCapBytesPerS())
                    .isEqualTo(originShareOf(1_000_000));
        }
    }

    @Test
    void anOriginDoesNotStartOnTheWordOfAMinority() throws Exception {
        Server origin = dir.spec().origins().getFirst();
        try (Resources running = new Resources()) {
            running.add(cluster.follow(scheduler()));
            running.add(cluster.follow(dir.spec().ledgers().get(1)));
            cluster.stopControl();

            FutureTask<Follower> starting = new FutureTask<>(() -> running.add(cluster.follow(origin)));
            Thread.startVirtualThread(starting);
            assertThatThrownBy(() -> starting.get(4, TimeUnit.SECONDS)).isInstanceOf(TimeoutException.class);

            cluster.startControl();
            assertThat(starting.get(60, TimeUnit.SECONDS).sync().originCapBytesPerS())
                    .isEqualTo(originShareOf(dir.spec().capBytesPerS()));
        }
    }

    @Test
    void aLoweredShareIsConfirmedOnlyOnceMostWitnessesHaveIt() throws Exception {
        try (Resources running = new Resources()) {
            running.add(cluster.follow(dir.spec().origins().getFirst()));
            running.add(cluster.follow(scheduler()));
            running.add(cluster.follow(dir.spec().ledgers().get(1)));
            control.setCap(1_000_000);
            Thread.sleep(Duration.ofSeconds(5));
            assertThat(heldByFirstOrigin()).isEqualTo(originShareOf(dir.spec().capBytesPerS()));

            running.add(cluster.follow(dir.spec().ledgers().get(2)));
            eventually("the lower share is confirmed", () -> heldByFirstOrigin() == originShareOf(1_000_000));
        }
    }

    private long heldByFirstOrigin() throws IOException {
        return control.listing().settings().cap().shares().getFirst().held();
    }

    /** Three of the two schedulers and three ledger replicas. */
    private List<Follower> followMostWitnesses(Resources running) throws IOException {
        return List.of(
                running.add(cluster.follow(scheduler())),
                running.add(cluster.follow(dir.spec().ledgers().get(1))),
                running.add(cluster.follow(dir.spec().ledgers().get(2))));
    }

    @Test
    void aSecondOriginWaitsForTheFirstToLowerItsShare() throws Exception {
        ClusterSpec was = dir.spec();
        Server spare = was.ledgers().getFirst();
        Server added =
                new Server(Role.ORIGIN, "", 1, "127.0.0.2", spare.port(), spare.adminPort(), spare.metricsPort(), 0);
        List<Server> origins = List.of(was.origins().getFirst(), added);
        long version = control.apply(
                new ClusterSpec(was.capBytesPerS(), was.regions(), origins, was.ledgers(), was.controls()));

        try (Resources running = new Resources();
                Follower second = cluster.follow(added)) {
            followMostWitnesses(running);
            assertThat(second.sync().listing().version()).isEqualTo(version);
            assertThat(second.sync().originCapBytesPerS()).isZero();
            try (Follower first = cluster.follow(origins.getFirst())) {
                eventually(
                        "the second origin gets its share", () -> second.sync().originCapBytesPerS() > 0);
                assertThat(first.sync().originCapBytesPerS())
                        .isEqualTo(second.sync().originCapBytesPerS())
                        .isEqualTo(originShareOf(was.capBytesPerS()) / 2);
            }
        }
    }

    @Test
    void homesChangeEpochAndStrangersAreRefusedAndCounted() throws Exception {
        JoinFile join = dir.join();
        Credentials good = Enrolment.credentials(join, "north", temp.resolve("good"));
        Credentials bad = Enrolment.credentials(join, "north", temp.resolve("bad"));
        Enrolment.credentials(join, "north", temp.resolve("asleep"));
        control.revoke(bad.id());
        control.prepareEpoch();
        awaitReplicas(control.useEpoch(1, 0));

        Credentials renewed = Enrolment.rekey(join, temp.resolve("good"));
        assertThat(renewed).isEqualTo(control.listing().keyring().credentials(good.id()));
        assertThat(renewed.key()).isNotEqualTo(good.key());
        assertThat(new Mac().useHomeKey(control.listing().keyring(), 0, good.id()))
                .isTrue();
        assertThatThrownBy(() -> Enrolment.rekey(join, temp.resolve("bad"))).hasMessageContaining("revoked");

        control.setEnrolmentToken("replaced");
        awaitReplicas(control.retireEpochs(false));
        assertThat(new Mac().useHomeKey(control.listing().keyring(), 0, good.id()))
                .isFalse();
        Files.delete(temp.resolve("asleep/identity.pass")); // As for the thief of a master key.
        assertThatThrownBy(() -> Enrolment.rekey(join, temp.resolve("asleep"))).hasMessageContaining("retired");
        assertThatThrownBy(() -> Enrolment.credentials(join, null, temp.resolve("late")))
                .hasMessageContaining("token");
        assertThat(temp.resolve("late")).doesNotExist();

        try (AdminClient box = AdminClient.of(join.tls(), join.enrolmentToken());
                AdminClient operator = AdminClient.operator(dir)) {
            Credentials guess = new Credentials(good.id(), 1, new Key(1, 2));
            assertThatThrownBy(() -> box.post(join.controls().getFirst().resolve(Enrolment.REKEY), guess, String.class))
                    .hasMessageContaining("key is wrong");
            assertThatThrownBy(() -> box.post(
                            dir.spec().controls().getFirst(),
                            ControlServer.COMMAND,
                            new Command.SetCap(0),
                            String.class))
                    .isInstanceOf(BadInput.class)
                    .hasMessageContaining("does not accept");
            assertThat(
                            ServerSurvey.of(operator, dir.spec().controls(), Duration.ofSeconds(30))
                                    .answers()
                                    .values()
                                    .stream()
                                    .mapToDouble(status -> status.sum("control_homes_refused"))
                                    .sum())
                    .isEqualTo(4);
        }
    }

    @Test
    void onlyARoutineRetirementLetsAHomeThatWasOffComeBackAndOnlyWithItsOwnPass() throws Exception {
        Path ofOldRelease =
                enrolledBefore(new Command.RetireKeepingReceipts(), "a").getFirst();
        List<Path> off = enrolledBefore(new Command.RetireRoutinely(), "honest", "revoked", "borrower", "late");
        long honest = Enrolment.credentials(dir.join(), null, off.get(0)).id();
        awaitReplicas(control.revoke(
                Enrolment.credentials(dir.join(), null, off.get(1)).id()));
        Files.write(
                off.get(2).resolve("identity.pass"),
                Files.readAllBytes(off.get(0).resolve("identity.pass")));

        assertThat(Enrolment.rekey(dir.join(), off.get(0)))
                .isEqualTo(control.listing().keyring().credentials(honest));
        assertThatThrownBy(() -> Enrolment.rekey(dir.join(), off.get(1))).hasMessageContaining("revoked");
        assertThatThrownBy(() -> Enrolment.rekey(dir.join(), off.get(2))).hasMessageContaining("retired");
        assertThatThrownBy(() -> Enrolment.rekey(dir.join(), ofOldRelease)).hasMessageContaining("retired");

        awaitReplicas(control.retireEpochs(true));
        assertThatThrownBy(() -> Enrolment.rekey(dir.join(), off.get(3))).hasMessageContaining("retired");
    }

    @Test
    void aHomeThatIsRevokedThroughARetirementComesBackWithItsId() throws Exception {
        Path home = temp.resolve("home");
        long id = Enrolment.credentials(dir.join(), null, home).id();
        control.revoke(id);
        var _ = enrolledBefore(new Command.RetireRoutinely());
        awaitReplicas(control.change(new Command.Revoke(id, false)));

        assertThat(Enrolment.rekey(dir.join(), home))
                .isEqualTo(control.listing().keyring().credentials(id));
    }

    @Test
    void everyReplicaEnrolsAndNoIdIsGivenTwice() throws Exception {
        awaitReplicas(control.listing().version());
        var application = new Enrolment.Application(dir.join().enrolmentToken(), "");
        List<Long> ids = new CopyOnWriteArrayList<>();
        try (AdminClient home = AdminClient.home(dir.trust());
                var threads = Executors.newVirtualThreadPerTaskExecutor()) {
            for (int nth = 0; nth < 30; nth++) {
                URI desk = dir.join().controls().get(nth % 3).resolve(Enrolment.ENROL);
                var _ = threads.submit(() -> {
                    eventually("that replica enrols", () -> {
                        try {
                            return ids.add(home.post(desk, application, Credentials.class)
                                    .id());
                        } catch (IOException electing) {
                            return false;
                        }
                    });
                    return true;
                });
            }
        }
        assertThat(ids).hasSize(30).doesNotHaveDuplicates();

        assertThatThrownBy(() -> control.setRevoked(List.of(ids.getFirst(), ids.getFirst() + 1_000_000), true))
                .hasMessageContaining("no box has enrolled");
        assertThat(control.listing().settings().keys().revoked()).isEmpty();
        control.setRevoked(ids, true);
        assertThat(control.listing().settings().keys().revoked()).containsExactlyElementsOf(ids);
    }

    @Test
    void aHomeKnowsWhichEpochsAreStillAccepted() throws Exception {
        for (int epoch = 1; epoch <= 3; epoch++) {
            control.prepareEpoch();
            control.useEpoch(epoch, 21_600);
            if (epoch == 1) {
                control.retireEpochs(false);
            }
        }
        awaitReplicas(control.prepareEpoch());

        try (HomeDirectory home = HomeDirectory.start(dir.join(), 0, temp.resolve("home"))) {
            assertThat(IntStream.rangeClosed(0, 3).filter(home::acceptsEpoch)).containsExactly(1, 2, 3);
        }
    }

    @Test
    void aPublisherThatNamesNoProgrammeBeginsAnotherUnlessItTakesOver() throws Exception {
        List<Long> programmes = new ArrayList<>();
        for (String fingerprint : List.of("", Publication.TAKEOVER + "1", "")) {
            Title edition = new Title(
                    control.begin("tv", fingerprint, false), "tv", title(0, "").tracks(), true, 0, 0);
            control.commit(edition);
            control.commit(edition.withAudience(0, 5));
            programmes.add(control.listing().titleNamed("tv").programme());
        }

        assertThat(programmes.get(1)).isEqualTo(programmes.get(0)).isNotEqualTo(programmes.get(2));
    }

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

    @Test
    void aHomeLearnsOfANewCertificateFromControlAlone() throws Exception {
        JoinFile old = dir.join();
        byte[] added = dir.keys().make(dir.clusterId(), KeyKind.CERTIFICATE, 1, _ -> KeyFolder.randomSecret());
        dir.trust().learn(replacing(KeyKind.CERTIFICATE, added).rotations());
        dir.join().write(dir.joinFile());
        cluster.stopControl();
        cluster.startControl();
        awaitReplicas(control.listing().version());

        try (AdminClient home = AdminClient.home(new TrustStore(old))) {
            var application = new Enrolment.Application(old.enrolmentToken(), "");
            assertThat(home.post(old.controls().getFirst().resolve(Enrolment.ENROL), application, Credentials.class)
                            .id())
                    .isPositive();
        }
    }

    @Test
    void aManifestKeyIsNotRetiredByACommandThatMayHaveMissedTitles() throws Exception {
        Trust next = replacing(
                KeyKind.MANIFEST, dir.keys().make(dir.clusterId(), KeyKind.MANIFEST, 1, _ -> KeyFolder.randomSecret()));
        control.change(new Command.Rotate(next.rotations().subList(0, 2)));

        assertThatThrownBy(() -> control.change(new Command.Rotate(next.rotations())))
                .hasMessageContaining("upgrade");
        control.rotate(next);
        assertThat(control.listing().settings().rotations()).isEqualTo(next.rotations());
    }

    private Trust replacing(KeyKind kind, byte[] added) {
        Trust trust = dir.trust().now();
        for (Rotation.Step step : Rotation.Step.values()) {
            trust = trust.then(
                    kind,
                    step,
                    step == Rotation.Step.ADD ? added : new byte[0],
                    dir.directorySigningKey(),
                    dir.keys().signingKey(KeyKind.MANIFEST, trust.inUse(KeyKind.MANIFEST)));
        }
        return trust;
    }

    private List<Path> enrolledBefore(Command retirement, String... names) throws Exception {
        List<Path> folders = Stream.of(names).map(temp::resolve).toList();
        for (Path folder : folders) {
            Enrolment.credentials(dir.join(), null, folder);
        }
        control.prepareEpoch();
        control.useEpoch(control.listing().settings().keys().nextEpoch(), 0);
        awaitReplicas(control.change(retirement));
        return folders;
    }

    private void awaitReplicas(long version) throws Exception {
        eventually(
                "every replica has the change",
                () -> control.awaitServers(version, Duration.ofSeconds(1)).stream()
                        .noneMatch(server -> server.role() == Role.CONTROL));
    }

    private Server scheduler() {
        return dir.spec().server(Role.SCHEDULER, "north", 0);
    }
}
