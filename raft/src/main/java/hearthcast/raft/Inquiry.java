package hearthcast.raft;

import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.TreeMap;
import org.apache.ratis.server.protocol.TermIndex;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps asking the other replicas where they stand, on a thread of its own, from a replica's start until it has caught
 * up. It feeds a {@link Rejoin}, passes on the operator's order, and complains about a long wait. Thread-safe.
 */
final class Inquiry implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Inquiry.class);
    private static final Duration EAGER = Duration.ofMillis(100);
    private static final Duration CALM = Duration.ofMillis(500);
    private static final Duration FIRST_COMPLAINT = Duration.ofSeconds(10);
    private static final Duration NEXT_COMPLAINT = Duration.ofSeconds(60);

    private final ReplicaConfig config;
    private final OtherReplicas peers;
    private final Rejoin rejoin;
    private final RecoveryOrder order;
    private final long startNs = System.nanoTime();
    private volatile boolean settled;
    private volatile boolean closed;
    private volatile boolean underLeader;
    private volatile String obstacle = "asking the other replicas where they stand";

    Inquiry(ReplicaConfig config, OtherReplicas peers, Rejoin rejoin) throws IOException {
        this.config = config;
        this.peers = peers;
        this.rejoin = rejoin;
        order = new RecoveryOrder(config.dir());
        order.offer();
        Thread.ofPlatform().name("replica-inquiry").daemon().start(this::run);
    }

    synchronized Optional<TermIndex> floor() {
        return rejoin.floor();
    }

    synchronized boolean isLost() {
        return rejoin.isLost();
    }

    synchronized Waiver waiver() {
        return rejoin.waiver();
    }

    synchronized long term() {
        return rejoin.term();
    }

    synchronized OptionalInt agreeOnLineage() {
        return rejoin.agreeOnLineage();
    }

    synchronized OptionalInt snapshotSource() {
        return rejoin.snapshotSource().map(OptionalInt::of).orElse(OptionalInt.empty());
    }

    /** Empty while the replica only needs time, so that the operator is not tempted to step in. */
    String obstacle() {
        return underLeader ? "" : obstacle;
    }

    void onProgress(boolean hasLeader) {
        underLeader = hasLeader;
    }

    /** The replica has caught up, so there is nothing more to ask. */
    void settle() throws IOException {
        close();
        obstacle = "";
        settled = true;
    }

    boolean isSettled() {
        return settled;
    }

    @Override
    public synchronized void close() throws IOException {
        closed = true;
        order.withdraw();
    }

    private void run() {
        Duration complainAfter = FIRST_COMPLAINT;
        try {
            while (!closed) {
                askBoth();
                Duration waited = Duration.ofNanos(System.nanoTime() - startNs);
                if (waited.compareTo(complainAfter) > 0 && !obstacle().isEmpty()) {
                    LOG.warn("{}: {}", config.name(), obstacle);
                    complainAfter = waited.plus(NEXT_COMPLAINT);
                }
                Thread.sleep(floor().isEmpty() && waited.compareTo(FIRST_COMPLAINT) < 0 ? EAGER : CALM);
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private void askBoth() {
        Map<Integer, Standing> answers = new HashMap<>();
        Map<String, String> errors = new TreeMap<>();
        for (int peer : peers.indexes()) {
            try {
                answers.put(peer, peers.askStanding(peer));
            } catch (IOException e) {
                errors.put(config.members().get(peer).toString(), String.valueOf(e.getMessage()));
            }
        }
        Waiver waiver =
                answers.size() == 1 ? waiverOf(answers.keySet().iterator().next()) : Waiver.NONE;
        onAnswers(answers, waiver, errors.isEmpty() ? "" : " " + errors);
    }

    private Waiver waiverOf(int peer) {
        try {
            return peers.askWaiver(peer);
        } catch (IOException _) {
            return Waiver.NONE;
        }
    }

    private synchronized void onAnswers(Map<Integer, Standing> answers, Waiver waiver, String errors) {
        if (closed) {
            return;
        }
        rejoin.onAnswers(answers);
        rejoin.onWaiver(waiver);
        try {
            if (order.isGiven() && rejoin.waive()) {
                LOG.warn("{}: at the operator's word, going on with replicas {}", config.name(), answers.keySet());
                order.offer();
            }
        } catch (IOException e) {
            LOG.warn("{}: cannot read the operator's order: {}", config.name(), e.toString());
        }
        obstacle = rejoin.obstacle(config.recoverCommand()) + errors;
    }
}
