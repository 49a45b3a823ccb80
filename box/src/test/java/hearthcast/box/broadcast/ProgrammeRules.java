package hearthcast.box.broadcast;

import hearthcast.client.index.TitleIndex;
import hearthcast.core.catalog.Title;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** The rules that span players: when a programme may give way to another, and that an event's past and a recording only grow. */
final class ProgrammeRules {
    /** Programmes that have to end in one recording. Its sets are by whether they are of the MPD. */
    private static final class Occasion {
        final Map<Boolean, Set<Shot>> given = Map.of(false, new LinkedHashSet<>(), true, new LinkedHashSet<>());
        final Map<Boolean, Set<Shot>> recorded = Map.of(false, new LinkedHashSet<>(), true, new LinkedHashSet<>());

        List<Shot> allGiven() {
            List<Shot> all = new ArrayList<>(given.get(false));
            all.addAll(given.get(true));
            return all;
        }
    }

    final Excuses excuses;
    final Debts debts;
    final FileRules files;

    private final Staging stage;
    private final List<DrawnEncoder> encoders;
    private final Map<Long, Occasion> byProgramme = new HashMap<>();
    private final List<Occasion> occasions = new ArrayList<>(List.of(new Occasion()));
    private long unpublishedMs = -1;

    ProgrammeRules(Staging stage, List<DrawnEncoder> encoders) {
        this.stage = stage;
        this.encoders = encoders;
        excuses = new Excuses(stage);
        debts = new Debts(stage, excuses);
        files = new FileRules(stage);
    }

    /** Either encoder's shot will do for it. */
    static String momentOf(Shot shot) {
        return shot.rendition + " " + shot.moment;
    }

    static Set<String> momentsOf(Collection<Shot> shots) {
        return shots.stream().map(ProgrammeRules::momentOf).collect(Collectors.toSet());
    }

    boolean hasAnyEncoderEnded() {
        return encoders.stream().anyMatch(DrawnEncoder::hasEverEnded);
    }

    /** Whether the current edition has. */
    boolean hasEnded() {
        return hasEnded(stage.control().current());
    }

    private boolean hasEnded(Title edition) {
        TitleIndex index = edition == null ? null : stage.origins().lastIndex(edition.id());
        return index != null && index.hasEnded();
    }

    void onUnpublished() {
        unpublishedMs = stage.nowMs();
        occasions.add(new Occasion());
        debts.forgive();
    }

    /** @param before null if the name had no edition */
    void onListed(Title before, Title title, DrawnEncoder encoder, long processStartMs) {
        if (before != null && before.id() == title.id()) {
            return;
        }
        excuses.onListed(
                title.id(), occasions.getLast().allGiven().stream().anyMatch(shot -> !shot.encoder.equals(encoder.id)));
        boolean isNew = before == null || before.programme() != title.programme();
        stage.log("edition " + title.id() + (isNew ? ", a new programme" : ""));
        if (before == null && processStartMs < unpublishedMs) {
            stage.breach("unpublish-undone", "by a publisher that began at " + processStartMs);
        } else if (before != null && isNew && !hasEnded(before) && !excuses.mayBeginAfresh()) {
            stage.breach("programme-broken", "by edition " + title.id());
        } else if (before != null && isNew && hasEnded(before) && isAnotherOccasion(encoder)) {
            occasions.add(new Occasion());
        }
        byProgramme.put(title.programme(), occasions.getLast());
    }

    /** An encoder that lists some of what was played has the same event again, unless it has gone on and is running. */
    private boolean isAnotherOccasion(DrawnEncoder encoder) {
        List<Shot> given = occasions.getLast().allGiven();
        int last = given.stream().mapToInt(shot -> shot.moment).max().orElse(-1);
        return encoder.listed().stream().noneMatch(given::contains)
                || (!encoder.hasEnded() && encoder.listed().stream().anyMatch(shot -> shot.moment > last));
    }

    void onGiven(long programme, boolean isMpd, Shot shot) {
        byProgramme.get(programme).given.get(isMpd).add(shot);
    }

    /** What has been given of the current occasion. */
    Set<Shot> given(boolean isMpd) {
        return occasions.getLast().given.get(isMpd);
    }

    /** Before an inspection: what it has to find. */
    List<Shot> due(boolean isMpd) {
        Occasion current = occasions.getLast();
        return List.copyOf((stage.story().has(Trait.EVENT) ? current.given : current.recorded).get(isMpd));
    }

    /** A newcomer to an event gets all of its past. */
    void onInspected(ViewerRules newcomer, List<Shot> due) {
        if (newcomer.programme() == 0 || newcomer.isOutdated()) {
            return;
        }
        if (newcomer.hasSeenEnd()) {
            Occasion occasion = byProgramme.get(newcomer.programme());
            Set<Shot> given = occasion.given.get(newcomer.isMpd);
            newcomer.shown().stream().filter(given::contains).forEach(occasion.recorded.get(newcomer.isMpd)::add);
        } else if (stage.story().has(Trait.EVENT) && !newcomer.isMpd && !excuses.mayLackPast()) {
            Set<String> renditions = newcomer.lastListings().keySet();
            requireAll(
                    "newcomer-lacks-past",
                    newcomer,
                    due.stream()
                            .filter(shot -> renditions.contains(shot.rendition))
                            .toList());
        }
    }

    /** @param due what was before that inspection began */
    void requireRecording(String rule, ViewerRules inspector, List<Shot> due) {
        Set<String> renditions = inspector.lastListings().keySet();
        requireAll(
                rule,
                inspector,
                due.stream()
                        .filter(shot ->
                                renditions.contains(shot.rendition) || !excuses.mayHaveHungAtTheEnd(shot.rendition))
                        .toList());
    }

    private void requireAll(String rule, ViewerRules inspector, List<Shot> due) {
        Set<String> shown = momentsOf(inspector.shown());
        List<Shot> lacking = due.stream()
                .filter(shot -> !shown.contains(momentOf(shot)) && !excuses.mayLeaveRecording(shot))
                .toList();
        if (!lacking.isEmpty()) {
            stage.breach(
                    rule,
                    lacking.size() + " from " + lacking.getFirst() + " to " + lacking.getLast()
                            + (inspector.isMpd ? " in the MPD" : ""));
        }
    }

    void requireDebtsPaid(boolean isMpd) {
        debts.requirePaid(
                occasions.stream().flatMap(one -> one.given.get(isMpd).stream()).toList(), isMpd);
    }
}
