package hearthcast.origin.source;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import hearthcast.origin.format.FileRole;
import hearthcast.origin.source.HttpSource.Patience;
import hearthcast.origin.source.HttpSource.Refused;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.security.KeyStore;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.stream.Stream;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The source has a certificate of its own for "localhost", and answers with its caller's port. */
class SecureSourceTest {
    private static HttpsServer server;
    private static String certificate;

    @BeforeAll
    static void start(@TempDir Path folder) throws Exception {
        String options =
                "-genkeypair -alias a -keyalg EC -dname CN=a -ext san=dns:localhost -keystore keys -storepass secret";
        List<String> keytool = Stream.concat(
                        Stream.of(System.getProperty("java.home") + "/bin/keytool"), Stream.of(options.split(" ")))
                .toList();
        assertThat(new ProcessBuilder(keytool)
                        .directory(folder.toFile())
                        .start()
                        .waitFor())
                .isZero();
        char[] password = "secret".toCharArray();
        KeyStore store = KeyStore.getInstance(folder.resolve("keys").toFile(), password);
        certificate = "-----BEGIN CERTIFICATE-----\n"
                + Base64.getMimeEncoder()
                        .encodeToString(store.getCertificate("a").getEncoded())
                + "\n-----END CERTIFICATE-----\n";
        var keys = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
        keys.init(store, password);
        SSLContext tls = SSLContext.getInstance("TLS");
        tls.init(keys.getKeyManagers(), null, null);
        server = HttpsServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
        server.setHttpsConfigurator(new HttpsConfigurator(tls));
        server.createContext("/", exchange -> {
            byte[] port = String.valueOf(exchange.getRemoteAddress().getPort()).getBytes(UTF_8);
            exchange.sendResponseHeaders(200, port.length);
            exchange.getResponseBody().write(port);
            exchange.close();
        });
        server.start();
    }

    @AfterAll
    static void stop() {
        server.stop(0);
    }

    @Test
    void aTrustedSourceIsReadOverOneConnection() throws IOException {
        assertThat(read("localhost", certificate)).containsOnlyDigits().isEqualTo(read("localhost", certificate));
    }

    @Test
    void anUnknownAuthorityIsRefused() {
        assertThatThrownBy(() -> read("localhost", ""))
                .isInstanceOf(Refused.class)
                .hasMessageContaining("its certificate is not trusted");
    }

    @Test
    void aCertificateForAnotherNameIsRefused() {
        assertThatThrownBy(() -> read("127.0.0.1", certificate))
                .isInstanceOf(Refused.class)
                .hasMessageContaining("its certificate is not trusted");
    }

    private static String read(String host, String authorities) throws IOException {
        URI url = URI.create("https://" + host + ":" + server.getAddress().getPort() + "/a");
        var source = new HttpSource(
                SourceAccess.of(url, List.of(), List.of(), authorities), new Patience(Duration.ofMinutes(1), 30, 1));
        return new String(source.whole(url, 99, FileRole.ANYTHING).bytes(), UTF_8);
    }
}
