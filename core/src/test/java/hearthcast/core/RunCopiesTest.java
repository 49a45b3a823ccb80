package hearthcast.core;

import static hearthcast.core.Stage.LOW;
import static hearthcast.core.Stage.SEGMENT;
import static hearthcast.core.Stage.SHARD_A;
import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.core.Puppet.Granted;
import hearthcast.core.ScriptedTransport.Scripted;
import hearthcast.core.box.Offer;
import hearthcast.core.catalog.Catalog;
import hearthcast.core.catalog.Hand;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Shelf;
import hearthcast.core.catalog.Track;
import hearthcast.protocol.HomeCounter;
import hearthcast.protocol.auth.Proof;
import hearthcast.protocol.auth.Rank;
import hearthcast.protocol.message.AskEncoder;
import hearthcast.protocol.message.FeedDecoder;
import hearthcast.protocol.message.FillDecoder;
import hearthcast.protocol.message.OrderDecoder;
import hearthcast.protocol.transfer.Chunks;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** When a shard has runs copied, and what a box does with them. Shelves are left as they are. */
class RunCopiesTest {
    private static final long NEXT_RUN = SEGMENT + Shelf.RUN;
    private static final long RUN_BYTES = (long) Shelf.RUN * (Stage.SEGMENT_BYTES + Stage.LOW_BYTES);

    private final Stage stage = new Stage(SHARD_A);
    private final List<MemoryCache> caches = new ArrayList<>();
    private int homes = 1_000;

    RunCopiesTest() {
        stage.catalog = Stage.ladder(2 * Shelf.RUN);
        stage.shard(SHARD_A);
        stage.lost = datagram -> datagram.type() == FillDecoder.TEMPLATE_ID;
        stage.transport.script = Scripted::flow;
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aColdRunIsCopiedByBoxesWhoseOrdersWereLost(boolean hearLaterOnes) {
        stage.origin(50_000_000);
        lend(4, 0);
        Set<Long> ordered = new HashSet<>();
        Predicate<Stage.Datagram> usually = stage.lost;
        stage.lost = datagram -> {
            if (datagram.type() == OrderDecoder.TEMPLATE_ID) {
                ordered.add(datagram.to());
            }
            return datagram.type() == OrderDecoder.TEMPLATE_ID || usually.test(datagram);
        };
        Consumer<AskEncoder> pleads =
                ask -> ask.flags().fresh(true).first(true).thin(true).urgent(true);
        for (int left = 10; left > 0 && ordered.isEmpty(); left--) {
            new Puppet(stage, homes++).list(SEGMENT, pleads);
        }
        stage.lost = usually;
        for (int left = hearLaterOnes ? 4 : 0; left > 0; left--) {
            new Puppet(stage, homes++).list(NEXT_RUN, pleads);
        }
        stage.runMs(12_000);

        assertThat(IntStream.rangeClosed(1, 4).filter(serial -> ordered.contains(Stage.address(serial))))
                .isNotEmpty()
                .allMatch(serial ->
                        caches.get(serial - 1).put.stream().anyMatch(key -> SegmentKey.sequence(key) < Shelf.RUN));
    }

    @Test
    void aColdRunIsCopiedLowestRungFirstAndItsNextViewerNeedsNoOrigin() {
        stage.origin(50_000_000);
        lend(20, 0);
        for (int viewer = 0; viewer < 3; viewer++) {
            watch(SEGMENT);
        }
        assertThat(caches)
                .filteredOn(cache -> !cache.put.isEmpty())
                .isNotEmpty()
                .allMatch(cache -> SegmentKey.track(cache.put.iterator().next()) == 1);
        assertThat(stage.transport.transfers)
                .filteredOn(each -> each.ticket.isCentral()
                        && each.ticket.holder() <= Stage.id(20)
                        && each.provenBytes >= 0
                        && each.chunks > 0)
                .as("boxes copy from each other")
                .hasSizeLessThan(
                        caches.stream().mapToInt(cache -> cache.put.size()).sum());
        stage.stop(Stage.ORIGIN);
        assertThat(watch(SEGMENT)).isEqualTo(Shelf.RUN);
    }

    @ParameterizedTest
    @CsvSource({"1, false", "6, true"})
    void aColdRunsDearLowestRungGoesAheadOfViewersOnlyForACrowd(int viewers, boolean goesAhead) {
        stage.catalog = Stage.catalog(
                new Track(4_000, Stage.SEGMENT_BYTES, 4_000, 2 * Shelf.RUN, 1),
                new Track(2_000, Stage.SEGMENT_BYTES / 2, 4_000, 2 * Shelf.RUN, Track.NONE));
        stage.origin(50_000_000);
        lend(20, 0);
        // The other run's viewers show the shard that its shelves are bare.
        IntStream.range(0, 4).forEach(_ -> Ending.request(stage.viewer(homes++), NEXT_RUN));
        stage.runMs(30_000);
        IntStream.range(0, viewers).forEach(_ -> Ending.request(stage.viewer(homes++)));
        stage.runMs(30_000);

        List<Rank> ranks = stage.transport.transfers.stream()
                .filter(each -> each.ticket.holder() <= Stage.id(20))
                .filter(each -> SegmentKey.sequence(each.ticket.segment()) < Shelf.RUN)
                .map(each -> each.ticket.plea().rank())
                .toList();
        assertThat(ranks).isNotEmpty();
        assertThat(ranks.contains(Rank.RESCUE)).isEqualTo(goesAhead);
    }

    @Test
    void aThinRunIsCopiedFromItsOnlyHolderAndOutlivesIt() {
        lend(20, 1);
        watch(NEXT_RUN);
        assertThat(caches).anyMatch(cache -> cache.runs.contains(LOW + Shelf.RUN));
        stage.stop(Stage.address(1));
        watch(NEXT_RUN);
    }

    @Test
    void aThrongsRunIsDealtOutInHandsThatArePushedOnAsTheyArrive() {
        stage.origin(5_000_000);
        lend(60, 0);
        for (int viewer = 0; viewer < 60; viewer++) {
            new Puppet(stage, homes++).list(NEXT_RUN, _ -> {});
        }
        stage.runMs(40_000);

        List<Set<Long>> hands = caches.stream()
                .map(cache -> cache.put.stream()
                        .filter(segment -> SegmentKey.track(segment) == 0)
                        .collect(Collectors.toSet()))
                .filter(segments -> segments.size() == Shelf.RUN / Hand.COUNT)
                .toList();
        assertThat(hands).hasSizeGreaterThan(30);
        assertThat(Set.copyOf(hands)).hasSize(Hand.COUNT);
        List<Scripted> transfers = stage.transport.transfers.stream()
                .filter(each -> SegmentKey.track(each.ticket.segment()) == 0)
                .toList();
        assertThat(transfers.stream()
                        .filter(each -> each.ticket.isCentral())
                        .mapToInt(each -> each.chunks)
                        .sum())
                .as("chunks from the origin")
                .isLessThan(2 * Shelf.RUN * Chunks.COUNT);
        assertThat(stage.sent(FeedDecoder.TEMPLATE_ID)).isNotEmpty();
        stage.stop(Stage.ORIGIN);
        assertThat(watch(NEXT_RUN)).isEqualTo(Shelf.RUN);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 60})
    void anUpperRungThatNeverComesDoesNotHoldUpTheLowest(int viewers) {
        stage.origin(5_000_000);
        lend(20, 0);
        stage.transport.script = transfer -> {
            if (SegmentKey.track(transfer.ticket.segment()) != 0) {
                transfer.flow();
            }
        };
        IntStream.range(0, 8).forEach(_ -> new Puppet(stage, homes++).list(LOW, _ -> {}));
        stage.runMs(20_000);
        IntStream.range(0, viewers).forEach(_ -> new Puppet(stage, homes++).list(NEXT_RUN, _ -> {}));
        stage.runMs(40_000);

        assertThat(caches.stream().flatMap(cache -> cache.put.stream()).distinct())
                .hasSize(2 * Shelf.RUN);
    }

    @Test
    void aRunThatHasHoldersEnoughIsNotCopied() {
        lend(40, 10);
        for (int viewer = 0; viewer < 3; viewer++) {
            assertThat(watch(NEXT_RUN)).isEqualTo(Shelf.RUN);
        }
        assertThat(stage.sent(OrderDecoder.TEMPLATE_ID)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aHotRunIsCopiedUnlessTheFleetIsWarmAndShort(boolean shortage) {
        lend(40, 6);
        if (shortage) {
            occupy(40);
        }
        stage.runMs(30_000);
        stage.sent.clear();
        for (int viewer = 0; viewer < 100; viewer++) {
            new Puppet(stage, homes++).list(NEXT_RUN, _ -> {});
        }
        assertThat(stage.sent(OrderDecoder.TEMPLATE_ID).isEmpty()).isEqualTo(shortage);
    }

    @Test
    void aCopyMakesWayOnlyOnceItIsOutOfUse() {
        MemoryCache cache = lendWithACopy();
        Puppet viewer = new Puppet(stage, 50);
        for (int turn = 0; turn < 20; turn++) {
            viewer.bid(viewer.meet(SEGMENT), SEGMENT + 3).upload.end(Proof.NONE);
            stage.runMs(10_000);
            stage.order(1, SEGMENT + 2 * Shelf.RUN);
        }
        assertThat(cache.runs).containsExactly(SEGMENT, LOW);

        stage.runMs(300_000);
        stage.order(1, SEGMENT + 2 * Shelf.RUN);
        stage.runMs(60_000);
        assertThat(cache.runs).containsExactly(SEGMENT + 2 * Shelf.RUN, LOW + 2 * Shelf.RUN);
        assertThat(cache.put).hasSize(2 * Shelf.RUN);
    }

    @Test
    void aCopySurvivesARestartOfItsBoxAndOfItsShard() {
        MemoryCache cache = lendWithACopy();
        stage.stop(Stage.ORIGIN);
        stage.shard(SHARD_A);
        Home box = stage.box(1, offer(), cache);
        stage.runMs(15_000);
        assertThat(watch(SEGMENT)).isEqualTo(Shelf.RUN);
        assertThat(box.counters().get(HomeCounter.COPIES)).isZero();
    }

    @Test
    void aRungThatHasLostASegmentIsNotOfferedWholeAfterARestart() {
        MemoryCache cache = lendWithACopy();
        Home box = stage.box(1, offer(), cache);
        stage.runMs(15_000);
        box.onLost(SEGMENT + 3);
        assertThat(cache.runs).containsExactly(LOW);
        Puppet viewer = new Puppet(stage, 50);
        assertThat(viewer.bid(viewer.meet(SEGMENT), SEGMENT + 3).isLeased()).isFalse();
    }

    @Test
    void aReplayedOrderIsIgnoredAndAWithdrawnTitlesCopyIsDeleted() {
        MemoryCache cache = lendWithACopy();
        Catalog published = stage.catalog;
        stage.catalog = Catalog.of(List.of());
        stage.runMs(30_000);
        assertThat(cache.runs).isEmpty();
        assertThat(cache.put).isEmpty();
        stage.catalog = published;
        stage.sent(OrderDecoder.TEMPLATE_ID).forEach(stage::deliver);
        stage.runMs(30_000);
        assertThat(cache.put).isEmpty();
    }

    /** Every box has the first run, unless none has the second, which the first so many have. */
    private void lend(int boxes, int holders) {
        for (int serial = 1; serial <= boxes; serial++) {
            MemoryCache cache = new MemoryCache();
            shelve(cache, SEGMENT, holders > 0);
            shelve(cache, NEXT_RUN, serial <= holders);
            caches.add(cache);
            stage.box(serial, new Offer(1, Stage.UPLINK_BYTES_PER_S, 1L << 40), cache);
        }
        stage.runMs(60_000);
    }

    private void shelve(MemoryCache cache, long run, boolean held) {
        cache.saveShelf(Shelf.of(run), held ? Shelf.cells(Shelf.of(run), stage.catalog) : 0);
    }

    /** One box, with the second run on a shelf, and room for the copy of the first that it has made. */
    private MemoryCache lendWithACopy() {
        stage.catalog = Stage.ladder(3 * Shelf.RUN);
        stage.origin(50_000_000);
        MemoryCache cache = new MemoryCache();
        shelve(cache, NEXT_RUN, true);
        stage.box(1, offer(), cache);
        stage.runMs(13_000);
        stage.order(1, SEGMENT);
        stage.runMs(60_000);
        assertThat(cache.runs).containsExactly(SEGMENT, LOW);
        return cache;
    }

    private static Offer offer() {
        return new Offer(1, Stage.UPLINK_BYTES_PER_S, RUN_BYTES * 5 / 2);
    }

    /** Keeps a slot of each of so many boxes in use for the next 40 seconds. */
    private void occupy(int boxes) {
        Set<Long> occupied = new HashSet<>();
        while (occupied.size() < boxes) {
            Puppet viewer = new Puppet(stage, homes++);
            Granted granted = viewer.meet(SEGMENT);
            boolean isNew = occupied.add(granted.grant.box());
            for (int turn = 0; isNew && turn < 12; turn++) {
                stage.after(turn * 4_000_000L, () -> viewer.bid(granted, SEGMENT));
            }
            stage.runMs(0);
        }
    }

    /** A new viewer plays a run without a refusal. Returns how much of it was on the top rung. */
    private int watch(long run) {
        Home viewer = stage.viewer(homes++);
        int top = 0;
        for (long segment = run; segment < run + Shelf.RUN; segment++) {
            Ending ending = Ending.request(viewer, segment);
            stage.runMs(4_000);
            assertThat(ending.ends).as(SegmentKey.format(segment)).containsExactly("PLAYED");
            top += ending.played == segment ? 1 : 0;
        }
        return top;
    }
}
