package hearthcast.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import org.apache.ratis.proto.RaftProtos.RaftGroupIdProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.util.AwaitToRun;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two races in Ratis 3.3.0, each held at its worst moment; see journal/ratis-races.md. */
@Timeout(180)
@Execution(CONCURRENT)
class RatisRacesTest {
    @TempDir
    Path root;

    private Group group;
    private int leader;
    private int follower;

    @BeforeEach
    void start() throws Exception {
        group = new Group(root);
        group.startAll();
        group.commit(5);
        group.awaitAgreement(0, 1, 2);
        leader = group.awaitLeader();
        follower = (leader + 1) % 3;
    }

    @AfterEach
    void stop() throws Exception {
        group.close();
    }

    /** An election and a vote may write that file at once. */
    @ParameterizedTest
    @ValueSource(strings = {"term=1\nvotedFor=\n", "term=%1$d\nvotedFor=\n", "term=%1$d\nvotedFor=%2$d\n", "te"})
    void whateverVoteWasStoredNoSecondIsGivenInItsTerm(String stored) throws Exception {
        int rival = (leader + 2) % 3;
        long term = group.replica(follower).health().term();
        group.stop(follower);
        Files.writeString(
                new DataDir(group.dir(follower), Group.NAME, follower)
                        .segments()
                        .resolve("raft-meta"),
                stored.formatted(term, rival));
        group.start(follower);
        group.awaitAgreement(0, 1, 2);
        group.stop(leader, rival);
        Await.until(group::toString, () -> !session().hasLeader());

        assertThat(session()
                        .onVote(vote(rival, follower, term))
                        .getServerReply()
                        .getSuccess())
                .isFalse();
    }

    /** The call that ended an election waits for that one's thread, which may still raise the term. A trial vote ends none. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void noVoteIsAskedForWhileAPeersCallMayBeWaitingForAnEarlierElection(boolean isTrial) throws Exception {
        RatisSession session = session();
        RequestVoteRequestProto own = vote(follower, leader, 1_001);
        RequestVoteRequestProto rivals =
                vote(leader, follower, 1_000).toBuilder().setPreVote(isTrial).build();
        group.stop(leader, (leader + 2) % 3);
        Await.until(group::toString, () -> !session.hasLeader());
        FutureTask<?> call = new FutureTask<>(() -> session.onVote(rivals));

        synchronized (Insides.field(session, "division", Object.class)) {
            Thread caller = Thread.ofPlatform().start(call);
            Await.until(
                    () -> "the call to reach Ratis's lock",
                    () -> caller.getState() == Thread.State.BLOCKED
                            && Arrays.toString(caller.getStackTrace()).contains("RaftServerImpl.requestVote"));
            if (isTrial) {
                session.beforeStanding(own);
            } else {
                assertThatThrownBy(() -> session.beforeStanding(own)).hasMessageContaining("earlier election");
            }
        }

        call.get();
        session.beforeStanding(own);
    }

    @Test
    void logClosesWhileItsCacheWaitsToBeTrimmed() throws Exception {
        RaftLog log =
                Insides.field(session(), "division", RaftServer.Division.class).getRaftLog();
        Object cache = Insides.field(log, "cache", Object.class);
        Insides.find(cache, "maxCachedSegments").set(cache, -1);
        ReentrantReadWriteLock lock = Insides.field(log, "lock", ReentrantReadWriteLock.class);
        AwaitToRun eviction = Insides.field(log, "cacheEviction", AwaitToRun.class);
        group.stop(leader, (leader + 2) % 3);
        FutureTask<Void> closing = new FutureTask<>(() -> {
            lock.writeLock().lock();
            try {
                Await.until(() -> "a trim that waits for the lock", () -> {
                    eviction.signal();
                    return Thread.getAllStackTraces().keySet().stream()
                            .anyMatch(thread ->
                                    thread.getName().contains("cacheEviction") && lock.hasQueuedThread(thread));
                });
                log.close();
            } finally {
                lock.writeLock().unlock();
            }
            return null;
        });

        Thread closer = Thread.ofPlatform().daemon().start(closing);
        try {
            closing.get(1, TimeUnit.MINUTES);
        } finally {
            closer.interrupt();
        }

        group.start(leader, (leader + 2) % 3);
        group.commit(5);
        group.awaitAgreement(0, 1, 2);
    }

    private RatisSession session() throws ReflectiveOperationException {
        return Insides.session(group.replica(follower));
    }

    /** Of a candidate whose log is ahead of all. */
    private RequestVoteRequestProto vote(int candidate, int voter, long term) {
        RaftGroupId id = RaftGroupId.valueOf(new DataDir(root, Group.NAME, voter).groupId());
        return RequestVoteRequestProto.newBuilder()
                .setServerRequest(RaftRpcRequestProto.newBuilder()
                        .setRequestorId(OtherReplicas.id(candidate).toByteString())
                        .setReplyId(OtherReplicas.id(voter).toByteString())
                        .setRaftGroupId(RaftGroupIdProto.newBuilder().setId(id.toByteString())))
                .setCandidateTerm(term)
                .setCandidateLastEntry(TermIndex.valueOf(1_000, 1_000).toProto())
                .build();
    }
}
