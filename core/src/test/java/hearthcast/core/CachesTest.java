package hearthcast.core;

import static hearthcast.core.Stage.SHARD_A;
import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.core.ScriptedTransport.Scripted;
import hearthcast.core.box.Offer;
import hearthcast.core.catalog.Catalog;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Shelf;
import hearthcast.core.catalog.Title;
import hearthcast.core.catalog.Track;
import hearthcast.core.scheduler.Shard;
import hearthcast.protocol.message.FillDecoder;
import hearthcast.protocol.message.StockDecoder;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** How boxes' caches follow the catalogue. */
class CachesTest {
    private static final int SEGMENT_BYTES = 200_000;
    private static final int SEGMENTS = 32;
    private static final long TITLE_BYTES = (long) SEGMENTS * SEGMENT_BYTES;

    private final Stage stage = new Stage(SHARD_A);
    private final List<MemoryCache> caches = new ArrayList<>();

    private final Shard shard;

    CachesTest() {
        stage.catalog = titles(1);
        shard = stage.shard(SHARD_A);
        stage.transport.script = Scripted::flow;
    }

    @Test
    void fillsFetchNothingThatTheCacheHasSpare() {
        stage.origin(5_000_000);
        for (int serial = 1; serial <= 4; serial++) {
            MemoryCache cache = new MemoryCache();
            cache.spares.addAll(segments(0));
            lend(serial, cache, 4 * TITLE_BYTES);
        }
        stage.runMs(300_000);
        assertThat(stage.transport.transfers).isEmpty();
        assertThat(segments(0)).allMatch(segment -> copies(segment) >= 3);
        playsFromBoxes(0);
    }

    @Test
    void aSegmentThatNoOriginHasIsSeldomTriedAgainAndIsCopiedOnceItIsBack() {
        stage.origin(5_000_000);
        long lost = segments(0).get(5);
        stage.transport.originLacks = segment -> segment == lost;
        for (int serial = 1; serial <= 4; serial++) {
            lend(serial, new MemoryCache(), 4 * TITLE_BYTES);
        }
        stage.runMs(120_000);
        assertThat(stage.transport.transfers.stream().filter(each -> each.ticket.segment() == lost))
                .hasSizeBetween(3, 30);
        assertThat(copies(segments(0).getLast())).isGreaterThanOrEqualTo(3);

        stage.transport.originLacks = _ -> false;
        stage.runMs(60_000);
        assertThat(copies(lost)).isGreaterThanOrEqualTo(3);
    }

    /** Each copy of a title takes 13 s, and the library would take hours. */
    @ParameterizedTest
    @ValueSource(ints = {2, 5, 24})
    void aTitleThatAPublisherWaitsForGoesBeforeALibraryThatIsBeingCopied(int boxes) {
        IntFunction<Catalog> library = count -> Catalog.of(IntStream.range(0, count)
                .mapToObj(id -> new Title(id, "t" + id, titles(1).title(0).tracks(), false, 0, 0))
                .toList());
        stage.transport.script = transfer -> transfer.flow(500_000);
        stage.origin(50_000_000);
        stage.catalog = library.apply(300);
        for (int serial = 1; serial <= boxes; serial++) {
            lend(serial, new MemoryCache(), 1_000 * TITLE_BYTES);
        }
        stage.runMs(40_000);
        stage.catalog = library.apply(301);

        for (int second = 0; second < 40; second++) {
            shard.preheat(300);
            stage.runMs(1_000);
        }
        assertThat(shard.explainTitle(300).leastCopies()).isGreaterThanOrEqualTo(2);
    }

    /** Caches are ample, short of twelve catalogues, or full. */
    @ParameterizedTest
    @ValueSource(doubles = {100, 4, 1.2})
    void aPreheatPutsMiddleRungsOnTwoBoxesWhileViewersWatch(double titlesPerCache) {
        List<Track> ladder = List.of(
                new Track(200, SEGMENT_BYTES / 2, 4_000, SEGMENTS, 1),
                new Track(100, SEGMENT_BYTES / 4, 4_000, SEGMENTS, 2),
                new Track(50, SEGMENT_BYTES / 8, 4_000, SEGMENTS, Track.NONE));
        int preheated = Shelf.TITLES;
        stage.origin(5_000_000);
        for (int serial = 1; serial <= 6; serial++) {
            lend(serial, MemoryCache.full(stage.catalog), (long) (titlesPerCache * TITLE_BYTES));
        }
        stage.runMs(20_000);
        Home viewer = stage.viewer(50);
        stage.catalog = Catalog.of(List.of(stage.catalog.title(0), new Title(preheated, "new", ladder, false, 0, 0)));

        for (int second = 0; second < 120 && shard.explainTitle(preheated).leastCopies() < 2; second++) {
            Ending.request(viewer, SegmentKey.of(0, 0, second / 4 % SEGMENTS));
            shard.preheat(preheated);
            stage.runMs(1_000);
        }

        assertThat(shard.explainTitle(preheated).leastCopies()).isGreaterThanOrEqualTo(2);
        for (int rung = 0; rung < ladder.size(); rung++) {
            int track = rung;
            assertThat(segments(preheated))
                    .as("rung %d", rung)
                    .allMatch(segment -> copies(SegmentKey.onTrack(segment, track)) >= 2);
        }
    }

    @Test
    void aPreheatMakesRoomInCachesThatAreFullOfWhatViewersWatch() {
        IntFunction<Title> ladder = id -> new Title(
                id,
                "t" + id,
                List.of(
                        new Track(800, 2 * SEGMENT_BYTES, 4_000, id < 3 ? 64 : 32, 1),
                        new Track(400, SEGMENT_BYTES, 4_000, id < 3 ? 64 : 32, 2),
                        new Track(200, SEGMENT_BYTES / 2, 4_000, id < 3 ? 64 : 32, Track.NONE)),
                false,
                0,
                0);
        stage.origin(50_000_000);
        stage.catalog = Catalog.of(IntStream.range(0, 3).mapToObj(ladder).toList());
        for (int serial = 1; serial <= 4; serial++) {
            lend(serial, new MemoryCache(), 60_000_000);
        }
        Home viewer = stage.viewer(50);
        stage.runMs(120_000);
        stage.catalog = Catalog.of(IntStream.range(0, 4).mapToObj(ladder).toList());

        for (int second = 0; second < 120 && shard.explainTitle(3).leastCopies() < 2; second++) {
            Ending.request(viewer, SegmentKey.of(second % 2, 0, second / 2));
            shard.preheat(3);
            stage.runMs(1_000);
        }

        assertThat(shard.explainTitle(3).leastCopies()).isGreaterThanOrEqualTo(2);
    }

    @Test
    void fullCachesTakeOnANewTitleAndKeepTheOld() {
        stage.origin(5_000_000);
        long cacheBytes = TITLE_BYTES * 11 / 10;
        for (int serial = 1; serial <= 12; serial++) {
            lend(serial, MemoryCache.full(stage.catalog), cacheBytes);
        }
        stage.runMs(20_000);
        stage.catalog = titles(Shelf.TITLES + 1);
        stage.runMs(120_000);

        assertThat(caches).allMatch(cache -> cache.bytes(stage.catalog) <= cacheBytes);
        assertThat(segments(0)).allMatch(segment -> copies(segment) >= 3);
        assertThat(segments(Shelf.TITLES)).allMatch(segment -> copies(segment) >= 3);
        for (MemoryCache cache : caches) {
            assertThat(cache.put)
                    .containsAll(segments(Shelf.TITLES).stream()
                            .filter(segment -> cache.covers(segment, stage.catalog))
                            .toList());
        }
        playsFromBoxes(Shelf.TITLES);
    }

    @Test
    void aNewTitleIsCopiedWithinMinutesAfterHalfTheBoxesHaveGoneForGood() {
        stage.origin(5_000_000);
        for (int serial = 1; serial <= 12; serial++) {
            lend(serial, MemoryCache.full(stage.catalog), 4 * TITLE_BYTES);
        }
        stage.runMs(20_000);
        IntStream.rangeClosed(1, 6).forEach(serial -> stage.stop(Stage.address(serial)));
        stage.runMs(20_000);
        stage.catalog = titles(2);
        stage.runMs(60_000);
        assertThat(stage.sent(FillDecoder.TEMPLATE_ID))
                .as("they may yet return")
                .isEmpty();

        stage.runMs(120_000);
        assertThat(segments(1)).allMatch(segment -> copies(segment) >= 3);
    }

    @Test
    void aBoxIsNotOrderedToFillRungsThatCannotFitBesideTheLowerOnes() {
        stage.origin(5_000_000);
        stage.catalog = Stage.ladder(Shelf.RUN);
        for (int serial = 1; serial <= 4; serial++) {
            lend(serial, new MemoryCache(), Shelf.RUN * (Stage.SEGMENT_BYTES + Stage.LOW_BYTES));
        }
        stage.runMs(120_000);
        assertThat(copies(Stage.LOW)).isGreaterThanOrEqualTo(3);
        assertThat(stage.sent(FillDecoder.TEMPLATE_ID).size()).isLessThanOrEqualTo(caches.size());
    }

    @Test
    void aBeatThatIsTheFirstToNoticeAPurgeIsNotSpoiltByTheNewsOfIt() {
        for (int serial = 1; serial <= 12; serial++) {
            lend(serial, MemoryCache.full(stage.catalog), 4 * TITLE_BYTES);
        }
        stage.runMs(60_000);
        stage.sent.clear();
        stage.catalog = Catalog.of(List.of());
        stage.runMs(10_000);

        assertThat(caches).allMatch(cache -> cache.saved.isEmpty());
        assertThat(stage.sent(StockDecoder.TEMPLATE_ID))
                .as("a spoilt beat passes for the last stock")
                .extracting(stock ->
                        stock.from() + " " + stock.read(new StockDecoder()).sequence())
                .isNotEmpty()
                .doesNotHaveDuplicates();
    }

    private void lend(int serial, MemoryCache cache, long cacheBytes) {
        caches.add(cache);
        stage.box(serial, new Offer(2, Stage.UPLINK_BYTES_PER_S, cacheBytes), cache);
    }

    private void playsFromBoxes(int title) {
        Home viewer = stage.viewer(50);
        for (long segment : segments(title)) {
            Ending ending = Ending.request(viewer, segment);
            stage.runMs(4_000);
            assertThat(ending.played).isEqualTo(segment);
        }
        assertThat(stage.transport.transfers)
                .noneMatch(each -> each.ticket.holder() == Stage.id(50) && each.ticket.isCentral());
    }

    private long copies(long segment) {
        return caches.stream()
                .filter(cache -> cache.covers(segment, stage.catalog))
                .count();
    }

    private static List<Long> segments(int title) {
        return IntStream.range(0, SEGMENTS)
                .mapToObj(sequence -> SegmentKey.of(title, 0, sequence))
                .toList();
    }

    /** The first and the last of so many. */
    private static Catalog titles(int count) {
        List<Track> tracks = List.of(new Track(400, SEGMENT_BYTES, 4_000, SEGMENTS, Track.NONE));
        return Catalog.of(IntStream.of(0, count - 1)
                .distinct()
                .mapToObj(id -> new Title(id, "t" + id, tracks, false, id == 0 ? 1 : 0, 0))
                .toList());
    }
}
