package hearthcast.raft;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.function.IntSupplier;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.thirdparty.com.google.protobuf.UnknownFieldSet;

/**
 * A leader makes all of Raft's calls, so it keeps its place though nothing can call it. So each follower calls it now and then, and
 * complains in its answers to beats if it cannot. That is only advice, which changes no vote and no acknowledgement. Thread-safe.
 */
final class CallBack implements AutoCloseable {
    private static final Duration EVERY = Duration.ofSeconds(2);

    /** One call may fail by chance. */
    private static final int FAILURES = 2;

    /** Far beyond Ratis's own fields. A leader of 0.6.0 skips it. */
    private static final int COMPLAINT_FIELD = 1000;

    private static final int NOBODY = -1;

    private final ReplicaConfig config;
    private final OtherReplicas peers;
    private final IntSupplier leader;
    private final Thread thread;
    private volatile int uncalled = NOBODY;

    CallBack(ReplicaConfig config, OtherReplicas peers, IntSupplier leader) {
        this.config = config;
        this.peers = peers;
        this.leader = leader;
        thread = Thread.ofVirtual().name("replica-call-back").unstarted(this::keepCalling);
    }

    static boolean isComplaint(AppendEntriesReplyProto reply) {
        return reply.getUnknownFields().hasField(COMPLAINT_FIELD);
    }

    void start() {
        thread.start();
    }

    @Override
    public void close() {
        thread.interrupt();
    }

    AppendEntriesReplyProto withComplaint(AppendEntriesReplyProto reply, int caller) {
        UnknownFieldSet.Field yes =
                UnknownFieldSet.Field.newBuilder().addVarint(1).build();
        return caller != uncalled
                ? reply
                : reply.toBuilder()
                        .setUnknownFields(UnknownFieldSet.newBuilder()
                                .addField(COMPLAINT_FIELD, yes)
                                .build())
                        .build();
    }

    private void keepCalling() {
        int failed = 0;
        for (int last = NOBODY; ; ) {
            try {
                Thread.sleep(EVERY);
            } catch (InterruptedException closing) {
                return;
            }
            int now = leader.getAsInt();
            boolean fails = peers.indexes().contains(now) && !canCall(now);
            failed = !fails ? 0 : now == last ? failed + 1 : 1;
            last = now;
            // If it cannot call the third either, the fault may be its own, and no other could be elected.
            uncalled = failed >= FAILURES && peers.indexes().stream().anyMatch(third -> third != now && canCall(third))
                    ? now
                    : NOBODY;
        }
    }

    private boolean canCall(int peer) {
        try (Socket asClient = new Socket()) {
            peers.greet(peer);
            if (!config.entrances().isEmpty()) {
                InetSocketAddress entrance = config.entrances().get(peer);
                asClient.connect(
                        new InetSocketAddress(entrance.getHostString(), entrance.getPort()),
                        ReplicaConnection.TIMEOUT_MS);
            }
            return true;
        } catch (IOException _) {
            return false;
        }
    }
}
