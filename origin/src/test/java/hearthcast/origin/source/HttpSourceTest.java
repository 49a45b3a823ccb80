package hearthcast.origin.source;

import static hearthcast.origin.source.Cdn.ok;
import static hearthcast.origin.source.Cdn.status;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hearthcast.common.io.Json;
import hearthcast.origin.format.FileRole;
import hearthcast.origin.source.Cdn.Reply;
import hearthcast.origin.source.HttpSource.Patience;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class HttpSourceTest {
    private static final Patience ONCE = new Patience(Duration.ofSeconds(20), 30, 1);

    @AutoClose
    final Cdn cdn = new Cdn();

    HttpSourceTest() throws IOException {}

    @ParameterizedTest
    @CsvSource(delimiter = ',', textBlock = """
            ?token=1      , http://h/a/b.m3u8?token=1
            c.ts?acl=a|b  , http://h/a/c.ts?acl=a%7Cb
            ../../c.ts    , http://h/c.ts
            x//y/./c.ts#t , http://h/a/x//y/c.ts
            //u:p@g:81    , http://g:81/
            c.ts?u=/../d  , http://h/a/c.ts?u=/../d
            ..            , http://h/
            """)
    void urlsResolveAsInAPlayer(String text, String url) {
        assertThat(Urls.resolve(URI.create("http://h/a/b.m3u8?old=/x"), text)).hasToString(url);
    }

    @ParameterizedTest
    @ValueSource(strings = {"/a//b.ts", "/a;s=1,2/b+c~(1).ts", "/exp=1~acl=*/b.ts"})
    void aRequestIsAsItsUrlWasSignedWithNoHeaderOfTheClientsOwn(String path) throws Exception {
        cdn.script =
                ask -> Cdn.ok(ask.path() + " " + new TreeSet<>(ask.headers().keySet()));
        var direct = new HttpSource(cdn.access(), new HttpSource.Patience(Duration.ofMinutes(1), 30, 1));

        assertThat(direct.whole(cdn.url(path), 999, FileRole.ANYTHING).bytes())
                .asString()
                .isEqualTo(path + " [Accept, Connection, Host, User-agent]");
    }

    @Test
    void aRedirectToAQueryKeepsTheFileAndEveryHeader() throws Exception {
        cdn.script = ask -> ask.query().isEmpty()
                ? status(302, "Location: ?acl=a|b")
                : ok(String.join(" ", ask.path(), ask.query(), ask.header("Origin"), ask.header("Sec-Token")));
        HttpSource source = new HttpSource(cdn.access("Origin: https://tv.example", "Sec-Token: 1"), ONCE);

        assertThat(text(source, "/show/a.m3u8")).isEqualTo("/show/a.m3u8 acl=a|b https://tv.example 1");
    }

    @Test
    void cookiesGoWhereTheyBelongAsTheyWereSet() throws Exception {
        cdn.script = ask -> ask.name().equals("top")
                ? status(
                        302,
                        "Location: /show/v",
                        "Set-Cookie: pass=exp=1~acl=/*; Max-Age=60; Path=/; SameSite=None",
                        "Set-Cookie: near=1",
                        "Set-Cookie: gone=1; Path=/; Expires=Thu, 01 Jan 1970 00:00:00 GMT",
                        "Set-Cookie: tls=1; Path=/; Secure",
                        "Set-Cookie: alien=1; Path=/; Domain=other.example")
                : ok(ask.header("Cookie"));
        HttpSource source = new HttpSource(cdn.access("Cookie: pass=old; own=1"), ONCE);

        assertThat(text(source, "/show/top")).isEqualTo("near=1; pass=exp=1~acl=/*; own=1");
        assertThat(text(source, "/shows/v")).isEqualTo("pass=exp=1~acl=/*; own=1");
    }

    @Test
    void anOriginCarriesOnWithThePublishersCookiesAndMirrorsAndRenewsThem() throws Exception {
        AtomicInteger pass = new AtomicInteger();
        cdn.script = ask -> ask.name().equals("top")
                ? ok("", "Set-Cookie: pass=" + pass + "; Path=/")
                : ask.path().startsWith("/a/")
                        ? status(503)
                        : ask.header("Cookie").equals("pass=" + pass) ? ok("video") : status(403);
        HttpSource publisher = new HttpSource(cdn.access(), ONCE);
        publisher.whole(cdn.url("/top"), 99, FileRole.MANIFEST);
        publisher.addMirrors(List.of(cdn.url("/a/").toString(), cdn.url("/b/").toString()));
        SourceAccess stored =
                Json.MAPPER.readValue(Json.MAPPER.writeValueAsBytes(publisher.access()), SourceAccess.class);
        HttpSource origin = new HttpSource(stored, ONCE);

        assertThat(origin.read(cdn.url("/a/1.ts"), 0, 5, 5)).asString().isEqualTo("video");
        assertThat(cdn.count("top")).isOne();
        pass.incrementAndGet();
        assertThat(origin.read(cdn.url("/a/2.ts"), 0, 5, 5)).asString().isEqualTo("video");
        assertThat(cdn.asked).filteredOn(ask -> ask.path().startsWith("/a/")).hasSize(1);
    }

    @Test
    void accessThatWasStoredWithoutASessionOpens() {
        String stored = "{\"hosts\":[{\"name\":\"h\",\"port\":80}],\"headers\":[],\"authorities\":\"\"}";

        assertThat(Json.MAPPER.readValue(stored, SourceAccess.class))
                .isEqualTo(SourceAccess.of(URI.create("http://h/"), List.of(), List.of(), ""));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', commentCharacter = '!', textBlock = """
            SOUND_OR_VIDEO | video/mp2t       | <!DOCTYPE html><title>Oops</title>          | false
            DATA           | application/xml  | <?xml version="1.0"?><Error><Code/></Error> | false
            SEGMENT        | text/plain       | {"error": "expired"}                        | false
            MANIFEST       | text/html        | Try again later                             | false
            SUBTITLES      | text/vtt         | <html lang="en">                            | false
            MANIFEST       | text/html        | #EXTM3U                                     | true
            SUBTITLES      | application/xml  | <?xml version="1.0"?><tt><body/></tt>       | true
            ANYTHING       | text/html        | <Period/>                                   | true
            JSON           | application/json | {"title": "Film"}                           | true
            KEY            | text/html        | 0123456789abcdef                            | true
            SOUND_OR_VIDEO | text/html        | G\u0001\u0002<html>                         | true
            """)
    void anErrorPageIsNeverTakenForTheFile(FileRole role, String type, String body, boolean isFile) throws Exception {
        cdn.script = _ -> ok(body, "Content-Type: " + type);
        HttpSource source = new HttpSource(cdn.access(), ONCE);
        URI url = cdn.url("/a.ts");

        if (isFile) {
            assertThat(source.whole(url, 99, role).bytes()).asString(UTF_8).isEqualTo(body);
        } else {
            assertThatThrownBy(() -> source.stat(url, role)).hasMessageContainingAll("a.ts", "web page");
            assertThatThrownBy(() -> source.whole(url, 99, role)).hasMessageContaining("web page");
            assertThatThrownBy(() -> source.range(url, 2, 3, HttpSource.ANY_SIZE, role))
                    .hasMessageContaining("web page");
        }
    }

    @Test
    void aFileOfAnotherSizeThanWasToldIsRefused() {
        cdn.script = _ -> ok("the whole segment");

        assertThatThrownBy(() -> new HttpSource(cdn.access(), ONCE).read(cdn.url("/a.ts"), 0, 9, 9))
                .hasMessageContaining("size is not what it was");
    }

    @Test
    void rangesThatTheServerShortensAreAskedForAgain() throws Exception {
        cdn.script = ask -> {
            int at = Integer.parseInt(ask.header("Range").replaceAll("bytes=|-.*", ""));
            return new Reply(
                    206,
                    "abcdefghij".substring(at, at + 2),
                    List.of("Content-Range: bytes %d-%d/10".formatted(at, at + 1)),
                    0);
        };

        assertThat(new HttpSource(cdn.access(), ONCE).read(cdn.url("/a.ts"), 1, 5, 10))
                .asString()
                .isEqualTo("bcdef");
    }

    @Test
    void anAnswerThatTricklesIsGivenUpAndAskedForAgain() throws Exception {
        String video = "v".repeat(100_000);
        cdn.script = _ -> new Reply(200, video, List.of(), cdn.asked.size() == 1 ? 50 : 0);

        assertThat(text(new HttpSource(cdn.access(), new Patience(Duration.ofSeconds(1), 30, 3)), "/a.ts"))
                .isEqualTo(video);
    }

    @Test
    void aFileHasOneVersionInTheSecondOfItsWritingAndLater() throws Exception {
        String date = "Mon, 01 Jan 2024 00:00:00 GMT";
        String answer =
                "HTTP/1.1 200 OK\r\nDate: " + date + "\r\nLast-Modified: " + date + "\r\nContent-Length: 1\r\n\r\nv";
        cdn.script = _ -> ok("v", "Last-Modified: " + date);
        try (ServerSocket server = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
            Thread.startVirtualThread(() -> {
                try (Socket caller = server.accept()) {
                    var lines = new BufferedReader(new InputStreamReader(caller.getInputStream(), UTF_8));
                    lines.lines().takeWhile(line -> !line.isEmpty()).forEach(_ -> {});
                    caller.getOutputStream().write(answer.getBytes(UTF_8));
                } catch (IOException _) {
                    // The caller fails for it.
                }
            });
            URI fresh = URI.create("http://127.0.0.1:" + server.getLocalPort() + "/a");
            HttpSource source = new HttpSource(SourceAccess.of(fresh, List.of("127.0.0.1"), List.of(), ""), ONCE);

            assertThat(source.stat(fresh, FileRole.ANYTHING)).isEqualTo(source.stat(cdn.url("/a"), FileRole.ANYTHING));
        }
    }

    @Test
    void aRangeThatIsRefusedForEndingLateDoesNotMakeTheFileEmpty() throws Exception {
        cdn.script = ask -> ask.header("Range").isEmpty() ? ok("WEBVTT") : status(416, "Content-Range: bytes */6");

        assertThat(new HttpSource(cdn.access(), ONCE)
                        .stat(cdn.url("/a.vtt"), FileRole.ANYTHING)
                        .size())
                .isEqualTo(6);
    }

    @ParameterizedTest
    @CsvSource({"#EXTM3U, false", "#EXTM3U #EXT-X-ENDLIST, true", "<MPD></MPD>, true"})
    void anAnswerThatMayHaveBrokenOffIsNotTakenForTheFile(String body, boolean marksItsEnd) throws Exception {
        try (ServerSocket server = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
            Thread.startVirtualThread(() -> {
                while (!server.isClosed()) {
                    try (Socket caller = server.accept()) {
                        var lines = new BufferedReader(new InputStreamReader(caller.getInputStream(), UTF_8));
                        lines.lines().takeWhile(line -> !line.isEmpty()).forEach(_ -> {});
                        caller.getOutputStream()
                                .write(("HTTP/1.1 200 OK\r\nConnection: close\r\n\r\n" + body).getBytes(UTF_8));
                    } catch (IOException _) {
                        // The caller has read enough, or the test is over.
                    }
                }
            });
            URI url = URI.create("http://127.0.0.1:" + server.getLocalPort() + "/a.ts");
            HttpSource source = new HttpSource(SourceAccess.of(url, List.of(), List.of(), ""), ONCE);

            assertThatThrownBy(() -> source.stat(url, FileRole.ANYTHING)).hasMessageContaining("--accept-unframed");
            assertThatThrownBy(() -> source.whole(url, 99, FileRole.ANYTHING))
                    .hasMessageContaining("--accept-unframed");
            if (marksItsEnd) {
                assertThat(source.whole(url, 99, FileRole.MANIFEST).bytes())
                        .asString()
                        .isEqualTo(body);
            } else {
                assertThatThrownBy(() -> source.whole(url, 99, FileRole.MANIFEST))
                        .isInstanceOf(HttpSource.Refused.class);
            }
            assertThat(new HttpSource(source.access(), ONCE, true)
                            .whole(url, 99, FileRole.ANYTHING)
                            .bytes())
                    .asString()
                    .isEqualTo(body);
            assertThatThrownBy(() -> source.read(url, 0, 3, 3)).hasMessageContaining("size is not what it was");
        }
    }

    @Test
    void oneFailureDoesNotHideTheOnlyMirrorThatHasTheFiles() throws Exception {
        AtomicInteger failures = new AtomicInteger();
        cdn.script = ask -> !ask.path().startsWith("/main/")
                ? status(404)
                : failures.getAndDecrement() > 0 ? status(503) : ok("video");
        HttpSource source = new HttpSource(cdn.access(), ONCE);
        source.addMirrors(
                List.of(cdn.url("/main/").toString(), cdn.url("/backup/").toString()));

        for (int round = 0; round < 2; round++) {
            failures.set(1);
            assertThatThrownBy(() -> source.read(cdn.url("/main/1.ts"), 0, 5, 5))
                    .hasMessageContaining("503");
            assertThat(source.read(cdn.url("/main/1.ts"), 0, 5, 5)).asString().isEqualTo("video");
        }
    }

    @Test
    void aMirrorThatIsDownIsNotWaitedForWhenTheOtherLacksAFile() throws Exception {
        cdn.script = ask ->
                ask.path().startsWith("/down/") ? status(503) : ask.name().equals("1.ts") ? ok("video") : status(404);
        HttpSource source = new HttpSource(cdn.access(), ONCE);
        source.addMirrors(
                List.of(cdn.url("/main/").toString(), cdn.url("/down/").toString()));
        source.read(cdn.url("/main/1.ts"), 0, 5, 5);

        for (int poll = 0; poll < 6; poll++) {
            assertThatThrownBy(() -> source.read(cdn.url("/main/2.ts"), 0, 5, 5))
                    .hasMessageContaining("404");
        }
        assertThat(cdn.asked).filteredOn(ask -> ask.path().startsWith("/down/")).hasSize(3);
    }

    @Test
    void anAnswerWithoutALengthIsHeldToThePaceThatItsFileNeeds() throws Exception {
        int size = 4_000_000;
        try (ServerSocket server = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
            Thread.startVirtualThread(() -> {
                try (Socket caller = server.accept()) {
                    caller.getOutputStream().write("HTTP/1.1 200 OK\r\n\r\n".getBytes(UTF_8));
                    for (int sent = 0; sent < size; sent += 20_000) {
                        caller.getOutputStream().write(new byte[20_000]);
                        Thread.sleep(50);
                    }
                } catch (IOException | InterruptedException _) {
                    // The caller has given up.
                }
            });
            URI url = URI.create("http://127.0.0.1:" + server.getLocalPort() + "/a.ts");
            HttpSource source = new HttpSource(
                    SourceAccess.of(url, List.of(), List.of(), ""), new Patience(Duration.ofSeconds(2), 2, 1));

            assertThatThrownBy(() -> source.read(url, 0, size, size)).hasMessageMatching(".*(too slowly|timed out).*");
        }
    }

    private String text(HttpSource source, String path) throws IOException {
        return new String(
                source.whole(cdn.url(path), 1 << 20, FileRole.ANYTHING).bytes(), UTF_8);
    }
}
