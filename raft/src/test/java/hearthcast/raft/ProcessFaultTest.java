package hearthcast.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** Real processes and signals, under load. {@code -Dreplica.seed=N -Dreplica.rounds=N} give other and longer runs. */
@EnabledOnOs(OS.LINUX)
class ProcessFaultTest {
    private static final long SEED = Long.getLong("replica.seed", 1);
    private static final int ROUNDS = Integer.getInteger("replica.rounds", 1);

    /** Ratis closes itself after a pause of over 60 s, unless told otherwise. */
    private static final Duration LONG_PAUSE = Duration.ofSeconds(62);

    @TempDir
    Path root;

    private enum Fault {
        EMPTY_DISK,
        OLD_DISK,
        TORN_LOG,
        ALL_KILLED_AND_ONE_DISK_OLD,
        KILLED_MID_SNAPSHOT,
        FULL_DISK,
        PAUSED_LEADER,
        CUT_OFF_LEADER
    }

    /** One test with two groups, so that the minute's pause of the one passes while the other is put through its paces. */
    @Test
    void noAcknowledgedCommandIsLostOrDoubledThroughAMinutesPauseOrShuffledFaults() throws Exception {
        try (Processes paused = new Processes(root.resolve("paused"));
                Processes shaken = new Processes(root.resolve("shaken"))) {
            paused.start(0, 1, 2);
            paused.awaitAllWell();
            int sleeper = paused.awaitLeader();
            paused.signal(sleeper, "STOP");
            long pausedNs = System.nanoTime();
            paused.awaitAcks(100);
            // With a second one dead, the group can carry on only if the sleeper does.
            int casualty = (sleeper + 1) % 3;
            paused.kill(casualty);

            shake(shaken);

            Thread.sleep(LONG_PAUSE.minusNanos(System.nanoTime() - pausedNs));
            paused.signal(sleeper, "CONT");
            paused.awaitAcks(100);
            assertThat(paused.toString()).doesNotContain("cannot use");
            paused.checkNothingLostOrDoubled();
        }
    }

    private void shake(Processes group) throws Exception {
        Random random = new Random(SEED);
        group.start(0, 1, 2);
        group.awaitAllWell();
        for (int round = 0; round < ROUNDS; round++) {
            List<Fault> faults = new ArrayList<>(List.of(Fault.values()));
            Collections.shuffle(faults, random);
            for (Fault fault : faults) {
                int leader = group.awaitLeader();
                int victim = random.nextBoolean() ? leader : (leader + 1 + random.nextInt(2)) % 3;
                group.note("seed %d: %s, victim %d, leader %d".formatted(SEED, fault, victim, leader));
                inflict(fault, group, leader, victim, random);
                group.awaitAllWell();
            }
        }
        group.checkNothingLostOrDoubled();
    }

    private void inflict(Fault fault, Processes group, int leader, int victim, Random random) throws Exception {
        Path dir = group.group.dir(victim);
        Path copy = root.resolve("copy");
        switch (fault) {
            case EMPTY_DISK -> {
                // With a laggard, so that the victim's acknowledgements were the deciding ones.
                group.group.wires.cutOff(victim == leader ? (leader + 1) % 3 : 3 - leader - victim);
                group.awaitAcks(1 + random.nextInt(200));
                group.kill(leader, victim);
                Disks.wipe(dir);
                group.group.wires.heal();
                group.start(victim);
                if (victim != leader) {
                    group.awaitHealth(victim, "does not answer");
                    group.start(leader);
                }
            }
            case OLD_DISK, ALL_KILLED_AND_ONE_DISK_OLD -> {
                int[] killed = fault == Fault.OLD_DISK ? new int[] {victim} : new int[] {0, 1, 2};
                Disks.copy(dir, copy);
                group.awaitAcks(1 + random.nextInt(400));
                group.kill(killed);
                Disks.copy(copy, dir);
                group.start(killed);
            }
            case TORN_LOG -> {
                group.kill(victim);
                // A replica that has just fetched a snapshot has nothing else to tear.
                List<Path> log = Disks.segments(dir);
                Disks.scribble(log.isEmpty() ? dir.resolve("snapshot") : log.getLast(), random.nextDouble());
                group.start(victim);
            }
            case KILLED_MID_SNAPSHOT -> {
                Path stall = Files.createFile(dir.resolveSibling("stall-" + victim));
                group.awaitStalledSnapshot(victim);
                group.kill(victim);
                assertThat(dir.resolve("snapshot.tmp")).isNotEmptyFile();
                Files.delete(stall);
                group.start(victim);
            }
            case FULL_DISK -> {
                group.limitFileSize(victim, "4096");
                group.awaitHealth(victim, "free some space");
                group.awaitAcks(50);
                group.limitFileSize(victim, "unlimited");
            }
            case PAUSED_LEADER -> {
                group.signal(leader, "STOP");
                group.awaitAcks(100);
                group.signal(leader, "CONT");
            }
            case CUT_OFF_LEADER -> {
                group.group.wires.cutOff(leader);
                group.awaitHealth(leader, "false FOLLOWER");
                group.awaitAcks(100);
                group.group.wires.heal();
            }
        }
    }
}
