package hearthcast.box.playback;

import static hearthcast.box.playback.ScriptedEncoder.SEGMENT_MS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import hearthcast.core.catalog.SegmentKey;
import hearthcast.origin.source.SourceAccess;
import hearthcast.publisher.channel.LiveChannel;
import hearthcast.publisher.channel.LiveChannel.State;
import hearthcast.publisher.live.LiveEnv;
import hearthcast.publisher.read.Input;
import hearthcast.publisher.upload.TermUnknown;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Two encoders film one event, while publishers die and origins fail at random. Every moment that was on air has to reach a new
 * player and the recording, and no player that is watching may be sent back.
 */
class WholeEventTest extends ChannelStage {
    private static final Instant START = Instant.parse("2026-01-01T00:00:02Z");
    private static final int SEEDS = Integer.getInteger("seeds", 3);

    private static final int ROUNDS = 4;

    private enum Fault {
        NONE,
        /** The origin that has the last indexes is out of the next publisher's reach. */
        CUT,
        CRASH,
        /** The origins come back as they were a few segments ago. */
        OLD_DISKS,
        EMPTY_DISKS
    }

    private final LiveEnv env = new LiveEnv(() -> START.plusMillis(nowMs), Runnable::run);
    private final List<ScriptedEncoder> encoders = new ArrayList<>();
    private final List<Watcher> watchers = new ArrayList<>();
    private final Set<Integer> aired = new TreeSet<>();
    private final List<String> story = new ArrayList<>();
    private String entry;
    private int made;

    static Stream<Arguments> events() {
        return Stream.of("top.m3u8", "top.mpd")
                .flatMap(entry -> IntStream.rangeClosed(1, SEEDS).mapToObj(seed -> Arguments.of(entry, seed)));
    }

    @ParameterizedTest
    @MethodSource("events")
    void aNewPlayerAndTheRecordingGetAllThatWasOnAir(String manifest, int seed) throws Exception {
        Random random = new Random(seed * 7919L);
        entry = manifest;
        encoders.addAll(List.of(encoder, new ScriptedEncoder(folder.resolve("b"), "b")));
        for (ScriptedEncoder one : encoders) {
            one.ladder(HIGH, LOW);
            one.window = 1000;
            one.isEvent = true;
            one.tags = "#EXT-X-VENDOR:" + "x".repeat(4_500) + "\n"; // A page then has 30 segments.
        }
        for (int early = random.nextInt(50); made < early; nowMs += SEGMENT_MS) {
            film();
        }
        IntStream.range(0, made).forEach(aired::add);
        publisher(encoder, false);
        air(5);
        for (int round = 0; round < ROUNDS; round++) {
            assertWhole();
            watchers.add(new Watcher());
            strike(Fault.values()[random.nextInt(Fault.values().length)], random);
        }
        assertWhole();

        for (ScriptedEncoder one : encoders) {
            one.end(HIGH, LOW);
        }
        pass(15_000);

        assertThat(states).containsEntry(running.getLast(), State.ENDED);
        assertWhole();
        watch();
    }

    private void strike(Fault fault, Random random) throws Exception {
        int edition = cluster.current("tv").id();
        Set<Long> before = Set.copyOf(cluster.stored.keySet());
        air(1 + random.nextInt(5));
        boolean survives = fault != Fault.NONE && fault != Fault.CUT && random.nextInt(3) == 0;
        story.add(fault + " at " + made);
        if (!survives) {
            running.clear();
            ScriptedEncoder next = encoders.get(random.nextInt(2));
            boolean standby = fault == Fault.EMPTY_DISKS || random.nextBoolean();
            story.add((standby ? "a standby on " : "a start on ") + next.folder.getFileName());
            publisher(next, standby);
        }
        if (fault == Fault.EMPTY_DISKS) {
            running.getLast().check(() -> cluster.current("tv"));
            running.getLast().poll(nowMs);
        }
        if (fault != Fault.NONE) {
            cluster.crashedUnder = edition;
        }
        if (fault != Fault.NONE && (!survives || random.nextBoolean())) {
            cluster.standBy(edition);
        }
        switch (fault) {
            case CUT -> cluster.isOutOfSight = key -> SegmentKey.title(key) == edition && !before.contains(key);
            case OLD_DISKS -> cluster.stored.keySet().retainAll(before);
            case EMPTY_DISKS -> cluster.stored.clear();
            case NONE, CRASH -> {}
        }
        for (int waited = 0; fault != Fault.NONE && cluster.current("tv").id() == edition; waited++) {
            assertThat(waited).as("%s", story).isLessThan(30);
            film();
            for (long untilMs = nowMs + SEGMENT_MS; nowMs < untilMs; ) {
                if (catchThrowableOfType(TermUnknown.class, () -> pass(STEP_MS)) != null) {
                    nowMs += STEP_MS;
                }
            }
        }
        cluster.isOutOfSight = null;
        air(5);
    }

    private void air(int segments) throws Exception {
        for (int left = segments; left > 0; left--) {
            film();
            pass(SEGMENT_MS);
            watch();
        }
    }

    private void film() throws IOException {
        for (ScriptedEncoder one : encoders) {
            one.segment(made, HIGH, LOW);
        }
        made++;
    }

    private void watch() throws Exception {
        for (Watcher watcher : watchers) {
            watcher.reload();
        }
    }

    private void assertWhole() throws Exception {
        List<Integer> moments = new ArrayList<>();
        for (String url : new FollowingPlayer(cluster, entry).reload().values()) {
            moments.add(momentOf(FollowingPlayer.get(cluster, url)));
        }
        assertThat(moments).as("%s", story).containsAll(aired).endsWith(made - 1);
        // Two encoders may both have the moment of a takeover.
        assertThat(moments).as("%s", story).isSorted().hasSizeLessThanOrEqualTo(made + ROUNDS);
    }

    private static int momentOf(String content) {
        return Integer.parseInt(content.split(" ", -1)[2]);
    }

    private void publisher(ScriptedEncoder source, boolean standby) {
        Input input = new Input(source.manifests(entry), SourceAccess.NONE);
        running.add(new LiveChannel(cluster, "tv", input, 3000, standby, env, notices::add));
    }

    /** Plays at the edge. */
    private final class Watcher {
        private final FollowingPlayer player = new FollowingPlayer(cluster, entry);
        private NavigableMap<Long, String> last = player.reload();
        private int moment = made - 1;

        Watcher() throws Exception {}

        void reload() throws Exception {
            NavigableMap<Long, String> now = player.reload();
            assertThat(now.firstKey()).as("%s", story).isGreaterThanOrEqualTo(last.firstKey());
            assertThat(now.lastKey()).as("%s", story).isGreaterThanOrEqualTo(last.lastKey());
            for (Map.Entry<Long, String> one : now.headMap(last.lastKey(), true).entrySet()) {
                assertThat(last).as("%s: nothing is put in behind it", story).containsKey(one.getKey());
                assertThat(one.getValue().split("\\?", -1)[0])
                        .isEqualTo(last.get(one.getKey()).split("\\?", -1)[0]);
            }
            for (String url : now.tailMap(last.lastKey(), false).values()) {
                int next = momentOf(FollowingPlayer.get(cluster, url));
                assertThat(next).as("%s: it sees no more than one again", story).isGreaterThanOrEqualTo(moment);
                moment = next;
                aired.add(moment);
            }
            last = now;
        }
    }
}
