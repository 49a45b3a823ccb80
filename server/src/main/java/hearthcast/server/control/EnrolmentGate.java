package hearthcast.server.control;

import hearthcast.client.admin.Metrics;
import hearthcast.client.cluster.Server;
import hearthcast.client.directory.Listing;
import hearthcast.common.process.Resources;
import hearthcast.core.cap.Quota;
import hearthcast.core.cap.Reserver;
import hearthcast.protocol.Node;
import hearthcast.server.directory.Senders;
import hearthcast.transport.net.Addresses;
import hearthcast.transport.net.DatagramSocket;
import hearthcast.transport.net.Loop;
import hearthcast.transport.net.LoopEnv;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Holds a control replica's handshakes with homes, and its replies to enrolments, until they fit its {@link Quota}. A home that
 * would wait too long is hung up on, which costs no bytes, and tries again. Thread-safe.
 */
final class EnrolmentGate {
    /** As captured, with the headers of all its packets. */
    private static final int HANDSHAKE_BYTES = 1_600;

    /** A replaced certificate adds to it. */
    private static final int LONGEST_HANDSHAKE_BYTES = 2_200;

    /** The most that a reply takes, with all headers. */
    private static final int REPLY_BYTES = 600;

    /** Less than the 4 s after which a home that polls gives up, or the handshake would be spent on nobody. */
    private static final Duration LONGEST_WAIT = Duration.ofSeconds(3);

    /** Each that pays asks for room for so many more of those who wait. */
    private static final int MOST_FORESEEN = 32;

    /** The socket is only for reserving. */
    private static final Node NO_CORE = new Node() {
        @Override
        public void onDatagram(DirectBuffer datagram, int length, long from) {}

        @Override
        public void onWake() {}
    };

    private final Quota quota;
    private final Supplier<@Nullable Listing> listing;
    private final Loop loop;
    private final LoopEnv env;
    private final LossSurcharge surcharge = new LossSurcharge(Loop::nowUs);
    private final Semaphore firstInLine = new Semaphore(1, true);

    /** The listing is null until the replica has signed one. */
    EnrolmentGate(
            Resources resources,
            Server me,
            Supplier<@Nullable Listing> listing,
            BooleanSupplier isInForce,
            Metrics metrics) {
        quota = Senders.quota(metrics);
        this.listing = listing;
        loop = resources.add(new Loop("control-reserver"));
        InetSocketAddress own = me.listenAt(me.port());
        DatagramSocket socket = resources.add(DatagramSocket.bind(loop, Addresses.of(own)));
        env = new LoopEnv(loop, socket);
        Reserver<Node> reserver = new Reserver<>(
                env,
                () -> Objects.requireNonNull(listing.get()).keyring(),
                quota,
                () -> {
                    Listing now = listing.get();
                    return now == null
                            ? Senders.ofReplica(me)
                            : Senders.ofReplica(now, me, own, isInForce.getAsBoolean());
                },
                _ -> NO_CORE);
        loop.run(() -> {
            env.start(reserver);
            socket.receive((datagram, length, from) -> {
                if (listing.get() != null) {
                    reserver.onDatagram(datagram, length, from);
                }
            });
        });
    }

    /** Whether the handshake may begin. Those that are paying take turns. */
    boolean awaitHandshake(int behind) {
        Listing now = listing.get();
        int bytes = now != null && now.settings().rotations().isEmpty() ? HANDSHAKE_BYTES : LONGEST_HANDSHAKE_BYTES;
        int ofOthers = bytes * Math.min(behind, MOST_FORESEEN);
        quota.beginWait(ofOthers);
        try {
            return await(bytes, firstInLine);
        } finally {
            quota.endWait(ofOthers, true);
        }
    }

    /** Whether the reply may be sent. It goes ahead of handshakes, since its own has been paid for. */
    boolean awaitReply() {
        return await(REPLY_BYTES, new Semaphore(1));
    }

    void onResent(long bytes) {
        quota.charge(bytes);
        surcharge.onResent(bytes);
    }

    private boolean await(int ownBytes, Semaphore turn) {
        int bytes = surcharge.priceOf(ownBytes);
        long untilNs = System.nanoTime() + LONGEST_WAIT.toNanos();
        boolean isTaken = false;
        quota.beginWait(bytes);
        try {
            if (turn.tryAcquire(LONGEST_WAIT.toNanos(), TimeUnit.NANOSECONDS)) {
                try {
                    isTaken = take(bytes, untilNs);
                } finally {
                    turn.release();
                }
            }
        } catch (InterruptedException stopping) {
            Thread.currentThread().interrupt();
        } finally {
            quota.endWait(bytes, isTaken);
        }
        surcharge.onSent(isTaken ? ownBytes : 0);
        return isTaken;
    }

    private boolean take(int bytes, long untilNs) throws InterruptedException {
        while (!quota.tryTake(bytes)) {
            if (System.nanoTime() - untilNs >= 0) {
                return false;
            }
            loop.execute(() -> env.wakeAt(0));
            TimeUnit.MICROSECONDS.sleep(Reserver.RETRY_US);
        }
        return true;
    }
}
