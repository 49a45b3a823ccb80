package hearthcast.server.control;

import hearthcast.BadInput;
import hearthcast.client.cluster.ClusterSpec;
import hearthcast.client.cluster.Hosts;
import hearthcast.client.directory.ServerSettings;
import java.io.IOException;
import java.net.Inet6Address;
import java.net.InetAddress;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;

/** Keeps the addresses of servers' names in the directory, so that no datagram waits for DNS or depends on it. */
final class Lookups {
    /** The JDK remembers an answer for this long. */
    private static final Duration EVERY = Duration.ofSeconds(30);

    private static final Duration EVERY_WHILE_UNKNOWN = Duration.ofSeconds(1);

    private final ControlLog log;
    private long lookedNs = System.nanoTime() - EVERY.toNanos();

    Lookups(ControlLog log) {
        this.log = log;
    }

    /** The names that have never had an address. */
    static List<String> unknown(ClusterSpec spec, Map<String, List<String>> lookups) {
        return spec.hostNames().stream()
                .filter(name -> !lookups.containsKey(name))
                .toList();
    }

    /**
     * One address of each family for each name. A name keeps the one that it has while that is among the answers, since a
     * change disturbs every home, and also while there is no answer.
     */
    static Map<String, List<String>> find(
            Set<String> names, Map<String, List<String>> known, Function<String, List<InetAddress>> resolver) {
        Map<String, List<String>> found = new HashMap<>();
        for (String name : names) {
            List<String> had = known.getOrDefault(name, List.of());
            Map<Boolean, String> byFamily = new TreeMap<>();
            for (InetAddress address : resolver.apply(name)) {
                byFamily.merge(
                        address instanceof Inet6Address,
                        address.getHostAddress(),
                        (first, other) -> had.contains(other) ? other : first);
            }
            found.put(name, byFamily.isEmpty() ? had : List.copyOf(byFamily.values()));
        }
        found.values().removeIf(List::isEmpty);
        return found;
    }

    /** Call often, on the leader. */
    synchronized void refresh(ServerSettings now) throws IOException, InterruptedException {
        Duration every = unknown(now.spec(), now.lookups()).isEmpty() ? EVERY : EVERY_WHILE_UNKNOWN;
        if (System.nanoTime() - lookedNs >= every.toNanos()) {
            commit(now, find(now.spec().hostNames(), now.lookups(), Hosts::lookUp));
        }
    }

    /** Comes before an {@code apply}, so that no directory lists a new server without its address. */
    synchronized void prepare(ServerSettings now, ClusterSpec next) throws IOException, InterruptedException {
        Map<String, List<String>> found = new HashMap<>(now.lookups());
        found.putAll(find(next.hostNames(), now.lookups(), Hosts::lookUp));
        List<String> unknown = unknown(next, found);
        if (!unknown.isEmpty()) {
            throw new BadInput("control cannot look up " + String.join(", ", unknown));
        }
        commit(now, found);
    }

    private void commit(ServerSettings now, Map<String, List<String>> found) throws IOException, InterruptedException {
        lookedNs = System.nanoTime();
        if (!found.equals(now.lookups())) {
            log.commit(ControlEntry.REPEATABLE, new Command.SetLookups(found));
        }
    }
}
