package hearthcast.box.playback;

import static hearthcast.box.playback.ScriptedEncoder.SEGMENT_MS;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.origin.source.SourceAccess;
import hearthcast.publisher.channel.LiveChannel;
import hearthcast.publisher.channel.LiveChannel.State;
import hearthcast.publisher.live.LiveEnv;
import hearthcast.publisher.read.Input;
import hearthcast.publisher.read.Playlist;
import hearthcast.publisher.read.PublishedNames;
import hearthcast.publisher.read.Reference;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The awkward ways in which an event's encoder goes from a lone playlist to a ladder, or back. */
class ReshapedEventTest extends ChannelStage {
    private LiveChannel channel;

    @BeforeEach
    void publish() {
        encoder.window = 1000;
        encoder.isEvent = true;
        LiveEnv env = new LiveEnv(() -> Instant.ofEpochMilli(1_000_000 + nowMs), Runnable::run);
        Input input = new Input(encoder.manifests("top.m3u8"), SourceAccess.NONE);
        channel = new LiveChannel(cluster, "tv", input, 14_000, false, env, notices::add);
        running.add(channel);
    }

    @Test
    void itStaysAnEventThoughTheNewShapeSlides() throws Exception {
        playLone(6);
        encoder.window = 4;
        encoder.isEvent = false;
        encoder.restart("b", 12);

        playLadder(30);
        encoder.end(HIGH, LOW);

        assertThat(recording()).contains("a 900 0", "a 900 5", "b 900 10", "b 900 29");
    }

    @Test
    @ExpectedToFail(value = "only a past of a minute counts as an event's", withExceptions = AssertionError.class)
    void aYoungOneThatDoesNotSaySoKeepsItsPast() throws Exception {
        encoder.isEvent = false;
        playLone(6);
        encoder.restart("b", 12);

        playLadder(8);
        encoder.end(HIGH, LOW);

        assertThat(recording()).contains("a 900 0", "b 900 7");
    }

    @Test
    void aShortLoneRunIsPublishedAndEndsIt() throws Exception {
        playLadder(6);
        encoder.restart("b", 12);

        playLone(9);
        endLone();

        assertThat(recording()).contains("a 900 0", "b 900 8");
    }

    @Test
    void aLadderThatEndsAndReturnsAsALonePlaylistGoesOn() throws Exception {
        playLadder(6);
        encoder.end(HIGH, LOW);
        encoder.restart("b", 12);

        playLone(15);

        assertThat(states).containsEntry(channel, State.PUBLISHING);
        endLone();
        assertThat(recording()).contains("a 900 0", "a 900 5", "b 900 0", "b 900 14");
    }

    @Test
    @ExpectedToFail(value = "a lone playlist cannot name two tracks", withExceptions = AssertionError.class)
    void aLaddersSeparateSoundStays() throws Exception {
        for (int segment = 0; segment < 6; segment++) {
            encoder.segment(segment, HIGH, LOW);
            encoder.write("top.m3u8", """
                    #EXTM3U
                    #EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="a",NAME="en",URI="300.m3u8"
                    #EXT-X-STREAM-INF:BANDWIDTH=900000,AUDIO="a"
                    900.m3u8
                    """);
            pass(SEGMENT_MS);
        }
        encoder.restart("b", 12);

        playLone(40);
        endLone();

        assertThat(recording()).contains("a 900 0", "b 900 39", "a 300 0");
    }

    private void playLone(int segments) throws IOException {
        for (int segment = 0; segment < segments; segment++) {
            encoder.segment(segment, HIGH);
            Files.move(encoder.folder.resolve("900.m3u8"), encoder.folder.resolve("top.m3u8"), REPLACE_EXISTING);
            pass(SEGMENT_MS);
        }
    }

    private void endLone() throws IOException {
        encoder.write("top.m3u8", Files.readString(encoder.folder.resolve("top.m3u8")) + "#EXT-X-ENDLIST\n");
    }

    private void playLadder(int segments) throws IOException {
        for (int segment = 0; segment < segments; segment++) {
            encoder.segment(segment, HIGH, LOW);
            encoder.ladder(HIGH, LOW);
            pass(SEGMENT_MS);
        }
    }

    private List<String> recording() throws Exception {
        pass(90_000);
        assertThat(states).containsEntry(channel, State.ENDED);
        return reachedFrom("top.m3u8");
    }

    private List<String> reachedFrom(String path) throws Exception {
        List<String> contents = new ArrayList<>();
        for (Playlist.Item item :
                PublishedNames.read(path, FollowingPlayer.get(cluster, path)).items()) {
            Reference file = item.reference();
            if (file != null && file.kind() == Reference.Kind.PLAYLIST) {
                contents.addAll(reachedFrom(file.path()));
            } else if (item.line().isUri() && !item.gap()) {
                contents.add(FollowingPlayer.get(cluster, item.line().text()));
            }
        }
        return contents;
    }
}
