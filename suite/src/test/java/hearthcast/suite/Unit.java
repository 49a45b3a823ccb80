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
 */
record Unit(String id, String type, String method, boolean isTied, CoreNeed need) {
    /** The busiest of the real-time tests that name no number keeps under two cores busy on average. */
    private static final int REAL_TIME_CORES = 4;

    private static final String CORES_TAG = "cores-";

    static Unit of(TestIdentifier test, Class<?> type, boolean isTied) {
        Set<String> tags = test.getTags().stream().map(TestTag::getName).collect(Collectors.toSet());
        String method = test.getSource().orElse(null) instanceof MethodSource source
                ? source.getMethodName()
                : test.getDisplayName();
        CoreNeed need = CoreNeed.SHARED;
        if (tags.contains("whole-machine")) {
            need = CoreNeed.WHOLE_MACHINE;
        } else if (tags.contains("real-time")) {
            need = CoreNeed.own(tags.stream()
                    .filter(tag -> tag.startsWith(CORES_TAG))
                    .mapToInt(tag -> Integer.parseInt(tag.substring(CORES_TAG.length())))
                    .max()
                    .orElse(REAL_TIME_CORES));
        } else if (tags.contains("virtual-time") || type.getName().startsWith("hearthcast.core.")) {
            need = CoreNeed.SPARE;
        }
        return new Unit(test.getUniqueId(), type.getSimpleName(), method, isTied, need);
    }

    static Unit parse(String line) {
        String[] cells = line.split("\t", -1);
        CoreNeed need = new CoreNeed(Integer.parseInt(cells[4]), Boolean.parseBoolean(cells[5]));
        return new Unit(cells[0], cells[1], cells[2], Boolean.parseBoolean(cells[3]), need);
    }

    String line() {
        return "%s\t%s\t%s\t%s\t%s\t%s".formatted(id, type, method, isTied, need.ownCores(), need.onlyComputes());
    }

    String name() {
        return type + "#" + method;
    }
}
