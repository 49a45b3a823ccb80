package hearthcast.suite;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * What tests cost when last recorded: a row for each long method, and one for the rest of each class. It only orders and
 * spreads the work, so a stale row costs time and never a test.
 */
record RecordedTimes(Map<String, Cost> rows) {
    private static final Path FILE = Path.of("suite/times.tsv");

    /** A method that takes less is not worth a JVM of its own. */
    private static final double LONG_S = 8;

    /** Long enough that a new class starts early, in case it is slow. */
    private static final Cost UNKNOWN = new Cost(40, 50);

    static RecordedTimes read() throws IOException {
        Map<String, Cost> rows = new TreeMap<>();
        Files.readAllLines(FILE).stream()
                .skip(1)
                .map(line -> line.split("\t", 2))
                .forEach(cells -> rows.put(cells[0], Cost.parse(cells[1])));
        return new RecordedTimes(rows);
    }

    static RecordedTimes measured(List<Unit> units, List<Result> results) {
        List<String> untied =
                units.stream().filter(unit -> !unit.isTied()).map(Unit::name).toList();
        Map<String, Cost> all = new TreeMap<>();
        results.stream()
                .filter(result -> result.kind() == Result.Kind.COST)
                .forEach(result -> all.merge(result.name(), Cost.parse(result.detail()), Cost::plus));
        Map<String, Cost> rows = new TreeMap<>();
        // A class sorts before its methods.
        all.forEach((name, cost) -> {
            if (!name.contains("#")) {
                rows.put(name, cost);
            } else if (cost.wallS() >= LONG_S && untied.contains(name)) {
                rows.put(name, cost);
                rows.computeIfPresent(name.substring(0, name.indexOf('#')), (_, whole) -> whole.minus(cost));
            }
        });
        return new RecordedTimes(rows);
    }

    void write(Path file) throws IOException {
        StringBuilder text = new StringBuilder("test\twall_s\tcpu_s\n");
        rows.forEach((name, cost) ->
                text.append(name).append('\t').append(cost.text()).append('\n'));
        Files.writeString(file, text);
    }

    /** The row that covers {@code unit}. */
    String row(Unit unit) {
        return !unit.isTied() && rows.containsKey(unit.name()) ? unit.name() : unit.type();
    }

    Cost cost(String row) {
        return rows.getOrDefault(row, UNKNOWN);
    }
}
