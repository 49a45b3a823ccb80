package hearthcast.app.cluster;

import static hearthcast.server.control.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.app.cli.Program;
import hearthcast.box.BoxInfo;
import hearthcast.box.BoxProcess;
import hearthcast.box.BoxSettings;
import hearthcast.box.Household;
import hearthcast.box.gateway.GatewaySettings;
import hearthcast.client.cluster.ClusterDir;
import hearthcast.client.cluster.ClusterFile;
import hearthcast.client.cluster.Server;
import hearthcast.client.directory.Listing;
import hearthcast.common.io.DurableFiles;
import hearthcast.common.io.Hours;
import hearthcast.common.process.Resources;
import hearthcast.core.catalog.Region;
import hearthcast.core.catalog.Title;
import hearthcast.origin.host.OriginProcess;
import hearthcast.server.bootstrap.ClusterBuilder;
import hearthcast.server.control.TestCluster;
import hearthcast.server.ledger.LedgerServer;
import hearthcast.server.scheduler.SchedulerProcess;
import hearthcast.server.scheduler.Wiring;
import hearthcast.transport.net.Addresses;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** All that a cluster of each release stored, as {@code tools/make-fixture} left it, against what that release itself printed. */
class ReleasedDataTest {
    private static final Path FIXTURES = Path.of("app/src/test/resources/releases");
    private static final List<String> MIGRATED =
            List.of("0.2.0-3c44df0.zip", "0.2.0-7b5679c.zip", "0.3.0.zip", "0.4.0.zip");

    @TempDir
    Path temp;

    /** Side by side, since each mostly waits. */
    @Test
    void dataAndBackupsOfEveryReleaseOpenWhole() throws Exception {
        try (Stream<Path> fixtures = Files.list(FIXTURES);
                ExecutorService threads = Executors.newCachedThreadPool()) {
            List<Upgrade> upgrades = fixtures.map(zip -> new Upgrade(zip, temp.resolve(zip.getFileName()), threads))
                    .toList();
            assertThat(upgrades).isNotEmpty();
            for (Future<Path> upgrade : threads.invokeAll(upgrades)) {
                upgrade.get();
            }
        }
    }

    private record Upgrade(Path fixture, Path folder, ExecutorService threads) implements Callable<Path> {
        @Override
        public Path call() {
            try {
                unpack();
                migrate();
                openData();
                restoreBackups();
                return folder;
            } catch (Exception | AssertionError failure) {
                throw new AssertionError(fixture + ": " + failure.getMessage(), failure);
            }
        }

        /** Every server moves to a port that is free now. */
        private void unpack() throws IOException {
            try (ZipInputStream zip = new ZipInputStream(Files.newInputStream(fixture))) {
                for (ZipEntry entry = zip.getNextEntry(); entry != null; entry = zip.getNextEntry()) {
                    Path file = folder.resolve(entry.getName());
                    Files.createDirectories(file.getParent());
                    Files.copy(zip, file);
                }
            }
            ClusterBuilder moved = new ClusterBuilder(ClusterBuilder.freePorts())
                    .capBytesPerS(400_000_000 / 8)
                    .region("local", 1, 1, Region.UNLIMITED);
            Files.writeString(folder.resolve("cluster/cluster.toml"), ClusterFile.write(moved.build()));
        }

        private void openData() throws Exception {
            try (Resources running = new Resources()) {
                try (Resources origins = new Resources()) {
                    startAndCheckServers(running, origins);
                    BoxProcess newcomer = running.add(startHome("newcomer", 0));
                    play(newcomer, "film");
                    play(newcomer, "locked");
                }
                // With no origin, a box can only play what it or the other has kept.
                for (String name : List.of("box-0", "box-1")) {
                    long id = BoxInfo.read(home(name)).id();
                    Program.hearthcast("box", "--moved", "--join=" + dir().joinFile(), "--data=" + home(name))
                            .output();
                    BoxProcess box = running.add(startHome(name, 4));
                    assertThat(box.info().id()).isEqualTo(id);
                    play(box, "film");
                }
                eventually(
                        "unsent receipts are credited",
                        () -> rows(run("ledger", "export")).equals(printed("with-receipts.csv")));
            }
        }

        private void restoreBackups() throws Exception {
            ClusterDir dir = dir();
            for (Server server : dir.spec().servers()) {
                if (server.role().isReplicated()) {
                    DurableFiles.deleteTree(dir.dataDir(server));
                }
            }
            String ledger = folder.resolve("backups/ledger.zip").toString();
            migrate(ledger, "--cluster-id=" + dir.clusterId());
            run("ledger", "restore", ledger);
            run("control", "restore", folder.resolve("backups/control.json.gz").toString());
            try (Resources running = new Resources()) {
                startAndCheckServers(running, running);
                run("ledger", "reconcile", "--nothing-paid");
                run("ledger", "close", "third");
                assertThat(rows(run("ledger", "export"))).isEqualTo(printed("total.csv"));
            }
        }

        private void startAndCheckServers(Resources running, Resources origins) throws Exception {
            ClusterDir dir = dir();
            Server scheduler = dir.spec().regions().getFirst().schedulers().getFirst();
            Server origin = dir.spec().origins().getFirst();
            // All at once, since a restored control and the others wait for each other.
            List<Future<? extends AutoCloseable>> others = new ArrayList<>();
            for (Server ledger : dir.spec().ledgers()) {
                others.add(
                        threads.submit(() -> LedgerServer.start(dir, ledger.index(), dir.dataDir(ledger), List.of())));
            }
            others.add(threads.submit(
                    () -> SchedulerProcess.start(dir, scheduler, dir.dataDir(scheduler), Wiring.DIRECT)));
            Future<OriginProcess> started = threads.submit(
                    () -> OriginProcess.start(dir, origin, dir.dataDir(origin), OriginProcess.Hooks.NONE));
            TestCluster control = running.add(new TestCluster(dir));
            control.control().apply(dir.spec(), true);
            origins.add(started.get());
            for (Future<? extends AutoCloseable> other : others) {
                running.add(other.get());
            }
            eventually(
                    "every server has moved",
                    () -> attempt("apply", "--stopped").status() == 0);

            Listing listing = control.control().listing();
            assertThat(listing.titles()).extracting(Title::name).containsExactlyInAnyOrder("film", "locked");
            assertThat(listing.isPurged(1)).isTrue();
            assertThat(listing.settings().keys().revoked()).map(String::valueOf).isEqualTo(printed("revoked"));
            assertThat(listing.settings().cap().bytesPerS()).isEqualTo(300_000_000 / 8);
            assertThat(listing.settings().keys().epoch()).isOne();
            assertThat(rows(run("ledger", "export"))).isEqualTo(printed("total.csv"));
            for (String period : List.of("first", "second")) {
                assertThat(rows(run("ledger", "export", "--period", period))).isEqualTo(printed(period + ".csv"));
            }
        }

        private BoxProcess startHome(String name, int slots) throws IOException {
            return BoxProcess.start(new BoxSettings(
                    dir().joinFile(),
                    home(name),
                    null,
                    Addresses.LOOPBACK,
                    new GatewaySettings(Addresses.toSocket(Addresses.LOOPBACK), List.of(), List.of()),
                    null,
                    new Household(slots, 2_500_000, slots * 2_000_000_000L, Hours.ALWAYS, Household.UNLIMITED)));
        }

        /** Every segment and key of the title's package. */
        private void play(BoxProcess home, String title) throws Exception {
            try (HttpClient http = HttpClient.newHttpClient();
                    Stream<Path> files = Files.list(folder.resolve("packages").resolve(title))) {
                for (Path file : files.filter(each -> !each.endsWith("index.m3u8"))
                        .sorted()
                        .toList()) {
                    URI uri = URI.create(home.info().gateway() + "/" + title + "/" + file.getFileName());
                    eventually(uri + " plays", () -> {
                        HttpResponse<byte[]> answer =
                                http.send(HttpRequest.newBuilder(uri).build(), HttpResponse.BodyHandlers.ofByteArray());
                        if (answer.statusCode() == 200) {
                            assertThat(file).hasBinaryContent(answer.body());
                        }
                        return answer.statusCode() == 200;
                    });
                }
            }
        }

        /** Only where the changelog's steps have it. A later release is upgraded while it runs. */
        private void migrate(String... args) {
            if (MIGRATED.contains(fixture.getFileName().toString())) {
                run(Stream.concat(Stream.of("migrate"), Stream.of(args)).toArray(String[]::new));
            }
        }

        private String run(String... args) {
            return attempt(args).output();
        }

        private Program attempt(String... args) {
            return Program.hearthcast(
                    Stream.concat(Stream.of(args), Stream.of("--cluster=" + folder.resolve("cluster")))
                            .toArray(String[]::new));
        }

        private ClusterDir dir() throws IOException {
            return ClusterDir.open(folder.resolve("cluster"));
        }

        private Path home(String name) {
            return folder.resolve("homes").resolve(name);
        }

        private List<String> printed(String name) throws IOException {
            return rows(Files.readString(folder.resolve("printed").resolve(name)));
        }

        /** The manual promises no order. */
        private static List<String> rows(String csv) {
            return csv.lines().sorted().toList();
        }
    }
}
