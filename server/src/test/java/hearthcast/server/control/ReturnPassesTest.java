package hearthcast.server.control;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.client.cluster.ClusterDir;
import hearthcast.client.cluster.KeyFolder;
import hearthcast.client.cluster.KeyKind;
import hearthcast.client.cluster.Rotation;
import hearthcast.client.cluster.Trust;
import hearthcast.client.directory.AdmissionKeys;
import hearthcast.client.enrolment.Papers;
import hearthcast.protocol.auth.Key;
import hearthcast.server.bootstrap.NewCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReturnPassesTest {
    private static final long HOME = 1L << 32;

    private ClusterDir cluster;
    private AdmissionKeys keys = new AdmissionKeys(Map.of(0, new Key(1, 0)), 0, 0, Set.of(), "", List.of());
    private String pass;

    @BeforeEach
    void enrol(@TempDir Path temp) throws IOException {
        cluster = NewCluster.init(temp.resolve("cluster"), TestCluster.builder().build());
        pass = new ReturnPasses(cluster).issue(HOME);
    }

    @Test
    void aPassOutlastsAnyNumberOfOrdinaryRotations() throws IOException {
        for (int number = 1; number <= 3; number++) {
            replaceDirectoryKey(number);
            replaceMasterKey();
            assertThat(accepts(HOME, 0, pass)).isTrue();
            assertThat(accepts(HOME + 1, 0, pass.replace(HOME + "-", (HOME + 1) + "-")))
                    .isFalse();
        }
    }

    @Test
    void aRetiredDirectoryKeyVouchesForNoLaterEpochAndForNoneAfterATheft() throws IOException {
        replaceDirectoryKey(1);
        replaceMasterKey();
        replaceMasterKey();
        assertThat(accepts(HOME, 1, pass)).isFalse();

        keys = Retirement.afterTheft(keys);
        assertThat(accepts(HOME, 0, pass)).isFalse();
        keys = keys.withMasters(Map.of(0, new Key(2, 2)));
        assertThat(accepts(HOME, 0, pass)).isFalse();
    }

    private boolean accepts(long home, int epoch, String shown) throws IOException {
        return new ReturnPasses(cluster).accepts(new Papers(home, epoch, new Key(0, 0), shown), keys);
    }

    private void replaceMasterKey() {
        Map<Integer, Key> masters = new HashMap<>(keys.masters());
        masters.put(keys.nextEpoch(), new Key(1, keys.nextEpoch()));
        keys = Retirement.routine(new AdmissionKeys(masters, keys.nextEpoch(), 0, Set.of(), "", keys.retired()), 0);
    }

    private void replaceDirectoryKey(int number) throws IOException {
        take(
                Rotation.Step.ADD,
                cluster.keys().make(cluster.clusterId(), KeyKind.DIRECTORY, number, _ -> KeyFolder.randomSecret()));
        take(Rotation.Step.USE, new byte[0]);
        take(Rotation.Step.RETIRE, SealedPassKeys.seal(cluster, keys));
    }

    private void take(Rotation.Step step, byte[] content) throws IOException {
        Trust next = cluster.trust()
                .now()
                .then(KeyKind.DIRECTORY, step, content, cluster.directorySigningKey(), cluster.manifestSigningKey());
        cluster.trust().learn(next.rotations());
        cluster.keys().tidy(next);
    }
}
