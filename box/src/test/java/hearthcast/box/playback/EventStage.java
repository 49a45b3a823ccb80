package hearthcast.box.playback;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.publisher.channel.LiveChannel;
import hearthcast.publisher.channel.LiveChannel.State;
import java.io.IOException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A stage whose encoder lists a whole event in one playlist. */
abstract class EventStage extends ChannelStage {
    /** Before each segment. */
    String padding = "";

    void list(int segments, String end) throws IOException {
        encoder.write(
                "v.m3u8",
                IntStream.range(0, segments)
                        .mapToObj(n -> padding + "#EXTINF:2,\n" + n + ".ts\n")
                        .collect(Collectors.joining(
                                "", "#EXTM3U\n#EXT-X-PLAYLIST-TYPE:EVENT\n#EXT-X-TARGETDURATION:2\n", end)));
    }

    void passUntilEnded(LiveChannel channel) throws IOException {
        for (int s = 0; s < 200 && states.get(channel) != State.ENDED; s++) {
            passSeconds(1);
        }
        assertThat(states).containsEntry(channel, State.ENDED);
    }

    void passSeconds(int seconds) throws IOException {
        for (int s = 0; s < seconds; s++) {
            pass(STEP_MS);
            nowMs += 1000 - STEP_MS;
        }
    }
}
