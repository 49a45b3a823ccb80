package hearthcast.server.origin;

import hearthcast.client.cluster.Server;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * The origins that a publisher uses: those of the directory, and of the local file until that is known. Thread-safe.
 *
 * <p>The file may lead to an origin through another admin port, as a tunnel does. That holds until the directory moves the
 * origin, unless it leads nowhere.
 */
final class OriginAddresses {
    private final Map<Server, Server> detours = new HashMap<>();
    private List<Server> listed;
    private boolean isFromFile = true;

    OriginAddresses(List<Server> inFile) {
        listed = inFile;
    }

    synchronized void follow(List<Server> inDirectory) {
        for (Server origin : isFromFile ? inDirectory : List.<Server>of()) {
            listed.stream()
                    .filter(local -> local.isSameAs(origin) && local.name().equals(origin.name()))
                    .forEach(local -> detours.put(origin, local));
        }
        isFromFile = false;
        listed = inDirectory;
    }

    synchronized List<Server> now(Predicate<Server> leadsNowhere) {
        detours.values().removeIf(leadsNowhere);
        return listed.stream()
                .map(origin -> detours.getOrDefault(origin, origin))
                .toList();
    }
}
