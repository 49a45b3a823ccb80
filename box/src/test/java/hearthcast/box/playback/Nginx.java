package hearthcast.box.playback;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** nginx on three loopback ports: two plain hosts and one with TLS, which all serve one folder. */
final class Nginx implements AutoCloseable {
    final int own;
    final int other;
    final int tls;

    private final Path scratch;
    private final Process process;

    /** {@code rules} go into each server, with OWN and OTHER standing for the plain ones' addresses. */
    Nginx(Path scratch, Path root, String rules) throws IOException, InterruptedException {
        this.scratch = scratch;
        InetAddress loopback = InetAddress.getLoopbackAddress();
        try (var a = new ServerSocket(0, 1, loopback);
                var b = new ServerSocket(0, 1, loopback);
                var c = new ServerSocket(0, 1, loopback)) {
            own = a.getLocalPort();
            other = b.getLocalPort();
            tls = c.getLocalPort();
        }
        String keys = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=store"
                + " -addext subjectAltName=IP:127.0.0.1 -keyout key.pem -out cert.pem";
        assertThat(start(keys.split(" ", -1)).waitFor()).isZero();
        Files.writeString(scratch.resolve("nginx.conf"), """
                daemon off; master_process off; pid nginx.pid; events {}
                http {
                  client_body_temp_path t; proxy_temp_path t; fastcgi_temp_path t; uwsgi_temp_path t; scgi_temp_path t;
                  log_format seen '$server_port $status $request_uri $http_authorization';
                  access_log access.log seen;
                  server {
                    listen 127.0.0.1:%d; listen 127.0.0.1:%d; listen 127.0.0.1:%d ssl;
                    ssl_certificate cert.pem; ssl_certificate_key key.pem;
                    root "%s";
                    %s
                  }
                }
                """.formatted(
                own, other, tls, root, rules.replace("OWN", url(own, "")).replace("OTHER", url(other, ""))));
        String program = Files.exists(Path.of("/usr/sbin/nginx")) ? "/usr/sbin/nginx" : "nginx";
        process = start(program, "-p", scratch + "/", "-c", "nginx.conf", "-e", "stderr");
        while (!Files.exists(scratch.resolve("nginx.pid"))) {
            assertThat(process.waitFor(10, TimeUnit.MILLISECONDS))
                    .as(Files.readString(scratch.resolve("nginx.log")))
                    .isFalse();
        }
    }

    String url(int port, String path) {
        return (port == tls ? "https" : "http") + "://127.0.0.1:" + port + path;
    }

    String certificate() throws IOException {
        return Files.readString(scratch.resolve("cert.pem"));
    }

    /** The status, URI and Authorization of each request to this port. */
    List<String> requests(int port) throws IOException {
        return Files.readAllLines(scratch.resolve("access.log")).stream()
                .filter(line -> line.startsWith(port + " "))
                .map(line -> line.split(" ", 2)[1])
                .toList();
    }

    @Override
    public void close() {
        process.destroyForcibly().onExit().join();
    }

    private Process start(String... command) throws IOException {
        return new ProcessBuilder(command)
                .directory(scratch.toFile())
                .redirectErrorStream(true)
                .redirectOutput(scratch.resolve("nginx.log").toFile())
                .start();
    }
}
