package hearthcast.lab.world;

import static hearthcast.lab.scenario.Scenarios.edited;
import static hearthcast.lab.scenario.Scenarios.parse;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import hearthcast.BadInput;
import hearthcast.lab.scenario.Scenario;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HomesTest {
    private static final int BOXES = 5_000;

    @Test
    void routersLinesAndHouseholdsComeInTheirShares() {
        World world = world(
                "boxes = 200", "boxes = " + BOXES,
                "[network]",
                        "[network]\nnat.cone = 0.1\nnat.symmetric = 0.6\nnat.mean_rebind_s = 400\nipv6_share = 0.4",
                "[viewers]", "[viewers]\ndownlink_mbps = [8, 8, 8, 80]",
                "slots =", "busy_share = 0.2\nmean_busy_s = 5\nslots =");

        assertShare(0.6, box -> world.nat(box) == Scenario.Nat.SYMMETRIC);
        assertShare(0.3, box -> world.nat(box) == Scenario.Nat.OPEN);
        assertShare(0.4, world::hasIpv6);
        assertShare(0.25, box -> world.downlinkBytesPerS(box) == 10_000_000);
        assertShare(0.7 * (1 - Math.exp(-0.1)), box -> world.nextRebindUs(box, 0) != Long.MAX_VALUE);
        assertShare(0.2, box -> world.life(box).uplinkShareAt(0) == 0.1);
        assertShare(0.2, box -> world.life(box).uplinkShareAt(30_000_000) == 0.1);
    }

    @Test
    void newTitlesComeLastAtTimeZeroFromOutsideTheTopHundred() {
        Programme programme =
                world("titles = 20", "titles = 130\nnew_titles = 10").programme();

        assertThat(programme.catalogAt(-1).titles()).hasSize(120).allMatch(title -> title.popularity() > 0);
        assertThat(programme.catalogAt(0).titles().subList(120, 130)).allMatch(title -> title.popularity() == 0);
        assertThat(IntStream.rangeClosed(1, 100).map(programme::titleOfRank)).allMatch(title -> title < 120);
        assertThat(IntStream.rangeClosed(1, 130).map(programme::titleOfRank)).doesNotHaveDuplicates();
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "[network] | nat.cone = 0.6;nat.symmetric = 0.5 | network.nat shares add up",
                "[network] | nat.full_cone = 1 | unknown key network.nat.full_cone",
                "[catalog] | new_titles = 1 | catalog.new_titles must be",
                "[viewers] | downlink_mbps = [] | viewers.downlink_mbps must be",
                "[viewers] | player = 3 | viewers.player must be",
                "[[region]] | scheduler_datagrams_per_s = 0 | scheduler_datagrams_per_s must be",
                "[[box_class]] | busy_share = 0.1 | mean_busy_s must be"
            })
    void anImpossibleValueIsNamed(String table, String keys, String message) {
        assertThatThrownBy(() -> world(table, table + "\n" + keys.replace(';', '\n')))
                .isInstanceOf(BadInput.class)
                .hasMessageContaining(message);
    }

    private static void assertShare(double expected, IntPredicate holds) {
        assertThat((double) IntStream.range(0, BOXES).filter(holds).count() / BOXES)
                .isCloseTo(expected, within(0.02));
    }

    private static World world(String... edits) {
        return new World(parse(edited(edits)), 1, 1);
    }
}
