package hearthcast.raft;

import static java.nio.charset.StandardCharsets.UTF_8;

import hearthcast.common.tls.Authority;
import hearthcast.common.tls.Tls;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import javax.net.ssl.SSLContext;

/** Three replicas in this process, on real sockets and disks. */
final class Group implements AutoCloseable {
    static final UUID CLUSTER = new UUID(0, 1);
    static final String NAME = "ids";
    static final String RECOVER = "ids recover";

    final Wires wires = new Wires();
    final List<Long> acknowledged = new ArrayList<>();
    SSLContext tls;

    private final Path root;
    private final Replica[] replicas = new Replica[3];
    private final IdList[] machines = new IdList[3];
    private long nextId;

    Group(Path root) throws IOException {
        this.root = root;
        tls = tlsOf("cluster");
        for (int index = 0; index < 3; index++) {
            Replica.create(dir(index), CLUSTER, NAME, index, new IdList());
        }
    }

    /** The same name gives the same authority, in any process. */
    static SSLContext tlsOf(String cluster) throws IOException {
        try {
            var authority = new Authority(cluster, Arrays.copyOf(cluster.getBytes(UTF_8), 32));
            KeyPair server = Authority.keyPair(Arrays.copyOf(("server of " + cluster).getBytes(UTF_8), 32));
            return Tls.member(
                            List.of(authority.certificate()),
                            authority.certifyServer(server),
                            server.getPrivate().getEncoded())
                    .context();
        } catch (GeneralSecurityException e) {
            throw new IOException(e);
        }
    }

    Path dir(int index) {
        return root.resolve("data-" + index);
    }

    ReplicaConfig config(int index) {
        return new ReplicaConfig(
                CLUSTER, NAME, index, dir(index), wires.listen(index), wires.dials(index), tls, 1L << 30, RECOVER);
    }

    Replica replica(int index) {
        return replicas[index];
    }

    IdList machine(int index) {
        return machines[index];
    }

    void start(int... indexes) {
        Arrays.stream(indexes).forEach(index -> start(config(index)));
    }

    void start(ReplicaConfig config) {
        machines[config.index()] = new IdList();
        replicas[config.index()] = Replica.start(config, machines[config.index()]);
    }

    /** Returns the leader, once all three serve. */
    int startAll() throws Exception {
        start(0, 1, 2);
        awaitServing(0, 1, 2);
        return awaitLeader();
    }

    void stop(int... indexes) {
        for (int index : indexes) {
            if (replicas[index] != null) {
                replicas[index].close();
                replicas[index] = null;
            }
        }
    }

    boolean hasLeader() {
        return leader() >= 0;
    }

    int awaitLeader() throws Exception {
        int[] leader = new int[1];
        Await.until(this::toString, () -> {
            leader[0] = leader();
            return leader[0] >= 0;
        });
        return leader[0];
    }

    void awaitServing(int... indexes) throws Exception {
        Await.until(
                this::toString,
                () -> Arrays.stream(indexes).allMatch(i -> replicas[i].health().isServing()));
    }

    void awaitDetail(int index, String text) throws Exception {
        Await.until(this::toString, () -> replicas[index].health().detail().contains(text));
    }

    void commit(int count) throws Exception {
        commit(count, 100);
    }

    /** Commits that many new ids through whoever leads. */
    void commit(int count, int commandBytes) throws Exception {
        int goal = acknowledged.size() + count;
        Await.until(this::toString, () -> {
            Replica leader = replicas[awaitLeader()];
            long firstId = nextId;
            List<CompletableFuture<byte[]>> results = new ArrayList<>();
            for (int i = acknowledged.size(); i < goal; i++) {
                results.add(leader.submit(IdList.command(nextId++, commandBytes)));
            }
            for (int i = 0; i < results.size(); i++) {
                try {
                    results.get(i).get(1, TimeUnit.MINUTES);
                    acknowledged.add(firstId + i);
                } catch (ExecutionException e) {
                    if (!(e.getCause() instanceof ReplicaUnavailable)) {
                        throw e;
                    }
                }
            }
            return acknowledged.size() == goal;
        });
    }

    /** Waits until these replicas serve, agree, and hold everything acknowledged. */
    void awaitAgreement(int... indexes) throws Exception {
        awaitServing(indexes);
        Await.until(
                this::toString,
                () -> machines[indexes[0]].ids().containsAll(acknowledged)
                        && Arrays.stream(indexes)
                                .allMatch(i -> machines[i].ids().equals(machines[indexes[0]].ids())));
    }

    @Override
    public void close() throws IOException {
        wires.close();
        stop(0, 1, 2);
    }

    @Override
    public String toString() {
        return IntStream.range(0, 3)
                .mapToObj(i -> replicas[i] == null
                        ? "down"
                        : replicas[i].health() + " " + machines[i].ids().size())
                .toList()
                .toString();
    }

    private int leader() {
        return IntStream.range(0, 3)
                .filter(i -> replicas[i] != null && replicas[i].isLeader())
                .findFirst()
                .orElse(-1);
    }
}
