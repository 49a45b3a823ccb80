package hearthcast.box.playback;

import static hearthcast.box.playback.ScriptedEncoder.SEGMENT_MS;
import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.origin.source.SourceAccess;
import hearthcast.publisher.channel.LiveChannel;
import hearthcast.publisher.live.LiveEnv;
import hearthcast.publisher.read.Input;
import java.time.Instant;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** After a silence, a publisher asks the origins whether it has been overtaken. */
class SlowAnswerTest extends ChannelStage {
    @Test
    void theWaitForTheAnswerIsNotTakenForAnotherSilence() throws Exception {
        Input input = new Input(encoder.manifests("top.m3u8"), SourceAccess.NONE);
        LiveEnv env = new LiveEnv(() -> Instant.ofEpochMilli(nowMs), Runnable::run);
        running.add(new LiveChannel(cluster, "tv", input, 3000, false, env, notices::add));
        encode(0, HIGH, LOW);
        encode(1, HIGH, LOW);
        AtomicInteger questions = new AtomicInteger();
        cluster.onStock = () -> {
            questions.incrementAndGet();
            nowMs += 2 * SEGMENT_MS;
        };

        pass(SEGMENT_MS);
        for (int segment = 2; segment < 6; segment++) {
            encode(segment, HIGH, LOW);
        }

        assertThat(track(2)).containsEntry(5, "a 900 5");
        assertThat(questions).hasValue(1);
    }
}
