package hearthcast.box.playback;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.client.hls.Browser;
import hearthcast.client.hls.Browser.State;
import hearthcast.client.hls.Ffmpeg;
import hearthcast.server.publish.LiveStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BrowserTest {
    @TempDir
    Path folder;

    @TempDir
    Path scratch;

    @AutoClose
    final MemoryCluster cluster = new MemoryCluster();

    @Test
    void stepsDownInAShortageAndBackUpWithoutStallingThenSeeks() throws Exception {
        Ffmpeg.run(
                folder,
                Ffmpeg.source(120) + Ffmpeg.CODECS
                        + "-map 0 -map 0 -map 0 -map 1 -b:v:0 240k -b:v:1 120k -b:v:2 60k -f hls -hls_time 1"
                        + " -hls_playlist_type vod -hls_segment_type fmp4 -master_pl_name master.m3u8 -var_stream_map",
                "v:0,agroup:a v:1,agroup:a v:2,agroup:a a:0,agroup:a",
                "v%v/index.m3u8");
        Path master = folder.resolve("master.m3u8");
        cluster.publish(master, "show");

        // A short buffer, so that it cannot simply outlast the shortage.
        String config = "{\"maxBufferLength\":5,\"maxMaxBufferLength\":5}";
        try (Browser browser = new Browser(scratch, cluster.url("show/master.m3u8?token=t"), config)) {
            browser.await("the top rung", state -> state.rung() == 2 && state.frames() > 0);
            cluster.rungsDown = 2;
            browser.await("the lowest rung", state -> state.rung() == 0);
            cluster.rungsDown = 0;
            State recovered = browser.await("the top rung again", state -> state.rung() == 2);
            assertThat(recovered.stalls()).as("%s", recovered).isZero();
            assertThat(recovered.sources()).contains("peer");

            browser.seek(119);
            assertThat(browser.await("the end", State::ended).frames()).isGreaterThan(recovered.frames());
        }
    }

    @Test
    void playsLiveAcrossAnEncoderRestart() throws Exception {
        Process encoder = encode("testsrc2");
        try (var publisher = Executors.newSingleThreadExecutor()) {
            while (!Files.exists(folder.resolve("3.m4s"))) {
                assertThat(encoder.waitFor(50, TimeUnit.MILLISECONDS))
                        .as("the encoder has ended")
                        .isFalse();
            }
            LiveStream stream = new LiveStream(folder.resolve("live.m3u8"), 5000, _ -> {});
            stream.start(cluster, "tv", System.currentTimeMillis());
            var following = publisher.submit(() -> {
                while (stream.poll(cluster, System.currentTimeMillis())) {
                    Thread.sleep(50);
                }
                return null;
            });
            try (Browser browser = new Browser(scratch, cluster.url("tv/live.m3u8"), "{}")) {
                browser.await("the first run", state -> state.frames() > 10);
                encoder.destroyForcibly().waitFor();
                encoder = encode("smptebars");
                State spliced = browser.await("the second run", state -> state.timeline() == 1);
                browser.await(
                        "more of it",
                        state -> state.timeS() > spliced.timeS() + 2 && state.frames() > spliced.frames());
                assertThat(following).isNotDone();
            } finally {
                following.cancel(true);
            }
        } finally {
            encoder.destroyForcibly().waitFor();
        }
    }

    private Process encode(String picture) throws Exception {
        return Ffmpeg.start(
                folder,
                "-re -f lavfi -i " + picture + "=s=160x90:r=10:d=300" + Ffmpeg.CODECS
                        + "-tune zerolatency -f hls -hls_time 1 -hls_list_size 6"
                        + " -hls_flags delete_segments -hls_segment_type fmp4 -hls_segment_filename %d.m4s live.m3u8");
    }
}
