package hearthcast.suite;

import java.util.Set;
import java.util.stream.Collectors;
import org.junit.platform.engine.TestTag;
import org.junit.platform.engine.support.descriptor.MethodSource;
import org.junit.platform.launcher.TestIdentifier;

/**
 * A method or a nested class of a test class: the least that can be run alone.
 *
 * @param isTied whether it must run with the rest of its class, because they are ordered or run at once
 * @param ownCores how many cores it needs to itself, or 0 if it is held to no time
 */
record Unit(String id, String type, String method, boolean isTied, int ownCores) {
    /** Of the tests that are held to real time, the demo's needs the most: under three cores on average. */
    private static final int REAL_TIME_CORES = 4;

    /** With fewer, {@code DrillTest} shrinks its load. */
    private static final int DRILL_CORES = 9;

    static Unit of(TestIdentifier test, String type, boolean isTied) {
        Set<String> tags = test.getTags().stream().map(TestTag::getName).collect(Collectors.toSet());
        String method = test.getSource().orElse(null) instanceof MethodSource source
                ? source.getMethodName()
                : test.getDisplayName();
        int cores = tags.contains("drill") ? DRILL_CORES : tags.contains("real-time") ? REAL_TIME_CORES : 0;
        return new Unit(test.getUniqueId(), type, method, isTied, cores);
    }

    static Unit parse(String line) {
        String[] cells = line.split("\t", -1);
        return new Unit(cells[0], cells[1], cells[2], Boolean.parseBoolean(cells[3]), Integer.parseInt(cells[4]));
    }

    String line() {
        return String.join("\t", id, type, method, Boolean.toString(isTied), Integer.toString(ownCores));
    }

    String name() {
        return type + "#" + method;
    }
}
