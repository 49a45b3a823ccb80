package hearthcast.app.cli;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.client.cluster.ClusterDir;
import hearthcast.client.cluster.Role;
import hearthcast.client.cluster.Server;
import hearthcast.common.process.Resources;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Title;
import hearthcast.core.catalog.Track;
import hearthcast.origin.host.OriginProcess;
import hearthcast.publisher.upload.OriginClient;
import hearthcast.server.control.TestCluster;
import hearthcast.transport.media.Signer;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(240)
@Tag("real-time")
class RetireUnderLiveTest {
    private static final int SEGMENT_MS = 2000;

    @Test
    void aManifestKeyIsNotRetiredWhileALivePublisherSignsWithIt(@TempDir Path temp) throws Exception {
        try (Resources running = new Resources()) {
            TestCluster cluster = running.add(new TestCluster(temp));
            ClusterDir dir = cluster.dir();
            Server origin = dir.spec().origins().getFirst();
            running.add(OriginProcess.start(dir, origin, dir.dataDir(origin), OriginProcess.Hooks.NONE));
            for (Server other : dir.spec().servers()) {
                if (other.role() == Role.LEDGER || other.role() == Role.SCHEDULER) {
                    running.add(cluster.follow(other));
                }
            }
            Signer old = Signer.of(dir.manifestSigningKey());
            OriginClient origins = running.add(OriginClient.open(dir));
            Track track = new Track(8, 1_000, SEGMENT_MS, 0, Track.NONE);
            cluster.control().load(List.of(new Title(0, "tv", List.of(track), true, 0, 0)));
            Program.hearthcast(
                            "rotate-keys",
                            "--manifest-key",
                            "--cluster",
                            dir.path().toString())
                    .output();
            origins.put(List.of(old.sign(SegmentKey.of(0, 0, 0), new byte[1_000])));

            CompletableFuture<Program> retire = CompletableFuture.supplyAsync(
                    () -> Program.hearthcast(
                            "rotate-keys",
                            "--manifest-key",
                            "--retire",
                            "--cluster",
                            dir.path().toString()),
                    Thread::startVirtualThread);
            for (int sequence = 1; !retire.isDone(); sequence++) {
                Thread.sleep(SEGMENT_MS);
                origins.put(List.of(old.sign(SegmentKey.of(0, 0, sequence), new byte[1_000])));
            }

            assertThat(retire.get().status()).isOne();
            assertThat(retire.get().err()).contains("an earlier key is still signing tv");
        }
    }
}
