package hearthcast.lab.world;

import static hearthcast.lab.scenario.Scenarios.SMALL;
import static hearthcast.lab.scenario.Scenarios.edited;
import static hearthcast.lab.scenario.Scenarios.parse;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import hearthcast.core.catalog.Catalog;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.lab.world.BoxLife.Span;
import hearthcast.lab.world.BoxLife.State;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

class WorldTest {
    private static final long S = 1_000_000;
    private static final long DAY = 86_400 * S;

    @Property(tries = 100, seed = "1")
    void aShuffleIsAPermutation(@ForAll long seed, @ForAll @IntRange(min = 1, max = 700) int size) {
        Dice dice = new Dice(seed);
        assertThat(IntStream.range(0, size)
                        .map(index -> dice.shuffle(Dice.Use.EVENT, 0, index, size))
                        .sorted()
                        .toArray())
                .isEqualTo(IntStream.range(0, size).toArray());
    }

    @Test
    void classesTakeTheirExactShareOfEachRegion() {
        World world = world(SMALL);
        assertThat(boxes(
                        world,
                        box -> world.region(box) == 1
                                && world.boxClass(box).name().equals("slow")))
                .isEqualTo(25);
        assertThat(World.home(world.id(217))).isEqualTo(217);
    }

    @Test
    void churnIsInTheSteadyStateNowAndInThePast() {
        World world = world(edited(
                "boxes = 200", "boxes = 3900",
                "mean_online_s = 900000000\nmean_offline_s = 1",
                        "mean_online_s = 9000\nonline_shape = 0.5\nmean_offline_s = 3000",
                "mean_online_s = 800000000\nmean_offline_s = 2",
                        "mean_online_s = 9000\nonline_shape = 0.5\nmean_offline_s = 3000"));
        assertThat(boxes(world, box -> world.life(box).stateAt(0) == State.RUNNING))
                .isCloseTo(3000, within(90L));

        List<Span> sessions = IntStream.range(0, 1000)
                .mapToObj(box -> world.pastSessions(box, 0))
                .flatMap(List::stream)
                .toList();
        long onlineUs = sessions.stream()
                .mapToLong(span -> span.untilUs() - span.fromUs())
                .sum();
        assertThat(onlineUs / (1000.0 * 14 * DAY)).isCloseTo(0.75, within(0.01));
        assertThat((double) onlineUs / sessions.size() / S).isCloseTo(9000, within(300.0));
        // Weibull with shape 0.5 and mean 9000 has scale 4500, and 1/e of sessions outlast their scale.
        assertThat((double) sessions.stream()
                                .filter(span -> span.untilUs() - span.fromUs() > 4500 * S)
                                .count()
                        / sessions.size())
                .isCloseTo(1 / Math.E, within(0.01));
    }

    @Test
    void boxesLeaveEvenlyAndEachReturnsOnTime() {
        World world = world(
                SMALL, "at_s=10;kind='boxes_offline';region='east';share=0.4;over_s=8;class='fast';back_after_s=20");

        assertThat(IntStream.of(9, 14, 18, 29, 34, 38)
                        .mapToLong(second -> boxes(world, box -> world.life(box).stateAt(second * S) == State.OFFLINE)))
                .containsExactly(0L, 30L, 60L, 60L, 30L, 0L);
    }

    @Test
    void everyFaultHealsAtTheEnd() {
        World world = world(
                SMALL,
                "at_s=10;kind='boxes_offline';region='west';share=1;over_s=0",
                "at_s=10;kind='boxes_slow';region='east';share=1;uplink_share=0.5;for_s=900",
                "at_s=20;kind='boxes_paused';region='east';share=1;for_s=900");

        assertThat(world.life(0).stateAt(39 * S)).isEqualTo(State.PAUSED);
        assertThat(world.life(0).uplinkShareAt(39 * S)).isEqualTo(0.5);
        assertThat(boxes(world, box -> world.life(box).stateAt(39 * S) == State.OFFLINE))
                .isEqualTo(100);
        assertThat(boxes(world, box -> world.life(box).stateAt(40 * S) == State.RUNNING))
                .isEqualTo(300);
        assertThat(world.life(0).nextChangeUs(20 * S)).isEqualTo(40 * S);
    }

    @Test
    void theHabitualShareLeftOnMostPastEvenings() {
        World world = world(SMALL, "at_s=10;kind='boxes_offline';region='east';share=1;over_s=600;habit=0.6");
        int[] departures = IntStream.range(0, 200)
                .map(box -> world.pastSessions(box, 0).size() - 1)
                .filter(count -> count > 0)
                .toArray();

        assertThat(departures.length).isCloseTo(120, within(20));
        assertThat(IntStream.of(departures).average().orElseThrow()).isCloseTo(0.8 * 14, within(0.8));
    }

    @Test
    void viewersFollowTodaysPopularityAndTheProductKnowsOnlyYesterdays() {
        World world = world(edited("viewers = 60", "viewers = 19980", "zipf = 1", "zipf = 1\npopularity_drift = 0.3"));
        Programme programme = world.programme();
        double harmonic =
                IntStream.rangeClosed(1, 20).mapToDouble(rank -> 1.0 / rank).sum();
        long onTop = IntStream.range(world.boxes(), world.homes())
                .filter(home -> SegmentKey.title(world.viewing(home).segment()) == programme.titleOfRank(1))
                .count();

        assertThat(onTop / 20_000.0).isCloseTo(1 / harmonic, within(0.01));
        assertThat(IntStream.rangeClosed(1, 20).filter(rank -> {
                    double known = programme
                            .onDemand()
                            .title(programme.titleOfRank(rank))
                            .popularity();
                    return Math.abs(known - 1 / harmonic / rank) > 1e-9;
                }))
                .hasSize(6);
    }

    @Test
    void aLiveCrowdAsksForEachSegmentItsPhaseBehindTheDelay() {
        World world =
                world(SMALL, "at_s=10;kind='live_event';joins=40;over_s=8;for_s=20;behind_live_s=6;announced_s=3");
        LiveShow live = world.programme().liveTitles().getFirst();

        assertThat(IntStream.range(380, world.homes()).filter(home -> world.region(home) == 1))
                .hasSize(10);
        for (int home = 380; home < world.homes(); home++) {
            Viewing viewing = world.viewing(home);
            assertThat(viewing.startup()).isTrue();
            assertThat(viewing.dueUs() - viewing.joinsUs()).isBetween(0L, 4 * S);
            for (; viewing.dueUs() != Long.MAX_VALUE; viewing.advance()) {
                assertThat(viewing.dueUs() - live.publishedUs(SegmentKey.sequence(viewing.segment())))
                        .isBetween(6 * S, 10 * S);
                assertThat(viewing.dueUs()).isLessThan(30 * S);
            }
        }
        Catalog beforeTheAnnouncement = world.programme().catalogAt(4 * S);
        assertThat(world.programme().catalogAt(4 * S - 1).title(live.id())).isNull();
        assertThat(beforeTheAnnouncement.title(live.id()).announcedViewers()).isZero();
        assertThat(world.programme().catalogAt(7 * S).title(live.id()).announcedViewers())
                .isEqualTo(40);
    }

    @Test
    void aSurgeStartsTheTitleFromItsBeginning() {
        World world = world(SMALL, "at_s=10;kind='title_surge';rank=7;joins=1;over_s=0");
        assertThat(world.viewing(world.homes() - 1).segment())
                .isEqualTo(SegmentKey.of(world.programme().titleOfRank(7), 0, 0));
    }

    @Test
    void shrinkingDividesSizesAndRatesAlike() {
        World world = new World(parse(SMALL), 100, 1);
        assertThat(world.programme().tracks().getFirst().segmentBytes()).isEqualTo(20_000);
        assertThat(world.capBytesPerS()).isEqualTo(50_000);
        assertThat(world.realUplinkBytesPerS(0) * 100).isEqualTo(world(SMALL).realUplinkBytesPerS(0));
    }

    private static World world(String toml, String... events) {
        return new World(parse(toml, events), 1, 1);
    }

    private static long boxes(World world, IntPredicate which) {
        return IntStream.range(0, world.boxes()).filter(which).count();
    }
}
