package hearthcast.core;

import static hearthcast.core.Stage.SEGMENT;
import static hearthcast.core.Stage.SEGMENT_BYTES;
import static hearthcast.core.Stage.SHARD_A;
import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.core.ScriptedTransport.Scripted;
import hearthcast.core.box.Offer;
import hearthcast.core.catalog.Catalog;
import hearthcast.core.catalog.Nonce;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Shelf;
import hearthcast.core.catalog.Sliver;
import hearthcast.core.catalog.Title;
import hearthcast.core.catalog.Track;
import hearthcast.core.scheduler.Shard;
import hearthcast.core.scheduler.ShardCounter;
import hearthcast.protocol.Counters;
import hearthcast.protocol.message.AnswerDecoder;
import hearthcast.protocol.message.AskEncoder;
import hearthcast.protocol.message.FillEncoder;
import hearthcast.protocol.message.JoinEncoder;
import hearthcast.protocol.message.StockDecoder;
import hearthcast.protocol.wire.ServerLink;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A film of 4 Mbps, on boxes that send 1.6 Mbps and hold a sliver each. */
class SliversTest {
    private static final int SLOW_BYTES_PER_S = 200_000;
    private static final Offer ONE_SLIVER = new Offer(1, SLOW_BYTES_PER_S, SEGMENT_BYTES / 6);
    private static final int SHELF = Shelf.of(SEGMENT);

    private final Stage stage = new Stage(SHARD_A);
    private final List<Shard> shards = new ArrayList<>();

    @Test
    void anyEightGiveASegmentThatNoBoxCouldSendInTime() {
        lend(true, 1, 4, 7, 8, 10, 11, 14, 15);

        Ending ending = play();

        assertThat(ending.played).isEqualTo(SEGMENT);
        assertThat(ending.centralBytes).isZero();
    }

    @Test
    void parityStandsInForHoldersThatHaveGone() {
        lend(true, 0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10);
        List.of(1, 2, 3).forEach(serial -> stage.stop(Stage.address(serial)));

        Ending ending = play();

        assertThat(ending.played).isEqualTo(SEGMENT);
        assertThat(ending.centralBytes).isZero();
    }

    @Test
    void anOriginSendsOnlyTheSliverThatNoBoxHas() {
        lend(false, 0, 1, 2, 3, 3, 5, 6, 7);

        Ending ending = play();

        assertThat(ending.played).isEqualTo(SEGMENT);
        assertThat(ending.centralBytes).isEqualTo(SEGMENT_BYTES / Sliver.COUNT);
    }

    @Test
    void aBoxCopiesASliverFromItsHolderAndWorksOutOneThatHasNone() {
        lend(true, 0, 1, 2, 3, 4, 5, 6, 12);

        assertThat(piecesToFill(20, 12)).isEqualTo(4);
        assertThat(piecesToFill(21, 9)).isEqualTo(32);
        assertThat(piecesToFill(22, 7)).isEqualTo(32);
    }

    @Test
    void aViewerThatReachesTooFewKindsHasTheRestCopied() {
        lend(true, 0, 1, 2, 3, 4, 5, 8, 9);
        MemoryCache spare = new MemoryCache();
        stage.box(20, ONE_SLIVER, spare);
        stage.lost = datagram -> datagram.type() == FillEncoder.TEMPLATE_ID;
        stage.runMs(13_000);

        play();

        stage.runUntil(() -> !spare.put.isEmpty(), 30_000);
        assertThat(spare.put)
                .singleElement()
                .matches(Sliver::isKey)
                .extracting(Sliver::number)
                .isNotIn(0, 1, 2, 3, 4, 5, 8, 9);
    }

    @Test
    void slowBoxesComeToHoldEveryKindWhileTheOriginSendsTheFilmOnce() {
        List<MemoryCache> caches = lendEmpty(SLOW_BYTES_PER_S);

        stage.runUntil(() -> shelves(caches).size() == Sliver.KINDS, 120_000);

        assertThat(shelves(caches)).doesNotContain(SHELF);
        assertThat(stage.transport.transfers.stream()
                        .filter(each -> each.ticket.isCentral())
                        .mapToInt(each -> each.chunks)
                        .sum())
                .isEqualTo(32);
    }

    @Test
    void aTitleHasAsManyCopiesAsItsRarestKind() {
        List<MemoryCache> caches = lendEmpty(SLOW_BYTES_PER_S);

        stage.runUntil(() -> shards.getFirst().explainTitle(0).leastCopies() >= 2, 300_000);

        assertThat(IntStream.range(0, Sliver.KINDS))
                .allSatisfy(kind -> assertThat(caches)
                        .filteredOn(cache -> cache.saved.containsKey(Shelf.sliver(SHELF, kind)))
                        .hasSizeGreaterThan(1));
    }

    @Test
    void theLightTracksOfACutTitleSpreadAndPlayWithoutTheOrigin() {
        List<MemoryCache> caches = lendEmpty(SLOW_BYTES_PER_S);
        Track picture = new Track(4_000, SEGMENT_BYTES, 4_000, 1, Track.NONE);
        Track sound = new Track(64, 32_000, 4_000, 1, Track.NONE);
        Track index = new Track(2, 1_000, 4_000, 1, Track.NONE);
        stage.catalog =
                Catalog.of(List.of(stage.catalog.titles().getFirst().withTracks(List.of(picture, sound, index))));

        stage.runUntil(() -> shards.getFirst().explainTitle(0).leastCopies() >= 2, 300_000);
        assertThat(shelves(caches)).contains(Shelf.light(SHELF)).doesNotContain(SHELF);

        stage.transport.deadOrigins.add(Stage.ORIGIN);
        for (int track = 0; track < 3; track++) {
            Ending ending = new Ending();
            stage.viewer(60 + track).request(SegmentKey.of(0, track, 0), 4_000_000, true, false, ending);
            stage.runMs(4_000);
            assertThat(ending.ends).as("track %d", track).containsExactly("PLAYED");
        }
    }

    @Test
    void fastBoxesHoldWholeCopies() {
        List<MemoryCache> caches = lendEmpty(Stage.UPLINK_BYTES_PER_S);
        stage.runMs(60_000);

        assertThat(shelves(caches)).containsExactly(SHELF);
    }

    @Test
    void soDoSlowOnesOfAnOlderRelease() {
        stage.leaveOutFrom(JoinEncoder.TEMPLATE_ID, JoinEncoder.cutsEncodingOffset());
        List<MemoryCache> caches = lendEmpty(SLOW_BYTES_PER_S);
        stage.runMs(60_000);

        assertThat(shelves(caches)).containsExactly(SHELF);
        assertThat(shards.getFirst().counters().get(ShardCounter.NOW_OLD_HOMES)).isOne();
    }

    @Test
    void andSoDoNewOnesWhileTheirViewersAreOlder() {
        stage.leaveOutFrom(AskEncoder.TEMPLATE_ID, AskEncoder.outsidersEncodingOffset());
        lend(true);
        play();
        List<MemoryCache> caches = addEmpty(SLOW_BYTES_PER_S);
        stage.runMs(60_000);

        assertThat(shelves(caches)).containsExactly(SHELF);
    }

    @Test
    void aShardSaysWhichTitlesItMayCutAndThatOneOlderViewerHoldsUpParity() {
        lendEmpty(SLOW_BYTES_PER_S);
        Counters<ShardCounter> counters = shards.getFirst().counters();
        assertThat(counters.get(ShardCounter.NOW_SLIVERS_ABOVE_KBPS)).isZero();
        stage.runMs(60_000);
        assertThat(counters.get(ShardCounter.NOW_SLIVERS_ABOVE_KBPS)).isBetween(1L, SLOW_BYTES_PER_S / 125L);
        assertThat(counters.get(ShardCounter.NOW_OLD_HOMES)).isZero();

        stage.leaveOutFrom(AskEncoder.TEMPLATE_ID, AskEncoder.outsidersEncodingOffset());
        play();
        stage.runMs(60_000);
        assertThat(counters.get(ShardCounter.NOW_OLD_HOMES)).isOne();
    }

    @Test
    void soDoesAnOlderBoxThatMayNotLend() {
        stage.leaveOutFrom(JoinEncoder.TEMPLATE_ID, JoinEncoder.cutsEncodingOffset());
        stage.suspended = Set.of(Stage.id(1));
        lend(false, 0);

        assertThat(shards.getFirst().counters().get(ShardCounter.NOW_OLD_HOMES)).isOne();
    }

    @Test
    @ExpectedToFail(
            value = "a shard keeps nothing on disk, and hears no idle viewer",
            withExceptions = AssertionError.class)
    void andAnOlderViewerThatHasBeenIdleSinceItsShardsRestarted() {
        stage.leaveOutFrom(AskEncoder.TEMPLATE_ID, AskEncoder.outsidersEncodingOffset());
        lend(true);
        play();
        stage.runMs(120_000);
        Shard restarted = stage.shard(SHARD_A);
        stage.runMs(60_000);

        assertThat(restarted.counters().get(ShardCounter.NOW_OLD_HOMES)).isOne();
    }

    @Test
    void anOlderViewerIsSentToNoHolderOfSlivers() {
        lend(false, 0, 1, 2, 3, 4, 5, 6, 7);
        stage.leaveOutFrom(AskEncoder.TEMPLATE_ID, AskEncoder.outsidersEncodingOffset());
        stage.sent.clear();

        play();

        assertThat(stage.sent(AnswerDecoder.TEMPLATE_ID))
                .isNotEmpty()
                .allMatch(answer -> answer.read(new AnswerDecoder()).grants().count() == 0);
    }

    @Test
    void aListOfShelvesIsTakenInWhicheverOrderItsPagesCome() {
        Title film = Stage.film(Shelf.RUN * Shelf.STRIPES).titles().getFirst();
        stage.catalog = Catalog.of(List.of(film.withNonce(new Nonce(1, 2)).withParity(true)));
        MemoryCache cache = new MemoryCache();
        IntStream.range(0, Shelf.STRIPES * Sliver.KINDS)
                .forEach(nth -> cache.saveShelf(Shelf.sliver(SHELF + nth / Sliver.KINDS, nth % Sliver.KINDS), 1));
        stage.lost = datagram -> {
            boolean isPage = datagram.type() == StockDecoder.TEMPLATE_ID;
            if (isPage) {
                stage.after(9_000 - 1_000L * datagram.read(new StockDecoder()).page(), () -> stage.deliver(datagram));
            }
            return isPage;
        };
        Shard shard = stage.shard(SHARD_A);

        stage.box(1, new Offer(1, SLOW_BYTES_PER_S, 1L << 40), cache);
        stage.runMs(13_000);

        assertThat(shard.explainBox(Stage.id(1)).shelves()).isEqualTo(Shelf.STRIPES * Sliver.KINDS);
    }

    /** Fifty boxes, whose caches hold the film about ten times. Two have room for all of it. */
    private List<MemoryCache> lendEmpty(int bytesPerS) {
        lend(true);
        return addEmpty(bytesPerS);
    }

    private List<MemoryCache> addEmpty(int bytesPerS) {
        List<MemoryCache> caches = Stream.generate(MemoryCache::new).limit(50).toList();
        for (int at = 0; at < caches.size(); at++) {
            stage.box(
                    1 + at,
                    new Offer(1, bytesPerS, at < 2 ? SEGMENT_BYTES * 5 / 4 : ONE_SLIVER.cacheBytes()),
                    caches.get(at));
        }
        return caches;
    }

    private static List<Integer> shelves(List<MemoryCache> caches) {
        return caches.stream()
                .flatMap(cache -> cache.saved.keySet().stream())
                .distinct()
                .toList();
    }

    private int piecesToFill(int serial, int sliver) {
        MemoryCache cache = new MemoryCache();
        stage.box(serial, ONE_SLIVER, cache);
        stage.runMs(13_000);
        ServerLink shard = new ServerLink(stage.env(SHARD_A), () -> Stage.KEYS);
        FillEncoder fill =
                shard.begin(new FillEncoder()).term(stage.term(serial)).stampUs(stage.nowUs);
        fill.shelf(Shelf.sliver(SHELF, sliver))
                .cells(1)
                .displace((short) 0)
                .seed((short) 0)
                .awaited((short) 0);
        shard.send(Stage.address(serial), Stage.id(serial), 0, fill);

        stage.runUntil(() -> cache.saved.containsKey(Shelf.sliver(SHELF, sliver)), 30_000);

        assertThat(cache.put).containsExactly(Sliver.key(SEGMENT, sliver));
        List<Scripted> transfers = stage.transport.transfers.stream()
                .filter(transfer -> transfer.ticket.holder() == Stage.id(serial))
                .toList();
        assertThat(transfers).noneMatch(transfer -> transfer.ticket.isCentral());
        return transfers.stream().mapToInt(transfer -> transfer.chunks).sum();
    }

    private void lend(boolean parity, int... slivers) {
        Title film = Stage.film(1).titles().getFirst();
        stage.catalog = Catalog.of(List.of(film.withNonce(new Nonce(1, 2)).withParity(parity)));
        shards.add(stage.shard(SHARD_A));
        stage.origin(50_000_000);
        stage.transport.script = transfer -> transfer.flow(SLOW_BYTES_PER_S);
        for (int at = 0; at < slivers.length; at++) {
            MemoryCache cache = new MemoryCache();
            cache.saveShelf(Shelf.sliver(SHELF, slivers[at]), 1);
            stage.box(1 + at, ONE_SLIVER, cache);
        }
        stage.runMs(13_000);
    }

    private Ending play() {
        Ending ending = new Ending();
        stage.viewer(50).request(SEGMENT, 4_000_000, true, false, ending);
        stage.runMs(4_000);
        return ending;
    }
}
