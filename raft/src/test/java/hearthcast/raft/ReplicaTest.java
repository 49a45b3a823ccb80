package hearthcast.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import hearthcast.BadInput;
import hearthcast.common.process.Health;
import hearthcast.common.process.Health.State;
import hearthcast.raft.ReplicaUnavailable.Reason;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;

@Timeout(180)
class ReplicaTest {
    @TempDir
    Path root;

    private Group group;

    @BeforeEach
    void found() throws Exception {
        group = new Group(root);
    }

    @AfterEach
    void stop() throws Exception {
        group.close();
    }

    @Test
    @Execution(CONCURRENT)
    void commandsReachAllThreeAndOutlastTheLeaderAndARestart() throws Exception {
        int leader = group.startAll();
        group.commit(200);
        group.commit(3, Replica.MAX_COMMAND_BYTES);
        assertThat(group.replica(leader).read(group.machine(leader)::ids).get()).isEqualTo(group.acknowledged);
        assertThat(refusal(group.replica((leader + 1) % 3).submit(IdList.command(1, 8)))
                        .leader())
                .isEqualTo(leader);

        group.stop(leader);
        group.commit(10);
        group.stop(0, 1, 2);
        group.startAll();

        group.awaitAgreement(0, 1, 2);
    }

    @Test
    @Execution(CONCURRENT)
    void commandsAreAnsweredWhileASnapshotIsBeingWritten() throws Exception {
        int leader = group.startAll();
        group.commit(10);
        Semaphore gate = new Semaphore(0);
        group.machine(leader).midSnapshot = gate::acquireUninterruptibly;
        CompletableFuture<Void> snapshot = group.replica(leader).snapshot();

        group.commit(10);
        assertThat(snapshot).isNotDone();
        gate.release();
        snapshot.get();

        Health health = group.replica(leader).health();
        assertThat(health.snapshotIndex()).isBetween(10L, health.appliedIndex() - 10);
    }

    @Test
    @Execution(CONCURRENT)
    void cutOffLeaderBoundsItsQueueAnswersNothingAndStepsDownEvenUnderLoad() throws Exception {
        int old = group.startAll();
        group.commit(5);
        group.wires.cutOff(old);
        Replica lonely = group.replica(old);
        CompletableFuture<List<Long>> read = lonely.read(group.machine(old)::ids);
        List<CompletableFuture<byte[]>> writes = new ArrayList<>();
        byte[] large = IdList.command(1_000_000, Replica.MAX_COMMAND_BYTES - 4_096);
        for (int i = 0; i < 17; i++) {
            writes.add(lonely.submit(large));
        }
        assertThat(refusal(writes.getLast()).reason()).isEqualTo(Reason.OVERLOADED);
        Await.until(group::toString, () -> {
            writes.add(lonely.submit(IdList.command(1_000_000, 8)));
            return !lonely.isLeader();
        });

        assertThat(refusal(read).reason()).isEqualTo(Reason.NOT_LEADER);
        writes.forEach(ReplicaTest::refusal);
        group.commit(5);
        group.wires.heal();
        group.awaitAgreement(0, 1, 2);
        assertThat(group.machine(old).ids()).isEqualTo(group.acknowledged);
    }

    @Test
    @Execution(CONCURRENT)
    void batchThatTakesLongerThanAnElectionTimeoutCostsNoElection() throws Exception {
        Replica leader = group.replica(group.startAll());
        long term = leader.health().term();
        group.wires.slowTo(200_000);

        leader.submit(IdList.command(1, 300_000)).get();

        assertThat(leader.health().term()).isEqualTo(term);
    }

    @Test
    @Execution(CONCURRENT)
    void exceptionInApplyStopsTheReplicaForGood() throws Exception {
        Replica leader = group.replica(group.startAll());

        refusal(leader.submit(IdList.command(-1, 8)));

        assertThatThrownBy(leader.failure()::get).hasRootCauseMessage("negative id");
        assertThat(leader.health().state()).isEqualTo(State.FAILED);
    }

    @Test
    @Execution(CONCURRENT)
    void replicaFromAnotherAuthorityIsNotHeard() throws Exception {
        group.start(0, 1);
        group.tls = Group.tlsOf("other");
        group.start(2);

        group.awaitDetail(0, "replica 2 does not answer");
        Await.until(group::toString, () -> group.replica(2).health().detail().contains("certif"));

        assertThat(group.replica(0).health().state()).isEqualTo(State.WAITING);
        assertThat(group.replica(2).health().state()).isEqualTo(State.WAITING);
    }

    @Test
    @Execution(CONCURRENT)
    void onePeerListedTwiceDoesNotCountAsTwo() throws Exception {
        ReplicaConfig right = group.config(0);
        InetSocketAddress one = right.members().get(1);
        group.start(1);
        group.start(new ReplicaConfig(
                Group.CLUSTER,
                Group.NAME,
                0,
                right.dir(),
                right.listen(),
                List.of(one, one, one),
                right.tls(),
                1,
                Group.RECOVER));

        group.awaitDetail(0, "that address is replica 1");

        assertThat(group.replica(0).health().state()).isEqualTo(State.WAITING);
    }

    @Test
    @Execution(CONCURRENT)
    void directoryOfAnotherReplicaIsNeitherUsedNorFoundedAgain() throws Exception {
        Disks.copy(group.dir(1), group.dir(0));

        assertThatThrownBy(() -> group.start(0)).isInstanceOf(BadInput.class).hasMessageContaining("replica 1 of ids");
        assertThatThrownBy(() -> Replica.create(group.dir(1), Group.CLUSTER, Group.NAME, 1, new IdList()))
                .isInstanceOf(BadInput.class)
                .hasMessageContaining("not empty");
        assertThatThrownBy(() -> Replica.recover(group.dir(1))).hasMessageContaining("no replica is waiting");
    }

    private static ReplicaUnavailable refusal(CompletableFuture<?> future) {
        Throwable cause = future.handle((_, e) -> e).join();
        assertThat(cause).isInstanceOf(ReplicaUnavailable.class);
        return (ReplicaUnavailable) cause;
    }
}
