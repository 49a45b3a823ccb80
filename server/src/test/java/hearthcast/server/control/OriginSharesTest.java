package hearthcast.server.control;

import static hearthcast.server.control.TestCluster.eventually;
import static hearthcast.server.control.TestCluster.originShareOf;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hearthcast.client.cluster.ClusterSpec;
import hearthcast.client.cluster.Role;
import hearthcast.client.cluster.Server;
import hearthcast.common.process.Resources;
import hearthcast.server.control.TestCluster.Follower;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;

/** The share of the cap with which an origin starts. */
class OriginSharesTest extends ControlFixture {
    @Test
    void anOriginWithAnOldDiskDoesNotStartOnItsOldShare() throws Exception {
        Server origin = dir.spec().origins().getFirst();
        try (Follower before = cluster.follow(origin)) {
            assertThat(before.sync().originCapBytesPerS())
                    .isEqualTo(originShareOf(dir.spec().capBytesPerS()));
        }
        long version = control.setCap(1_000_000);
        try (Resources running = new Resources()) {
            for (Follower peer : followMostWitnesses(running)) {
                eventually(
                        "a witness has the new cap", () -> peer.sync().listing().version() >= version);
            }
            cluster.stopControl();

            try (Follower after = cluster.follow(origin)) {
                assertThat(after.sync().originCapBytesPerS()).isEqualTo(originShareOf(1_000_000));
            }
        }
    }

    @Test
    void anOriginDoesNotStartOnTheWordOfServersWithOldDisks() throws Exception {
        Server origin = dir.spec().origins().getFirst();
        try (Resources before = new Resources()) {
            before.add(cluster.follow(origin));
            followMostWitnesses(before);
        }
        control.setCap(1_000_000);
        cluster.stopControl();

        try (Resources running = new Resources()) {
            followMostWitnesses(running);
            FutureTask<Follower> starting = new FutureTask<>(() -> running.add(cluster.follow(origin)));
            Thread.startVirtualThread(starting);
            assertThatThrownBy(() -> starting.get(4, TimeUnit.SECONDS)).isInstanceOf(TimeoutException.class);

            cluster.startControl();
            assertThat(starting.get(60, TimeUnit.SECONDS).sync().originCapBytesPerS())
                    .isEqualTo(originShareOf(1_000_000));
        }
    }

    @Test
    void anOriginDoesNotStartOnTheWordOfAMinority() throws Exception {
        Server origin = dir.spec().origins().getFirst();
        try (Resources running = new Resources()) {
            running.add(cluster.follow(scheduler()));
            running.add(cluster.follow(dir.spec().ledgers().get(1)));
            cluster.stopControl();

            FutureTask<Follower> starting = new FutureTask<>(() -> running.add(cluster.follow(origin)));
            Thread.startVirtualThread(starting);
            assertThatThrownBy(() -> starting.get(4, TimeUnit.SECONDS)).isInstanceOf(TimeoutException.class);

            cluster.startControl();
            assertThat(starting.get(60, TimeUnit.SECONDS).sync().originCapBytesPerS())
                    .isEqualTo(originShareOf(dir.spec().capBytesPerS()));
        }
    }

    @Test
    void aLoweredShareIsConfirmedOnlyOnceMostWitnessesHaveIt() throws Exception {
        try (Resources running = new Resources()) {
            running.add(cluster.follow(dir.spec().origins().getFirst()));
            running.add(cluster.follow(scheduler()));
            running.add(cluster.follow(dir.spec().ledgers().get(1)));
            control.setCap(1_000_000);
            Thread.sleep(Duration.ofSeconds(5));
            assertThat(heldByFirstOrigin()).isEqualTo(originShareOf(dir.spec().capBytesPerS()));

            running.add(cluster.follow(dir.spec().ledgers().get(2)));
            eventually("the lower share is confirmed", () -> heldByFirstOrigin() == originShareOf(1_000_000));
        }
    }

    private long heldByFirstOrigin() throws IOException {
        return control.listing().settings().cap().shares().getFirst().held();
    }

    @Test
    void aSecondOriginWaitsForTheFirstToLowerItsShare() throws Exception {
        ClusterSpec was = dir.spec();
        Server spare = was.ledgers().getFirst();
        Server added =
                new Server(Role.ORIGIN, "", 1, "127.0.0.2", spare.port(), spare.adminPort(), spare.metricsPort(), 0);
        List<Server> origins = List.of(was.origins().getFirst(), added);
        long version = control.apply(
                new ClusterSpec(was.capBytesPerS(), was.regions(), origins, was.ledgers(), was.controls()));

        try (Resources running = new Resources();
                Follower second = cluster.follow(added)) {
            followMostWitnesses(running);
            assertThat(second.sync().listing().version()).isEqualTo(version);
            assertThat(second.sync().originCapBytesPerS()).isZero();
            try (Follower first = cluster.follow(origins.getFirst())) {
                eventually(
                        "the second origin gets its share", () -> second.sync().originCapBytesPerS() > 0);
                assertThat(first.sync().originCapBytesPerS())
                        .isEqualTo(second.sync().originCapBytesPerS())
                        .isEqualTo(originShareOf(was.capBytesPerS()) / 2);
            }
        }
    }
}
