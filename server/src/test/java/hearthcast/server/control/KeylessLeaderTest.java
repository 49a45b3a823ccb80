package hearthcast.server.control;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.client.cluster.ClusterDir;
import hearthcast.client.cluster.KeyFolder;
import hearthcast.client.cluster.KeyKind;
import hearthcast.client.cluster.Rotation;
import hearthcast.client.cluster.Server;
import hearthcast.client.cluster.Trust;
import hearthcast.common.process.Resources;
import hearthcast.server.bootstrap.NewCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.PrivateKey;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class KeylessLeaderTest {
    @TempDir
    Path temp;

    @Test
    void aLeaderThatLacksTheDirectoryKeyLetsAnotherLead() throws Exception {
        ClusterDir operator =
                NewCluster.init(temp.resolve("operator"), TestCluster.builder().build());
        try (Resources running = new Resources()) {
            for (Server replica : operator.spec().controls()) {
                running.add(ControlServer.start(
                        ClusterDir.open(copy(operator, replica)), replica.index(), operator.dataDir(replica)));
            }
            ControlClient control = running.add(new ControlClient(operator, Duration.ofSeconds(60)));
            control.listing();
            TestCluster.eventually("a leader", () -> control.leader().isPresent());
            int leftBehind = control.leader().orElse(0);
            KeyFolder keys = operator.keys();
            byte[] added = keys.make(operator.clusterId(), KeyKind.DIRECTORY, 1, _ -> KeyFolder.randomSecret());
            for (Server replica : operator.spec().controls()) {
                if (replica.index() != leftBehind) {
                    copy(operator, replica);
                }
            }

            Trust trust = operator.trust().now();
            PrivateKey manifestKey = operator.manifestSigningKey();
            for (Rotation.Step step : List.of(Rotation.Step.ADD, Rotation.Step.USE, Rotation.Step.RETIRE)) {
                trust = trust.then(
                        KeyKind.DIRECTORY,
                        step,
                        step == Rotation.Step.ADD ? added : new byte[0],
                        keys.signingKey(KeyKind.DIRECTORY, trust.inUse(KeyKind.DIRECTORY)),
                        manifestKey);
            }
            long version = control.rotate(trust);

            assertThat(control.listing().version()).isGreaterThanOrEqualTo(version);
        }
    }

    /** Gives the replica's own folder the files that it lacks. */
    private Path copy(ClusterDir operator, Server replica) throws IOException {
        Path own = temp.resolve(replica.name());
        Files.createDirectories(own.resolve("keys"));
        try (Stream<Path> keys = Files.list(operator.path().resolve("keys"))) {
            for (Path file : Stream.concat(keys, Stream.of(operator.specFile(), operator.joinFile()))
                    .toList()) {
                Path to = own.resolve(operator.path().relativize(file));
                if (!Files.exists(to)) {
                    Files.copy(file, to, StandardCopyOption.COPY_ATTRIBUTES);
                }
            }
        }
        return own;
    }
}
