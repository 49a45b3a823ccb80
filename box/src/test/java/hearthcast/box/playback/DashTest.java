package hearthcast.box.playback;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hearthcast.BadInput;
import hearthcast.client.index.Browser;
import hearthcast.client.index.Browser.State;
import hearthcast.client.index.Ffmpeg;
import hearthcast.client.index.TrackLayout;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Title;
import hearthcast.core.catalog.Track;
import hearthcast.publisher.channel.LiveChannel;
import hearthcast.publisher.ondemand.Edition;
import hearthcast.publisher.read.Input;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** On-demand DASH, from real packagers to real players. */
class DashTest {
    private static final String LADDER =
            Ffmpeg.source(3) + Ffmpeg.CODECS + "-map 0 -map 0 -map 1 -b:v:0 200k -b:v:1 60k -f dash -seg_duration 1 ";
    private static final String SETS = "id=0,streams=v id=1,streams=a";
    private static final String PERIODS = """
            <MPD xmlns="urn:mpeg:dash:schema:mpd:2011" mediaPresentationDuration="P0Y0M0DT0H0M7S">
              <BaseURL>media/</BaseURL>
              <Period duration="PT4S">
                <SegmentTemplate timescale="10" media="$RepresentationID$-$Time%03d$.m4s"/>
                <AdaptationSet mimeType="video/mp4">
                  <SegmentTemplate><SegmentTimeline><S t="0" d="20" r="-1"/></SegmentTimeline></SegmentTemplate>
                  <Representation id="v" bandwidth="9000"/>
                </AdaptationSet>
              </Period>
              <Period>
                <AdaptationSet mimeType="video/mp4">
                  <Representation id="v" bandwidth="9000">
                    <BaseURL>ad/</BaseURL>
                    <SegmentList duration="3"><Initialization sourceURL="../init.mp4"/><SegmentURL media="one.m4s" mediaRange="2-3"/></SegmentList>
                  </Representation>
                </AdaptationSet>
              </Period>
            </MPD>
            """;

    @TempDir
    Path folder;

    @TempDir
    Path scratch;

    @AutoClose
    final MemoryCluster cluster = new MemoryCluster();

    @Test
    void dashJsIsToldThatTheTitlesFolderIsNoInitialization() throws Exception {
        Ffmpeg.run(folder, LADDER + "manifest.mpd");
        cluster.publish(folder.resolve("manifest.mpd"), "show");

        assertThat(cluster.get("show/", "User-Agent", "Mozilla/5.0", "Range", "bytes=0-1500")
                        .statusCode())
                .isEqualTo(404);
        assertThat(cluster.get("show/", "User-Agent", "Mozilla/5.0").statusCode())
                .isEqualTo(302);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "-use_timeline 1",
                "-use_timeline 0",
                "-media_seg_name $RepresentationID$-$Bandwidth$-$Number$.m4s",
                "-use_template 0",
                "-single_file 1"
            })
    void ffmpegsLadderPlaysTheSameThroughTheGateway(String options) throws Exception {
        Ffmpeg.run(folder, LADDER + options, "-adaptation_sets", SETS, "show.mpd");
        Title title = playsTheSame("show.mpd");

        assertThat(title.tracks()).extracting(Track::lower).containsExactly(-1, -1, 3, -1, -1);
        assertThat(title.tracks().get(TrackLayout.FIRST_MEDIA_TRACK).segments()).isEqualTo(3);
        assertThat(cluster.get("show/show.mpd").headers().firstValue("Content-Type"))
                .hasValue("application/dash+xml");
    }

    @Test
    void segmentsThatHlsAndDashShareAreStoredOnceAndAreOneSegmentToACache() throws Exception {
        Ffmpeg.run(folder, LADDER + "-hls_playlist 1", "-adaptation_sets", SETS, "show.mpd");
        Files.writeString(folder.resolve("unreleased.ts"), "x");
        Files.writeString(folder.resolve("unreleased.m3u8"), "#EXTM3U\n#EXTINF:1,\nunreleased.ts\n");
        assertThat(new Edition(folder.resolve("show.mpd")).entries()).containsExactly("show.mpd", "master.m3u8");
        assertThat(new Edition(folder.resolve("master.m3u8")).entries()).containsExactly("master.m3u8", "show.mpd");

        playsTheSame("show.mpd");
        assertThat(Ffmpeg.frames(scratch, cluster.url("show/master.m3u8")))
                .isEqualTo(Ffmpeg.frames(scratch, folder.resolve("master.m3u8").toString()));
        try (var files = Files.list(folder)) {
            assertThat(cluster.stored)
                    .hasSize(1
                            + (int) files.filter(file -> file.toString().endsWith(".m4s"))
                                    .count());
        }
        assertThat(cluster.get("show/unreleased.m3u8").statusCode()).isEqualTo(404);
    }

    @Test
    void ffmpegPlaysSingleFilesWithAToken() throws Exception {
        Ffmpeg.run(folder, LADDER + "-single_file 1", "-adaptation_sets", SETS, "show.mpd");
        cluster.publish(folder.resolve("show.mpd"), "show");

        assertThat(Ffmpeg.frames(scratch, cluster.url("show/show.mpd?token=abc&user=1")))
                .isNotEmpty()
                .isEqualTo(Ffmpeg.frames(scratch, cluster.url("show/show.mpd")));
        assertThat(cluster.get("show/show-stream0.mp4?token=abc;hearthcast;hearthcast-edition=9")
                        .statusCode())
                .isEqualTo(404);
    }

    @Test
    void shakasSingleFilesAreCutByTheirIndexAndPlayInDashJs() throws Exception {
        Ffmpeg.run(folder, Ffmpeg.source(3) + Ffmpeg.CODECS + "in.mp4");
        Files.writeString(folder.resolve("in.vtt"), "WEBVTT\n\n00:00.000 --> 00:02.000\nHello\n");
        NpmTools.shakaPackager(
                folder,
                "in=in.mp4,stream=video,output=v.mp4 in=in.mp4,stream=audio,output=a.mp4"
                        + " in=in.vtt,stream=text,output=t.vtt --segment_duration 1 --mpd_output show.mpd");
        Title title = playsTheSame("show.mpd");

        assertThat(title.tracks().subList(TrackLayout.FIRST_MEDIA_TRACK, 5))
                .extracting(Track::segments)
                .containsExactlyInAnyOrder(3, 3, 1);
        assertThat(cluster.stored.entrySet())
                .filteredOn(one -> SegmentKey.track(one.getKey()) >= TrackLayout.FIRST_MEDIA_TRACK
                        && title.tracks().get(SegmentKey.track(one.getKey())).segments() == 3)
                .allSatisfy(one -> assertThat(Arrays.copyOfRange(one.getValue(), 4, 8))
                        .asString()
                        .isEqualTo("moof"));
        playsInDashJs();
    }

    @Test
    void shakasDynamicTimelineOfAFileIsPublishedAsAStaticOne() throws Exception {
        Ffmpeg.run(folder, Ffmpeg.source(3) + Ffmpeg.CODECS + "in.mp4");
        NpmTools.shakaPackager(
                folder,
                "in=in.mp4,stream=video,init_segment=v/init.mp4,segment_template=v/$Time$.m4s"
                        + " --segment_duration 1 --mpd_output show.mpd");
        cluster.publish(folder.resolve("show.mpd"), "show");

        assertThat(cluster.text("show/show.mpd")).contains("type=\"static\"", "mediaPresentationDuration=\"PT3S\"");
        playsInDashJs();
    }

    @Test
    void periodsBasesAndInheritanceResolve() throws Exception {
        Title title = cluster.publish(writePeriods("\uFEFF" + PERIODS.replace("\n", "\r\n")), "show");

        assertThat(title.tracks()).extracting(Track::segments).containsExactly(1, 3, 3);
        assertThat(cluster.text("show/media/v-020.m4s")).isEqualTo("media/v-020.m4s");
        assertThat(cluster.text("show/media/ad/one.m4s")).isEqualTo("media/ad/one.m4s");
        assertThat(cluster.text("show/show.mpd?token=a&b=$"))
                .containsPattern("media=\"one.m4s\\?[^\"]*token=a&amp;b=%24")
                .contains("<BaseURL>media/</BaseURL>");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            one.m4s            | two.m4s                 | (Representation v): no such file: media/ad/two.m4s
            >media/<           | >../<                   | (Representation v): ../v-000.m4s leads outside
            >media/<           | >https://cdn.invalid/<  | (Representation v): https://cdn.invalid/v-000.m4s is not a local file
            2-3                | 2-99                    | (Representation v): the range ends at byte 100
            r="-1"             | r="999999999999"        | (Representation v): it has more than 500000 segments
            d="20"             | d="soon"                | (Representation v): d="soon" is not a whole number
            </MPD>             | ``                      | line 19: not well-formed XML
            <MPD               | <!DOCTYPE MPD []><MPD   | line 1: not well-formed XML: DOCTYPE is disallowed
            """)
    void whatCannotBePublishedIsNamed(String from, String to, String message) throws Exception {
        Path mpd = writePeriods(PERIODS.replace(from, to));

        assertThatThrownBy(() -> new Edition(mpd))
                .isInstanceOf(BadInput.class)
                .hasMessageStartingWith("show.mpd " + message);
    }

    @Test
    void aDamagedManifestIsPublishedOrRefusedInOneLine() throws Exception {
        List<String> scraps =
                List.of("", "0", "-1", "9999999999", "$", "$Number$", "%", "/", "../", "?", " ", "é", "PT0S", "x");
        String[] values = PERIODS.split("\"", -1);
        Random random = new Random(4);
        int published = 0;
        for (int round = 0; round < Integer.getInteger("fuzz.rounds", 300); round++) {
            String[] damaged = values.clone();
            for (int edits = 1 + random.nextInt(2); edits > 0; edits--) {
                int at = 1 + 2 * random.nextInt(values.length / 2);
                damaged[at] = (random.nextBoolean() ? damaged[at] : "") + scraps.get(random.nextInt(scraps.size()));
            }
            try {
                published += new Edition(writePeriods(String.join("\"", damaged)))
                        .entries()
                        .size();
            } catch (BadInput e) {
                assertThat(e.getMessage()).startsWith("show.mpd").hasLineCount(1);
            }
        }
        assertThat(published).isGreaterThan(30);
    }

    @ParameterizedTest
    @ValueSource(strings = {"-use_timeline 1", "-use_timeline 0"})
    void dashJsPlaysLiveAcrossAnEncoderRestart(String options) throws Exception {
        byte[] dashJs = NpmTools.dashJs();
        Process encoder = encodeLive("testsrc2", options);
        LiveChannel channel =
                new LiveChannel(cluster, "tv", Input.of(folder.resolve("tv.mpd")), 60_000, false, _ -> {});
        try (var publisher = Executors.newSingleThreadExecutor()) {
            while (channel.poll(System.currentTimeMillis()) != LiveChannel.State.PUBLISHING) {
                Thread.sleep(20);
            }
            var following = publisher.submit(() -> {
                while (channel.poll(System.currentTimeMillis()) == LiveChannel.State.PUBLISHING) {
                    Thread.sleep(20);
                }
                return null;
            });
            try (Browser browser = new Browser(scratch, cluster.url("tv/tv.mpd"), "{}", dashJs)) {
                browser.await("the first run", state -> state.frames() > 15);
                encoder.destroyForcibly().waitFor();
                encoder = encodeLive("smptebars", options);
                State spliced = browser.await("the second run", state -> state.timeline() == 1);
                browser.await("more of it", state -> state.frames() > spliced.frames() + 20);

                assertThat(following).isNotDone();
            } finally {
                following.cancel(true);
            }
        } finally {
            encoder.destroyForcibly().waitFor();
        }
    }

    private Process encodeLive(String picture, String options) throws IOException {
        return Ffmpeg.start(
                folder,
                "-re -f lavfi -i " + picture + "=s=160x90:r=10:d=300 -re -f lavfi -i sine=r=22050:d=300" + Ffmpeg.CODECS
                        + "-tune zerolatency -f dash -seg_duration 1 -window_size 6 " + options + " tv.mpd");
    }

    private Path writePeriods(String text) throws IOException {
        Files.createDirectories(folder.resolve("media/ad"));
        for (String path : List.of("media/v-000.m4s", "media/v-020.m4s", "media/init.mp4", "media/ad/one.m4s")) {
            Files.writeString(folder.resolve(path), path);
        }
        return Files.writeString(folder.resolve("show.mpd"), text);
    }

    /** As from a web server, since ffmpeg reads byte ranges only over HTTP. */
    private Title playsTheSame(String manifest) throws Exception {
        Title title = cluster.publish(folder.resolve(manifest), "show");
        try (Nginx nginx = new Nginx(scratch, folder, "")) {
            assertThat(Ffmpeg.frames(scratch, cluster.url("show/" + manifest)))
                    .hasSizeGreaterThan(60)
                    .isEqualTo(Ffmpeg.frames(scratch, nginx.url(nginx.own, "/" + manifest)));
        }
        return title;
    }

    private void playsInDashJs() throws Exception {
        try (Browser browser = new Browser(scratch, cluster.url("show/show.mpd?token=t"), "{}", NpmTools.dashJs())) {
            State end = browser.await("the end", State::ended);
            assertThat(end.frames()).isGreaterThan(25);
            assertThat(end.timeS()).isGreaterThan(2.9);
        }
    }
}
