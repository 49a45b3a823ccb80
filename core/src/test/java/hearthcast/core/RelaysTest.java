package hearthcast.core;

import static hearthcast.core.Stage.LIVE;
import static hearthcast.core.Stage.SHARD_A;
import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.core.Puppet.Bid;
import hearthcast.core.Puppet.Granted;
import hearthcast.core.ScriptedTransport.Scripted;
import hearthcast.core.box.Offer;
import hearthcast.core.catalog.Catalog;
import hearthcast.core.catalog.Reel;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.origin.Origin;
import hearthcast.core.scheduler.Shard;
import hearthcast.core.scheduler.ShardCounter;
import hearthcast.protocol.auth.HomeId;
import hearthcast.protocol.auth.Plea;
import hearthcast.protocol.auth.Proof;
import hearthcast.protocol.auth.Rank;
import hearthcast.protocol.auth.Ticket;
import hearthcast.protocol.message.FeedDecoder;
import hearthcast.protocol.message.HaveDecoder;
import hearthcast.protocol.message.OrderDecoder;
import hearthcast.protocol.message.SubscribeDecoder;
import hearthcast.protocol.transfer.Chunks;
import hearthcast.protocol.transfer.Source;
import hearthcast.protocol.wire.Sizes;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A live match, and the boxes that pass it on. */
class RelaysTest {
    private static final int BOXES = 300;

    private final Stage stage = new Stage(SHARD_A);
    private final Shard shard = stage.shard(SHARD_A);
    private Origin origin = stage.origin(20_000_000);
    private final List<MemoryCache> caches = new ArrayList<>();
    private final List<Home> viewers = new ArrayList<>();
    private final List<Ending> endings = new ArrayList<>();
    private int edge = 100;

    RelaysTest() {
        stage.catalog = Stage.ladder(1);
        stage.transport.script = Scripted::flow;
        for (int serial = 1; serial <= BOXES; serial++) {
            caches.add(MemoryCache.full(stage.catalog));
            stage.box(serial, new Offer(2, Stage.UPLINK_BYTES_PER_S, 1L << 40), caches.getLast());
        }
        stage.runMs(20_000);
    }

    @ParameterizedTest
    @ValueSource(ints = {8, 60})
    void relaysCarryTheCrowdAndTakeInNoMoreThanItDoes(int crowd) {
        join(crowd);
        publish(5, 4_000);
        stage.transport.transfers.clear();
        publish(10, 4_000);
        assertThat(endings).allMatch(ending -> ending.played >= 0);
        assertThat(bytes(each -> !isViewers(each))).isLessThan(bytes(RelaysTest::isViewers));
        assertThat(bytes(each -> each.ticket.isCentral())).isLessThan(bytes(RelaysTest::isViewers) / 2);
        assertThat(caches).allMatch(cache -> cache.put.isEmpty());
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 10})
    void relaysWhoseOrdersWereLostGetThemAgainBeforeAnyViewerDowngrades(int oneIn) {
        Set<Long> ordered = new HashSet<>();
        stage.lost = datagram -> datagram.type() == OrderDecoder.TEMPLATE_ID
                && ordered.add(datagram.to())
                && ordered.size() % oneIn == 0;
        join(60);
        publish(6, 4_000);

        assertThat(endings).allMatch(ending -> ending.played >= 0 && SegmentKey.track(ending.played) == 0);
        assertThat(caches).filteredOn(cache -> !cache.relayed.isEmpty()).hasSameSizeAs(ordered);
    }

    @Test
    void viewersThatReadAheadToTheEdgeLeaveEachNewSegmentToRelays() {
        join(8);
        viewers.forEach(viewer -> viewer.readAhead(12_000_000));
        publish(6, 4_000);
        stage.transport.transfers.clear();
        publish(10, 4_000);
        assertThat(endings).allMatch(ending -> ending.played >= 0);
        assertThat(bytes(each -> isViewers(each) && each.ticket.isCentral()))
                .isLessThan(bytes(RelaysTest::isViewers) / 10);
    }

    @Test
    void aCrowdThatSaysItIsShortCannotEnlistMoreRelaysThanItHasViewers() {
        publish(1, 1_000);
        List<Puppet> crowd = IntStream.range(1_000, 1_020)
                .mapToObj(serial -> new Puppet(stage, serial))
                .toList();
        for (int round = 0; round < 30; round++) {
            boolean fresh = round == 0;
            for (Puppet viewer : crowd) {
                viewer.list(
                        LIVE + edge, ask -> ask.flags().fresh(fresh).thin(true).urgent(true));
                stage.runMs(fresh ? 1_000 : 10);
            }
        }
        assertThat(stage.sent(OrderDecoder.TEMPLATE_ID))
                .isNotEmpty()
                .hasSizeLessThanOrEqualTo(Reel.STRIPES * crowd.size());
    }

    @Test
    void oneHomeCannotPassForACrowd() {
        publish(1, 1_000);
        Puppet liar = new Puppet(stage, 1_000);
        for (int round = 0; round < 100; round++) {
            liar.list(
                    LIVE + edge,
                    ask -> ask.chunks(Reel.stripe(0)).count((short) 1).flags().crowd(true));
        }
        assertThat(stage.sent(OrderDecoder.TEMPLATE_ID).size()).isLessThanOrEqualTo(Reel.STRIPES * 8);
    }

    @Test
    void relaysStopAndFreeTheirMemoryOnceNobodyWatches() {
        join(20);
        publish(40, 4_000);
        assertThat(caches)
                .anyMatch(cache -> !cache.relayed.isEmpty())
                .allMatch(cache -> cache.relayed.size() <= 2 * Integer.SIZE);
        viewers.clear();
        publish(60, 4_000);
        stage.transport.transfers.clear();
        publish(3, 4_000);
        assertThat(stage.transport.transfers.size()).isZero();
        assertThat(caches).allMatch(cache -> cache.relayed.isEmpty());
        assertThat(shard.counters().get(ShardCounter.NOW_RELAYS)).isZero();
    }

    @Test
    void aRelayKeepsNoMoreRealBytesThanItsLimitHoweverSmallTheListedSizesAre() {
        stage.transport.content = new byte[3 << 20];
        join(8);
        for (int segment = 0; segment < 12; segment++) {
            publish(1, 4_000);
            assertThat(caches).allMatch(cache -> cache.relayed.size() <= 8);
        }
        assertThat(caches).anyMatch(cache -> cache.relayed.size() >= 6);
        assertThat(endings).allMatch(ending -> ending.played >= 0);
    }

    @Test
    void segmentsThatComeEarlyLateOrTogetherAreAllPlayedAndMostlyFromRelays() {
        join(30);
        publish(4, 4_000);
        stage.transport.transfers.clear();
        for (int gapMs : new int[] {
            6_000, 2_000, 4_000, 9_000, 1_500, 1_500, 4_000, 5_500, 5_500, 5_500, 2_500, 2_500, 2_500, 4_000
        }) {
            publish(1, gapMs);
        }
        assertThat(endings).allMatch(ending -> ending.played >= 0);
        assertThat(bytes(each -> each.ticket.isCentral())).isLessThan(bytes(RelaysTest::isViewers) / 2);
    }

    @Test
    void aStreamThatStallsCostsEachRelayAHandfulOfTriesASegmentAndIsPlayedWhenItResumes() {
        join(30);
        publish(5, 4_000);
        stage.transport.transfers.clear();
        stage.runMs(20_000);
        assertThat(stage.transport.transfers.stream()
                        .collect(Collectors.groupingBy(
                                each -> List.of(each.ticket.holder(), each.ticket.segment()), Collectors.counting()))
                        .values())
                .allMatch(tries -> tries <= 10);
        publish(5, 4_000);
        assertThat(endings).allMatch(ending -> ending.played >= 0);
    }

    @ParameterizedTest
    @CsvSource({"6000000, false", "2000000, true"})
    void atABoxAViewersUpperRungCutsARelayOffOnlyForItsLastTry(int dueUs, boolean cutsOff) {
        join(1);
        publish(3, 4_000);
        Puppet viewer = new Puppet(stage, 2_000);
        Granted granted = viewer.meet(LIVE + edge);
        int stripe = granted.haves.getLast().read(new HaveDecoder()).stripe();
        List<Bid> relays = new ArrayList<>();
        for (int serial = BOXES; relays.size() < 2; serial--) {
            Puppet relay = new Puppet(stage, serial);
            for (Granted fed :
                    relay.list(LIVE + edge, ask -> ask.chunks(stripe).flags().forCopy(true))) {
                if (fed.grant.box() == granted.grant.box()) {
                    relay.greet(fed, _ -> {});
                    stage.runMs(10);
                    relays.add(bidForStripe(relay, fed, stripe, Rank.COPY, 2_500_000));
                }
            }
        }
        assertThat(relays).allMatch(Bid::isLeased);
        assertThat(bidForStripe(viewer, granted, stripe, Rank.NEEDED, dueUs).isLeased())
                .isEqualTo(cutsOff);
        assertThat(relays.stream().anyMatch(bid -> bid.cutOff)).isEqualTo(cutsOff);
    }

    @Test
    void atAnOriginAViewersUpperRungGoesAheadOfAnyRelayOnlyForItsLastTry() {
        publish(1, 1_000);
        Puppet relay = new Puppet(stage, BOXES);
        relay.list(LIVE + edge, ask -> ask.flags().forCopy(true));
        for (int stripe = 0; stripe < Reel.STRIPES; stripe++) {
            Ticket first = relay.pass.ticket(100 + stripe, LIVE + edge, 1);
            relay
            .new Bid(
                    first.signed(new Plea(100 + stripe, Rank.COPY, 0, false), relay.link.mac(relay.passKey), 0),
                    Chunks.first(Reel.stripe(stripe)));
        }
        int further = origin.level(relay.centralTicket(LIVE + edge, Rank.COPY, 2_500_000));
        Puppet viewer = new Puppet(stage, 2_000);
        viewer.list(LIVE + edge, _ -> {});
        assertThat(origin.level(viewer.centralTicket(LIVE + edge, Rank.NEEDED, 4_000_000)))
                .isLessThan(further);
        assertThat(origin.level(viewer.centralTicket(LIVE + edge, Rank.NEEDED, 2_000_000)))
                .isGreaterThan(further);
    }

    @Test
    void whileBoxesFailEachOtherOnlyRootsAskTheOriginForAnUpperRung() {
        join(60);
        publish(5, 4_000);
        stage.transport.transfers.clear();
        stage.transport.script = transfer -> {
            if (transfer.ticket.isCentral()) {
                transfer.flow();
            }
        };
        publish(3, 4_000);
        assertThat(askingTheOrigin(LIVE)).isNotEmpty().isSubsetOf(roots());
        assertThat(askingTheOrigin(SegmentKey.onTrack(LIVE, 1))).anyMatch(box -> !roots().contains(box));
    }

    @Test
    void rootsThatHaveGoneAreReplaced() {
        join(30);
        publish(5, 4_000);
        roots().forEach(box -> stage.stop(Stage.address((int) HomeId.serial(box))));
        publish(8, 4_000);
        stage.transport.transfers.clear();
        publish(5, 4_000);
        assertThat(bytes(each -> isViewers(each) && each.ticket.isCentral()))
                .isLessThan(bytes(RelaysTest::isViewers) / 2);
        assertThat(endings.subList(endings.size() - 30, endings.size()))
                .allMatch(ending -> SegmentKey.track(ending.played) == 0);
    }

    @Test
    void inACrowdARelayCatchesUpForAViewerThatIsBehindOnlyOnSpareSlots() {
        publish(8, 1_000);
        int newest = edge;
        for (int serial = 2_000; serial < 2_200; serial++) {
            new Puppet(stage, serial).list(LIVE + edge, _ -> {});
        }
        stage.runMs(3_000);
        stage.transport.transfers.clear();
        Ending behind = Ending.request(stage.viewer(1_000), LIVE + newest - 6);
        stage.runMs(4_000);
        assertThat(behind.ends).containsExactly("PLAYED");
        assertThat(stage.transport.transfers)
                .filteredOn(each -> !isViewers(each) && SegmentKey.sequence(each.ticket.segment()) < newest - 1)
                .isNotEmpty()
                .allMatch(each -> each.ticket.plea().rank() == Rank.AHEAD);
    }

    @Test
    void viewersWhoOnlyLookForMoreRelaysAtASecondShardAreNoCrowdThere() {
        publish(1, 1_000);
        for (int serial = 1_000; serial < 1_100; serial++) {
            new Puppet(stage, serial)
                    .list(
                            LIVE + edge,
                            ask -> ask.connected((short) 20)
                                    .flags()
                                    .first(false)
                                    .thin(true));
        }
        assertThat(stage.sent(OrderDecoder.TEMPLATE_ID)).hasSizeLessThanOrEqualTo(Reel.STRIPES * 3);
    }

    @Test
    void relaysPassEachStripeOnInPiecesWithinFiveHopsOfARootAndTakeNothingTwice() {
        join(120);
        publish(6, 4_000);
        stage.transport.transfers.clear();
        publish(2, 4_000);

        Map<Long, List<Scripted>> byRelay = stage.transport.transfers.stream()
                .filter(each ->
                        !isViewers(each) && each.ticket.segment() == LIVE + edge - 1 && each.receivedBytes() > 0)
                .collect(Collectors.groupingBy(each -> each.ticket.holder()));
        assertThat(byRelay.keySet())
                .map(relay -> hops(relay, byRelay))
                .contains(0, 1, 2)
                .allMatch(hops -> hops <= 5);
        assertThat(byRelay.values()).allSatisfy(pushes -> {
            assertThat(pushes).allMatch(each -> each.ticket.isCentral() || each.ticket.chunks() <= 4);
            assertThat(pushes.stream().mapToInt(Scripted::verifiedChunks).sum()).isEqualTo(8);
        });
    }

    @Test
    void relaysThatHearNoCallsPullAsFromBoxesOfTheLastRelease() {
        stage.lost = datagram -> datagram.type() == SubscribeDecoder.TEMPLATE_ID;
        join(30);
        publish(6, 4_000);
        assertThatRelaysCarryTheTopRung();
        assertThat(stage.sent(FeedDecoder.TEMPLATE_ID)).isEmpty();
    }

    @Test
    void lostListsAndCallsCostOnlyTime() {
        SplittableRandom dice = new SplittableRandom(1);
        stage.lost = datagram ->
                (datagram.type() == SubscribeDecoder.TEMPLATE_ID || datagram.type() == FeedDecoder.TEMPLATE_ID)
                        && dice.nextInt(5) == 0;
        join(30);
        publish(6, 4_000);
        assertThatRelaysCarryTheTopRung();
    }

    @Test
    void feedsOutlastTheirGrants() {
        join(12);
        publish(32, 4_000);
        assertThatRelaysCarryTheTopRung();
    }

    @Test
    void theTreesMendWhenHalfOfAllBoxesGo() {
        join(40);
        publish(5, 4_000);
        for (int serial = 1; serial <= BOXES; serial += 2) {
            stage.stop(Stage.address(serial));
        }
        publish(5, 4_000);
        assertThatRelaysCarryTheTopRung();
    }

    @Test
    void surplusRelaysRetireWhileSomeStillWatch() {
        join(60);
        publish(4, 4_000);
        long most = shard.counters().get(ShardCounter.NOW_RELAYS);
        viewers.subList(8, viewers.size()).clear();
        publish(64, 4_000);

        assertThat(shard.counters().get(ShardCounter.NOW_RELAYS))
                .isLessThanOrEqualTo(Reel.STRIPES * 8)
                .isLessThan(most * 2 / 3);
        assertThatRelaysCarryTheTopRung();
    }

    @Test
    void joinersAreNotNamedTheRelaysThatTheirOwnAsksEnlist() {
        join(16);
        publish(2, 4_000);
        stage.sent.clear();
        List<Long> named = IntStream.range(2_000, 2_012)
                .mapToObj(serial -> new Puppet(stage, serial).list(LIVE + edge, ask -> ask.count((short) 3)))
                .flatMap(List::stream)
                .map(granted -> granted.address)
                .toList();

        assertThat(named).hasSize(12 * Sizes.MAX_GRANTS);
        assertThat(stage.sent(OrderDecoder.TEMPLATE_ID)).isNotEmpty().noneMatch(order -> named.contains(order.to()));
    }

    @Test
    void relaysStandByForAnAnnouncedAudienceHoweverLongItTakesToCome() {
        stage.catalog = Catalog.of(stage.catalog.titles().stream()
                .map(title -> title.live() ? title.withAudience(0, 150) : title)
                .toList());
        publish(50, 4_000);
        long standing =
                caches.stream().filter(cache -> !cache.relayed.isEmpty()).count();
        assertThat(standing)
                .isGreaterThan(Reel.STRIPES * 4)
                .isEqualTo(shard.counters().get(ShardCounter.ORDERS));

        join(30);
        assertThatRelaysCarryTheTopRung();
    }

    @Test
    void relaysThatStandByEndWhenTheirBoxesAreSuspended() {
        stage.catalog = Catalog.of(stage.catalog.titles().stream()
                .map(title -> title.live() ? title.withAudience(0, 150) : title)
                .toList());
        publish(10, 4_000);
        assertThat(stage.transport.transfers).isNotEmpty();

        stage.suspended = IntStream.rangeClosed(1, BOXES).mapToObj(Stage::id).collect(Collectors.toSet());
        publish(8, 4_000);
        stage.transport.transfers.clear();
        publish(3, 4_000);

        assertThat(stage.transport.transfers).isEmpty();
    }

    @Test
    void relaysCarryARungThatIsPublishedSecondsAfterTheLowest() {
        join(8);
        for (int nth = 0; nth < 16; nth++) {
            if (nth == 6) {
                stage.transport.transfers.clear();
            }
            long segment = LIVE + ++edge;
            origin.onPublished(SegmentKey.onTrack(segment, 1));
            stage.runMs(3_000);
            origin.onPublished(segment);
            stage.runMs(100);
            viewers.forEach(viewer -> endings.add(Ending.request(viewer, segment)));
            stage.runMs(900);
        }
        stage.runMs(4_000);

        assertThat(endings).allMatch(ending -> ending.played >= 0 && SegmentKey.track(ending.played) == 0);
        assertThat(bytes(each -> isViewers(each) && each.ticket.isCentral()))
                .isLessThan(bytes(RelaysTest::isViewers) / 10);
    }

    @Test
    void relaysCarryARungThatComesJustAfterTheNextNumbersLowest() {
        join(8);
        origin.onPublished(SegmentKey.onTrack(LIVE + edge, 1));
        for (int nth = 0; nth < 16; nth++) {
            if (nth == 6) {
                stage.transport.transfers.clear();
            }
            long segment = LIVE + edge++;
            origin.onPublished(SegmentKey.onTrack(segment + 1, 1));
            stage.runMs(10);
            origin.onPublished(segment);
            stage.runMs(100);
            viewers.forEach(viewer -> endings.add(Ending.request(viewer, segment)));
            stage.runMs(3_890);
        }

        assertThat(endings).allMatch(ending -> ending.played >= 0 && SegmentKey.track(ending.played) == 0);
        assertThat(bytes(each -> isViewers(each) && each.ticket.isCentral()))
                .isLessThan(bytes(RelaysTest::isViewers) / 10);
    }

    @Test
    void rootsThatHaveLostTheirWayToTheOriginAreReplaced() {
        join(12);
        publish(5, 4_000);
        List<Long> cutOff = roots();
        stage.transport.silentTo = (address, holder) -> address == Stage.ORIGIN && cutOff.contains(holder);

        publish(10, 4_000);

        assertThatRelaysCarryTheTopRung();
    }

    @Test
    void aRootKeepsItsRankAtTheOriginAfterAskingTooEarly() {
        origin.leaveEdgesToStore();
        publish(1, 1_000);
        Puppet root = new Puppet(stage, BOXES);
        root.list(LIVE + edge, ask -> ask.flags().forCopy(true));
        int first = origin.level(root.centralTicket(LIVE + edge + 1, Rank.COPY, 2_500_000));

        for (int tries = 0; tries < 8; tries++) {
            Ticket early = root.centralTicket(LIVE + edge + 1, Rank.COPY, 2_500_000);
            assertThat(origin.level(early)).isEqualTo(first);
            Source.Upload upload = origin.open(early, 0, early.chunks(), () -> {});
            upload.onMissing();
            upload.end(Proof.NONE);
        }
    }

    @Test
    void aViewerWhoseRelaysHaveJustLackedTheTopRungDoesNotPromiseItUnseen() {
        stage.transport.originLacks = segment -> SegmentKey.track(segment) == 0 && SegmentKey.sequence(segment) == 110;
        // A cap with more to spare would stand behind the promises to so few viewers.
        origin = stage.origin(6_000_000);
        join(8);
        viewers.forEach(viewer -> viewer.readAhead(12_000_000));
        publish(8, 4_000);
        assertThat(viewers).anyMatch(viewer -> viewer.outlook(LIVE + edge + 1) == 0);

        publish(6, 4_000);
        assertThat(viewers).noneMatch(viewer -> viewer.outlook(LIVE + edge + 1) == 0);

        publish(10, 4_000);
        assertThat(viewers).anyMatch(viewer -> viewer.outlook(LIVE + edge + 1) == 0);
    }

    private void assertThatRelaysCarryTheTopRung() {
        stage.transport.transfers.clear();
        publish(4, 4_000);
        assertThat(bytes(each -> !isViewers(each) && !each.ticket.isCentral())).isPositive();
        assertThat(bytes(each -> isViewers(each) && each.ticket.isCentral()))
                .isLessThan(bytes(RelaysTest::isViewers) / 10);
        assertThat(endings.subList(endings.size() - 2 * viewers.size(), endings.size()))
                .allMatch(ending -> ending.played >= 0 && SegmentKey.track(ending.played) == 0);
    }

    private static int hops(long relay, Map<Long, List<Scripted>> byRelay) {
        return byRelay.getOrDefault(relay, List.of()).stream()
                .mapToInt(each -> each.ticket.isCentral() ? 0 : 1 + hops(each.ticket.box(), byRelay))
                .max()
                .orElseThrow();
    }

    private Bid bidForStripe(Puppet holder, Granted granted, int stripe, Rank rank, int dueUs) {
        Ticket ticket = granted.grant.ticket(granted.leases, LIVE + edge, Integer.bitCount(stripe));
        return holder.new Bid(holder.sign(granted, ticket, rank, dueUs, false), Chunks.first(stripe));
    }

    private List<Long> roots() {
        return stage.sent(OrderDecoder.TEMPLATE_ID).stream()
                .filter(order -> order.read(new OrderDecoder()).root() != 0)
                .flatMap(order -> IntStream.rangeClosed(1, BOXES)
                        .filter(serial -> Stage.address(serial) == order.to())
                        .boxed())
                .map(Stage::id)
                .toList();
    }

    private List<Long> askingTheOrigin(long rendition) {
        return stage.transport.transfers.stream()
                .filter(each -> !isViewers(each) && each.ticket.isCentral())
                .filter(each -> SegmentKey.track(each.ticket.segment()) == SegmentKey.track(rendition))
                .map(each -> each.ticket.holder())
                .toList();
    }

    private void join(int crowd) {
        IntStream.range(0, crowd).forEach(nth -> viewers.add(stage.viewer(1_000 + nth)));
    }

    /** Each viewer asks for each segment between one and three seconds after it is published. */
    private void publish(int segments, int gapMs) {
        for (int left = segments; left > 0; left--) {
            long segment = LIVE + ++edge;
            origin.onPublished(segment);
            origin.onPublished(SegmentKey.onTrack(segment, 1));
            for (int nth = 0; nth < viewers.size(); nth++) {
                Home viewer = viewers.get(nth);
                stage.after(1_000_000 + 2_000_000L * nth / viewers.size(), () -> {
                    Ending ending = Ending.request(viewer, segment);
                    stage.after(4_000_000, () -> endings.add(ending));
                });
            }
            stage.runMs(gapMs);
        }
    }

    private static boolean isViewers(Scripted transfer) {
        return transfer.ticket.holder() > Stage.id(BOXES);
    }

    private long bytes(Predicate<Scripted> which) {
        return stage.transport.transfers.stream()
                .filter(which)
                .mapToLong(Scripted::receivedBytes)
                .sum();
    }
}
