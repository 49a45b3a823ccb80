package hearthcast.box.playback;

import static hearthcast.box.playback.ScriptedEncoder.SEGMENT_MS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import hearthcast.client.index.TrackLayout;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.origin.source.SourceAccess;
import hearthcast.publisher.channel.LiveChannel;
import hearthcast.publisher.channel.LiveChannel.State;
import hearthcast.publisher.live.LiveEnv;
import hearthcast.publisher.read.Input;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An event's publisher dies while the origins that have its past are away. The next one goes on air, and gets the past back. */
class PrologueTest extends ChannelStage {
    private static final Instant START = Instant.parse("2026-01-01T00:00:02Z");

    private final LiveEnv env = new LiveEnv(() -> START.plusMillis(nowMs), Runnable::run);
    private String entry = "top.m3u8";

    /** The moment that is filmed next, and the one with which the encoder began. */
    private int made;

    private int begun;

    @BeforeEach
    void filmAnEvent() {
        encoder.window = 1000;
        encoder.isEvent = true;
        cluster.clocks = () -> Map.of(0, 5_000_000 + nowMs);
    }

    @ParameterizedTest
    @CsvSource({"top.m3u8,false", "top.m3u8,true", "top.mpd,false", "top.mpd,true"})
    void thePastReturnsWithItsOriginsAndNoWatcherGoesBack(String manifest, boolean standby) throws Exception {
        airAndLoseOrigins(manifest, 12);
        restartEncoder("b");
        publisher(standby);
        air(standby ? 20 : 2);
        assertThat(moments()).startsWith(12).endsWith(made - 1);
        FollowingPlayer watcher = new FollowingPlayer(cluster, entry);

        cluster.isOutOfSight = null;
        for (int segment = 0; segment < 4; segment++) {
            NavigableMap<Long, String> had = watcher.reload();
            air(1);
            assertThat(watcher.reload().firstKey()).isGreaterThanOrEqualTo(had.firstKey());
            assertThat(momentsOf(watcher.reload().tailMap(had.lastKey(), false).values()))
                    .containsExactly(made - 1);
        }

        assertThat(moments()).isEqualTo(upTo(made));
        end();
        assertThat(states).containsEntry(running.getLast(), State.ENDED);
        assertThat(moments()).isEqualTo(upTo(made));
    }

    @ParameterizedTest
    @CsvSource({"top.m3u8,false", "top.m3u8,true", "top.mpd,false", "top.mpd,true"})
    void aRecordingGetsItsPastAfterItsEnd(String manifest, boolean isRerun) throws Exception {
        airAndLoseOrigins(manifest, 12);
        restartEncoder("b");
        publisher(false);
        air(5);
        FollowingPlayer watcher = new FollowingPlayer(cluster, entry);
        end();
        assertThat(FollowingPlayer.get(cluster, entry.endsWith("mpd") ? entry : "900.m3u8"))
                .containsAnyOf("#EXT-X-ENDLIST", "type=\"static\"");
        assertThat(states).containsEntry(running.getLast(), State.PUBLISHING);
        if (isRerun) {
            running.clear();
            publisher(false);
        }

        cluster.isOutOfSight = null;
        pass(10_000);

        assertThat(states).containsEntry(running.getLast(), State.ENDED);
        assertThat(moments()).isEqualTo(upTo(made));
        assertThat(new FollowingPlayer(cluster, entry).reload().firstKey()).isLessThan(60_000);
        assertThat(momentsOf(watcher.reload().values())).isEqualTo(upTo(made).subList(12, made));
        running.clear();
        publisher(false);
        pass(10_000);
        assertThat(moments()).as("after a rerun").isEqualTo(upTo(made));
    }

    @ParameterizedTest
    @ValueSource(strings = {"top.m3u8", "top.mpd"})
    void aSpareThatBeganMidwayRepeatsOneMomentAtMost(String manifest) throws Exception {
        airAndLoseOrigins(manifest, 40);
        made = 5;
        restartEncoder("b");
        while (made < 40) {
            film();
        }
        publisher(false);
        air(5);

        cluster.isOutOfSight = null;
        air(4);

        assertThat(moments()).isSorted().containsAll(upTo(made)).hasSizeLessThanOrEqualTo(made + 1);
    }

    @ParameterizedTest
    @CsvSource({"top.m3u8,0", "top.m3u8,7", "top.mpd,0", "top.mpd,7"})
    void theSameEncoderNeedsOnlyWhatItHasDeleted(String manifest, int deleted) throws Exception {
        airAndLoseOrigins(manifest, 12);
        for (int number = 0; number < deleted; number++) {
            Files.delete(encoder.folder.resolve("900-" + number + ".m4s"));
        }
        publisher(false);
        air(8);
        int edition = cluster.current("tv").id();

        cluster.isOutOfSight = null;
        air(4);

        assertThat(moments()).isEqualTo(upTo(made));
        assertThat(cluster.current("tv").id()).isEqualTo(deleted == 0 ? edition : edition + 1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"top.m3u8", "top.mpd"})
    void itSurvivesASecondAbsenceAndATakeover(String manifest) throws Exception {
        airAndLoseOrigins(manifest, 12);
        restartEncoder("b");
        publisher(false);
        air(6);
        loseOrigins();
        restartEncoder("c");
        publisher(false);
        air(3);
        running.clear();
        publisher(false);
        air(3);

        cluster.isOutOfSight = null;
        air(10);
        running.clear();
        publisher(true);
        air(5);

        assertThat(moments()).isEqualTo(upTo(made));
        List<String> maps = new ArrayList<>();
        for (String url : FollowingPlayer.get(cluster, entry.endsWith("mpd") ? entry : "900.m3u8")
                .split("\"", -1)) {
            if (url.matches(".*(/2/|900-)init.mp4.*")) {
                maps.add(FollowingPlayer.get(cluster, url.replace("&amp;", "&")));
            }
        }
        assertThat(maps.stream().distinct()).containsExactly("init a", "init b", "init c");
    }

    @ParameterizedTest
    @CsvSource({"top.m3u8,false", "top.m3u8,true", "top.mpd,false", "top.mpd,true"})
    void soDoTheLastMomentsThatOnlyAnAbsentOriginHad(String manifest, boolean afterTheEnd) throws Exception {
        entry = manifest;
        publisher(false);
        air(8);
        Set<Long> copied = Set.copyOf(cluster.stored.keySet());
        air(6);
        running.clear();
        cluster.isOutOfSight = key -> SegmentKey.title(key) == 0 && !copied.contains(key);
        restartEncoder("b");
        publisher(false);
        air(20);
        assertThat(moments()).contains(7, 14).doesNotContain(8, 13);
        if (afterTheEnd) {
            end();
            assertThat(states).as("it does not stay for a doubt").containsEntry(running.getLast(), State.ENDED);
            running.clear();
            publisher(false);
        }

        cluster.isOutOfSight = null;
        air(afterTheEnd ? 0 : 3);
        pass(10_000);

        assertThat(moments()).isEqualTo(upTo(made));
    }

    @Test
    void aPageThatIsAwayCostsOnlyTime() throws Exception {
        encoder.tags = "#EXT-X-VENDOR:" + "x".repeat(20_000) + "\n";
        airAndLoseOrigins("top.m3u8", 40);
        cluster.isOutOfSight = key -> SegmentKey.title(key) == 0 && SegmentKey.track(key) == TrackLayout.ASSET_TRACK;
        restartEncoder("b");
        publisher(false);
        air(2);
        assertThat(moments()).containsExactly(40, 41);

        cluster.isOutOfSight = null;
        air(3);

        assertThat(moments()).isEqualTo(upTo(made));
    }

    @Test
    void keysKeepTheirBytesAndTheirVectors() throws Exception {
        encoder.tags = "#EXT-X-KEY:METHOD=SAMPLE-AES,URI=\"a.key\"\n";
        encoder.write("a.key", "aaaaaaaaaaaaaaaa");
        airAndLoseOrigins("top.m3u8", 3);
        restartEncoder("b");
        encoder.tags = "#EXT-X-KEY:METHOD=SAMPLE-AES,URI=\"a.key\"\n";
        encoder.write("a.key", "bbbbbbbbbbbbbbbb");
        publisher(false);
        air(2);

        cluster.isOutOfSight = null;
        air(2);

        List<String> keys = new ArrayList<>();
        for (String line : FollowingPlayer.get(cluster, "900.m3u8").lines().toList()) {
            if (line.startsWith("#EXT-X-KEY:METHOD=SAMPLE-AES")) {
                keys.add(FollowingPlayer.get(cluster, line.split("\"", -1)[1]).charAt(0)
                        + line.replaceFirst(".*IV=0x0*([0-9]).*", "$1"));
            }
        }
        assertThat(keys).containsExactly("a0", "a1", "a2", "b0", "b1", "b2", "b3");
    }

    @Test
    void theChannelGoesOnIfTheJoinedEditionCannotBeStored() throws Exception {
        airAndLoseOrigins("top.m3u8", 12);
        restartEncoder("b");
        publisher(false);
        air(2);
        cluster.isOutOfSight = null;
        cluster.failsToStore = key -> SegmentKey.title(key) == 2;

        assertThatIOException().isThrownBy(() -> air(3));
        air(1);

        assertThat(moments()).startsWith(12).endsWith(made - 1);
        air(8);
        assertThat(moments()).isEqualTo(upTo(made));
    }

    @ParameterizedTest
    @ValueSource(strings = {"ended", "abandoned", "lost"})
    void anotherEventIsNotPutBeforeItAndALostOneIsNotAwaited(String fate) throws Exception {
        publisher(false);
        air(5);
        if (fate.equals("ended")) {
            end();
        }
        loseOrigins();
        nowMs += fate.equals("abandoned") ? 3_600_000 : 0;
        restartEncoder("b");
        publisher(false);
        air(3);
        cluster.stored.keySet().removeIf(key -> fate.equals("lost") && SegmentKey.title(key) == 0);

        cluster.isOutOfSight = null;
        end();
        pass(30_000);

        assertThat(states).containsEntry(running.getLast(), State.ENDED);
        assertThat(moments()).containsExactly(5, 6, 7);
    }

    private void airAndLoseOrigins(String manifest, int segments) throws Exception {
        entry = manifest;
        publisher(false);
        air(segments);
        loseOrigins();
    }

    private void loseOrigins() {
        int last = cluster.current("tv").id();
        running.clear();
        cluster.isOutOfSight = key -> SegmentKey.title(key) <= last;
    }

    /** It numbers from 0 again, under the same names. */
    private void restartEncoder(String run) throws IOException {
        encoder = new ScriptedEncoder(folder.resolve(run), run);
        encoder.restart(run, made * SEGMENT_MS / 1000);
        encoder.ladder(HIGH, LOW);
        filmAnEvent();
        begun = made;
    }

    private void publisher(boolean standby) {
        Input input = new Input(encoder.manifests(entry), SourceAccess.NONE);
        running.add(new LiveChannel(cluster, "tv", input, 3000, standby, env, notices::add));
    }

    private void air(int segments) throws IOException {
        for (int left = segments; left > 0; left--) {
            film();
            pass(SEGMENT_MS);
        }
    }

    private void film() throws IOException {
        encoder.segment(made - begun, HIGH, LOW);
        encoder.write(HIGH + "-" + (made - begun) + ".m4s", encoder.folder.getFileName() + " " + made);
        made++;
    }

    private void end() throws IOException {
        encoder.end(HIGH, LOW);
        pass(6_000);
    }

    /** What a player gets that tunes in now. */
    private List<Integer> moments() throws Exception {
        return momentsOf(new FollowingPlayer(cluster, entry).reload().values());
    }

    private List<Integer> momentsOf(Collection<String> urls) throws Exception {
        List<Integer> moments = new ArrayList<>();
        for (String url : urls) {
            moments.add(Integer.valueOf(FollowingPlayer.get(cluster, url).split(" ", -1)[1]));
        }
        return moments;
    }

    private static List<Integer> upTo(int until) {
        return IntStream.range(0, until).boxed().toList();
    }
}
