package hearthcast.server.ledger;

import hearthcast.BadInput;
import hearthcast.core.ledger.Moment;
import hearthcast.core.ledger.Periods;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Each group's periods side by side. Any group may have been restored, so none speaks for the others: whichever has closed a
 * period shows that it exists, when it ended, and how many groups it spans.
 */
record PeriodSpans(List<Periods> groups) {
    boolean knows(String name) {
        return groups.stream().anyMatch(periods -> periods.knows(name));
    }

    List<String> names() {
        return groups.stream()
                .flatMap(periods -> periods.names().stream())
                .distinct()
                .toList();
    }

    /** What each group that has closed it recorded. The others have only been told of it, if that. */
    Stream<Periods.Closed> closings(String name) {
        return groups.stream()
                .flatMap(periods -> periods.closed().stream())
                .filter(period -> period.name().equals(name));
    }

    /** 0 if it is unknown: groups have only been told of the period, or closed it before spans were recorded. */
    int span(String name) {
        return closings(name).mapToInt(Periods.Closed::groups).max().orElse(0);
    }

    /** Only the last period's end is kept by both calendars. */
    Optional<Moment> ended(String name) {
        return closings(name)
                .findFirst()
                .map(period -> groups.stream()
                        .map(Periods::began)
                        .filter(began -> began.ledgerMs() == period.atMs() && began.operatorMs() != 0)
                        .findFirst()
                        .orElse(new Moment(period.atMs(), 0)));
    }

    /** When the open period began. A restored group that was not told counts from later, and an added one does not know. */
    Moment began() {
        return groups.stream()
                .map(Periods::began)
                .filter(began -> !began.equals(Moment.UNKNOWN))
                .min(Comparator.comparingLong(Moment::ledgerMs).thenComparing(began -> began.operatorMs() == 0))
                .orElse(Moment.UNKNOWN);
    }

    /** The closed periods that any group still holds, oldest first. */
    List<String> kept() {
        return groups.stream()
                .flatMap(periods -> periods.closedNames().stream().skip(Math.max(0, periods.open() - Periods.KEPT)))
                .distinct()
                .toList();
    }

    /** The periods that others know and this group does not, but for those from before it was added. */
    List<String> missedBy(int group) {
        return names().stream()
                .filter(name -> !groups.get(group).knows(name) && (span(name) == 0 || group < span(name)))
                .toList();
    }

    /** The groups that have yet to close it. One that knows a later period never will, since that took its credit. */
    List<Integer> unclosed(String name) {
        List<String> later = groups.stream()
                .filter(periods -> periods.find(name) >= 0)
                .flatMap(periods -> periods.closedNames().stream().skip(periods.find(name) + 1L))
                .toList();
        return lacking(name).stream()
                .filter(group -> later.stream().noneMatch(groups.get(group)::knows))
                .toList();
    }

    /** The groups from which it can be read. Empty if one has not closed it, no longer holds it, or may have forgotten it. */
    List<Integer> holders(String name) {
        List<Integer> holders = IntStream.range(0, groups.size())
                .filter(group -> groups.get(group).knows(name))
                .boxed()
                .toList();
        boolean isWhole = lacking(name).isEmpty()
                && (span(name) > 0 || groups.stream().allMatch(periods -> periods.knows(name) || !periods.inDoubt()))
                && isKeptByAllThatKnow(name);
        return isWhole ? holders : List.of();
    }

    /** Otherwise it can never be read whole again, and credit that a group puts into it is never paid. */
    boolean isKeptByAllThatKnow(String name) {
        return groups.stream().allMatch(periods -> !periods.knows(name) || periods.isKept(periods.find(name)));
    }

    /** Whether a restored group has been told so. */
    boolean countsAsPaid(String name) {
        return groups.stream().anyMatch(periods -> periods.forgotten().contains(name));
    }

    private List<Integer> lacking(String name) {
        int span = span(name);
        if (span > groups.size()) {
            throw new BadInput("period " + name + " spans " + span + " ledger groups, but this cluster.toml lists "
                    + groups.size());
        }
        return IntStream.range(0, span)
                .filter(group -> !groups.get(group).knows(name))
                .boxed()
                .toList();
    }
}
