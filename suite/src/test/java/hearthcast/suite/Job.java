package hearthcast.suite;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toList;

import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;

/** Units of one module that one JVM runs in turn. */
record Job(String module, List<Unit> units, CoreNeed need, Cost cost) {
    /** The static checks have no units. They take one module after another, so they must start early and not yield. */
    static final Job LINT = new Job("lint", List.of(), CoreNeed.SHARED, new Cost(600, 600));

    /** Longer jobs leave cores idle at the end, and each more costs about 4 s of CPU in loading and compiling. */
    private static final double FULL_S = 60;

    /** Splits long classes, and gathers short ones. */
    static List<Job> of(String module, List<Unit> units, RecordedTimes times) {
        List<Job> jobs = new ArrayList<>();
        units.stream().collect(groupingBy(Unit::need)).forEach((need, alike) -> {
            List<Unit> gathered = new ArrayList<>();
            Cost cost = Cost.NONE;
            for (var row : alike.stream()
                    .collect(groupingBy(times::row, TreeMap::new, toList()))
                    .entrySet()) {
                Cost more = times.cost(row.getKey());
                if (!gathered.isEmpty() && cost.plus(more).wallS() > FULL_S) {
                    jobs.add(new Job(module, List.copyOf(gathered), need, cost));
                    gathered.clear();
                    cost = Cost.NONE;
                }
                gathered.addAll(row.getValue());
                cost = cost.plus(more);
            }
            jobs.add(new Job(module, List.copyOf(gathered), need, cost));
        });
        return jobs;
    }

    int ownCores() {
        return need.ownCores();
    }

    String name() {
        return (module + " " + units.stream().map(Unit::type).distinct().collect(joining(" "))).strip();
    }
}
