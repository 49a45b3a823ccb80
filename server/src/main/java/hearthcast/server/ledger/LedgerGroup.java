package hearthcast.server.ledger;

import hearthcast.client.admin.AdminClient;
import hearthcast.client.cluster.Server;
import hearthcast.common.process.Health;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.agrona.CloseHelper;
import org.slf4j.LoggerFactory;

/** Reaches whichever replica of one ledger group leads. */
final class LedgerGroup {
    private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(3);
    private static final Duration RETRY_PAUSE = Duration.ofMillis(200);
    private static final Duration STALL_LIMIT = Duration.ofSeconds(20);
    private static final int COPY_BYTES = 1 << 20;

    interface Call<T> {
        T on(Server leader) throws IOException;
    }

    private final int number;
    private final List<Server> replicas;
    private final AdminClient admin;
    private final Duration patience;

    LedgerGroup(int number, List<Server> replicas, AdminClient admin, Duration patience) {
        this.number = number;
        this.replicas = replicas;
        this.admin = admin;
        this.patience = patience;
    }

    /** What each replica says of itself; empty for one that does not answer. */
    List<Optional<Health>> health() {
        List<CompletableFuture<Optional<Health>>> answers = new ArrayList<>();
        for (Server replica : replicas) {
            answers.add(CompletableFuture.supplyAsync(() -> probe(replica), Thread::startVirtualThread));
        }
        return answers.stream().map(CompletableFuture::join).toList();
    }

    void snapshot() {
        for (Server replica : replicas) {
            try {
                admin.withTimeout(PROBE_TIMEOUT).send(replica, "POST", LedgerRoutes.SNAPSHOT, new byte[0]);
            } catch (IOException e) {
                LoggerFactory.getLogger(LedgerGroup.class)
                        .warn("{} takes no snapshot: {}", replica.name(), e.getMessage());
            }
        }
    }

    OptionalInt leader() {
        return leader(health());
    }

    /** Tries again, on a new leader if need be, until the patience runs out. So the call must be idempotent. */
    <T> T call(Call<T> call) throws IOException {
        long startNs = System.nanoTime();
        while (true) {
            List<Optional<Health>> health = health();
            OptionalInt leader = leader(health);
            try {
                return call.on(replicas.get(leader.orElseThrow(() -> new IOException(whyNoLeader(health)))));
            } catch (IOException e) {
                if (System.nanoTime() - startNs > patience.toNanos()
                        || Thread.currentThread().isInterrupted()) {
                    throw new IOException("ledger group " + number + " is unavailable: " + e.getMessage(), e);
                }
            }
            LockSupport.parkNanos(RETRY_PAUSE.toNanos());
        }
    }

    /** Takes a long reply at full speed, so that the leader never waits for whoever reads the result. */
    Path download(String path, Path to) throws IOException {
        return call(leader -> {
            try (InputStream in = admin.open(leader, path);
                    OutputStream out = Files.newOutputStream(to)) {
                byte[] buffer = new byte[COPY_BYTES];
                for (int read = readOrGiveUp(in, buffer); read > 0; read = readOrGiveUp(in, buffer)) {
                    out.write(buffer, 0, read);
                }
            }
            return to;
        });
    }

    private static int readOrGiveUp(InputStream in, byte[] buffer) throws IOException {
        CompletableFuture<Boolean> stalled = new CompletableFuture<>();
        var _ = stalled.completeOnTimeout(true, STALL_LIMIT.toMillis(), TimeUnit.MILLISECONDS)
                .thenAccept(isStalled -> {
                    if (isStalled) {
                        CloseHelper.quietClose(in);
                    }
                });
        int read = in.readNBytes(buffer, 0, buffer.length);
        if (!stalled.complete(false)) {
            throw new IOException("the leader stopped sending");
        }
        return read;
    }

    private Optional<Health> probe(Server replica) {
        try {
            return Optional.of(admin.withTimeout(PROBE_TIMEOUT).get(replica, LedgerRoutes.HEALTH, Health.class));
        } catch (IOException _) {
            return Optional.empty();
        }
    }

    /** A deposed leader may not know it yet, so the highest term wins. */
    private static OptionalInt leader(List<Optional<Health>> health) {
        OptionalInt leader = OptionalInt.empty();
        long term = -1;
        for (int replica = 0; replica < health.size(); replica++) {
            Health own = health.get(replica).orElse(null);
            if (own != null && own.state() == Health.State.LEADER && own.term() > term) {
                leader = OptionalInt.of(replica);
                term = own.term();
            }
        }
        return leader;
    }

    private String whyNoLeader(List<Optional<Health>> health) {
        List<String> states = new ArrayList<>();
        for (int replica = 0; replica < health.size(); replica++) {
            String state = health.get(replica)
                    .map(own -> ("is " + own.state() + " " + own.detail()).strip())
                    .orElse("does not answer");
            states.add(replicas.get(replica).name() + " " + state);
        }
        return String.join("; ", states);
    }
}
