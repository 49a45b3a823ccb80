package hearthcast.app.cli;

import static hearthcast.server.control.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import hearthcast.client.admin.AdminClient;
import hearthcast.client.admin.ServerStatus;
import hearthcast.client.cluster.ClusterDir;
import hearthcast.client.cluster.JoinFile;
import hearthcast.client.cluster.Role;
import hearthcast.client.cluster.Rotation;
import hearthcast.client.cluster.Server;
import hearthcast.client.directory.HomeDirectory;
import hearthcast.client.enrolment.Enrolment;
import hearthcast.common.io.DurableFiles;
import hearthcast.common.process.Resources;
import hearthcast.common.tls.Tls;
import hearthcast.core.catalog.Nonce;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Title;
import hearthcast.core.catalog.Track;
import hearthcast.daemon.admin.Access;
import hearthcast.daemon.admin.AdminReply;
import hearthcast.daemon.admin.AdminServer;
import hearthcast.origin.host.OriginProcess;
import hearthcast.origin.host.SourceLink;
import hearthcast.origin.source.SourceAccess;
import hearthcast.protocol.auth.Credentials;
import hearthcast.protocol.transfer.Segment;
import hearthcast.publisher.upload.OriginClient;
import hearthcast.server.control.TestCluster;
import hearthcast.server.directory.DirectorySupply;
import hearthcast.server.directory.DirectorySync;
import hearthcast.transport.media.Location;
import hearthcast.transport.media.Signer;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Replacing the keys that homes know. The operator's folder is not the servers', so nothing arrives by sharing a disk. */
@Timeout(240)
class KeyRotationTest {
    private static final long SEGMENT = SegmentKey.of(0, 0, 0);

    @TempDir
    Path temp;

    private Path operator;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void everyKeyIsRetiredWithoutLosingAHomeOrATitle(boolean masterKeyToo) throws Exception {
        try (Resources running = new Resources()) {
            TestCluster cluster = running.add(new TestCluster(temp.resolve("servers")));
            ClusterDir servers = cluster.dir();
            operator = copy(servers.path(), temp.resolve("operator"));
            ClusterDir thief = ClusterDir.open(copy(servers.path(), temp.resolve("thief")));
            JoinFile oldJoin = thief.join();
            Server origin = servers.spec().origins().getFirst();
            for (Server server : servers.spec().servers()) {
                if (server.role() == Role.LEDGER || server.role() == Role.SCHEDULER) {
                    ClusterDir own = ClusterDir.open(servers.path());
                    AdminServer admin = running.add(AdminServer.start(own, server));
                    running.add(DirectorySync.start(own, server, own.dataDir(server), admin));
                    admin.ready();
                }
            }
            running.add(OriginProcess.start(
                    ClusterDir.open(servers.path()), origin, servers.dataDir(origin), OriginProcess.Hooks.NONE));
            Segment before = Signer.of(thief.manifestSigningKey()).sign(SEGMENT, new byte[1_000]);
            OriginClient origins = running.add(OriginClient.open(ClusterDir.open(thief.path())));
            origins.put(List.of(before));
            cluster.control()
                    .load(List.of(
                            new Title(0, "film", List.of(new Track(8, 1_000, 1_000, 1, Track.NONE)), false, 0, 0)));
            Path asleep = temp.resolve("asleep");
            long id = Enrolment.credentials(oldJoin, null, asleep).id();
            HomeDirectory.start(oldJoin, 0, asleep).close();
            HomeDirectory awake = running.add(HomeDirectory.start(oldJoin, 0, temp.resolve("awake")));
            AdminClient intruder = running.add(AdminClient.of(
                    new Tls(thief.tls().keyManager(), servers.trust().tls().trustManager()), null));
            intruder.get(origin, "/status", ServerStatus.class);

            for (String key : List.of("--certificate", "--directory-key")) {
                Program waiting = run("rotate-keys", key);
                assertThat(waiting.status()).isOne();
                assertThat(waiting.err()).contains("needs a copy of", "control-2");
                copy(operator.resolve("keys"), servers.path().resolve("keys"));
                run("rotate-keys", key).output();
                if (key.equals("--certificate")) {
                    // Now, on the connection that it still has. The server closes that after 30 idle seconds.
                    assertThatThrownBy(() -> intruder.get(origin, "/status", ServerStatus.class))
                            .hasMessageContaining("does not accept");
                }
            }
            run("rotate-keys", "--manifest-key").output();
            assertThat(awake.verifier().isGenuine(SEGMENT, before)).isTrue();
            run("rotate-keys", "--manifest-key", "--retire").output();
            run("rotate-keys", "--over-s", "0").output();
            if (masterKeyToo) {
                run("rotate-keys", "--retire").output();
            }
            long version = cluster.control().popularity(Map.of("film", 0.7));

            assertThatThrownBy(() -> origins.put(
                            List.of(Signer.of(thief.manifestSigningKey()).sign(SEGMENT + 1, new byte[1]))))
                    .hasMessageContaining("not signed with this cluster's key");
            assertThat(operator.resolve("keys").toFile().list())
                    .contains("server.1.pem")
                    .doesNotContain("server.key", "directory.key", "manifest.key");

            assertThat(Enrolment.rekey(oldJoin, asleep))
                    .extracting(Credentials::id, Credentials::epoch)
                    .containsExactly(id, 1);
            assertThat(Enrolment.credentials(oldJoin, null, temp.resolve("new")).epoch())
                    .isOne();
            Segment after = origins.read(SEGMENT);
            for (HomeDirectory home : List.of(awake, running.add(HomeDirectory.start(oldJoin, 0, asleep)))) {
                eventually("the home follows", () -> home.listing().version() >= version);
                assertThat(home.verifier().isGenuine(SEGMENT, before)).isFalse();
                assertThat(home.verifier().isGenuine(SEGMENT, after)).isTrue();
            }
            assertThat(run("status").output()).contains("All servers are healthy");
        }
    }

    @Test
    void anUnpublishedTitleIsSignedAgainSinceARestoreMayListIt() throws Exception {
        try (Resources running = new Resources()) {
            TestCluster cluster = running.add(new TestCluster(temp.resolve("servers")));
            ClusterDir dir = cluster.dir();
            operator = dir.path();
            Server origin = dir.spec().origins().getFirst();
            OriginClient origins = running.add(OriginClient.open(dir));
            running.add(OriginProcess.start(dir, origin, dir.dataDir(origin), OriginProcess.Hooks.NONE));
            origins.put(List.of(Signer.of(dir.manifestSigningKey()).sign(SEGMENT, new byte[1_000])));
            cluster.control()
                    .load(List.of(
                            new Title(0, "film", List.of(new Track(8, 1_000, 1_000, 1, Track.NONE)), false, 0, 0)));
            cluster.control().unpublish("film");
            run("rotate-keys", "--manifest-key", "--force").output();
            run("rotate-keys", "--manifest-key", "--retire", "--force").output();

            Signer second = Signer.of(ClusterDir.open(operator).manifestSigningKey());
            assertThat(origins.read(SEGMENT).manifest())
                    .isEqualTo(second.sign(SEGMENT, new byte[1_000]).manifest());
        }
    }

    @Test
    void segmentsFromABackupThatARetiredKeySignedAreReportedAndSignedAgain() throws Exception {
        try (Resources running = new Resources()) {
            TestCluster cluster = running.add(new TestCluster(temp.resolve("servers")));
            ClusterDir dir = cluster.dir();
            operator = dir.path();
            Server origin = dir.spec().origins().getFirst();
            Signer first = Signer.of(dir.manifestSigningKey());
            Path segments = dir.dataDir(origin).resolve("segments");
            OriginClient origins = running.add(OriginClient.open(dir));
            try (var _ = OriginProcess.start(dir, origin, dir.dataDir(origin), OriginProcess.Hooks.NONE)) {
                origins.put(List.of(first.sign(SEGMENT, new byte[1_000])));
                Location source = new Location(URI.create("http://127.0.0.1:0/unread"), 0);
                origins.links()
                        .link(
                                0,
                                SourceAccess.NONE,
                                List.of(new SourceLink(
                                        first.sign(SEGMENT + 1, new byte[9]).manifest(), source)));
                cluster.control()
                        .load(List.of(
                                new Title(0, "film", List.of(new Track(8, 1_000, 1_000, 2, Track.NONE)), false, 0, 0)));
                copy(segments, temp.resolve("backup"));
                run("rotate-keys", "--manifest-key", "--force").output();
                run("rotate-keys", "--manifest-key", "--retire", "--force").output();
            }
            copy(temp.resolve("backup"), segments);
            running.add(OriginProcess.start(dir, origin, dir.dataDir(origin), OriginProcess.Hooks.NONE));
            AdminClient admin = running.add(AdminClient.operator(dir));
            Callable<List<String>> problems =
                    () -> admin.get(origin, "/status", ServerStatus.class).problems();
            eventually("it is noticed", () -> problems.call().toString().matches(".*2 missing.*retired key.*"));
            assertThat(origins.hashes(List.of(SEGMENT, SEGMENT + 1), Nonce.NONE, _ -> {})
                            .hashes())
                    .containsExactly(Map.entry("origin-0", Map.of()));

            run("rotate-keys", "--manifest-key", "--retire", "--force").output();
            eventually("it is mended", () -> problems.call().isEmpty());
            assertThat(origins.read(SEGMENT).content()).hasSize(1_000);
            assertThat(origins.stock(0)).containsExactlyInAnyOrder(SEGMENT, SEGMENT + 1);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aDirectoryKeysPassesOutlastItUnlessItWasStolen(boolean stolen) throws Exception {
        try (TestCluster cluster = new TestCluster(temp.resolve("servers"))) {
            operator = cluster.dir().path();

            run("rotate-keys", "--directory-key", "--force", "--stolen=" + stolen)
                    .output();

            Rotation last = cluster.control().listing().settings().rotations().getLast();
            assertThat(last.step()).isEqualTo(Rotation.Step.RETIRE);
            assertThat(last.publicKey().isEmpty()).as("nothing is sealed").isEqualTo(stolen);
        }
    }

    @Test
    void everyTitleThatIsListedBeforeTheRetirementIsSignedAgain() throws Exception {
        try (Resources running = new Resources()) {
            TestCluster cluster = running.add(new TestCluster(temp.resolve("servers")));
            ClusterDir dir = cluster.dir();
            operator = dir.path();
            Server origin = dir.spec().origins().getFirst();
            List<Track> tracks = List.of(new Track(8, 1_000, 1_000, 1, Track.NONE));
            cluster.control().load(List.of(new Title(0, "film", tracks, false, 0, 0)));
            Set<Integer> read = ConcurrentHashMap.newKeySet();
            AdminServer admin = running.add(AdminServer.start(dir, origin));
            running.add(DirectorySync.start(dir, origin, dir.dataDir(origin), admin));
            // For as long as the old key is accepted, a publisher lists another title during each pass.
            admin.route("GET", "/origin/manifests", Access.SERVER, 0, request -> {
                int title = (int) request.number("title");
                if (read.add(title)
                        && cluster.control()
                                        .listing()
                                        .settings()
                                        .rotations()
                                        .getLast()
                                        .step()
                                != Rotation.Step.RETIRE) {
                    cluster.control().load(List.of(new Title(title + 1, "after " + title, tracks, false, 0, 0)));
                }
                return AdminReply.bytes(new byte[0]);
            });
            admin.ready();
            run("rotate-keys", "--manifest-key", "--force").output();
            run("rotate-keys", "--manifest-key", "--retire", "--force").output();

            assertThat(cluster.control().listing().titles())
                    .hasSizeGreaterThan(1)
                    .extracting(Title::id)
                    .isSubsetOf(read);
        }
    }

    @Test
    void aManifestKeyIsNotUsedUntilHomesHaveHadTheirPolls() throws Exception {
        try (Resources running = new Resources()) {
            TestCluster cluster = running.add(new TestCluster(temp.resolve("servers")));
            operator = cluster.dir().path();
            Server busy = cluster.dir().spec().regions().getFirst().schedulers().getFirst();
            for (Server server : cluster.dir().spec().servers()) {
                if (server.role() != Role.CONTROL && !server.equals(busy)) {
                    running.add(cluster.follow(server));
                }
            }
            AdminServer admin = running.add(AdminServer.start(cluster.dir(), busy));
            admin.metrics().gauge("directory_version", "Control's.", () -> (double)
                    assertDoesNotThrow(() -> cluster.control().listing().version()));
            admin.metrics().gauge(DirectorySupply.POLL_ROUND, "As in a large fleet.", () -> 5);
            admin.ready();

            long beganMs = System.currentTimeMillis();
            Program outcome = run("rotate-keys", "--manifest-key");

            assertThat(outcome.output()).contains("Give publishers");
            assertThat(outcome.err()).contains("waiting 5 s for homes");
            assertThat(cluster.control().listing().version()).isGreaterThan(beganMs + 5_000);
        }
    }

    private Program run(String... args) {
        return Program.hearthcast(Stream.concat(Stream.of(args), Stream.of("--cluster", operator.toString()))
                .toArray(String[]::new));
    }

    /** All but the servers' data. */
    private static Path copy(Path from, Path to) throws IOException {
        Files.createDirectories(to);
        for (String name : from.toFile().list((_, entry) -> !entry.equals("data"))) {
            if (Files.isDirectory(from.resolve(name))) {
                copy(from.resolve(name), to.resolve(name));
            } else {
                DurableFiles.write(to.resolve(name), Files.readAllBytes(from.resolve(name)));
            }
        }
        return to;
    }
}
