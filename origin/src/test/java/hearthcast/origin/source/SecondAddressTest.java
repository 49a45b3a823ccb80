package hearthcast.origin.source;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import hearthcast.origin.format.FileRole;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Only a JVM of its own can be given a file of hosts. */
@EnabledOnOs(OS.LINUX)
class SecondAddressTest {
    @TempDir
    Path folder;

    @Test
    void aSourceIsReadAtItsSecondAddressWhileItsFirstIsDown() throws Exception {
        try (Cdn cdn = new Cdn();
                Socket down = new Socket()) {
            int port = cdn.url("").getPort();
            cdn.script = _ -> Cdn.ok("video");
            down.bind(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.2"), port));

            assertThat(read("127.0.0.2 cdn.invalid\n127.0.0.1 cdn.invalid\n", port))
                    .isZero();
        }
    }

    @Test
    void anAddressThatHasFailedIsLeftAlone() throws Exception {
        try (Cdn cdn = new Cdn();
                var failing = new ServerSocket(cdn.url("").getPort(), 50, InetAddress.ofLiteral("127.0.0.2"))) {
            var isServed = new AtomicBoolean();
            var laterCalls = new AtomicInteger();
            cdn.script = _ -> {
                isServed.set(true);
                return Cdn.ok("video");
            };
            Thread.startVirtualThread(() -> {
                while (!failing.isClosed()) {
                    try (var _ = failing.accept()) {
                        laterCalls.addAndGet(isServed.get() ? 1 : 0);
                    } catch (IOException _) {
                        // The test is over.
                    }
                }
            });

            assertThat(read("127.0.0.2 cdn.invalid\n127.0.0.1 cdn.invalid\n", failing.getLocalPort()))
                    .isZero();
            assertThat(laterCalls).hasValue(0);
        }
    }

    @ParameterizedTest
    @CsvSource({"503, 1", "200, 1000"})
    void soIsOneThatAnswersWithAnErrorOrBreaksOff(int status, int length) throws Exception {
        try (Cdn cdn = new Cdn()) {
            int port = cdn.url("").getPort();
            cdn.script = _ -> Cdn.ok("video");
            HttpServer sick = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.2"), port), 0);
            sick.createContext("/", exchange -> {
                exchange.sendResponseHeaders(status, length);
                exchange.getResponseBody().write(1);
                exchange.getResponseBody().flush();
                exchange.getResponseBody().close();
            });
            sick.start();
            try {
                assertThat(read("127.0.0.2 cdn.invalid\n127.0.0.1 cdn.invalid\n", port))
                        .isZero();
            } finally {
                sick.stop(0);
            }
        }
    }

    private int read(String hosts, int port) throws Exception {
        return new ProcessBuilder(
                        System.getProperty("java.home") + "/bin/java",
                        "-Djdk.net.hosts.file=" + Files.writeString(folder.resolve("hosts"), hosts),
                        "-cp",
                        System.getProperty("java.class.path"),
                        SecondAddressTest.class.getName(),
                        "http://cdn.invalid:" + port + "/a")
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start()
                .waitFor();
    }

    static void main(String[] args) throws IOException {
        URI url = URI.create(args[0]);
        var patience = new HttpSource.Patience(Duration.ofMinutes(1), 1, 2);
        var source = new HttpSource(SourceAccess.of(url, List.of(), List.of(), ""), patience);
        var _ = source.stat(url, FileRole.ANYTHING);
        var _ = source.whole(url, 99, FileRole.ANYTHING);
    }
}
