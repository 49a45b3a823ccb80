package hearthcast.client.directory;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.client.directory.LeaseWorld.Host;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** {@link LeaseWorld} checks the cap throughout. These add what must be usable. */
class LeasedCapTest {
    private static final double ALL = 0.999;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theCapHoldsUnderAnyFaultsAndAllOfItIsUsableAfterwards(boolean claimSeats) {
        IntStream.range(0, Integer.getInteger("seeds", 300)).parallel().forEach(seed -> {
            LeaseWorld world = new LeaseWorld(seed, 1 + seed % 7);
            world.claimsSeat = _ -> claimSeats;
            world.loss = seed % 3 * 0.05;
            for (int step = 0; step < 60; step++) {
                world.run(world.random.nextDouble() * (world.random.nextBoolean() ? 2 : 20));
                if (world.random.nextInt(5) == 0 && world.canCommit()) {
                    operate(world, world.random);
                } else {
                    harm(world, world.random);
                }
            }
            world.mend();
            world.loss = 0;
            world.stopRetired();
            world.run(80);
            assertThat(world.usableShare()).as("seed %d", seed).isGreaterThan(ALL);
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 4})
    void soItDoesWhileOriginsStandBackAndServersLag(int fewestOrigins) {
        IntStream.range(0, Integer.getInteger("seeds", 300)).parallel().forEach(seed -> {
            LeaseWorld world = new LeaseWorld(seed, fewestOrigins + seed % 4 / 2);
            world.claimsSeat = origin -> seed % 5 != 0 || origin % 2 != 0;
            Random random = world.random;
            world.loss = seed % 3 * 0.05;
            for (int step = 0; step < 60; step++) {
                world.run(random.nextDouble() * (random.nextBoolean() ? 2 : 20));
                Host origin = List.copyOf(world.origins.values()).get(random.nextInt(world.origins.size()));
                int choice = random.nextInt(20);
                if (choice < 6) {
                    origin.lends = !origin.lends;
                } else if (choice < 8) {
                    world.hosts.get(random.nextInt(world.hosts.size())).lagsUntilUs = world.nowUs + 40_000_000;
                } else if (choice < 10 && world.canCommit()) {
                    operate(world, random);
                } else if (choice < 13) {
                    world.mend();
                } else {
                    harm(world, random);
                }
            }
            world.mend();
            world.hosts.forEach(host -> host.lends = true);
            world.loss = 0;
            world.stopRetired();
            world.run(80);
            assertThat(world.usableShare()).as("seed %d", seed).isGreaterThan(ALL);
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 5})
    void addedOriginsLeaveTheCapToTheFirstUntilTheyTakeRequests(int added) {
        LeaseWorld world = running(1);
        for (int index = 1; index <= added; index++) {
            world.add(index);
            world.origin(index).lends = false;
        }
        world.run(20);
        assertThat(world.origin(0).bytesPerS()).isEqualTo(LeaseWorld.CAP);
        world.controls.forEach(Host::crash);
        world.run(40);
        assertThat(world.origin(0).bytesPerS()).isEqualTo(LeaseWorld.CAP);

        world.mend();
        world.hosts.forEach(host -> host.lends = true);
        world.run(15);
        assertThat(world.origins.values()).map(Host::bytesPerS).containsOnly(LeaseWorld.CAP / (1 + added));
    }

    @Test
    void anOriginThatReturnsEmptyDoesNotTakeItsShareBackMeanwhile() {
        LeaseWorld world = running(3);
        world.origin(2).crash();
        world.run(30);

        world.origin(2).lends = false;
        world.mend();

        assertUsableThroughout(world, ALL);
        assertThat(world.origin(2).bytesPerS()).isZero();
    }

    @Test
    void oneOfTwoThatStoodBackGetsItsHalfThoughTheOtherIsCutOffWithIt() {
        LeaseWorld world = running(2);
        world.origin(1).lends = false;
        world.run(20);
        assertThat(world.origin(0).bytesPerS()).isEqualTo(LeaseWorld.CAP);

        world.cutOff(List.of(world.origin(0)));
        world.origin(1).lends = true;
        world.run(20);

        assertThat(world.origins.values()).map(Host::bytesPerS).containsOnly(LeaseWorld.CAP / 2);
    }

    @ParameterizedTest
    @CsvSource({"2, 1500000, 750000", "2, 1000000, 400000", "4, 1200000, 600000", "4, 1600000, 800000"})
    void theHalfThatStoodBackGetAllThatTheLostHalfCannotSend(int origins, long nextCap, long left) {
        LeaseWorld world = running(origins);
        List<Host> all = List.copyOf(world.origins.values());
        List<Host> behind = all.subList(origins / 2, origins);
        behind.forEach(origin -> origin.lends = false);
        world.run(20);

        world.cutOff(all.subList(0, origins / 2));
        behind.forEach(origin -> origin.lends = true);
        world.run(5);
        world.setCap(nextCap);
        world.run(20);

        assertThat(behind.stream().mapToLong(Host::bytesPerS).sum()).isEqualTo(left);
    }

    @Test
    void aShareStaysPutWhileMostOfControlHasYetToApplyItsCut() {
        LeaseWorld world = running(3);
        Host apart = world.origin(0);
        List<Host> lagging = world.controls.subList(1, 3);
        lagging.forEach(replica -> replica.lagsUntilUs = world.nowUs + 40_000_000);
        world.hosts.stream().filter(host -> !lagging.contains(host)).forEach(host -> host.deafTo.add(apart));

        world.run(39);
        assertThat(world.split().shares().getFirst().granted()).isZero();
        assertThat(apart.bytesPerS()).isEqualTo(LeaseWorld.CAP / 3);

        world.run(20);
        assertThat(world.origin(1).bytesPerS()).isEqualTo(LeaseWorld.CAP / 2);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 4, 12, 40, 64})
    void theSharesOfALostSiteMoveWithinThirtySecondsAndComeBack(int origins) {
        LeaseWorld world = running(origins);
        IntStream.range(0, origins / 3)
                .forEach(index -> world.origin(origins - 1 - index).crash());
        world.controls.getFirst().crash();
        world.witnesses.subList(0, 2).forEach(Host::crash);
        world.run(30);
        assertThat(world.usableShare()).isGreaterThan(ALL);

        world.hosts.stream().filter(host -> !host.up).forEach(host -> host.version = 1);
        world.mend();
        world.run(15);
        assertThat(world.origins.values()).map(Host::bytesPerS).containsOnly(LeaseWorld.CAP / origins);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 12})
    void originsNeedNoOtherServer(int origins) {
        LeaseWorld world = running(origins);
        world.cutOff(List.copyOf(world.origins.values()));
        assertUsableThroughout(world, ALL);
    }

    @Test
    void allIsUsableWheneverControlStopsWhileAShareMovesAwayOrBack() {
        for (int controlStops = 0; controlStops < 60; controlStops++) {
            LeaseWorld world = running(3);
            world.origin(0).crash();
            for (int step = 0; step < 90; step++) {
                world.origin(0).up = step >= 46;
                if (step == controlStops) {
                    world.controls.forEach(Host::crash);
                }
                world.run(0.5);
            }
            assertThat(world.usableShare()).as("at step %d", controlStops).isGreaterThan(ALL);
        }
    }

    @Test
    void aPactEndsBeforeAnAddedOriginGetsWhatItUsed() {
        LeaseWorld world = running(3);
        Host apart = world.origin(0);
        world.controls.forEach(control -> control.deafTo.add(apart));
        world.run(40);
        assertThat(world.split().shares().getFirst().held()).isZero();
        assertThat(apart.bytesPerS()).isGreaterThan(LeaseWorld.CAP / 4);

        world.add(3);
        world.cutOff(List.of(apart));
        world.origin(1).crash();
        world.origin(1).up = true;
        world.run(30);
        assertThat(world.origin(3).bytesPerS()).isEqualTo(LeaseWorld.CAP / 3);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theLastOfThreeKeepsItsShareWithEitherControlOrWitnesses(boolean withControl) {
        LeaseWorld world = running(3);
        world.origin(1).crash();
        world.origin(2).crash();
        (withControl ? world.witnesses : world.controls).forEach(Host::crash);
        assertUsableThroughout(world, 0.33);
    }

    @Test
    void theSurvivorOfTwoKeepsItsHalfAllAlone() {
        LeaseWorld world = running(2);
        world.hosts.stream().filter(host -> host.origin != 0).forEach(Host::crash);
        assertUsableThroughout(world, 0.49);
    }

    @Test
    void theShareOfAnOriginThatIsHeardButHearsNothingMoves() {
        LeaseWorld world = running(3);
        world.origin(0).deafTo.addAll(world.hosts);
        world.run(30);
        assertUsableThroughout(world, ALL);
    }

    @Test
    void anOriginRestartsWithNoLease() {
        LeaseWorld world = running(3);
        world.origin(0).crash();
        world.mend();
        world.loss = 1;
        world.run(3);
        assertThat(world.origin(0).bytesPerS()).isZero();
        assertThat(world.origin(1).bytesPerS()).isPositive();
    }

    @Test
    void theShareOfAnOriginThatNeverPledgedStaysPut() {
        LeaseWorld world = new LeaseWorld(1, 3);
        world.origin(0).crash();
        world.run(60);
        assertThat(world.split().shares()).map(CapSplit.Share::granted).containsOnly(LeaseWorld.CAP / 3);
    }

    @Test
    void aRetiredOriginThatCanRenewByItselfKeepsItsShareUntilItHasStopped() {
        LeaseWorld world = running(2);
        world.cutOff(List.of(world.origin(1)));
        world.retire(1);
        world.run(60);
        assertThat(world.origin(0).bytesPerS()).isEqualTo(LeaseWorld.CAP / 2);

        world.stopRetired();
        world.run(15);
        assertThat(world.origin(0).bytesPerS()).isEqualTo(LeaseWorld.CAP);
    }

    @Test
    void witnessesThatWereReplacedWhileCutOffStillCount() {
        LeaseWorld world = running(3);
        List<Host> side = new ArrayList<>(world.witnesses.subList(0, 3));
        side.add(world.origin(0));
        IntStream.range(0, 3).forEach(world::replaceWitness);
        world.cutOff(side);
        assertUsableThroughout(world, ALL);
    }

    @Test
    void anOriginAsksOnlyControlWhileThatAnswers() {
        LeaseWorld world = running(64);
        long before = world.questions;
        world.run(20);
        assertThat(world.questions - before).isLessThanOrEqualTo(64 * 3 * 10);
    }

    private static LeaseWorld running(int origins) {
        LeaseWorld world = new LeaseWorld(origins, origins);
        world.run(15);
        return world;
    }

    private static void assertUsableThroughout(LeaseWorld world, double share) {
        for (int tick = 0; tick < 600; tick++) {
            world.run(0.1);
            assertThat(world.usableShare()).isGreaterThan(share);
        }
    }

    private static void harm(LeaseWorld world, Random random) {
        List<Host> among = random.nextBoolean() ? world.hosts : List.copyOf(world.origins.values());
        Host host = among.get(random.nextInt(among.size()));
        switch (random.nextInt(11)) {
            case 0 -> host.crash();
            case 1, 2 -> {
                host.crash();
                host.up = true;
                host.version = random.nextBoolean() ? host.version : 1 + random.nextInt(host.version);
            }
            case 3 -> host.pausedUntilUs = world.nowUs + random.nextInt(30_000_000);
            case 4 -> world.cutOff(List.of(host));
            case 5 ->
                world.cutOff(
                        world.hosts.stream().filter(_ -> random.nextInt(5) < 2).toList());
            case 6 -> world.hosts.stream().filter(_ -> random.nextBoolean()).forEach(host.deafTo::add);
            case 7 -> world.controls.forEach(control -> control.deafTo.add(host));
            case 8 -> world.controls.forEach(Host::crash);
            default -> world.mend();
        }
    }

    private static void operate(LeaseWorld world, Random random) {
        List<Integer> listed = List.copyOf(world.origins.keySet());
        int index = listed.get(random.nextInt(listed.size()));
        switch (random.nextInt(7)) {
            case 0 -> world.add(world.split().shares().size());
            case 1 -> {
                if (listed.size() > 1) {
                    world.retire(index);
                }
            }
            case 2 -> {
                world.stopRetired();
                IntStream.range(0, index)
                        .filter(free -> !listed.contains(free))
                        .limit(1)
                        .forEach(world::add);
            }
            case 3 -> world.move(index);
            case 4 -> world.replaceWitness(random.nextInt(world.witnesses.size()));
            default -> world.setCap(LeaseWorld.CAP / 4 * (1 + random.nextInt(8)));
        }
    }
}
