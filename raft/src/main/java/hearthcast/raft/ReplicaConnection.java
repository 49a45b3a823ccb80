package hearthcast.raft;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedInputStream;
import org.apache.ratis.thirdparty.com.google.protobuf.MessageLite;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;

/**
 * Frames over mutual TLS between two replicas: a kind, a length and a body. One thread uses a connection; any may close
 * it. Nothing waits on a silent peer for longer than the timeout, and every failure is a {@link PeerException}.
 */
final class ReplicaConnection implements AutoCloseable {
    static final int TIMEOUT_MS = 3_000;
    static final int MAX_BODY_BYTES = 2 * Replica.MAX_COMMAND_BYTES + (1 << 20);

    private static final int BUFFER_BYTES = 1 << 16;
    private static final String[] PROTOCOLS = {"TLSv1.3"};
    private static final String[] CIPHERS = {"TLS_AES_128_GCM_SHA256"};

    /** A blocked write has no timeout of its own. */
    private static final ScheduledThreadPoolExecutor WATCHDOG = new ScheduledThreadPoolExecutor(
            1, Thread.ofPlatform().name("replica-watchdog").daemon().factory());

    static {
        WATCHDOG.setRemoveOnCancelPolicy(true);
    }

    /** The order is part of the wire format. */
    enum Kind {
        /** Opens a connection, and is not answered: the caller's lineage, and whom it means to reach. */
        HELLO,
        /** Asks for a {@link Standing}, with its share unless the body is empty. */
        STANDING,
        VOTE,
        APPEND,
        /** From the leader, with its index and its snapshot's: the log no longer reaches back to the follower. */
        BEHIND,
        /** Asks for the snapshot file, which comes as a run of replies ending in an empty one. */
        SNAPSHOT,
        REPLY,
        /** In place of a reply, with the reason. */
        REFUSAL,
        /** Asks for a {@link Waiver}. Releases up to 0.5.0 hang up. */
        WAIVER
    }

    record Frame(Kind kind, byte[] body) {
        CodedInputStream proto() {
            return withoutCopying(UnsafeByteOperations.unsafeWrap(body));
        }
    }

    private interface Write {
        void run() throws IOException;
    }

    private final Socket socket;
    private final DataInputStream in;
    private final DataOutputStream out;

    private ReplicaConnection(Socket socket, SSLSocket tls) throws IOException {
        this.socket = socket;
        socket.setTcpNoDelay(true);
        socket.setSoTimeout(TIMEOUT_MS);
        tls.setEnabledProtocols(PROTOCOLS);
        tls.setEnabledCipherSuites(CIPHERS);
        tls.startHandshake();
        in = new DataInputStream(tls.getInputStream());
        out = new DataOutputStream(new BufferedOutputStream(tls.getOutputStream(), BUFFER_BYTES));
    }

    /** Connects {@code socket}, which the caller may close meanwhile to give up. */
    static ReplicaConnection dial(Socket socket, SSLContext context, InetSocketAddress address, byte[] hello)
            throws PeerException {
        try {
            String host = address.getHostString();
            socket.connect(
                    address.isUnresolved() ? new InetSocketAddress(host, address.getPort()) : address, TIMEOUT_MS);
            ReplicaConnection connection = new ReplicaConnection(
                    socket, (SSLSocket) context.getSocketFactory().createSocket(socket, host, address.getPort(), true));
            connection.send(Kind.HELLO, hello);
            return connection;
        } catch (IOException e) {
            closeQuietly(socket);
            throw new PeerException(e);
        }
    }

    static ReplicaConnection accept(Socket socket, SSLContext context) throws IOException {
        SSLSocket tls = (SSLSocket) context.getSocketFactory().createSocket(socket, null, true);
        tls.setNeedClientAuth(true);
        return new ReplicaConnection(socket, tls);
    }

    /** Parsed messages will point into {@code bytes}. */
    static CodedInputStream withoutCopying(ByteString bytes) {
        CodedInputStream in = bytes.newCodedInput();
        in.enableAliasing(true);
        return in;
    }

    void send(Kind kind, byte[] body) throws PeerException {
        send(kind, body.length, () -> out.write(body));
    }

    void send(Kind kind, MessageLite body) throws PeerException {
        send(kind, body.getSerializedSize(), () -> body.writeTo(out));
    }

    Frame receive() throws PeerException {
        try {
            int kind = in.readUnsignedByte();
            int length = in.readInt();
            if (kind >= Kind.values().length || length < 0 || length > MAX_BODY_BYTES) {
                throw new IOException("malformed frame");
            }
            byte[] body = new byte[length];
            in.readFully(body);
            return new Frame(Kind.values()[kind], body);
        } catch (IOException e) {
            close();
            throw new PeerException(e);
        }
    }

    /** A refusal leaves the connection open. */
    Frame receiveReply() throws PeerException {
        Frame frame = receive();
        if (frame.kind != Kind.REPLY) {
            throw new PeerException(new String(frame.body, UTF_8));
        }
        return frame;
    }

    boolean isOpen() {
        return !socket.isClosed();
    }

    @Override
    public void close() {
        closeQuietly(socket);
    }

    static void closeQuietly(Socket socket) {
        try {
            socket.close();
        } catch (IOException ignored) {
            // The descriptor is released either way.
        }
    }

    private void send(Kind kind, int length, Write body) throws PeerException {
        Future<?> deadline = WATCHDOG.schedule(this::close, TIMEOUT_MS, TimeUnit.MILLISECONDS);
        try {
            out.writeByte(kind.ordinal());
            out.writeInt(length);
            body.run();
            out.flush();
        } catch (IOException e) {
            close();
            throw new PeerException(e);
        } finally {
            deadline.cancel(false);
        }
    }
}
