package hearthcast.server.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.client.admin.Metrics;
import hearthcast.client.admin.ServerStatus;
import hearthcast.core.scheduler.ShardCounter;
import hearthcast.protocol.Counters;
import hearthcast.protocol.message.Router;
import hearthcast.server.control.FleetHealth;
import java.util.List;
import org.junit.jupiter.api.Test;

/** From a shard's counters, through its metrics, to what {@code status} and {@code explain} say. */
class FleetHealthTest {
    private final Counters<ShardCounter> counters = new Counters<>(ShardCounter.class);
    private final RecentCounts recent = new RecentCounts(counters);
    private final Metrics metrics = new Metrics();

    FleetHealthTest() {
        metrics.counters(counters, ShardSeries::of, "shard", "0");
        recent.reportTo(metrics, "0");
    }

    @Test
    void aNewClusterHasNothingToSay() {
        assertThat(fleet().problem()).isEmpty();
        assertThat(fleet().summary()).isEmpty();
    }

    @Test
    void sharesAreGivenForEachKindOfRouter() {
        lend(Router.PORT_RESTRICTED, 6);
        lend(Router.SYMMETRIC, 2);
        connect(Router.PORT_RESTRICTED, 999, 1);
        counters.set(ShardCounter.NOW_HOMES_OTHER_VERSION, 3);
        metrics.gauge("scheduler_homes_other_version", "", () -> 2, "shard", "1");

        assertThat(fleet().problem()).isEmpty();
        assertThat(fleet().summary())
                .containsExactly(
                        "8 boxes, 75% of them reachable by most homes; 99% of 1,000 connections succeeded in the last 3 minutes.",
                        "  port_restricted  6 boxes (75%); 99% of 1,000 connections succeeded",
                        "  symmetric        2 boxes (25%); no connections reported",
                        "Homes on another version of the protocol, which get no service: 3 to 5 in the last 2 minutes.");
    }

    @Test
    void failingConnectionsAreAProblemWhateverWentBeforeAndOnlyWhileTheyLast() {
        lend(Router.RESTRICTED, 8);
        connect(Router.RESTRICTED, 1_000_000, 0);
        letTimePass();
        connect(Router.RESTRICTED, 0, 5);
        assertThat(fleet().problem()).isEmpty();

        connect(Router.RESTRICTED, 2, 30);
        assertThat(fleet().problem()).get().asString().startsWith("Most connections to boxes fail");

        letTimePass();
        assertThat(fleet().problem()).isEmpty();
    }

    @Test
    void symmetricBoxesAreAProblemUnlessSomeViewersReachThem() {
        lend(Router.SYMMETRIC, 8);
        assertThat(fleet().problem()).get().asString().contains("symmetric");

        connect(Router.SYMMETRIC, 1, 0);
        assertThat(fleet().problem()).isEmpty();
    }

    @Test
    void viewersWhoGetOnlyCentralAreAProblemUnlessUploadsAreOff() {
        counters.add(ShardCounter.ASKS_FIRST, 500);
        connect(Router.OPEN, 10, 0);
        assertThat(fleet().problem()).get().asString().contains("none is lending");

        lend(Router.OPEN, 8);
        assertThat(fleet().problem()).get().asString().contains("next to nothing");

        metrics.gauge("scheduler_uploads_off", "", () -> 1);
        assertThat(fleet().problem()).isEmpty();

        metrics.gauge("scheduler_uploads_off", "", () -> 0);
        metrics.gauge("scheduler_uploads_resuming", "", () -> 1);
        assertThat(fleet().problem()).isEmpty();
    }

    @Test
    void boxesThatDoNotComeBackAfterUploadsWereOffAreAProblem() {
        counters.add(ShardCounter.ASKS_FIRST, 500);
        metrics.gauge("scheduler_uploads_resuming", "", () -> 1);
        assertThat(fleet().problem()).isEmpty();

        metrics.gauge(FleetHealth.BOXES_OVERDUE, "", () -> 1);
        assertThat(fleet().problem()).get().asString().contains("none is lending");
    }

    @Test
    void aFleetThatHasJustGoneIsAProblemAtOnce() {
        counters.add(ShardCounter.ASKS_FIRST, 500);
        connect(Router.OPEN, 500, 0);
        lend(Router.OPEN, 8);
        assertThat(fleet().problem()).isEmpty();

        lend(Router.OPEN, -8);
        assertThat(fleet().problem()).get().asString().contains("none is lending");
    }

    private void lend(Router router, int boxes) {
        counters.add(ShardCounter.NOW_BOXES, boxes);
        counters.add(ShardCounter.boxes(router), boxes);
        counters.add(ShardCounter.NOW_BOXES_REACHABLE, router == Router.SYMMETRIC ? 0 : boxes);
    }

    private void connect(Router router, int succeeded, int failed) {
        counters.add(ShardCounter.SEGMENTS_GRANTED, succeeded + failed);
        counters.add(ShardCounter.connected(router), succeeded);
        counters.add(ShardCounter.unreachable(router), failed);
    }

    private void letTimePass() {
        for (int step = 0; step < RecentCounts.STEPS; step++) {
            recent.step();
        }
    }

    private FleetHealth fleet() {
        return new FleetHealth(List.of(new ServerStatus(List.of(), metrics.samples())));
    }
}
