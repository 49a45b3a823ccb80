package hearthcast.app.cluster;

import static hearthcast.server.control.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.client.admin.AdminClient;
import hearthcast.client.admin.ServerStatus;
import hearthcast.client.cluster.Server;
import hearthcast.protocol.message.Verdict;
import hearthcast.server.bootstrap.Replicas;
import hearthcast.server.directory.LedgerMark;
import org.agrona.IoUtil;
import org.junit.jupiter.api.Test;

class BlankLedgerTest extends LedgerStories {
    @Test
    void threeFoldersAsInitMadeThemWaitForABackupOnceTheGroupHasGivenCredit() throws Exception {
        start(1);
        credit(ANN, 0);
        String backup = dir.resolve("backup").toString();
        ledger("backup", backup);
        eventually("control knows", () -> LedgerMark.isIn(control.control().listing(), 0));
        stopLedger();
        for (Server replica : cluster.spec().ledgers()) {
            IoUtil.delete(cluster.dataDir(replica).toFile(), false);
            Replicas.create(cluster.clusterId(), replica, cluster.dataDir(replica));
        }

        startLedger();

        try (AdminClient admin = AdminClient.operator(cluster)) {
            for (Server replica : cluster.spec().ledgers()) {
                eventually(
                        "it asks for a backup",
                        () -> admin.get(replica, "/status", ServerStatus.class)
                                .problems()
                                .toString()
                                .contains("restore a backup on all three"));
            }
        }
        restoreOnEachHost(backup);
        assertThat(submit(receipt(ANN, 0), keys)).isEqualTo(Verdict.CREDITED);
    }
}
