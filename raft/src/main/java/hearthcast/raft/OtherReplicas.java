package hearthcast.raft;

import static java.nio.charset.StandardCharsets.UTF_8;

import hearthcast.raft.ReplicaConnection.Kind;
import java.io.IOException;
import java.io.OutputStream;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.protocol.RaftPeerId;

/** Calls to the other two replicas. These are rare enough for each to have a connection of its own. Thread-safe. */
final class OtherReplicas {
    private static final int WIRE_VERSION = 2;

    private final ReplicaConfig config;
    private final int lineage;

    /** The lineage is checked only for calls that act on the log. */
    OtherReplicas(ReplicaConfig config, int lineage) {
        this.lineage = lineage;
        this.config = config;
    }

    /** Names whom the caller means to reach, so that a wrong address cannot make one replica count as two. */
    static byte[] hello(String group, int index) {
        return ("replica " + index + " of " + group + ", wire version " + WIRE_VERSION).getBytes(UTF_8);
    }

    static RaftPeerId id(int index) {
        return RaftPeerId.valueOf(Integer.toString(index));
    }

    static int index(RaftPeerId id) {
        return Integer.parseInt(id.toString());
    }

    List<Integer> indexes() {
        return IntStream.range(0, ReplicaConfig.MEMBERS)
                .filter(index -> index != config.index())
                .boxed()
                .toList();
    }

    ReplicaConnection dial(Socket socket, int peer) throws PeerException {
        byte[] callee = hello(config.group(), peer);
        return ReplicaConnection.dial(
                socket,
                config.tls(),
                config.members().get(peer),
                ByteBuffer.allocate(Integer.BYTES + callee.length)
                        .putInt(lineage)
                        .put(callee)
                        .array());
    }

    Standing askStanding(int peer) throws IOException {
        return Standing.fromBytes(ask(peer, Kind.STANDING));
    }

    Waiver askWaiver(int peer) throws IOException {
        return Waiver.fromBytes(ask(peer, Kind.WAIVER));
    }

    /** Returns once the peer has shaken hands, for which it needs no disk. */
    void greet(int peer) throws IOException {
        dial(new Socket(), peer).close();
    }

    private byte[] ask(int peer, Kind question) throws IOException {
        try (ReplicaConnection connection = dial(new Socket(), peer)) {
            connection.send(question, new byte[0]);
            return connection.receiveReply().body();
        }
    }

    RequestVoteReplyProto askVote(RequestVoteRequestProto request) throws IOException {
        int peer = index(RaftPeerId.valueOf(request.getServerRequest().getReplyId()));
        Socket socket = new Socket();
        try (ReplicaConnection connection = dial(socket, peer)) {
            // A vote waits for the peer's disk. The election has its own timeout, and learns from a late answer.
            socket.setSoTimeout(FollowerLink.STORE_TIMEOUT_MS);
            connection.send(Kind.VOTE, request);
            return RequestVoteReplyProto.parseFrom(connection.receiveReply().body());
        }
    }

    void copySnapshot(int peer, OutputStream out) throws IOException {
        try (ReplicaConnection connection = dial(new Socket(), peer)) {
            connection.send(Kind.SNAPSHOT, new byte[0]);
            byte[] part;
            do {
                part = connection.receiveReply().body();
                out.write(part);
            } while (part.length > 0);
        }
    }
}
