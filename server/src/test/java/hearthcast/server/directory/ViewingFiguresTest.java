package hearthcast.server.directory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import hearthcast.client.viewing.RecentViewing;
import hearthcast.client.viewing.ViewTally;
import hearthcast.core.catalog.Title;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ViewingFiguresTest {
    private long nowMs;
    private final ViewingFigures figures =
            new ViewingFigures(id -> new Title(id, "title " + id, List.of(), false, 0, 0), () -> nowMs);

    @Test
    void homesThatReportEveryFiveMinutesShowAChangeWithinHalfAMinute() {
        Random random = new Random(1);
        List<RecentViewing> homes = Stream.generate(() -> new RecentViewing(() -> nowMs))
                .limit(18_000)
                .toList();
        homes.forEach(home -> home.countViewers(() -> List.of(1)));
        for (int second = 0; second < 628; second++, nowMs += 1_000) {
            for (int at = second % 4; at < homes.size(); at += 4) {
                homes.get(at).add(1, ViewTally.REQUESTS, 1);
                homes.get(at).add(1, ViewTally.REFUSED, second >= 600 && random.nextInt(4) == 0 ? 1 : 0);
            }
            for (int at = second % 300 * 60; at < (second % 300 + 1) * 60; at++) {
                figures.add(at, homes.get(at).take());
            }
        }

        assertThat(figures.rates(ViewTally.WATCHED_SECONDS).get("title 1")).isCloseTo(18_000, withinPercentage(1));
        assertThat(figures.rates(ViewTally.REQUESTS).get("")).isCloseTo(4_500, withinPercentage(1));
        assertThat(figures.rates(ViewTally.REFUSED).get("")).isCloseTo(1_125, withinPercentage(10));
    }

    @Test
    void onlyTheBusiestTitlesAreNamedAndNoneThatFewHomesWatch() {
        for (int title = 0; title < 100; title++) {
            for (int report = 0; report < 200 - title; report++) {
                int home = title == 0 ? report % (ViewingFigures.LEAST_HOMES - 1) : report;
                figures.add(home, new RecentViewing.Sample(1_000, Map.of(title, Map.of("watched_seconds", 1_000L))));
            }
        }
        nowMs += 1_000;

        assertThat(figures.rates(ViewTally.WATCHED_SECONDS))
                .hasSize(ViewingFigures.MOST_TITLES + 1)
                .containsKeys("", "title 1", "title 20");
        nowMs += 1_000 * ViewingFigures.WINDOW_S;
        assertThat(figures.rates(ViewTally.WATCHED_SECONDS)).isEqualTo(Map.of("", 0.0));
    }

    @Test
    void aHomeCannotClaimMoreThanAHouseholdDoes() {
        figures.add(
                1,
                new RecentViewing.Sample(-5, Map.of(1, Map.of("stalls", Long.MAX_VALUE, "refused", -9L, "later", 1L))));
        nowMs += 1_000;

        assertThat(figures.rates(ViewTally.STALLS).get("") * ViewingFigures.WINDOW_S)
                .isEqualTo((double) ViewTally.STALLS.most());
        assertThat(figures.rates(ViewTally.REFUSED).get("")).isZero();
    }
}
