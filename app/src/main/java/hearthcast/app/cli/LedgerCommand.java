package hearthcast.app.cli;

import hearthcast.client.cluster.ClusterDir;
import hearthcast.client.cluster.Role;
import hearthcast.server.ledger.LedgerServer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine.Command;

@Command(
        name = "ledger",
        description =
                "Runs one ledger replica, which credits boxes' receipts; or, with a command, works on the ledger.",
        subcommands = {
            LedgerTasks.Export.class,
            LedgerTasks.OneBalance.class,
            LedgerTasks.ClosePeriod.class,
            LedgerTasks.Reconcile.class,
            LedgerTasks.ListPeriods.class,
            LedgerTasks.TakeBackup.class,
            RestoreCommand.OfLedger.class,
            FoundCommand.class
        })
public final class LedgerCommand extends ReplicaCommand {
    LedgerCommand() {
        super(Role.LEDGER);
    }

    @Override
    void serve(ClusterDir cluster, int index, Path data, List<InetSocketAddress> peers) throws IOException {
        LedgerServer server = LedgerServer.start(cluster, index, data, peers);
        Runtime.getRuntime().addShutdownHook(new Thread(server::close));
        server.failure().join();
    }
}
