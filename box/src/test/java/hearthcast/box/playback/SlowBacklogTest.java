package hearthcast.box.playback;

import static hearthcast.origin.source.Cdn.ok;
import static hearthcast.origin.source.Cdn.status;
import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.origin.source.Cdn.Ask;
import hearthcast.origin.source.Cdn.Reply;
import java.io.IOException;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A source returns from an outage with the rest of an event, and its end. */
@Timeout(120)
class SlowBacklogTest extends CdnStage {
    private static final int BEFORE = 3;
    private static final int ALL = 15;

    private volatile int listed = BEFORE;

    SlowBacklogTest() throws IOException {}

    @Test
    void theEndWaitsForABacklogThatIsStillBeingRead() throws Exception {
        Set<String> asked = ConcurrentHashMap.newKeySet();
        Semaphore reached = new Semaphore(0);
        Semaphore passes = new Semaphore(0);
        goOnAir(ask -> {
            if (asked.add(ask.name())) {
                reached.release();
                passes.acquireUninterruptibly();
            }
            return segment(ask);
        });

        listed = ALL;
        try {
            run(3);
            for (int segment = BEFORE; segment < ALL; segment++) {
                while (!reached.tryAcquire()) {
                    stream.poll(cluster, nowMs);
                }
                run(2);
                assertThat(playlist("high.m3u8")).doesNotContain("ENDLIST");
                passes.release();
            }
        } finally {
            passes.release(ALL);
        }
        while (track(0).size() < ALL || track(1).size() < ALL) {
            stream.poll(cluster, nowMs);
        }
        run(6);

        assertThat(playlist("high.m3u8")).contains("high-" + (ALL - 1), "ENDLIST");
    }

    @Test
    void butNotForOneThatCannotBeRead() throws Exception {
        goOnAir(_ -> status(404));

        listed = ALL;
        run(30);

        assertThat(playlist("high.m3u8")).contains("ENDLIST");
    }

    private void goOnAir(Function<Ask, Reply> backlog) throws IOException {
        cdn.script = ask -> switch (ask.name()) {
            case "top.m3u8" -> ok("""
                        #EXTM3U
                        #EXT-X-STREAM-INF:BANDWIDTH=900000
                        high.m3u8
                        #EXT-X-STREAM-INF:BANDWIDTH=300000
                        low.m3u8
                        """);
            case "high.m3u8", "low.m3u8" -> ok(event(ask.name().replace(".m3u8", "")));
            default -> isBacklog(ask) ? backlog.apply(ask) : segment(ask);
        };
        start("/top.m3u8");
    }

    private static boolean isBacklog(Ask ask) {
        return ask.name().startsWith("high-") && Integer.parseInt(ask.name().replaceAll("\\D", "")) >= BEFORE;
    }

    private String event(String rung) {
        int count = listed;
        return "#EXTM3U\n#EXT-X-TARGETDURATION:2\n#EXT-X-PLAYLIST-TYPE:EVENT\n"
                + IntStream.range(0, count)
                        .mapToObj(n -> "#EXTINF:2,\n%s-%d.ts\n".formatted(rung, n))
                        .collect(Collectors.joining())
                + (count == ALL ? "#EXT-X-ENDLIST\n" : "");
    }
}
