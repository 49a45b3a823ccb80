package hearthcast.box.playback;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.client.index.Browser;
import hearthcast.client.index.Ffmpeg;
import hearthcast.client.index.PlaylistLine;
import hearthcast.client.index.TrackLayout;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.publisher.channel.LiveStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Ladders of real segments, most with one flaw in one place. A flawed one is as published at both URLs. Any other has the same
 * automatic stream at both, whose every segment is some rung's of that moment, behind that rung's initialisation.
 */
class RandomLaddersTest {
    private static final String[] PAGE = {"User-Agent", "Mozilla/5.0", "Origin", Browser.ORIGIN};

    /** More than a live publisher takes at its start. */
    private static final int MOST_SEGMENTS = 80;

    private static final String CODECS = "avc1.4d401e,mp4a.40.2";

    private enum Flaw {
        NONE(""),
        SIMPLER_PROFILE("", "avc1.42c00d,mp4a.40.2"),
        NO_KEY_FRAME("-g 1000"),
        LATER_SOUND("-af asetpts=PTS+0.02/TB"),
        STEREO("-ac 2"),
        OTHER_RATE("-ar 44100"),
        OTHER_CHROMA("-pix_fmt yuv444p"),
        HARDER_PROFILE("", "avc1.64001e,mp4a.40.2"),
        HIGHER_LEVEL("", "avc1.4d4028,mp4a.40.2"),
        OTHER_AAC("", "avc1.4d401e,mp4a.40.5"),
        OTHER_LANGUAGE("");

        final String options;
        final String codecs;

        Flaw(String options) {
            this(options, CODECS);
        }

        Flaw(String options, String codecs) {
            this.options = options;
            this.codecs = codecs;
        }
    }

    @TempDir
    static Path encodings;

    @TempDir
    Path folder;

    @AutoClose
    final MemoryCluster cluster = new MemoryCluster();

    private boolean isMp4;
    private boolean isLive;
    private int segments;

    static IntStream seeds() {
        return IntStream.range(0, 8 * Flaw.values().length);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aLadderIsMixedEverywhereOrNowhere(int seed) throws Exception {
        SplittableRandom random = new SplittableRandom(seed);
        Flaw flaw = Flaw.values()[seed / 4 % Flaw.values().length];
        isMp4 = seed % 2 == 0;
        isLive = seed % 4 < 2;
        segments = random.nextInt(6, MOST_SEGMENTS);
        int rungs = random.nextInt(2, 5);
        int flawed = random.nextInt(flaw.options.isEmpty() ? 1 : 0, rungs);
        List<String> variants = new ArrayList<>();
        for (int rung = 0; rung < rungs; rung++) {
            variants.add(write(rung, rung == flawed ? flaw : Flaw.NONE, random.nextInt(1, segments)));
        }
        Collections.shuffle(variants, random);
        publish(Files.writeString(folder.resolve("master.m3u8"), "#EXTM3U\n" + String.join("", variants)));
        long late = random.nextLong();
        cluster.isLate = key ->
                SegmentKey.track(key) >= TrackLayout.FIRST_MEDIA_TRACK && (late >> SegmentKey.sequence(key) & 1) == 1;

        List<String> published = links("show/master.m3u8", PlaylistLine::isUri);
        List<String> first = links("show/master.m3u8", PlaylistLine::isUri, PAGE);
        List<String> second = links("show/hearthcast-auto-master.m3u8", PlaylistLine::isUri, PAGE);

        assertThat(published).hasSize(rungs);
        if (flaw != Flaw.NONE && flaw != Flaw.SIMPLER_PROFILE) {
            assertThat(first).as("%s", flaw).isEqualTo(published).isEqualTo(second);
            return;
        }
        List<String> automatic =
                first.stream().filter(link -> link.contains("hearthcast-auto-")).toList();
        assertThat(first.stream().filter(link -> !automatic.contains(link))).isEqualTo(published);
        assertThat(automatic.stream().map(link -> link.split("/", -1)[1]))
                .as("one for each rung but the lowest")
                .containsExactlyInAnyOrderElementsOf(IntStream.range(0, rungs - 1)
                        .mapToObj(rung -> "v" + rung)
                        .toList());
        assertThat(second).containsExactly(first.getFirst());
        assertThat(first.getFirst()).startsWith("show/v0/hearthcast-auto-");
        for (String stream : automatic) {
            List<String> chosen = links(stream, PlaylistLine::isUri, PAGE);
            assertThat(chosen).hasSize(segments);
            for (int n = 0; n < segments; n++) {
                Path rung = folder.resolve((late >> n & 1) == 1 ? "v" + (rungs - 1) : stream.split("/", -1)[1]);
                assertThat(new String(cluster.get(chosen.get(n), PAGE).body(), ISO_8859_1))
                        .isEqualTo((isMp4 ? Files.readString(rung.resolve("init.mp4"), ISO_8859_1) : "")
                                + Files.readString(rung.resolve(n + ".seg"), ISO_8859_1));
            }
        }
        List<String> maps = new ArrayList<>();
        for (String playlist : first) {
            maps.addAll(links(playlist, line -> line.tag().equals("EXT-X-MAP"), PAGE));
        }
        assertThat(maps)
                .as("a player that changes stream loads a map")
                .hasSize(isMp4 ? 2 * rungs - 1 : 0)
                .doesNotHaveDuplicates();
        if (isMp4) {
            assertThat(folder.resolve("v0/init.mp4"))
                    .hasBinaryContent(cluster.get(maps.getFirst(), PAGE).body());
        }
    }

    /** Returns its lines of the top playlist. What an initialisation states holds for the whole rung. */
    private String write(int rung, Flaw flaw, int flawedSegment) throws Exception {
        Path odd = encoding(rung, flaw.options);
        Path usual = isMp4 && flaw != Flaw.NO_KEY_FRAME ? odd : encoding(rung, "");
        Path to = Files.createDirectory(folder.resolve("v" + rung));
        StringBuilder playlist = new StringBuilder("#EXTM3U\n#EXT-X-VERSION:7\n#EXT-X-TARGETDURATION:1\n");
        if (isMp4) {
            Files.copy(usual.resolve("init.mp4"), to.resolve("init.mp4"));
            playlist.append("#EXT-X-MAP:URI=\"init.mp4\"\n");
        }
        for (int n = 0; n < segments; n++) {
            Files.copy((n == flawedSegment ? odd : usual).resolve(n + ".seg"), to.resolve(n + ".seg"));
            playlist.append("#EXTINF:1,\n").append(n).append(".seg\n");
        }
        Files.writeString(to.resolve("index.m3u8"), playlist + (isLive ? "" : "#EXT-X-ENDLIST\n"));
        return """
                #EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="a%1$d",NAME="main",LANGUAGE="%2$s"
                #EXT-X-STREAM-INF:BANDWIDTH=%3$d,RESOLUTION=160x90,CODECS="%4$s",AUDIO="a%1$d"
                v%1$d/index.m3u8
                """.formatted(rung, flaw == Flaw.OTHER_LANGUAGE ? "fr" : "en", 800_000 >> rung, flaw.codecs);
    }

    private Path encoding(int rung, String options) throws Exception {
        Path made = encodings.resolve(rung + " " + isMp4 + options.replace('/', ' '));
        if (!Files.exists(made)) {
            Ffmpeg.run(
                    made,
                    Ffmpeg.source(MOST_SEGMENTS) + Ffmpeg.CODECS + options + " -threads 1 -s " + (64 - 8 * rung)
                            + "x32 -f hls -hls_time 1 -hls_list_size 0 -hls_flags split_by_time -hls_segment_type "
                            + (isMp4 ? "fmp4" : "mpegts") + " -hls_segment_filename %d.seg index.m3u8");
        }
        return made;
    }

    private List<String> links(String playlist, Predicate<PlaylistLine> wanted, String... headers) throws Exception {
        return PlaylistLine.split(new String(cluster.get(playlist, headers).body(), ISO_8859_1)).stream()
                .filter(wanted)
                .map(line -> URI.create(playlist)
                        .resolve(Objects.requireNonNull(line.uri()))
                        .toString())
                .toList();
    }

    private void publish(Path top) throws Exception {
        if (!isLive) {
            cluster.publish(top, "show");
            return;
        }
        LiveStream stream = new LiveStream(top, 60_000, _ -> {});
        stream.start(cluster, "show", 1_000_000);
        for (int turn = 0; turn < 20; turn++) {
            stream.poll(cluster, 1_000_000 + 100 * turn);
        }
    }
}
