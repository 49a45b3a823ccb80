package hearthcast.cli;

import hearthcast.BadInput;
import hearthcast.core.ledger.Balance;
import hearthcast.core.ledger.Periods;
import hearthcast.ledger.LedgerClient;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The subcommands of {@code ledger} that call a running ledger. */
final class LedgerTasks {
    private static final int OUTPUT_BUFFER_CHARS = 1 << 16;
    private static final int MOST_WAIT_S = 86_400;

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
            if (standard.checkError() || System.out.checkError()) {
                throw new BadInput("cannot write all of the result to standard output");
            }
        }

        abstract void run(LedgerClient ledger, PrintWriter out) throws IOException;
    }

    @Command(name = "export", description = "Prints box,receipts,bytes as CSV, for every box that has been credited.")
    static final class Export extends Task {
        @Option(names = "--period", paramLabel = "NAME", description = "Only this closed period. Default: all time.")
        @Nullable
        String period;

        @Override
        void run(LedgerClient ledger, PrintWriter out) throws IOException {
            ledger.export(period, csv(out));
        }
    }

    @Command(name = "balance", description = "Prints box,receipts,bytes as CSV, for one box.")
    static final class OneBalance extends Task {
        @Parameters(paramLabel = "BOX", description = "The box's id.")
        long box;

        @Override
        void run(LedgerClient ledger, PrintWriter out) throws IOException {
            cluster.open().spec().checkHome(box);
            csv(out).accept(ledger.balance(box));
        }
    }

    @Command(
            name = "close",
            description = {
                "Ends the open payout period and gives it a name. Safe to repeat.",
                "Only the last " + Periods.KEPT + " closed periods can be exported."
            })
    static final class ClosePeriod extends Task {
        @Parameters(paramLabel = "NAME", description = "For example, 2027-01.")
        String name;

        @Override
        void run(LedgerClient ledger, PrintWriter out) throws IOException {
            ledger.closePeriod(name);
            out.println("Period " + name + " is closed.");
        }
    }

    @Command(name = "periods", description = "Prints the closed payout periods as CSV.")
    static final class ListPeriods extends Task {
        @Override
        void run(LedgerClient ledger, PrintWriter out) throws IOException {
            List<Periods> groups = ledger.periods();
            out.print("period,group,closed_at,exportable\n");
            for (int group = 0; group < groups.size(); group++) {
                Periods periods = groups.get(group);
                for (int number = 0; number < periods.open(); number++) {
                    Periods.Closed period = periods.closed().get(number);
                    Instant at = Instant.ofEpochMilli(period.atMs());
                    out.print(period.name() + "," + group + "," + at + "," + periods.isKept(number) + "\n");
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
            ledger.backup(file);
            out.println("Saved " + file + ".");
        }
    }

    /** Every field is a number, so nothing needs quoting. */
    private static Consumer<Balance> csv(PrintWriter out) {
        out.print("box,receipts,bytes\n");
        return row -> out.print(row.box() + "," + row.receipts() + "," + row.bytes() + "\n");
    }
}
