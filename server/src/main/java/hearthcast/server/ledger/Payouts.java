package hearthcast.server.ledger;

import hearthcast.BadInput;
import hearthcast.client.cluster.ClusterDir;
import hearthcast.core.ledger.Earned;
import hearthcast.core.ledger.GroupStanding;
import hearthcast.core.ledger.Moment;
import hearthcast.core.ledger.Periods;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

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

    /**
     * What a close found.
     *
     * @param wasClosed every group had closed the period before
     * @param hasCeiling false if an earlier attempt gave the period another than was asked for now
     * @param alsoSaved earlier periods that this folder lacked, as after a close that was cut short
     */
    public record Closing(boolean wasClosed, Optional<Instant> ended, boolean hasCeiling, List<String> alsoSaved) {}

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
    public Closing close(String name, Ceiling ceiling) throws IOException {
        LedgerRoutes.checkedName(name);
        files.requireWritable();
        try {
            return closeInTurn(name, ceiling);
        } catch (IOException e) {
            throw new IOException(
                    e.getMessage() + "; period " + name + " may have ended, so repeat this with the same name", e);
        }
    }

    private Closing closeInTurn(String name, Ceiling ceiling) throws IOException {
        return files.whileLocked(() -> {
            List<String> savedBefore = files.names();
            reconciliation.catchUp();
            PeriodSpans spans = closable();
            reconciliation.requireNoPeriodLost();
            boolean isNew = !spans.knows(name);
            boolean wasWhole =
                    !isNew && (files.has(name) || spans.unclosed(name).isEmpty());
            // The ledger ignores a close if it has closed another since the list was read, which may be unsaved.
            for (spans = finishKept(); !spans.knows(name); spans = finishKept()) {
                begin(name, ceiling, spans);
            }
            if (!files.has(name)) {
                throw missing(name);
            }
            return new Closing(
                    wasWhole,
                    ended(name, spans).map(end -> Instant.ofEpochMilli(end.ledgerMs())),
                    isNew || hasCeiling(name, ceiling, spans),
                    files.names().stream()
                            .filter(other -> !other.equals(name) && !savedBefore.contains(other))
                            .toList());
        });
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
        return Reconciliation.spans(groups);
    }

    /** In the first group, so that of two closes at once only one begins. */
    private void begin(String name, Ceiling ceiling, PeriodSpans spans) throws IOException {
        if (spans.names().stream().anyMatch(name::equalsIgnoreCase)) {
            throw new BadInput("a period's name differs from " + name
                    + " only in case, and some disks would give the two one file");
        }
        Moment now = ledger.now();
        ledger.closePeriod(
                0,
                name,
                now,
                spans.groups().size(),
                ceiling.bytes(spans.began(), foundedMs, now),
                spans.groups().getFirst().open());
    }

    private boolean closesAnother(PeriodSpans spans) throws IOException {
        for (String name : spans.kept()) {
            List<Integer> unclosed = files.has(name) ? List.of() : spans.unclosed(name);
            if (!unclosed.isEmpty() && spans.countsAsPaid(name)) {
                throw new BadInput(
                        "some ledger groups count period " + name + " as paid, but not group " + unclosed.getFirst()
                                + ": copy the payouts/ that has it here, or run `hearthcast ledger reconcile --paid "
                                + name + "`");
            }
            if (!unclosed.isEmpty() && spans.isKeptByAllThatKnow(name)) {
                Moment ended = spans.ended(name).orElseThrow();
                long first = spans.closings(name)
                        .mapToLong(Periods.Closed::ceilingBytes)
                        .min()
                        .orElseThrow();
                Moment now = ledger.now();
                for (int group : unclosed) {
                    Periods ours = spans.groups().get(group);
                    long ceilingBytes = Ceiling.extended(first, ours.began(), foundedMs, ended, now);
                    ledger.closePeriod(group, name, ended, spans.span(name), ceilingBytes, ours.open());
                }
                return true;
            }
        }
        return false;
    }

    private Optional<Moment> ended(String name, PeriodSpans spans) {
        return spans.ended(name).or(() -> files.ending(name, 0).map(BalanceStream.Ending::at));
    }

    /** Only bytes are recorded, so this looks for an earlier end from which that rate gives them. */
    private boolean hasCeiling(String name, Ceiling ceiling, PeriodSpans spans) throws IOException {
        Optional<Long> recorded = spans.closings(name)
                .map(Periods.Closed::ceilingBytes)
                .min(Long::compare)
                .or(() -> files.ending(name, 0).map(BalanceStream.Ending::ceilingBytes));
        Optional<Moment> ended = ended(name, spans);
        Stream<Moment> starts = spans.names().reversed().stream()
                .filter(other -> !other.equals(name))
                .flatMap(other -> ended(other, spans).stream());
        if (recorded.isEmpty() || ended.isEmpty()) {
            return false;
        }
        return Stream.concat(Stream.of(Moment.UNKNOWN), starts)
                        .anyMatch(began -> ceiling.gives(recorded.get(), began, foundedMs, ended.get()))
                || (spans.names().indexOf(name) == 0
                        && ceiling.gaveFirst(recorded.get(), foundedMs, ended.get(), ledger.now()));
    }

    private BadInput missing(String name) {
        return new BadInput("period " + name + " is no longer kept in the ledger, and " + files.file(name)
                + " is missing: copy it from the cluster folder with which the period was closed");
    }
}
