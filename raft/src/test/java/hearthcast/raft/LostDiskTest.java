package hearthcast.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import hearthcast.common.process.Health.State;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import org.apache.ratis.proto.RaftProtos.RaftGroupIdProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.protocol.RaftGroupId;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@link StockRatisTest} shows what the first of these stories costs without the guards. */
@Timeout(180)
class LostDiskTest {
    /** Time for a few elections, were one possible. */
    private static final int ELECTIONS_MS = 2_000;

    @TempDir
    Path root;

    private Group group;
    private int leader;
    private int first;
    private int second;

    @BeforeEach
    void start() throws Exception {
        group = new Group(root);
        leader = group.startAll();
        first = (leader + 1) % 3;
        second = (leader + 2) % 3;
        group.commit(20);
        group.awaitAgreement(0, 1, 2);
    }

    @AfterEach
    void stop() throws Exception {
        group.close();
    }

    @ParameterizedTest
    @Execution(CONCURRENT)
    @ValueSource(strings = {"empty", "old"})
    void laggardAndForgetfulFollowerWaitForTheDeadLeader(String disk) throws Exception {
        commitWithoutFirstThenLoseSecond(disk);
        group.start(second);
        group.wires.heal();

        Thread.sleep(ELECTIONS_MS);
        assertThat(group.hasLeader()).isFalse();
        assertThat(group.replica(second).health().state()).isEqualTo(State.WAITING);
        group.awaitDetail(second, Group.RECOVER);
        assertRefusesVote(second, first, "not taking part");

        group.start(leader);
        group.awaitAgreement(0, 1, 2);
    }

    @Test
    @Execution(CONCURRENT)
    void followerThatHeardOfTheLeadersLogButNeverGotItWithholdsItsVote() throws Exception {
        commitWithoutFirstThenLoseSecond("old");
        // The old leader answers questions, but cannot take part: it has not heard from the laggard.
        group.start(leader, second);
        Await.until(
                group::toString, () -> group.replica(second).health().detail().contains("replica " + first));
        group.stop(leader);
        group.wires.heal();

        Await.until(group::toString, () -> group.replica(second).health().state() == State.CATCHING_UP);
        Thread.sleep(ELECTIONS_MS);
        assertThat(group.hasLeader()).isFalse();
        assertRefusesVote(second, first, "the candidate's log ends before");

        group.start(leader);
        group.awaitAgreement(0, 1, 2);
    }

    @Test
    @Execution(CONCURRENT)
    void emptyThenTornFollowerCatchesUpWithAnIdleLeaderAndCarriesItsShareAgain() throws Exception {
        group.stop(first);
        Disks.wipe(group.dir(first));
        group.start(first);
        group.awaitAgreement(0, 1, 2);

        group.stop(first);
        Disks.scribble(Disks.segments(group.dir(first)).getLast(), 0.7);
        group.start(first);
        group.awaitAgreement(0, 1, 2);

        group.stop(second);
        group.commit(5);
        group.awaitAgreement(leader, first);
    }

    @Test
    @Execution(CONCURRENT)
    void followerBehindThePurgedLogFetchesASnapshotEvenWithTheThirdReplicaDown() throws Exception {
        group.wires.cutOff(first);
        for (int round = 0; round < 2; round++) {
            group.commit(6, Replica.MAX_COMMAND_BYTES);
            group.replica(leader).snapshot().get();
        }
        Await.until(
                group::toString,
                () -> !Disks.segments(group.dir(leader))
                        .getFirst()
                        .getFileName()
                        .toString()
                        .startsWith("log_1-"));
        group.stop(second);
        group.wires.heal();

        group.commit(5);

        group.awaitAgreement(leader, first);
        assertThat(group.replica(first).health().snapshotIndex()).isGreaterThan(20);
    }

    @Test
    @Execution(CONCURRENT)
    void twoLostDisksWaitForTheOperator() throws Exception {
        group.stop(0, 1, 2);
        Disks.wipe(group.dir(first));
        Disks.scribble(group.dir(second).resolve("snapshot"), 0.5);
        group.start(0, 1, 2);
        group.awaitDetail(first, "have both lost data");
        group.awaitDetail(second, "have both lost data");
        assertThat(group.hasLeader()).isFalse();

        Replica.recover(group.dir(first));

        group.awaitAgreement(0, 1, 2);
        assertThat(group.replica(group.awaitLeader()).health().recoveries()).isOne();
    }

    @Test
    @Execution(CONCURRENT)
    void twoLogsWhoseLastAcknowledgedEntryIsZeroedWaitForTheOperator() throws Exception {
        group.stop(second);
        group.commit(1, 2_000);
        group.stop(leader, first);
        for (int index : new int[] {leader, first}) {
            Disks.zeroLastSector(Disks.segments(group.dir(index)).getLast());
        }
        group.start(0, 1, 2);

        group.awaitDetail(first, "have both lost data");
        group.awaitDetail(leader, "have both lost data");
        assertThat(group.hasLeader()).isFalse();
    }

    @Test
    @Execution(CONCURRENT)
    void twoOldDisksTakeWhatTheThirdKept() throws Exception {
        for (int index : new int[] {leader, first}) {
            Disks.copy(group.dir(index), root.resolve("copy-" + index));
        }
        group.commit(20);
        group.awaitAgreement(0, 1, 2);
        group.stop(0, 1, 2);
        for (int index : new int[] {leader, first}) {
            Disks.copy(root.resolve("copy-" + index), group.dir(index));
        }

        group.start(leader, first);
        group.awaitDetail(first, "replica " + second + " does not answer");
        group.start(second);

        group.awaitAgreement(0, 1, 2);
    }

    @Test
    @Execution(CONCURRENT)
    void logThatIsGoneBesideItsSnapshotIsALoss() throws Exception {
        group.stop(0, 1, 2);
        Disks.wipe(group.dir(first).resolve("log"));
        Disks.wipe(group.dir(second).resolve("log"));
        group.start(0, 1, 2);

        group.awaitDetail(first, "have both lost data");
    }

    @Test
    @Execution(CONCURRENT)
    void operatorsWordLetsTwoGoOnWithoutTheThirdButOnlyOnce() throws Exception {
        group.stop(leader, first);
        group.start(first);
        group.awaitDetail(first, Group.RECOVER);

        Replica.recover(group.dir(first));
        group.commit(5);
        group.awaitAgreement(first, second);

        group.stop(first);
        group.start(first);
        group.awaitDetail(first, Group.RECOVER);
        assertThat(group.replica(first).health().state()).isEqualTo(State.WAITING);
    }

    @Test
    @Execution(CONCURRENT)
    void oneWordReleasesBothSurvivorsOfAPowerCutButNotTheirNextStart() throws Exception {
        group.stop(0, 1, 2);
        group.start(first, second);
        group.awaitDetail(first, "replica " + leader + " does not answer");
        group.awaitDetail(second, "replica " + leader + " does not answer");

        Replica.recover(group.dir(first));
        group.commit(5);
        group.awaitAgreement(first, second);
        assertThat(group.replica(second).health().recoveries()).isOne();

        group.stop(second);
        group.start(second);
        group.awaitDetail(second, Group.RECOVER);
        assertRefusesVote(second, first, "not taking part");
    }

    @ParameterizedTest
    @Execution(CONCURRENT)
    @ValueSource(booleans = {false, true})
    void replicaWhoseDiskWorksAgainRejoinsWithTheThirdDown(boolean leads) throws Exception {
        int faulty = leads ? leader : first;
        group.stop(second);
        Path mark = group.dir(faulty).resolve("acknowledged");
        Path aside = Files.move(mark, root.resolve("aside"));
        Files.createDirectory(mark);
        Await.until(group::toString, () -> {
            var _ = group.replica(leader).submit(IdList.command(1_000, 100));
            var _ = group.replica(first).submit(IdList.command(1_000, 100));
            return group.replica(faulty).health().detail().contains("carries on by itself");
        });

        Files.move(aside, mark, StandardCopyOption.REPLACE_EXISTING);

        group.commit(5);
        group.awaitAgreement(leader, first);
        assertThat(group.replica(faulty).health().recoveries()).isZero();
    }

    @Test
    @Execution(CONCURRENT)
    void candidateThatCouldNotStoreItsVoteNamesTheDiskAndCarriesOn() throws Exception {
        List<Path> obstacles = new ArrayList<>();
        for (int index : new int[] {first, second}) {
            Path segments = new DataDir(group.dir(index), Group.NAME, index).segments();
            obstacles.add(Files.createDirectories(segments.resolve("raft-meta.tmp/obstacle"))
                    .getParent());
        }
        group.stop(leader);

        Await.until(group::toString, () -> group.toString().contains("carries on by itself"));
        for (Path obstacle : obstacles) {
            Disks.wipe(obstacle);
        }

        group.commit(5);
        group.awaitAgreement(first, second);
    }

    @Test
    @Execution(CONCURRENT)
    void threeEmptyDisksNeverFoundANewGroup() throws Exception {
        group.stop(0, 1, 2);
        for (int index = 0; index < 3; index++) {
            Disks.wipe(group.dir(index));
        }
        group.start(0, 1, 2);
        group.awaitDetail(0, "no replica has any data");

        assertThatThrownBy(() -> Replica.recover(group.dir(0))).hasMessageContaining("must have data");

        for (int index = 0; index < 3; index++) {
            assertThat(group.replica(index).health().state()).isEqualTo(State.WAITING);
        }
    }

    @Test
    @Execution(CONCURRENT)
    void replicaFoundedAgainFromABackupIsNotFedTheOthersLog() throws Exception {
        group.stop(first);
        Disks.wipe(group.dir(first));
        Replica.create(group.dir(first), Group.CLUSTER, Group.NAME, first, group.machine(first));
        byte[] backup = Files.readAllBytes(group.dir(first).resolve("snapshot"));
        group.start(first);

        group.awaitDetail(first, "founded from different data");
        group.commit(5);
        Thread.sleep(ELECTIONS_MS);
        assertRefusesVote(first, second, "founded from other data");

        assertThat(group.machine(first).ids()).isEmpty();
        assertThat(Disks.segments(group.dir(first))).isEmpty();
        assertThat(group.dir(first).resolve("snapshot")).hasBinaryContent(backup);
        assertThat(group.replica(first).health().isServing()).isFalse();
    }

    /** A wait proves nothing on a slow machine, so this asks for the vote as the candidate's next election would. */
    private void assertRefusesVote(int voter, int candidate, String reason) throws Exception {
        Await.until(() -> "a refusal that says: " + reason, () -> {
            try {
                throw new AssertionError("the request reached Raft: " + askVote(voter, candidate));
            } catch (IOException e) {
                return String.valueOf(e.getMessage()).contains(reason);
            }
        });
    }

    private RequestVoteReplyProto askVote(int voter, int candidate) throws IOException {
        ReplicaConfig config = group.config(candidate);
        Standing standing = new OtherReplicas(config, 0).askStanding(candidate);
        RequestVoteRequestProto request = RequestVoteRequestProto.newBuilder()
                .setServerRequest(RaftRpcRequestProto.newBuilder()
                        .setRequestorId(OtherReplicas.id(candidate).toByteString())
                        .setReplyId(OtherReplicas.id(voter).toByteString())
                        .setRaftGroupId(RaftGroupIdProto.newBuilder()
                                .setId(RaftGroupId.valueOf(new DataDir(config.dir(), Group.NAME, candidate).groupId())
                                        .toByteString())))
                .setCandidateTerm(standing.term() + 1)
                .setCandidateLastEntry(standing.last().toProto())
                .setPreVote(true)
                .build();
        return new OtherReplicas(config, standing.lineage()).askVote(request);
    }

    /** Leaves the newest commands on the leader's disk alone, the leader and second down, and first cut off. */
    private void commitWithoutFirstThenLoseSecond(String disk) throws Exception {
        Disks.copy(group.dir(second), root.resolve("copy"));
        group.wires.cutOff(first);
        // The call in flight to it arrives when the wires heal, so make sure that it is not the last.
        group.commit(1);
        group.commit(20);
        group.stop(second, leader);
        Disks.wipe(group.dir(second));
        if (disk.equals("old")) {
            Disks.copy(root.resolve("copy"), group.dir(second));
        }
    }
}
