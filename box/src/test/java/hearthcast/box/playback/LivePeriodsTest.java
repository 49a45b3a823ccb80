package hearthcast.box.playback;

import static hearthcast.box.playback.AdPackager.Addressing.CLOCK;
import static hearthcast.box.playback.AdPackager.Addressing.TIMELINE;
import static hearthcast.box.playback.AdPackager.SEGMENT_MS;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.box.playback.AdPackager.Addressing;
import hearthcast.box.playback.AdPackager.Period;
import hearthcast.box.playback.SeenMpd.Listed;
import hearthcast.client.index.Piece;
import hearthcast.client.index.TitleIndex;
import hearthcast.client.index.TrackLayout;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.publisher.channel.LiveChannel;
import hearthcast.publisher.live.LiveEnv;
import hearthcast.publisher.read.Input;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.w3c.dom.Element;

/** Live MPDs of many periods, on a clock that the test moves. Every MPD that players get is checked against the schedule. */
class LivePeriodsTest {
    private static final int STEP_MS = 250;

    /** Where a segment was stored, and when it was first listed. */
    private record Sighting(Piece piece, long atMs) {}

    @TempDir
    Path folder;

    @AutoClose
    final MemoryCluster cluster = new MemoryCluster();

    private final List<String> notices = new ArrayList<>();
    private final List<LiveChannel> running = new ArrayList<>();
    private final List<Runnable> commits = new ArrayList<>();
    private final Map<String, Sighting> seen = new HashMap<>();
    private final Map<String, Long> periodStarts = new HashMap<>();
    private AdPackager packager;
    private SeenMpd last;
    private long lastKey = -1;
    private long nowMs = SEGMENT_MS;

    static IntStream seeds() {
        return IntStream.range(0, Integer.getInteger("fuzz.rounds", 24));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void everySegmentOfEveryPeriodIsListedAtItsTime(int seed) throws Exception {
        start(AdPackager.schedule(new Random(seed * 7919L)));
        runToTheEnd();

        assertWhole();
        assertThat(notices).noneMatch(notice -> notice.contains("players will see"));
        for (Period period : packager.periods) {
            for (long time : period.times()) {
                assertThat(sighting(period, period.ids().getFirst(), time).atMs - period.atMs(time))
                        .as("how long after its start %s came", period.label("", time))
                        .isBetween(0L, 3L * SEGMENT_MS);
            }
        }
        assertInOrderAndInStep();
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void outagesAndTakeoversLoseAndRepeatNothing(int seed) throws Exception {
        Random random = new Random(seed * 104_729L);
        start(AdPackager.schedule(random));
        pass(4000);
        while (nowMs < packager.endMs() - 20_000) {
            running.add(channel(true));
            pass(1000 + (long) STEP_MS * random.nextInt(16));
            if (random.nextBoolean()) {
                running.removeFirst();
            } else {
                running.removeLast();
                cluster.failsToStore = _ -> true;
                pass(1000L * random.nextInt(10));
                cluster.failsToStore = _ -> false;
            }
            pass(8000);
        }
        runToTheEnd();

        assertWhole();
    }

    @Test
    void aBacklogTooLargeForMemoryIsTakenPeriodByPeriod() throws Exception {
        start(List.of(Period.show(0, 26_000, TIMELINE, 1), Period.show(26_000, 32_000, TIMELINE, 1)));
        packager.segmentBytes = 4 << 20;
        pass(1000);
        cluster.failsToStore = _ -> true;
        pass(27_000);
        cluster.failsToStore = _ -> false;
        runToTheEnd();

        assertWhole();
        assertInOrderAndInStep();
    }

    @Test
    void adsWithIdsOfTheirOwnNeedNoMoreTracks() throws Exception {
        List<Period> periods = new ArrayList<>(List.of(Period.show(0, 6000, TIMELINE, 11)));
        for (long atMs = 6000; atMs < 54_000; atMs += SEGMENT_MS) {
            periods.add(Period.ad(atMs, atMs + SEGMENT_MS, TIMELINE, "ad" + atMs, 11, 0));
        }
        start(periods);
        packager.depthMs = 8000;
        runToTheEnd();

        assertWhole();
        assertThat(cluster.titles.get("tv").tracks()).hasSize(TrackLayout.FIRST_MEDIA_TRACK + 12);
    }

    @ParameterizedTest
    @EnumSource
    void aLongAdThatIsAnnouncedEarlyPushesNothingOutOfAShortWindow(Addressing addressing) throws Exception {
        start(List.of(
                Period.show(0, 20_000, TIMELINE, 1),
                Period.ad(20_000, 80_000, addressing, "show", 1, 8000),
                Period.show(80_000, 86_000, TIMELINE, 1)));
        packager.depthMs = 12_000;
        pass(30_000);
        assertThat(last.segments()).anyMatch(one -> one.startMs() == 22_000).allMatch(one -> one.startMs() < nowMs);

        runToTheEnd();
        assertWhole();
    }

    @ParameterizedTest
    @ValueSource(strings = {"init.mp4", ".m4s"})
    void anAdThatCannotBeReadHoldsUpNothingAfterIt(String lost) throws Exception {
        Period after = Period.show(16_000, 30_000, CLOCK, 1);
        start(List.of(Period.show(0, 10_000, CLOCK, 1), Period.ad(10_000, 16_000, CLOCK, "ad", 1, 4000), after));
        pass(6000);
        try (var files = Files.list(folder)) {
            for (Path file : files.filter(one -> one.getFileName().toString().matches("10000-.*" + lost))
                    .toList()) {
                Files.delete(file);
                Files.createDirectory(file);
            }
        }
        runToTheEnd();

        assertThat(sighting(after, "show-1", 0).atMs).isLessThanOrEqualTo(20_000);
        assertThat(periodStarts.values()).containsExactlyInAnyOrder(0L, 16_000L);
        assertThat(notices).anyMatch(notice -> notice.endsWith("players will see a gap"));
    }

    private void start(List<Period> periods) throws IOException {
        packager = new AdPackager(folder, periods);
        running.add(channel(false));
    }

    private LiveChannel channel(boolean standby) {
        LiveEnv env = new LiveEnv(() -> Instant.ofEpochMilli(AdPackager.BEGAN_MS + nowMs), commits::add);
        return new LiveChannel(cluster, "tv", Input.of(packager.top), 1000, standby, env, notices::add);
    }

    private void runToTheEnd() throws Exception {
        pass(packager.endMs() + 4000 - nowMs);
    }

    /** Control takes up to a second to list a track. */
    private void pass(long ms) throws Exception {
        for (long untilMs = nowMs + ms; nowMs < untilMs; nowMs += STEP_MS) {
            packager.writeAt(nowMs);
            while (nowMs % 1000 == 0 && !commits.isEmpty()) {
                commits.removeFirst().run();
            }
            for (LiveChannel channel : running) {
                channel.check(() -> cluster.current("tv"));
                try {
                    channel.poll(nowMs);
                } catch (IOException e) {
                    assertThat(e).hasMessage("the origin is down");
                }
            }
            for (var index : cluster.stored
                    .subMap(lastKey + 1, SegmentKey.of(0, TrackLayout.INDEX_TRACK + 1, 0))
                    .entrySet()) {
                lastKey = index.getKey();
                check(TitleIndex.fromBytes(index.getValue()));
            }
        }
    }

    private void check(TitleIndex index) throws Exception {
        last = SeenMpd.of(index.playlists().get("top.mpd"));
        List<Long> starts = new ArrayList<>();
        for (Element shown : last.periods()) {
            long startMs = SeenMpd.millis(shown, "start");
            starts.add(startMs);
            assertThat(periodStarts.computeIfAbsent(shown.getAttribute("id"), _ -> startMs))
                    .isEqualTo(startMs);
            assertThat(SeenMpd.all(shown, "Representation"))
                    .as("at %d ms, the period of %d ms", nowMs, startMs)
                    .map(one -> one.getAttribute("id"))
                    .containsExactlyInAnyOrderElementsOf(periodAt(startMs).ids());
        }
        assertThat(starts).isNotEmpty().isSorted().doesNotHaveDuplicates();
        for (Listed listed : last.segments()) {
            Period period = periodAt(periodStarts.get(listed.period()));
            long time = listed.startMs() - period.startMs() + period.offsetMs();
            Piece piece = index.files().get(listed.uri()).getFirst();
            String label = new String(cluster.stored.get(piece.key(0)), 0, 40, UTF_8).split("\\|", 2)[0];
            assertThat(label).isEqualTo(period.label(listed.id(), time));
            assertThat(index.files().get(listed.initialization()).getFirst().inline())
                    .isEqualTo(AdPackager.init(period, listed.id()));
            assertThat(piece.track())
                    .isLessThan(cluster.titles.get("tv").tracks().size());
            seen.putIfAbsent(label, new Sighting(piece, nowMs));
        }
    }

    private Period periodAt(long startMs) {
        return packager.periods.stream()
                .filter(period -> period.startMs() == startMs)
                .findFirst()
                .orElseThrow(() -> new AssertionError("no period starts at " + startMs + " ms: " + notices));
    }

    private Sighting sighting(Period period, String id, long time) {
        Sighting sighting = seen.get(period.label(id, time));
        assertThat(sighting)
                .as("%s of %s: %s", period.label(id, time), period, notices)
                .isNotNull();
        return sighting;
    }

    private void assertWhole() {
        for (Period period : packager.periods) {
            period.ids().forEach(id -> period.times().forEach(time -> sighting(period, id, time)));
        }
        assertThat(periodStarts.values()).doesNotHaveDuplicates();
        assertThat(SeenMpd.millis(last.root(), "mediaPresentationDuration"))
                .isBetween(packager.endMs(), packager.endMs() + SEGMENT_MS);
    }

    /** As the library and relays need them. */
    private void assertInOrderAndInStep() {
        Map<Integer, TreeMap<Integer, Long>> tracks = new HashMap<>();
        for (Period period : packager.periods) {
            for (long time : period.times()) {
                List<Piece> pieces = period.ids().stream()
                        .map(id -> sighting(period, id, time).piece)
                        .toList();
                pieces.forEach(piece -> tracks.computeIfAbsent(piece.track(), _ -> new TreeMap<>())
                        .put(piece.sequence(), Math.max(period.startMs(), period.atMs(time))));
                assertThat(pieces.stream().skip(1).map(Piece::sequence).distinct())
                        .as("the rungs' numbers for %s", period.label("", time))
                        .hasSize(1);
            }
        }
        tracks.values().forEach(times -> assertThat(List.copyOf(times.values())).isSorted());
        assertThat(tracks)
                .hasSize(packager.periods.stream()
                        .mapToInt(period -> period.ids().size())
                        .max()
                        .orElseThrow());
    }
}
