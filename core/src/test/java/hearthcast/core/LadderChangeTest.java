package hearthcast.core;

import static hearthcast.core.Stage.SHARD_A;
import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.core.ScriptedTransport.Scripted;
import hearthcast.core.box.Offer;
import hearthcast.core.catalog.Catalog;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Title;
import hearthcast.core.catalog.Track;
import hearthcast.core.origin.Origin;
import hearthcast.core.scheduler.Shard;
import hearthcast.core.scheduler.ShardCounter;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A channel whose rungs change below its top while it is watched and relayed. Ladders list their tracks from the top. */
class LadderChangeTest {
    private static final int BOXES = 60;
    private static final int VIEWERS = 12;
    private static final int[] KBPS = {4_000, 2_000, 1_000};

    private final Stage stage = new Stage(SHARD_A);
    private final Shard shard = stage.shard(SHARD_A);
    private final Origin origin = stage.origin(20_000_000);
    private final List<Home> viewers = new ArrayList<>();
    private int edge = 100;

    @ParameterizedTest
    @CsvSource({"012, 01, 0", "012, 02, 0", "01, 012, 0", "02, 012, 0", "01, 02, 0", "012, 01, 1", "01, 012, 1"})
    void everyViewerGetsTheTrackThatItNamesAndRelaysCarryTheNewLadder(String before, String after, int track) {
        begin(before);
        watch(8, track);
        stage.catalog = channel(after);
        watch(8, track);
        stage.transport.transfers.clear();
        watch(8, track);

        assertThat(viewersBytes(each -> each.ticket.isCentral())).isLessThan(viewersBytes(_ -> true) / 4);
        assertThat(shard.counters().get(ShardCounter.DATAGRAMS_MALFORMED)).isZero();
    }

    @ParameterizedTest
    @CsvSource({"012, 01", "012, 02", "01, 012"})
    void viewersThatHaveNotHeardOfTheChangeDoubtTheirDirectoryAndAreRelayedTheTopRung(String before, String after) {
        begin(before);
        watch(8, 0);
        IntStream.range(0, VIEWERS).forEach(nth -> stage.ownCatalogs.put(1_000 + nth, stage.catalog));
        assertThat(stage.doubters).isEmpty();
        stage.catalog = channel(after);
        watch(8, 0);
        stage.transport.transfers.clear();
        watch(8, 0);

        assertThat(stage.doubters).containsExactlyInAnyOrderElementsOf(stage.ownCatalogs.keySet());
        assertThat(viewersBytes(each -> each.ticket.isCentral())).isLessThan(viewersBytes(_ -> true) / 4);
    }

    @Test
    void twoLaddersThatShareALowestRungAreBothPlayedFromRelays() {
        begin("012");
        Track upper = new Track(KBPS[0], KBPS[0] * 500, 4_000, 0, 2);
        Track lowest = new Track(KBPS[2], KBPS[2] * 500, 4_000, 0, Track.NONE);
        stage.catalog = Catalog.of(List.of(new Title(0, "match", List.of(upper, upper, lowest), true, 0, 0)));
        watch(8, 0);
        // The first ladder's relays stop meanwhile, and let go of their parts of the lowest rung.
        watch(20, 1);
        stage.transport.transfers.clear();
        watch(8, 2);
        watch(8, 1);

        assertThat(viewersBytes(each -> each.ticket.isCentral())).isLessThan(viewersBytes(_ -> true) / 4);
    }

    private void begin(String ladder) {
        stage.catalog = channel(ladder);
        stage.transport.script = Scripted::flow;
        for (int serial = 1; serial <= BOXES; serial++) {
            stage.box(serial, new Offer(2, Stage.UPLINK_BYTES_PER_S, 1L << 40), new MemoryCache());
        }
        stage.runMs(20_000);
        for (int nth = 0; nth < VIEWERS; nth++) {
            viewers.add(stage.viewer(1_000 + nth));
            viewers.getLast().readAhead(nth % 2 * 12_000_000);
        }
    }

    /** Each viewer asks as a gateway does, between one and three seconds after each segment is published. */
    private void watch(int segments, int track) {
        for (int left = segments; left > 0; left--) {
            long segment = SegmentKey.of(0, track, ++edge);
            IntStream.range(0, KBPS.length).forEach(each -> origin.onPublished(SegmentKey.onTrack(segment, each)));
            for (int nth = 0; nth < VIEWERS; nth++) {
                Home viewer = viewers.get(nth);
                Ending ending = new Ending();
                long delayUs = 1_000_000 + 2_000_000L * nth / VIEWERS;
                stage.after(delayUs, () -> {
                    viewer.request(segment, 4_000_000, false, false, ending);
                    viewer.outlook(SegmentKey.onTrack(segment + 1, 0));
                });
                stage.after(delayUs + 4_000_000, () -> assertThat(ending.played).isEqualTo(segment));
            }
            stage.runMs(4_000);
        }
    }

    private long viewersBytes(Predicate<Scripted> which) {
        return stage.transport.transfers.stream()
                .filter(each -> each.ticket.holder() > Stage.id(BOXES) && which.test(each))
                .mapToLong(Scripted::receivedBytes)
                .sum();
    }

    /** Tracks that are not on the ladder stand alone. */
    private static Catalog channel(String ladder) {
        List<Track> tracks = new ArrayList<>();
        for (int track = 0; track < KBPS.length; track++) {
            int place = ladder.indexOf('0' + track);
            int lower = place < 0 || place == ladder.length() - 1 ? Track.NONE : ladder.charAt(place + 1) - '0';
            tracks.add(new Track(KBPS[track], KBPS[track] * 500, 4_000, 0, lower));
        }
        return Catalog.of(List.of(new Title(0, "match", tracks, true, 0, 0)));
    }
}
