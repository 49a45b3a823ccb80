package hearthcast.server.ledger;

import hearthcast.BadInput;
import hearthcast.client.cluster.ClusterDir;
import hearthcast.core.ledger.Earned;
import hearthcast.core.ledger.GroupStanding;
import hearthcast.core.ledger.Moment;
import hearthcast.core.ledger.Periods;
import java.io.IOException;
import java.util.List;
import java.util.Optional;

/**
 * Payout periods across all groups, so that each credit is in exactly one payout whatever is added, mistyped or restored.
 *
 * <p>A period is closed in every group that it spans, then the {@link LatestClose} is saved, and then the period's own file.
 * So a period that can be paid from {@link PayoutFiles} has the evidence of its leases beside it.
 */
public final class Payouts {
    /** Takes each box's whole credit, and the most of it that the period pays. */
    public interface Pass {
        void accept(Earned row, long ceilingBytes);
    }

    private final long foundedMs;
    private final LedgerClient ledger;
    private final PayoutFiles files;
    private final Reconciliation reconciliation;

    public Payouts(ClusterDir cluster, LedgerClient ledger) {
        this.foundedMs = cluster.foundedMs();
        this.ledger = ledger;
        this.files = new PayoutFiles(cluster);
        this.reconciliation = new Reconciliation(cluster, ledger);
    }

    /** Ends the open period under this name, and saves it. Repeating it changes nothing, or finishes a partial attempt. */
    public void close(String name, Ceiling ceiling) throws IOException {
        LedgerRoutes.checkedName(name);
        files.requireWritable();
        files.whileLocked(() -> {
            reconciliation.catchUp();
            // The ledger ignores a close if it has closed another since the list was read, which may be unsaved.
            for (PeriodSpans spans = finishKept(); !spans.knows(name); spans = finishKept()) {
                List<Periods> groups = spans.groups();
                if (groups.getFirst().names().stream().anyMatch(name::equalsIgnoreCase)) {
                    throw new BadInput("a period's name differs from " + name
                            + " only in case, and some disks would give the two one file");
                }
                Moment now = ledger.now();
                long ceilingBytes = ceiling.bytes(groups.getFirst().began(), foundedMs, now);
                ledger.closePeriod(
                        0,
                        name,
                        now,
                        groups.size(),
                        ceilingBytes,
                        groups.getFirst().open());
            }
        });
        if (!files.has(name)) {
            throw missing(name);
        }
    }

    /** Gives all rows to each pass in turn. No row is delivered unless all can be. */
    public void export(String name, List<Pass> passes) throws IOException {
        if (files.has(LedgerRoutes.checkedName(name))) {
            passes.forEach(rows -> files.read(name, rows));
            return;
        }
        PeriodSpans spans = new PeriodSpans(ledger.periods());
        if (!spans.knows(name)) {
            throw new BadInput("no period named " + name + " has been closed; `hearthcast ledger periods` lists them");
        }
        if (!spans.unclosed(name).isEmpty()) {
            throw new BadInput(
                    "closing period " + name + " was cut short; `hearthcast ledger close " + name + "` finishes it");
        }
        if (spans.holders(name).isEmpty()) {
            throw missing(name);
        }
        LedgerClient.export(ledger.payout(name, spans.holders(name)), passes);
    }

    public boolean isExportable(List<Periods> groups, String name) {
        return files.has(name) || !new PeriodSpans(groups).holders(name).isEmpty();
    }

    /** Closes each period that the ledger still holds in all the groups that it spans, and saves it. Returns what it saw. */
    private PeriodSpans finishKept() throws IOException {
        PeriodSpans spans = closable();
        while (closesAnother(spans)) {
            spans = closable();
        }
        LatestClose latest = files.latestIfSound();
        List<Periods> groups = spans.groups();
        if (!ledger.allGroups().stream()
                .allMatch(group -> groups.get(group).closedNames().stream().allMatch(latest.periods(group)::knows))) {
            ledger.backup(files.backup());
        }
        for (String name : spans.kept()) {
            if (files.has(name)) {
                Archive.PAYOUT.verify(files.file(name));
            } else if (!spans.holders(name).isEmpty()) {
                files.save(name, ledger.payout(name, spans.holders(name)));
            }
        }
        return spans;
    }

    private PeriodSpans closable() throws IOException {
        List<GroupStanding> groups = ledger.standings();
        Optional<String> obstacle = reconciliation.obstacle(groups);
        if (obstacle.isPresent()) {
            throw new BadInput(obstacle.get());
        }
        return new PeriodSpans(groups.stream().map(GroupStanding::periods).toList());
    }

    private boolean closesAnother(PeriodSpans spans) throws IOException {
        for (String name : spans.kept()) {
            List<Integer> unclosed = files.has(name) ? List.of() : spans.unclosed(name);
            for (int group : unclosed) {
                ledger.closePeriod(
                        group,
                        name,
                        new Moment(spans.closed(name).atMs(), 0),
                        spans.span(name),
                        spans.closed(name).ceilingBytes(),
                        spans.groups().get(group).open());
            }
            if (!unclosed.isEmpty()) {
                return true;
            }
        }
        return false;
    }

    private BadInput missing(String name) {
        return new BadInput("period " + name + " is no longer kept in the ledger, and " + files.file(name)
                + " is missing: copy it from the cluster folder with which the period was closed");
    }
}
