package hearthcast.box.playback;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.client.directory.Played;
import hearthcast.client.index.Browser;
import hearthcast.client.index.FallbackUrl;
import hearthcast.client.index.Ffmpeg;
import hearthcast.client.index.TrackLayout;
import hearthcast.client.index.Uris;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.origin.format.Framing;
import hearthcast.origin.source.SourceAccess;
import hearthcast.publisher.channel.LiveChannel;
import hearthcast.publisher.channel.LiveStream;
import hearthcast.publisher.live.LiveEnv;
import hearthcast.publisher.read.Input;
import java.io.ByteArrayOutputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.time.InstantSource;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Two real rungs of different sizes. In a shortage, the top one's odd segments cannot be had. */
class AutoStreamTest {
    private static final String[] PAGE = {"User-Agent", "Mozilla/5.0", "Origin", Browser.ORIGIN};
    private static final String MP4 = "-hls_segment_type fmp4";
    private static final String CDN = "https://cdn.example/";
    private static final int SEGMENTS = 4;

    @TempDir
    Path folder;

    @TempDir
    Path scratch;

    @AutoClose
    final MemoryCluster cluster = new MemoryCluster();

    @Test
    void givesTheRungThatCameWhileARungsOwnUrlGivesThatOrNothing() throws Exception {
        publish("");
        List<String> variants = links("show/master.m3u8?token=t", PAGE);
        List<String> chosen = links(variants.getFirst(), PAGE);

        assertThat(variants).hasSize(3);
        assertThat(chosen.get(1))
                .matches("show/v0/hearthcast-auto-1\\.seg\\?(hearthcast-auto=[^&]*&)?token=t&hearthcast-edition=.*");
        assertThat(cluster.get(chosen.get(0)).body()).isEqualTo(files("v0/0.seg"));
        assertThat(cluster.get(chosen.get(1)).body()).isEqualTo(files("v1/1.seg"));

        cluster.refuses = _ -> false;
        assertThat(cluster.get(links(variants.get(1), PAGE).get(1)).body()).isEqualTo(files("v0/1.seg"));
        var rest = cluster.get(chosen.get(1), "Range", "bytes=1000-");
        assertThat(rest.statusCode()).as("no rest of another rung").isEqualTo(200);
        assertThat(rest.body()).isEqualTo(files("v0/1.seg"));
    }

    @Test
    void aSegmentOfAnMp4BringsItsOwnInitialization() throws Exception {
        publish(MP4);
        List<String> variants = links("show/hearthcast-auto-master.m3u8", PAGE);
        List<String> chosen = links(variants.getFirst(), PAGE);

        assertThat(variants).hasSize(1);
        assertThat(cluster.get(chosen.get(1)).body()).isEqualTo(files("v1/init_1.mp4", "v1/1.seg"));
        assertThat(cluster.get(chosen.get(2)).body()).isEqualTo(files("v0/init_0.mp4", "v0/2.seg"));
    }

    @Test
    void vlcGetsItsOwnRungsInitializationAfterADiscontinuity() throws Exception {
        encode(MP4);
        for (int rung = 0; rung < 2; rung++) {
            Path playlist = folder.resolve("v" + rung + "/index.m3u8");
            String marks = "0.seg\n#EXT-X-DISCONTINUITY\n#EXTINF:1,\n#EXT-X-GAP\nnone.seg\n";
            Files.writeString(playlist, Files.readString(playlist).replace("0.seg\n", marks));
        }
        cluster.publish(folder.resolve("master.m3u8"), "show");
        cluster.isLate = _ -> true;
        String[] vlc = {"User-Agent", "VLC/3.0.24"};

        List<String> segments = links("show/v0/index.m3u8", vlc);

        assertThat(cluster.get(segments.get(1), vlc).statusCode()).isEqualTo(204);
        assertThat(cluster.get(segments.get(2), vlc).body()).isEqualTo(files("v0/init_0.mp4", "v0/1.seg"));
        assertThat(cluster.get(segments.get(3), vlc).body()).isEqualTo(files("v0/2.seg"));
        assertThat(cluster.text("show/v0/index.m3u8")).doesNotContain("auto");
    }

    @Test
    void andAGapOnlyOnceSomethingFollowsIt() throws Exception {
        encode("-hls_flags omit_endlist");
        append("v0/index.m3u8", "#EXT-X-GAP\n#EXTINF:1,\nnone.seg");
        LiveStream stream = new LiveStream(folder.resolve("v0/index.m3u8"), 60_000, _ -> {});
        stream.start(cluster, "tv", 1_000_000);
        stream.poll(cluster, 1_000_000);
        String playlist =
                "tv/index.m3u8?hearthcast-programme=" + cluster.current("tv").programme();
        assertThat(links(playlist, PAGE)).hasSize(SEGMENTS + 1);
        assertThat(links(playlist, "User-Agent", "VLC/3.0.24")).hasSize(SEGMENTS);

        Files.write(folder.resolve("v0/5.seg"), files("v0/3.seg"));
        append("v0/index.m3u8", "#EXTINF:1,\n5.seg");
        stream.poll(cluster, 1_002_000);

        assertThat(links(playlist, "User-Agent", "VLC/3.0.24")).hasSize(SEGMENTS + 2);
    }

    @Test
    void theFallbackIsNotSaidToHaveIt() throws Exception {
        publish("");
        cluster.fallbacks.put(0, FallbackUrl.parse("https://cdn.example/master.m3u8"));

        assertThat(links("show/hearthcast-auto-master.m3u8", PAGE))
                .singleElement()
                .asString()
                .startsWith("show/");
    }

    @Test
    void aFallbackTakesNothingAwayAndHasItsOwnRungInItsPlace() throws Exception {
        publish("");
        List<String> without = links("show/master.m3u8", PAGE);
        cluster.fallbacks.put(0, FallbackUrl.parse(CDN + "master.m3u8"));

        List<String> variants = links("show/master.m3u8", PAGE);

        assertThat(variants.subList(0, 3)).isEqualTo(without);
        assertThat(variants.subList(3, variants.size()))
                .containsExactly(CDN + "v0/index.m3u8", CDN + "v0/index.m3u8", CDN + "v1/index.m3u8");
    }

    @ParameterizedTest
    @CsvSource({"'', v0", MP4 + ", v1"})
    void aHomeThatIsCutOffSendsItsPlayerToSegmentsThatItCanDecode(String options, String rung) throws Exception {
        publish(options);
        cluster.fallbacks.put(0, FallbackUrl.parse(CDN + "master.m3u8"));
        List<String> variants = links("show/master.m3u8", PAGE);
        List<String> chosen = links(variants.getFirst(), PAGE);
        List<String> lowest = links(variants.get(2), PAGE);
        assertThat(cluster.get(chosen.get(1), PAGE).body()).endsWith(files("v1/1.seg"));

        cluster.isCutOff = true;

        assertThat(location(chosen.get(2))).isEqualTo(CDN + rung + "/2.seg");
        assertThat(location(chosen.get(3))).isEqualTo(CDN + rung + "/3.seg");
        assertThat(location(lowest.get(2))).isEqualTo(CDN + "v1/2.seg");
        assertThat(location(chosen.get(3))).as("it has loaded the map again").isEqualTo(CDN + "v0/3.seg");
    }

    @Test
    void thatIsTheTopRungForAnotherPlayerAndForOneThatLoadsTheStreamsMapAgain() throws Exception {
        publish(MP4);
        cluster.fallbacks.put(0, FallbackUrl.parse(CDN + "master.m3u8"));
        String stream = links("show/master.m3u8", PAGE).getFirst();
        String map =
                new String(cluster.get(stream, PAGE).body(), UTF_8).replaceFirst("(?s).*MAP:URI=\"([^\"]*).*", "$1");
        List<String> chosen = links(stream, PAGE);
        assertThat(cluster.get(chosen.get(1), PAGE).body()).endsWith(files("v1/1.seg"));

        cluster.isCutOff = true;

        assertThat(cluster.get(chosen.get(2), "User-Agent", "Mozilla/5.0 (TV)", "Origin", Browser.ORIGIN)
                        .headers()
                        .firstValue("Location"))
                .contains(CDN + "v0/2.seg");
        assertThat(location(chosen.get(2))).isEqualTo(CDN + "v1/2.seg");
        cluster.get(URI.create(stream).resolve(map).toString(), PAGE);
        assertThat(location(chosen.get(3))).isEqualTo(CDN + "v0/3.seg");
    }

    @Test
    void theFallbacksBytesAreCounted() throws Exception {
        publish("");
        cluster.fallbacks.put(0, FallbackUrl.parse(CDN + "master.m3u8"));
        List<String> chosen = links(links("show/master.m3u8", PAGE).getFirst(), PAGE);
        cluster.isCutOff = true;

        assertThat(location(chosen.get(2))).isEqualTo(CDN + "v0/2.seg");
        assertThat(cluster.played.counts()).containsEntry(Played.Count.FALLBACK, (long) files("v0/2.seg").length);
    }

    @Test
    void aPlaylistFallsBackThoughTheGatewayHasNoIndex() throws Exception {
        publish("");
        cluster.fallbacks.put(0, FallbackUrl.parse(CDN + "master.m3u8"));
        String stream = links("show/master.m3u8", PAGE).getFirst();
        String segment = links(stream, PAGE).getLast();
        cluster.isCutOff = true;
        cluster.restartGateway();

        assertThat(location(stream)).isEqualTo(CDN + "v0/index.m3u8");
        assertThat(location(segment)).isEqualTo(CDN + "v0/3.seg");
    }

    @Test
    void aPublishedFileWithSuchANameIsItself() throws Exception {
        Files.writeString(folder.resolve("0.ts"), "one");
        Files.writeString(folder.resolve("hearthcast-auto-0.ts"), "other");
        String playlist = PackageStage.playlist("", "0.ts", "hearthcast-auto-0.ts");
        cluster.publish(Files.writeString(folder.resolve("index.m3u8"), playlist), "show");

        assertThat(cluster.text("show/hearthcast-auto-0.ts")).isEqualTo("other");
    }

    @Test
    void norIsItEverSentToAnotherNameAtTheFallback() throws Exception {
        Files.writeString(folder.resolve("0.ts"), "one");
        Files.writeString(folder.resolve("hearthcast-auto-0.ts"), "other");
        String playlist = PackageStage.playlist("", "0.ts", "hearthcast-auto-0.ts");
        cluster.publish(Files.writeString(folder.resolve("index.m3u8"), playlist), "show");
        cluster.fallbacks.put(0, FallbackUrl.parse(CDN + "index.m3u8"));
        String other = links("show/index.m3u8", PAGE).getLast();
        cluster.isLeftOut = true;
        String withIndex = location(other);

        cluster.isLeftOut = false;
        cluster.isCutOff = true;
        cluster.restartGateway();

        assertThat(location(other)).as("it is to ask again").startsWith("/show/hearthcast-auto-0.ts?");
        assertThat(withIndex).isEqualTo(CDN + "hearthcast-auto-0.ts");
    }

    @Test
    void anInitializationThatWasNeverSentDoesNotCount() throws Exception {
        publish(MP4);
        cluster.fallbacks.put(0, FallbackUrl.parse(CDN + "master.m3u8"));
        List<String> chosen = links(links("show/master.m3u8", PAGE).getFirst(), PAGE);
        assertThat(cluster.get(chosen.get(1), PAGE).body()).endsWith(files("v1/1.seg"));

        String[] refusing = Stream.concat(Stream.of(PAGE), Stream.of("If-Match", "\"other\""))
                .toArray(String[]::new);
        assertThat(cluster.get(chosen.get(0), refusing).statusCode()).isEqualTo(412);
        cluster.isCutOff = true;

        assertThat(location(chosen.get(3))).isEqualTo(CDN + "v1/3.seg");
    }

    @ParameterizedTest
    @ValueSource(strings = {"../ad.seg", "#EXT-X-GAP\nnone.seg"})
    void aLiveSegmentBringsItsOwnInitializationWhateverIsListedLast(String last) throws Exception {
        encode(MP4 + " -hls_flags omit_endlist");
        Files.write(folder.resolve("ad.seg"), files("v0/3.seg"));
        LiveStream stream = new LiveStream(folder.resolve("master.m3u8"), 60_000, _ -> {});
        stream.start(cluster, "tv", 1_000_000);
        stream.poll(cluster, 1_000_000);
        append("v0/index.m3u8", "#EXTINF:1,\n" + last);
        append("v1/index.m3u8", "#EXTINF:1,\n" + last);
        stream.poll(cluster, 1_001_000);
        cluster.isLate = AutoStreamTest::isShort;

        List<String> chosen = links("tv/v0/hearthcast-auto-index.m3u8", "User-Agent", "ExoPlayer");

        assertThat(chosen).hasSize(SEGMENTS + 1);
        assertThat(cluster.get(chosen.get(1)).body()).isEqualTo(files("v1/init_1.mp4", "v1/1.seg"));
        assertThat(cluster.get(chosen.get(2)).body()).isEqualTo(files("v0/init_0.mp4", "v0/2.seg"));
    }

    @Test
    void soDoesOneThatIsInAPageAndItStillHasAChoice() throws Exception {
        encode(MP4 + " -hls_flags omit_endlist");
        for (int rung = 0; rung < 2; rung++) {
            append("v" + rung + "/index.m3u8", "#EXT-X-PLAYLIST-TYPE:EVENT");
        }
        LiveStream stream = new LiveStream(folder.resolve("master.m3u8"), 60_000, _ -> {});
        stream.start(cluster, "tv", 1_000_000);
        for (int rung = 0; rung < 2; rung++) {
            Path rungs = folder.resolve("v" + rung);
            Files.copy(rungs.resolve("init_" + rung + ".mp4"), rungs.resolve("later.mp4"));
            StringBuilder lines = new StringBuilder();
            for (int n = SEGMENTS; n < 1800; n++) {
                Files.createLink(rungs.resolve(n + ".seg"), rungs.resolve("3.seg"));
                lines.append(n == 900 ? "#EXT-X-MAP:URI=\"later.mp4\"\n" : "");
                lines.append("#EXT-X-VENDOR:" + "x".repeat(200) + "\n#EXTINF:1,\n" + n + ".seg\n");
            }
            append("v" + rung + "/index.m3u8", lines.toString().strip());
        }
        for (int poll = 1; poll < 10; poll++) {
            stream.poll(cluster, 1_000_000 + 200L * poll);
        }
        cluster.isLate = AutoStreamTest::isShort;

        List<String> chosen = links("tv/v0/hearthcast-auto-index.m3u8", "User-Agent", "ExoPlayer");

        assertThat(chosen).hasSize(1800).allMatch(uri -> uri.contains("hearthcast-auto-"));
        assertThat(cluster.get(chosen.get(1000)).body()).isEqualTo(files("v0/later.mp4", "v0/3.seg"));
        assertThat(cluster.get(chosen.get(1001)).body()).isEqualTo(files("v1/later.mp4", "v1/3.seg"));
        assertThat(cluster.get(chosen.get(801), PAGE).body()).isEqualTo(files("v1/init_1.mp4", "v1/3.seg"));

        cluster.fallbacks.put(0, FallbackUrl.parse(CDN + "master.m3u8"));
        cluster.isCutOff = true;
        assertThat(location(chosen.get(804))).isEqualTo(CDN + "v1/804.seg");
    }

    @Test
    void aSegmentThatHasLeftWithItsInitializationGetsNoOther() throws Exception {
        encode(MP4 + " -hls_flags omit_endlist");
        LiveStream stream = new LiveStream(folder.resolve("master.m3u8"), 60_000, _ -> {});
        stream.start(cluster, "tv", 1_000_000);
        stream.poll(cluster, 1_000_000);
        for (int rung = 0; rung < 2; rung++) {
            Files.write(folder.resolve("v" + rung + "/later.mp4"), files("v0/init_0.mp4", "v1/init_1.mp4"));
        }
        List<String> listed = links("tv/v0/hearthcast-auto-index.m3u8");
        for (int last = SEGMENTS; last < 2 * SEGMENTS; last++) {
            for (int rung = 0; rung < 2; rung++) {
                Files.write(folder.resolve("v" + rung + "/" + last + ".seg"), files("v" + rung + "/3.seg"));
                String earlier = "init_" + rung + ".mp4";
                list(
                        rung,
                        last - SEGMENTS + 1,
                        n -> "#EXT-X-MAP:URI=\"" + (n < SEGMENTS ? earlier : "later.mp4") + "\"\n#EXTINF:1,\n" + n
                                + ".seg");
            }
            stream.poll(cluster, 1_000_000 + 1_000L * (last - SEGMENTS + 1));
            cluster.get("tv/v0/hearthcast-auto-index.m3u8");
            if (last == SEGMENTS) {
                assertThat(cluster.get(listed.getFirst()).body()).isEqualTo(files("v0/init_0.mp4", "v0/0.seg"));
            }
        }

        assertThat(cluster.text("tv/v0/index.m3u8")).doesNotContain("init_0");
        assertThat(cluster.get("tv/v0/3.seg").statusCode()).isEqualTo(200);
        cluster.restartGateway();
        assertThat(cluster.get(listed.get(3)).body()).isEqualTo(files("v0/init_0.mp4", "v0/3.seg"));
        assertThat(cluster.get("tv/v0/hearthcast-auto-3.seg").statusCode())
                .as("its URL does not name the map")
                .isEqualTo(503);
    }

    @Test
    void anMpdsInitializationIsNotTakenForOneThatHasLeft() throws Exception {
        encode(2 * SEGMENTS, MP4 + " -hls_flags omit_endlist");
        Files.write(folder.resolve("other.mp4"), files("v0/init_0.mp4", "v1/init_1.mp4"));
        Files.write(folder.resolve("0.m4s"), files("v0/7.seg"));
        Path mpd = Files.writeString(folder.resolve("top.mpd"), """
                <MPD type='dynamic' availabilityStartTime='2026-01-01T00:00:00Z' minimumUpdatePeriod='PT1S'>
                <Period id='p'><AdaptationSet contentType='video'><Representation id='v' bandwidth='1000'>
                <SegmentTemplate initialization='other.mp4' media='$Time$.m4s'><SegmentTimeline><S t='0' d='1'/></SegmentTimeline>
                </SegmentTemplate></Representation></AdaptationSet></Period></MPD>""");
        listMp4(0);
        Input both = new Input(List.of(folder.resolve("master.m3u8").toString(), mpd.toString()), SourceAccess.NONE);
        LiveStream stream = new LiveStream(both, 60_000, _ -> {});
        stream.start(cluster, "tv", 1_000_000);
        stream.poll(cluster, 1_000_000);
        listMp4(1);
        stream.poll(cluster, 1_001_000);

        assertThat(cluster.text("tv/v0/index.m3u8")).doesNotContain("0.seg");
        assertThat(cluster.get("tv/v0/hearthcast-auto-0.seg").body()).isEqualTo(files("v0/init_0.mp4", "v0/0.seg"));
    }

    @Test
    void rungsThatWereOutOfStepAreNotMixedThoughTheirNextRunFits() throws Exception {
        encode(3 * SEGMENTS, "-hls_flags omit_endlist");
        list(0, 100, n -> "#EXTINF:1,\n" + (n - 100) + ".seg");
        list(1, 200, n -> "#EXTINF:1,\n" + (n - 200 + SEGMENTS) + ".seg");
        LiveEnv env = new LiveEnv(InstantSource.system(), Runnable::run);
        LiveStream stream = new LiveStream(Input.of(folder.resolve("master.m3u8")), 60_000, env, _ -> {});
        stream.start(cluster, "tv", 1_000_000);
        stream.poll(cluster, 1_000_000);
        list(0, 104, n -> "#EXTINF:1,\n" + (111 - n) + ".seg");
        // A newest file that is older than its playlist and than the one before it is held back for a moment.
        Files.setLastModifiedTime(folder.resolve("v0/4.seg"), FileTime.fromMillis(1000));
        stream.poll(cluster, 1_001_000);
        stream.poll(cluster, 1_001_500);
        for (int rung = 0; rung < 2; rung++) {
            list(rung, 0, n -> "#EXTINF:1,\n" + (n + 2 * SEGMENTS) + ".seg");
        }
        for (int turn = 0; turn < 20; turn++) {
            stream.poll(cluster, 1_002_000 + 400 * turn);
        }
        cluster.isLate = segment -> SegmentKey.track(segment) == TrackLayout.FIRST_MEDIA_TRACK;

        assertThat(cluster.titles.get("tv").rungsBelow(TrackLayout.FIRST_MEDIA_TRACK))
                .isOne();
        assertThat(cluster.get("tv/v0/hearthcast-auto-4.seg").body()).isEqualTo(files("v0/4.seg"));
    }

    @Test
    void aLiveLadderThatStopsFittingBringsOneMoreInitializationAndThenNone() throws Exception {
        encode(2 * SEGMENTS, MP4 + " -g 1000 -force_key_frames 1,2,3,4 -hls_flags split_by_time+omit_endlist");
        LiveStream stream = new LiveStream(folder.resolve("master.m3u8"), 60_000, _ -> {});
        listMp4(0);
        stream.start(cluster, "tv", 1_000_000);
        stream.poll(cluster, 1_000_000);
        cluster.isLate = AutoStreamTest::isShort;
        assertThat(cluster.get("tv/v0/hearthcast-auto-3.seg").body()).isEqualTo(files("v1/init_1.mp4", "v1/3.seg"));

        listMp4(3);
        stream.poll(cluster, 1_003_000);
        cluster.get("tv/v0/hearthcast-auto-index.m3u8");

        assertThat(cluster.get("tv/v0/hearthcast-auto-4.seg").body()).isEqualTo(files("v0/init_0.mp4", "v0/4.seg"));
        assertThat(cluster.get("tv/v0/hearthcast-auto-5.seg").body()).isEqualTo(files("v0/5.seg"));
        assertThat(cluster.get("tv/v0/hearthcast-auto-6.seg").body()).isEqualTo(files("v0/6.seg"));
        assertThat(cluster.get("tv/v0/hearthcast-auto-3.seg").body())
                .as("after a seek")
                .isEqualTo(files("v0/init_0.mp4", "v0/3.seg"));
    }

    @ParameterizedTest
    @CsvSource({
        "-bf 2 -x264-params open-gop=0, 3",
        "-bf 2 -x264-params open-gop=1, 2",
        "-c:v libx265 -x265-params open-gop=0:scenecut=0:pools=1:log-level=0, 3",
        "-c:v libx265 -x265-params open-gop=1:scenecut=0:pools=1:log-level=0, 2",
        "-c:v libvpx-vp9 -deadline realtime -c:a ac3 -ar 48000 -b:a 64k, 3"
    })
    void anMp4IsMixedOnlyIfNoPictureRefersToTheSegmentBefore(String options, int variants) throws Exception {
        publish(MP4 + " " + options);
        assertThat(links("show/master.m3u8", PAGE)).hasSize(variants);
    }

    @Test
    void aSegmentTakesNoInitializationFromAPlaylistOfKeyFrames() throws Exception {
        encode("");
        append("master.m3u8", "#EXT-X-I-FRAME-STREAM-INF:BANDWIDTH=9000,URI=\"v0/frames.m3u8\"");
        Files.writeString(folder.resolve("v0/frames.m3u8"), """
                #EXTM3U
                #EXT-X-VERSION:5
                #EXT-X-TARGETDURATION:4
                #EXT-X-I-FRAMES-ONLY
                #EXT-X-MAP:URI="0.seg",BYTERANGE="564@0"
                #EXTINF:4,
                #EXT-X-BYTERANGE:940@564
                2.seg
                #EXT-X-ENDLIST
                """);
        cluster.publish(folder.resolve("master.m3u8"), "show");

        assertThat(cluster.get("show/v0/hearthcast-auto-2.seg").body()).isEqualTo(files("v0/2.seg"));
    }

    @Test
    void waitsForTheTopRungIfTheLowestHasStopped() throws Exception {
        encode("-hls_flags omit_endlist");
        Files.write(folder.resolve("v0/4.seg"), files("v0/3.seg"));
        LiveStream stream = new LiveStream(folder.resolve("master.m3u8"), 60_000, _ -> {});
        stream.start(cluster, "tv", 1_000_000);
        stream.poll(cluster, 1_000_000);
        append("v0/index.m3u8", "#EXTINF:1,\n4.seg");
        stream.poll(cluster, 1_001_000);

        var again = cluster.get("tv/v0/hearthcast-auto-4.seg?hearthcast-waited-ms=1");

        assertThat(again.statusCode()).isEqualTo(200);
        assertThat(again.body()).isEqualTo(files("v0/4.seg"));
    }

    @Test
    void hlsJsPlaysThroughEveryChangeOfRung() throws Exception {
        publish(MP4);
        try (Browser browser = new Browser(scratch, cluster.url("show/hearthcast-auto-master.m3u8"), "{}")) {
            assertThat(browser.await("the end", Browser.State::ended).sources()).hasSizeGreaterThanOrEqualTo(SEGMENTS);
        }
    }

    @ParameterizedTest
    @CsvSource({
        "'', libmpv, 3",
        "'', Lavf/59.27.100, 2",
        "'', Mozilla/5.0 (SMART-TV), 2",
        "'', ExoPlayerLib/2.19, 2",
        MP4 + ", VLC/3.0.24, 2"
    })
    void isOfferedOnlyToPlayersThatAreKnownToTakeIt(String options, String agent, int variants) throws Exception {
        publish(options);
        assertThat(links("show/master.m3u8", "User-Agent", agent)).hasSize(variants);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "-ar:a:1 44100",
                "-bf:v:0 2",
                MP4 + " -bf:v:0 2",
                MP4 + " -r:v:1 25 -g:v:1 25",
                "-hls_flags single_file"
            })
    void rungsThatCannotBeMixedKeepTheirLadder(String options) throws Exception {
        publish(options);
        assertThat(links("show/hearthcast-auto-master.m3u8", PAGE)).hasSize(2).noneMatch(url -> url.contains("auto"));
    }

    @Test
    void aLowerRungOfByteRangesKeepsItsLadder() throws Exception {
        encode("");
        Files.write(folder.resolve("v1/all.seg"), files("v1/0.seg", "v1/1.seg", "v1/2.seg", "v1/3.seg"));
        StringBuilder text = new StringBuilder("#EXTM3U\n#EXT-X-VERSION:4\n#EXT-X-TARGETDURATION:1\n");
        for (int n = 0, at = 0; n < SEGMENTS; n++) {
            int length = files("v1/" + n + ".seg").length;
            text.append("#EXTINF:1,\n#EXT-X-BYTERANGE:%d@%d\nall.seg\n".formatted(length, at));
            at += length;
        }
        Files.writeString(folder.resolve("v1/index.m3u8"), text + "#EXT-X-ENDLIST\n");
        cluster.publish(folder.resolve("master.m3u8"), "show");

        assertThat(links("show/hearthcast-auto-master.m3u8", PAGE)).hasSize(2);
    }

    @Test
    void aLanguageThatOnlyALowerRungIsPlayedWithIsNotLost() throws Exception {
        encode("");
        Ffmpeg.run(folder, Ffmpeg.source(SEGMENTS) + " -map 1 -f hls en.m3u8 -map 1 -f hls fr.m3u8");
        String variant = """
                #EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="%1$s",NAME="%1$s",LANGUAGE="%1$s",URI="%1$s.m3u8"
                #EXT-X-STREAM-INF:BANDWIDTH=%2$d,AUDIO="%1$s"
                v%3$d/index.m3u8
                """;
        String top = "#EXTM3U\n" + variant.formatted("en", 300_000, 0) + variant.formatted("fr", 100_000, 1);
        cluster.publish(Files.writeString(folder.resolve("master.m3u8"), top), "show");

        assertThat(links("show/hearthcast-auto-master.m3u8", PAGE)).hasSize(2);
    }

    @Test
    void encryptedRungsAreMixedOnlyUnderOneKeyAndIv() throws Exception {
        Files.writeString(folder.resolve("k.key"), "0123456789abcdef");
        Files.writeString(folder.resolve("key.info"), "../k.key\nk.key\n" + "0".repeat(32) + "\n");
        publish("-hls_key_info_file key.info");
        assertThat(links("show/master.m3u8", PAGE)).hasSize(3);

        // Only the last byte of the first block decrypts otherwise, so the rungs still look alike.
        Path lower = folder.resolve("v1/index.m3u8");
        Files.writeString(lower, Files.readString(lower).replace("0".repeat(32), "0".repeat(31) + "1"));
        cluster.publish(folder.resolve("master.m3u8"), "other");
        assertThat(links("other/master.m3u8", PAGE)).hasSize(2);
    }

    @ParameterizedTest
    @CsvSource({"'', v1/1.seg", "-ar:a:1 44100, v0/1.seg"})
    void aLiveLadderIsMixedOnlyIfItsRungsFit(String options, String played) throws Exception {
        encode(options + " -hls_flags omit_endlist");
        LiveStream stream = new LiveStream(folder.resolve("master.m3u8"), 60_000, _ -> {});
        stream.start(cluster, "tv", 1_000_000);
        stream.poll(cluster, 1_000_000);
        // The top rung can be had, but only by asking for just that.
        cluster.isLate = AutoStreamTest::isShort;

        String second = links("tv/v0/hearthcast-auto-index.m3u8", PAGE).get(1);

        assertThat(cluster.get(second).body()).isEqualTo(files(played));
    }

    @ParameterizedTest
    @CsvSource({"48000, v1/1.seg", "44100, v0/1.seg"})
    void aLongWindowIsMixedOnlyIfItsPastFitsToo(int lowerRate, String played) throws Exception {
        encode("-ar:a:0 48000 -ar:a:1 " + lowerRate + " -hls_flags omit_endlist");
        encode(70, "-hls_flags omit_endlist+append_list");
        LiveStream stream = new LiveStream(folder.resolve("master.m3u8"), 60_000, _ -> {});
        stream.start(cluster, "tv", 1_000_000);
        for (int turn = 0; turn < 20; turn++) {
            stream.poll(cluster, 1_000_000 + 100 * turn);
        }
        cluster.isLate = segment -> SegmentKey.track(segment) == TrackLayout.FIRST_MEDIA_TRACK;

        assertThat(cluster.get("tv/v0/hearthcast-auto-1.seg").body()).isEqualTo(files(played));
    }

    @Test
    void aStandbyMixesOnlyWhatItHasComparedItself() throws Exception {
        encode("-ar:a:0 48000 -ar:a:1 44100 -hls_flags omit_endlist");
        Input input = Input.of(folder.resolve("master.m3u8"));
        LiveChannel standby = new LiveChannel(cluster, "tv", input, 60_000, true, _ -> {});
        new LiveStream(input, 60_000, _ -> {}).start(cluster, "tv", 1_000_000);
        standby.check(() -> cluster.current("tv"));
        standby.poll(1_000_000);

        encode("-hls_flags omit_endlist+append_list");
        for (int turn = 0; turn < 50; turn++) {
            standby.poll(1_000_000 + 100 * turn);
        }
        cluster.isLate = segment -> SegmentKey.track(segment) == TrackLayout.FIRST_MEDIA_TRACK;
        cluster.restartGateway();

        assertThat(cluster.get("tv/v0/hearthcast-auto-1.seg").body()).isEqualTo(files("v0/1.seg"));
        assertThat(cluster.get("tv/v0/hearthcast-auto-5.seg").body()).isEqualTo(files("v1/5.seg"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"", MP4})
    void aDamagedSegmentHasAFramingOrNone(String options) throws Exception {
        encode(options);
        byte[] segment = files("v0/1.seg");
        byte[] initialization = options.isEmpty() ? files() : files("v0/init_0.mp4");
        Random random = new Random(1);
        int framed = 0;
        for (int trial = 0; trial < 3_000; trial++) {
            framed += Framing.of(damaged(segment, random), damaged(initialization, random))
                            .isPresent()
                    ? 1
                    : 0;
        }
        assertThat(framed).isBetween(1, 2_999);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", MP4, "-hls_flags single_file"})
    void aLonePlaylistIsAsPublishedAtTheSecondUrl(String options) throws Exception {
        encode(options);
        cluster.publish(folder.resolve("v0/index.m3u8"), "show");

        assertThat(cluster.text("show/hearthcast-auto-index.m3u8")).isEqualTo(cluster.text("show/index.m3u8"));
    }

    @Test
    void aLiveRungsByteRangesKeepTheirFile() throws Exception {
        encode("-hls_flags single_file+omit_endlist");
        LiveStream stream = new LiveStream(folder.resolve("master.m3u8"), 60_000, _ -> {});
        stream.start(cluster, "tv", 1_000_000);
        stream.poll(cluster, 1_000_000);

        assertThat(cluster.text("tv/v0/hearthcast-auto-index.m3u8"))
                .contains("#EXTINF")
                .doesNotContainPattern("BYTERANGE.*\\n.*hearthcast-auto");
    }

    @Test
    void aLadderThatCannotBeMixedStaysInItsPlaceBesideOneThatCan() throws Exception {
        Ffmpeg.run(
                folder,
                Ffmpeg.source(SEGMENTS) + Ffmpeg.CODECS
                        + "-map 0 -map 0 -map 1 -map 1 -map 1 -map 1 -b:v:0 240k -b:v:1 60k -bf:v:0 2 -b:a:2 64k -b:a:3 32k"
                        + " -f hls -hls_time 1 -hls_list_size 0 -master_pl_name master.m3u8 -var_stream_map",
                "v:0,a:0 v:1,a:1 a:2 a:3",
                "v%v/index.m3u8");
        cluster.publish(folder.resolve("master.m3u8"), "show");

        assertThat(links("show/hearthcast-auto-master.m3u8", PAGE))
                .map(Uris::path)
                .containsExactly("show/v0/index.m3u8", "show/v1/index.m3u8", "show/v2/hearthcast-auto-index.m3u8");
        assertThat(links("show/master.m3u8", PAGE))
                .hasSize(5)
                .first()
                .asString()
                .startsWith("show/v0/index.m3u8");
    }

    private static byte[] damaged(byte[] whole, Random random) {
        byte[] bytes = Arrays.copyOf(whole, random.nextBoolean() ? whole.length : random.nextInt(whole.length + 1));
        for (int left = random.nextInt(30); left > 0 && bytes.length > 0; left--) {
            bytes[random.nextInt(Math.min(bytes.length, 800))] = (byte) random.nextInt();
        }
        return bytes;
    }

    private void publish(String options) throws Exception {
        encode(options);
        cluster.publish(folder.resolve("master.m3u8"), "show");
        cluster.refuses = AutoStreamTest::isShort;
    }

    private void list(int rung, int first, IntFunction<String> entry) throws Exception {
        Files.writeString(
                folder.resolve("v" + rung + "/index.m3u8"),
                IntStream.range(first, first + SEGMENTS)
                        .mapToObj(entry)
                        .collect(Collectors.joining(
                                "\n",
                                "#EXTM3U\n#EXT-X-TARGETDURATION:1\n#EXT-X-MEDIA-SEQUENCE:" + first + "\n",
                                "\n")));
    }

    private void listMp4(int first) throws Exception {
        for (int rung = 0; rung < 2; rung++) {
            String map = "#EXT-X-MAP:URI=\"init_" + rung + ".mp4\"\n";
            list(rung, first, n -> (n == first ? map : "") + "#EXTINF:1,\n" + n + ".seg");
        }
    }

    private void append(String playlist, String lines) throws Exception {
        Files.writeString(folder.resolve(playlist), lines + "\n", StandardOpenOption.APPEND);
    }

    private static boolean isShort(long segment) {
        return SegmentKey.track(segment) == TrackLayout.FIRST_MEDIA_TRACK && SegmentKey.sequence(segment) % 2 == 1;
    }

    private void encode(String options) throws Exception {
        encode(SEGMENTS, options);
    }

    private void encode(int segments, String options) throws Exception {
        Ffmpeg.run(
                folder,
                Ffmpeg.source(segments) + Ffmpeg.CODECS
                        + "-map 0 -map 0 -map 1 -map 1 -b:v:0 240k -b:v:1 60k -s:v:1 80x46"
                        + " -f hls -hls_time 1 -hls_list_size 0 -master_pl_name master.m3u8 -hls_segment_filename v%v/%d.seg "
                        + options + " -var_stream_map",
                "v:0,a:0 v:1,a:1",
                "v%v/index.m3u8");
    }

    private List<String> links(String playlist, String... headers) throws Exception {
        return new String(cluster.get(playlist, headers).body(), UTF_8)
                .lines()
                .filter(line -> !line.isBlank() && !line.startsWith("#"))
                .map(line -> URI.create(playlist).resolve(line).toString())
                .toList();
    }

    private String location(String path) throws Exception {
        return cluster.get(path, PAGE).headers().firstValue("Location").orElseThrow();
    }

    private byte[] files(String... paths) throws Exception {
        ByteArrayOutputStream all = new ByteArrayOutputStream();
        for (String path : paths) {
            all.writeBytes(Files.readAllBytes(folder.resolve(path)));
        }
        return all.toByteArray();
    }
}
