package hearthcast.core;

import static hearthcast.core.Stage.SHARD_A;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import hearthcast.core.ScriptedTransport.Scripted;
import hearthcast.core.box.Offer;
import hearthcast.core.catalog.Catalog;
import hearthcast.core.catalog.Reel;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Shelf;
import hearthcast.core.catalog.Title;
import hearthcast.core.catalog.Track;
import hearthcast.core.isp.Locality;
import hearthcast.core.ledger.MemoryReceiptStore;
import hearthcast.core.predict.UptimeHistory;
import hearthcast.core.scheduler.Cutting;
import hearthcast.core.scheduler.RationedStart;
import hearthcast.protocol.message.FillDecoder;
import hearthcast.protocol.message.Router;
import hearthcast.protocol.message.UnshelveDecoder;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Twenty boxes whose caches hold a catalogue of one-run films two and a half times. The first five can be reached by anyone. */
class RationingTest {
    private static final int BOXES = 20;
    private static final int EASY_BOXES = 5;
    private static final int STEADY_BOXES = 7;
    private static final long DAY_S = 86_400;
    private static final int TITLES = 32;
    private static final int TITLES_PER_BOX = 4;
    private static final int TOP = 0;
    private static final int MIDDLE = 1;
    private static final int LOWEST = 3;
    private static final List<Track> LADDER = List.of(rung(400, 1), rung(200, 2), rung(100, 3), rung(40, Track.NONE));
    private static final long TITLE_BYTES = 740L * 500 * Shelf.RUN;
    private static final Offer OFFER = new Offer(2, Stage.UPLINK_BYTES_PER_S, TITLES_PER_BOX * TITLE_BYTES * 107 / 100);

    private final Stage stage = new Stage(SHARD_A);
    private final List<MemoryCache> caches =
            IntStream.range(0, BOXES).mapToObj(_ -> new MemoryCache()).toList();

    RationingTest() {
        stage.catalog = films(TITLES);
        stage.shard(SHARD_A);
        stage.transport.script = Scripted::flow;
    }

    @Test
    void cachesOfWholeLaddersSettleWhereAWarmStartDoesWithoutTheOriginOrALastCopyLost() {
        stage.origin(5_000_000);
        lendWholeLadders();
        for (int second = 0; second < 900; second++) {
            stage.runMs(1_000);
            assertThat(List.of(titlesHeld(caches, TOP), titlesHeld(caches, LOWEST)))
                    .containsOnly((long) TITLES);
        }
        stage.sent.clear();
        stage.runMs(120_000);

        assertThat(stage.sent(FillDecoder.TEMPLATE_ID)).isEmpty();
        assertThat(stage.transport.transfers).noneMatch(each -> each.ticket.isCentral());
        assertThat(caches).allMatch(cache -> cache.bytes(stage.catalog) <= OFFER.cacheBytes());
        assertThat(titlesHeld(caches.subList(0, EASY_BOXES), LOWEST)).isEqualTo(TITLES);
        assertThat(titlesHeld(caches.subList(0, EASY_BOXES), TOP))
                .isGreaterThan(EASY_BOXES * TITLES_PER_BOX * 5 / 4)
                .isCloseTo(
                        titlesHeld(warmStart(Stage.UPLINK_BYTES_PER_S).subList(0, EASY_BOXES), TOP),
                        withinPercentage(10));
    }

    @Test
    void middleRungsAreShelvedOnlyWhereLinesNeedThem() {
        assertThat(titlesHeld(warmStart(Stage.UPLINK_BYTES_PER_S), MIDDLE)).isZero();
        assertThat(titlesHeld(warmStart(45_000), MIDDLE)).isEqualTo(TITLES);
    }

    @Test
    void boxesThatGiveUpNothingStillTakeOnANewTitle() {
        stage.origin(5_000_000);
        stage.lost = datagram -> datagram.type() == UnshelveDecoder.TEMPLATE_ID;
        lendWholeLadders();
        stage.runMs(30_000);
        stage.catalog = films(TITLES + 1);
        stage.runMs(120_000);

        assertThat(caches).anyMatch(cache -> holds(cache, TITLES, LOWEST));
    }

    @Test
    void everyTitleIsOnABoxThatIsUsuallyThereInTheBusiestHour() {
        stage.origin(5_000_000);
        long nowS = stage.env(SHARD_A).wallMs() / 1_000;
        for (int box = 0; box < BOXES; box++) {
            UptimeHistory history = new UptimeHistory();
            for (long dayS = nowS - 14 * DAY_S; dayS < nowS; dayS += DAY_S) {
                history.online(dayS + (box < STEADY_BOXES ? 0 : DAY_S / 3));
                history.alive(dayS + DAY_S);
            }
            stage.home(box + 1, new Home.Box(OFFER, caches.get(box), history, new MemoryReceiptStore()));
        }
        stage.runMs(900_000);

        assertThat(titlesHeld(caches.subList(0, STEADY_BOXES), TOP)).isEqualTo(TITLES);
    }

    @Test
    void aTitleThatIsPublishedUnderLoadGetsASecondCopy() {
        stage.origin(5_000_000);
        lendWholeLadders();
        stage.runMs(30_000);
        // On narrow lines, twenty viewers keep a third of the slots in use.
        stage.transport.script =
                each -> each.flow(each.ticket.holder() > Stage.id(BOXES) ? 70_000 : Stage.UPLINK_BYTES_PER_S);
        List<Home> viewers = IntStream.range(50, 70).mapToObj(stage::viewer).toList();
        for (int nth = 0; nth < 3 * Shelf.RUN; nth++) {
            stage.catalog = nth == 5 ? films(TITLES + 1) : stage.catalog;
            for (int viewer = 0; viewer < viewers.size(); viewer++) {
                Ending.request(viewers.get(viewer), SegmentKey.of(viewer + nth / Shelf.RUN, TOP, nth % Shelf.RUN));
                stage.runMs(4_000 / viewers.size());
            }
        }

        assertThat(caches).filteredOn(cache -> holds(cache, TITLES, TOP)).hasSizeGreaterThan(1);
    }

    /** As a release before 0.7.0 leaves them. */
    private void lendWholeLadders() {
        for (int box = 0; box < BOXES; box++) {
            for (int nth = 0; nth < TITLES_PER_BOX; nth++) {
                int title = (box * TITLES_PER_BOX + nth) % TITLES;
                caches.get(box).saved.merge(Shelf.firstOf(title), Shelf.titleCells(title), (some, more) -> some | more);
            }
            stage.routers.add(box < EASY_BOXES ? Router.OPEN : Router.PORT_RESTRICTED, box + 1);
            stage.box(box + 1, OFFER, caches.get(box));
        }
    }

    private List<MemoryCache> warmStart(double lineBytesPerS) {
        RationedStart start =
                new RationedStart(stage.catalog, stage.topology.regions().getFirst(), 0, Cutting.NONE, 1);
        for (int box = 0; box < BOXES; box++) {
            start.addBox(
                    Stage.id(box + 1),
                    OFFER,
                    box < EASY_BOXES ? Router.OPEN : Router.PORT_RESTRICTED,
                    false,
                    Locality.UNLISTED,
                    0);
        }
        Reel reel = Reel.of(stage.catalog, Stage.SEGMENT);
        for (int viewer = 0; viewer < 30; viewer++) {
            start.addViewer(Router.PORT_RESTRICTED, false, reel, lineBytesPerS);
        }
        Map<Long, Map<Integer, Integer>> dealt = start.deal();
        return IntStream.rangeClosed(1, BOXES)
                .mapToObj(serial -> cacheOf(dealt.get(Stage.id(serial))))
                .toList();
    }

    private static MemoryCache cacheOf(Map<Integer, Integer> shelves) {
        MemoryCache cache = new MemoryCache();
        cache.saved.putAll(shelves);
        return cache;
    }

    private long titlesHeld(List<MemoryCache> among, int track) {
        return IntStream.range(0, TITLES)
                .filter(title -> among.stream().anyMatch(cache -> holds(cache, title, track)))
                .count();
    }

    private boolean holds(MemoryCache cache, int title, int track) {
        return cache.covers(SegmentKey.of(title, track, 0), stage.catalog);
    }

    private static Catalog films(int count) {
        return Catalog.of(IntStream.range(0, count)
                .mapToObj(id -> new Title(id, "t" + id, LADDER, false, 1.0 / count, 0))
                .toList());
    }

    private static Track rung(int kbps, int lower) {
        return new Track(kbps, kbps * 500, 4_000, Shelf.RUN, lower);
    }
}
