package hearthcast.origin.host;

import hearthcast.client.cluster.Server;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The origins that a publisher uses: those of the directory, and of the local file until that is known. Thread-safe.
 *
 * <p>The file may lead to an origin through another admin port, as a tunnel does. That holds until the directory moves the
 * origin, unless only the directory's answers. Another host may also be one that the origin has left, so it is used only while the
 * directory's address leads nowhere.
 */
public final class OriginAddresses {
    private final Map<Server, Server> detours = new HashMap<>();
    private List<Server> listed;
    private boolean isFromFile = true;

    public OriginAddresses(List<Server> inFile) {
        listed = inFile;
    }

    /** Returns whether it has found detours, so that probes must tell which addresses to use. */
    public synchronized boolean follow(List<Server> inDirectory) {
        boolean wasFromFile = isFromFile;
        for (Server origin : wasFromFile ? inDirectory : List.<Server>of()) {
            listed.stream()
                    .map(local -> local.inSite(origin.site()))
                    .filter(local -> local.name().equals(origin.name()) && !local.equals(origin))
                    .filter(local ->
                            local.isSameAs(origin) || inDirectory.stream().noneMatch(local::isSameAs))
                    .forEach(local -> detours.put(origin, local));
        }
        isFromFile = false;
        listed = inDirectory;
        return wasFromFile && !detours.isEmpty();
    }

    /** Every address that may come to be used. */
    synchronized List<Server> candidates() {
        return listed.stream()
                .flatMap(origin -> Stream.concat(Stream.of(origin), Stream.ofNullable(detours.get(origin))))
                .toList();
    }

    synchronized List<Server> now(Predicate<Server> leadsNowhere) {
        detours.entrySet()
                .removeIf(way -> way.getValue().isSameAs(way.getKey())
                        && leadsNowhere.test(way.getValue())
                        && !leadsNowhere.test(way.getKey()));
        return listed.stream()
                .map(origin -> {
                    Server local = detours.getOrDefault(origin, origin);
                    return local.isSameAs(origin) || (leadsNowhere.test(origin) && !leadsNowhere.test(local))
                            ? local
                            : origin;
                })
                .toList();
    }
}
