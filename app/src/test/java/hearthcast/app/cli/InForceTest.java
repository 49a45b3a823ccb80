package hearthcast.app.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import hearthcast.client.admin.ServerStatus;
import hearthcast.client.cluster.ClusterDir;
import hearthcast.client.cluster.ClusterFile;
import hearthcast.client.cluster.ClusterSpec;
import hearthcast.client.cluster.Role;
import hearthcast.client.cluster.Server;
import hearthcast.client.directory.Listing;
import hearthcast.client.enrolment.Enrolment;
import hearthcast.common.io.Mbps;
import hearthcast.common.io.Sha256;
import hearthcast.common.process.Resources;
import hearthcast.core.catalog.Region;
import hearthcast.daemon.admin.Access;
import hearthcast.daemon.admin.AdminReply;
import hearthcast.daemon.admin.AdminServer;
import hearthcast.daemon.admin.Listener;
import hearthcast.protocol.auth.HomeId;
import hearthcast.server.bootstrap.ClusterBuilder;
import hearthcast.server.control.TestCluster;
import hearthcast.server.directory.DirectorySync;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.DoubleSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A command that exits with 0 is in force on every server, or names those where it is not. */
@Timeout(180)
class InForceTest {
    private final Resources running = new Resources();

    @TempDir
    static Path temp;

    private static TestCluster cluster;
    private static ClusterDir dir;

    @BeforeAll
    static void start() throws IOException {
        cluster = new TestCluster(
                temp.resolve("cluster"),
                TestCluster.builder().region("south", 1, 1, Region.UNLIMITED).build());
        dir = cluster.dir();
        cluster.control()
                .load(Stream.of(0, 1, 2, 3)
                        .map(id -> TestCluster.title(id, "t" + id))
                        .toList());
    }

    @AfterAll
    static void stopControl() {
        cluster.close();
    }

    @AfterEach
    void stop() {
        running.close();
    }

    @Test
    void everyChangeFailsAndNamesAnOriginThatAnswersButMissesIt() throws Exception {
        long box = Enrolment.credentials(dir.join(), null, temp.resolve("box")).id();
        long frozen = cluster.control().listing().version();
        standInForTheOrigin(() -> frozen);
        assertThat(run("status").output()).contains("All servers are healthy");

        Files.writeString(dir.specFile(), ClusterFile.write(dir.spec().withCap(9_000_000 / 8)));
        List<String> commands = List.of(
                "apply",
                "set --peer-upload off",
                popularity("t0"),
                "unpublish --title t1",
                "purge --title t2",
                "revoke --box " + box,
                "drain --region north --index 0",
                "rotate-keys",
                "rotate-keys --retire",
                "rotate-keys --enrolment-token");
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            cluster.control().popularity(Map.of("t3", 0.5));
            Future<Program> status = threads.submit(() -> run("status"));
            Map<String, Future<Program>> outcomes =
                    commands.stream().collect(Collectors.toMap(line -> line, line -> threads.submit(() -> run(line))));
            threads.shutdown();
            assertThat(threads.awaitTermination(2, TimeUnit.MINUTES)).isTrue();
            assertThat(outcomes).allSatisfy((_, outcome) -> {
                assertThat(outcome.resultNow().status()).isOne();
                assertThat(outcome.resultNow().err()).contains("origin-0");
            });
            assertThat(status.get().status()).isOne();
            assertThat(status.get().out()).containsPattern("origin-0 .* stale +has an older directory");
        }
    }

    @Test
    void aServerThatIgnoresControlFailsStatusAndCommands() throws Exception {
        standInForTheOrigin(() -> 1e15);

        String command = popularity("t3");
        CompletableFuture<Program> change = CompletableFuture.supplyAsync(() -> run(command));
        Program status = run("status");
        assertThat(status.status()).isOne();
        assertThat(status.out()).containsPattern("origin-0 .* stale .* ignores control");
        assertThat(change.get().status()).isOne();
    }

    @Test
    void serversThatAreDownAreNamed() throws IOException {
        Program outcome = run(popularity("t0"));

        assertThat(outcome.status()).isZero();
        assertThat(outcome.err()).contains("not in force", "origin-0", "ledger-2", "scheduler-south-0");
    }

    @Test
    void whatShutsAHomeOrATitleOutFailsWhileAServerIsSilent() throws IOException {
        long box = Enrolment.credentials(dir.join(), null, temp.resolve("unwanted"))
                .id();
        cluster.control().commit(TestCluster.title(cluster.control().allocateTitles(1), "unwanted"));

        for (String line : List.of("revoke --box " + box, "purge --title unwanted")) {
            Program outcome = run(line);
            assertThat(outcome.status()).as(line).isOne();
            assertThat(outcome.err()).contains("is stored, but not in force", "origin-0");
        }
        assertThat(run("revoke --undo --box " + box).status()).isZero();
    }

    @Test
    void setAndApplyFailWhileAServerIsSilent() throws IOException {
        ClusterDir own = running.add(new TestCluster(temp.resolve("silent"))).dir();
        String folder = own.path().toString();

        Program set = Program.hearthcast("set", "--peer-upload", "off", "--cluster", folder);
        Files.writeString(
                own.specFile(),
                ClusterFile.write(own.spec().withCap(2 * own.spec().capBytesPerS())));
        Program apply = Program.hearthcast("apply", "--cluster", folder);

        assertThat(List.of(set, apply)).extracting(Program::status).containsExactly(1, 1);
        assertThat(set.err()).contains("origin-0", "--allow-silent");
        assertThat(Program.hearthcast("apply", "--allow-silent", "--cluster", folder)
                        .status())
                .isZero();
    }

    @Test
    void aPurgeThatASilentServerFailedPassesWhenItIsRepeated() throws IOException {
        cluster.control().commit(TestCluster.title(cluster.control().allocateTitles(1), "twice"));
        assertThat(run("purge --title twice").status()).isOne();
        Program tooEarly = run("purge --title twice");
        assertThat(tooEarly.status()).isOne();
        assertThat(tooEarly.err()).contains("origin-0");
        cluster.followAll(running);
        assertThat(run("purge --title mistyped").status()).isEqualTo(2);

        assertThat(run("purge --title twice").status()).isZero();
        assertThat(run("purge --title twice").status()).isEqualTo(2);
    }

    @Test
    void aPurgeThatIsKilledWhileItWaitsCanBeRepeated() throws Exception {
        cluster.control().commit(TestCluster.title(cluster.control().allocateTitles(1), "killed"));
        Path note = dir.path().resolve("purge-" + Sha256.hex("killed".getBytes(UTF_8)) + ".unfinished");
        FutureTask<Program> repeat = new FutureTask<>(() -> {
            assertThat(note).exists();
            return run("purge --title killed");
        });
        // Only commands ask a ledger for its status. One that waits for the answer has left just what a kill would.
        AdminServer ledger =
                running.add(AdminServer.start(dir, dir.spec().ledgers().getFirst()));
        ledger.metrics().gauge("directory_version", "Holds the first command until it has been repeated.", () -> {
            repeat.run(); // Only the first call does anything.
            return (double) assertDoesNotThrow(() -> cluster.control().listing().version());
        });
        ledger.ready();

        assertThat(run("purge --title killed").status()).isOne();
        assertThat(repeat.get().status()).isOne();
    }

    @Test
    void anUnpublishFailsAndNamesASchedulerWhoseHomesHaveNotHeard() throws IOException {
        cluster.control().commit(TestCluster.title(cluster.control().allocateTitles(1), "unheard"));
        standInForAScheduler(0, 0);

        Program unpublish = run("unpublish --title unheard");

        assertThat(unpublish.status()).isOne();
        assertThat(unpublish.out()).isEmpty();
        assertThat(unpublish.err()).contains("homes of scheduler-south-0");
    }

    @Test
    void soDoesASetThatGivesTheCapToo() throws IOException {
        // Another test lowers the shared cluster's cap, which no origin confirms.
        TestCluster own = running.add(new TestCluster(
                temp.resolve("settled"),
                TestCluster.builder().region("south", 1, 1, Region.UNLIMITED).build()));
        standInForAScheduler(own, 0, 0);
        String cap = Mbps.format(own.control().listing().settings().cap().bytesPerS())
                .replace(",", "");

        Program set = Program.hearthcast(("set --share-percent 100 --allow-silent --cap-mbps " + cap + " --cluster "
                        + own.dir().path())
                .split(" "));

        assertThat(set.status()).isOne();
        assertThat(set.err()).contains("homes of scheduler-south-0");
    }

    @Test
    void anUnpublishTellsOfHomesThatFellSilentBeforeTheyConfirmed() throws IOException {
        cluster.control().commit(TestCluster.title(cluster.control().allocateTitles(1), "missed"));
        standInForAScheduler(Long.MAX_VALUE, Long.MAX_VALUE);

        Program unpublish = run("unpublish --title missed");

        assertThat(unpublish.status()).isZero();
        assertThat(unpublish.err()).contains("homes of scheduler-south-0 fell silent");
    }

    @Test
    void aRepeatedPurgeAlsoTakesWhatWasPublishedMeanwhile() throws IOException {
        cluster.control().commit(TestCluster.title(cluster.control().allocateTitles(1), "back"));
        assertThat(run("purge --title back").status()).isOne();
        int later = cluster.control().allocateTitles(1);
        cluster.control().commit(TestCluster.title(later, "back"));
        cluster.followAll(running);

        run("purge --title back").output();

        assertThat(cluster.control().listing().isPurged(later)).isTrue();
    }

    @Test
    void anAddedOriginThatIsLeftWithoutAShareIsUnwellAndFailsApply() throws Exception {
        TestCluster own = running.add(new TestCluster(temp.resolve("growing")));
        ClusterSpec was = own.dir().spec();
        Server spare = TestCluster.builder().build().origins().getFirst();
        Server added =
                new Server(Role.ORIGIN, "", 1, spare.host(), spare.port(), spare.adminPort(), spare.metricsPort(), 0);
        ClusterSpec grown = new ClusterSpec(
                was.capBytesPerS(),
                was.regions(),
                List.of(was.origins().getFirst(), added),
                was.ledgers(),
                was.controls());
        Files.writeString(own.dir().specFile(), ClusterFile.write(grown));
        own.control().apply(grown);
        AdminServer admin = running.add(own.follow(added)).admin();

        Program outcome = Program.hearthcast(
                "apply", "--allow-silent", "--cluster", own.dir().path().toString());

        assertThat(outcome.status()).isOne();
        assertThat(outcome.err()).contains("origin-1", "origin-0");
        assertThat(admin.status().problems()).anyMatch(problem -> problem.contains("no share"));
    }

    @Test
    void aSchedulerThatStartedWithItsRegionInAnotherPlaceNeedsARestart() throws IOException {
        ClusterSpec spec = dir.spec();
        String before = Files.readString(dir.specFile());
        Files.writeString(
                dir.specFile(),
                ClusterFile.write(new ClusterSpec(
                        spec.capBytesPerS(),
                        spec.regions().reversed(),
                        spec.origins(),
                        spec.ledgers(),
                        spec.controls())));
        ClusterDir misplaced = ClusterDir.open(dir.path());
        Files.writeString(dir.specFile(), before);
        Server scheduler = spec.regions().getLast().schedulers().getFirst();
        AdminServer admin = running.add(AdminServer.start(misplaced, scheduler));
        running.add(DirectorySync.start(misplaced, scheduler, dir.dataDir(scheduler), admin));

        assertThat(run(popularity("t0")).err()).contains("scheduler-south-0, which needs a restart");
    }

    @Test
    void aDrainFailsIfTheOnlyOtherSchedulerInReachHasJustBeenDrained() throws IOException {
        List<Server> schedulers = dir.spec().regions().getFirst().schedulers();
        AdminServer other = running.add(AdminServer.start(dir, schedulers.getLast()));
        other.metrics().gauge("scheduler_drained", "By a command that ran beside this one.", () -> 1);
        other.ready();

        Program outcome = run("drain --region north --index 0");

        assertThat(outcome.status()).isOne();
        assertThat(outcome.err()).contains("nothing could take over");
    }

    @Test
    void applyNamesAServerThatMustRestart() throws IOException {
        cluster.followAll(running);
        Server origin = dir.spec().origins().getFirst();
        int port = ClusterBuilder.freePorts().take(ClusterBuilder.LOOPBACK, 1);
        Files.writeString(
                dir.specFile(),
                Files.readString(dir.specFile())
                        .replace("metrics_port = " + origin.metricsPort() + "\n", "metrics_port = " + port + "\n"));

        Program outcome = run("apply");
        assertThat(outcome.status()).isOne();
        assertThat(outcome.err()).contains("origin-0, which needs a restart");
    }

    @Test
    void aServerThatIsNoLongerListedIsUnwellAndNamed() throws IOException {
        cluster.followAll(running);
        String before = Files.readString(dir.specFile());
        String renamed = before.replace("[[origin]]\nhost = \"127.0.0.1\"", "[[origin]]\nhost = \"localhost\"");
        assertThat(renamed).isNotEqualTo(before);
        Files.writeString(dir.specFile(), renamed);
        try {
            Program outcome = run("apply --stopped");
            assertThat(outcome.status()).isOne();
            assertThat(outcome.err()).contains("origin-0, which needs a restart");
            assertThat(run("status").out()).containsPattern("origin-0 .* unhealthy .* no longer lists");
        } finally {
            Files.writeString(dir.specFile(), before);
            run("apply --stopped");
        }
    }

    @Test
    void aChangeIsNotInForceOnAServerThatCannotStoreIt() throws IOException {
        List<TestCluster.Follower> followers = cluster.followAll(running);
        run(popularity("t0")).output();
        Path file = dir.dataDir(dir.spec().origins().getFirst()).resolve("directory.json");
        Files.delete(file);
        Path inTheWay = Files.createDirectories(file.resolve("in the way"));
        try {
            Program outcome = run(popularity("t3"));
            assertThat(outcome.status()).isOne();
            assertThat(outcome.err()).contains("origin-0, which has not stored");
            assertThat(followers.stream().flatMap(each -> each.admin().status().problems().stream()))
                    .singleElement()
                    .asString()
                    .contains("cannot store");
        } finally {
            Files.delete(inTheWay);
            Files.delete(file);
        }
        run(popularity("t0")).output();
    }

    @Test
    void onlyAnIdThatWasGivenOutCanBeRevoked() throws IOException {
        long box =
                Enrolment.credentials(dir.join(), "north", temp.resolve("last")).id();

        for (long never : List.of(5L, box + 1_000, HomeId.of(0, 1, HomeId.serial(box)))) {
            Program outcome = run("revoke --box " + never);
            assertThat(outcome.status()).isEqualTo(2);
            assertThat(outcome.err()).contains("no box has enrolled under the id " + never);
        }
        cluster.followAll(running);
        run("revoke --box " + box).output();
        assertThat(cluster.control().listing().settings().keys().revoked()).contains(box);
        assertThat(cluster.control().listing().isLatelyRevoked(box)).isTrue();
    }

    /** The other servers follow control. */
    private String popularity(String title) throws IOException {
        return "popularity " + Files.writeString(temp.resolve("demand.csv"), "title,requests\n" + title + ",1\n");
    }

    @Test
    void anOlderSchedulerThatIsSilentOnlyAsTheCommandBeginsFailsIt() throws IOException {
        long box = Enrolment.credentials(dir.join(), null, temp.resolve("suspended"))
                .id();
        Server older = dir.spec().regions().getLast().schedulers().getFirst();
        for (Server scheduler : dir.spec().regions().getFirst().schedulers()) {
            running.add(cluster.follow(scheduler));
        }
        Listener listener =
                running.add(Listener.tls(older.listenPrivatelyAt(older.adminPort()), dir.tls(), dir.adminHashes()));
        listener.route("GET", "/status", Access.SERVER, 0, _ -> {
            Listing now = cluster.control().listing();
            return now.suspended().contains(box)
                    ? AdminReply.json(new ServerStatus(
                            List.of(), List.of(new ServerStatus.Sample("directory_version", Map.of(), now.version()))))
                    : AdminReply.error(503, "out of reach");
        });
        listener.ready();

        Program outcome = run("suspend --box " + box);

        assertThat(outcome.status()).isOne();
        assertThat(outcome.err()).contains(older.name(), "until it is upgraded");
        assertThat(run("status").out()).containsPattern(older.name() + " .* stale .* until it is upgraded");
    }

    @Test
    void aSchedulerThatIsSilentOnlyWhileItsHomesAreWaitedForIsNamed() throws IOException {
        cluster.control().commit(TestCluster.title(cluster.control().allocateTitles(1), "missed"));
        Server scheduler = dir.spec().regions().getLast().schedulers().getFirst();
        AtomicInteger calls = new AtomicInteger();
        Listener listener = running.add(
                Listener.tls(scheduler.listenPrivatelyAt(scheduler.adminPort()), dir.tls(), dir.adminHashes()));
        listener.route(
                "GET",
                "/status",
                Access.ADMIN,
                0,
                _ -> calls.incrementAndGet() == 2
                        ? AdminReply.error(503, "out of reach")
                        : AdminReply.json(new ServerStatus(
                                List.of(),
                                List.of(new ServerStatus.Sample(
                                        "directory_version",
                                        Map.of(),
                                        cluster.control().listing().version())))));
        listener.ready();

        assertThat(run("unpublish --title missed").err()).contains(scheduler.name());
    }

    @Test
    void aCommandThatASignalEndsSaysThatItsChangeMayBeStored() throws Exception {
        CountDownLatch confirming = new CountDownLatch(1);
        // Only commands ask a ledger for its status, and this one keeps them waiting.
        AdminServer ledger =
                running.add(AdminServer.start(dir, dir.spec().ledgers().getFirst()));
        ledger.metrics().gauge("directory_version", "Stuck.", () -> {
            confirming.countDown();
            return 1;
        });
        ledger.ready();
        Path err = temp.resolve("signalled");
        Process command = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-cp",
                        System.getProperty("java.class.path"),
                        Main.class.getName(),
                        "set",
                        "--peer-upload",
                        "on",
                        "--cluster",
                        dir.path().toString())
                .redirectError(err.toFile())
                .start();
        running.add(command::destroyForcibly);

        assertThat(confirming.await(1, TimeUnit.MINUTES)).isTrue();
        command.destroy();

        assertThat(command.waitFor()).isNotZero();
        assertThat(Files.readString(err)).contains("the change may have been stored");
    }

    private void standInForTheOrigin(DoubleSupplier version) throws IOException {
        for (Server server : dir.spec().servers()) {
            if (server.role() == Role.ORIGIN) {
                AdminServer admin = running.add(AdminServer.start(dir, server));
                admin.metrics().gauge("directory_version", "Stuck.", version);
                admin.ready();
            } else if (server.role() != Role.CONTROL) {
                running.add(cluster.follow(server));
            }
        }
    }

    private void standInForAScheduler(long atWatchers, long missed) throws IOException {
        standInForAScheduler(cluster, atWatchers, missed);
    }

    private void standInForAScheduler(TestCluster of, long atWatchers, long missed) throws IOException {
        Server scheduler = of.dir().spec().regions().getLast().schedulers().getFirst();
        AdminServer admin = running.add(AdminServer.start(of.dir(), scheduler));
        admin.metrics().gauge("directory_version", "Control's.", () ->
                (double) assertDoesNotThrow(() -> of.control().listing().version()));
        admin.metrics().gauge("directory_version_at_watchers", "Stuck.", () -> (double) atWatchers);
        admin.metrics().gauge("directory_version_missed", "Stuck.", () -> (double) missed);
        admin.ready();
    }

    private Program run(String line) {
        return Program.hearthcast((line + " --cluster " + dir.path()).split(" "));
    }
}
