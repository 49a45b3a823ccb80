package hearthcast.server.ledger;

import hearthcast.BadInput;
import hearthcast.client.admin.AdminClient;
import hearthcast.client.admin.Unauthorized;
import hearthcast.client.cluster.ClusterSpec;
import hearthcast.client.cluster.Server;
import hearthcast.common.process.Health;
import hearthcast.core.ledger.LedgerEntry;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import org.agrona.CloseHelper;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.JsonNode;

/** Reaches whichever replica of one ledger group leads. The local file says whom to ask, and the replicas whether it is right. */
final class LedgerGroup {
    private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(3);
    private static final Duration RETRY_PAUSE = Duration.ofMillis(200);
    private static final Duration STALL_LIMIT = Duration.ofSeconds(20);
    private static final int COPY_BYTES = 1 << 20;
    private static final String OUTDATED = ": copy the file from the folder in which `hearthcast apply` last ran";

    interface Call<T> {
        T on(Server leader) throws IOException;
    }

    private final int number;
    private final int groups;
    private final List<Server> replicas;
    private final AdminClient admin;
    private final Duration patience;
    private final Map<Server, Unauthorized> refusals = new ConcurrentHashMap<>();
    private volatile @Nullable Server lastLeader;

    LedgerGroup(int number, ClusterSpec spec, AdminClient admin, Duration patience) {
        this.number = number;
        this.groups = spec.ledgerGroups();
        this.replicas = spec.ledgerGroup(number);
        this.admin = admin;
        this.patience = patience;
    }

    /** What each replica says of itself; empty for one that does not answer. */
    List<Optional<Health>> health() {
        return health(reports());
    }

    /** One that refuses the admin token may only have yet to restart. That is thrown if no other answers. */
    List<Optional<ReplicaReport>> reports() {
        List<CompletableFuture<Optional<ReplicaReport>>> answers = new ArrayList<>();
        for (Server replica : replicas) {
            answers.add(CompletableFuture.supplyAsync(() -> probe(replica), Thread::startVirtualThread));
        }
        List<Optional<ReplicaReport>> reports =
                answers.stream().map(CompletableFuture::join).toList();
        Optional<Unauthorized> refusal = refusals.values().stream().findFirst();
        if (refusal.isPresent() && reports.stream().allMatch(Optional::isEmpty)) {
            throw refusal.get();
        }
        return reports;
    }

    /** Whether all three answer, each as a replica that reads this version of log entries. */
    boolean canAllRead(int version) {
        try {
            return replicas.stream()
                    .allMatch(replica -> probe(replica)
                            .filter(report -> report.group() == number && report.format() >= version)
                            .isPresent());
        } catch (BadInput _) {
            return false; // as from one that is still starting
        }
    }

    void snapshot() {
        for (Server replica : replicas) {
            try {
                admin.withTimeout(PROBE_TIMEOUT).send(replica, "POST", LedgerRoutes.SNAPSHOT, new byte[0]);
            } catch (IOException | Unauthorized e) {
                LoggerFactory.getLogger(LedgerGroup.class)
                        .warn("{} takes no snapshot: {}", replica.name(), e.getMessage());
            }
        }
    }

    /** The calendar of most replicas, so that one wrong host decides nothing. This host's breaks a tie. */
    long calendarMs() throws IOException {
        return callUpgraded(_ -> {
            List<Long> leads = reports().stream()
                    .flatMap(Optional::stream)
                    .map(ReplicaReport::aheadMs)
                    .collect(Collectors.toCollection(ArrayList::new));
            if (leads.size() % 2 == 0) {
                leads.add(0L);
            }
            Collections.sort(leads);
            return System.currentTimeMillis() + leads.get(leads.size() / 2);
        });
    }

    OptionalInt leader() {
        return leader(health());
    }

    /** Tries again, on a new leader if need be, until the patience runs out. So the call must be idempotent. Waiting for a turn takes no patience. */
    <T> T call(Call<T> call) throws IOException {
        return call(call, 0);
    }

    /** The same, but refuses while a replica that answers could not read this program's entries. */
    <T> T callUpgraded(Call<T> call) throws IOException {
        return call(call, LedgerEntry.VERSION);
    }

    private <T> T call(Call<T> call, int leastFormat) throws IOException {
        long startNs = System.nanoTime();
        while (true) {
            try {
                Server leader = checkedLeader(leastFormat);
                lastLeader = leader;
                return call.on(leader);
            } catch (IOException e) {
                boolean isBusy = String.valueOf(e.getMessage()).endsWith(LedgerRoutes.BUSY);
                startNs = isBusy ? System.nanoTime() : startNs;
                if ((!isBusy && System.nanoTime() - startNs > patience.toNanos())
                        || Thread.currentThread().isInterrupted()) {
                    throw new IOException("ledger group " + number + " is unavailable: " + e.getMessage(), e);
                }
            }
            LockSupport.parkNanos(RETRY_PAUSE.toNanos());
        }
    }

    /** For one of thousands of calls in a row: it skips the probe, which waits seconds for a silent replica. */
    <T> T callAgain(Call<T> call) throws IOException {
        Server leader = lastLeader;
        try {
            return leader == null ? call(call) : call.on(leader);
        } catch (IOException e) {
            if (leader == null) {
                throw e;
            }
            return call(call);
        }
    }

    /** Takes a long reply at full speed, so that the leader never waits for whoever reads the result. */
    Path download(String path, Path to) throws IOException {
        try (FileChannel out = FileChannel.open(to, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
            out.truncate(call(leader -> {
                try (InputStream in = admin.open(leader, path)) {
                    byte[] buffer = new byte[COPY_BYTES];
                    long size = 0;
                    for (int read = readOrGiveUp(in, buffer); read > 0; read = readOrGiveUp(in, buffer)) {
                        write(ByteBuffer.wrap(buffer, 0, read), out, size);
                        size += read;
                    }
                    return size;
                }
            }));
            return to;
        } catch (UncheckedIOException e) {
            throw new IOException("cannot write " + to + ": " + e.getMessage(), e);
        }
    }

    /** Unchecked, or this host's fault would pass for the leader's. */
    private static void write(ByteBuffer bytes, FileChannel out, long at) {
        try {
            while (bytes.hasRemaining()) {
                out.write(bytes, at + bytes.position());
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e.getMessage(), e);
        }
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

    /** Groups are only ever added, so the replica that knows of most has the latest directory. */
    private Server checkedLeader(int leastFormat) throws IOException {
        List<Optional<ReplicaReport>> reports = reports();
        int inForce = 0;
        for (ReplicaReport report : reports.stream().flatMap(Optional::stream).toList()) {
            if (report.group() != number) {
                throw new BadInput("this cluster.toml lists a replica of ledger group " + report.group() + " in group "
                        + number + OUTDATED);
            }
            if (report.format() < leastFormat) {
                throw new BadInput(
                        "ledger group " + number
                                + " has a replica of an earlier release: stop all three, and start them with this one, after `hearthcast migrate` if they ask for it");
            }
            inForce = Math.max(inForce, report.groups());
        }
        if (inForce > groups) {
            throw new BadInput(
                    "the cluster has " + inForce + " ledger groups, but this cluster.toml lists " + groups + OUTDATED);
        }
        List<Optional<Health>> health = health(reports);
        int leader = leader(health).orElseThrow(() -> new IOException(whyNoLeader(health)));
        if (inForce <= number) {
            throw new IOException("its replicas wait for a directory that lists them");
        }
        return replicas.get(leader);
    }

    private static List<Optional<Health>> health(List<Optional<ReplicaReport>> reports) {
        return reports.stream().map(report -> report.map(ReplicaReport::health)).toList();
    }

    private Optional<ReplicaReport> probe(Server replica) {
        refusals.remove(replica);
        try {
            JsonNode answer = admin.withTimeout(PROBE_TIMEOUT).get(replica, LedgerRoutes.HEALTH, JsonNode.class);
            return Optional.of(ReplicaReport.of(answer, number, groups));
        } catch (Unauthorized e) {
            refusals.put(replica, e);
            return Optional.empty();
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
                    .orElse(
                            refusals.containsKey(replicas.get(replica))
                                    ? "refuses the admin token"
                                    : "does not answer");
            states.add(replicas.get(replica).name() + " " + state);
        }
        return String.join("; ", states);
    }
}
