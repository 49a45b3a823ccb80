package hearthcast.app.cli;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.client.cluster.ClusterDir;
import hearthcast.client.cluster.KeyKind;
import hearthcast.client.cluster.Role;
import hearthcast.client.cluster.Rotation;
import hearthcast.client.cluster.Server;
import hearthcast.client.enrolment.Enrolment;
import hearthcast.common.process.Resources;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Title;
import hearthcast.core.catalog.Track;
import hearthcast.origin.host.OriginProcess;
import hearthcast.publisher.upload.OriginClient;
import hearthcast.server.control.TestCluster;
import hearthcast.transport.media.Signer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Changes of keys that meet a lost file, a rotten segment or a revoked box. */
@Timeout(240)
class KeyTroubleTest {
    private static final long SEGMENT = SegmentKey.of(0, 0, 0);

    @TempDir
    Path temp;

    private Path operator;

    @Test
    void aReplacementWhoseFileIsLostCanBeBegunAgain() throws Exception {
        try (Resources running = new Resources()) {
            TestCluster cluster = running.add(new TestCluster(temp.resolve("servers")));
            ClusterDir dir = cluster.dir();
            operator = dir.path();
            cluster.followAll(running);
            cluster.control()
                    .rotate(dir.trust()
                            .now()
                            .then(
                                    KeyKind.MANIFEST,
                                    Rotation.Step.ADD,
                                    new Signer(Signer.newSeed()).publicKey(),
                                    dir.directorySigningKey(),
                                    dir.manifestSigningKey()));

            assertThat(run("rotate-keys", "--manifest-key").err()).contains("manifest.1.key is missing");
            assertThat(run("rotate-keys", "--manifest-key", "--force").output()).contains("manifest.2.key");
        }
    }

    @Test
    void aSegmentThatHasRottedEverywhereDoesNotHoldUpARetirement() throws Exception {
        try (Resources running = new Resources()) {
            TestCluster cluster = running.add(new TestCluster(temp.resolve("servers")));
            ClusterDir dir = cluster.dir();
            operator = dir.path();
            Server origin = dir.spec().origins().getFirst();
            for (Server server : dir.spec().servers()) {
                if (server.role() == Role.LEDGER || server.role() == Role.SCHEDULER) {
                    running.add(cluster.follow(server));
                }
            }
            running.add(OriginProcess.start(dir, origin, dir.dataDir(origin), OriginProcess.Hooks.NONE));
            running.add(OriginClient.open(dir))
                    .put(List.of(Signer.of(dir.manifestSigningKey()).sign(SEGMENT, new byte[1_000])));
            cluster.control()
                    .load(List.of(
                            new Title(0, "film", List.of(new Track(8, 1_000, 1_000, 1, Track.NONE)), false, 0, 0)));
            Path file = dir.dataDir(origin).resolve("segments").resolve(SegmentKey.format(SEGMENT));
            byte[] bytes = Files.readAllBytes(file);
            bytes[bytes.length - 1] ^= 1;
            Files.write(file, bytes);
            run("rotate-keys", "--manifest-key").output();

            assertThat(run("rotate-keys", "--manifest-key", "--retire").output())
                    .contains("Only ");
        }
    }

    @Test
    void lettingABoxInAgainAfterARetirementSaysThatItMayHaveNoKey() throws Exception {
        try (TestCluster cluster = new TestCluster(temp.resolve("servers"))) {
            operator = cluster.dir().path();
            long box = Enrolment.credentials(cluster.dir().join(), null, temp.resolve("box"))
                    .id();
            cluster.control().revoke(box);
            cluster.control().prepareEpoch();
            cluster.control().useEpoch(1, 0);
            cluster.control().retireEpochs(false);

            assertThat(run("revoke", "--undo", "--box", Long.toString(box)).output())
                    .contains("enrol again");
        }
    }

    private Program run(String... args) {
        return Program.hearthcast(Stream.concat(Stream.of(args), Stream.of("--cluster", operator.toString()))
                .toArray(String[]::new));
    }
}
