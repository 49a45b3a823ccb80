package hearthcast.server.cli;

import hearthcast.BadInput;
import hearthcast.core.ledger.Earned;
import hearthcast.core.ledger.Payroll;
import hearthcast.core.ledger.Statement;
import hearthcast.core.ledger.Wage;
import hearthcast.server.accounts.AccountFiles;
import hearthcast.server.accounts.AccountNames;
import hearthcast.server.cluster.ClusterDir;
import hearthcast.server.csv.CsvLine;
import hearthcast.server.ledger.Amendments;
import hearthcast.server.ledger.BenchAccounts;
import hearthcast.server.ledger.LedgerClient;
import hearthcast.server.ledger.Payouts;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "export", description = "Prints box,receipts,bytes as CSV, for every box that has been credited.")
final class ExportTask extends LedgerTasks.Task {
    @Option(
            names = "--period",
            paramLabel = "NAME",
            description = "Only what this closed period pays. Default: all credit.")
    @Nullable
    String period;

    /**
     * Shows viewers' bytes apart from copies'. Off, since it adds two columns that a payroll's import may not
     * expect. Turn it on to pay the two at different rates. It adds a function, and no gain was measured. See
     * journal/switches.md.
     */
    @Option(
            names = "--split",
            description = "Adds viewer_bytes and copy_bytes: what went to viewers, and to other boxes.")
    boolean split;

    @Option(names = "--held", description = "With --period: prints what the period holds back, and not what it pays.")
    boolean held;

    /**
     * Shows whom to pay, and why pay is held. Off until the cluster has made tokens, since a payroll from before those expects three
     * columns. Turn it on to review a pilot's flags. It adds a function, and no gain was measured. See journal/collusion.md.
     */
    @Option(
            names = "--detail",
            description =
                    "With --period: adds account, held_bytes, adjusted_bytes and flags. Default: on once `tokens` has run.")
    boolean detail;

    /**
     * Exports a saved period with no ledger. Off, since it misses what other folders have entered since this one last asked. Turn it on
     * if the ledger is down and you know of no such entry. It lifts a refusal, and no gain was measured. See journal/period-entries.md.
     */
    @Option(
            names = "--offline",
            description =
                    "With --period: needs no ledger, and misses holds and adjustments that this folder has not seen.")
    boolean offline;

    private long boxesHeld;
    private long homesFlagged;

    @Override
    void run(LedgerClient ledger, PrintWriter out) throws IOException {
        ClusterDir folder = cluster.open();
        BenchAccounts invented = new BenchAccounts(folder.spec());
        if (period != null) {
            exportPeriod(period, folder, payouts(ledger), invented, out);
        } else if (held || detail || offline) {
            throw new BadInput((held ? "--held" : detail ? "--detail" : "--offline") + " needs --period NAME");
        } else {
            printHeader(out);
            ledger.exportTotals(invented.passes(List.of(row -> out.print(CsvLine.of(fields(row.credit(), 0))))));
        }
        PrintWriter err = command.commandLine().getErr();
        if (invented.leftOut() > 0) {
            err.println("Left out " + invented.leftOut() + " accounts that `bench ledger` invented.");
        }
        if (boxesHeld > 0 && !held) {
            err.println(
                    "Boxes whose pay is held: " + boxesHeld + ". Add --held to list them; `ledger release` pays them.");
        }
        if (homesFlagged > 0 && !detail) {
            err.println("Homes that are flagged: " + homesFlagged + ". Add --detail to see why.");
        }
    }

    private void exportPeriod(String name, ClusterDir folder, Payouts payouts, BenchAccounts invented, PrintWriter out)
            throws IOException {
        AccountNames accounts = new AccountNames(AccountFiles.of(folder));
        Amendments entries = offline
                ? payouts.copiedAmendments(name)
                : payouts.amendments(name, command.commandLine().getErr()::println);
        Payroll payroll = new Payroll(folder.spec().ledgerGroups());
        detail |= !accounts.isEmpty();
        printHeader(out);
        Consumer<Amendments.Amended> rows = row -> print(row, accounts, out);
        List<Consumer<Statement>> passes = new ArrayList<>(payroll.passes(wage -> rows.accept(entries.apply(wage))));
        // A missing account has to stop it before the first row.
        entries.adjustedBoxes().forEach(accounts::of);
        passes.set(0, passes.getFirst().andThen(row -> accounts.of(row.credit().box())));
        payouts.export(name, invented.passes(passes));
        if (detail) {
            payroll.flaggedWithoutCredit().stream().map(entries::apply).forEach(rows);
        }
        entries.rest().forEach(rows);
    }

    private void print(Amendments.Amended row, AccountNames accounts, PrintWriter out) {
        Wage wage = row.wage();
        long heldBytes = wage.held().bytes();
        boxesHeld += heldBytes > 0 ? 1 : 0;
        homesFlagged += wage.flags().isEmpty() ? 0 : 1;
        if (held && heldBytes == 0) {
            return;
        }
        List<Object> fields = held ? fields(wage.held(), 0) : fields(wage.paid(), row.adjustedBytes());
        if (detail) {
            String flags = wage.flags().stream()
                    .map(flag -> flag.name().toLowerCase(Locale.ROOT))
                    .collect(Collectors.joining(" "));
            fields.addAll(List.of(accounts.of(wage.credit().box()), heldBytes, row.adjustedBytes(), flags));
        }
        out.print(CsvLine.of(fields));
    }

    private void printHeader(PrintWriter out) {
        out.print(LedgerTasks.HEADER
                + (split ? ",viewer_bytes,copy_bytes" : "")
                + (detail ? ",account,held_bytes,adjusted_bytes,flags\n" : "\n"));
    }

    private List<Object> fields(Earned row, long adjustedBytes) {
        long bytes = row.bytes() + adjustedBytes;
        List<Object> fields = new ArrayList<>(List.of(row.box(), row.receipts(), bytes));
        if (split) {
            fields.addAll(List.of(bytes - row.copyBytes(), row.copyBytes()));
        }
        return fields;
    }
}
