package hearthcast.lab.bench.origin;

import static java.nio.charset.StandardCharsets.US_ASCII;

import hearthcast.common.process.FreePorts;
import hearthcast.common.tls.Tls;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.transport.net.Loop;
import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import org.agrona.CloseHelper;
import org.jspecify.annotations.Nullable;

/** nginx, serving the origin's own files by TLS 1.3 and AES-128-GCM to homes that keep their connections. */
final class NginxRival implements AutoCloseable {
    private static final int END_OF_HEAD = 0x0d0a0d0a;
    private static final int READ_BYTES = 16 << 10;
    private static final int PATIENCE_MS = 10_000;

    private final Film film;
    private final Path folder;
    private final int port = FreePorts.take(1).getFirst();
    private final Process process;
    private final List<SSLSocket> homes = new ArrayList<>();

    NginxRival(Path program, Film film, Path folder, Path segments, int workers) throws IOException {
        this.film = film;
        this.folder = Files.createDirectories(folder);
        Files.writeString(
                folder.resolve("nginx.conf"), """
            daemon off; user %s; pid nginx.pid; worker_processes %d; worker_rlimit_nofile 16384;
            events { worker_connections 8192; }
            http {
              access_log off; keepalive_requests 1000000000; keepalive_timeout 600s;
              client_body_temp_path tmp; proxy_temp_path tmp; fastcgi_temp_path tmp; uwsgi_temp_path tmp; scgi_temp_path tmp;
              open_file_cache max=8192 inactive=600s; open_file_cache_valid 600s;
              server {
                listen 127.0.0.1:%d ssl reuseport backlog=4096; root "%s";
                ssl_protocols TLSv1.3; ssl_certificate cert.pem; ssl_certificate_key key.pem;
              }
            }
            """.formatted(System.getProperty("user.name"), workers, port, segments));
        start("openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=bench -keyout key.pem -out cert.pem".split(" "))
                .onExit()
                .join();
        process = start(program.toString(), "-p", folder.toString(), "-e", "stderr", "-c", "nginx.conf");
        Runtime.getRuntime().addShutdownHook(new Thread(process::destroy));
    }

    /** Null if it is not installed. */
    static @Nullable Path find() {
        return Stream.of((System.getenv("PATH") + ":/usr/sbin").split(":"))
                .map(directory -> Path.of(directory, "nginx"))
                .filter(Files::isExecutable)
                .findFirst()
                .orElse(null);
    }

    boolean isListening() {
        try (Socket _ = new Socket(InetAddress.getLoopbackAddress(), port)) {
            return true;
        } catch (IOException refused) {
            return false;
        }
    }

    /** Handshakes are not counted against it. */
    void connect(int count) throws IOException {
        SSLContext tls = trustingIt();
        while (homes.size() < count) {
            SSLSocket home = (SSLSocket) tls.getSocketFactory().createSocket(InetAddress.getLoopbackAddress(), port);
            homes.add(home);
            home.setEnabledCipherSuites(new String[] {"TLS_AES_128_GCM_SHA256"});
            home.setTcpNoDelay(true);
            home.setSoTimeout(PATIENCE_MS);
            home.startHandshake();
        }
    }

    OriginTrial offer(OriginTrial trial) {
        for (int home = 0; home < homes.size(); home++) {
            int first = home;
            Thread.startVirtualThread(() -> ask(trial, first));
        }
        return trial;
    }

    Duration cpuTime() {
        return process.descendants()
                .map(worker -> worker.info().totalCpuDuration().orElse(Duration.ZERO))
                .reduce(Duration.ZERO, Duration::plus);
    }

    @Override
    public void close() {
        process.destroy();
        process.onExit().join();
        CloseHelper.quietCloseAll(homes);
    }

    private void ask(OriginTrial trial, int home) {
        byte[] buffer = new byte[READ_BYTES];
        for (int request = home; request < trial.requests; request += homes.size()) {
            while (Loop.nowUs() < trial.dueUs(request)) {
                LockSupport.parkNanos((trial.dueUs(request) - Loop.nowUs()) * 1_000);
            }
            try {
                trial.wrong.add(get(homes.get(home), trial.file(request), buffer) ? 0 : 1);
                trial.onDone(request);
            } catch (IOException e) {
                trial.onFailed();
            }
        }
    }

    private boolean get(SSLSocket home, int file, byte[] buffer) throws IOException {
        String request = "GET /" + SegmentKey.format(Film.key(file)) + " HTTP/1.1\r\nHost: bench\r\n\r\n";
        home.getOutputStream().write(request.getBytes(US_ASCII));
        InputStream in = new BufferedInputStream(home.getInputStream(), 1 << 10);
        for (int last = 0; last != END_OF_HEAD; ) {
            last = last << Byte.SIZE | orEof(in.read());
        }
        boolean right = true;
        for (int position = 0; position < film.fileBytes(); ) {
            int length = orEof(in.read(buffer));
            right &= film.has(file, position, ByteBuffer.wrap(buffer, 0, length));
            position += length;
        }
        return right;
    }

    private static int orEof(int read) throws EOFException {
        if (read < 0) {
            throw new EOFException();
        }
        return read;
    }

    private Process start(String... command) throws IOException {
        return new ProcessBuilder(command)
                .directory(folder.toFile())
                .redirectErrorStream(true)
                .redirectOutput(
                        ProcessBuilder.Redirect.appendTo(folder.resolve("log").toFile()))
                .start();
    }

    private SSLContext trustingIt() throws IOException {
        try (InputStream pem = Files.newInputStream(folder.resolve("cert.pem"))) {
            return Tls.anonymous(List.of(pem.readAllBytes())).presentContext();
        }
    }
}
