package hearthcast.core;

import static hearthcast.core.Stage.LIVE;
import static hearthcast.core.Stage.SEGMENT;
import static hearthcast.core.Stage.SHARD_A;
import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.core.ScriptedTransport.Scripted;
import hearthcast.core.box.Offer;
import hearthcast.core.catalog.Catalog;
import hearthcast.core.catalog.Reel;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Title;
import hearthcast.core.catalog.Track;
import hearthcast.core.catalog.WideLine;
import hearthcast.core.origin.Origin;
import hearthcast.protocol.HomeCounter;
import hearthcast.protocol.auth.Pass;
import hearthcast.protocol.auth.Proof;
import hearthcast.protocol.auth.Rank;
import hearthcast.protocol.message.AskDecoder;
import hearthcast.protocol.message.OrderDecoder;
import hearthcast.protocol.transfer.Source;
import hearthcast.protocol.transfer.Transfer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Scarce central bytes go to what serves the most viewers soonest, and those who go without do not make them scarcer. */
class MeritTest {
    private static final int VIEWER = 1_000;
    private static final long LOW = SegmentKey.onTrack(SEGMENT, 1);

    private final Stage stage = new Stage(SHARD_A);
    private final List<Home> boxes = new ArrayList<>();
    private Origin origin;

    @Test
    void inAWarmFleetSeedsThatNobodyAwaitsGoBehindAViewersTry() {
        start(tracks -> tracks, 1);
        Puppet box = copier(1, SEGMENT);
        int viewersTry = origin.level(viewer(SEGMENT).centralTicket(SEGMENT, Rank.SOON, 8_000_000));

        assertThat(origin.level(box.centralTicket(LOW, Rank.BACKGROUND, 0))).isLessThan(viewersTry);
        assertThat(origin.level(box.centralTicket(SEGMENT, Rank.AHEAD, 0))).isLessThan(viewersTry);
        assertThat(origin.level(box.centralTicket(SEGMENT, Rank.SOON, 60_000_000)))
                .isLessThan(viewersTry);
        assertThat(origin.level(box.centralTicket(SEGMENT, Rank.COPY, 0))).isGreaterThan(viewersTry);
    }

    @Test
    void eachRegionsFirstCopyOfADearRungThatACrowdAwaitsGoesAheadOfItsViewers() {
        start(MeritTest::oneRung, 1);
        int viewers = origin.level(viewer(SEGMENT).centralTicket(SEGMENT, Rank.RESCUE, 0));
        Puppet box = copier(1, SEGMENT);
        box.bidAtOrigin(SEGMENT, Rank.RESCUE).upload.end(Proof.NONE);
        assertThat(origin.level(box.centralTicket(SEGMENT, Rank.RESCUE, 0))).isLessThan(viewers);

        box.pass = new Pass(box.pass.holder(), 0, Pass.ofCopy(1, 0, true), box.pass.expiresUs());
        assertThat(origin.level(box.centralTicket(SEGMENT, Rank.RESCUE, 0))).isGreaterThan(viewers);
    }

    @Test
    void aPartsFirstCopyOfTheTopRungGoesAheadOfSpareCopiesOfAnyRung() {
        start(MeritTest::inParts, 1);
        long top = SegmentKey.onTrack(LIVE, Track.partsOf(0)) + 100;
        long lowest = SegmentKey.onTrack(top, Track.partsOf(1));
        origin.onPublished(top);
        origin.onPublished(lowest);
        Puppet root = copier(1, top);
        int first = origin.level(root.centralTicket(top, Rank.RESCUE, 0));

        for (int nth = 0; nth < 2 * Reel.STRIPES; nth++) {
            Source.Upload copy = root.bidAtOrigin(lowest, Rank.RESCUE).upload;
            assertThat(copy.level() > first).as("copy %d goes first", nth).isEqualTo(nth < Reel.STRIPES);
            copy.end(Proof.NONE);
        }
    }

    @Test
    void rootsThatAnOriginTurnsAwayTakeTheirStripeFromTheRootThatItServed() {
        start(MeritTest::oneRung, 60);
        Map<Integer, Long> servedByStripe = new HashMap<>();
        stage.transport.script = transfer -> {
            long holder = transfer.ticket.holder();
            if (transfer.ticket.isCentral() && servedByStripe.computeIfAbsent(transfer.first, _ -> holder) != holder) {
                transfer.finish(Transfer.End.BROKEN);
            } else {
                transfer.flow();
            }
        };
        for (int sequence = 0; sequence < 3; sequence++) {
            origin.onPublished(LIVE + sequence);
            stage.runMs(4_000);
        }

        Set<Long> roots = stage.sent(OrderDecoder.TEMPLATE_ID).stream()
                .filter(order -> order.read(new OrderDecoder()).root() != 0)
                .map(order -> Stage.id(IntStream.rangeClosed(1, 60)
                        .filter(serial -> Stage.address(serial) == order.to())
                        .sum()))
                .collect(Collectors.toSet());
        assertThat(roots).as("a lone rung's relays begin with the channel").hasSize(2 * Reel.STRIPES);
        assertThat(stage.transport.transfers)
                .filteredOn(each -> each.ticket.segment() == LIVE + 2 && each.verifiedChunks() > 0)
                .map(each -> each.ticket.holder())
                .containsAll(roots);
    }

    @Test
    void aChannelInPartsBeginsWithRelaysOfItsPartsAlone() {
        start(MeritTest::inParts, 60);
        origin.onPublished(LIVE);
        origin.onPublished(SegmentKey.onTrack(LIVE, Track.partsOf(0)));
        stage.runMs(500);

        assertThat(stage.sent(OrderDecoder.TEMPLATE_ID))
                .map(order -> SegmentKey.track(order.read(new OrderDecoder()).segment()))
                .containsOnly(Track.partsOf(0));
    }

    @Test
    void underAShortCapATreeOfPartsHasOneRootAndItsRelaysNeverCutEachOtherOff() {
        start(MeritTest::inParts, 120);
        origin = stage.origin(1_200_000);
        stage.transport.script = Scripted::flow;
        long top = SegmentKey.onTrack(LIVE, Track.partsOf(0));
        for (int part = 100; part < 116; part++) {
            origin.onPublished(SegmentKey.onTrack(top, Track.partsOf(1)) + part);
            origin.onPublished(top + part);
            stage.runMs(500);
            for (int nth = 0; nth < 4; nth++) {
                new Puppet(stage, VIEWER + 4 * part + nth).list(top + part, _ -> {});
            }
        }

        assertThat(stage.sent(OrderDecoder.TEMPLATE_ID))
                .hasSizeGreaterThan(10 * Reel.STRIPES)
                .filteredOn(order -> order.read(new OrderDecoder()).root() != 0)
                .as("the first stripe may have taken a second, while there was room")
                .hasSizeLessThanOrEqualTo(Reel.STRIPES + 1);
        assertThat(boxes).anyMatch(box -> box.counters().get(HomeCounter.BUSY_REPLIES) > 0);
        assertThat(stage.transport.transfers)
                .filteredOn(
                        each -> !each.ticket.isCentral() && each.ticket.plea().rank() == Rank.NEEDED)
                .filteredOn(each -> each.provenBytes > 0)
                .isNotEmpty()
                .allMatch(each -> each.verifiedChunks() == each.end - each.first);
    }

    @Test
    void aViewerThatOriginsKeepTurningAwayBidsSeldom() {
        viewerTurnedAway();
        assertThat(stage.transport.transfers.size() / 20.0).as("bids a second").isBetween(0.5, 3.0);
    }

    @Test
    void itIsServedSoonAfterTheyHaveRoom() {
        Home viewer = viewerTurnedAway();
        stage.transport.script = Scripted::flow;
        assertThat(play(viewer, 8, 9).ends).containsExactly("PLAYED");
    }

    private Home viewerTurnedAway() {
        start(MeritTest::oneRung, 0);
        stage.transport.script = transfer -> transfer.finish(Transfer.End.BROKEN);
        Home viewer = stage.viewer(VIEWER);
        viewer.readAhead(24_000_000);
        play(viewer, 0, 3);
        stage.transport.transfers.clear();
        play(viewer, 3, 8);
        return viewer;
    }

    @Test
    void aHomeDoesNotCallItsLineThinBecauseItsOnlySourceIsSlow() {
        start(tracks -> tracks, 0);
        stage.transport.script = transfer -> transfer.flow(700_000);
        play(stage.viewer(VIEWER), 0, 40);

        double wide = WideLine.bytesPerS(Reel.of(stage.catalog, SEGMENT));
        assertThat(stage.sent(AskDecoder.TEMPLATE_ID))
                .map(ask -> (double) ask.read(new AskDecoder()).lineBytesPerS())
                .hasSizeGreaterThan(3)
                .allMatch(line -> line == 0 || line >= wide);
    }

    @Test
    void aShardThatHearsItsOriginKeepsRootsWithinAShortCap() {
        assertThat(rootsOrderedUnderAShortCap(true)).isBetween(1L, Reel.STRIPES + 1L);
    }

    @Test
    void aShardThatHearsNoOriginKeepsRootsWithinAShortCap() {
        assertThat(rootsOrderedUnderAShortCap(false)).isLessThanOrEqualTo(Reel.STRIPES + 1L);
    }

    /** A crowd comes to a channel in parts, whose edge the shard has heard. */
    private long rootsOrderedUnderAShortCap(boolean isHeard) {
        start(MeritTest::inParts, 120);
        origin = stage.origin(1_200_000);
        stage.transport.script = Scripted::flow;
        long top = SegmentKey.onTrack(LIVE, Track.partsOf(0));
        for (int part = 100; part < 132; part++) {
            origin.onPublished(SegmentKey.onTrack(top, Track.partsOf(1)) + part);
            origin.onPublished(top + part);
            stage.runMs(500);
            if (part == 104 && !isHeard) {
                stage.lost = datagram -> datagram.from() == Stage.ORIGIN && datagram.to() == SHARD_A;
            }
            for (int nth = 0; nth < 4 && part >= 116; nth++) {
                new Puppet(stage, VIEWER + 4 * part + nth).list(top + part, _ -> {});
            }
        }
        return stage.sent(OrderDecoder.TEMPLATE_ID).stream()
                .filter(order -> order.read(new OrderDecoder()).root() != 0)
                .map(Stage.Datagram::to)
                .distinct()
                .count();
    }

    private void start(UnaryOperator<List<Track>> ladder, int boxCount) {
        List<Title> titles = Stage.ladder(64).titles().stream()
                .map(title -> title.withTracks(ladder.apply(title.tracks())))
                .toList();
        stage.catalog = Catalog.of(titles);
        stage.shard(SHARD_A);
        origin = stage.origin(40_000_000);
        for (int serial = 1; serial <= boxCount; serial++) {
            Offer offer = new Offer(2, Stage.UPLINK_BYTES_PER_S, 1L << 40);
            boxes.add(stage.box(serial, offer, MemoryCache.full(stage.catalog)));
        }
        stage.runMs(20_000);
    }

    private static List<Track> inParts(List<Track> tracks) {
        return tracks.stream().map(track -> track.withPartMs(500)).toList();
    }

    private static List<Track> oneRung(List<Track> tracks) {
        int segments = tracks.getFirst().segments();
        return List.of(new Track(4_000, Stage.SEGMENT_BYTES, 4_000, segments, Track.NONE, Stage.SEGMENT_BYTES));
    }

    private Puppet copier(int serial, long segment) {
        Puppet box = new Puppet(stage, serial);
        box.list(segment, ask -> ask.flags().forCopy(true));
        return box;
    }

    private Puppet viewer(long segment) {
        Puppet viewer = new Puppet(stage, VIEWER);
        viewer.list(segment, _ -> {});
        return viewer;
    }

    /** Returns how the last request ended. */
    private Ending play(Home viewer, int from, int until) {
        Ending last = null;
        for (int sequence = from; sequence < until; sequence++) {
            last = Ending.request(viewer, SEGMENT + sequence);
            stage.runMs(4_000);
        }
        return last;
    }
}
