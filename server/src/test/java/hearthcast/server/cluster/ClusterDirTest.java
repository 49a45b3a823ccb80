package hearthcast.server.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hearthcast.BadInput;
import hearthcast.client.cluster.ClusterDir;
import hearthcast.client.cluster.ClusterFile;
import hearthcast.client.cluster.ClusterSpec;
import hearthcast.client.cluster.Ed25519;
import hearthcast.client.cluster.JoinFile;
import hearthcast.client.cluster.KeyFolder;
import hearthcast.client.cluster.Server;
import hearthcast.common.io.Json;
import hearthcast.server.bootstrap.NewCluster;
import hearthcast.server.bootstrap.Replicas;
import hearthcast.server.control.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClusterDirTest {
    private final ClusterSpec spec = TestCluster.builder().build();

    @TempDir
    Path temp;

    @Test
    void hostsThatShareASeedMakeTheSameKeys() {
        ClusterDir a = NewCluster.init(temp.resolve("a"), spec, 7);
        ClusterDir b = NewCluster.init(temp.resolve("b"), spec, 7);
        byte[] message = "directory".getBytes(UTF_8);

        assertThat(a.initialKeyring().credentials(5))
                .isEqualTo(b.initialKeyring().credentials(5));
        assertThat(a.adminToken()).isEqualTo(b.adminToken());
        assertThat(b.trust().now().isDirectorySignature(message, Ed25519.sign(a.directorySigningKey(), message)))
                .isTrue();
    }

    @Test
    void aLongCommandRewritesTheJoinFileWithTheTokenThatItHasNow() throws IOException {
        ClusterDir early = NewCluster.init(temp.resolve("a"), spec);
        early.join().with(spec, "replaced").write(early.joinFile());

        assertThat(early.joinNow().enrolmentToken()).isEqualTo("replaced");
    }

    @Test
    void withoutASeedEveryClusterHasItsOwn() {
        ClusterDir a = NewCluster.init(temp.resolve("a"), spec);
        ClusterDir b = NewCluster.init(temp.resolve("b"), spec);

        assertThat(a.initialMasterKey()).isNotEqualTo(b.initialMasterKey());
        assertThat(a.adminToken())
                .isNotEqualTo(b.adminToken())
                .isNotEqualTo(a.join().enrolmentToken());
    }

    @Test
    void aJoinFileWithAnyByteChangedIsRefusedOrMeansTheSame() throws IOException {
        Path file = NewCluster.init(temp, spec).joinFile();
        byte[] whole = Files.readAllBytes(file);
        String meant = Json.MAPPER.writeValueAsString(JoinFile.read(file));

        for (int at = 0; at < whole.length; at++) {
            byte[] damaged = whole.clone();
            damaged[at] ^= 1;
            try {
                assertThat(Json.MAPPER.writeValueAsString(JoinFile.read(Files.write(file, damaged))))
                        .isEqualTo(meant);
            } catch (BadInput refused) {
                assertThat(refused).hasMessageContaining("damaged");
            }
        }
    }

    @Test
    void aJoinFileOpensWithoutAChecksumOrLaidOutAnew() throws IOException {
        Path file = NewCluster.init(temp, spec).joinFile();
        String released = Json.MAPPER.writeValueAsString(JoinFile.read(file));
        String sorted = Json.MAPPER.writeValueAsString(Json.MAPPER.readValue(file, Map.class));

        for (String text : List.of(released, sorted)) {
            assertThat(Json.MAPPER.writeValueAsString(JoinFile.read(Files.writeString(file, text))))
                    .isEqualTo(released);
        }
    }

    @Test
    void secretsAreTheOwnersAloneAndStayOutOfTheJoinFile() throws IOException {
        ClusterDir cluster = NewCluster.init(temp, spec);
        String join = Files.readString(cluster.joinFile());

        try (Stream<Path> listed = Files.list(temp.resolve("keys"))) {
            List<Path> keys = listed.toList();
            assertThat(keys).isNotEmpty();
            for (Path key : keys) {
                assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(key)))
                        .isEqualTo("rw-------");
                assertThat(join).doesNotContain(Files.readString(key).strip());
            }
        }
    }

    @Test
    void initNeverReplacesKeys() {
        String token = NewCluster.init(temp, spec).adminToken();

        assertThatThrownBy(() -> NewCluster.init(temp, spec)).isInstanceOf(BadInput.class);
        assertThat(ClusterDir.open(temp).adminToken()).isEqualTo(token);
    }

    @Test
    void anInitThatWasCutShortLeavesTheWayFreeForAnother() {
        assertThatThrownBy(() -> ClusterDir.create(
                        temp,
                        ClusterFile.write(spec.withCap(1_000_000)),
                        _ -> KeyFolder.randomSecret(),
                        _ -> (_, _) -> {
                            throw new IllegalStateException("cut short");
                        }))
                .hasMessage("cut short");

        assertThat(NewCluster.init(temp, spec).spec()).isEqualTo(spec);
        assertThat(temp.toFile().list()).containsExactlyInAnyOrder("cluster.toml", "data", "join.json", "keys");
    }

    @Test
    void aSecondInitIsRefusedWhileTheFirstIsAtWork() {
        ClusterDir made = ClusterDir.create(
                temp,
                ClusterFile.write(spec),
                _ -> KeyFolder.randomSecret(),
                _ -> (_, _) ->
                        assertThatThrownBy(() -> NewCluster.init(temp, spec)).hasMessageContaining("in use"));

        assertThat(made.adminHashes().match(made.adminToken())).isTrue();
    }

    /** As on NFS and FUSE, which keep a deleted file while it is open. Here a path is too long to delete. */
    @Test
    void aDraftThatCannotBeDeletedDoesNotFailInit() throws IOException {
        Path kept = Files.createDirectories(temp.resolve(".init/kept"));
        Path outer = temp.resolve("outer");
        String name = "n".repeat(250);
        for (int depth = 0; depth < 20; depth++) {
            Files.move(kept, Files.createDirectory(outer).resolve(name));
            Files.move(outer, kept);
        }
        try {
            assertThatCode(() -> NewCluster.init(temp, spec)).doesNotThrowAnyException();

            assertThat(kept).exists();
            ClusterDir made = ClusterDir.open(temp);
            assertThat(made.adminHashes().match(made.adminToken())).isTrue();
        } finally {
            while (Files.exists(kept.resolve(name))) {
                Files.move(kept.resolve(name), outer);
                Files.move(outer, kept, StandardCopyOption.REPLACE_EXISTING);
            }
        }
    }

    @Test
    void anInitThatWasCutShortInItsLastStepIsFinished() throws IOException {
        String token = NewCluster.init(temp.resolve(".init"), spec).adminToken();
        Files.move(temp.resolve(".init/keys"), temp.resolve("keys"));

        assertThat(NewCluster.init(temp, spec).adminToken()).isEqualTo(token);
        assertThat(temp.toFile().list()).containsExactlyInAnyOrder("cluster.toml", "data", "join.json", "keys");
    }

    @Test
    void theRecoverLineCanBePastedWhateverTheFolderIsCalled() throws Exception {
        ClusterDir cluster = NewCluster.init(temp.resolve("Ann's $5 cluster"), spec);
        Server me = spec.controls().getFirst();
        String line =
                Replicas.config(cluster, me, cluster.dataDir(me), List.of(), 1).recoverCommand();

        Process shell = new ProcessBuilder("sh", "-c", "printf '%s\\n' " + line).start();

        assertThat(shell.inputReader().lines())
                .contains(cluster.path().toString(), cluster.dataDir(me).toString());
    }

    @Test
    void aBadFileWritesNothing() {
        assertThatThrownBy(() -> NewCluster.init(temp.resolve("new"), "[central]\n"))
                .isInstanceOf(BadInput.class);
        assertThat(temp).isEmptyDirectory();
    }

    @Test
    void aMissingOrDamagedKeyIsNamed() throws IOException {
        ClusterDir cluster = NewCluster.init(temp, spec);
        Files.delete(temp.resolve("keys/admin.token"));
        Files.writeString(temp.resolve("keys/master.key"), "abc");

        assertThatThrownBy(cluster::adminToken)
                .isInstanceOf(BadInput.class)
                .hasMessageContaining("admin.token is missing");
        assertThatThrownBy(cluster::initialKeyring)
                .isInstanceOf(BadInput.class)
                .hasMessageContaining("master.key is damaged");
    }
}
