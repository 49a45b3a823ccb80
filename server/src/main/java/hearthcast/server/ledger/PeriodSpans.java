package hearthcast.server.ledger;

import hearthcast.BadInput;
import hearthcast.core.ledger.Periods;
import java.util.List;
import java.util.stream.IntStream;

/** Each group's periods side by side. The first group closes first, and records how many groups the period spans. */
record PeriodSpans(List<Periods> groups) {
    boolean knows(String name) {
        return groups.stream().anyMatch(periods -> periods.knows(name));
    }

    /** 0 if it is unknown: the first group has only been told of the period, or closed it before spans were recorded. */
    int span(String name) {
        Periods first = groups.getFirst();
        int period = first.find(name);
        return period < 0 ? 0 : first.closed().get(period).groups();
    }

    /** A period which the first group has closed. */
    Periods.Closed closed(String name) {
        Periods first = groups.getFirst();
        return first.closed().get(first.find(name));
    }

    /** The closed periods that any group still holds, oldest first. */
    List<String> kept() {
        return groups.stream()
                .flatMap(periods -> periods.closedNames().stream().skip(Math.max(0, periods.open() - Periods.KEPT)))
                .distinct()
                .toList();
    }

    /** The groups that have yet to close it. */
    List<Integer> unclosed(String name) {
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

    /** The groups from which it can be read. Empty if one has yet to close it, no longer holds it, or may have forgotten it. */
    List<Integer> holders(String name) {
        List<Integer> holders = IntStream.range(0, groups.size())
                .filter(group -> groups.get(group).knows(name))
                .boxed()
                .toList();
        boolean isWhole = unclosed(name).isEmpty()
                && (groups.getFirst().knows(name) || !groups.getFirst().inDoubt())
                && holders.stream().map(groups::get).allMatch(periods -> periods.isKept(periods.find(name)));
        return isWhole ? holders : List.of();
    }
}
