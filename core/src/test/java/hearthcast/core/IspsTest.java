package hearthcast.core;

import static hearthcast.core.Stage.LIVE;
import static hearthcast.core.Stage.SEGMENT;
import static hearthcast.core.Stage.SHARD_A;
import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.core.ScriptedTransport.Scripted;
import hearthcast.core.box.Offer;
import hearthcast.core.catalog.Region;
import hearthcast.core.catalog.Topology;
import hearthcast.core.isp.IspPair;
import hearthcast.core.isp.IspTable;
import hearthcast.core.isp.Locality;
import hearthcast.core.isp.Prefix;
import hearthcast.core.origin.Origin;
import hearthcast.core.scheduler.Shard;
import hearthcast.protocol.Address;
import hearthcast.protocol.Tuning;
import hearthcast.protocol.auth.HomeId;
import hearthcast.protocol.auth.Ticket;
import hearthcast.protocol.message.Outsiders;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Homes of two ISPs: red has the serials below {@link #BLUE}. */
class IspsTest {
    private static final int BLUE = 256;
    private static final int VIEWER = 200;

    private final Stage stage = new Stage(SHARD_A);
    private final Shard shard = stage.shard(SHARD_A);
    private final SortedMap<Prefix, Locality> rows = new TreeMap<>();

    IspsTest() {
        stage.transport.script = Scripted::flow;
        markRed(true, true);
    }

    @Test
    void aViewerIsGivenOnlyItsOwnIspsBoxesWhileThereAreEnough() {
        lend(8, 60);

        assertThat(named(VIEWER, Outsiders.SPARES)).hasSize(7).noneMatch(IspsTest::isBlue);
        assertThat(named(VIEWER + 1, Outsiders.NEEDED)).hasSize(7).noneMatch(IspsTest::isBlue);
    }

    @Test
    void aViewerWhoseWholeIspIsFullIsGivenOutsiders() {
        lend(8, 60);
        Map<Puppet, List<Puppet.Granted>> hogs = new LinkedHashMap<>();
        for (int serial = VIEWER + 2; serial < VIEWER + 4; serial++) {
            Puppet hog = new Puppet(stage, serial);
            hogs.put(hog, hog.list(SEGMENT, ask -> ask.outsiders(Outsiders.UNWANTED)));
        }
        hogs.forEach((hog, grants) -> grants.forEach(granted -> hog.greet(granted, _ -> {})));
        stage.runMs(10);
        for (int round = 0; round < 3; round++) {
            hogs.forEach((hog, grants) -> grants.forEach(granted -> hog.bid(granted, SEGMENT)));
            stage.runMs(4_000);
        }

        assertThat(named(VIEWER, Outsiders.SPARES)).noneMatch(IspsTest::isBlue);
        assertThat(named(VIEWER + 1, Outsiders.NEEDED)).anyMatch(IspsTest::isBlue);
    }

    @Test
    void outsidersFillAListAsFarAsTheAskerWantsThem() {
        lend(2, 20);

        assertThat(named(VIEWER, Outsiders.SPARES)).hasSize(7).contains(Stage.id(1), Stage.id(2));
        assertThat(named(VIEWER + 1, Outsiders.EQUALS)).containsOnly(Stage.id(1), Stage.id(2));
        assertThat(new Puppet(stage, VIEWER + 3)
                        .list(
                                SEGMENT,
                                ask -> ask.outsiders(Outsiders.EQUALS).flags().fresh(false)))
                .hasSize(5);
        assertThat(named(VIEWER + 2, Outsiders.UNWANTED)).containsOnly(Stage.id(1), Stage.id(2));
    }

    @Test
    void aViewerTurnsToOutsidersOnlyWhenItsOwnBoxesHaveGone() {
        stage.catalog = Stage.film(16);
        lend(3, 10);
        Home viewer = stage.viewer(VIEWER);
        viewer.readAhead(8_000_000);
        play(viewer, 0, 2);
        stage.leases.clear();

        play(viewer, 2, 8);
        assertThat(peerLeases()).isNotEmpty().noneMatch(IspsTest::crosses);

        IntStream.rangeClosed(1, 3).forEach(serial -> stage.stop(Stage.address(serial)));
        play(viewer, 8, 16);
        assertThat(peerLeases()).anyMatch(IspsTest::crosses);
    }

    @Test
    void marksHoldFromTheMomentThatTheTableChanges() {
        lend(2, 2);

        markRed(true, false);
        assertThat(named(VIEWER, Outsiders.NEEDED)).hasSize(2).noneMatch(IspsTest::isBlue);
        assertThat(named(BLUE + VIEWER, Outsiders.SPARES)).hasSize(2).allMatch(IspsTest::isBlue);

        markRed(false, true);
        assertThat(named(VIEWER + 1, Outsiders.SPARES)).hasSize(2).allMatch(IspsTest::isBlue);

        stage.isps = IspTable.NONE;
        stage.runMs(25);
        assertThat(named(VIEWER + 2, Outsiders.UNWANTED)).hasSize(4);
    }

    @Test
    void aSuspendedBoxIsNamedToNobodyAndLiftingThatLiftsNoMark() {
        stage.suspended = Set.of(Stage.id(1));
        lend(2, 1);
        assertThat(named(VIEWER, Outsiders.SPARES)).hasSize(2).doesNotContain(Stage.id(1));

        stage.suspended = Set.of(Stage.id(2));
        stage.runMs(25);
        assertThat(named(VIEWER + 1, Outsiders.SPARES)).contains(Stage.id(1)).doesNotContain(Stage.id(2));

        markRed(false, true);
        stage.suspended = Set.of();
        stage.runMs(25);
        assertThat(named(VIEWER + 2, Outsiders.SPARES)).hasSize(1).allMatch(IspsTest::isBlue);
    }

    @Test
    void anIpv6AddressWithAMarkOfItsOwnIsNotUsed() {
        long prefix = 0x2001_0db8_0007_0000L;
        stage.routers.ipv6.put(Stage.address(1), Address.of(prefix, 2, 4_000));
        lend(1, 0);
        assertThat(shard.explainBox(Stage.id(1)).ipv6()).isTrue();

        rows.put(new Prefix(true, prefix, 0, 48), new Locality("metered", Locality.NO_REGION, false, true));
        markRed(true, true);

        assertThat(shard.explainBox(Stage.id(1)).ipv6()).isFalse();
    }

    @Test
    void anIspThatNeverCrossesFillsItsShelvesFromTheOrigin() {
        stage.origin(5_000_000);
        markRed(true, false);
        List<MemoryCache> caches = emptyRedBoxes(3);
        lend(0, 80);
        stage.runMs(60_000);

        assertThat(caches).allMatch(cache -> cache.covers(SEGMENT, stage.catalog));
        assertThat(peerLeases()).isNotEmpty().noneMatch(IspsTest::crosses);
    }

    @Test
    void aShelfThatIsPlentifulElsewhereCrossesOnceAndSpreadsInside() {
        List<MemoryCache> caches = emptyRedBoxes(3);
        lend(0, 80);
        stage.runMs(60_000);

        assertThat(caches).allMatch(cache -> cache.covers(SEGMENT, stage.catalog));
        assertThat(shard.pollIspBytes())
                .isEqualTo(Map.of(
                        new IspPair("blue", "red"),
                        (long) Stage.SEGMENT_BYTES,
                        new IspPair("red", "red"),
                        2L * Stage.SEGMENT_BYTES));
    }

    @Test
    void aMatchMostlyStaysInsideEachIsp() {
        watchMatch();

        assertThat(peerLeases().stream().filter(IspsTest::crosses).count())
                .isLessThan(peerLeases().size() / 5);
    }

    @Test
    void anIspThatNeverCrossesGetsRelaysOfItsOwn() {
        markRed(true, false);
        watchMatch();

        assertThat(peerLeases())
                .noneMatch(IspsTest::crosses)
                .anyMatch(lease -> isBlue(lease.box()))
                .anyMatch(lease -> !isBlue(lease.box()));
    }

    @Test
    void boxesThatNeverLendNeitherRelayNorCopy() {
        markRed(false, true);
        watchMatch();

        assertThat(peerLeases()).isNotEmpty().allMatch(lease -> isBlue(lease.box()));
        assertThat(stage.leases).noneMatch(lease -> HomeId.serial(lease.holder()) < VIEWER);
    }

    @Test
    void homesMoveToTheRegionThatTheTableNamesAndBackOnceItHasGone() {
        Region east = stage.topology.regions().getFirst();
        Region west = new Region("west", List.of(Stage.SHARD_B), 0);
        stage.topology = new Topology(List.of(east, west), List.of(), stage.topology.ledgerGroups(), true);
        Shard western =
                stage.start(Stage.SHARD_B, env -> new Shard(env, 1, 0, stage, () -> Stage.KEYS, Tuning.DEFAULT));
        stage.catalog = Stage.film(48);
        Home viewer = stage.viewer(VIEWER);
        lend(5, 0);

        rows.replaceAll((_, where) -> new Locality(where.isp(), 1, true, true));
        stage.isps = IspTable.of(rows);
        play(viewer, 0, 48);
        assertThat(viewer.region()).isEqualTo(west);
        assertThat(western.explainBox(Stage.id(1)).lending()).isTrue();
        assertThat(shard.explainBox(Stage.id(1)).lending()).isFalse();

        stage.isps = IspTable.NONE;
        play(viewer, 0, 48);
        stage.runUntil(() -> shard.explainBox(Stage.id(1)).lending(), 60_000);
        assertThat(viewer.region()).isEqualTo(east);
    }

    private void watchMatch() {
        stage.catalog = Stage.ladder(1);
        Origin origin = stage.origin(20_000_000);
        lend(60, 60);
        List<Home> viewers = IntStream.range(0, 30)
                .mapToObj(nth -> stage.viewer(nth % 2 * BLUE + VIEWER + nth))
                .toList();
        List<Ending> endings = new ArrayList<>();
        for (int edge = 100; edge < 115; edge++) {
            origin.onPublished(LIVE + edge);
            origin.onPublished(LIVE + Stage.LOW + edge);
            for (Home viewer : viewers) {
                stage.runMs(4_000 / viewers.size());
                endings.add(Ending.request(viewer, LIVE + edge - 1));
            }
        }
        stage.runMs(4_000);
        assertThat(endings).allMatch(ending -> ending.played >= 0);
    }

    private void markRed(boolean lends, boolean crosses) {
        rows.put(
                Prefix.ofIpv4(Address.ipv4(Stage.address(0)), 24),
                new Locality("red", Locality.NO_REGION, lends, crosses));
        rows.put(
                Prefix.ofIpv4(Address.ipv4(Stage.address(BLUE)), 24),
                new Locality("blue", Locality.NO_REGION, true, true));
        stage.isps = IspTable.of(rows);
        stage.runMs(25);
    }

    private void lend(int red, int blue) {
        IntStream.rangeClosed(1, blue).forEach(nth -> stage.box(BLUE + nth, 2));
        stage.lend(red, 2);
    }

    private List<MemoryCache> emptyRedBoxes(int count) {
        List<MemoryCache> caches = new ArrayList<>();
        for (int serial = 1; serial <= count; serial++) {
            caches.add(new MemoryCache());
            stage.box(serial, new Offer(2, Stage.UPLINK_BYTES_PER_S, 1L << 40), caches.getLast());
        }
        return caches;
    }

    private List<Long> named(int viewer, Outsiders outsiders) {
        return new Puppet(stage, viewer)
                .list(SEGMENT, ask -> ask.count((short) 7).outsiders(outsiders)).stream()
                        .map(granted -> granted.grant.box())
                        .toList();
    }

    private void play(Home viewer, int from, int end) {
        for (int sequence = from; sequence < end; sequence++) {
            Ending ending = Ending.request(viewer, SEGMENT + sequence);
            stage.runMs(4_000);
            assertThat(ending.ends).containsExactly("PLAYED");
        }
    }

    private List<Ticket> peerLeases() {
        return stage.leases.stream().filter(lease -> !lease.isCentral()).toList();
    }

    private static boolean crosses(Ticket lease) {
        return isBlue(lease.box()) != isBlue(lease.holder());
    }

    private static boolean isBlue(long home) {
        return HomeId.serial(home) >= BLUE;
    }
}
