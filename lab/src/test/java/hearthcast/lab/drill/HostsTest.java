package hearthcast.lab.drill;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hearthcast.BadInput;
import hearthcast.client.cluster.ClusterSpec;
import hearthcast.client.cluster.Server;
import hearthcast.common.process.FreePorts;
import hearthcast.lab.drill.Rendezvous.Stage;
import hearthcast.lab.rig.Housing;
import hearthcast.lab.rig.Plan;
import hearthcast.lab.rig.Rig;
import hearthcast.lab.scenario.Scenario;
import hearthcast.lab.world.World;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class HostsTest {
    private static final Path FILE = Path.of("scenarios/drill/three-storms-small.toml");
    private static final Scenario SCENARIO = Scenario.read(FILE);
    private static final World WORLD = new World(SCENARIO, 1, 1);

    @Test
    void hostsOfDifferentSizesAgreeOnTheClusterAndKeepReplicasApart() {
        Plan small = plan(10, 4, null, new HostCapacity(1, 16L << 30));
        Plan large = plan(10, 9, null, new HostCapacity(32, 128L << 30));
        ClusterSpec spec = DrillCluster.cluster(WORLD, small);

        assertThat(large.shrink()).isEqualTo(small.shrink());
        assertThat(DrillCluster.cluster(WORLD, large)).isEqualTo(spec);
        assertThat(spec.ledgers()).extracting(Server::host).doesNotHaveDuplicates();
        assertThat(spec.controls()).extracting(Server::host).doesNotHaveDuplicates();
        assertThat(spec.servers()).allMatch(server -> server.metricsPort() < large.lanePort(0));
        assertThat(large.lanePort(large.fleets() * large.lanes())).isLessThan(16_384);
    }

    @Test
    void everyHomeLivesOnExactlyOneHostAndNoneWithTheServers() {
        List<int[]> homes = IntStream.range(0, 10)
                .mapToObj(host -> Housing.homesOn(WORLD, host, 10, 3))
                .toList();

        assertThat(homes.subList(0, 3)).allMatch(on -> on.length == 0);
        assertThat(homes.subList(3, 10)).allMatch(on -> on.length > WORLD.homes() / 8);
        assertThat(homes.stream().flatMapToInt(Arrays::stream).sorted().toArray())
                .isEqualTo(IntStream.range(0, WORLD.homes()).toArray());
    }

    @Test
    void equalRegionsGetHostsOfTheirOwn() {
        int regions = SCENARIO.regions().size();
        for (int host = 1; host <= 2 * regions; host++) {
            assertThat(Arrays.stream(Housing.homesOn(WORLD, host, 1 + 2 * regions, 1))
                            .map(WORLD::region)
                            .distinct())
                    .containsExactly((host - 1) / 2);
        }
    }

    @Test
    void aSmallerMachineShrinksFurther() {
        assertThat(plan(1, 0, null, new HostCapacity(2, 8L << 30)).shrink())
                .isGreaterThan(
                        plan(1, 0, null, new HostCapacity(32, 128L << 30)).shrink());
    }

    @Test
    void hostsShareTheFirstOnesClockAndWaitForEachOther() throws InterruptedException {
        int port = FreePorts.take(1).getFirst();
        long zeroNs = System.nanoTime();
        try (Rendezvous first = new Rendezvous(plan(2, 0, port, HostCapacity.NOMINAL), 1, zeroNs);
                Rendezvous second =
                        new Rendezvous(plan(2, 1, port, HostCapacity.NOMINAL), 1, zeroNs + 5_000_000_000L)) {
            second.settle(Duration.ofSeconds(30));
            assertThat(Math.abs(second.zeroNs() - zeroNs)).isLessThanOrEqualTo(second.errorUs() * 1_000 + 1);

            first.reach(Stage.DRAINED);
            assertThat(first.allReached(Stage.READY)).isFalse();
            assertThat(first.shortOf(Stage.READY)).containsExactly("127.0.0.2");
            long readyNs = System.nanoTime();
            second.reach(Stage.EXPORTED);
            while (!second.allReached(Stage.DRAINED)) {
                Thread.sleep(20);
            }
            assertThat(second.allReached(Stage.LEDGER_KILLED)).isFalse();

            // The second was ready only after the time that was planned, and its boxes still get their lead.
            assertThat(second.zeroNs()).isGreaterThan(readyNs + Rig.LEAD_US * 1_000);
            assertThat(Math.abs(second.zeroNs() - first.zeroNs())).isLessThanOrEqualTo(second.errorUs() * 1_000 + 1);
        }
    }

    @Test
    void aHostRejoinsOnlyADrillThatHasBegunHoweverLateItStarts() throws InterruptedException {
        int port = FreePorts.take(1).getFirst();
        long longAgoNs = System.nanoTime() - Duration.ofHours(1).toNanos();
        try (Rendezvous first = new Rendezvous(plan(3, 0, port, HostCapacity.NOMINAL), 1, longAgoNs);
                Rendezvous second = new Rendezvous(plan(3, 1, port, HostCapacity.NOMINAL), 1, longAgoNs)) {
            first.reach(Stage.READY);
            second.reach(Stage.READY);
            assertThat(second.settle(Duration.ofSeconds(30))).isFalse();
            try (Rendezvous ready = new Rendezvous(plan(3, 2, port, HostCapacity.NOMINAL), 1, longAgoNs)) {
                ready.reach(Stage.READY);
                assertThat(ready.settle(Duration.ofSeconds(30))).isTrue();
            }
        }
    }

    @Test
    void aHostThatWasGivenAnotherDrillIsNotAnswered() {
        int port = FreePorts.take(1).getFirst();
        try (Rendezvous _ = new Rendezvous(plan(2, 0, port, HostCapacity.NOMINAL), 1, 0);
                Rendezvous second = new Rendezvous(plan(2, 1, port, HostCapacity.NOMINAL), 2, 0)) {
            assertThatThrownBy(() -> second.settle(Duration.ofSeconds(4)))
                    .isInstanceOf(BadInput.class)
                    .hasMessageContaining("same scenario and options");
        }
    }

    private static Plan plan(int hosts, int index, Integer basePort, HostCapacity machine) {
        List<String> addresses = IntStream.rangeClosed(1, hosts)
                .mapToObj(host -> "127.0.0." + host)
                .toList();
        return new Sizing(SCENARIO)
                .plan(
                        new DrillRequest(FILE, Path.of("unused"), null, addresses, index, 0, null, basePort, null),
                        machine);
    }
}
