package hearthcast.core;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.core.catalog.Catalog;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Title;
import hearthcast.core.catalog.Track;
import hearthcast.core.origin.EgressLimiter;
import hearthcast.core.origin.Origin;
import hearthcast.protocol.auth.HomeId;
import hearthcast.protocol.auth.Ticket;
import hearthcast.protocol.transfer.Assembly;
import hearthcast.protocol.transfer.Segment;
import hearthcast.protocol.transfer.Transfer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A channel runs in several sites, each with a scheduler and an origin, while seeded cuts come and go, many of them one way. A
 * home always keeps a working path: to a scheduler that hears an origin which the publisher reaches, and to such an origin.
 */
class CutLinksTest {
    private static final int PERIOD_MS = 2_000;
    private static final int STEP_MS = 100;
    private static final int MOST_BEHIND = 3;
    private static final long INDEX = SegmentKey.of(1, 0, 0);
    private static final long TOP = SegmentKey.of(1, 1, 0);
    private static final long LOW = SegmentKey.of(1, 2, 0);
    private static final long PUBLISHER = 1;

    private record Cut(long from, long to) {}

    private final Set<Cut> cuts = new HashSet<>();
    private final Map<Long, Origin> running = new HashMap<>();
    private final Map<Long, Integer> newestAt = new HashMap<>();
    private final List<Watcher> watchers = new ArrayList<>();
    private SplittableRandom random;
    private Stage stage;
    private List<Long> shards;
    private List<Long> origins;
    private int edge = 100;

    /** With 72, three sites of four are cut off. */
    static IntStream seeds() {
        return IntStream.concat(IntStream.range(0, 40), IntStream.of(72));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aHomeWithAWorkingPathStaysNearTheEdgeAndNeverGetsFiller(int seed) {
        begin(seed);
        for (int round = 0; round < 4; round++) {
            watchers.add(new Watcher(50 + watchers.size()));
            run(20);
            cut();
            run(5);
            watchers.add(new Watcher(50 + watchers.size()));
            run(25);
            cuts.clear();
        }
    }

    private void begin(int seed) {
        random = new SplittableRandom(seed);
        int sites = random.nextInt(2, 5);
        shards = LongStream.range(0, sites)
                .mapToObj(site -> Stage.SHARD_A + 10 * site)
                .toList();
        origins = LongStream.range(0, sites)
                .mapToObj(site -> Stage.ORIGIN + 10 * site)
                .toList();
        stage = new Stage(shards.toArray(Long[]::new));
        List<Track> tracks = List.of(
                new Track(16, 3_200, PERIOD_MS, 0, Track.NONE, 3_200),
                new Track(1_280, 320_000, PERIOD_MS, 0, 2, 320_000),
                new Track(128, 32_000, PERIOD_MS, 0, Track.NONE, 32_000));
        stage.catalog = Catalog.of(List.of(new Title(1, "match", tracks, true, 0, 0)));
        shards.forEach(stage::shard);
        running.put(Stage.ORIGIN, stage.origin(100_000_000, origins));
        for (long address : origins.subList(1, sites)) {
            running.put(
                    address,
                    stage.start(
                            address,
                            env -> new Origin(
                                    env, () -> Stage.KEYS, stage, new EgressLimiter(100_000_000, env.nowUs()))));
            stage.transport.mirrors.add(address);
        }
        running.values().forEach(Origin::leaveEdgesToStore);
        stage.transport.script = ScriptedTransport.Scripted::flow;
        stage.transport.lacksAt = (address, segment) ->
                origins.contains(address) && SegmentKey.sequence(segment) > newestAt.getOrDefault(address, -1);
        stage.transport.silentTo =
                (address, holder) -> cuts.contains(new Cut(Stage.address((int) HomeId.serial(holder)), address));
        stage.lost = datagram -> cuts.contains(new Cut(datagram.from(), datagram.to()));
        stage.fetchingWith = Holed::new;
        stage.ledger();
        stage.lend(random.nextBoolean() ? 0 : 4 * sites, 2);
        run(2);
    }

    /** Severs whole sites or single directions, and spares one path. */
    private void cut() {
        int spared = random.nextInt(shards.size());
        boolean bySite = random.nextBoolean();
        long shard = shards.get(spared);
        long origin = origins.get(bySite ? spared : random.nextInt(origins.size()));
        int severed = random.nextInt(1 << shards.size()) & ~(1 << spared) | 1 << (spared + 1) % shards.size();
        for (int site = 0; site < shards.size(); site++) {
            cutIf(bySite ? (severed >> site & 1) != 0 : random.nextBoolean(), PUBLISHER, origins.get(site));
            for (int other = 0; other < shards.size(); other++) {
                boolean areApart = (severed >> site & 1) != (severed >> other & 1);
                cutIf(bySite ? areApart : random.nextInt(3) == 0, shards.get(site), origins.get(other));
                cutIf(bySite ? areApart : random.nextInt(3) == 0, origins.get(other), shards.get(site));
            }
        }
        for (Watcher watcher : watchers) {
            cutIf(!bySite && random.nextBoolean(), shards.get(random.nextInt(shards.size())), watcher.address);
            cutIf(!bySite && random.nextBoolean(), watcher.address, origins.get(random.nextInt(origins.size())));
            cuts.removeAll(Set.of(new Cut(shard, watcher.address), new Cut(watcher.address, origin)));
        }
        cuts.removeAll(Set.of(new Cut(PUBLISHER, origin), new Cut(shard, origin), new Cut(origin, shard)));
    }

    private void cutIf(boolean isCut, long from, long to) {
        if (isCut) {
            cuts.add(new Cut(from, to));
        }
    }

    private void run(int periods) {
        for (int period = 0; period < periods; period++) {
            edge++;
            for (long origin : origins) {
                if (!cuts.contains(new Cut(PUBLISHER, origin))) {
                    newestAt.put(origin, edge);
                    LongStream.of(LOW, TOP, INDEX)
                            .forEach(track -> running.get(origin).onPublished(track + edge));
                }
            }
            for (int ms = 0; ms < PERIOD_MS; ms += STEP_MS) {
                watchers.forEach(Watcher::step);
                stage.runMs(STEP_MS);
            }
            stage.sent.clear();
            stage.transport.transfers.clear();
            for (Watcher watcher : watchers) {
                assertThat(edge - watcher.played)
                        .as("how far home %d is behind segment %d", watchers.indexOf(watcher), edge)
                        .isLessThanOrEqualTo(MOST_BEHIND);
            }
        }
    }

    /** A player behind a gateway: it reloads twice a period, and fetches in order what its playlist lists. */
    private final class Watcher {
        private final long address;
        private final Home home;
        private Ending reload;
        private Ending fetch;
        private long reloadUs;
        private int listed = -1;
        private int played = edge;

        Watcher(int serial) {
            address = Stage.address(serial);
            home = stage.viewer(serial);
            home.readAhead(random.nextBoolean() ? 0 : 12_000_000);
        }

        void step() {
            if (reload != null && !reload.ends.isEmpty()) {
                listed = reload.played < 0 ? listed : SegmentKey.sequence(reload.played);
                reload = null;
            }
            if (reload == null && stage.nowUs >= reloadUs) {
                reloadUs = stage.nowUs + PERIOD_MS * 500L;
                reload = new Ending();
                home.requestNewest(INDEX + listed + 1, 2_000_000, reload);
            }
            if (fetch != null && !fetch.ends.isEmpty()) {
                assertThat(fetch.played >= 0 && isFiller(fetch.played))
                        .as("filler")
                        .isFalse();
                played += fetch.played < 0 ? 0 : 1;
                fetch = null;
            }
            if (fetch == null && played < listed) {
                fetch = new Ending();
                home.request(TOP + played + 1, 2_000_000, false, true, fetch);
            }
        }
    }

    private static boolean isFiller(long segment) {
        return segment >= LOW && SegmentKey.sequence(segment) % 3 == 0;
    }

    /** The stage's transfers, with filler for some of the lowest rung. */
    private final class Holed implements Assembly {
        private final long segment;

        Holed(long segment) {
            this.segment = segment;
        }

        @Override
        public Transfer fetch(long address, Ticket ticket, int first, int end, Transfer.Listener listener) {
            return stage.transport.fetch(address, ticket, first, end, listener);
        }

        @Override
        public Segment part(int first, int end) {
            return segment();
        }

        @Override
        public Segment segment() {
            return new Segment(new byte[0], new byte[isFiller(segment) ? Track.GAP_BYTES : 100]);
        }
    }
}
