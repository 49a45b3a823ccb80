package hearthcast.box.playback;

import static hearthcast.box.playback.ScriptedEncoder.SEGMENT_MS;
import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.origin.source.SourceAccess;
import hearthcast.publisher.channel.LiveChannel;
import hearthcast.publisher.live.LiveEnv;
import hearthcast.publisher.read.Input;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two encoders make the same event, and the spare one supplies every moment that the first did not. */
class SpareEncoderTest extends ChannelStage {
    private final LiveEnv env = new LiveEnv(() -> Instant.EPOCH.plusMillis(1_000_000 + nowMs), Runnable::run);
    private final List<ScriptedEncoder> encoding = new ArrayList<>();
    private ScriptedEncoder spare;
    private int moments;

    @BeforeEach
    void goOnAir() throws IOException {
        cluster.clocks = () -> Map.of(0, nowMs);
        spare = new ScriptedEncoder(folder.resolve("b"), "b");
        encoding.addAll(List.of(encoder, spare));
        for (ScriptedEncoder each : encoding) {
            each.ladder(HIGH);
            each.window = 1000;
            each.isEvent = true;
        }
        publish(encoder, false);
        air(5);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theFirstEncodersLastSegmentsAreTakenLongAfterItDied(boolean bySuccessor) throws Exception {
        LiveChannel first = running.removeFirst();
        air(3);
        encoding.remove(encoder);
        air(10);
        if (bySuccessor) {
            publish(encoder, false);
        } else {
            running.add(first);
        }
        air(3);
        assertThat(recorded()).hasSize(8);

        publish(spare, true);

        assertEachMomentIsRecorded();
    }

    @Test
    void theFirstPublisherDiesBehindItsEncoder() throws Exception {
        LiveChannel first = running.removeFirst();
        air(10);
        for (int unread = 7; unread < 15; unread++) {
            Files.delete(encoder.folder.resolve("900-" + unread + ".m4s"));
        }
        running.add(first);
        pass(2 * STEP_MS);
        running.clear();
        nowMs -= 2 * STEP_MS;
        assertThat(recorded()).hasSize(7);

        publish(spare, true);

        assertEachMomentIsRecorded();
    }

    @ParameterizedTest
    @ValueSource(strings = {"top.m3u8", "900.m3u8", "900-init.mp4"})
    void theSpareCannotBeReadForAWhile(String lacking) throws Exception {
        publish(spare, true);
        air(2);
        encoding.clear();
        Path file = spare.folder.resolve(lacking);
        for (int last = moments + 12; moments < last; moments++) {
            spare.segment(moments, HIGH);
            Files.deleteIfExists(file);
            pass(SEGMENT_MS);
        }
        spare.ladder(HIGH);
        encoding.add(spare);

        assertEachMomentIsRecorded();
    }

    @Test
    void aStandbyIsStartedAfterAQuarterOfAnHour() throws Exception {
        running.clear();
        spare.window = 1;
        for (; moments < 455; moments++, nowMs += SEGMENT_MS) {
            spare.segment(moments, HIGH);
        }
        spare.window = 1000;
        encoding.remove(encoder);

        publish(spare, true);

        assertEachMomentIsRecorded();
    }

    private void publish(ScriptedEncoder source, boolean standby) {
        Input input = new Input(source.manifests("top.m3u8"), SourceAccess.NONE);
        running.add(new LiveChannel(cluster, "tv", input, 3000, standby, env, notices::add));
    }

    private void air(int segments) throws IOException {
        for (int last = moments + segments; moments < last; moments++) {
            for (ScriptedEncoder each : encoding) {
                each.segment(moments, HIGH);
            }
            pass(SEGMENT_MS);
        }
    }

    /** Two encoders may both have the moment of a takeover. */
    private void assertEachMomentIsRecorded() throws Exception {
        air(6);
        List<Integer> recorded = recorded();
        assertThat(recorded.stream().distinct())
                .containsExactlyElementsOf(IntStream.range(0, moments).boxed().toList());
        assertThat(recorded).hasSizeLessThanOrEqualTo(moments + 1);
    }

    private List<Integer> recorded() throws Exception {
        return cluster.text("tv/900.m3u8")
                .lines()
                .filter(line -> line.startsWith("900-"))
                .map(url -> Integer.valueOf(url.replaceFirst(".*900-([0-9]+)\\.m4s.*", "$1")))
                .toList();
    }
}
