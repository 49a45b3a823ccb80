package hearthcast.box.playback;

import static hearthcast.box.playback.ScriptedEncoder.SEGMENT_MS;
import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.core.catalog.SegmentKey;
import hearthcast.server.publish.Input;
import hearthcast.server.publish.LiveStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A channel's numbers go on through its editions and the box's restarts. */
class GatewayRestartTest extends ChannelStage {
    private static final String PLAYLIST = "tv/" + HIGH + ".m3u8";

    @TempDir
    Path data;

    @BeforeEach
    void watchTenSegments() throws Exception {
        cluster.restartGateway(data);
        encoder.segment(0, HIGH, LOW);
        start(encoder, "top.m3u8", false);
        pass(SEGMENT_MS);
        for (int segment = 1; segment < 10; segment++) {
            encode(segment, HIGH, LOW);
        }
        assertThat(cluster.text(PLAYLIST)).contains("900-9.m4s");
    }

    @Test
    void afterANewEdition() throws Exception {
        startAnew();
        String before = cluster.text(PLAYLIST);
        cluster.editions.remove(0);
        cluster.restartGateway(data);

        assertThat(cluster.text(PLAYLIST)).isEqualTo(before).contains("MEDIA-SEQUENCE:10\n");
    }

    @Test
    void duringOne() throws Exception {
        cluster.restartGateway(data);
        startAnew();

        assertThat(cluster.text(PLAYLIST)).contains("MEDIA-SEQUENCE:10\n", "#EXT-X-DISCONTINUITY\n");
    }

    @Test
    @ExpectedToFail(
            value = "only the earlier edition's index says how far it went",
            withExceptions = AssertionError.class)
    void duringOneWhoseForerunnerIsGone() throws Exception {
        cluster.restartGateway(data);
        startAnew();
        cluster.editions.remove(0);
        cluster.discard(0);

        assertThat(cluster.text(PLAYLIST)).containsPattern("MEDIA-SEQUENCE:[1-9][0-9]+\n");
    }

    @Test
    void duringOneThatCarriesOnFromAForerunnerThatIsOutOfReach() throws Exception {
        cluster.restartGateway(data);
        running.clear();
        start(encoder, "top.m3u8", false);
        pass(SEGMENT_MS);
        encode(10, HIGH, LOW);
        cluster.refuses = key -> SegmentKey.title(key) == 0;

        assertThat(cluster.text(PLAYLIST)).contains("900-9.m4s", "900-10.m4s").doesNotContain("#EXT-X-DISCONTINUITY\n");
    }

    @Test
    void anMpdsTimelineGoesOnThroughAnEditionThatBeganMeanwhile() throws Exception {
        publishMpd("a", "00:00");
        assertThat(cluster.text("dash/m.mpd")).contains("<Period id=\"0\"");
        cluster.restartGateway(data);
        publishMpd("b", "01:00");

        assertThat(cluster.text("dash/m.mpd"))
                .contains("availabilityStartTime=\"1970-01-01T00:00:00Z\"", "<Period id=\"1\" start=\"PT60S\"");
    }

    @Test
    void anMpdWaitsForAnEarlierEditionThatCannotBeHadOnlyOnce() throws Exception {
        int earlier = publishMpd("a", "00:00");
        cluster.text("dash/m.mpd");
        cluster.restartGateway(data);
        publishMpd("b", "01:00");
        cluster.refuses = key -> SegmentKey.title(key) == earlier;
        assertThat(cluster.text("dash/m.mpd")).contains("1970-01-01T00:01:00Z");

        cluster.refuses = _ -> false;
        cluster.asked.clear();
        assertThat(cluster.text("dash/m.mpd")).contains("1970-01-01T00:01:00Z");
        assertThat(cluster.asked).noneMatch(key -> SegmentKey.title(key) == earlier);
    }

    @Test
    void anMpdDoesNotWaitForTheEditionThatOnlyPlaylistsWereShownOf() throws Exception {
        cluster.restartGateway(data);
        running.clear();
        start(encoder, "top.m3u8 top.mpd", false);
        pass(SEGMENT_MS);
        cluster.asked.clear();

        assertThat(cluster.text("tv/top.mpd")).contains("<Period");
        assertThat(cluster.asked).noneMatch(key -> SegmentKey.title(key) == 0);
    }

    @Test
    void aDamagedFileCostsOnlyTheNumbers() throws Exception {
        cluster.restartGateway(null);
        Files.write(data.resolve("numbering"), new byte[40]);
        cluster.restartGateway(data);

        assertThat(cluster.text(PLAYLIST)).contains("900-9.m4s");
    }

    private int publishMpd(String name, String start) throws IOException {
        Path files = Files.createDirectories(folder.resolve("dash-" + name));
        Files.writeString(files.resolve("0.m4s"), "\0" + name);
        Path mpd = Files.writeString(files.resolve("m.mpd"), """
                <MPD type="dynamic" availabilityStartTime="1970-01-01T00:%sZ"><Period start="PT0S">
                <AdaptationSet mimeType="video/mp4"><Representation id="v"><SegmentTemplate media="$Time$.m4s">
                <SegmentTimeline><S t="0" d="2"/></SegmentTimeline></SegmentTemplate></Representation></AdaptationSet>
                </Period></MPD>""".formatted(start));
        return new LiveStream(Input.of(mpd), 0, _ -> {})
                .start(cluster, "dash", 0)
                .id();
    }

    private void startAnew() throws IOException {
        running.clear();
        encoder = new ScriptedEncoder(folder.resolve("b"), "b");
        encoder.ladder(HIGH, LOW);
        encoder.segment(0, HIGH, LOW);
        start(encoder, "top.m3u8", false);
        pass(SEGMENT_MS);
    }
}
