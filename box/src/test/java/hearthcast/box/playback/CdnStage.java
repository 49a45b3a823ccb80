package hearthcast.box.playback;

import static hearthcast.origin.source.Cdn.media;
import static hearthcast.origin.source.Cdn.ok;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.BadInput;
import hearthcast.client.index.TitleIndex;
import hearthcast.client.index.TrackLayout;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.origin.source.Cdn;
import hearthcast.origin.source.Cdn.Ask;
import hearthcast.origin.source.Cdn.Reply;
import hearthcast.publisher.channel.LiveStream;
import hearthcast.publisher.live.LiveEnv;
import hearthcast.publisher.read.Input;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;

/** A live stream from a scripted CDN, on a clock that the test moves. Segment n holds "video n". */
abstract class CdnStage {
    static final int WINDOW = 6;
    static final long START_MS = 1_000_700;

    @AutoClose
    final MemoryCluster cluster = new MemoryCluster();

    @AutoClose
    final Cdn cdn = new Cdn();

    final List<String> notices = new CopyOnWriteArrayList<>();
    volatile long nowMs = START_MS;
    long endAfterMs = 5000;
    Input.Keys keys = Input.Keys.OPEN_FILES;
    LiveStream stream;

    CdnStage() throws IOException {}

    /** Its files keep their paths, so that a test can ask for them by name. */
    void start(String path) throws IOException {
        start(new Input(List.of(cdn.url(path).toString()), cdn.access(), keys, Input.Flag.PUBLIC_URLS));
    }

    /** Lets time pass until the source has something to publish. */
    void startWhenReady(String path) throws IOException {
        stream = new LiveStream(
                new Input(List.of(cdn.url(path).toString()), cdn.access(), keys, Input.Flag.PUBLIC_URLS),
                endAfterMs,
                new LiveEnv(() -> Instant.ofEpochMilli(nowMs), Runnable::run),
                notices::add);
        for (long untilMs = nowMs + 20_000, atMs = nowMs; ; atMs += 50) {
            nowMs = atMs;
            try {
                stream.start(cluster, "tv", atMs);
                return;
            } catch (BadInput e) {
                if (atMs >= untilMs) {
                    throw e;
                }
            }
        }
    }

    void startPrivately(String path) throws IOException {
        start(new Input(List.of(cdn.url(path).toString()), cdn.access()));
    }

    private void start(Input input) throws IOException {
        stream = new LiveStream(input, endAfterMs, notices::add);
        stream.start(cluster, "tv", nowMs);
    }

    void run(int seconds) throws IOException {
        long untilMs = nowMs + 1000L * seconds;
        for (long atMs = nowMs; atMs <= untilMs; atMs += 50) {
            nowMs = atMs;
            stream.poll(cluster, atMs);
        }
    }

    /** The clock stops 700 ms after a segment has appeared. */
    void assertEachOnceToTheEdge(int rung, long first) {
        assertThat(track(rung))
                .isEqualTo(LongStream.rangeClosed(first, nowMs / 2000)
                        .mapToObj(n -> "video " + n)
                        .toList());
    }

    /** Each segment without the byte that makes it no text. */
    List<String> track(int rung) {
        int track = TrackLayout.FIRST_MEDIA_TRACK + rung;
        return cluster.stored.subMap(SegmentKey.of(0, track, 0), SegmentKey.of(0, track + 1, 0)).values().stream()
                .map(bytes -> new String(bytes, UTF_8).replaceFirst("^\0(?=.)", ""))
                .toList();
    }

    String playlist(String path) throws IOException {
        return index().playlists().get(path);
    }

    TitleIndex index() throws IOException {
        return TitleIndex.fromBytes(cluster.stored
                .lowerEntry(SegmentKey.of(0, TrackLayout.INDEX_TRACK + 1, 0))
                .getValue());
    }

    Reply plain(Ask ask, long zero) {
        return ask.name().endsWith(".ts") ? segment(ask) : ok(window(zero, WINDOW, "", n -> "s-" + n + ".ts"));
    }

    static Reply segment(Ask ask) {
        return ok(media("video " + ask.name().replaceAll(".*-(\\d+)\\..*", "$1")));
    }

    /** @param zero the segment that it numbers 0 */
    String window(long zero, int length, String tags, LongFunction<String> uri) {
        long first = nowMs / 2000 - length + 1;
        return "#EXTM3U\n#EXT-X-TARGETDURATION:2\n#EXT-X-MEDIA-SEQUENCE:" + (first - zero) + "\n" + tags
                + LongStream.range(first, first + length)
                        .mapToObj(n -> "#EXTINF:2,\n" + uri.apply(n) + "\n")
                        .collect(Collectors.joining());
    }
}
