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
    /** Twice what makes a leader unhealthy. Without any limit, one connection that a firewall has forgotten would never be replaced. */
    static final int STORE_TIMEOUT_MS = 2 * (int) Stall.COMMITTING.toMillis();

    private final OtherReplicas peers;
    private final int follower;
    private volatile Socket socket = new Socket();
    private volatile boolean closed;
    private @Nullable ReplicaConnection connection;

    FollowerLink(OtherReplicas peers, int follower) {
        this.peers = peers;
        this.follower = follower;
    }

    /** Waits for the follower's disk, which may take longer than a peer may be silent. Call {@link #hangUp} once it is. */
    AppendEntriesReplyProto store(AppendEntriesRequestProto request) throws IOException {
        return append(request, STORE_TIMEOUT_MS);
    }

    AppendEntriesReplyProto beat(AppendEntriesRequestProto empty) throws IOException {
        return append(empty, ReplicaConnection.TIMEOUT_MS);
    }

    /** Whether the last call ended with its connection, as on silence. */
    boolean isBroken() {
        return socket.isClosed();
    }

    /** Ends the call in progress. The next dials again. */
    void hangUp() {
        ReplicaConnection.closeQuietly(socket);
    }

    private AppendEntriesReplyProto append(AppendEntriesRequestProto request, int timeoutMs) throws IOException {
        ReplicaConnection open = connect();
        socket.setSoTimeout(timeoutMs);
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
        hangUp();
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
