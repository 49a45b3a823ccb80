package hearthcast.box.playback;

import static hearthcast.box.playback.ScriptedEncoder.SEGMENT_MS;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import hearthcast.client.index.TrackLayout;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.publisher.channel.LiveChannel;
import hearthcast.publisher.channel.LiveChannel.State;
import hearthcast.publisher.live.LiveEnv;
import hearthcast.publisher.read.Input;
import hearthcast.publisher.upload.TermUnknown;
import hearthcast.server.source.SourceAccess;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The origins lose some of an event's past as it ends, or as its publisher dies. */
class LostPastTest extends ChannelStage {
    private final LiveEnv env = new LiveEnv(() -> Instant.ofEpochMilli(1_000_000 + nowMs), Runnable::run);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anEditionThatBeginsWithTheEndIsMendedFirst(boolean standby) throws Exception {
        LiveChannel channel = onAir(3);
        Set<Long> oldDisks = Set.copyOf(cluster.stored.keySet());
        air(3, 10);
        encoder.end(HIGH, LOW);
        pass(1_000);
        cluster.stored.keySet().retainAll(oldDisks);
        if (standby) {
            cluster.stored.remove(SegmentKey.of(0, TrackLayout.FIRST_MEDIA_TRACK, 1));
            cluster.stored.remove(SegmentKey.of(0, TrackLayout.FIRST_MEDIA_TRACK + 1, 1));
            running.clear();
            channel = publisher(encoder, true);
        }
        cluster.crashedUnder = 0;

        outlast(60_000);

        assertThat(states).containsEntry(channel, State.ENDED);
        assertRecorded(10);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 5})
    void aStandbyThatKeepsTheEditionFinishesTheMending(int more) throws Exception {
        onAir(10);
        cluster.stored.keySet().removeIf(key -> SegmentKey.track(key) >= TrackLayout.FIRST_MEDIA_TRACK);
        cluster.crashedUnder = 0;
        encoder.segment(10, HIGH, LOW);
        for (int step = 0; step < 600 && cluster.current("tv").id() == 0; step++) {
            outlast(STEP_MS);
        }
        int edition = cluster.current("tv").id();
        running.clear();

        LiveChannel standby = publisher(encoder, true);
        air(11, 11 + more);
        encoder.end(HIGH, LOW);
        pass(30_000);

        assertThat(states).containsEntry(standby, State.ENDED);
        assertThat(cluster.current("tv").id()).isEqualTo(edition).isPositive();
        assertRecorded(11 + more);
    }

    @Test
    void aRecordingThatLacksAPageGivesWayToTheNextEventOnceThatRuns() throws Exception {
        recordAndLoseThePages();
        ScriptedEncoder next = new ScriptedEncoder(folder.resolve("b"), "b");
        next.ladder(HIGH, LOW);
        next.segment(0, HIGH, LOW);

        publisher(next, false);
        pass(SEGMENT_MS);
        assertThat(cluster.current("tv").id()).isZero();
        next.segment(1, HIGH, LOW);
        pass(SEGMENT_MS);

        assertThat(contents()).containsExactly("b 900 0", "b 900 1");
    }

    /** The page may only be out of reach, and the encoder may list less than the recording has. */
    @Test
    void butNotToAnEncoderThatHasFinished() throws Exception {
        recordAndLoseThePages();

        publisher(encoder, false);

        assertThatThrownBy(() -> pass(30_000)).hasMessageContaining("is on no origin in reach");
        assertThat(cluster.current("tv").id()).isZero();
    }

    private void recordAndLoseThePages() throws IOException {
        encoder.tags = "#EXT-X-VENDOR:" + "x".repeat(9_000) + "\n";
        onAir(50);
        encoder.end(HIGH, LOW);
        pass(10_000);
        running.clear();
        assertThat(index().pages().texts()).isNotEmpty();
        cluster.stored.keySet().removeIf(key -> SegmentKey.track(key) == TrackLayout.ASSET_TRACK);
    }

    private LiveChannel onAir(int segments) throws IOException {
        encoder.window = 100;
        encoder.isEvent = true;
        LiveChannel channel = publisher(encoder, false);
        air(0, segments);
        return channel;
    }

    private void air(int from, int until) throws IOException {
        for (int segment = from; segment < until; segment++) {
            encode(segment, HIGH, LOW);
        }
    }

    /** Passes time in which the origins may refuse the publisher. */
    private void outlast(long ms) {
        for (long untilMs = nowMs + ms; nowMs < untilMs; ) {
            if (catchThrowableOfType(TermUnknown.class, () -> pass(STEP_MS)) != null) {
                nowMs += STEP_MS;
            }
        }
    }

    private LiveChannel publisher(ScriptedEncoder source, boolean standby) {
        Input input = new Input(source.manifests("top.m3u8"), SourceAccess.NONE);
        running.add(new LiveChannel(cluster, "tv", input, 3000, standby, env, notices::add));
        return running.getLast();
    }

    private void assertRecorded(int segments) throws Exception {
        assertThat(cluster.text("tv/900.m3u8")).contains("ENDLIST");
        assertThat(contents())
                .isEqualTo(
                        IntStream.range(0, segments).mapToObj(n -> "a 900 " + n).toList());
    }

    private List<String> contents() throws Exception {
        List<String> contents = new ArrayList<>();
        for (String line : cluster.text("tv/900.m3u8").lines().toList()) {
            if (!line.startsWith("#")) {
                var answer = cluster.get("tv/" + line);
                assertThat(answer.statusCode()).as(line).isEqualTo(200);
                contents.add(new String(answer.body(), UTF_8));
            }
        }
        return contents;
    }
}
