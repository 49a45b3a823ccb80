package hearthcast.raft;

import hearthcast.raft.ReplicaConnection.Kind;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.jspecify.annotations.Nullable;

/** A leader's connection to a follower, dialled again whenever it breaks. One thread calls; any may close it. */
final class FollowerLink implements AutoCloseable {
    private final OtherReplicas peers;
    private final int follower;
    private volatile Socket socket = new Socket();
    private volatile boolean closed;
    private @Nullable ReplicaConnection connection;

    FollowerLink(OtherReplicas peers, int follower) {
        this.peers = peers;
        this.follower = follower;
    }

    AppendEntriesReplyProto append(AppendEntriesRequestProto request) throws IOException {
        ReplicaConnection open = connect();
        open.send(Kind.APPEND, request);
        return AppendEntriesReplyProto.parseFrom(open.receiveReply().body());
    }

    void sayBehind(int leader, long snapshotIndex) throws IOException {
        ReplicaConnection open = connect();
        open.send(
                Kind.BEHIND,
                ByteBuffer.allocate(Integer.BYTES + Long.BYTES)
                        .putInt(leader)
                        .putLong(snapshotIndex)
                        .array());
        open.receiveReply();
    }

    @Override
    public void close() {
        closed = true;
        ReplicaConnection.closeQuietly(socket);
    }

    private ReplicaConnection connect() throws IOException {
        if (connection == null || !connection.isOpen()) {
            socket = new Socket();
            if (closed) {
                throw new IOException("closed");
            }
            connection = peers.dial(socket, follower);
        }
        return connection;
    }
}
