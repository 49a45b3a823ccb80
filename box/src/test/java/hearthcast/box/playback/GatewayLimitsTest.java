package hearthcast.box.playback;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.client.health.Subject;
import hearthcast.client.health.Word;
import hearthcast.client.index.TrackLayout;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.viewer.Refusal;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Players that ask for much and read little. */
class GatewayLimitsTest {
    private static final int SEGMENT_BYTES = 8 << 20;

    @TempDir
    Path folder;

    @AutoClose
    final MemoryCluster cluster = new MemoryCluster();

    private final List<Socket> players = new ArrayList<>();

    @AfterEach
    void hangUp() throws IOException {
        for (Socket player : players) {
            player.close();
        }
    }

    @Test
    void aPlaylistOfGigabytesIsNeverHeldInMemory() throws Exception {
        publish(20_000, 1);
        String token = "t=" + "x".repeat(16_000);
        for (int i = 0; i < 50; i++) {
            assertThat(head(ask("/show/index.m3u8?" + token)))
                    .contains("200 OK")
                    .containsPattern("Length: 32\\d{7}\r");
        }
        assertThat(cluster.text("show/index.m3u8?t=1").split("all.ts\\?t=1\n")).hasSize(20_001);
    }

    @Test
    void playersThatStopReadingMakeRoomAndCanGoOnLater() throws Exception {
        byte[] file = publish(8, SEGMENT_BYTES);
        for (int i = 0; i < 8; i++) {
            assertThat(head(ask(
                            "/show/all.ts", "Range: bytes=" + i * SEGMENT_BYTES + "-" + ((i + 1) * SEGMENT_BYTES - 1))))
                    .contains("206 Partial");
        }
        for (int i = 0; i < 8; i++) {
            byte[] body = players.get(i).getInputStream().readNBytes(SEGMENT_BYTES);
            assertThat(Arrays.mismatch(body, 0, body.length, file, i * SEGMENT_BYTES, (i + 1) * SEGMENT_BYTES))
                    .isEqualTo(-1);
        }
        assertThat(cluster.asked.stream().filter(key -> SegmentKey.track(key) == TrackLayout.FIRST_MEDIA_TRACK))
                .as("eight do not fit, so some were given up and fetched again")
                .hasSizeGreaterThan(8);
    }

    @Test
    void aLongRangeOutlastsAnOutageWithoutFallingSilent() throws Exception {
        byte[] file = publish(2, SEGMENT_BYTES);
        AtomicInteger tries = new AtomicInteger();
        AtomicBoolean isOver = new AtomicBoolean();
        // A request gives up at the second such refusal.
        InputStream body =
                rangeWhoseSecondSegmentIs(Refusal.UNAVAILABLE, () -> tries.incrementAndGet() <= 2 || !isOver.get());

        // The last of these is sent only to break the silence.
        byte[] before = body.readNBytes(SEGMENT_BYTES - 5);
        isOver.set(true);
        byte[] after = body.readNBytes(SEGMENT_BYTES + 5);

        assertThat(before.length + after.length).isEqualTo(file.length);
        assertThat(ByteBuffer.allocate(file.length).put(before).put(after).array())
                .isEqualTo(file);
    }

    @Test
    void aLongRangeThatCannotGoOnIsVisiblyCutAndItsRestRefused() throws Exception {
        byte[] file = publish(2, SEGMENT_BYTES);

        byte[] sent = rangeWhoseSecondSegmentIs(Refusal.REVOKED, () -> true).readAllBytes();

        assertThat(sent).isEqualTo(Arrays.copyOf(file, SEGMENT_BYTES));
        assertThat(head(ask("/show/all.ts", "Range: bytes=" + sent.length + "-")))
                .contains("503 Service");
    }

    @Test
    void playersThatAreTurnedAwayForWantOfRoomMakeTheHomeSaySo() throws Exception {
        publish(1, 5);
        cluster.refuses = key -> SegmentKey.track(key) == TrackLayout.FIRST_MEDIA_TRACK;
        for (int i = 0; i < 2; i++) {
            assertThat(cluster.played.experience().words()).isEmpty();
            assertThat(head(ask("/show/all.ts"))).contains("503 Service");
        }

        assertThat(cluster.played.experience().words())
                .map(packed -> Word.unpack(packed).orElseThrow())
                .singleElement()
                .matches(word -> word.failed() && word.subject().equals(Subject.PLAY));
    }

    private InputStream rangeWhoseSecondSegmentIs(Refusal refusal, BooleanSupplier lasts) throws IOException {
        cluster.refusal = refusal;
        cluster.refuses = key -> SegmentKey.track(key) == TrackLayout.FIRST_MEDIA_TRACK
                && SegmentKey.sequence(key) == 1
                && lasts.getAsBoolean();
        InputStream answer = ask("/show/all.ts", "Range: bytes=0-");
        assertThat(head(answer)).contains("206 Partial").contains("Length: " + 2 * SEGMENT_BYTES);
        return answer;
    }

    @Test
    void idleConnectionsGiveWayToAPlayer() throws Exception {
        publish(1, 5);
        for (int i = 0; i < 300; i++) {
            connect().getOutputStream().write((i % 2 == 0 ? "" : "GET /sh").getBytes(UTF_8));
        }
        assertThat(cluster.get("show/all.ts").body()).hasSize(5);
        assertThat(players.getFirst().getInputStream().read()).isEqualTo(-1);
    }

    @Test
    void aHeadWithThousandsOfHeadersIsRefused() throws Exception {
        assertThat(head(ask("/show/", "a:b\r\n".repeat(2_000).strip()))).contains("400 Bad");
    }

    @Test
    void pipelinedRequestsAreAnsweredUpToOneThatIsRefused() throws Exception {
        publish(1, 5);
        Socket player = connect();
        CompletableFuture<Void> sent = holdFetches();
        String request = "HEAD /show/all.ts HTTP/1.1\r\n" + "a:b\r\n".repeat(90) + "\r\n";
        player.getOutputStream().write(request.repeat(5).getBytes(UTF_8));
        // One thread reads all connections, so an answer on a later one shows that these have been taken.
        assertThat(head(ask("/"))).contains("404 Not");
        sent.complete(null);

        String[] answers = new String(player.getInputStream().readAllBytes(), UTF_8).split("(?<=\r\n\r\n)");
        assertThat(answers).hasSize(5);
        assertThat(Arrays.copyOf(answers, 4)).allMatch(answer -> answer.startsWith("HTTP/1.1 200"));
        assertThat(answers[4]).startsWith("HTTP/1.1 503").containsIgnoringCase("Connection: close");
    }

    @Test
    void aClientThatClosesItsSendingSideIsAnswered() throws Exception {
        publish(1, 5);
        CompletableFuture<Void> closed = holdFetches();
        InputStream answer = ask("/show/all.ts");
        players.getFirst().shutdownOutput();
        assertThat(head(ask("/"))).contains("404 Not");
        String early = new String(answer.readNBytes(2), UTF_8);
        closed.complete(null);

        assertThat(early + head(answer)).startsWith("HTTP/1.1 200 OK");
        assertThat(answer.readAllBytes()).hasSize(5);
    }

    @Test
    void whatAPlayerHasHungUpOnIsAbandoned() throws Exception {
        publish(1, 5);
        cluster.text("show/index.m3u8");
        cluster.hangs = _ -> true;
        ask("/show/all.ts", "User-Agent: ExoPlayerLib/2.19.1");
        long segment = cluster.hanging.take();
        players.getFirst().close();

        assertThat(cluster.abandoned.poll(1, TimeUnit.MINUTES)).isEqualTo(segment);
    }

    @Test
    void aLongRangeStartsOnceItsFirstSegmentsHaveTakenLong() throws Exception {
        byte[] file = publish(50, 5);
        cluster.retryAfterMs = 60_000;
        cluster.refuses = key -> {
            if (SegmentKey.sequence(key) == 1) {
                new CompletableFuture<>()
                        .completeOnTimeout(0, 2, TimeUnit.SECONDS)
                        .join();
            }
            return SegmentKey.sequence(key) > 1;
        };
        InputStream answer = ask("/show/all.ts", "Range: bytes=0-");

        assertThat(head(answer)).contains("206 Partial");
        assertThat(answer.readNBytes(10)).isEqualTo(Arrays.copyOf(file, 10));
    }

    private CompletableFuture<Void> holdFetches() {
        CompletableFuture<Void> released = new CompletableFuture<>();
        cluster.refuses = _ -> released.join() != null;
        return released;
    }

    private byte[] publish(int segments, int bytes) throws Exception {
        byte[] file = new byte[segments * bytes];
        new Random(1).nextBytes(file);
        Files.write(folder.resolve("all.ts"), file);
        StringBuilder playlist = new StringBuilder("#EXTM3U\n");
        for (int i = 0; i < segments; i++) {
            playlist.append("#EXTINF:4,\n#EXT-X-BYTERANGE:" + bytes + "@" + i * bytes + "\nall.ts\n");
        }
        cluster.publish(Files.writeString(folder.resolve("index.m3u8"), playlist + "#EXT-X-ENDLIST\n"), "show");
        return file;
    }

    private Socket connect() throws IOException {
        Socket player = new Socket();
        players.add(player);
        player.setReceiveBufferSize(64 << 10);
        player.setSoTimeout(60_000);
        player.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), cluster.port()));
        return player;
    }

    private InputStream ask(String path, String... headers) throws IOException {
        Socket player = connect();
        String lines = headers.length == 0 ? "" : String.join("\r\n", headers) + "\r\n";
        player.getOutputStream().write(("GET " + path + " HTTP/1.1\r\n" + lines + "\r\n").getBytes(UTF_8));
        return player.getInputStream();
    }

    private static String head(InputStream in) throws IOException {
        StringBuilder head = new StringBuilder();
        for (int next = 0; next >= 0 && head.indexOf("\r\n\r\n") < 0; head.append((char) next)) {
            next = in.read();
        }
        return head.toString();
    }
}
