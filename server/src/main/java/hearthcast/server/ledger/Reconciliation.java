package hearthcast.server.ledger;

import hearthcast.BadInput;
import hearthcast.client.cluster.ClusterDir;
import hearthcast.core.ledger.Ancestry;
import hearthcast.core.ledger.GroupStanding;
import hearthcast.core.ledger.Moment;
import hearthcast.core.ledger.Periods;
import hearthcast.core.ledger.Settlement;
import hearthcast.core.ledger.UnreconciledRestore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Tells groups of the periods that were closed after their backups. Credit counts as paid only on the evidence of the
 * {@link LatestClose} or on the operator's {@link Word}. With neither it refuses, and says what it needs.
 */
public final class Reconciliation {
    static final String IN_DOUBT =
            "the ledger was restored, and cannot know what was paid after its backup: run `hearthcast"
                    + " ledger reconcile` with --paid NAME for each period paid since, or with --nothing-paid";

    private static final String TWICE_RESTORED =
            "the backup was taken while an earlier restore was unreconciled, and holds credit that was earned between the"
                    + " two: give `hearthcast ledger reconcile` --closed-after-backup yes if any period that it lacks was"
                    + " closed after it was taken, or no";

    /**
     * Each part counts only where the saved periods do not tell.
     *
     * @param acceptsReplays a receipt that a box sends again may be paid twice
     * @param acceptsLoss credit that cannot be told from what was paid is given up
     */
    public record Word(
            List<String> paid, UnreconciledRestore.Carried carried, boolean acceptsReplays, boolean acceptsLoss) {
        private static final Word NONE = new Word(List.of(), UnreconciledRestore.Carried.UNKNOWN, false, false);
    }

    private final LedgerClient ledger;
    private final PayoutFiles files;

    public Reconciliation(ClusterDir cluster, LedgerClient ledger) {
        this.ledger = ledger;
        this.files = new PayoutFiles(cluster);
    }

    /** Returns the periods that the ledger learned of. */
    public List<String> reconcile(Word word) throws IOException {
        word.paid().forEach(LedgerRoutes::checkedName);
        List<Integer> forgetful = forgetful();
        List<GroupStanding> groups = ledger.standings();
        LatestClose latest = latest(groups);
        for (String name : word.paid()) {
            if (!files.has(name)
                    && forgetful.isEmpty()
                    && groups.stream()
                            .noneMatch(ours ->
                                    ours.recallsRestore() || ours.periods().knows(name))) {
                throw new BadInput(
                        "no period named " + name
                                + " is known, and no restore is waiting to be reconciled. If another cluster folder closed it, copy that folder's payouts/ here");
            }
        }
        Set<String> learned = new LinkedHashSet<>();
        for (int group : ledger.allGroups()) {
            learned.addAll(settle(group, groups, latest, word, forgetful.contains(group)));
        }
        for (int group : forgetful) {
            ledger.forgetPeriodsBeyond(group, ledger.periods(group).names().size());
        }
        return List.copyOf(learned);
    }

    /** A group that went on from old disks is in no doubt, and this folder may know no more than it does. */
    void requireNoPeriodLost() throws IOException {
        List<Integer> forgetful = forgetful();
        if (!forgetful.isEmpty()) {
            throw new BadInput("ledger group " + forgetful.getFirst()
                    + " has lost a period that it once closed, and would pay its credit again: copy the payouts/ that has"
                    + " it here, and run `hearthcast ledger reconcile` with --paid NAME for each lost period that was"
                    + " paid, or with --nothing-paid");
        }
    }

    /** The groups that know fewer periods than they were seen to. They are read second, since a close may come between. */
    private List<Integer> forgetful() throws IOException {
        List<Integer> seen = ledger.allGroups().parallelStream()
                .map(group -> ledger.mostPeriodsSeen(group).orElse(0))
                .toList();
        List<GroupStanding> groups = ledger.standings();
        return ledger.allGroups().stream()
                .filter(group ->
                        seen.get(group) > groups.get(group).periods().names().size())
                .toList();
    }

    /** Reconciles the groups that the cluster folder shows to be behind, so far as that needs no word. */
    public void catchUp() throws IOException {
        List<GroupStanding> groups = ledger.standings();
        LatestClose latest = latest(groups);
        for (int group : ledger.allGroups()) {
            GroupStanding ours = groups.get(group);
            boolean isBehind = ours.basis().isCaughtUp()
                    || latest.isNewsTo(group, ours)
                    || !files.unknownTo(group, ours.periods()).isEmpty();
            if (isBehind && !(ours.periods().inDoubt() && isStale(group, groups, latest))) {
                settle(group, groups, latest, Word.NONE, false);
            }
        }
    }

    /** Whether there may be a period, as another folder's, of which neither this group nor the folder knows. */
    private boolean isStale(int group, List<GroupStanding> groups, LatestClose latest) throws IOException {
        Periods ours = groups.get(group).periods();
        Set<String> known = new HashSet<>(ours.names());
        known.addAll(latest.periods(group).names());
        known.addAll(files.unknownTo(group, ours));
        return !known.containsAll(spans(groups).missedBy(group))
                || ledger.mostPeriodsSeen(group).orElse(Integer.MAX_VALUE) > known.size();
    }

    static PeriodSpans spans(List<GroupStanding> groups) {
        return new PeriodSpans(groups.stream().map(GroupStanding::periods).toList());
    }

    /** Why no period can be closed yet, if that is so. */
    public Optional<String> obstacle(List<GroupStanding> groups) {
        if (groups.stream().anyMatch(ours -> ours.periods().inDoubt())) {
            return Optional.of(IN_DOUBT);
        }
        return groups.stream().filter(ours -> !ours.mayClose()).findFirst().map(ours -> {
            List<String> names = ours.basis().unchecked();
            String accept = "`hearthcast ledger reconcile --paid " + names.getLast() + " --accept-replays`";
            return "the ledger cannot tell which receipts " + String.join(" and ", names)
                    + " paid, so one that a box sent again after the restore would be paid twice: "
                    + (ours.takesNotes() && ours.carry() != GroupStanding.Carry.UNNOTED
                            ? "copy the last close's " + files.backup() + " into place, or if it is lost, run " + accept
                            : "it has no notes to hold against that close, so run " + accept);
        });
    }

    /** A damaged file stops nothing while no group needs it, since the next close replaces it. */
    private LatestClose latest(List<GroupStanding> groups) throws IOException {
        LatestClose latest = groups.stream().allMatch(GroupStanding::mayClose) ? files.latestIfSound() : files.latest();
        files.saveFrom(latest);
        return latest;
    }

    private List<String> settle(
            int group, List<GroupStanding> groups, LatestClose latest, Word word, boolean isForgetful)
            throws IOException {
        GroupStanding ours = groups.get(group);
        boolean hasEvidence = latest.isNewsTo(group, ours);
        List<String> proven = hasEvidence ? latest.periods(group).names() : List.of();
        Set<String> missed = new LinkedHashSet<>(proven);
        missed.addAll(files.unknownTo(group, ours.periods()));
        if (ours.recallsRestore() || isForgetful) {
            word.paid().stream()
                    .filter(name -> !files.has(name) && maySpan(name, group, groups, latest, word))
                    .forEach(missed::add);
        }
        missed.removeIf(ours.periods()::knows);
        if (missed.isEmpty() && !hasEvidence && !ours.recallsRestore()) {
            return List.of();
        }
        List<String> news = List.copyOf(missed);
        if (!ours.recallsRestore()) {
            if (word.acceptsReplays()
                    && !word.acceptsLoss()
                    && !ours.periods().forgotten().isEmpty()) {
                ledger.settle(group, new Settlement(List.of(), Ancestry.EMPTY, news, word.carried(), true));
                return news;
            }
            if (!word.acceptsLoss()) {
                throw new BadInput(rolledBack(group, ours.periods(), news.getFirst()));
            }
            ours = ledger.rollBack(group, ours.periods().open());
        }

        List<String> unproven =
                news.stream().filter(name -> !proven.contains(name)).toList();
        if (!unproven.isEmpty() && ours.basis().unchecked().isEmpty() && Collections.disjoint(unproven, word.paid())) {
            throw new BadInput(
                    "ledger group " + group + " does not know " + files.file(unproven.getFirst()) + ", and nor does "
                            + latest.file()
                            + ": if that period was closed after the backup, run `hearthcast ledger reconcile --paid "
                            + unproven.getFirst() + "`, and if not, move the file away");
        }
        boolean adopts = hasEvidence
                && ours.takesNotes()
                && proven.containsAll(ours.periods().closedNames());
        boolean writesOff = adopts
                || !news.isEmpty()
                || (word.acceptsReplays() && ours.basis().awaitsLeases());
        if (hasEvidence && writesOff && !word.acceptsLoss() && !latest.continues(group, ours)) {
            throw new BadInput("ledger group " + group + " was restored from a backup that " + otherHistory(latest)
                    + ": `hearthcast ledger reconcile --paid " + proven.getLast()
                    + (word.acceptsReplays() ? " --accept-replays" : "")
                    + " --accept-loss` goes on from that close, and gives up what only the backup held");
        }
        List<String> said = adopts ? unproven : news;
        boolean needsWord = switch (ours.carry()) {
            case NONE -> false;
            case NOTED -> !said.isEmpty();
            case UNNOTED -> !said.isEmpty() || adopts;
        };
        if (needsWord && word.carried() == UnreconciledRestore.Carried.UNKNOWN) {
            throw new BadInput(TWICE_RESTORED);
        }

        UnreconciledRestore.Basis basis = ours.basis();
        if (word.acceptsReplays() && !word.acceptsLoss() && (basis.unchecked().isEmpty() || basis.awaitsLeases())) {
            requirePaid(
                    group,
                    Stream.concat(basis.unchecked().stream(), news.stream())
                            .filter(name -> !proven.contains(name))
                            .toList(),
                    adopts ? latest.history(group) : basis.history());
        }
        Moment ended = lastEnd(group, ours, unproven, hasEvidence ? latest.periods(group) : Periods.NONE);
        Settlement told = new Settlement(
                adopts ? proven : List.of(),
                adopts ? adopt(group, latest) : Ancestry.EMPTY,
                said,
                word.carried(),
                word.acceptsReplays(),
                ended);
        Periods after = ledger.settle(group, told).periods();
        if (after.inDoubt() || !news.stream().allMatch(after::knows)) {
            throw new IOException(
                    "ledger group " + group
                            + " ran out of room for notes meanwhile, or has taken a later close; run this again, from the folder of the last close");
        }
        return news;
    }

    /** Once periods close again, these have for good paid all that was open. That takes one which is known to have followed from it. */
    private void requirePaid(int group, List<String> names, Ancestry history) {
        if (!names.isEmpty()
                && history.receipts() > 0
                && names.stream()
                        .flatMap(name -> files.ending(name, group).stream())
                        .noneMatch(end -> history.isWithin(end.history()))) {
            throw new BadInput("nothing shows that " + String.join(" or ", names) + " paid all that ledger group "
                    + group
                    + " held open, and a period that was closed after the restore of another backup has not: copy "
                    + files.file(names.getLast()) + " and the last close's " + files.backup()
                    + " into place, or if they are lost, run `hearthcast ledger reconcile --paid " + names.getLast()
                    + " --accept-replays --accept-loss`, which gives up whatever only this backup held");
        }
    }

    /**
     * When the last of the periods that a group is told of ended. If no file says, the open period is taken to begin now, since it
     * keeps only credit that was given after the restore.
     */
    private Moment lastEnd(int group, GroupStanding ours, List<String> unproven, Periods shown) throws IOException {
        List<Moment> ends = new ArrayList<>(List.of(shown.began()));
        if (!ours.basis().unchecked().stream().allMatch(shown::knows)) {
            ends.add(ours.periods().began());
        }
        for (String name : unproven) {
            Optional<BalanceStream.Ending> saved = files.ending(name, group);
            ends.add(saved.isPresent() ? saved.get().at() : ledger.now());
        }
        return Collections.max(ends, Comparator.comparingLong(Moment::ledgerMs));
    }

    static String otherHistory(LatestClose latest) {
        return "the close in " + latest.file()
                + " is not known to follow from, so nothing tells which of its credit was paid";
    }

    private Ancestry adopt(int group, LatestClose latest) throws IOException {
        try {
            latest.forEachChunk(group, chunk -> {
                try {
                    ledger.adopt(group, chunk, latest.periods(group));
                } catch (IOException e) {
                    throw new UncheckedIOException(e); // or it would pass for the file's fault
                }
            });
        } catch (UncheckedIOException e) {
            throw e.getCause();
        }
        return latest.history(group);
    }

    private String rolledBack(int group, Periods periods, String name) {
        String command = "`hearthcast ledger reconcile --paid " + name;
        return "ledger group " + group + " is older than " + files.file(name)
                + ", and cannot tell how much of its open period that paid: " + command
                + " --accept-loss` counts all of it as paid"
                + (periods.forgotten().isEmpty()
                        ? ""
                        : ". If its restore was reconciled with --paid and only this name was left out, " + command
                                + " --accept-replays` adds it");
    }

    /** False only if the group is known to have been added after the period was closed. */
    private static boolean maySpan(String name, int group, List<GroupStanding> groups, LatestClose latest, Word word) {
        PeriodSpans saved = new PeriodSpans(latest.periods());
        int span = Math.max(saved.span(name), spans(groups).span(name));
        if (span > 0) {
            return group < span;
        }
        if (saved.knows(name)) {
            return group == 0 || latest.periods(group).knows(name);
        }
        Periods ours = groups.get(group).periods();
        Optional<Periods> closer = groups.stream()
                .map(GroupStanding::periods)
                .filter(periods -> periods.find(name) >= 0)
                .findFirst();
        if (closer.isEmpty() || group == 0 || ours.knows(name)) {
            return true;
        }
        // The first release recorded no span. The group's own periods may show whether it came before or after.
        if (ours.open() > 0) {
            return closer.get().closedNames().stream()
                    .takeWhile(earlier -> !earlier.equals(name))
                    .anyMatch(ours::knows);
        }
        if (word.carried() == UnreconciledRestore.Carried.UNKNOWN) {
            throw new BadInput("the release that closed " + name + " did not record whether ledger group " + group
                    + " was there yet: give `hearthcast ledger reconcile` --closed-after-backup yes if it was closed"
                    + " after that group's backup was taken, or no");
        }
        return word.carried() == UnreconciledRestore.Carried.PAID;
    }
}
