package hearthcast.lab.world;

import static hearthcast.lab.scenario.Scenarios.edited;
import static hearthcast.lab.scenario.Scenarios.parse;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Track;
import hearthcast.core.viewer.Requester;
import hearthcast.core.viewer.Viewer;
import hearthcast.lab.check.Audit;
import hearthcast.lab.record.Measure;
import hearthcast.lab.record.Recorder;
import hearthcast.lab.report.Report;
import hearthcast.protocol.auth.Proof;
import hearthcast.protocol.auth.Ticket;
import hearthcast.protocol.transfer.Assembly;
import hearthcast.protocol.transfer.Chunks;
import hearthcast.protocol.transfer.Segment;
import hearthcast.protocol.transfer.Transfer;
import hearthcast.protocol.transfer.Transport;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** One viewer makes the ten requests of a small scenario, of a stand-in that answers each at once. */
class ViewerDriverTest {
    private static final int HOME = 300;
    private static final int TOP_BYTES = 2_000_000;

    private final TreeMap<Long, Runnable> timers = new TreeMap<>();
    private final List<Long> waitsUs = new ArrayList<>();
    private long nowUs;
    private long askedUs;

    @Test
    void anHlsViewerAsksAtTheRungAdvisedAtItsPreviousRequestAndIsPacedByTheNext() {
        List<Integer> tracks = new ArrayList<>();
        Report report = run("player = \"hls\"", _ -> new Viewer() {
            @Override
            public void request(long segment, int timeUs, boolean startup, boolean mayDowngrade, Requester requester) {
                assertThat(mayDowngrade).isFalse();
                tracks.add(SegmentKey.track(segment));
                play(segment, requester);
            }

            @Override
            public int outlook(long segment) {
                return tracks.size() == 3 || tracks.size() == 4 ? 1 : 0;
            }
        });

        assertThat(tracks).containsExactly(0, 0, 0, 1, 1, 0, 0, 0, 0, 0);
        assertThat(waitsUs.stream().map(Long::signum)).startsWith(0, 0, 1, 1, 0);
        assertThat(report.score().downgraded(0, 100)).isEqualTo(2);
    }

    @Test
    void anHlsViewerMakesTheGatewaysCallsAndIsNeverPacedPastItsDeadline() {
        List<String> calls = new ArrayList<>();
        List<Long> asked = new ArrayList<>();
        Report report = run("player = \"hls\"", _ -> new Viewer() {
            @Override
            public void request(long segment, int timeUs, boolean startup, boolean mayDowngrade, Requester requester) {
                calls.add((startup ? "start " : "request ") + (SegmentKey.sequence(segment) - asked.getFirst()));
                play(segment, requester);
            }

            @Override
            public int outlook(long segment) {
                asked.add((long) SegmentKey.sequence(segment));
                calls.add("outlook " + (asked.getLast() - asked.getFirst()));
                return asked.size() < 5 ? 0 : 1;
            }
        });

        assertThat(calls).startsWith("outlook 0", "start 0", "outlook 1", "request 1", "outlook 2", "request 2");
        assertThat(waitsUs.get(3)).isEqualTo(3_900_000);
        assertThat(report.score().downgraded(0, 100)).isEqualTo(6);
    }

    @Test
    void anHlsViewerTakesNoOtherRung() {
        Viewer lowering = (segment, _, _, _, requester) -> play(SegmentKey.onTrack(segment, 1), requester);
        assertThatThrownBy(() -> run("player = \"hls\"", _ -> lowering)).hasMessageContaining("asked for");
    }

    @Test
    void whatIsStillHeldAtTheEndIsNoWaste() {
        assertThat(readAhead(2, 2 * TOP_BYTES).score().total(Measure.WASTED_BYTES))
                .isZero();
        assertThat(readAhead(2, 0).score().total(Measure.WASTED_BYTES)).isEqualTo(2 * TOP_BYTES);
    }

    @Test
    void fetchingFurtherAheadThanAllowedIsCaught() {
        assertThat(readAhead(2, 0).score().total(Measure.FETCHES_NOT_ALLOWED)).isZero();
        assertThat(readAhead(3, 0).summary()).contains("fetches not allowed: 10");
    }

    @Test
    void aSegmentInPartsIsOneRequestOnOneRungAndIsRefusedIfAnyPartIsLate() {
        World world = new World(
                parse(edited(), "at_s=10;kind='live_event';joins=1;over_s=1;for_s=12;behind_live_s=3;part_s=1"), 1, 1);
        LiveShow show = world.programme().liveTitles().getFirst();
        List<String> asked = new ArrayList<>();
        int home = IntStream.range(world.boxes(), world.homes())
                .filter(each -> world.viewing(each).joinsUs() > 0)
                .findFirst()
                .orElseThrow();
        Report report = run(world, home, _ -> new Viewer() {
            @Override
            public void request(long part, int timeUs, boolean startup, boolean mayDowngrade, Requester requester) {
                int number = SegmentKey.sequence(part);
                assertThat(nowUs + timeUs).isEqualTo(show.publishedUs(number) + 3_000_000);
                asked.add(Track.segmentsOf(SegmentKey.track(part)) + "/" + number + " in " + timeUs / 1_000);
                nowUs += number == 13 ? timeUs + 1 : 0;
                play(part, requester);
            }

            @Override
            public int outlook(long part) {
                return Track.partsOf(SegmentKey.sequence(part) == 8 ? 1 : 0);
            }
        });

        assertThat(show.publishedUs(0)).isEqualTo(7_000_000);
        assertThat(asked)
                .hasSize(10)
                .startsWith("0/4 in 1500", "0/5 in 2500", "0/6 in 3500", "0/7 in 4500", "1/8 in 1500")
                .endsWith("1/11 in 4500", "0/12 in 1500", "0/13 in 2500");
        assertThat(report.violations()).isEmpty();
        assertThat(report.json().get("live_requests").asInt()).isEqualTo(3);
        assertThat((int) report.json().get("live_refused_per_100k").asDouble()).isEqualTo(33_333);
        assertThat((int) report.json().get("live_downgraded_per_100k").asDouble())
                .isEqualTo(33_333);
    }

    private Report readAhead(int segments, long heldBytes) {
        Set<Long> fetched = new HashSet<>();
        return run("read_ahead_s = 8", transport -> new Viewer() {
            @Override
            public void request(long segment, int timeUs, boolean startup, boolean mayDowngrade, Requester requester) {
                LongStream.rangeClosed(segment, segment + segments)
                        .filter(fetched::add)
                        .forEach(key -> transport
                                .assemble(key)
                                .fetch(1, null, 0, Chunks.COUNT, _ -> {})
                                .close(Proof.NONE));
                play(segment, requester);
            }

            @Override
            public long unplayedBytes() {
                return heldBytes;
            }
        });
    }

    private static void play(long segment, Requester requester) {
        requester.onPlayed(segment, new Segment(new byte[1], new byte[0]), 0);
    }

    private Report run(String key, Function<Transport, Viewer> make) {
        String toml =
                edited("mean_watch_s = 600", "mean_watch_s = 1e9\n" + key, "per_title = 150", "per_title = 150000");
        return run(new World(parse(toml), 1, 1), HOME, make);
    }

    private Report run(World world, int home, Function<Transport, Viewer> make) {
        Audit audit = new Audit(ScenarioFacts.of(world, "sim", "test", false, 1));
        try (Recorder recorder = audit.recorder()) {
            ViewerDriver driver = new ViewerDriver(world, home, recorder, new Clock());
            Viewer viewer = make.apply(driver.watch(_ -> new AtOnce()));
            while (driver.dueUs() != Long.MAX_VALUE) {
                nowUs = driver.dueUs();
                askedUs = nowUs;
                driver.ask(viewer);
                while (!timers.isEmpty()) {
                    nowUs = timers.firstKey();
                    timers.remove(nowUs).run();
                }
            }
        }
        return audit.finish();
    }

    private final class Clock implements ViewerDriver.Stage {
        @Override
        public long nowUs() {
            return nowUs;
        }

        @Override
        public void urgentlyAt(long atUs, Runnable task) {
            timers.put(atUs, task);
        }

        @Override
        public byte[] hash(Segment played) {
            waitsUs.add(nowUs - askedUs);
            return played.manifest();
        }

        @Override
        public byte[] publishedHash(long segment) {
            return new byte[1];
        }
    }

    /** Its transfers have received a whole top segment as soon as they start. */
    private static final class AtOnce implements Assembly, Transfer {
        @Override
        public Transfer fetch(long address, Ticket ticket, int first, int end, Listener listener) {
            return this;
        }

        @Override
        public Segment segment() {
            throw new UnsupportedOperationException();
        }

        @Override
        public Segment part(int first, int end) {
            return segment();
        }

        @Override
        public int verifiedChunks() {
            return Chunks.COUNT;
        }

        @Override
        public int verifiedBytes() {
            return TOP_BYTES;
        }

        @Override
        public int receivedBytes() {
            return TOP_BYTES;
        }

        @Override
        public void shorten(int end) {}

        @Override
        public void close(Proof proof) {}
    }
}
