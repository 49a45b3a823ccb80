package hearthcast.app.cli;

import hearthcast.BadInput;
import hearthcast.common.io.DurableFiles;
import hearthcast.common.io.Mbps;
import hearthcast.core.ledger.Balance;
import hearthcast.core.ledger.Earned;
import hearthcast.core.ledger.Periods;
import hearthcast.core.ledger.UnreconciledRestore;
import hearthcast.daemon.cli.Options;
import hearthcast.server.accounts.AccountFiles;
import hearthcast.server.csv.CsvLine;
import hearthcast.server.ledger.BenchAccounts;
import hearthcast.server.ledger.Ceiling;
import hearthcast.server.ledger.LedgerClient;
import hearthcast.server.ledger.Payouts;
import hearthcast.server.ledger.Reconciliation;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The subcommands of {@code ledger} that call a running ledger. */
final class LedgerTasks {
    private static final String HEADER = "box,receipts,bytes";
    private static final int OUTPUT_BUFFER_CHARS = 1 << 16;
    private static final int MOST_WAIT_S = 86_400;

    /** A box's own default upload rate, so no box that keeps to that is ever held. */
    private static final int CEILING_MBPS = 20;

    private LedgerTasks() {}

    abstract static class Task implements Runnable {
        @Spec
        CommandSpec command;

        @Mixin
        ClusterOption cluster;

        @Option(
                names = "--wait-s",
                defaultValue = "30",
                paramLabel = "S",
                description = "How long to wait for a leader. Default: ${DEFAULT-VALUE}.")
        int waitS;

        /** Output is buffered, and a header written before a failure never appears. */
        @Override
        public final void run() {
            Options.requireWithin("--wait-s", waitS, 0, MOST_WAIT_S);
            PrintWriter standard = command.commandLine().getOut();
            PrintWriter out = new PrintWriter(new BufferedWriter(standard, OUTPUT_BUFFER_CHARS));
            try (LedgerClient ledger = new LedgerClient(cluster.open(), Duration.ofSeconds(waitS))) {
                run(ledger, out);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            out.flush();
        }

        abstract void run(LedgerClient ledger, PrintWriter out) throws IOException;

        final Payouts payouts(LedgerClient ledger) {
            return new Payouts(cluster.open(), ledger);
        }
    }

    @Command(name = "export", description = "Prints box,receipts,bytes as CSV, for every box that has been credited.")
    static final class Export extends Task {
        @Option(names = "--period", paramLabel = "NAME", description = "Only this closed period. Default: all time.")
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

        @Option(
                names = "--held",
                description =
                        "With --period: prints what the period holds back above its ceiling, and not what it pays.")
        boolean held;

        /**
         * Names the subscriber of each box. Off, since it adds a column that a payroll's import may not expect. Turn it on
         * once devices have tokens. It adds a function, and no gain was measured. See journal/device-tokens.md.
         */
        @Option(
                names = "--accounts",
                description = "Adds account: whom the box's token names, by the lists in accounts/.")
        boolean namesAccounts;

        private LongFunction<String> accounts = _ -> "";
        private long boxesWithoutAccount;
        private long boxesHeld;

        @Override
        void run(LedgerClient ledger, PrintWriter out) throws IOException {
            if (held && period == null) {
                throw new BadInput("--held needs --period NAME");
            }
            accounts = namesAccounts ? AccountFiles.of(cluster.open()).byBox() : accounts;
            out.print(HEADER + (split ? ",viewer_bytes,copy_bytes" : "") + (namesAccounts ? ",account\n" : "\n"));
            Payouts.Pass rows = (row, ceilingBytes) -> {
                boolean isOver = row.bytes() > ceilingBytes;
                boxesHeld += isOver ? 1 : 0;
                if (isOver || !held) {
                    print(held ? row.held(ceilingBytes) : row.payable(ceilingBytes), out);
                }
            };
            BenchAccounts invented = new BenchAccounts(cluster.open().spec());
            if (period == null) {
                ledger.exportTotals(invented.passes(rows));
            } else {
                payouts(ledger).export(period, invented.passes(rows));
            }
            if (invented.leftOut() > 0) {
                command.commandLine()
                        .getErr()
                        .println("Left out " + invented.leftOut() + " accounts that `bench ledger` invented.");
            }
            if (namesAccounts && boxesWithoutAccount > 0) {
                command.commandLine()
                        .getErr()
                        .println("Boxes with no account: " + boxesWithoutAccount
                                + ". They used the shared token, or their list is missing from accounts/.");
            }
            if (boxesHeld > 0 && !held) {
                command.commandLine()
                        .getErr()
                        .println("Boxes that earned more than the period's ceiling: " + boxesHeld
                                + ". The excess is held; add --held to list it.");
            }
        }

        private void print(Earned row, PrintWriter out) {
            String account = accounts.apply(row.balance().box());
            boxesWithoutAccount += account.isEmpty() ? 1 : 0;
            out.print(csv(row.balance())
                    + (split ? "," + (row.bytes() - row.copyBytes()) + "," + row.copyBytes() : "")
                    + (namesAccounts ? "," + CsvLine.of(List.of(account)) : "\n"));
        }
    }

    @Command(name = "balance", description = "Prints box,receipts,bytes as CSV, for one box.")
    static final class OneBalance extends Task {
        @Parameters(paramLabel = "BOX", description = "The box's id.")
        long box;

        @Override
        void run(LedgerClient ledger, PrintWriter out) throws IOException {
            cluster.open().spec().checkHome(box);
            out.print(HEADER + "\n" + csv(ledger.balance(box)) + "\n");
        }
    }

    @Command(
            name = "close",
            description = {
                "Ends the open payout period and gives it a name. Safe to repeat.",
                "It is saved under payouts/ in the cluster folder, from where it can always be exported."
            })
    static final class ClosePeriod extends Task {
        @Parameters(paramLabel = "NAME", description = "For example, 2027-01.")
        String name;

        @Option(
                names = "--ceiling-mbps",
                paramLabel = "MBPS",
                description =
                        "Pays no box for more than this rate over the whole period. Default: " + CEILING_MBPS + ".")
        @Nullable
        BigDecimal statedMbps;

        /**
         * Lets a period close after a calendar has jumped. Off, since nothing checks it. Turn it on when close asks for
         * it. It lifts a refusal, and no gain was measured. See journal/bugs/ceiling_mixes_calendars.md.
         */
        @Option(
                names = "--length-s",
                paramLabel = "S",
                description = "The period's length, for its ceiling. It says when it needs this.")
        @Nullable
        Integer lengthS;

        @Override
        void run(LedgerClient ledger, PrintWriter out) throws IOException {
            BigDecimal ceilingMbps = statedMbps == null ? BigDecimal.valueOf(CEILING_MBPS) : statedMbps;
            Options.requireWithin("--ceiling-mbps", ceilingMbps, 0, Mbps.MAX);
            if (Mbps.toBytesPerS(ceilingMbps) == 0) {
                throw new BadInput("--ceiling-mbps must be above 0, or the period would pay nothing");
            }
            if (lengthS != null && lengthS < 0) {
                throw new BadInput("--length-s must not be negative");
            }
            Duration length = lengthS == null ? null : Duration.ofSeconds(lengthS);
            Payouts.Closing closing = payouts(ledger).close(name, new Ceiling(Mbps.toBytesPerS(ceilingMbps), length));
            for (String other : closing.alsoSaved()) {
                command.commandLine()
                        .getErr()
                        .println(
                                "An earlier close ended period " + other
                                        + ", and it is now saved here. Its credit is in no other period: pay it, unless that is done.");
            }
            String when = closing.ended()
                    .map(at -> " at " + at.truncatedTo(ChronoUnit.SECONDS))
                    .orElse("");
            if (!closing.hasCeiling() && (statedMbps != null || lengthS != null)) {
                throw new BadInput("period " + name + " was closed" + when + " with another ceiling, which cannot be"
                        + " changed; `hearthcast ledger export --period " + name
                        + " --held` lists what that holds back");
            }
            out.println(
                    closing.wasClosed()
                            ? "Period " + name + " was already closed" + when
                                    + ". Nothing more was closed, and credit since then needs a new name."
                            : "Period " + name + " is closed.");
        }
    }

    @Command(name = "reconcile", description = "Tells a restored ledger which periods were paid after its backup.")
    static final class Reconcile extends Task {
        @Option(names = "--paid", paramLabel = "NAME", description = "A period that was paid. Repeat it for each.")
        List<String> paid = new ArrayList<>();

        @Option(names = "--nothing-paid", description = "No period was paid after the backup.")
        boolean nothingPaid;

        @Option(
                names = "--closed-after-backup",
                paramLabel = "yes|no",
                description = "Whether any of them was closed after the backup was taken. It says when it needs this.")
        @Nullable
        String closedAfter;

        /**
         * Lets periods close again without the last close's backup. Off, since a receipt may then be paid twice. Turn
         * it on only if that file is lost for good. It lifts a refusal, and no gain was measured. See
         * journal/bugs/known_replay_paid_twice.md.
         */
        @Option(
                names = "--accept-replays",
                description =
                        "Go on without the last close's latest.backup, though a receipt that a box sends again may be paid twice.")
        boolean acceptsReplays;

        /**
         * Lets a ledger go on from a close of another history. Off, since it gives up credit that boxes earned. Turn it
         * on only when reconcile asks for it and no better backup exists. It lifts a refusal, and no gain was measured.
         * See journal/bugs/known_newer_backup_never_paid.md.
         */
        @Option(
                names = "--accept-loss",
                description = "Give up credit that cannot be told from what was paid. It says when it needs this.")
        boolean acceptsLoss;

        @Override
        void run(LedgerClient ledger, PrintWriter out) throws IOException {
            if (paid.isEmpty() != nothingPaid) {
                throw new BadInput("give either --paid NAME or --nothing-paid");
            }
            UnreconciledRestore.Carried carried = switch (closedAfter) {
                case null -> UnreconciledRestore.Carried.UNKNOWN;
                case "yes" -> UnreconciledRestore.Carried.PAID;
                case "no" -> UnreconciledRestore.Carried.UNPAID;
                default -> throw new BadInput("--closed-after-backup takes yes or no");
            };
            Reconciliation reconciliation = new Reconciliation(cluster.open(), ledger);
            List<String> learned =
                    reconciliation.reconcile(new Reconciliation.Word(paid, carried, acceptsReplays, acceptsLoss));
            out.println(
                    learned.isEmpty()
                            ? "The open period is unchanged, and the next close pays all of it."
                            : "The credit that the backup held open counts as paid in " + String.join(", ", learned)
                                    + ".");
            reconciliation
                    .obstacle(ledger.standings())
                    .ifPresent(why -> out.println("No period can be closed yet, because " + why + "."));
        }
    }

    @Command(name = "periods", description = "Prints the closed payout periods as CSV.")
    static final class ListPeriods extends Task {
        @Override
        void run(LedgerClient ledger, PrintWriter out) throws IOException {
            Payouts payouts = payouts(ledger);
            List<Periods> groups = ledger.periods();
            out.print("period,group,closed_at,exportable\n");
            for (int group = 0; group < groups.size(); group++) {
                Periods periods = groups.get(group);
                for (Periods.Closed period : periods.closed()) {
                    Instant at = Instant.ofEpochMilli(period.atMs());
                    out.print(period.name() + "," + group + "," + at + "," + payouts.isExportable(groups, period.name())
                            + "\n");
                }
                for (String name : periods.forgotten()) {
                    out.print(name + "," + group + ",," + payouts.isExportable(groups, name) + "\n");
                }
            }
        }
    }

    @Command(name = "backup", description = "Saves the whole ledger to a new file while it runs.")
    static final class TakeBackup extends Task {
        @Parameters(paramLabel = "FILE", description = "A file that does not exist yet.")
        Path file;

        @Override
        void run(LedgerClient ledger, PrintWriter out) throws IOException {
            DurableFiles.requireNew(file);
            try {
                if (ledger.periods().stream().anyMatch(Periods::inDoubt)) {
                    new Reconciliation(cluster.open(), ledger).catchUp();
                    if (ledger.periods().stream().noneMatch(Periods::inDoubt)) {
                        out.println(
                                "Reconciled the restore from payouts/. If another folder has closed a period since, run `hearthcast ledger reconcile --paid NAME`.");
                    }
                }
            } catch (BadInput refusal) {
                out.println("The restore is still unreconciled, because " + refusal.getMessage() + ".");
            }
            ledger.backup(file);
            out.println("Saved " + file + ".");
        }
    }

    /** Every field is a number, so nothing needs quoting. */
    private static String csv(Balance row) {
        return row.box() + "," + row.receipts() + "," + row.bytes();
    }
}
