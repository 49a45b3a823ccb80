package hearthcast.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.cli.Main;
import hearthcast.cluster.ClusterDir;
import hearthcast.control.TestCluster;
import hearthcast.core.Address;
import hearthcast.core.auth.HomeId;
import hearthcast.core.auth.Keyring;
import hearthcast.core.auth.Mac;
import hearthcast.core.auth.Receipt;
import hearthcast.core.auth.Worth;
import hearthcast.core.ledger.Submitter;
import hearthcast.core.transfer.Chunks;
import hearthcast.core.wire.Inbound;
import hearthcast.net.DatagramSocket;
import hearthcast.net.Loop;
import hearthcast.net.LoopEnv;
import hearthcast.wire.SettledDecoder;
import hearthcast.wire.Verdict;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.agrona.IoUtil;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Real replicas, sockets and disks in one process, worked through the command line. */
class LedgerClusterTest {
    private static final long ANN = HomeId.of(0, 0, 1);
    private static final long BEN = HomeId.of(1, 0, 2);
    private static final String HEADER = "box,receipts,bytes";

    @TempDir
    Path dir;

    private final Map<Integer, LedgerServer> running = new HashMap<>();
    private final Map<Long, Verdict> verdicts = new ConcurrentHashMap<>();
    private final Loop loop = new Loop("boxes");
    private TestCluster control;
    private ClusterDir cluster;
    private LoopEnv env;
    private long batches;

    @AfterEach
    void stopAll() {
        stopLedger();
        loop.close();
        control.close();
    }

    @Test
    void retriedReceiptIsCreditedOnceAfterFailoverSnapshotAndALostDisk() throws Exception {
        start(1);
        assertThat(ledger("export")).containsExactly(HEADER);
        credit(ANN, 0);
        try (LedgerClient client = new LedgerClient(cluster)) {
            client.snapshot(0);
            TestCluster.eventually(
                    "all have a snapshot",
                    () -> client.health(0).stream()
                            .allMatch(health -> health.orElseThrow().snapshots() > 0));
            credit(ANN, 1);
            int leader = client.leader(0).orElseThrow();
            running.remove(leader).close();
            credit(ANN, 1);
            credit(ANN, 2);
            stopLedger();
            IoUtil.delete(cluster.dataDir(cluster.spec().ledgers().get(leader)).toFile(), false);
        }
        assertThat(complaint(1, "export", "--wait-s", "0")).contains("ledger-0 does not answer");
        startLedger();
        credit(ANN, 0);
        credit(ANN, 2);
        assertThat(ledger("export")).containsExactly(HEADER, ANN + ",3,3000");
    }

    @Test
    void twoGroupsArePaidByPeriodBackedUpAndRestored() throws Exception {
        start(2);
        credit(ANN, 0);
        credit(BEN, 0);
        ledger("close", "2027-01");
        credit(ANN, 1);
        credit(ANN, 2);
        ledger("close", "2027-02");
        credit(BEN, 1);
        ledger("close", "2027-02");
        assertThat(ledger("export", "--period", "2027-01")).containsExactly(HEADER, ANN + ",1,1000", BEN + ",1,1000");
        assertThat(ledger("export", "--period", "2027-02")).containsExactly(HEADER, ANN + ",2,2000");
        assertThat(ledger("balance", "" + BEN)).containsExactly(HEADER, BEN + ",2,2000");
        assertThat(ledger("balance", "12345")).containsExactly(HEADER, "12345,0,0");
        assertThat(refusal("export", "--period", "2026-12")).contains("no period named 2026-12");
        assertThat(refusal("close", "=1+1")).contains("a period's name");
        assertThat(refusal("balance", "" + HomeId.of(2, 0, 1))).contains("not the id of a box");

        Path backup = dir.resolve("ledger.backup");
        ledger("backup", backup.toString());
        assertThat(refusal("backup", backup.toString())).contains("exists already");
        assertThat(refusal("restore", backup.toString())).contains("is running");
        credit(ANN, 3);
        ledger("close", "2027-03");
        assertThat(ledger("export", "--period", "2027-01")).containsExactly(HEADER, ANN + ",1,1000", BEN + ",1,1000");
        stopLedger();

        byte[] bytes = Files.readAllBytes(backup);
        bytes[150] ^= 1;
        Path damaged = Files.write(dir.resolve("damaged"), bytes);
        assertThat(refusal("restore", damaged.toString())).contains("not a usable ledger backup");
        assertThat(ledger("restore", backup.toString())).contains("Restored ledger-5");
        startLedger();
        credit(ANN, 2);
        assertThat(ledger("export")).containsExactly(HEADER, ANN + ",3,3000", BEN + ",2,2000");
        assertThat(ledger("export", "--period", "2027-02")).containsExactly(HEADER, ANN + ",2,2000");
        assertThat(ledger("periods")).hasSize(5);
    }

    private void start(int groups) throws IOException {
        control = new TestCluster(
                dir.resolve("cluster"),
                TestCluster.builder().ledgerGroups(groups).build());
        cluster = control.dir();
        startLedger();
        Keyring keys = cluster.initialKeyring();
        DatagramSocket socket = DatagramSocket.bind(loop, Address.of(127 << 24 | 1, 0));
        env = new LoopEnv(loop, socket::send);
        loop.run(() -> socket.receive((datagram, length, _) -> {
            Inbound inbound = new Inbound();
            if (inbound.open(datagram, length, keys, new Mac()) && inbound.type() == SettledDecoder.TEMPLATE_ID) {
                SettledDecoder settled = inbound.read(new SettledDecoder());
                verdicts.put(settled.batch(), settled.verdicts().next().verdict());
            }
        }));
    }

    private void startLedger() throws IOException {
        for (var server : cluster.spec().ledgers()) {
            running.put(
                    server.index(), LedgerServer.start(cluster, server.index(), cluster.dataDir(server), List.of()));
        }
    }

    private void stopLedger() {
        running.values().parallelStream().forEach(LedgerServer::close);
        running.clear();
    }

    /** Sends one receipt to every replica until it is acknowledged. */
    private void credit(long box, int number) throws Exception {
        Keyring keys = cluster.initialKeyring();
        Mac mac = new Mac();
        mac.useMasterKey(keys, 0);
        long mint = mac.mint(box, 1, number, 9, Worth.of(1_000, Chunks.COUNT));
        mac.useHomeKey(keys, 0, 9);
        List<Receipt> receipt = List.of(new Receipt(box, 1, number, 9, 0, 1_000, mint, mac.proof(mint, 1_000)));
        long batch = batches++;
        TestCluster.eventually("acknowledged", () -> {
            for (var server : cluster.spec().ledgerGroup(HomeId.ledgerGroup(box))) {
                loop.run(() -> new Submitter().send(env, server.address(), keys.credentials(box), batch, receipt));
            }
            return verdicts.containsKey(batch);
        });
        assertThat(verdicts.get(batch)).isEqualTo(Verdict.CREDITED);
    }

    private List<String> ledger(String... args) {
        StringWriter out = new StringWriter();
        StringWriter err = new StringWriter();
        assertThat(execute(out, err, args)).as(() -> err.toString()).isZero();
        return out.toString().lines().toList();
    }

    private String refusal(String... args) {
        return complaint(2, args);
    }

    private String complaint(int status, String... args) {
        StringWriter out = new StringWriter();
        StringWriter err = new StringWriter();
        assertThat(execute(out, err, args)).isEqualTo(status);
        assertThat(out.toString()).isEmpty();
        assertThat(err.toString()).hasLineCount(1);
        return err.toString();
    }

    private int execute(StringWriter out, StringWriter err, String... args) {
        List<String> line = new ArrayList<>(List.of("ledger"));
        line.addAll(List.of(args));
        line.addAll(List.of("--cluster", cluster.path().toString()));
        return Main.commandLine()
                .setOut(new PrintWriter(out, true))
                .setErr(new PrintWriter(err, true))
                .execute(line.toArray(String[]::new));
    }
}
