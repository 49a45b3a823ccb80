package hearthcast.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hearthcast.raft.SnapshotFile.Head;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftGroupIdProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** One follower's session, without the supervisor that would soon end it. The test is its leader. */
@Timeout(120)
class FailedTruncationTest {
    @Test
    void noEntryIsAcknowledgedOnceTheLogHasReportedAFaultThoughItsFlushIndexCoversIt(@TempDir Path root)
            throws Exception {
        try (Group group = new Group(root)) {
            DataDir dir = new DataDir(group.dir(0), Group.NAME, 0);
            dir.writeTerm(1, OtherReplicas.id(0).toString());
            SnapshotFile file = new SnapshotFile(dir.snapshot(), Group.CLUSTER);
            Head head = file.inspect().orElseThrow();
            RatisSession session =
                    new RatisSession(group.config(0), new IdList(), file, head, head.last(), new AtomicLong());
            session.start();
            try {
                AppendEntriesRequestProto append = append(dir, head.last());
                assertThat(session.onAppend(append).getResult()).isEqualTo(AppendResult.SUCCESS);
                assertThat(session.onAppend(append).getResult()).isEqualTo(AppendResult.SUCCESS);

                session.onDiskFault(new IOException("cannot truncate"));

                assertThatThrownBy(() -> session.onAppend(append)).hasMessageContaining("not on disk");
                assertThatThrownBy(session::check).hasMessageContaining("cannot truncate");
            } finally {
                session.close();
            }
            assertThat(session.promised())
                    .isEqualTo(new Promised(
                            head.lineage(),
                            100,
                            TermIndex.valueOf(100, head.last().getIndex() + 1)));
        }
    }

    private static AppendEntriesRequestProto append(DataDir dir, TermIndex previous) {
        return AppendEntriesRequestProto.newBuilder()
                .setServerRequest(RaftRpcRequestProto.newBuilder()
                        .setRequestorId(OtherReplicas.id(1).toByteString())
                        .setReplyId(OtherReplicas.id(0).toByteString())
                        .setRaftGroupId(RaftGroupIdProto.newBuilder()
                                .setId(RaftGroupId.valueOf(dir.groupId()).toByteString())))
                .setLeaderTerm(100)
                .setPreviousLog(previous.toProto())
                .addEntries(LogEntryProto.newBuilder()
                        .setTerm(100)
                        .setIndex(previous.getIndex() + 1)
                        .setStateMachineLogEntry(StateMachineLogEntryProto.newBuilder()
                                .setLogData(ByteString.copyFrom(IdList.command(1, 100)))))
                .build();
    }
}
