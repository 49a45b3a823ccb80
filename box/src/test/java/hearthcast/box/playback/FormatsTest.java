package hearthcast.box.playback;

import static hearthcast.origin.source.Cdn.media;
import static hearthcast.origin.source.Cdn.ok;
import static hearthcast.origin.source.Cdn.status;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hearthcast.BadInput;
import hearthcast.client.hls.Initialization;
import hearthcast.client.hls.Initialization.Stretch;
import hearthcast.client.index.Ffmpeg;
import hearthcast.core.catalog.Title;
import hearthcast.origin.format.Containers;
import hearthcast.origin.format.Samples;
import hearthcast.publisher.ondemand.Edition;
import hearthcast.publisher.read.Input;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.zip.DeflaterInputStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What real packagers write passes when it is fetched, and what is not the file that its manifest names does not. */
class FormatsTest extends PackageStage {
    private static final String HLS = "-f hls -hls_time 1 -hls_playlist_type vod ";
    private static final String SUBTITLES = "#EXT-X-MEDIA:TYPE=SUBTITLES,URI=\"s.m3u8\"\n";
    private static final String KEYED = "#EXT-X-KEY:METHOD=%s,URI=\"k.key\"\n";

    FormatsTest() throws IOException {
        keys = Input.Keys.ALL;
    }

    @BeforeEach
    void serveTheFolder() throws IOException {
        write("in.vtt", "WEBVTT\n\n00:00.000 --> 00:01.000\nHello\n\n00:02.500 --> 00:03.000\nBye\n");
        cdn.script = ask -> {
            Path file = folder.resolve(ask.path().substring(1));
            try {
                return Files.exists(file) ? ok(Files.readAllBytes(file)) : status(404);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        };
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            a.m3u8 | -hls_segment_type fmp4 -hls_flags single_file
            a.m3u8 | -hls_key_info_file key.txt
            a.m3u8 | -hls_key_info_file key.txt -hls_flags single_file -start_number 7
            a.mpd  | -c:v libvpx -c:a libopus -ar 48000 -f dash -seg_duration 1 -dash_segment_type webm
            a.m3u8 | -vn -f segment -segment_time 1 -segment_list a.m3u8 %d.aac
            """)
    void ffmpegsPackagesPass(String top, String options) throws Exception {
        write("k.key", "0123456789abcdef0123456789abcdef\n");
        write("key.txt", "k.key\nk.key\n");
        Ffmpeg.run(
                folder,
                Ffmpeg.source(3)
                        + Ffmpeg.CODECS
                        + (options.startsWith("-hls") ? HLS : "")
                        + options
                        + (options.contains(top) ? "" : " " + top));

        assertThat(publish(edition("/" + top)).tracks().getLast().segments()).isGreaterThanOrEqualTo(3);
    }

    @Test
    void ffmpegsSubtitlesAndThumbnailsPass() throws Exception {
        Ffmpeg.run(folder, "-i in.vtt s.vtt s.srt s.ass s.ttml s.lrc");
        Ffmpeg.run(folder, Ffmpeg.source(1) + " -frames:v 1 t.jpg -frames:v 1 t.png");
        write("empty", "");
        write("comments", "; A licence.\n".repeat(100) + Files.readString(folder.resolve("s.ass")));
        write("a.ts", media("video"));
        write("v.m3u8", playlist("", "a.ts"));
        write("t.m3u8", playlist("", "t.jpg", "t.png"));
        write("s.m3u8", playlist("", "empty", "s.vtt", "s.srt", "s.ass", "s.ttml", "s.lrc", "comments"));
        write("top.m3u8", master("v.m3u8") + SUBTITLES + "#EXT-X-IMAGE-STREAM-INF:URI=\"t.m3u8\"\n");

        for (String top : List.of("/top.m3u8", "/s.m3u8")) {
            publish(edition(top));
            assertThat(played("s.m3u8")).hasSize(7).last().asString().contains("Hello");
        }
    }

    @Test
    void shakasPackedAudioAndSampleEncryptionPassAndShowTheirTimestamps() throws Exception {
        Ffmpeg.run(folder, Ffmpeg.source(3) + Ffmpeg.CODECS + "in.mp4");
        write("k.key", media("123456789abcdef"));
        NpmTools.shakaPackager(
                folder,
                "in=in.mp4,stream=video,segment_template=v$Number$.ts in=in.mp4,stream=audio,segment_template=a$Number$.aac"
                        + " in=in.mp4,stream=video,init_segment=i.mp4,segment_template=v$Number$.m4s"
                        + " in=in.vtt,stream=text,segment_template=s$Number$.vtt --segment_duration 1"
                        + " --enable_raw_key_encryption --protection_scheme cbcs --clear_lead 0 --hls_key_uri k.key"
                        + " --keys key_id=%1$s:key=%1$s --hls_master_playlist_output top.m3u8"
                                .formatted("00313233343536373839616263646566"));
        publish(edition("/top.m3u8"));

        assertThat(cluster.text("show/k.key")).isEqualTo(media("123456789abcdef"));
        for (String file : List.of("v3.ts", "a3.aac", "v3.m4s")) {
            assertThat(Containers.startMs(bytes(file), bytes("i.mp4")).orElseThrow())
                    .isBetween(1900L, 2200L);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"--ad_cues 1;2", "--ad_cues 1;2 --dash_force_segment_list"})
    void shakasPeriodsThatPlayAFileThroughAreOneStretch(String options) throws Exception {
        packageWithShaka(options);
        Title title = publish(edition("/m.mpd"));

        for (int track : List.of(2, 3)) {
            assertThat(Initialization.stretches(title, track, cluster.stored::get))
                    .singleElement()
                    .satisfies(one -> assertThat(startsS(one)).containsExactly(0L, 1L, 2L));
        }
    }

    @Test
    void anAdBetweenPeriodsThatEachListAllOfAFileIsPlayedInItsPlace() throws Exception {
        packageWithShaka("--ad_cues 2 --dash_force_segment_list");
        Files.copy(folder.resolve("v.mp4"), folder.resolve("ad.mp4"));
        String text = Files.readString(folder.resolve("m.mpd"));
        String first = text.substring(text.indexOf("<Period"), text.indexOf("</Period>")) + "</Period>";
        String ad = first.replace("v.mp4", "ad.mp4").replace("id=\"0\" duration=\"PT2S\"", "duration=\"PT3S\"");
        write("m.mpd", text.replace(first, first + ad).replace("Duration=\"PT3S\"", "Duration=\"PT6S\""));
        Title title = publish(edition("/m.mpd"));
        int video = title.tracks().get(2).segments() == 6 ? 2 : 3;

        assertThat(Initialization.stretches(title, video, cluster.stored::get))
                .map(one -> one.startMs().orElseThrow() + "-" + one.endMs().orElseThrow() + " " + startsS(one))
                .containsExactly("0-2000 [0, 1]", "2000-5000 [0, 1, 2]", "5000-6000 [2]");
    }

    @Test
    void aPackageWithASegmentUnderAnotherKeyIsRefused() throws Exception {
        byte[] key = media("fifteen bytes..").getBytes(UTF_8);
        Files.write(folder.resolve("k.key"), key);
        Files.write(folder.resolve("a.ts"), Samples.encrypted(Samples.packets(0), new byte[16], 0));
        Files.write(folder.resolve("b.ts"), Samples.encrypted(Samples.packets(2000), key, 1));
        write("v.m3u8", playlist(KEYED.formatted("AES-128"), "a.ts", "b.ts"));

        assertThatThrownBy(() -> publish(edition("/v.m3u8"))).hasMessageContaining("k.key does not decrypt a.ts");
        assertThat(cluster.titles).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "\r\n", "[12:30] Down for repairs", "GIF89a\1\0\1\0"})
    void aLonePlaylistsSegmentsHaveToBeOfOneKind(String answer) throws Exception {
        Files.write(folder.resolve("1"), Samples.packets(0));
        write("2", answer);
        write("v.m3u8", playlist("", "1", "2"));

        assertThatThrownBy(() -> edition("/v.m3u8")).hasMessageContaining("not sound or video");
    }

    @ParameterizedTest
    @CsvSource({"2, gzip, false", "1, UTF-16LE, false", "2, gzip, true", "2, UTF-16BE, true", "init, UTF-16LE, false"})
    void aMessageThatIsNoTextIsNoSegment(String name, String encoding, boolean isEncrypted) throws Exception {
        for (String file : List.of("init", "1", "2")) {
            byte[] clear = Samples.packets(0);
            Files.write(folder.resolve(file), isEncrypted ? Samples.encrypted(clear, new byte[16], 0) : clear);
        }
        try (var file = Files.newOutputStream(folder.resolve(name));
                var out = encoding.equals("gzip") ? new GZIPOutputStream(file) : file) {
            out.write("Gateway Timeout: try again later"
                    .getBytes(encoding.equals("gzip") ? UTF_8 : Charset.forName(encoding)));
        }
        String key = isEncrypted ? "#EXT-X-KEY:METHOD=AES-128,URI=\"skd://key\"\n" : "";
        write("v.m3u8", playlist(key + "#EXT-X-MAP:URI=\"init\"\n", "1", "2"));

        assertThatThrownBy(() -> edition("/v.m3u8")).hasMessageContainingAll(name, "error message", "--any-format");
    }

    @ParameterizedTest
    @CsvSource({"ISO-8859-1, false", "windows-1251, false", "zlib, false", "noise, false", "zlib, true", "noise, true"})
    void norIsAnyOtherAnswerThatIsNotWhatThePlaylistDeclares(String kind, boolean isEncrypted) throws Exception {
        byte[] clear = Samples.packets(0);
        Files.write(folder.resolve("1"), isEncrypted ? Samples.encrypted(clear, new byte[16], 0) : clear);
        byte[] page = "<html>Service Unavailable</html>".getBytes(UTF_8);
        Files.write(
                folder.resolve("2"),
                switch (kind) {
                    case "ISO-8859-1" -> "Accès refusé: trop de sessions.\n".getBytes(Charset.forName(kind));
                    case "zlib" -> new DeflaterInputStream(new ByteArrayInputStream(page)).readAllBytes();
                    case "noise" -> Arrays.copyOf(Samples.encrypted(clear, page, 0), 100);
                    default -> "Сервер временно недоступен, повторите позднее.\r\n".getBytes(Charset.forName(kind));
                });
        write("v.m3u8", playlist(isEncrypted ? "#EXT-X-KEY:METHOD=AES-128,URI=\"skd://key\"\n" : "", "1", "2"));

        assertThatThrownBy(() -> edition("/v.m3u8")).hasMessageContainingAll("2: ", "error message", "--any-format");
    }

    @Test
    void encryptedSegmentsMayStandBesideClearOnes() throws Exception {
        Files.write(folder.resolve("1"), Samples.encrypted(Samples.packets(0), new byte[16], 0));
        Files.write(folder.resolve("2"), Samples.packets(2000));
        Files.write(folder.resolve("3"), Arrays.copyOf(Samples.packets(4000), 2 * 188));
        write(
                "v.m3u8",
                playlist("#EXT-X-KEY:METHOD=AES-128,URI=\"skd://key\"\n", "1", "#EXT-X-KEY:METHOD=NONE\n2", "3"));

        assertThat(publish(edition("/v.m3u8")).tracks().getLast().segments()).isEqualTo(3);
    }

    @ParameterizedTest
    @ValueSource(strings = {"1.sub", "k.key", "about.json"})
    void whatCannotBeToldFromAMessageNeedsTheFlagThatItsRefusalNames(String name) throws Exception {
        for (var file : Map.of("1.sub", "WEBVTT", "k.key", media("key"), "about.json", "{}", "a.ts", media("video"))
                .entrySet()) {
            write(file.getKey(), file.getKey().equals(name) ? "{1}{25}Good day." : file.getValue());
        }
        write("v.m3u8", playlist(KEYED.formatted("SAMPLE-AES"), "a.ts"));
        write("s.m3u8", playlist("", "1.sub"));
        write("top.m3u8", master("v.m3u8") + SUBTITLES + "#EXT-X-SESSION-DATA:DATA-ID=\"a\",URI=\"about.json\"\n");

        assertThatThrownBy(() -> publish(edition("/top.m3u8")))
                .isInstanceOf(BadInput.class)
                .hasMessageContainingAll(name, "--any-format");
        List<String> top = List.of(cdn.url("/top.m3u8").toString());
        publish(new Edition(new Input(top, cdn.access(), keys, Input.Flag.PUBLIC_URLS, Input.Flag.ANY_FORMAT)));
        assertThat(cluster.text("show/" + name)).isEqualTo("{1}{25}Good day.");
    }

    private void packageWithShaka(String options) throws Exception {
        Ffmpeg.run(folder, Ffmpeg.source(3) + Ffmpeg.CODECS + "in.mp4");
        NpmTools.shakaPackager(
                folder,
                "in=in.mp4,stream=video,output=v.mp4 in=in.vtt,stream=text,output=t.mp4 --segment_duration 1"
                        + " --mpd_output m.mpd " + options);
    }

    private List<Long> startsS(Stretch stretch) {
        return stretch.segments().stream()
                .map(key -> Containers.startMs(cluster.stored.get(key), stretch.initialization()))
                .map(startMs -> startMs.orElseThrow() / 1000)
                .toList();
    }

    private byte[] bytes(String name) throws IOException {
        return Files.readAllBytes(folder.resolve(name));
    }
}
