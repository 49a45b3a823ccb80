package hearthcast.server.viewing;

import static hearthcast.server.viewing.ViewingFleet.address;
import static hearthcast.server.viewing.ViewingFleet.stint;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import hearthcast.client.viewing.Stint;
import hearthcast.client.viewing.ViewTally;
import hearthcast.server.viewing.Cohort.Kind;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Tag("virtual-time")
class RankingTest {
    /** The whole fleet of 11M viewers has 72. That takes a minute, and {@code -Dschedulers=72} runs it. */
    private static final int SCHEDULERS = Integer.getInteger("schedulers", 8);

    private static final int REPORTS_PER_S = 11_000_000 / 72 / 300;
    private static final int TITLES = 200_000;
    private static final int SICK_TITLE = TITLES + 1;

    @Test
    void inALargeFleetASmallTitleAnIspAndAReleaseAreNamedAndChanceIsNot() {
        ViewingFleet fleet = new ViewingFleet(SCHEDULERS);
        Random random = new Random(Long.getLong("seed", 1));
        watch(fleet, random, false);
        List<ViewRow> well = fleet.rows();

        assertThat(ViewComplaint.among(well)).isEmpty();
        assertThat(well.getFirst().viewers()).isCloseTo(SCHEDULERS * 11e6 / 72, within(SCHEDULERS * 11e3 / 72 * 10));

        watch(fleet, random, true);
        List<ViewRow> sick = fleet.rows();

        assertThat(sick.stream()
                        .filter(ViewRow::isAlarm)
                        .map(row -> row.cohort().words()))
                .containsExactly("ISP isp-37", "release 0.7.1", "title title-" + SICK_TITLE);
        assertThat(ViewComplaint.among(sick)).hasSize(3);
        assertThat(worst(sick, Kind.ISP).get(ViewFigure.STALLED_RATIO)).isCloseTo(0.2, within(0.02));
        assertThat(fleet.metrics.samples()).hasSizeLessThanOrEqualTo((1 + 4 * 2 * Ranking.MOST_SHOWN) * 13);
    }

    @Test
    void aNetworkHasOneVoteWhateverItsIdsItsClaimsAndTheSchedulersThatItTells() {
        ViewingFleet fleet = new ViewingFleet(72);
        for (int network = 0; network < 39; network++) {
            fleet.tell(network, network, address(1, network), "0.7.0", stint(5, 0));
        }
        Stint lie =
                stint(5, Integer.MAX_VALUE).plus(5, ViewTally.REQUESTS, 1 << 30).plus(5, ViewTally.REFUSED, 1 << 30);
        for (int id = 0; id < 720; id++) {
            fleet.tell(id % 72, 100 + id, address(1, 99), "0.7.0", lie);
            fleet.tell(id % 72, 1_000 + id, address(1, 99), "0.7.0", stint(6, 10_000));
        }
        List<ViewRow> rows = fleet.rows();

        assertThat(rows.getFirst().networks()).isEqualTo(40);
        assertThat(rows.getFirst().get(ViewFigure.STALLED_RATIO)).isCloseTo(1 / 40.0, within(1e-9));
        assertThat(rows.getFirst().get(ViewFigure.REFUSED_RATIO)).isLessThanOrEqualTo(1 / 40.0);
        assertThat(ViewComplaint.among(rows)).isEmpty();
    }

    @Test
    void aHomeThatRepeatsItselfIsStillOneViewer() {
        ViewingFleet fleet = new ViewingFleet(1);
        for (; fleet.nowMs < 60_000; fleet.nowMs += 1_000) {
            fleet.tell(0, 1, address(1, 1), "0.7.0", stint(5, 0).plus(5, ViewTally.WATCHED_MS, 1 << 30));
        }

        assertThat(fleet.rows().getFirst().viewers())
                .as("a full household's players, twice")
                .isBetween(1.0, 16.0);
    }

    @Test
    void aHomeThatHasMovedIsRankedByWhatItToldLast() {
        ViewingFleet fleet = new ViewingFleet(2);
        long cured = fleet.tell(0, 1, address(1, 1), "0.7.0", stint(5, 9_000));
        long stalled = fleet.tell(0, 2, address(1, 2), "0.7.0", stint(5, 5_000));
        fleet.nowMs += 141_000;
        assertThat(fleet.tell(1, 1, address(1, 1), "0.7.0", stint(5, 0))).isEqualTo(cured);

        List<Diary> worst = WorstHomes.among(
                fleet.desks.stream()
                        .flatMap(desk -> desk.worstHomes(null).stream())
                        .toList(),
                homes -> fleet.desks.stream()
                        .flatMap(desk -> homes.stream().flatMap(home -> desk.diaryOf(home).stream()))
                        .toList(),
                _ -> true);

        assertThat(worst).extracting(Diary::home).containsExactly(stalled);
    }

    @Test
    void theOnlyHomeOfADemoIsHeardButRaisesNoAlarmAndIsForgotten() {
        ViewingFleet fleet = new ViewingFleet(2);
        long home = fleet.tell(1, 1, address(200, 1), "<b>", stint(5, 5_000));
        List<ViewRow> rows = fleet.rows();

        assertThat(rows.stream().map(row -> row.cohort().words()))
                .containsExactly("all viewers", "region region-0", "ISP (unlisted)", "release other", "title title-5");
        assertThat(ViewComplaint.among(rows))
                .containsExactly(new ViewComplaint(
                        "Viewers of title title-5 are stalled for 50% of the time (in 1 of 1 networks)", false));
        assertThat(fleet.desks.get(1).worstHomes("title-5"))
                .extracting(Diary::home)
                .containsExactly(home);
        assertThat(fleet.desks.get(1).worstHomes("title-6")).isEmpty();

        fleet.nowMs += 15_000;
        assertThat(fleet.rows()).extracting(ViewRow::networks).containsExactly(0.0);
        assertThat(fleet.desks.get(1).diaryOf(home)).hasSize(1);
        fleet.nowMs += 660_000;
        assertThat(fleet.desks.get(1).diaryOf(home)).isEmpty();
    }

    @Test
    void whenAllStallNoTitleOrIspIsBlamed() {
        ViewingFleet fleet = new ViewingFleet(4);
        for (int home = 0; home < 200; home++) {
            fleet.tell(home % 4, home, address(home % 5, home), "0.7.0", stint(home % 7, 3_000 + home));
        }

        assertThat(ViewComplaint.among(fleet.rows()))
                .containsExactly(
                        new ViewComplaint("Viewers are stalled for 31% of the time (in 200 of 200 networks)", true));
    }

    @Test
    void twoFaultsInASmallFleetDoNotHideEachOther() {
        ViewingFleet fleet = new ViewingFleet(2);
        for (int home = 0; home < 12; home++) {
            int isp = home < 4 ? 2 : home % 2;
            int title = home >= 9 ? 9 : home % 2;
            long stalledMs = isp == 2 || home == 4 ? 7_000 : title == 9 ? 5_500 : 0;
            fleet.tell(home % 2, home, address(isp, home), "0.7.0", stint(title, stalledMs));
        }

        assertThat(ViewComplaint.singled(fleet.rows()).stream()
                        .map(row -> row.cohort().words()))
                .containsExactly("ISP isp-2", "title title-9");
    }

    /** As 20 s after its lines were cut, in a real trial. Three networks that are no one cohort, or two that are, may be chance. */
    @ParameterizedTest
    @CsvSource({"0 1 2, true", "0 1 2 5, true", "0 1, false", "0 3 6, false", "0 1 2 4 5 6, false"})
    void aSmallIspRaisesAnAlarmOnceAllItsNetworksAndFewOthersAreInSomeTrouble(String troubled, boolean isAlarm) {
        ViewingFleet fleet = new ViewingFleet(2);
        for (int home = 0; home < 9; home++) {
            long stalledMs = List.of(troubled.split(" ")).contains(Integer.toString(home)) ? 1_200 : 0;
            fleet.tell(home % 2, home, address(home / 3, home), "0.7.0", stint(1, stalledMs));
        }

        assertThat(fleet.rows().stream()
                        .filter(ViewRow::isAlarm)
                        .map(row -> row.cohort().words()))
                .containsExactlyElementsOf(isAlarm ? List.of("ISP isp-0") : List.of());
    }

    /** For a window. Titles and ISPs go by Zipf's law, and one home in 100 stalls for its own reasons. */
    private static void watch(ViewingFleet fleet, Random random, boolean isSick) {
        for (int second = 0; second < ViewWindow.WINDOW_S; second++) {
            fleet.nowMs += 1_000;
            for (int report = 0; report < SCHEDULERS * REPORTS_PER_S; report++) {
                // 500 viewers in the whole fleet.
                int title = random.nextInt(SCHEDULERS * 11_000_000 / 72) < 500
                        ? SICK_TITLE
                        : (int) Math.pow(TITLES, random.nextDouble());
                int isp = (int) Math.pow(100, random.nextDouble());
                String release = random.nextInt(200) == 0 ? "0.7.1" : "0.7.0";
                long stalledMs = random.nextInt(100) == 0 ? random.nextInt(10_000) : 0;
                if (isSick) {
                    stalledMs += title == SICK_TITLE ? 5_000 : isp == 37 ? 2_000 : release.equals("0.7.1") ? 1_000 : 0;
                }
                fleet.tell(
                        report % SCHEDULERS,
                        random.nextInt(Integer.MAX_VALUE),
                        address(isp, random.nextInt(1 << 16)),
                        release,
                        stint(title, stalledMs));
            }
        }
    }

    private static ViewRow worst(List<ViewRow> rows, Kind kind) {
        return rows.stream()
                .filter(row -> row.cohort().kind() == kind)
                .findFirst()
                .orElseThrow();
    }
}
