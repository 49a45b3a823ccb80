package hearthcast.app.demo;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.app.cli.Main;
import hearthcast.client.index.Browser;
import hearthcast.common.io.Json;
import hearthcast.common.process.Child;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;

/** {@code hearthcast demo} in a process of its own, and a user at the next terminal. */
final class RunningDemo implements AutoCloseable {
    private static final Duration PATIENCE = Duration.ofMinutes(4);

    record Outcome(int status, String out, String err) {}

    private final Path dir;
    private final Child process;
    private final HttpClient http = HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .followRedirects(HttpClient.Redirect.NORMAL)
            .build();
    private DemoInfo info;
    private List<ProcessHandle> members;

    RunningDemo(Path dir) throws Exception {
        this.dir = dir;
        process = Child.start(
                "demo",
                List.of("demo", "--dir", dir.toString(), "--gateway-origin", Browser.ORIGIN),
                List.of(),
                dir.resolve("demo.log"));
        awaitReady();
    }

    DemoInfo info() {
        return info;
    }

    /** Those of {@link #info}, found while all were alive: the id of one that has died may be any thread's by now. */
    List<ProcessHandle> members() {
        return members;
    }

    /** Sends SIGTERM. */
    void stop() {
        process.stop(Duration.ofSeconds(30));
    }

    void startAgain() throws Exception {
        process.restart();
        awaitReady();
    }

    /** Runs a command on the demo's cluster. */
    Outcome run(String... args) {
        List<String> line = new ArrayList<>(List.of(args));
        line.addAll(List.of("--cluster", dir.toString()));
        StringWriter out = new StringWriter();
        StringWriter err = new StringWriter();
        int status = Main.commandLine()
                .setOut(new PrintWriter(out))
                .setErr(new PrintWriter(err))
                .execute(line.toArray(String[]::new));
        return new Outcome(status, out.toString(), err.toString());
    }

    /** The same, for a command that has to succeed. Returns what it printed. */
    String succeed(String... args) {
        Outcome outcome = run(args);
        assertThat(outcome.status).as(outcome.err).isZero();
        return outcome.out;
    }

    String url(String path) {
        return info.gateway() + "/" + path;
    }

    HttpResponse<byte[]> get(String url) throws IOException, InterruptedException {
        return http.send(HttpRequest.newBuilder(URI.create(url)).build(), HttpResponse.BodyHandlers.ofByteArray());
    }

    String text(String url) throws IOException, InterruptedException {
        return new String(get(url).body(), StandardCharsets.UTF_8);
    }

    /** A metric of the nth process's; the list of metrics URLs is in the order of the processes. */
    double metric(int process, String name) throws IOException, InterruptedException {
        return text(info.metrics().get(process))
                .lines()
                .filter(line -> line.startsWith(name + " ") || line.startsWith(name + "{"))
                .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' ') + 1)))
                .sum();
    }

    void await(String what, Callable<Boolean> condition) throws Exception {
        long startNs = System.nanoTime();
        while (!condition.call()) {
            assertThat(process.isAlive() && System.nanoTime() - startNs < PATIENCE.toNanos())
                    .as(() -> "waiting for " + what + "\n" + process.logTail())
                    .isTrue();
            Thread.sleep(20);
        }
    }

    @Override
    public void close() {
        http.shutdownNow();
        stop();
    }

    private void awaitReady() throws Exception {
        Path file = dir.resolve(DemoInfo.FILE);
        await(DemoInfo.FILE, () -> Files.exists(file));
        info = Json.MAPPER.readValue(file, DemoInfo.class);
        members = info.processes().stream()
                .map(member -> ProcessHandle.of(member.pid()).orElseThrow())
                .toList();
    }
}
