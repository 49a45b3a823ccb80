package hearthcast.box.playback;

import static hearthcast.box.playback.ScriptedEncoder.SEGMENT_MS;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.origin.source.Cdn;
import hearthcast.publisher.channel.LiveChannel;
import hearthcast.publisher.channel.LiveChannel.State;
import hearthcast.publisher.live.LiveEnv;
import hearthcast.publisher.read.Input;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A fetched MPD of one event has run for 200 s when its publisher starts. Each period lasts {@link #each} segments. */
class MissedPastTest extends ChannelStage {
    @AutoClose
    private final Cdn cdn = new Cdn();

    private final LiveEnv env = new LiveEnv(() -> Instant.ofEpochMilli(nowMs), Runnable::run);
    private volatile int made = 100;
    private volatile int each = 1000;
    private volatile boolean isClocked;
    private volatile boolean hasEnded;
    private volatile IntFunction<Integer> status = _ -> 200;

    MissedPastTest() throws IOException {
        nowMs = 200_500;
        cdn.script = ask -> {
            int number =
                    ask.name().endsWith(".m4s") ? Integer.parseInt(ask.name().replace(".m4s", "")) : -1;
            return ask.name().equals("top.mpd")
                    ? Cdn.ok(mpd())
                    : status.apply(number) == 200 ? Cdn.ok(Cdn.media(ask.name())) : Cdn.status(status.apply(number));
        };
    }

    @ParameterizedTest
    @CsvSource({"1000, false", "30, false", "1000, true", "30, true"})
    void aNewPlayerGetsItAndOneThatWasWatchingKeepsItsStart(int segments, boolean clocked) throws Exception {
        each = segments;
        isClocked = clocked;
        publisher(false);
        pass(3 * STEP_MS);
        FollowingPlayer watcher = new FollowingPlayer(cluster, "top.mpd");
        long start = watcher.reload().firstKey();
        grow(5);

        assertThat(start).isGreaterThan(150_000);
        assertThat(watcher.reload().keySet()).startsWith(start).endsWith(2000L * (made - 1));
        assertThat(played()).isEqualTo(IntStream.range(0, made).boxed().toList());
    }

    @ParameterizedTest
    @CsvSource({"false, false", "true, false", "false, true", "true, true"})
    void aSuccessorReadsWhatWasStillOwed(boolean standby, boolean ends) throws Exception {
        each = 30;
        publisher(false);
        pass(10 * STEP_MS);
        assertThat(played()).doesNotContain(0);
        hasEnded = ends;
        LiveChannel successor = publisher(standby);
        grow(ends ? 0 : 8);
        pass(ends ? 40_000 : 0);

        assertThat(states).containsEntry(successor, ends ? State.ENDED : State.PUBLISHING);
        assertThat(played()).isEqualTo(IntStream.range(0, made).boxed().toList());
    }

    @ParameterizedTest
    @ValueSource(ints = {1000, 30})
    void soDoesOneThatLeaps(int segments) throws Exception {
        each = segments;
        publisher(false);
        pass(10 * STEP_MS);
        running.clear();
        cluster.standBy(0);
        cluster.crashedUnder = 0;
        grow(3);
        publisher(false);
        grow(8);

        assertThat(cluster.text("tv/top.mpd")).contains("<Period id=\"100");
        assertThat(played()).isEqualTo(IntStream.range(0, made).boxed().toList());
    }

    @ParameterizedTest
    @ValueSource(ints = {404, 503})
    void oneSegmentThatCannotBeHadCostsNoOther(int refusal) throws Exception {
        status = number -> number == 50 ? refusal : 200;
        publisher(false);
        grow(12);

        assertThat(played()).hasSize(made - 1).startsWith(0).doesNotContain(50);
    }

    @Test
    void norDoesAnOutageOfTheSource() throws Exception {
        publisher(false);
        pass(10 * STEP_MS);
        status = _ -> 503;
        pass(30_000);
        status = _ -> 200;
        grow(6);

        assertThat(played()).hasSize(made);
    }

    @Test
    void whatALongOutagePassedOverIsReadToo() throws Exception {
        each = 150;
        publisher(false);
        grow(5);
        made = 425;
        nowMs += 320L * SEGMENT_MS;
        grow(12);

        assertThat(played()).isEqualTo(IntStream.range(0, made).boxed().toList());
    }

    @Test
    void anApplicationWaitsForThatUnlessItHasJustTunedIn() throws Exception {
        publisher(false);
        grow(5);
        List<Long> order = cluster.liveOrder("tv", List.of());
        status = number -> number >= 200 && number < 260 ? 503 : 200;
        made = 425;
        nowMs += 320L * SEGMENT_MS;
        pass(10_000);

        assertThat(numbers(cluster.liveOrder("tv", order)))
                .isEqualTo(IntStream.range(0, 105).boxed().toList());
        assertThat(numbers(cluster.liveOrder("tv", List.of()))).endsWith(424).allMatch(number -> number > 260);
        status = _ -> 200;
        grow(12);
        assertThat(numbers(cluster.liveOrder("tv", order)))
                .isEqualTo(IntStream.range(0, made).boxed().toList());
    }

    private List<Integer> numbers(List<Long> keys) {
        return keys.stream()
                .map(key -> Integer.valueOf(
                        new String(cluster.stored.get(key), UTF_8).replaceAll("(?s).*?([0-9]+)\\.m4s$", "$1")))
                .toList();
    }

    /** The numbers that a new player gets, each of which has to lie at its time. */
    private List<Integer> played() throws Exception {
        List<Integer> numbers = new ArrayList<>();
        for (var one : new FollowingPlayer(cluster, "top.mpd").reload().entrySet()) {
            numbers.add((int) (one.getKey() / SEGMENT_MS));
            assertThat(cluster.text("tv/" + one.getValue())).isEqualTo(Cdn.media(numbers.getLast() + ".m4s"));
        }
        return numbers;
    }

    private String mpd() {
        return IntStream.iterate(0, first -> first < made, first -> first + each)
                .mapToObj(first -> """
                        <Period id='%d' start='PT%dS'><AdaptationSet contentType='video'>
                        <SegmentTemplate startNumber='%1$d' initialization='init%1$d.mp4' media='$Number$.m4s' %s</SegmentTemplate>
                        <Representation id='900' bandwidth='900000'/></AdaptationSet></Period>
                        """.formatted(
                                first,
                                2 * first,
                                isClocked
                                        ? "duration='2'>"
                                        : "><SegmentTimeline><S t='0' d='2' r='%d'/></SegmentTimeline>"
                                                .formatted(Math.min(each, made - first) - 1)))
                .collect(Collectors.joining(
                        "",
                        "<MPD type='%s' availabilityStartTime='1970-01-01T00:00:00Z' minimumUpdatePeriod='PT2S'>"
                                .formatted(hasEnded ? "static" : "dynamic"),
                        "</MPD>"));
    }

    private LiveChannel publisher(boolean standby) {
        Input input = new Input(List.of(cdn.url("/top.mpd").toString()), cdn.access(), Input.Flag.PUBLIC_URLS);
        running.clear();
        running.add(new LiveChannel(cluster, "tv", input, 3000, standby, env, notices::add));
        return running.getFirst();
    }

    /** Each is listed a second before the time is up. */
    private void grow(int segments) throws IOException {
        for (int count : IntStream.rangeClosed(made + 1, made + segments).toArray()) {
            pass(SEGMENT_MS / 2);
            made = count;
            pass(SEGMENT_MS / 2);
        }
    }
}
