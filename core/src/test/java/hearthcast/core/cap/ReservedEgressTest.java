package hearthcast.core.cap;

import static hearthcast.core.cap.EgressWorld.CAP;
import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.core.cap.EgressWorld.Host;
import hearthcast.core.cap.EgressWorld.Origin;
import hearthcast.core.cap.EgressWorld.Sender;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** {@link EgressWorld} checks the cap throughout. These add what must be usable. {@code -Dseeds=N} runs more. */
class ReservedEgressTest {
    @Test
    void noSecondPassesTheCapUnderAnyFaultsAndAllOfItIsUsableAfterwards() {
        IntStream.range(0, Integer.getInteger("seeds", 120)).parallel().forEach(seed -> {
            EgressWorld world = new EgressWorld(seed, 1 + seed % 3, 1 + seed / 3 % 4, seed % 5 == 0 ? 0.6 : 0.15);
            for (int step = 0; step < 120; step++) {
                world.run(world.random.nextDouble() * (world.random.nextInt(8) == 0 ? 12 : 1.5));
                disturb(world, world.random);
            }
            world.mend();
            world.senders.forEach(sender -> load(sender, world.floor() / 4, 200));
            world.run(40);
            assertThat(world.rateOf(world.senders, 4))
                    .as("seed %d", seed)
                    .isGreaterThan(world.senders.size() * (world.floor() / 4 - 100));
            assertThat(world.rateOf(world.hosts, 4))
                    .as("seed %d", seed)
                    .isGreaterThan(world.cap * 99 / 100 - world.senders.size() * world.floor() / 4);
        });
    }

    @Test
    void aSenderGetsTwentyTimesMoreWithinHalfASecond() {
        EgressWorld world = settled(2);
        load(world.senders.getFirst(), CAP / 5, 500);
        world.run(0.5);
        assertThat(world.rateOf(world.senders.subList(0, 1), 1)).isGreaterThanOrEqualTo(CAP / 5 - 500);
    }

    @Test
    void andHasItsFloorAtOnceWhileNoOriginIsBusy() {
        EgressWorld world = settled(2);
        world.origins.forEach(origin -> origin.seemsBusy = false);
        world.run(6);
        assertThat(world.senders.getFirst().quota.bytesPerS()).isEqualTo(world.floor());
    }

    @Test
    void whileEveryOriginIsDeadASenderStillGrowsToItsFloor() {
        EgressWorld world = settled(2);
        world.origins.forEach(origin -> origin.isUp = false);
        assertThat(world.rateOf(world.senders, 5)).isGreaterThan(2 * CAP / 100 - 500);
        load(world.senders.getFirst(), CAP, 200);
        assertThat(world.rateOf(world.senders.subList(0, 1), 10)).isGreaterThan(world.floor() * 9 / 10);
    }

    @Test
    void aDeadSenderCostsOnlyItsFloorEvenAfterAnOriginsRestart() {
        EgressWorld world = settled(1);
        world.senders.getFirst().isUp = false;
        world.origins.getFirst().restart();
        world.run(4);
        assertThat(world.rateOf(world.hosts, 2)).isGreaterThan(CAP * 98 / 100 - world.floor());
    }

    @Test
    void anOriginThatRestartsHasItsShareOnceAllSendersHaveSaidWhatTheyHold() {
        EgressWorld world = settled(1);
        world.origins.getFirst().restart();
        world.run(0.7);
        assertThat(world.rateOf(world.origins, 1)).isGreaterThan(CAP * 8 / 10);
    }

    @Test
    void aFloodAtOneSenderLeavesAQuarterToContentAndRoomToTheOther() {
        EgressWorld world = settled(1);
        load(world.senders.getFirst(), 10 * CAP, 1_000);
        world.run(5);
        load(world.senders.getLast(), CAP / 4, 500);
        world.run(4);
        assertThat(world.rateOf(world.senders.subList(1, 2), 2)).isGreaterThan(CAP / 4 - 1_000);
        assertThat(world.rateOf(world.origins, 2)).isGreaterThan(CAP / 4 - 1_000);
    }

    /** Two senders, each of which sends a hundredth of the cap, and has a floor of a twentieth. */
    private static EgressWorld settled(int origins) {
        EgressWorld world = new EgressWorld(1, origins, 2, 0.1);
        world.senders.forEach(sender -> load(sender, CAP / 100, 200));
        world.run(20);
        assertThat(world.rateOf(world.origins, 2)).isGreaterThan(CAP * 96 / 100);
        return world;
    }

    private static void load(Sender sender, long bytesPerS, int datagramBytes) {
        sender.demandBytesPerS = bytesPerS;
        sender.datagramBytes = datagramBytes;
    }

    private static void disturb(EgressWorld world, Random random) {
        Host host = world.hosts.get(random.nextInt(world.hosts.size()));
        Origin origin = world.origins.get(random.nextInt(world.origins.size()));
        Sender sender = world.senders.get(random.nextInt(world.senders.size()));
        switch (random.nextInt(21)) {
            // Asks or receipts, and enrolments.
            case 0, 1, 2 -> load(sender, random.nextLong(world.cap), random.nextInt(500, 1_280));
            case 3 -> load(sender, random.nextLong(world.cap), 2_800);
            case 4, 5, 6 -> load(sender, random.nextLong(world.cap / 100), 200);
            case 7 -> world.cuts.add(random.nextBoolean() ? List.of(origin, sender) : List.of(sender, origin));
            case 8 -> {
                host.hearsControl = false;
                world.hosts.forEach(other -> world.cuts.addAll(List.of(List.of(host, other), List.of(other, host))));
            }
            case 9 -> host.hearsControl = false;
            case 10 ->
                host.pausedUntilUs = world.nowUs + random.nextLong(random.nextBoolean() ? 3_000_000 : 15_000_000);
            case 11 -> host.isUp = false;
            case 12, 13 -> host.restart();
            case 14 -> {
                origin.restart();
                sender.restart();
            }
            case 15 -> world.cap = CAP >> random.nextInt(4);
            case 16 -> {
                world.loss = random.nextDouble(0.5);
                world.mostDelayUs = random.nextBoolean() ? 500_000 : 5_000_000;
            }
            case 17 -> origin.seemsBusy = !origin.seemsBusy;
            default -> world.mend();
        }
    }
}
