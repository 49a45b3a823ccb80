package hearthcast.app.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.common.io.DurableFiles;
import hearthcast.protocol.auth.Appraisal;
import hearthcast.protocol.auth.DeviceId;
import hearthcast.protocol.auth.Mac;
import hearthcast.protocol.auth.Receipt;
import hearthcast.protocol.auth.Worth;
import hearthcast.protocol.message.Verdict;
import hearthcast.protocol.transfer.Chunks;
import hearthcast.server.accounts.AccountFiles;
import hearthcast.server.accounts.TokenIssuer;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A period's export names accounts and cheats, and the operator's entries change what it pays but no credit. */
class PayoutReviewTest extends LedgerStories {
    private static final String DETAIL = HEADER + ",account,held_bytes,adjusted_bytes,flags";
    private static final long HONEST = DeviceId.of(0, 0, 0, 1);
    private static final long CHEAT = DeviceId.of(0, 0, 1, 1);

    @Test
    void paddingIsHeldUntilTheOperatorDecides() throws Exception {
        start(1);
        new TokenIssuer(AccountFiles.of(cluster), (_, least, _) -> least)
                .issue(
                        Files.writeString(dir.resolve("devices.csv"), "device,account\na,\"Lee, Ann\"\nb,ben\n"),
                        _ -> {});
        claim(HONEST, 30_000_000);
        claim(CHEAT, 80_000_000);
        ledger("close", "jan");
        List<String> credit = ledger("export");

        assertThat(ledger("export", "--period", "jan"))
                .containsExactly(
                        DETAIL, HONEST + ",1,30000000,\"Lee, Ann\",0,0,", CHEAT + ",1,0,ben,80000000,0,padded");

        ledger("release", "cleared", "--period", "jan", "--box", "" + CHEAT);
        ledger("hold", "moved-out", "--period", "jan", "--box", "" + HONEST);
        Path file = Files.writeString(dir.resolve("less.csv"), "box,bytes\r\n" + CHEAT + ",-50000000\r\n");
        ledger("adjust", "less", "--period", "jan", "--file", file.toString());
        ledger("adjust", "less", "--period", "jan", "--box", "" + CHEAT, "--bytes", "-50000000");
        assertThat(refusal("adjust", "less", "--period", "jan", "--box", "" + CHEAT, "--bytes", "1"))
                .contains("never changed");
        assertThat(refusal("hold", "typo", "--period", "jan", "--box", "77")).contains("not in period");
        assertThat(refusal("hold", "early", "--period", "feb", "--box", "" + CHEAT))
                .contains("closed period");

        assertThat(ledger("export", "--period", "jan"))
                .containsExactly(
                        DETAIL,
                        HONEST + ",1,0,\"Lee, Ann\",30000000,0,held",
                        CHEAT + ",1,30000000,ben,0,-50000000,padded released adjusted");
        assertThat(ledger("export", "--period", "jan", "--split").getLast())
                .as("a payroll with two rates pays the adjustment too")
                .startsWith(CHEAT + ",1,30000000,30000000,0,ben,");
        assertThat(ledger("export"))
                .isEqualTo(credit)
                .containsExactly(HEADER, HONEST + ",1,30000000", CHEAT + ",1,80000000");

        DurableFiles.deleteTree(AccountFiles.of(cluster).folder());
        assertThat(refusal("export", "--period", "jan")).contains("lacks the account");
    }

    @Test
    void aHoldCountsInAnotherOperatorsFolderToo() throws Exception {
        start(1);
        claim(ANN, 30_000_000);
        ledger("close", "jan");
        copyFolder(cluster.payoutsDir(), dir.resolve("other"));
        ledger("hold", "moved-out", "--period", "jan", "--box", "" + ANN);
        copyFolder(dir.resolve("other"), cluster.payoutsDir());

        assertThat(ledger("export", "--period", "jan")).containsExactly(HEADER, ANN + ",1,0");

        DurableFiles.deleteTree(cluster.payoutsDir());
        assertThat(ledger("export", "--period", "jan")).containsExactly(HEADER, ANN + ",1,0");
        List<Integer> exits = Stream.of(5, 5, 7, 7)
                .map(bytes -> CompletableFuture.supplyAsync(
                        () -> execute(new StringWriter(), new StringWriter(), adjust("bonus", bytes)),
                        Thread::startVirtualThread))
                .toList()
                .stream()
                .map(CompletableFuture::join)
                .toList();
        assertThat(exits).as("four operators use one name at once").isIn(List.of(0, 0, 2, 2), List.of(2, 2, 0, 0));
        assertThat(ledger("export", "--period", "jan"))
                .containsExactly(HEADER, ANN + ",1," + (exits.getFirst() == 0 ? 5 : 7));
    }

    @Test
    void entriesOutlastARestoreInItsBackupOrInAnyFolderThatSawThem() throws Exception {
        start(1);
        claim(ANN, 30_000_000);
        ledger("close", "jan");
        copyFolder(cluster.payoutsDir(), dir.resolve("other"));
        ledger(adjust("backed-up", 1));
        String backup = dir.resolve("backup").toString();
        ledger("backup", backup);
        ledger("hold", "doubted", "--period", "jan", "--box", "" + ANN);
        ledger("release", "cleared", "--period", "jan", "--box", "" + ANN);
        ledger(adjust("repeated", 20));
        ledger(adjust("reused", 300));
        copyFolder(cluster.payoutsDir(), dir.resolve("first"));

        stopLedger();
        assertThat(complaint(1, "export", "--period", "jan", "--wait-s", "0")).contains("--offline");
        assertThat(ledger("export", "--period", "jan", "--offline")).containsExactly(HEADER, ANN + ",1,30000321");

        copyFolder(dir.resolve("other"), cluster.payoutsDir());
        restoreOnEachHost(backup);
        assertThat(refusal("export", "--period", "jan")).contains("ledger reconcile");
        ledger("reconcile", "--nothing-paid");
        assertThat(ledger("export", "--period", "jan")).containsExactly(HEADER, ANN + ",1,30000001");
        ledger("hold", "doubted", "--period", "jan", "--box", "" + ANN);
        ledger(adjust("repeated", 20));
        ledger(adjust("reused", 4_000));
        copyFolder(cluster.payoutsDir(), dir.resolve("other"));

        copyFolder(dir.resolve("first"), cluster.payoutsDir());
        assertThat(refusal("reconcile", "--nothing-paid")).contains("-reused.entry", "move that file away");
        copyFolder(dir.resolve("other"), cluster.payoutsDir());
        assertThat(ledger("export", "--period", "jan")).containsExactly(HEADER, ANN + ",1,30004021");
        assertThat(ledger("export", "--period", "jan", "--offline")).containsExactly(HEADER, ANN + ",1,30004021");
    }

    private static String[] adjust(String name, int bytes) {
        return new String[] {"adjust", name, "--period", "jan", "--box", "" + ANN, "--bytes", "" + bytes};
    }

    private void claim(long box, int bytes) throws Exception {
        Mac mac = new Mac();
        mac.useMasterKey(keys, 0);
        long mint = mac.mintRun(
                box,
                1,
                0,
                9,
                Worth.of(2_000_000, Chunks.COUNT),
                44,
                false,
                Appraisal.of(32_000_000, Appraisal.Pairing.DRAWN));
        mac.useHomeKey(keys, 0, 9);
        assertThat(submit(
                        new Receipt(box, 1, 43, 9, 0, bytes, mint, mac.totalProof(mint, 43, bytes), Receipt.TOTAL),
                        keys))
                .isEqualTo(Verdict.CREDITED);
    }
}
