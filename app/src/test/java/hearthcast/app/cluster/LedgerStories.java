package hearthcast.app.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.app.cli.Main;
import hearthcast.client.admin.AdminClient;
import hearthcast.client.admin.ServerStatus;
import hearthcast.client.admin.ServerSurvey;
import hearthcast.client.cluster.ClusterDir;
import hearthcast.client.cluster.ClusterSpec;
import hearthcast.client.cluster.Server;
import hearthcast.core.ledger.Submitter;
import hearthcast.protocol.Address;
import hearthcast.protocol.auth.HomeId;
import hearthcast.protocol.auth.Keyring;
import hearthcast.protocol.auth.Mac;
import hearthcast.protocol.auth.Receipt;
import hearthcast.protocol.auth.Worth;
import hearthcast.protocol.message.SettledDecoder;
import hearthcast.protocol.message.Verdict;
import hearthcast.protocol.transfer.Chunks;
import hearthcast.protocol.wire.Inbound;
import hearthcast.server.bootstrap.NewCluster;
import hearthcast.server.control.TestCluster;
import hearthcast.server.directory.SightingDesk;
import hearthcast.server.ledger.LedgerServer;
import hearthcast.transport.net.DatagramSocket;
import hearthcast.transport.net.Loop;
import hearthcast.transport.net.LoopEnv;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import java.util.zip.ZipOutputStream;
import org.agrona.IoUtil;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;

/** Real replicas, sockets and disks in one process, worked through the command line. */
abstract class LedgerStories {
    static final long ANN = HomeId.of(0, 0, 1);
    static final long BEN = HomeId.of(1, 0, 2);
    static final String HEADER = "box,receipts,bytes";

    @TempDir
    Path dir;

    final Map<Integer, LedgerServer> running = new HashMap<>();
    private final Map<Long, Verdict> verdicts = new ConcurrentHashMap<>();
    private final Loop loop = new Loop("boxes");
    TestCluster control;
    ClusterDir cluster;
    private LoopEnv env;
    volatile Keyring keys;
    private long batches;

    @AfterEach
    void stopAll() {
        stopLedger();
        loop.close();
        control.close();
    }

    static ClusterSpec withLedgers(ClusterSpec spec, List<Server> ledgers) {
        return new ClusterSpec(spec.capBytesPerS(), spec.regions(), spec.origins(), ledgers, spec.controls());
    }

    void restoreOnEachHost(String backup) throws IOException {
        restoreOnEachHost(backup, cluster.spec().ledgers());
    }

    void restoreOnEachHost(String backup, List<Server> lost) throws IOException {
        lose(lost);
        lost.forEach(server -> ledger("restore", backup, "--index", "" + server.index()));
        startLedger();
    }

    void stop(List<Server> replicas) {
        replicas.stream()
                .map(server -> running.remove(server.index()))
                .filter(Objects::nonNull)
                .toList()
                .parallelStream()
                .forEach(LedgerServer::close);
    }

    void lose(List<Server> replicas) {
        stop(replicas);
        replicas.forEach(server -> IoUtil.delete(cluster.dataDir(server).toFile(), false));
    }

    /** Waits until control keeps a sighting of the first group with so many receipts and periods. */
    void awaitSighting(long receipts, int periods) throws Exception {
        awaitSighting(receipts, periods, cluster.spec().controls());
    }

    void awaitSighting(long receipts, int periods, List<Server> servers) throws Exception {
        try (AdminClient admin = AdminClient.operator(cluster)) {
            for (Server server : servers) {
                TestCluster.eventually(
                        server.name() + " is told",
                        () -> Stream.of(admin.get(server, SightingDesk.ROUTE + "?group=0", SightingDesk.Report[].class))
                                .limit(1)
                                .anyMatch(told -> told.receipts() == receipts && told.periods() == periods));
            }
        }
    }

    void awaitProblem(List<Server> replicas, String text) throws Exception {
        try (AdminClient admin = AdminClient.operator(cluster)) {
            for (Server replica : replicas) {
                TestCluster.eventually(
                        replica.name() + " says: " + text,
                        () -> admin.get(replica, "/status", ServerStatus.class)
                                .problems()
                                .toString()
                                .contains(text));
            }
        }
    }

    static void copyFolder(Path from, Path to) throws IOException {
        IoUtil.delete(to.toFile(), false);
        try (Stream<Path> paths = Files.walk(from)) {
            for (Path path : paths.toList()) {
                Files.copy(path, to.resolve(from.relativize(path).toString()));
            }
        }
    }

    void start(int groups) throws IOException {
        start(NewCluster.init(
                dir.resolve("cluster"),
                TestCluster.builder().ledgerGroups(groups).build()));
    }

    void start(ClusterDir made) throws IOException {
        control = new TestCluster(made);
        cluster = control.dir();
        startLedger();
        keys = cluster.initialKeyring();
        DatagramSocket socket = DatagramSocket.bind(loop, Address.of(127 << 24 | 1, 0));
        env = new LoopEnv(loop, socket);
        loop.run(() -> socket.receive((datagram, length, _) -> {
            Inbound inbound = new Inbound();
            if (inbound.open(datagram, length, keys, new Mac()) && inbound.type() == SettledDecoder.TEMPLATE_ID) {
                SettledDecoder settled = inbound.read(new SettledDecoder());
                verdicts.put(settled.batch(), settled.verdicts().next().verdict());
            }
        }));
    }

    void startLedger() throws IOException {
        for (var server : cluster.spec().ledgers()) {
            if (!running.containsKey(server.index())) {
                running.put(
                        server.index(),
                        LedgerServer.start(cluster, server.index(), cluster.dataDir(server), List.of()));
            }
        }
    }

    void stopLedger() {
        running.values().parallelStream().forEach(LedgerServer::close);
        running.clear();
    }

    void credit(long box, int number) throws Exception {
        assertThat(submit(receipt(box, number), keys)).isEqualTo(Verdict.CREDITED);
    }

    /** Of one run in the first epoch. Ben's are for copies. */
    Receipt receipt(long box, int number) {
        Mac mac = new Mac();
        mac.useMasterKey(cluster.initialKeyring(), 0);
        long mint = mac.mintRun(box, 1, 0, 9, Worth.of(1_000, Chunks.COUNT), 16, box == BEN);
        mac.useHomeKey(cluster.initialKeyring(), 0, 9);
        return new Receipt(box, 1, number, 9, 0, 1_000, mint, mac.proof(mint, number, 1_000), Receipt.OF_RUN);
    }

    /** Sends one receipt to every replica until it is answered. */
    Verdict submit(Receipt receipt, Keyring boxKeys) throws Exception {
        return submit(receipt, boxKeys, cluster.spec().ledgerGroup(HomeId.ledgerGroup(receipt.box())));
    }

    Verdict submit(Receipt receipt, Keyring boxKeys, List<Server> inReach) throws Exception {
        long batch = batches++;
        TestCluster.eventually("answered", () -> {
            for (Server server : inReach) {
                loop.run(() -> new Submitter()
                        .send(env, server.address(), boxKeys.credentials(receipt.box()), batch, List.of(receipt)));
            }
            return verdicts.containsKey(batch);
        });
        return verdicts.get(batch);
    }

    void awaitLedger(long version) throws Exception {
        awaitAll("directory_version", (double) version);
    }

    void awaitAll(String metric, double least) throws Exception {
        awaitAll(metric, least, cluster.spec().ledgers());
    }

    void awaitAll(String metric, double least, List<Server> replicas) throws Exception {
        try (AdminClient admin = AdminClient.operator(cluster)) {
            TestCluster.eventually(
                    "all replicas have " + metric + " " + least,
                    () -> ServerSurvey.of(admin, replicas, Duration.ofSeconds(5)).answers().values().stream()
                                    .filter(status -> status.sum(metric) >= least)
                                    .count()
                            == ClusterSpec.REPLICAS);
        }
    }

    List<String> ledger(String... args) {
        StringWriter out = new StringWriter();
        StringWriter err = new StringWriter();
        assertThat(execute(out, err, args)).as(() -> err.toString()).isZero();
        return out.toString().lines().toList();
    }

    String refusal(String... args) {
        return complaint(2, args);
    }

    String complaint(int status, String... args) {
        StringWriter out = new StringWriter();
        StringWriter err = new StringWriter();
        assertThat(execute(out, err, args)).isEqualTo(status);
        assertThat(out.toString()).isEmpty();
        assertThat(err.toString()).hasLineCount(1);
        return err.toString();
    }

    int execute(StringWriter out, StringWriter err, String... args) {
        List<String> line = new ArrayList<>(List.of("ledger"));
        line.addAll(List.of(args));
        return hearthcast(out, err, line);
    }

    /** Returns a copy, converted. */
    String migrated(Path backup) throws IOException {
        Path copy = Files.copy(backup, dir.resolve(backup.getFileName()));
        migrate(copy.toString(), "--cluster-id", cluster.clusterId().toString());
        return copy.toString();
    }

    void migrate(String... args) {
        StringWriter err = new StringWriter();
        List<String> line = new ArrayList<>(List.of("migrate"));
        line.addAll(List.of(args));
        assertThat(hearthcast(new StringWriter(), err, line)).as(err::toString).isZero();
    }

    private int hearthcast(StringWriter out, StringWriter err, List<String> line) {
        line.addAll(List.of("--cluster", cluster.path().toString()));
        return Main.commandLine()
                .setOut(new PrintWriter(out, true))
                .setErr(new PrintWriter(err, true))
                .execute(line.toArray(String[]::new));
    }

    String backup(String name) {
        String file = dir.resolve(name).toString();
        ledger("backup", file);
        return file;
    }

    /** Leaves a version, a ceiling, a block of one row and the end mark, as 0.5.0 wrote them. */
    void cutAfterItsRow(Path payout) throws IOException {
        try (ZipInputStream in = new ZipInputStream(new ByteArrayInputStream(Files.readAllBytes(payout)));
                ZipOutputStream out = new ZipOutputStream(Files.newOutputStream(payout))) {
            out.setComment("cluster " + cluster.clusterId());
            out.putNextEntry(new ZipEntry(in.getNextEntry().getName()));
            out.write(in.readNBytes(1 + 5 * Long.BYTES + 2 * Integer.BYTES));
        }
    }
}
