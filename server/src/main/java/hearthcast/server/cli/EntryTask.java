package hearthcast.server.cli;

import hearthcast.BadInput;
import hearthcast.core.ledger.Amendment;
import hearthcast.core.ledger.Amendment.Action;
import hearthcast.core.ledger.Amendment.Row;
import hearthcast.server.control.BoxListFile;
import hearthcast.server.csv.CsvFile;
import hearthcast.server.ledger.LedgerClient;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The subcommands of {@code ledger} that add an entry to a closed period. */
abstract class EntryTask extends LedgerTasks.Task {
    private static final Pattern BYTES = Pattern.compile("[+-]?\\d{1,15}");

    @Parameters(
            paramLabel = "ENTRY",
            description = "A name for this entry, such as case-17. Repeating it changes nothing.")
    String name;

    @Option(
            names = "--period",
            required = true,
            paramLabel = "NAME",
            description = "A period that is closed, and not yet paid.")
    String period;

    @Option(names = "--box", paramLabel = "ID", description = "As in `ledger export`. May be repeated.")
    Set<Long> named = new LinkedHashSet<>();

    @Option(
            names = "--file",
            paramLabel = "FILE",
            description = "Instead, CSV with a column `box`, and to adjust, `bytes`.")
    @Nullable
    Path file;

    private final Action action;

    EntryTask(Action action) {
        this.action = action;
    }

    List<Row> rows() {
        return each(0);
    }

    @Override
    final void run(LedgerClient ledger, PrintWriter out) throws IOException {
        if (named.isEmpty() == (file == null)) {
            throw new BadInput("give either --box ID or --file FILE");
        }
        List<Row> rows = rows();
        boolean isNew = payouts(ledger).amend(new Amendment(period, name, Amendment.UNPLACED, action, rows));
        out.println("Period " + period + (isNew ? " now has" : " already had") + " the entry " + name
                + ". Boxes in it: " + rows.size() + ".");
    }

    final List<Row> each(long bytes) {
        return (file == null ? named : BoxListFile.read(file))
                .stream().map(box -> new Row(box, bytes)).toList();
    }

    @Command(name = "hold", description = "Holds back all that a period would pay some boxes. Their credit stays.")
    static final class HoldPay extends EntryTask {
        HoldPay() {
            super(Action.HOLD);
        }
    }

    @Command(name = "release", description = "Has a period pay some boxes all their credit, whatever held it.")
    static final class ReleasePay extends EntryTask {
        ReleasePay() {
            super(Action.RELEASE);
        }
    }

    @Command(
            name = "adjust",
            description = "Adds to what a period pays some boxes, or takes from it, as to correct an earlier one.")
    static final class AdjustPay extends EntryTask {
        @Option(names = "--bytes", paramLabel = "N", description = "With --box. A negative number takes pay back.")
        @Nullable
        String bytes;

        AdjustPay() {
            super(Action.ADJUST);
        }

        @Override
        List<Row> rows() {
            if (file == null && bytes != null) {
                return each(parseBytes(bytes, "--"));
            } else if (file == null || bytes != null) {
                throw new BadInput("give --bytes N with --box, and not with --file");
            }
            Set<Long> left = new HashSet<>(BoxListFile.read(file));
            List<Row> rows = new ArrayList<>();
            CsvFile.read(file, List.of("box", "bytes"), row -> {
                long box = Long.parseLong(row.values().getFirst());
                if (!left.remove(box)) {
                    throw new BadInput(row.where() + "an earlier row names the same box");
                }
                rows.add(new Row(box, parseBytes(row.values().getLast(), row.where())));
            });
            return rows;
        }

        private static long parseBytes(String text, String where) {
            if (!BYTES.matcher(text).matches()) {
                throw new BadInput(where + "bytes are a whole number of up to 15 digits, not '" + text + "'");
            }
            return Long.parseLong(text);
        }
    }
}
