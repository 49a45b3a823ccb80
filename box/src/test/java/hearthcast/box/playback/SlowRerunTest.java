package hearthcast.box.playback;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hearthcast.origin.source.Cdn;
import hearthcast.publisher.channel.LiveChannel;
import hearthcast.publisher.channel.LiveChannel.State;
import hearthcast.publisher.read.Input;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A fetched event's recording has a gap, and a rerun makes it again. */
@Timeout(120)
class SlowRerunTest extends ChannelStage {
    private static final int SEGMENTS = 3;

    @AutoClose
    private final Cdn cdn = new Cdn();

    private volatile Function<String, Cdn.Reply> segments =
            name -> name.equals("high-1.ts") ? Cdn.status(404) : Cdn.ok(Cdn.media(name));

    SlowRerunTest() throws IOException {
        cdn.script = ask -> switch (ask.name()) {
            case "top.m3u8" ->
                Cdn.ok(
                        "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=9000\nhigh.m3u8\n#EXT-X-STREAM-INF:BANDWIDTH=3000\nlow.m3u8\n");
            case "high.m3u8", "low.m3u8" ->
                Cdn.ok(IntStream.range(0, SEGMENTS)
                        .mapToObj(n -> "#EXTINF:20,\n" + ask.name().replace(".m3u8", "-" + n + ".ts\n"))
                        .collect(Collectors.joining("", "#EXTM3U\n#EXT-X-TARGETDURATION:20\n", "#EXT-X-ENDLIST\n")));
            default -> segments.apply(ask.name());
        };
    }

    @Test
    void itOutwaitsASourceThatIsSlowButSound() throws Exception {
        LiveChannel again = beginARerun();
        Set<String> asked = ConcurrentHashMap.newKeySet();
        Semaphore reached = new Semaphore(0);
        Semaphore passes = new Semaphore(0);
        segments = name -> {
            if (asked.add(name)) {
                reached.release();
                passes.acquireUninterruptibly();
            }
            return Cdn.ok(Cdn.media(name));
        };

        try {
            for (int left = 2 * SEGMENTS; left > 0; left--) {
                while (!reached.tryAcquire()) {
                    assertThat(again.poll(nowMs)).isEqualTo(State.STARTING);
                }
                nowMs += 15_000;
                assertThat(again.poll(nowMs)).isEqualTo(State.STARTING);
                passes.release();
            }
        } finally {
            passes.release(2 * SEGMENTS);
        }
        passUntil(again, State.ENDED);

        assertThat(cluster.text("tv/high-1.ts")).endsWith("high-1.ts");
    }

    @Test
    void butNotOneThatGivesNothing() throws Exception {
        LiveChannel again = beginARerun();
        segments = _ -> Cdn.status(404);

        assertThatThrownBy(() -> passUntil(again, State.ENDED)).hasMessageContaining("stays as it is");

        assertThat(cluster.current("tv").id()).isZero();
    }

    private LiveChannel beginARerun() throws IOException {
        passUntil(publisher(), State.ENDED);
        segments = name -> Cdn.ok(Cdn.media(name));
        LiveChannel again = publisher();
        while (notices.stream().noneMatch(notice -> notice.contains("recording lacks some"))) {
            nowMs += 1000;
            pass(STEP_MS);
        }
        return again;
    }

    private LiveChannel publisher() {
        Input input = new Input(List.of(cdn.url("/top.m3u8").toString()), cdn.access(), Input.Flag.PUBLIC_URLS);
        running.clear();
        running.add(new LiveChannel(cluster, "tv", input, 3000, false, notices::add));
        return running.getFirst();
    }

    private void passUntil(LiveChannel channel, State state) throws IOException {
        while (states.get(channel) != state) {
            nowMs += 1000;
            pass(STEP_MS);
        }
    }
}
