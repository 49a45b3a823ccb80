package hearthcast.box.playback;

import static hearthcast.server.control.TestCluster.eventually;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.client.index.Browser;
import hearthcast.client.index.Ffmpeg;
import hearthcast.client.index.TitleIndex;
import hearthcast.client.index.TitleIndex.Rung;
import hearthcast.client.index.TrackLayout;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.publisher.channel.LiveStream;
import java.io.ByteArrayOutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A live MPD with three real rungs and separate sound, in segments of a second. */
class AutoMpdTest {
    private static final String[] PAGE = {"User-Agent", "Mozilla/5.0", "Origin", Browser.ORIGIN};
    private static final int TIMESCALE = 10_240;

    @TempDir
    Path folder;

    @AutoClose
    final MemoryCluster cluster = new MemoryCluster();

    @Test
    void aPageGetsAStreamBesideEachUpperRungThatGivesWhateverCame() throws Exception {
        goOnAir("");
        String mpd = mpd(PAGE);
        cluster.isLate = key -> SegmentKey.track(key) >= TrackLayout.FIRST_MEDIA_TRACK && SegmentKey.sequence(key) == 2;

        assertThat(values(mpd, "<Representation [^>]*id")).containsExactly("0", "0-auto", "1", "1-auto", "2", "3");
        assertThat(values(mpd, "bandwidth")).startsWith("240000", "240001", "120000", "120001", "60000");
        assertThat(values(mpd, "initialization")).doesNotHaveDuplicates();
        assertThat(segment(mpd, 1, 0)).isEqualTo(files("0.mp4", "0-1.m4s"));
        assertThat(segment(mpd, 1, 1)).isEqualTo(files("2.mp4", "2-2.m4s"));
        assertThat(segment(mpd, 3, 1)).isEqualTo(files("2.mp4", "2-2.m4s"));
        assertThat(segment(mpd, 3, 2)).isEqualTo(files("1.mp4", "1-3.m4s"));
        assertThat(segment(mpd, 0, 1)).as("a rung's own URL").isEqualTo(files("0-2.m4s"));
    }

    @Test
    void aPlayerThatHasWaitedInVainGetsTheLowestRungAtOnceUntilItIsAtTheEdge() throws Exception {
        goOnAir("");
        String mpd = mpd(PAGE);
        cluster.isLate = key -> {
            new CompletableFuture<>()
                    .completeOnTimeout(key, SegmentKey.sequence(key) == 2 ? 1_100 : 0, TimeUnit.MILLISECONDS)
                    .join();
            return SegmentKey.sequence(key) == 2;
        };

        assertThat(segment(mpd, 1, 1)).endsWith(files("2-2.m4s"));
        assertThat(segment(mpd, 1, 2)).endsWith(files("2-3.m4s"));
        assertThat(segment(mpd, 1, 3)).endsWith(files("0-4.m4s"));
    }

    @Test
    void noOtherPlayerDoes() throws Exception {
        goOnAir("");
        for (String agent : List.of("libmpv", "VLC/3.0.24", "ExoPlayerLib/2.19", "Mozilla/5.0 (SMART-TV)")) {
            assertThat(mpd("User-Agent", agent)).contains("<Representation").doesNotContain("auto");
        }
    }

    @Test
    void norDoesALadderThatCannotBeMixed() throws Exception {
        goOnAir("-bf:v:0 2");
        assertThat(mpd(PAGE)).contains("<Representation").doesNotContain("auto");
    }

    @Test
    void aStreamStaysInItsPeriodThoughThePublisherKeepsNoNoteOfIt() throws Exception {
        goOnAir("");
        var last = cluster.stored.floorEntry(SegmentKey.of(0, TrackLayout.INDEX_TRACK, Integer.MAX_VALUE));
        TitleIndex fit = TitleIndex.fromBytes(last.getValue());
        cluster.stored.put(
                last.getKey(), new TitleIndex(fit.entry(), fit.playlists(), fit.files(), fit.rungs()).toBytes());
        List<String> before = values(mpd(PAGE), "<Representation [^>]*id");

        Map<String, String> playlists = new HashMap<>(fit.playlists());
        playlists.replaceAll((_, text) -> text.replace("\"60000\"", "\"61000\""));
        List<Rung> unfit = fit.rungs().stream()
                .map(rung -> new Rung(rung.track(), rung.kbps(), rung.hasLower(), false))
                .toList();
        cluster.stored.put(last.getKey() + 1, new TitleIndex(fit.entry(), playlists, fit.files(), unfit).toBytes());

        eventually("the next index is shown", () -> mpd(PAGE).contains("\"61000\""));
        assertThat(values(mpd(PAGE), "<Representation [^>]*id"))
                .isEqualTo(before)
                .contains("0-auto");
    }

    private void goOnAir(String options) throws Exception {
        Ffmpeg.run(
                folder,
                Ffmpeg.source(4) + Ffmpeg.CODECS
                        + "-map 0 -map 0 -map 0 -map 1 -b:v:0 240k -b:v:1 120k -b:v:2 60k -s:v:1 120x68 -s:v:2 80x46 "
                        + options
                        + " -f dash -seg_duration 1 -init_seg_name $RepresentationID$.mp4"
                        + " -media_seg_name $RepresentationID$-$Number$.m4s -adaptation_sets",
                "id=0,streams=v id=1,streams=a",
                "top.mpd");
        Path top = folder.resolve("top.mpd");
        String live = "type=\"dynamic\" minimumUpdatePeriod=\"PT1S\" availabilityStartTime=\"%s\""
                .formatted(Instant.now().minusSeconds(4));
        Files.writeString(
                top,
                Files.readString(top)
                        .replace("type=\"static\"", live)
                        .replaceFirst("mediaPresentationDuration=\"[^\"]*\"", ""));
        LiveStream stream = new LiveStream(top, 60_000, _ -> {});
        stream.start(cluster, "tv", 1_000_000);
        stream.poll(cluster, 1_000_000);
    }

    private String mpd(String... headers) throws Exception {
        return new String(cluster.get("tv/top.mpd", headers).body(), UTF_8);
    }

    private byte[] segment(String mpd, int representation, int nth) throws Exception {
        String uri = values(mpd, " media").get(representation).replace("&amp;", "&");
        return cluster.get("tv/" + uri.replace("$Time$", Integer.toString(nth * TIMESCALE)), PAGE)
                .body();
    }

    private static List<String> values(String mpd, String attribute) {
        Matcher found = Pattern.compile(attribute + "=\"([^\"]*)").matcher(mpd);
        return found.results().map(one -> one.group(1)).toList();
    }

    private byte[] files(String... paths) throws Exception {
        ByteArrayOutputStream all = new ByteArrayOutputStream();
        for (String path : paths) {
            all.writeBytes(Files.readAllBytes(folder.resolve(path)));
        }
        return all.toByteArray();
    }
}
