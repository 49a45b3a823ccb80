package hearthcast.lab.search;

import static hearthcast.lab.scenario.Scenarios.SMALL;
import static hearthcast.lab.scenario.Scenarios.edited;
import static hearthcast.lab.scenario.Scenarios.parse;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import hearthcast.BadInput;
import hearthcast.lab.scenario.Scenario;
import hearthcast.lab.sim.ProductPolicy;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The small scenario has 4,200 Mbps of uplink, a cap of 40, and 80 viewers on lines of 50. Its rungs are 4 and 1 Mbps. */
@Tag("virtual-time")
class SearchTest {
    private static final String FAST_LINES = "[viewers]\ndownlink_mbps = 1000";

    @Test
    void theScarcestOfUplinksLinesAndRoutersSetsTheHeadroom() {
        assertThat(Bound.of(parse(SMALL)).topHeadroom()).isCloseTo(50 / 4.0, within(0.1));
        assertThat(Bound.of(parse(edited("[viewers]", FAST_LINES))).topHeadroom())
                .isCloseTo(4_240 / 320.0, within(0.01));

        Bound unlinked =
                Bound.of(parse(edited("[viewers]", FAST_LINES, "[network]", "[network]\ncross_region_mbps = 0")));
        assertThat(unlinked.topHeadroom()).isCloseTo(2_840 / 240.0, within(0.01));
        assertThat(unlinked.refusedPer100k()).isZero();

        Bound walled = Bound.of(parse(edited("[network]", "[network]\nnat.symmetric = 1")));
        assertThat(walled.lowestHeadroom()).isCloseTo(40 / 80.0, within(0.01));
    }

    @Test
    void coldCachesAndADeadOriginCostRequestsWhateverTheDesign() {
        // The cap moves 11 of the lowest rung's segments in 44 s, and nearly all of 720 requests are for different
        // ones.
        Bound cold = Bound.of(parse(edited(
                "\"warm\"", "\"cold\"", "cap_mbps = 40", "cap_mbps = 1", "per_title = 150", "per_title = 1000000")));
        assertThat(cold.refusedPer100k()).isCloseTo(100_000.0 * (720 - 11) / 720, within(200.0));

        String live = "at_s = 4;kind = 'live_event';joins = 80;over_s = 0;for_s = 36;behind_live_s = 0";
        Bound dead =
                Bound.of(parse(SMALL, live, "at_s = 10;kind = 'kill';role = 'origin';index = 0;back_after_s = 14"));
        assertThat(dead.refusedPer100k()).isCloseTo(100_000.0 * 2 * 80 / 1_440, within(1.0));
    }

    @Test
    void adviceThatLagsASlumpCostsOneRequestEachUnlessViewersReadAhead() {
        String slump = "at_s = 20;kind = 'boxes_slow';share = 1;uplink_share = 0.02;for_s = 20;region = ";
        String[] events = {slump + "'east'", slump + "'west'"};
        String hls = "[viewers]\nplayer = 'hls'";

        assertThat(Bound.of(parse(edited("[viewers]", hls), events)).refusedPer100k())
                .isPositive();
        assertThat(Bound.of(parse(edited("[viewers]", hls + "\nread_ahead_s = 8"), events))
                        .refusedPer100k())
                .isZero();
        assertThat(Bound.of(parse(SMALL, events)).refusedPer100k()).isZero();
    }

    @Test
    void everyDrawnWorldIsAScenarioAndMostCanBeServed() {
        List<Bound> bounds = LongStream.rangeClosed(1, 40)
                .mapToObj(seed -> Bound.of(world(seed)))
                .toList();

        assertThat(WorldGenerator.draw(5, 300)).isEqualTo(WorldGenerator.draw(5, 300));
        assertThat(bounds.stream().filter(bound -> bound.lowestHeadroom() >= 2)).hasSizeGreaterThan(20);
        assertThat(bounds).anyMatch(bound -> bound.topHeadroom() < 1).anyMatch(bound -> bound.topHeadroom() > 2);
    }

    @Test
    void aFewSmallWorldsKeepThePromises() {
        List<WorldOutcome> outcomes = LongStream.rangeClosed(1, 6)
                .parallel()
                .mapToObj(seed -> WorldOutcome.of(world(seed), ProductPolicy.DEFAULT, false))
                .toList();

        assertThat(outcomes)
                .anyMatch(WorldOutcome::lowestFits)
                .allMatch(outcome -> outcome.problem().isEmpty());
    }

    /**
     * A crowd comes to a title with one rung while a region's scheduler restarts. A twentieth of all requests are refused even
     * before that, and without copies that keep ahead of the crowd most of its own are.
     */
    @Test
    void aSurgeOnATitleWithOneRungDoesNotCollapse() {
        Scenario world = Scenario.parse(WorldGenerator.draw(2683, 900), "world");
        WorldOutcome outcome = WorldOutcome.of(world, ProductPolicy.DEFAULT, false);

        assertThat(outcome.problem()).isEmpty();
        assertThat(outcome.refused()).isLessThan(15_000);
    }

    /** The first refuses too much, and the second downgrades too much. */
    @Test
    @ExpectedToFail(value = "some worlds get far less than they could supply", withExceptions = AssertionError.class)
    void twoOrdinaryWorldsMeetTheMarks() {
        WorldSurvey survey = new WorldSurvey(twoOrdinaryWorlds());

        assertThat(survey.marks()).as(survey.summary()).allMatch(WorldSurvey.Mark::isMet);
    }

    /** Its 26 live viewers are on six channels, and the cap is full. With 0.4.0 it downgraded 1,424. */
    @Test
    void thinChannelsUnderASmallCapKeepTheTopRung() {
        Scenario world = Scenario.parse(WorldGenerator.draw(5071, 300), "world");

        assertThat(WorldOutcome.of(world, ProductPolicy.DEFAULT, false).downgraded())
                .isLessThan(3_000);
    }

    /** In 100,000, the first refuses 2,122 and downgrades 41,041, and the second 110 and 4,323. Other draws move those. */
    @Test
    void thoseTwoKeepThePromisesAndGetNoWorse() {
        List<WorldOutcome> outcomes = twoOrdinaryWorlds();

        assertThat(outcomes)
                .allMatch(outcome -> outcome.lowestFits() && outcome.problem().isEmpty());
        assertThat(outcomes.getFirst().refused()).isLessThan(3_200);
        assertThat(outcomes.getFirst().downgraded()).isLessThan(50_000);
        assertThat(outcomes.getLast().refused())
                .isLessThan(outcomes.getLast().bound().refusedPer100k());
        assertThat(outcomes.getLast().downgraded()).isLessThan(6_500);
    }

    @Test
    void aMarkIsMissedByOneWorldTooMany() {
        Bound ample = new Bound(9, 3, 100);
        List<WorldOutcome> outcomes =
                new ArrayList<>(Collections.nCopies(95, new WorldOutcome(1, ample, 120, 500, 100, "")));
        outcomes.addAll(Collections.nCopies(5, new WorldOutcome(2, ample, 1_100, 9_000, 1_080, "")));
        outcomes.add(new WorldOutcome(3, new Bound(1.9, 0, 0), Double.NaN, Double.NaN, Double.NaN, ""));
        assertThat(new WorldSurvey(outcomes).marks()).allMatch(WorldSurvey.Mark::isMet);

        outcomes.set(0, new WorldOutcome(4, ample, 1_101, 501, 1_080, ""));
        assertThat(new WorldSurvey(outcomes).marks().stream().filter(mark -> !mark.isMet()))
                .hasSize(4);
        assertThat(new WorldSurvey(outcomes).summary()).contains("world 4 (1001), world 2 (1000)");
    }

    @Test
    void aSweepInPartsMergesIntoTheWholeAndNoWorldCountsTwice(@TempDir Path folder) throws IOException {
        List<WorldOutcome> all = List.of(
                new WorldOutcome(1, new Bound(1.999, 0, 0), Double.NaN, Double.NaN, Double.NaN, ""),
                new WorldOutcome(2, new Bound(Double.POSITIVE_INFINITY, 3, 1 / 3.0), 20.334, 7, 5, "slots: \"a\", b"));
        Path first = Files.writeString(folder.resolve("a"), new WorldSurvey(all.subList(0, 1)).csv());
        Path second = Files.writeString(folder.resolve("b"), new WorldSurvey(all.subList(1, 2)).csv());
        Path cut = Files.writeString(folder.resolve("c"), Files.readString(first) + "3,2.5");

        assertThat(WorldSurvey.merge(List.of(second, first))).isEqualTo(new WorldSurvey(all));
        assertThatThrownBy(() -> WorldSurvey.merge(List.of(first, first))).hasMessageContaining("twice");
        assertThatThrownBy(() -> WorldSurvey.merge(List.of(cut))).isInstanceOf(BadInput.class);
    }

    private static List<WorldOutcome> twoOrdinaryWorlds() {
        return LongStream.of(9, 3)
                .parallel()
                .mapToObj(seed -> Scenario.parse(WorldGenerator.draw(seed, 300), "world"))
                .map(world -> WorldOutcome.of(world, ProductPolicy.DEFAULT, false))
                .toList();
    }

    private static Scenario world(long seed) {
        return Scenario.parse(WorldGenerator.draw(seed, 150), "world");
    }
}
