package hearthcast.app.cli;

import static hearthcast.server.control.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.client.admin.AdminClient;
import hearthcast.client.admin.ServerStatus;
import hearthcast.client.admin.ServerSurvey;
import hearthcast.client.cluster.ClusterDir;
import hearthcast.client.cluster.ClusterFile;
import hearthcast.client.cluster.ClusterSpec;
import hearthcast.client.cluster.JoinFile;
import hearthcast.client.cluster.RegionSpec;
import hearthcast.client.cluster.Role;
import hearthcast.client.cluster.Server;
import hearthcast.client.directory.CapSplit;
import hearthcast.common.process.Resources;
import hearthcast.core.catalog.Region;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Title;
import hearthcast.core.catalog.Track;
import hearthcast.daemon.SegmentFiles;
import hearthcast.origin.host.OriginProcess;
import hearthcast.server.bootstrap.Replicas;
import hearthcast.server.control.ControlBackup;
import hearthcast.server.control.ControlServer;
import hearthcast.server.control.TestCluster;
import hearthcast.server.ledger.LedgerServer;
import hearthcast.transport.media.Signer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Commands that change which servers work, when they are cut short or find others down. */
@Timeout(180)
class ReshapeTest {
    private final Resources running = new Resources();

    @TempDir
    Path temp;

    private TestCluster cluster;
    private ClusterDir dir;
    private ClusterSpec grown;

    @BeforeEach
    void start() throws IOException {
        grown = TestCluster.builder()
                .region("south", 1, 1, Region.UNLIMITED)
                .ledgerGroups(2)
                .build();
        cluster = running.add(new TestCluster(
                temp.resolve("cluster"),
                new ClusterSpec(
                        grown.capBytesPerS(),
                        grown.regions().subList(0, 1),
                        grown.origins(),
                        grown.ledgerGroup(0),
                        grown.controls())));
        dir = cluster.dir();
    }

    @AfterEach
    void stop() {
        running.close();
    }

    @Test
    void aMovedOriginThatStillHasNoShareIsUnwellAndFailsTheApply() throws Exception {
        ClusterSpec was = dir.spec();
        ClusterSpec moved = new ClusterSpec(
                was.capBytesPerS(),
                was.regions(),
                TestCluster.builder().build().origins(),
                was.ledgers(),
                was.controls());
        Files.writeString(dir.specFile(), ClusterFile.write(moved));
        cluster.control().apply(moved, true);
        TestCluster.Follower origin = running.add(cluster.follow(moved.origins().getFirst()));

        Program outcome = run("apply --stopped --allow-silent");

        assertThat(outcome.status()).isOne();
        assertThat(outcome.err()).contains("origin-0", "no share of the cap");
        assertThat(origin.admin().status().problems())
                .singleElement()
                .asString()
                .contains("no share of the cap");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRemovedSchedulersShareIsFreeOnItsOwnWordOrTheOperators(boolean isSilent) throws Exception {
        ClusterSpec was = dir.spec();
        List<Server> schedulers = was.regions().getFirst().schedulers();
        for (Server witness : was.witnesses()) {
            if (!isSilent || !witness.equals(schedulers.getLast())) {
                running.add(cluster.follow(witness));
            }
        }
        running.add(cluster.follow(was.origins().getFirst())).sync().leaseShare(_ -> "seat");
        TestCluster.eventually("it is seated", () -> !split().seats().isEmpty());
        RegionSpec north = new RegionSpec("north", Region.UNLIMITED, 1, schedulers.subList(0, 1));
        ClusterSpec fewer =
                new ClusterSpec(was.capBytesPerS(), List.of(north), was.origins(), was.ledgers(), was.controls());
        Files.writeString(dir.specFile(), ClusterFile.write(fewer));
        long whole = CapSplit.NONE.withDirectory(was.capBytesPerS(), fewer, 0).ofOrigins();

        String said = run("apply").output();
        if (isSilent) {
            assertThat(said).contains("is held for the scheduler");
            assertThat(split().ofOrigins()).isLessThan(whole);
            run("apply --stopped").output();
        }
        TestCluster.eventually(
                "the origin has the rest", () -> split().shares().getFirst().granted() == whole);
    }

    @Test
    void controlResumesOnNewHostsAndNamesTheNextStep() throws IOException {
        Path backup = temp.resolve("backup");
        ControlBackup.save(cluster.control(), backup);
        cluster.stopControl();
        ClusterSpec was = dir.spec();
        List<Server> controls = TestCluster.builder().build().controls();
        Files.writeString(
                dir.specFile(),
                ClusterFile.write(
                        new ClusterSpec(was.capBytesPerS(), was.regions(), was.origins(), was.ledgers(), controls)));
        run("control restore " + backup).output();
        ClusterDir moved = ClusterDir.open(dir.path());
        for (Server control : controls) {
            running.add(ControlServer.start(moved, control.index(), moved.dataDir(control)));
        }

        assertThat(run("control resume --cap-mbps 10").output()).contains("has resumed", "hearthcast apply");
    }

    private CapSplit split() throws IOException {
        return cluster.control().listing().settings().cap();
    }

    @Test
    void aFileFromBeforeAnOriginWasAddedDoesNotRetireIt() throws IOException {
        String stale = Files.readString(dir.specFile());
        String added =
                stale + "\n[[origin]]\nport = " + grown.ledgers().getLast().port() + "\nhost = \"127.0.0.2\"\n";
        cluster.control().apply(ClusterFile.parse("added", added), false);

        assertThat(run("apply --allow-silent").err()).contains("origin-1", "retired = true");
        assertThat(cluster.control().listing().settings().spec().origins()).hasSize(2);

        Files.writeString(dir.specFile(), added + "retired = true\n");
        run("apply --allow-silent").output();
        assertThat(cluster.control().listing().settings().spec().origins()).hasSize(1);
    }

    @Test
    void anOriginThatOnlyTheFileListsCountsBeforeAnotherIsRetired() throws Exception {
        cluster.control()
                .load(List.of(new Title(0, "film", List.of(new Track(8, 1_000, 1_000, 1, Track.NONE)), false, 0, 0)));
        ClusterSpec was = dir.spec();
        Server added = TestCluster.builder().origins(2).build().origins().getLast();
        String both = ClusterFile.write(new ClusterSpec(
                was.capBytesPerS(),
                was.regions(),
                List.of(was.origins().getFirst(), added),
                was.ledgers(),
                was.controls()));
        Files.writeString(dir.specFile(), both.replaceFirst(Pattern.quote("[[origin]]"), "$0\nretired = true"));
        long key = SegmentKey.of(0, 0, 0);
        new SegmentFiles(dir.dataDir(added).resolve("segments"), (_, _) -> null)
                .write(key, Signer.of(dir.manifestSigningKey()).sign(key, new byte[1_000]));
        for (Server witness : was.witnesses()) {
            running.add(cluster.follow(witness));
        }
        FutureTask<OriginProcess> origin = new FutureTask<>(() ->
                OriginProcess.start(ClusterDir.open(dir.path()), added, dir.dataDir(added), OriginProcess.Hooks.NONE));
        running.add(Thread.startVirtualThread(origin)::interrupt);
        TestCluster.eventually("it waits to be listed", () -> Replicas.isAnyRunning(dir, List.of(added)));

        run("apply --stopped --allow-silent").output();

        running.add(origin.get());
        assertThat(cluster.control().listing().settings().spec().origins()).containsExactly(added);
    }

    @Test
    void aGroupIsNotListedUntilItsFoldersAreMade() throws IOException {
        Files.writeString(dir.specFile(), ClusterFile.write(grown));
        Path obstacle = Files.writeString(dir.dataDir(grown.ledgers().getLast()), "a file where a folder belongs");

        assertThat(run("apply").status()).isNotZero();
        assertThat(cluster.control().listing().settings().spec()).isEqualTo(dir.spec());

        Files.delete(obstacle);
        Files.createDirectories(Replicas.dir(obstacle).resolve("log/half made"));
        run("apply --allow-silent").output();
        assertThat(grown.ledgerGroup(1))
                .allSatisfy(
                        replica -> assertThat(Replicas.dir(dir.dataDir(replica)).resolve("snapshot"))
                                .exists());
    }

    @Test
    void theReplicasThatAnApplyAddsMayBeSilent() throws IOException {
        cluster.followAll(running);
        ClusterSpec was = dir.spec();
        Files.writeString(
                dir.specFile(),
                ClusterFile.write(new ClusterSpec(
                        was.capBytesPerS(), was.regions(), was.origins(), grown.ledgers(), was.controls())));

        assertThat(run("apply").status()).isZero();
    }

    @Test
    void aSecondApplyWritesTheJoinFileThatTheFirstDidNot() throws IOException {
        Files.writeString(dir.specFile(), ClusterFile.write(grown));
        cluster.control().apply(grown);

        assertThat(run("apply --allow-silent").output()).contains("join.json");
        assertThat(JoinFile.read(dir.joinFile()).regionNames()).containsExactly("north", "south");
        assertThat(dir.dataDir(grown.ledgers().getLast()))
                .as("it might pass for a sound replica")
                .doesNotExist();
    }

    @Test
    void aGroupThatIsStartedOnItsOwnHostsBeforeApplyServes() throws Exception {
        Files.writeString(dir.specFile(), ClusterFile.write(grown));
        for (Server replica : grown.ledgerGroup(1)) {
            Thread.startVirtualThread(new FutureTask<>(() -> running.add(LedgerServer.start(
                    ClusterDir.open(dir.path()), replica.index(), temp.resolve(replica.name()), List.of()))));
        }
        awaitGroup("all three have heard control", status -> status.sum("directory_controls_answering") > 0);

        run("apply --allow-silent").output();

        awaitGroup("all three are healthy", status -> status.problems().isEmpty());
    }

    @Test
    void aGroupThatARestoredControlLacksIsFoundedOnlyOnTheOperatorsWord() throws Exception {
        ControlBackup.save(cluster.control(), temp.resolve("backup"));
        cluster.restoreControl(temp.resolve("backup"));
        cluster.control().resume(grown.capBytesPerS());
        Files.writeString(dir.specFile(), ClusterFile.write(grown));
        List<FutureTask<LedgerServer>> starting = startSecondGroup();
        awaitGroup("all three have heard control", status -> status.sum("directory_controls_answering") > 0);

        assertThat(run("apply --allow-silent").output()).contains("ledger restore", "ledger found");
        for (FutureTask<LedgerServer> replica : starting) {
            replica.get();
        }
        assertThat(grown.ledgerGroup(1)).noneMatch(replica -> Replicas.hasData(dir.dataDir(replica)));
        awaitGroup("all name the remedy", status -> status.problems().toString().contains("ledger found"));
        assertThat(run("ledger found --index 3").err()).contains("is running");

        for (FutureTask<LedgerServer> replica : starting) {
            replica.get().close();
        }
        grown.ledgerGroup(1)
                .forEach(replica ->
                        run("ledger found --index " + replica.index()).output());
        assertThat(run("ledger found --index 3").err()).contains("already");
        assertThat(run("ledger found --index 0").err()).contains("restore");
        for (FutureTask<LedgerServer> replica : startSecondGroup()) {
            replica.get();
        }
        awaitGroup("all three are healthy", status -> status.problems().isEmpty());
    }

    private List<FutureTask<LedgerServer>> startSecondGroup() {
        List<FutureTask<LedgerServer>> starts = grown.ledgerGroup(1).stream()
                .map(replica -> new FutureTask<>(() -> running.add(LedgerServer.start(
                        ClusterDir.open(dir.path()), replica.index(), dir.dataDir(replica), List.of()))))
                .toList();
        starts.forEach(Thread::startVirtualThread);
        return starts;
    }

    @Test
    void aReplicaThatStillDialsAMovedPeerNeedsARestart() throws Exception {
        ClusterSpec was = dir.spec();
        TestCluster.Follower missed = running.add(cluster.follow(was.ledgers().getLast()));
        ClusterSpec other = TestCluster.builder().build();

        cluster.control()
                .apply(new ClusterSpec(
                        was.capBytesPerS(),
                        was.regions(),
                        was.origins(),
                        List.of(
                                other.ledgers().getFirst(),
                                was.ledgers().get(1),
                                was.ledgers().get(2)),
                        List.of(
                                other.controls().getFirst(),
                                was.controls().get(1),
                                was.controls().get(2))));

        TestCluster.eventually(
                "the ledger says so", () -> missed.admin().status().sum("directory_needs_restart") == 1);
        try (AdminClient admin = AdminClient.operator(dir)) {
            TestCluster.eventually(
                    "control says so",
                    () -> admin.get(was.controls().getLast(), "/status", ServerStatus.class)
                                    .sum("directory_needs_restart")
                            == 1);
        }
    }

    @Test
    void controlNeedsARestartForAnotherPortForHomes() throws Exception {
        Server moved = dir.spec().controls().getFirst();
        int port = TestCluster.builder().build().controls().getFirst().port();
        List<Server> controls = new ArrayList<>(dir.spec().controls());
        controls.set(
                0,
                new Server(
                        Role.CONTROL,
                        "",
                        0,
                        moved.host(),
                        port,
                        moved.adminPort(),
                        moved.metricsPort(),
                        moved.raftPort()));
        ClusterSpec was = dir.spec();

        long version = cluster.control()
                .apply(new ClusterSpec(was.capBytesPerS(), was.regions(), was.origins(), was.ledgers(), controls));

        TestCluster.eventually(
                "only that replica is named",
                () -> cluster.control()
                        .awaitRollout(version, Duration.ZERO)
                        .lagging()
                        .equals(Map.of(controls.getFirst(), "needs a restart, with the new cluster.toml")));
    }

    @Test
    void aSchedulerIsDrainedOnlyWhileAnotherCanTakeOver() throws IOException {
        List<Server> schedulers = dir.spec().regions().getFirst().schedulers();
        running.add(cluster.follow(schedulers.getFirst()));

        Program refused = run("drain --region north --index 0");
        assertThat(refused.status()).isOne();
        assertThat(refused.err()).contains("scheduler-north-1");
        assertThat(cluster.control().listing().settings().drained()).isEmpty();

        running.add(cluster.follow(schedulers.getLast()));
        assertThat(run("drain --region north --index 0").output()).contains("can be stopped");
    }

    @Test
    void applyLeavesNoRegionWithOnlyDrainedSchedulers() throws IOException {
        ClusterSpec was = dir.spec();
        RegionSpec north = was.regions().getFirst();
        cluster.control().drain(north.schedulers().getFirst(), true);
        RegionSpec shrunk = new RegionSpec(
                north.name(), north.inboundBytesPerS(), 1, north.schedulers().subList(0, 1));
        Files.writeString(
                dir.specFile(),
                ClusterFile.write(new ClusterSpec(
                        was.capBytesPerS(), List.of(shrunk), was.origins(), was.ledgers(), was.controls())));

        Program refused = run("apply");

        assertThat(refused.status()).isEqualTo(2);
        assertThat(refused.err()).contains("drain --undo");
        assertThat(cluster.control().listing().settings().spec()).isEqualTo(was);
    }

    private void awaitGroup(String what, Predicate<ServerStatus> test) throws Exception {
        try (AdminClient admin = AdminClient.operator(dir)) {
            eventually(
                    what,
                    () ->
                            ServerSurvey.of(admin, grown.ledgerGroup(1), Duration.ofSeconds(5))
                                            .answers()
                                            .values()
                                            .stream()
                                            .filter(test)
                                            .count()
                                    == ClusterSpec.REPLICAS);
        }
    }

    private Program run(String line) {
        return Program.hearthcast((line + " --cluster " + dir.path()).split(" "));
    }
}
