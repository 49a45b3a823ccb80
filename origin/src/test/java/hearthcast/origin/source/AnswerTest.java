package hearthcast.origin.source;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hearthcast.origin.format.FileRole;
import hearthcast.origin.source.HttpSource.Patience;
import hearthcast.origin.source.HttpSource.Refused;
import java.io.BufferedReader;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Answers whose headers disagree with each other or with their bodies. The file is "abcdef", and a bar ends a line. */
class AnswerTest {
    @AutoClose
    final ServerSocket server = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());

    private final URI url = URI.create("http://127.0.0.1:" + server.getLocalPort() + "/a");
    private final HttpSource source =
            new HttpSource(SourceAccess.of(url, List.of(), List.of(), ""), new Patience(Duration.ofMinutes(1), 30, 1));

    AnswerTest() throws IOException {}

    @ParameterizedTest
    @ValueSource(
            strings = {
                "200 OK|Transfer-Encoding: chunked|Content-Length: 6||6|abcdef|0||",
                "200 OK|Transfer-Encoding: identity, chunked||6|abcdef|0||",
                "200 OK|Transfer-Encoding: identity||abc",
                "200 OK|Content-Length: 3|Content-Length: 6||abcdef"
            })
    void aFileWhoseEndIsInDoubtIsRefused(String answer) {
        serve(answer);

        assertThatThrownBy(() -> source.whole(url, 99, FileRole.ANYTHING)).isInstanceOf(Refused.class);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "206 OK|Content-Range: bytes 2-3/6|Content-Length: 6||abcdef",
                "206 OK|Content-Range: bytes 2-3/6|Transfer-Encoding: chunked||6|abcdef|0||",
                "206 OK|Content-Range: bytes 2-3/*||abcdef"
            })
    void aBodyThatIsLongerThanItsRangeIsRefused(String answer) {
        serve(answer);

        assertThatThrownBy(() -> source.read(url, 2, 2, 6)).hasMessageContaining("longer than its Content-Range");
    }

    @Test
    void aRangeWithStatus200IsNotTheWholeFile() {
        serve("200 OK|Content-Range: bytes 0-1/6|Content-Length: 2||ab");

        assertThatThrownBy(() -> source.stat(url, FileRole.ANYTHING)).hasMessageContaining("part of the file");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "206 OK|Content-Range: bytes 2-3/6|Transfer-Encoding: Chunked||2|cd|0||",
                "200 OK|Content-Range: bytes 2-3/6|Content-Length: 6||abcdef",
                "200 OK|Transfer-Encoding: identity|Content-Length: 6|Content-Length: 6||abcdef"
            })
    void anOddAnswerWithOneMeaningIsRead(String answer) throws IOException {
        serve(answer);

        assertThat(source.read(url, 2, 2, 6)).asString().isEqualTo("cd");
    }

    @ParameterizedTest
    @ValueSource(strings = {"15", "Mon, 01 Jan 2024 00:00:15 GMT"})
    void aSourceSaysWhenToReturnInSecondsOrByItsOwnClock(String when) {
        serve("429 Busy|Date: Mon, 01 Jan 2024 00:00:00 GMT|Retry-After: " + when + "|Content-Length: 0||");

        assertThatThrownBy(() -> source.stat(url, FileRole.ANYTHING))
                .cause()
                .hasFieldOrPropertyWithValue("retryAfter", Duration.ofSeconds(15));
    }

    @ParameterizedTest
    @ValueSource(strings = {"gzip, aws-chunked", "aws-chunked,GZIP", "identity|Content-Encoding: gzip"})
    void aFileIsInflatedWhateverElseItsEncodingLists(String codings) throws IOException {
        var packed = new ByteArrayOutputStream();
        try (var out = new GZIPOutputStream(packed)) {
            out.write("abcdef".getBytes(UTF_8));
        }
        serve("200 OK|Content-Encoding: %s|Content-Length: %d||%s"
                .formatted(codings, packed.size(), packed.toString(ISO_8859_1)));

        assertThat(source.whole(url, 99, FileRole.ANYTHING).bytes()).asString().isEqualTo("abcdef");
    }

    @Test
    void whatCameUnaskedOnAKeptConnectionIsNotTheNextAnswer() throws IOException {
        byte[] answers = "HTTP/1.1 200 OK|Content-Length: 6||abcdefHTTP/1.1 408 Idle|Content-Length: 0||"
                .replace("|", "\r\n")
                .getBytes(ISO_8859_1);
        Thread.startVirtualThread(() -> {
            while (!server.isClosed()) {
                try (Socket caller = server.accept()) {
                    var lines = new BufferedReader(new InputStreamReader(caller.getInputStream(), UTF_8));
                    lines.lines().takeWhile(line -> !line.isEmpty()).forEach(_ -> {});
                    caller.getOutputStream().write(answers);
                    var _ = lines.readLine();
                } catch (IOException _) {
                    // The caller has left, or the test is over.
                }
            }
        });

        for (int read = 0; read < 3; read++) {
            assertThat(source.whole(url, 99, FileRole.ANYTHING).bytes())
                    .asString()
                    .isEqualTo("abcdef");
        }
    }

    private void serve(String answer) {
        byte[] bytes = ("HTTP/1.1 " + answer.replaceFirst("\\|", "|Connection: close|"))
                .replace("|", "\r\n")
                .getBytes(ISO_8859_1);
        Thread.startVirtualThread(() -> {
            while (!server.isClosed()) {
                try (Socket caller = server.accept()) {
                    var lines = new BufferedReader(new InputStreamReader(caller.getInputStream(), UTF_8));
                    lines.lines().takeWhile(line -> !line.isEmpty()).forEach(_ -> {});
                    caller.getOutputStream().write(bytes);
                } catch (IOException _) {
                    // The caller has read enough, or the test is over.
                }
            }
        });
    }
}
