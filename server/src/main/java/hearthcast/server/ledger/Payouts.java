package hearthcast.server.ledger;

import hearthcast.BadInput;
import hearthcast.client.cluster.ClusterDir;
import hearthcast.core.ledger.Doubt;
import hearthcast.core.ledger.Earned;
import hearthcast.core.ledger.Periods;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Payout periods across all groups, so that each credit is in exactly one payout whatever is added, mistyped or restored.
 *
 * <p>The first group closes first, and records how many groups the period spans. Each period is then saved in
 * {@link PayoutFiles}, which also tell a restored group that its open period has been paid.
 */
public final class Payouts {
    static final String IN_DOUBT =
            "the ledger was restored, and cannot know what was paid after its backup: run `hearthcast"
                    + " ledger reconcile` with --paid NAME for each period paid since, or with --nothing-paid";

    private static final String TWICE_RESTORED =
            "the backup was taken while an earlier restore was unreconciled, and holds credit that was earned between the"
                    + " two: add --closed-after-backup yes if any of these periods was closed after it was taken, or no";

    private final LedgerClient ledger;
    private final PayoutFiles files;

    public Payouts(ClusterDir cluster, LedgerClient ledger) {
        this.ledger = ledger;
        this.files = new PayoutFiles(cluster);
    }

    /** Ends the open period under this name, and saves it. Repeating it changes nothing, or finishes a partial attempt. */
    public void close(String name) throws IOException {
        LedgerRoutes.checkedName(name);
        files.requireWritable();
        List<Periods> groups = catchUp();
        for (int group = 0; group < groups.size(); group++) {
            if (groups.get(group).inDoubt()) {
                throw new BadInput(IN_DOUBT);
            }
            List<String> forgotten = forgottenFiles(groups, group);
            if (!forgotten.isEmpty()) {
                String saved = forgotten.getFirst();
                throw new BadInput(
                        "ledger group " + group + " is older than " + files.file(saved)
                                + ", so its open period may have" + " been paid: `hearthcast ledger reconcile --paid "
                                + saved
                                + "` counts all of it as paid. If its restore was reconciled already, move that file away instead");
            }
        }
        for (int group = 0; group < groups.size(); group++) {
            // It may have been reconciled from a folder without the saved periods.
            passOnLeases(group, groups.get(group), groups.get(group).forgotten());
        }
        for (String kept : groups.stream().flatMap(Payouts::kept).distinct().toList()) {
            finish(kept);
        }
        if (groups.stream().noneMatch(periods -> periods.knows(name))) {
            ledger.closePeriod(0, name, groups.size());
            finish(name);
        }
        ledger.backup(files.backup());
    }

    /** Lets restored groups learn from the saved periods that they are behind. Returns each group's periods. */
    public List<Periods> catchUp() throws IOException {
        List<Periods> groups = ledger.periods();
        for (int group = 0; group < groups.size(); group++) {
            List<String> forgotten = groups.get(group).inDoubt() ? forgottenFiles(groups, group) : List.of();
            if (!forgotten.isEmpty()) {
                ledger.reconcile(group, forgotten, passOnLeases(group, groups.get(group), forgotten));
            }
        }
        return ledger.periods();
    }

    /**
     * Takes the operator's word for what was paid after a backup. Returns the periods that the ledger learned of.
     *
     * @param carried counts only where the saved periods do not tell
     */
    public List<String> reconcile(List<String> paid, Doubt.Carried carried) throws IOException {
        paid.forEach(LedgerRoutes::checkedName);
        List<Periods> groups = ledger.periods();
        for (String name : paid) {
            if (!files.has(name) && groups.stream().noneMatch(periods -> periods.inDoubt() || periods.knows(name))) {
                throw new BadInput("no period named " + name + " is known, and no restore is waiting to be reconciled");
            }
        }
        List<String> learned = new ArrayList<>();
        // The first group goes last, because what it knows decides for the others if this has to be repeated.
        for (int group : ledger.allGroups().reversed()) {
            Periods periods = groups.get(group);
            List<String> forgotten = new ArrayList<>(forgottenFiles(groups, group));
            if (periods.inDoubt()) {
                paid.stream()
                        .filter(name ->
                                !periods.knows(name) && !files.has(name) && maySpan(groups.getFirst(), name, group))
                        .forEach(forgotten::add);
            }
            if (periods.inDoubt() || forgotten.stream().anyMatch(paid::contains)) {
                Doubt.Carried known =
                        periods.inDoubt() ? passOnLeases(group, periods, forgotten) : Doubt.Carried.UNKNOWN;
                if (!ledger.reconcile(group, forgotten, known) && !ledger.reconcile(group, forgotten, carried)) {
                    throw new BadInput(TWICE_RESTORED);
                }
                learned.addAll(forgotten);
            }
        }
        return learned.stream().distinct().toList();
    }

    /** No row is delivered unless all can be. */
    public void export(String name, Consumer<Earned> rows) throws IOException {
        if (files.has(LedgerRoutes.checkedName(name))) {
            files.read(name, rows);
            return;
        }
        List<Periods> groups = ledger.periods();
        if (groups.stream().noneMatch(periods -> periods.knows(name))) {
            throw new BadInput("no period named " + name + " has been closed; `hearthcast ledger periods` lists them");
        }
        if (!unclosed(groups, name).isEmpty()) {
            throw new BadInput(
                    "closing period " + name + " was cut short; `hearthcast ledger close " + name + "` finishes it");
        }
        Archive.Source source = source(groups, name)
                .orElseThrow(() ->
                        new BadInput("period " + name + " is no longer kept in the ledger, and " + files.file(name)
                                + " is missing: copy it from the cluster folder with which the period was closed"));
        LedgerClient.export(source, rows);
    }

    public boolean isExportable(List<Periods> groups, String name) {
        return files.has(name)
                || (unclosed(groups, name).isEmpty() && source(groups, name).isPresent());
    }

    /** Tells a restored group which leases the latest close had paid. One that has no use for that stops it at once. */
    private Doubt.Carried passOnLeases(int group, Periods periods, List<String> forgotten) {
        if (forgotten.isEmpty() || !files.hasBackupOf(group)) {
            return Doubt.Carried.UNKNOWN;
        }
        Predicate<Periods> isLater = periods.inDoubt()
                ? theirs -> theirs.hasMoreThan(periods)
                : theirs -> forgotten.stream().allMatch(theirs::knows);
        Periods latest = Archive.BACKUP.read(
                files.backup(),
                group,
                entry -> AccountsFormat.readIf(entry, isLater, chunk -> {
                    try {
                        return ledger.rememberPaid(group, chunk);
                    } catch (IOException e) {
                        throw new UncheckedIOException(e);
                    }
                }));
        return forgotten.stream().allMatch(latest::knows) ? Doubt.Carried.CHECKED : Doubt.Carried.UNKNOWN;
    }

    /** Closes the period in the groups that it spans, and saves it if they still hold it. */
    private void finish(String name) throws IOException {
        if (files.has(name)) {
            Archive.PAYOUT.verify(files.file(name));
            return;
        }
        List<Periods> groups = ledger.periods();
        for (int group : unclosed(groups, name)) {
            ledger.closePeriod(group, name, span(groups.getFirst(), name));
        }
        Optional<Archive.Source> source = source(ledger.periods(), name);
        if (source.isPresent()) {
            files.save(name, source.get());
        }
    }

    /** Empty if a group that closed the period no longer holds it, or may have forgotten it. */
    private Optional<Archive.Source> source(List<Periods> groups, String name) {
        List<Integer> holders = ledger.allGroups().stream()
                .filter(group -> groups.get(group).knows(name))
                .toList();
        boolean isWhole = (groups.getFirst().knows(name) || !groups.getFirst().inDoubt())
                && holders.stream().map(groups::get).allMatch(periods -> periods.isKept(periods.find(name)));
        return isWhole ? Optional.of(ledger.payout(name, holders)) : Optional.empty();
    }

    /** The saved periods that this group once closed and does not know. */
    private List<String> forgottenFiles(List<Periods> groups, int group) throws IOException {
        return files.names().stream()
                .filter(name -> !groups.get(group).knows(name) && files.covers(name, group))
                .toList();
    }

    private static List<Integer> unclosed(List<Periods> groups, String name) {
        int span = span(groups.getFirst(), name);
        if (span > groups.size()) {
            throw new BadInput("period " + name + " spans " + span + " ledger groups, but this cluster.toml lists "
                    + groups.size());
        }
        return IntStream.range(0, span)
                .filter(group -> !groups.get(group).knows(name))
                .boxed()
                .toList();
    }

    /** False for a group that was added after the period was closed. */
    private static boolean maySpan(Periods first, String name, int group) {
        return !first.knows(name) || group < span(first, name);
    }

    private static int span(Periods first, String name) {
        int period = first.find(name);
        return period < 0 ? 0 : first.closed().get(period).groups();
    }

    private static Stream<String> kept(Periods periods) {
        return periods.closed().stream()
                .skip(Math.max(0, periods.open() - Periods.KEPT))
                .map(Periods.Closed::name);
    }
}
