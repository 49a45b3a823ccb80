package hearthcast.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.core.Home;
import hearthcast.core.cap.Reservations;
import hearthcast.core.catalog.Catalog;
import hearthcast.core.catalog.Directory;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Title;
import hearthcast.core.catalog.Topology;
import hearthcast.core.catalog.Track;
import hearthcast.core.origin.EgressLimiter;
import hearthcast.core.scheduler.ShardCounter;
import hearthcast.lab.scenario.Event;
import hearthcast.lab.scenario.Scenario;
import hearthcast.lab.sim.net.Incarnation;
import hearthcast.lab.world.Programme;
import hearthcast.protocol.Counters;
import hearthcast.protocol.Env;
import hearthcast.protocol.Scatter;
import hearthcast.protocol.Witness;
import hearthcast.protocol.auth.Credentials;
import hearthcast.protocol.auth.Keyring;
import hearthcast.protocol.transfer.Transport;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * The random clusters and faults of {@link RandomTrialTest}, with titles as encoders really make them. A channel's ladder
 * changes every few seconds, each node hears of that at its own time, and no segment has its track's mean size.
 */
@Tag("virtual-time")
class ChangingTitlesTest {
    private static final long FIRST_SEED = 1_001;
    private static final int TRIALS = 60;

    @Test
    void changingLaddersAndUnevenSegmentsBreakNoPromiseAndServiceReturns() {
        List<Scenario> scenarios = LongStream.iterate(FIRST_SEED, seed -> seed + 1)
                .mapToObj(RandomScenario::draw)
                .filter(scenario -> scenario.catalog().ladderKbps().size() > 1
                        && scenario.events().stream().anyMatch(Event.Live.class::isInstance))
                .limit(TRIALS)
                .toList();

        assertThat(scenarios.parallelStream()
                        .flatMap(scenario -> new Encoder(scenario)
                                .problems().stream().map(problem -> "seed " + scenario.seed() + ": " + problem))
                        .toList())
                .isEmpty();
    }

    /** The product, with catalogues that list what one scenario's encoder is doing. */
    private static final class Encoder extends RandomTrialTest.Sabotaged {
        private static final int LADDER_LASTS_MS = 7_000;
        private static final int MOST_LAG_MS = 10_000;

        /** Segments' sizes in turn, in quarters of the mean. The lowest rung is busiest where the others are not. */
        private static final int[] QUARTERS = {1, 7, 2, 6, 4, 3, 5, 4};

        private static final int MOST_QUARTERS = 7;

        private record Version(Catalog plain, long ladder) {}

        private final Scenario scenario;
        private final Map<Version, Catalog> catalogs = new ConcurrentHashMap<>();
        private final List<Counters<?>> shards = new ArrayList<>();

        Encoder(Scenario scenario) {
            this.scenario = scenario;
        }

        @SuppressWarnings("unchecked")
        List<String> problems() {
            RandomTrial trial = RandomTrial.run(
                    scenario, this, simulation -> simulation.studio().transfers.sizeBy(this::bytes));
            List<String> problems = new ArrayList<>(trial.problems());
            if (trial.requests() == 0) {
                problems.add("no request was judged");
            }
            // Nobody here sends one, so it would be a shard's own exception.
            if (shards.stream()
                    .anyMatch(shard -> ((Counters<ShardCounter>) shard).get(ShardCounter.DATAGRAMS_MALFORMED) > 0)) {
                problems.add("a shard took a datagram for malformed");
            }
            return problems;
        }

        @Override
        public HomeCore home(
                Env env, Credentials me, Directory directory, Transport transport, Witness witness, Home.Box box) {
            return super.home(env, me, copy(directory, env, me.id()), transport, witness, box);
        }

        @Override
        public ShardCore shard(Env env, int region, int index, Directory directory, Keyring keys) {
            ShardCore core = super.shard(env, region, index, copy(directory, env, ~(100L * region + index)), keys);
            shards.add(core.counters());
            return core;
        }

        @Override
        public OriginCore origin(
                Env env, Directory directory, Keyring keys, EgressLimiter limiter, Reservations reservations) {
            return super.origin(env, copy(directory, env, 0), keys, limiter, reservations);
        }

        private int bytes(long segment) {
            if (SegmentKey.track(segment) == scenario.catalog().ladderKbps().size()) {
                return Programme.INDEX_BYTES;
            }
            int track = SegmentKey.track(segment);
            int shift = track == scenario.catalog().ladderKbps().size() - 1 ? 1 : 0;
            return scenario.catalog().segmentBytes(track)
                    / 4
                    * QUARTERS[(SegmentKey.sequence(segment) + shift) % QUARTERS.length];
        }

        private Directory copy(Directory control, Env env, long node) {
            long lagMs = Math.floorMod(Scatter.mix(node + scenario.seed()), MOST_LAG_MS);
            return new Directory() {
                private Version version;
                private Catalog catalog;

                @Override
                public Topology topology() {
                    return control.topology();
                }

                @Override
                public Catalog catalog() {
                    long sinceMs = env.wallMs() - lagMs - Incarnation.WALL_START_S * 1_000;
                    Version now = new Version(control.catalog(), Math.floorDiv(sinceMs, LADDER_LASTS_MS));
                    if (!now.equals(version)) {
                        version = now;
                        catalog = catalogs.computeIfAbsent(now, Encoder.this::list);
                    }
                    return catalog;
                }
            };
        }

        private Catalog list(Version version) {
            SplittableRandom random = new SplittableRandom(Scatter.mix(scenario.seed()) + version.ladder);
            return Catalog.of(version.plain.titles().stream()
                    .map(title -> new Title(
                            title.id(),
                            title.name(),
                            tracks(title, random),
                            title.live(),
                            title.popularity(),
                            title.announcedViewers()))
                    .toList());
        }

        /** A live rung is out of step one time in three, and then stands alone. Its listed size may be far too small. */
        private static List<Track> tracks(Title title, SplittableRandom random) {
            List<Track> tracks = new ArrayList<>();
            int below = Track.NONE;
            for (int number = title.tracks().size() - 1; number >= 0; number--) {
                Track plain = title.tracks().get(number);
                if (title.live() && tracks.isEmpty()) {
                    tracks.add(plain); // The index.
                    continue;
                }
                boolean isApart = title.live() && random.nextInt(3) == 0;
                int understated = title.live() && random.nextInt(4) == 0 ? 10 : 1;
                tracks.addFirst(new Track(
                        plain.kbps() / understated,
                        plain.segmentBytes() / understated,
                        plain.segmentMs(),
                        plain.segments(),
                        isApart ? Track.NONE : below,
                        plain.segmentBytes() / 4 * MOST_QUARTERS));
                below = isApart ? below : number;
            }
            return tracks;
        }
    }
}
