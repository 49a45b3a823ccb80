package hearthcast.client.admin;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hearthcast.client.admin.HttpCaller.Call;
import hearthcast.client.admin.HttpCaller.Outcome;
import hearthcast.common.tls.Authority;
import hearthcast.common.tls.Tls;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.security.KeyPair;
import java.security.KeyStore;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLHandshakeException;
import javax.net.ssl.TrustManagerFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The test is the server, and writes each byte itself. */
@Timeout(60)
class HttpCallerTest {
    private static final int MOST_BYTES = 4;
    private static final String OK = "HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\nok";
    private static final String CHUNKED = "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n";

    private final ServerSocket server = new ServerSocket(0, 10, InetAddress.getLoopbackAddress());
    private final URI uri = URI.create("http://localhost:" + server.getLocalPort() + "/a?b");
    private final HttpCaller client = new HttpCaller(Tls.unchecked().presentContext());

    HttpCallerTest() throws IOException {}

    @AfterEach
    void close() throws IOException {
        client.close();
        server.close();
    }

    @Test
    void aConnectionServesTheNextCallUntilTheClientIsRetired() throws Exception {
        var first = get();
        try (Socket connection = server.accept()) {
            assertThat(answer(connection, OK)).startsWith("GET /a?b HTTP/1.1\r\n");
            assertThat(first.get().body()).asString().isEqualTo("ok");
            var second = get();
            client.retire();
            answer(connection, "HTTP/1.1 103 Early Hints\r\n\r\n" + CHUNKED + "1\r\na\r\n3\r\nbcd\r\n0\r\n\r\n");

            assertThat(second.get().body()).asString().isEqualTo("abcd");
            assertThat(connection.getInputStream().read()).isEqualTo(-1);
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "HTTP/1.1 200 OK\r\nContent-Length: 5\r\n\r\nabcde",
                "HTTP/1.1 200 OK\r\n\r\nabcde",
                "HTTP/1.1 200 OK\r\nContent-Length: 3\r\n\r\nab",
                CHUNKED + "2\r\nab\r\n",
                CHUNKED + "2\r\nab\r\nzz\r\n"
            })
    void aReplyThatIsTooLongOrCutShortFails(String reply) throws IOException {
        var call = get();
        try (Socket connection = server.accept()) {
            answer(connection, reply);
        }

        assertThatThrownBy(call::get).hasCauseInstanceOf(IOException.class);
    }

    @Test
    void aStreamThatIsCutShortFailsAfterItsLastByte() throws Exception {
        var call = client.stream(Call.get(uri));
        try (Socket connection = server.accept()) {
            answer(connection, CHUNKED + "2\r\nab\r\n");
        }
        InputStream body = call.get().body();

        assertThat(body.readNBytes(2)).asString().isEqualTo("ab");
        assertThatThrownBy(body::read).isInstanceOf(IOException.class);
    }

    @Test
    void aStreamLongerThanItsBuffersArrivesWhole() throws Exception {
        String text = "0123456789".repeat(1_000_000);
        var call = client.stream(Call.get(uri));
        try (Socket connection = server.accept()) {
            var sent = CompletableFuture.runAsync(
                    () -> answer(connection, "HTTP/1.1 200 OK\r\nContent-Length: 10000000\r\n\r\n" + text));

            assertThat(new String(call.get().body().readAllBytes(), US_ASCII).equals(text))
                    .isTrue();
            sent.get();
        }
    }

    @Test
    void onlyAGetIsRepeatedIfItsConnectionEndsInSilence() throws Exception {
        var get = get();
        for (String reply : List.of("", OK)) {
            try (Socket connection = server.accept()) {
                answer(connection, reply.replace("OK\r\n", "OK\r\nConnection: close\r\n"));
            }
        }
        assertThat(get.get().status()).isEqualTo(200);

        var post = client.fetch(new Call("POST", uri, Map.of(), new byte[0]), MOST_BYTES, () -> {});
        try (Socket connection = server.accept()) {
            answer(connection, "");
        }
        assertThatThrownBy(post::get).hasCauseInstanceOf(IOException.class);
    }

    @Test
    void cancellingACallOrClosingTheClientHangsUp() throws IOException {
        for (boolean cancels : new boolean[] {true, false}) {
            var call = get();
            try (Socket connection = server.accept()) {
                answer(connection, "");
                if (cancels) {
                    call.cancel(true);
                } else {
                    client.close();
                }

                assertThat(connection.getInputStream().read()).isEqualTo(-1);
                assertThatThrownBy(call::get).isNotNull();
            }
        }
    }

    @Test
    void withAnOrdinaryTrustManagerAHostMustBeInItsCertificate() throws Exception {
        Authority authority = new Authority("one", new byte[] {1});
        KeyPair keys = Authority.keyPair(new byte[] {2});
        Tls servers = Tls.member(
                List.of(authority.certificate()),
                authority.certifyServer(keys),
                keys.getPrivate().getEncoded());
        KeyStore trusted = KeyStore.getInstance("JKS");
        trusted.load(null, null);
        trusted.setCertificateEntry("one", Tls.certificate(authority.certificate()));
        TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
        trust.init(trusted);
        SSLContext ordinary = SSLContext.getInstance("TLS");
        ordinary.init(null, trust.getTrustManagers(), null);

        try (HttpCaller secure = new HttpCaller(ordinary)) {
            var call = secure.fetch(
                    Call.get(URI.create("https://localhost:" + server.getLocalPort())), MOST_BYTES, () -> {});
            try (Socket connection =
                    servers.presentContext().getSocketFactory().createSocket(server.accept(), null, true)) {
                assertThatThrownBy(() -> connection.getInputStream().read()).isInstanceOf(IOException.class);
            }

            assertThatThrownBy(call::get)
                    .cause()
                    .isInstanceOf(SSLHandshakeException.class)
                    .hasMessageContaining("localhost");
        }
    }

    private CompletableFuture<Outcome<byte[]>> get() {
        return client.fetch(Call.get(uri), MOST_BYTES, () -> {});
    }

    /** Returns the request's head. */
    private static String answer(Socket connection, String reply) {
        try {
            StringBuilder head = new StringBuilder();
            while (head.indexOf("\r\n\r\n") < 0) {
                head.append(Character.toChars(connection.getInputStream().read()));
            }
            connection.getOutputStream().write(reply.getBytes(US_ASCII));
            return head.toString();
        } catch (IOException e) {
            throw new IllegalStateException(e);
        }
    }
}
