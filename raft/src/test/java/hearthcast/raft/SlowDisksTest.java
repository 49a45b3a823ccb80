package hearthcast.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftGroupIdProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.protocol.RaftGroupId;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;

/** Holding a follower's {@link LogMark} is a sync that lasts so long. Its log still grows, and it still answers beats. */
@Timeout(180)
@Execution(CONCURRENT)
class SlowDisksTest {
    @TempDir
    Path root;

    private Group group;
    private int leader;

    @BeforeEach
    void start() throws Exception {
        group = new Group(root);
        group.startAll();
        group.commit(5);
        group.awaitAgreement(0, 1, 2);
        leader = group.awaitLeader();
    }

    @AfterEach
    void stop() throws Exception {
        group.close();
    }

    @Test
    void followerIsHeardThoughItTakesLongerToStoreAnEntryThanAPeerMayBeSilent() throws Exception {
        int follower = (leader + 1) % 3;
        group.stop(leader, (leader + 2) % 3);
        Standing before = Insides.session(group.replica(follower)).standing(false, 0);
        RaftGroupId id = RaftGroupId.valueOf(new DataDir(root, Group.NAME, follower).groupId());
        AppendEntriesRequestProto request = AppendEntriesRequestProto.newBuilder()
                .setServerRequest(RaftRpcRequestProto.newBuilder()
                        .setRequestorId(OtherReplicas.id(leader).toByteString())
                        .setReplyId(OtherReplicas.id(follower).toByteString())
                        .setRaftGroupId(RaftGroupIdProto.newBuilder().setId(id.toByteString())))
                .setLeaderTerm(before.term() + 10)
                .setPreviousLog(before.last().toProto())
                .addEntries(LogEntryProto.newBuilder()
                        .setTerm(before.term() + 10)
                        .setIndex(before.last().getIndex() + 1)
                        .setStateMachineLogEntry(StateMachineLogEntryProto.getDefaultInstance()))
                .build();
        try (FollowerLink link =
                new FollowerLink(new OtherReplicas(group.config(leader), before.lineage()), follower)) {
            FutureTask<AppendEntriesReplyProto> call = new FutureTask<>(() -> link.store(request));

            synchronized (mark(follower)) {
                Thread.ofPlatform().start(call);
                Thread.sleep(2L * ReplicaConnection.TIMEOUT_MS);
            }

            assertThat(call.get().getMatchIndex()).isEqualTo(before.last().getIndex() + 1);
        }
    }

    @Test
    void leaderThatCommitsNothingSaysSoThoughEveryLogGrows() throws Exception {
        CompletableFuture<byte[]> result;
        synchronized (mark((leader + 1) % 3)) {
            synchronized (mark((leader + 2) % 3)) {
                result = group.replica(leader).submit(IdList.command(1_000, 100));
                Await.until(
                        group::toString,
                        () -> result.isDone()
                                || group.replica(leader).health().detail().contains("committed"));

                // On a starved machine it may have lost its place instead, and then fails the command.
                assertThat(result.isCompletedExceptionally()
                                || !group.replica(leader).health().isServing())
                        .isTrue();
            }
        }

        group.commit(5);
        group.awaitAgreement(0, 1, 2);
    }

    private LogMark mark(int index) throws ReflectiveOperationException {
        return Insides.field(Insides.session(group.replica(index)), "mark", LogMark.class);
    }
}
