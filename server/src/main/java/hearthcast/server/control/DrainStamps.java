package hearthcast.server.control;

import hearthcast.client.cluster.ClusterSpec;
import hearthcast.client.cluster.RegionSpec;
import hearthcast.client.cluster.Server;
import hearthcast.client.directory.DirectoryStamps;
import hearthcast.client.directory.Mark;
import hearthcast.client.directory.ServerSettings;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The stamps of {@code drain}. They go by address, since removing a scheduler renames those after it. */
final class DrainStamps {
    /** As in {@link ControlRestore#changed}. */
    static final String UNSTAMPED = "drained";

    private static final String KIND = "drain ";
    private static final String DRAINED = "drained";

    private DrainStamps() {}

    static void stamp(
            ServerSettings before,
            ServerSettings after,
            Command.OfSettings command,
            long stamp,
            Map<String, Mark> marks) {
        if (!(command instanceof Command.Drain || command instanceof Command.Reshape)) {
            return;
        }
        Set<String> was = drained(before);
        Set<String> now = drained(after);
        Set<String> set = Stream.of(was, now, marks.keySet())
                .flatMap(Set::stream)
                .filter(what -> what.startsWith(KIND) && now.contains(what) != isDrained(what, marks, was))
                .collect(Collectors.toCollection(HashSet::new));
        if (command instanceof Command.Drain(String name, boolean _)) {
            after.spec().servers().stream()
                    .filter(server -> server.name().equals(name))
                    .forEach(server -> set.add(markOf(server)));
        }
        set.forEach(what -> marks.put(what, new Mark(stamp, now.contains(what) ? DRAINED : "")));
    }

    /** Each copy kept one scheduler of a region at work, but perhaps not the same. The one that was drained first then works. */
    static Set<String> merged(ClusterSpec spec, DirectoryStamps stamps, ServerSettings unstamped) {
        Set<String> otherwise = drained(unstamped);
        Set<String> names = new HashSet<>();
        for (RegionSpec region : spec.regions()) {
            region.schedulers().stream()
                    .filter(scheduler -> isDrained(markOf(scheduler), stamps.marks(), otherwise))
                    .sorted(Comparator.comparingLong(scheduler -> -stamps.of(markOf(scheduler))))
                    .limit(region.schedulers().size() - 1L)
                    .forEach(scheduler -> names.add(scheduler.name()));
        }
        return names;
    }

    private static boolean isDrained(String what, Map<String, Mark> marks, Set<String> otherwise) {
        Mark mark = marks.get(what);
        return mark == null ? otherwise.contains(what) : mark.value().equals(DRAINED);
    }

    private static Set<String> drained(ServerSettings settings) {
        return settings.spec().servers().stream()
                .filter(server -> settings.drained().contains(server.name()))
                .map(DrainStamps::markOf)
                .collect(Collectors.toSet());
    }

    private static String markOf(Server scheduler) {
        return KIND + scheduler.hostAndPort();
    }
}
