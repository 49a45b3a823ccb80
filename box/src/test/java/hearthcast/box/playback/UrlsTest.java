package hearthcast.box.playback;

import static hearthcast.origin.source.Cdn.media;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hearthcast.BadInput;
import hearthcast.client.index.Ffmpeg;
import hearthcast.client.index.PlaylistLine;
import hearthcast.origin.source.SourceAccess;
import hearthcast.publisher.channel.LiveStream;
import hearthcast.publisher.ondemand.Edition;
import hearthcast.publisher.ondemand.EditionUpload;
import hearthcast.publisher.read.Input;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Publishing from a real nginx. */
class UrlsTest {
    private static final String RULES = """
            location /bearer/ { if ($http_authorization != "Bearer s3cret") { return 401; } }
            location /signed/ { if ($arg_token != "s3cret") { return 403; } }
            location /noranges/ { max_ranges 0; }
            location /zipped/ { add_header Content-Encoding gzip; }
            location /moved/ { rewrite ^/moved/(.*)$ OWN/show/$1 redirect; }
            location /away/ { rewrite ^/away/(.*)$ OTHER/show/$1 redirect; }
            location /loop/ { return 302 $uri; }
            location = /show/numbered.ts { return 200 "\1number $arg_n"; }
            location /show/busy { if (-f $document_root/busy) { return 503; } }
            """;

    @TempDir
    Path root;

    @TempDir
    Path scratch;

    @AutoClose
    final MemoryCluster cluster = new MemoryCluster();

    @AutoClose
    Nginx nginx;

    @BeforeEach
    void start() throws Exception {
        nginx = new Nginx(scratch, root, RULES);
    }

    @Test
    void aLadderBehindAHeaderPlaysAsItDoesFromItsFolder() throws Exception {
        Ffmpeg.run(
                root.resolve("bearer"),
                Ffmpeg.source(3) + Ffmpeg.CODECS
                        + "-map 0 -map 1 -f dash -seg_duration 1 -single_file 1 -hls_playlist 1 show.mpd");
        String url = nginx.url(nginx.tls, "/bearer/master.m3u8");
        assertThatThrownBy(() -> publish(input(url)))
                .isInstanceOf(BadInput.class)
                .hasMessageContaining("certificate is not trusted");
        assertThatThrownBy(() -> publish(trusting(url)))
                .isInstanceOf(BadInput.class)
                .hasMessageContaining("status 401; --header");

        publish(trusting(url, "Authorization: Bearer s3cret"));
        assertThat(Ffmpeg.frames(scratch, cluster.url("show/master.m3u8")))
                .hasSizeGreaterThan(50)
                .isEqualTo(Ffmpeg.frames(
                        scratch, root.resolve("bearer/master.m3u8").toString()));
    }

    @Test
    void tokensReachTheSourceAndNoPlayer() throws Exception {
        playlist("signed/v.m3u8", "a.ts", "b.ts?token=s3cret");
        write("signed/a.ts", "a");
        write("signed/b.ts", "b");
        publish(input(nginx.url(nginx.own, "/signed/v.m3u8?token=s3cret")));

        assertThat(cluster.text("show/v.m3u8")).doesNotContain("s3cret");
        assertThat(segments("v.m3u8")).containsExactly("a", "b");
        assertThatThrownBy(() -> publish(input(nginx.url(nginx.own, "/signed/v.m3u8?token=wr0ng"))))
                .hasMessageContaining("status 403")
                .message()
                .doesNotContain("wr0ng");
    }

    @Test
    void everyFormOfUriLeadsToTheGateway() throws Exception {
        playlist(
                "show/v.m3u8",
                nginx.url(nginx.own, "/show/a.ts"),
                "/show/b c.ts",
                "../ads/a.ts",
                "numbered.ts?n=1",
                "numbered.ts?n=2",
                "//127.0.0.1:" + nginx.own + "/noranges/a.ts",
                "/zipped/a.ts");
        write("show/a.ts", "a");
        write("show/b c.ts", "b");
        write("ads/a.ts", "ad");
        write("noranges/a.ts", "whole");
        try (OutputStream zipped = new GZIPOutputStream(Files.newOutputStream(write("zipped/a.ts", "")))) {
            zipped.write(media("unzipped").getBytes(StandardCharsets.UTF_8));
        }
        Input moved = input(nginx.url(nginx.own, "/moved/v.m3u8"));
        publish(new Input(moved.manifests(), moved.access(), Input.Flag.PUBLIC_URLS));

        assertThat(segments("v.m3u8")).containsExactly("a", "b", "ad", "number 1", "number 2", "whole", "unzipped");
        assertThat(cluster.text("show/b%20c.ts")).isEqualTo(media("b"));
        assertThat(cluster.text("show/v.m3u8")).doesNotContain("//");
    }

    @Test
    void onlyAllowedHostsAreAskedAndOnlyItsOwnGetsAHeader() throws Exception {
        write("show/a.ts", "a");
        playlist("show/direct.m3u8", nginx.url(nginx.other, "/show/a.ts"));
        playlist("show/redirected.m3u8", "/away/a.ts");
        String allow = "127.0.0.1:" + nginx.other;
        for (String path : List.of("/show/direct.m3u8", "/show/redirected.m3u8", "/away/direct.m3u8")) {
            assertThatThrownBy(() -> publish(input(nginx.url(nginx.own, path))))
                    .isInstanceOf(BadInput.class)
                    .hasMessageContainingAll(allow, "--allow-host");
        }
        assertThat(nginx.requests(nginx.other)).isEmpty();

        for (String name : List.of("direct.m3u8", "redirected.m3u8")) {
            String url = nginx.url(nginx.own, "/show/" + name);
            publish(new Input(
                    List.of(url),
                    SourceAccess.of(Input.url(url), List.of(allow), List.of("Authorization: s3cret"), "")));
            assertThat(segments(name)).containsExactly("a");
        }
        assertThat(nginx.requests(nginx.other)).isNotEmpty().noneMatch(line -> line.contains("s3cret"));
    }

    @Test
    void whatTheSourceRefusesIsNamed() throws Exception {
        playlist("show/v.m3u8", "none.ts");
        assertThatThrownBy(() -> publish(input(nginx.url(nginx.own, "/show/v.m3u8"))))
                .hasMessage(
                        "v.m3u8 line 4 (URI of EXTINF): %s: HTTP status 404", nginx.url(nginx.own, "/show/none.ts"));
        assertThatThrownBy(() -> publish(input(nginx.url(nginx.own, "/loop/v.m3u8"))))
                .hasMessageContaining("redirects more than");
        assertThatThrownBy(() -> publish(trusting(nginx.url(nginx.tls, "/moved/v.m3u8"), "127.0.0.1=A: b")))
                .hasMessageContaining("from HTTPS to plain HTTP");
        playlist("show/v.m3u8", scratch.resolve("key.pem").toUri().toString());
        assertThatThrownBy(() -> publish(input(nginx.url(nginx.own, "/show/v.m3u8"))))
                .hasMessageContaining("is not an HTTP URL");
        assertThat(cluster.stored).isEmpty();
    }

    @Test
    void aKeyServerOnTheSameHostStaysTheOneToAsk() throws Exception {
        write("show/a.ts", "a");
        write("show/v.m3u8", "#EXTM3U\n#EXT-X-KEY:METHOD=AES-128,URI=\"/keys/1\"\n#EXTINF:2,\na.ts\n");
        publish(input(nginx.url(nginx.own, "/show/v.m3u8")));

        assertThat(cluster.text("show/v.m3u8")).contains("URI=\"" + nginx.url(nginx.own, "/keys/1") + "\"");
        assertThat(nginx.requests(nginx.own)).noneMatch(line -> line.contains("/keys/"));
    }

    @Test
    void anMpdThatPointsToItsCdnIsReaddressed() throws Exception {
        Path folder = root.resolve("cdn");
        Ffmpeg.run(folder, Ffmpeg.source(3) + Ffmpeg.CODECS + "-map 0 -map 1 -f dash -seg_duration 1 show.mpd");
        write(
                "show/show.mpd",
                Files.readString(folder.resolve("show.mpd"))
                        .replace(".m4s\"", ".m4s?token=s3cret&amp;a=b\"")
                        .replace("<Period", "<BaseURL>" + nginx.url(nginx.own, "/cdn/") + "</BaseURL><Period"));
        publish(input(nginx.url(nginx.own, "/show/show.mpd")));
        nginx.close();

        assertThat(cluster.text("show/show.mpd")).doesNotContain("s3cret", "BaseURL");
        assertThat(Ffmpeg.frames(scratch, cluster.url("show/show.mpd")))
                .hasSizeGreaterThan(50)
                .isEqualTo(Ffmpeg.frames(scratch, folder.resolve("show.mpd").toString()));
    }

    @Test
    void aLiveSourceIsFollowedThroughFreshTokensAndAFailure() throws Exception {
        List<String> notices = new CopyOnWriteArrayList<>();
        for (int i = 0; i < 3; i++) {
            write("show/busy" + i + ".ts", "segment " + i);
        }
        playlist("show/v.m3u8", "busy0.ts?t=1");
        LiveStream stream = new LiveStream(input(nginx.url(nginx.own, "/show/v.m3u8")), 0, notices::add);
        stream.start(cluster, "show", 0);

        write("busy", "");
        playlist("show/v.m3u8", "busy0.ts?t=2", "busy1.ts?t=2");
        stream.poll(cluster, 2000);
        Files.delete(root.resolve("busy"));
        playlist("show/v.m3u8", "busy0.ts?t=3", "busy1.ts?t=3", "busy2.ts?t=3");
        stream.poll(cluster, 4000);

        assertThat(segments("v.m3u8")).containsExactly("segment 0", "segment 1", "segment 2");
        assertThat(cluster.text("show/v.m3u8")).doesNotContain("DISCONTINUITY", "t=");
        assertThat(notices).singleElement().asString().contains("busy1.ts: HTTP status 503");
        assertThat(nginx.requests(nginx.own))
                .filteredOn(line -> line.startsWith("200 /show/busy"))
                .hasSize(3);
    }

    private static Input input(String url) {
        return new Input(List.of(url), SourceAccess.of(Input.url(url), List.of(), List.of(), ""));
    }

    private Input trusting(String url, String... headers) throws IOException {
        return new Input(
                List.of(url), SourceAccess.of(Input.url(url), List.of(), List.of(headers), nginx.certificate()));
    }

    private void publish(Input input) throws Exception {
        new EditionUpload(cluster, (_, _) -> {}).publish(new Edition(input), "show");
    }

    /** Each without the byte that makes it no text. */
    private List<String> segments(String playlist) throws Exception {
        List<String> contents = new CopyOnWriteArrayList<>();
        for (PlaylistLine line : PlaylistLine.split(cluster.text("show/" + playlist))) {
            if (line.isUri()) {
                contents.add(cluster.text("show/" + line.text()).substring(1));
            }
        }
        return contents;
    }

    private void playlist(String path, String... uris) throws IOException {
        write(path, "#EXTM3U\n#EXT-X-TARGETDURATION:2\n#EXTINF:2,\n" + String.join("\n#EXTINF:2,\n", uris) + "\n");
    }

    private Path write(String path, String text) throws IOException {
        Files.createDirectories(root.resolve(path).getParent());
        return Files.writeString(root.resolve(path), path.endsWith(".ts") ? media(text) : text);
    }
}
