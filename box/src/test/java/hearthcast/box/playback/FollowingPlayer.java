package hearthcast.box.playback;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.FutureTask;

/** Tunes in to a {@link ScriptedEncoder}'s channel at the gateway, and reloads the top rung at the URL that it is given. */
final class FollowingPlayer {
    private final MemoryCluster cluster;
    private final String reloaded;

    FollowingPlayer(MemoryCluster cluster, String entry) throws Exception {
        this.cluster = cluster;
        String text = get(cluster, entry);
        reloaded = entry.endsWith(".mpd")
                ? text.replaceFirst("(?s).*<Location>\\./(.*)</Location>.*", "$1")
                        .replace("&amp;", "&")
                        .transform(url -> url.startsWith("<") ? entry : url)
                : text.lines()
                        .filter(line -> line.startsWith("900"))
                        .findFirst()
                        .orElseThrow();
    }

    static String get(MemoryCluster cluster, String url) throws Exception {
        FutureTask<HttpResponse<byte[]>> asked = new FutureTask<>(() -> cluster.get("tv/" + url));
        boolean hasStoodStill = standsStillDuring(asked);
        HttpResponse<byte[]> answer = asked.get();
        // Only then does promise 2 make a gateway refuse what it has.
        if (hasStoodStill
                && answer.statusCode() == 503
                && new String(answer.body(), UTF_8).contains("it did not arrive in time")) {
            Thread.sleep(Duration.ofSeconds(
                    answer.headers().firstValueAsLong("Retry-After").orElseThrow()));
            answer = cluster.get("tv/" + url);
        }
        assertThat(answer.statusCode())
                .as("%s: %s", url, new String(answer.body(), UTF_8))
                .isEqualTo(200);
        return new String(answer.body(), UTF_8);
    }

    /** Runs it, and tells whether this process was held up for over half of a gateway's 7 s meanwhile. */
    private static boolean standsStillDuring(Runnable work) throws InterruptedException {
        long lookedNs = System.nanoTime();
        long lostNs = 0;
        Thread worker = Thread.startVirtualThread(work);
        for (boolean isOver = false; !isOver; lookedNs = System.nanoTime()) {
            isOver = worker.join(Duration.ofMillis(50));
            lostNs += Math.max(
                    0, System.nanoTime() - lookedNs - Duration.ofMillis(50).toNanos());
        }
        return lostNs > Duration.ofMillis(3_500).toNanos();
    }

    /** Each segment's URL, by its media sequence number or by its time on the MPD's timeline. */
    NavigableMap<Long, String> reload() throws Exception {
        String text = get(cluster, reloaded);
        assertThat(text).doesNotContain("hearthcast-page", "#EXT-X-GAP");
        return text.startsWith("<") ? inMpd(text) : inPlaylist(text);
    }

    private static NavigableMap<Long, String> inPlaylist(String text) {
        NavigableMap<Long, String> urls = new TreeMap<>();
        long number = 0;
        for (String line : text.lines().toList()) {
            if (line.startsWith("#EXT-X-MEDIA-SEQUENCE:")) {
                number = Long.parseLong(line.split(":", 2)[1]);
            } else if (!line.startsWith("#")) {
                urls.put(number++, line);
            }
        }
        return urls;
    }

    private static NavigableMap<Long, String> inMpd(String text) throws Exception {
        NavigableMap<Long, String> urls = new TreeMap<>();
        for (SeenMpd.Listed one : SeenMpd.of(text).segments()) {
            if (one.id().equals("900")) {
                assertThat(urls.tailMap(one.startMs()))
                        .as("%s comes in its order", one)
                        .isEmpty();
                urls.put(one.startMs(), one.uri());
            }
        }
        return urls;
    }
}
