package hearthcast.app.cli;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.client.cluster.ClusterDir;
import hearthcast.client.cluster.Server;
import hearthcast.common.io.DurableFiles;
import hearthcast.common.process.Resources;
import hearthcast.origin.host.OriginProcess;
import hearthcast.server.control.TestCluster;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(240)
class LiveExitTest {
    private static final int PACKET_BYTES = 188;

    @Test
    void aChannelThatEndsWhileControlIsDownExitsWithZero(@TempDir Path temp) throws Exception {
        try (Resources running = new Resources()) {
            TestCluster cluster = running.add(new TestCluster(temp.resolve("servers")));
            ClusterDir dir = cluster.dir();
            Server origin = dir.spec().origins().getFirst();
            running.add(OriginProcess.start(dir, origin, dir.dataDir(origin), OriginProcess.Hooks.NONE));
            Files.writeString(temp.resolve("0.ts"), ("G\1\0\20" + "\0".repeat(PACKET_BYTES - 4)).repeat(10));
            Path playlist =
                    Files.writeString(temp.resolve("tv.m3u8"), "#EXTM3U\n#EXT-X-TARGETDURATION:2\n#EXTINF:2,\n0.ts\n");
            CompletableFuture<Void> playing = new CompletableFuture<>();
            StringWriter out = new StringWriter() {
                @Override
                public void flush() {
                    playing.complete(null);
                }
            };
            StringWriter err = new StringWriter();
            CompletableFuture<Integer> status = CompletableFuture.supplyAsync(
                    () -> Main.commandLine()
                            .setOut(new PrintWriter(out, true))
                            .setErr(new PrintWriter(err))
                            .execute(
                                    "publish",
                                    playlist.toString(),
                                    "--title=tv",
                                    "--live",
                                    "--end-after-s=1",
                                    "--cluster=" + dir.path()),
                    Thread::startVirtualThread);
            CompletableFuture.anyOf(playing, status).get();

            cluster.stopControl();
            DurableFiles.append(playlist, "#EXT-X-ENDLIST\n".getBytes(StandardCharsets.UTF_8));

            assertThat(status.get()).as(err::toString).isZero();
            assertThat(err.toString()).contains("The stream has ended");
        }
    }
}
