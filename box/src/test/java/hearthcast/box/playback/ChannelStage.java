package hearthcast.box.playback;

import static hearthcast.box.playback.ScriptedEncoder.SEGMENT_MS;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.client.index.TitleIndex;
import hearthcast.client.index.TrackLayout;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.origin.source.SourceAccess;
import hearthcast.publisher.channel.LiveChannel;
import hearthcast.publisher.channel.LiveChannel.State;
import hearthcast.publisher.read.Input;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** Live publishers, their encoder and a cluster, on a clock that the test moves. */
abstract class ChannelStage {
    static final int HIGH = 900;
    static final int LOW = 300;
    static final int STEP_MS = 100;

    @TempDir
    Path folder;

    @AutoClose
    final MemoryCluster cluster = new MemoryCluster();

    final List<String> notices = new CopyOnWriteArrayList<>();
    final List<LiveChannel> running = new ArrayList<>();
    final Map<LiveChannel, State> states = new HashMap<>();
    ScriptedEncoder encoder;
    long nowMs;

    @BeforeEach
    void writeLadder() throws IOException {
        encoder = new ScriptedEncoder(folder.resolve("a"), "a");
        encoder.ladder(HIGH, LOW);
    }

    LiveChannel start(ScriptedEncoder source, String manifests, boolean standby) {
        Input input = new Input(source.manifests(manifests), SourceAccess.NONE);
        running.add(new LiveChannel(cluster, "tv", input, 3000, standby, notices::add));
        return running.getLast();
    }

    void encode(int segment, int... rungs) throws IOException {
        encoder.segment(segment, rungs);
        pass(SEGMENT_MS);
    }

    void pass(long ms) throws IOException {
        for (long untilMs = nowMs + ms; nowMs < untilMs; nowMs += STEP_MS) {
            for (LiveChannel channel : running) {
                channel.check(() -> cluster.current("tv"));
                states.put(channel, channel.poll(nowMs));
            }
        }
    }

    /** The catalogue is changed on another thread. */
    void awaitText(String path, String part) throws Exception {
        for (int tries = 0; tries < 1000 && !text(path).contains(part); tries++) {
            pass(STEP_MS);
            Thread.sleep(10);
        }
    }

    void assertInStep() {
        assertThat(track(3))
                .isNotEmpty()
                .allSatisfy((sequence, text) ->
                        assertThat(text.replace(" 300 ", " 900 ")).isIn("\0", track(2).get(sequence)));
    }

    Map<Integer, String> track(int track) {
        Map<Integer, String> contents = new TreeMap<>();
        cluster.stored
                .subMap(SegmentKey.of(0, track, 0), SegmentKey.of(0, track + 1, 0))
                .forEach((key, bytes) -> contents.put(SegmentKey.sequence(key), new String(bytes, UTF_8)));
        return contents;
    }

    /** What a DASH player gets of this track, and when it plays it. */
    List<String> timeline(int track) throws Exception {
        List<String> played = new ArrayList<>();
        Matcher period = Pattern.compile("(?s)<Period id=\"(\\d+)\" start=\"PT(\\d+)S\">.*?/" + track
                        + "/\\$Time\\$.m4s\" presentationTimeOffset=\"(\\d+)\"(.*?)</SegmentTimeline>")
                .matcher(text("top.mpd"));
        while (period.find()) {
            Matcher run =
                    Pattern.compile("<S d=\"2\"(?: r=\"(\\d+)\")? t=\"(\\d+)\"").matcher(period.group(4));
            while (run.find()) {
                for (int i = 0; i <= (run.group(1) == null ? 0 : Integer.parseInt(run.group(1))); i++) {
                    int time = Integer.parseInt(run.group(2)) + 2 * i;
                    played.add((Integer.parseInt(period.group(2)) + time - Integer.parseInt(period.group(3))) + " s: "
                            + cluster.text("tv/hearthcast-live/%s/%d/%d.m4s".formatted(period.group(1), track, time)));
                }
            }
        }
        return played;
    }

    String text(String path) throws IOException {
        return index().playlists().get(path);
    }

    TitleIndex index() throws IOException {
        return TitleIndex.fromBytes(cluster.stored
                .floorEntry(SegmentKey.of(0, TrackLayout.INDEX_TRACK, Integer.MAX_VALUE))
                .getValue());
    }
}
