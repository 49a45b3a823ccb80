package hearthcast.raft;

import static java.nio.charset.StandardCharsets.UTF_8;

import hearthcast.BadInput;
import hearthcast.common.io.Listening;
import hearthcast.raft.ReplicaConnection.Frame;
import hearthcast.raft.ReplicaConnection.Kind;
import java.io.IOException;
import java.io.InputStream;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.locks.LockSupport;
import javax.net.ssl.SSLContext;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Answers the other replicas, with a thread for each connection. It listens for as long as the process runs, whether or
 * not Ratis does. Past a limit the oldest connection is dropped, and strangers can only push out other strangers.
 */
final class PeerServer implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(PeerServer.class);
    private static final int MAX_HANDSHAKES = 64;
    private static final int MAX_CONNECTIONS = 32;
    private static final int SNAPSHOT_PART_BYTES = 1 << 18;
    private static final long ACCEPT_RETRY_NS = 100_000_000;

    private final ServerSocket listener;
    private final SSLContext tls;
    private final byte[] hello;
    private final Supervisor supervisor;
    private final Thread acceptor;
    private final SequencedSet<Socket> handshaking = new LinkedHashSet<>();
    private final SequencedSet<Socket> connected = new LinkedHashSet<>();

    PeerServer(ReplicaConfig config, Supervisor supervisor) throws IOException {
        this.tls = config.tls();
        this.hello = OtherReplicas.hello(config.group(), config.index());
        this.supervisor = supervisor;
        listener = new ServerSocket();
        try {
            listener.setReuseAddress(true);
            listener.bind(Listening.only(config.listen()));
        } catch (IOException e) {
            listener.close();
            throw new BadInput(config.name() + " cannot listen on " + config.listen() + ": " + e.getMessage(), e);
        }
        acceptor = Thread.ofPlatform().name("replica-accept").daemon().start(this::acceptAll);
    }

    @Override
    public void close() throws IOException {
        listener.close();
        try {
            acceptor.join();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
        synchronized (this) {
            handshaking.forEach(ReplicaConnection::closeQuietly);
            connected.forEach(ReplicaConnection::closeQuietly);
        }
    }

    private void acceptAll() {
        while (!listener.isClosed()) {
            try {
                Socket socket = listener.accept();
                admit(socket, handshaking, MAX_HANDSHAKES);
                Thread.ofPlatform().name("replica-peer").daemon().start(() -> serve(socket));
            } catch (IOException e) {
                LOG.debug("accept failed", e);
                LockSupport.parkNanos(listener.isClosed() ? 0 : ACCEPT_RETRY_NS);
            }
        }
    }

    private void serve(Socket socket) {
        try (ReplicaConnection connection = ReplicaConnection.accept(socket, tls)) {
            admit(socket, connected, MAX_CONNECTIONS);
            Frame first = connection.receive();
            if (first.kind() != Kind.HELLO || first.body().length < Integer.BYTES) {
                throw new IOException("no hello");
            }
            ByteBuffer greeting = ByteBuffer.wrap(first.body());
            int lineage = greeting.getInt();
            boolean meantForUs = greeting.equals(ByteBuffer.wrap(hello));
            while (connection.isOpen()) {
                Frame call = connection.receive();
                try {
                    if (!meantForUs) {
                        throw new IOException("that address is " + new String(hello, UTF_8));
                    }
                    answer(call, lineage, connection);
                } catch (IOException | RuntimeException e) {
                    connection.send(Kind.REFUSAL, String.valueOf(e.getMessage()).getBytes(UTF_8));
                }
            }
        } catch (IOException e) {
            LOG.debug("connection from {} ended: {}", socket.getRemoteSocketAddress(), e.toString());
        } finally {
            forget(socket);
            ReplicaConnection.closeQuietly(socket);
        }
    }

    private void answer(Frame call, int lineage, ReplicaConnection connection) throws IOException {
        switch (call.kind()) {
            case STANDING -> connection.send(Kind.REPLY, supervisor.standing().toBytes());
            case WAIVER -> connection.send(Kind.REPLY, supervisor.waiver().toBytes());
            case VOTE ->
                connection.send(
                        Kind.REPLY,
                        supervisor.session(lineage).onVote(RequestVoteRequestProto.parseFrom(call.proto())));
            case APPEND ->
                connection.send(
                        Kind.REPLY,
                        supervisor.session(lineage).onAppend(AppendEntriesRequestProto.parseFrom(call.proto())));
            case BEHIND -> {
                ByteBuffer notice = ByteBuffer.wrap(call.body());
                supervisor.session(lineage).onBehind(notice.getInt(), notice.getLong());
                connection.send(Kind.REPLY, new byte[0]);
            }
            case SNAPSHOT -> sendSnapshot(connection);
            case HELLO, REPLY, REFUSAL -> throw new IOException(call.kind() + " is not a call");
        }
    }

    private void sendSnapshot(ReplicaConnection connection) throws IOException {
        try (InputStream in = supervisor.openSnapshot()) {
            byte[] part;
            do {
                part = in.readNBytes(SNAPSHOT_PART_BYTES);
                connection.send(Kind.REPLY, part);
            } while (part.length > 0);
        }
    }

    private synchronized void admit(Socket socket, SequencedSet<Socket> set, int limit) {
        forget(socket);
        if (set.size() >= limit) {
            ReplicaConnection.closeQuietly(set.removeFirst());
        }
        set.add(socket);
    }

    private synchronized void forget(Socket socket) {
        handshaking.remove(socket);
        connected.remove(socket);
    }
}
