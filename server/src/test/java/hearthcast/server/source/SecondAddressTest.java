package hearthcast.server.source;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.server.format.FileRole;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Only a JVM of its own can be given a file of hosts. */
@EnabledOnOs(OS.LINUX)
class SecondAddressTest {
    @TempDir
    Path folder;

    @Test
    @ExpectedToFail(
            value = "the JDK's client connects only to a name's first address",
            withExceptions = AssertionError.class)
    void aSourceIsReadAtItsSecondAddressWhileItsFirstIsDown() throws Exception {
        try (Cdn cdn = new Cdn();
                Socket down = new Socket()) {
            int port = cdn.url("").getPort();
            cdn.script = _ -> Cdn.ok("video");
            down.bind(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.2"), port));
            if (read("127.0.0.1 cdn.invalid\n127.0.0.2 cdn.invalid\n", port) != 0) {
                throw new IllegalStateException("it cannot be read at its first either");
            }

            assertThat(read("127.0.0.2 cdn.invalid\n127.0.0.1 cdn.invalid\n", port))
                    .isZero();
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
        var _ = new HttpSource(SourceAccess.of(url, List.of(), List.of(), ""), patience).stat(url, FileRole.ANYTHING);
    }
}
