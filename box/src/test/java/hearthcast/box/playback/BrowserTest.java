package hearthcast.box.playback;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.client.index.Browser;
import hearthcast.client.index.Browser.State;
import hearthcast.client.index.Ffmpeg;
import hearthcast.client.index.TitleIndex;
import hearthcast.client.index.TitleIndex.Rung;
import hearthcast.client.index.TrackLayout;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Title;
import hearthcast.publisher.channel.LiveStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BrowserTest {
    /** So that the player cannot simply outlast a shortage. */
    private static final String SHORT_BUFFER = "{\"maxBufferLength\":5,\"maxMaxBufferLength\":5}";

    @TempDir
    Path folder;

    @TempDir
    Path scratch;

    @AutoClose
    final MemoryCluster cluster = new MemoryCluster();

    @Test
    @Tag("real-time")
    void stepsDownInAShortageAndBackUpWithoutStallingThenSeeks() throws Exception {
        removeAutomaticStream(publishLadder(""));

        try (Browser browser = new Browser(scratch, cluster.url("show/master.m3u8?token=t"), SHORT_BUFFER)) {
            playsThroughAShortageThenSeeks(
                    browser,
                    isShort -> cluster.rungsDown = isShort ? 2 : 0,
                    state -> state.rung() == 2,
                    state -> state.rung() == 0);
        }
    }

    @Test
    @Tag("real-time")
    void doesSoOnAnAutomaticStreamToo() throws Exception {
        publishLadder("-s:v:1 128x72 -s:v:2 96x54");

        try (Browser browser = new Browser(scratch, cluster.url("show/master.m3u8?token=t"), SHORT_BUFFER)) {
            // To hls.js the top stream is the last of five rungs, whatever it carries.
            playsThroughAShortageThenSeeks(
                    browser,
                    isShort -> cluster.isLate = _ -> isShort,
                    state -> state.rung() == 4 && state.height() == 90,
                    state -> state.rung() == 4 && state.height() == 54);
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

    private void playsThroughAShortageThenSeeks(
            Browser browser, Consumer<Boolean> shortage, Predicate<State> isTop, Predicate<State> isLowest)
            throws InterruptedException {
        browser.await("the top rung", isTop.and(state -> state.frames() > 0));
        shortage.accept(true);
        browser.await("the lowest rung", isLowest);
        shortage.accept(false);
        State recovered = browser.await("the top rung again", isTop);
        assertThat(recovered.stalls()).as("%s", recovered).isZero();
        assertThat(recovered.sources()).contains("peer");

        browser.seek(119);
        assertThat(browser.await("the end", State::ended).frames()).isGreaterThan(recovered.frames());
    }

    private Title publishLadder(String options) throws Exception {
        Ffmpeg.run(
                folder,
                Ffmpeg.source(120) + Ffmpeg.CODECS + options
                        + " -map 0 -map 0 -map 0 -map 1 -b:v:0 240k -b:v:1 120k -b:v:2 60k -f hls -hls_time 1"
                        + " -hls_playlist_type vod -hls_segment_type fmp4 -master_pl_name master.m3u8 -var_stream_map",
                "v:0,agroup:a v:1,agroup:a v:2,agroup:a a:0,agroup:a",
                "v%v/index.m3u8");
        return cluster.publish(folder.resolve("master.m3u8"), "show");
    }

    /** Leaves the index as 0.4.0 wrote it, with no word that the rungs can be mixed. */
    private void removeAutomaticStream(Title title) throws IOException {
        long key = SegmentKey.of(title.id(), TrackLayout.INDEX_TRACK, 0);
        TitleIndex index = TitleIndex.fromBytes(cluster.stored.get(key));
        List<Rung> rungs = index.rungs().stream()
                .map(rung -> new Rung(rung.track(), rung.kbps(), rung.hasLower()))
                .toList();
        cluster.stored.put(
                key,
                new TitleIndex(index.entry(), index.playlists(), index.files(), rungs, true, 0, index.orders())
                        .toBytes());
    }

    private Process encode(String picture) throws Exception {
        return Ffmpeg.start(
                folder,
                "-re -f lavfi -i " + picture + "=s=160x90:r=10:d=300" + Ffmpeg.CODECS
                        + "-tune zerolatency -f hls -hls_time 1 -hls_list_size 6"
                        + " -hls_flags delete_segments -hls_segment_type fmp4 -hls_segment_filename %d.m4s live.m3u8");
    }
}
