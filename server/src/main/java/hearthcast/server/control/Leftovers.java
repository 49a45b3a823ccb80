package hearthcast.server.control;

import hearthcast.client.cluster.Role;
import hearthcast.client.cluster.Server;
import hearthcast.client.directory.CatalogPage;
import hearthcast.core.catalog.Title;
import hearthcast.server.directory.Keepers;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Decides when a replaced edition or an unfinished upload has been idle for long enough to go. Idleness is counted on
 * the leader's own monotonic clock, so a wrong calendar or a new leader can only make something stay longer.
 */
final class Leftovers {
    /** A viewer may pause a short film for as long as a long one. */
    private static final Duration LONGEST_PAUSE = Duration.ofHours(3);

    /** An upload that broke off in the evening can be resumed the next day. */
    private static final Duration DRAFTS_KEPT = Duration.ofDays(1);

    /** Idleness counts only towards the wait that it began under, so an upload's says nothing of the edition later on. */
    private record Wait(int id, Duration needed) {}

    private final Map<Wait, Long> idleSinceNs = new HashMap<>();

    /** The editions that could go, each with how long it must be idle. An unpublished name keeps its bytes until purged. */
    static Map<Integer, Duration> of(Collection<CatalogPage> pages) {
        Set<String> published = pages.stream()
                .flatMap(page -> page.titles().values().stream())
                .map(Title::name)
                .collect(Collectors.toSet());
        Map<Integer, Duration> candidates = new HashMap<>();
        for (CatalogPage page : pages) {
            page.withdrawn().forEach((id, name) -> {
                if (published.contains(name)) {
                    candidates.put(id, LONGEST_PAUSE);
                }
            });
            page.replaced().keySet().forEach(id -> candidates.put(id, LONGEST_PAUSE));
            page.drafts().keySet().forEach(id -> candidates.put(id, DRAFTS_KEPT));
        }
        return candidates;
    }

    /** The earlier editions of live titles that have a silent keeper. Only keepers can tell which of those a title still lists. */
    static Set<Integer> mayBeListed(Collection<CatalogPage> pages, List<Server> origins, Set<Server> answering) {
        Set<String> unheard = pages.stream()
                .flatMap(page -> page.titles().values().stream())
                .filter(title -> title.live() && !answering.containsAll(Keepers.of(title.id(), origins)))
                .map(Title::name)
                .collect(Collectors.toSet());
        return pages.stream()
                .flatMap(page -> page.withdrawn().entrySet().stream())
                .filter(edition -> unheard.contains(edition.getValue()))
                .map(Map.Entry::getKey)
                .collect(Collectors.toSet());
    }

    /**
     * By replaced live edition, those that are in use while it is. A recording's index is in its programme's last edition, its segments
     * in all, and servers hear only of the one that is fetched from. An unfinished programme may have been joined to the next as well.
     * Origins speak for the programme that is published.
     */
    static Map<Integer, List<Integer>> companions(Collection<CatalogPage> pages) {
        record Programme(String name, long id) {}
        Set<Programme> published = pages.stream()
                .flatMap(page -> page.titles().values().stream())
                .filter(Title::live)
                .map(title -> new Programme(title.name(), title.programme()))
                .collect(Collectors.toSet());
        Set<Integer> ended = pages.stream()
                .flatMap(page -> page.publications().entrySet().stream())
                .filter(publication -> publication.getValue().ended())
                .map(Map.Entry::getKey)
                .collect(Collectors.toSet());
        Map<String, Map<Long, List<Integer>>> byName = pages.stream()
                .flatMap(page -> page.replaced().values().stream())
                .filter(title -> title.live() && !published.contains(new Programme(title.name(), title.programme())))
                .sorted(Comparator.comparingInt(Title::id))
                .collect(Collectors.groupingBy(
                        Title::name,
                        Collectors.groupingBy(
                                Title::programme,
                                LinkedHashMap::new,
                                Collectors.mapping(Title::id, Collectors.toList()))));
        Map<Integer, List<Integer>> companions = new HashMap<>();
        for (Map<Long, List<Integer>> ofName : byName.values()) {
            List<List<Integer>> programmes = List.copyOf(ofName.values());
            for (int at = 0; at < programmes.size(); at++) {
                List<Integer> own = programmes.get(at);
                List<Integer> all = new ArrayList<>(own);
                if (at > 0 && !ended.contains(programmes.get(at - 1).getLast())) {
                    all.addAll(programmes.get(at - 1));
                }
                if (at + 1 < programmes.size() && !ended.contains(own.getLast())) {
                    all.addAll(programmes.get(at + 1));
                }
                own.forEach(id -> companions.put(id, all));
            }
        }
        return companions;
    }

    /** With their {@link #companions}. */
    static int[] accompanied(int[] busy, Map<Integer, List<Integer>> companions) {
        return Arrays.stream(busy)
                .flatMap(id -> companions.getOrDefault(id, List.of(id)).stream().mapToInt(Integer::intValue))
                .distinct()
                .toArray();
    }

    /**
     * To be told of every look, even one that finds no candidates.
     *
     * @param answers the busy titles of those that answered, out of the schedulers and origins that were {@code asked}
     */
    List<Integer> unused(
            Map<Integer, Duration> candidates, List<Server> asked, Map<Server, int[]> answers, long nowNs) {
        Set<Integer> busy = new HashSet<>();
        answers.values().forEach(ids -> Arrays.stream(ids).forEach(busy::add));
        if (!regions(answers.keySet()).equals(regions(asked))) {
            // Nobody can speak for one region's viewers, or for the origins.
            busy.addAll(candidates.keySet());
        }
        List<Integer> idle = unused(candidates, busy, nowNs);
        // Only the scheduler that a viewer asks hears of it. A silent one may be cut off, and will tell when it is
        // back.
        boolean areAllHeard =
                asked.stream().allMatch(server -> server.role() != Role.SCHEDULER || answers.containsKey(server));
        return areAllHeard ? idle : List.of();
    }

    List<Integer> unused(Map<Integer, Duration> candidates, Set<Integer> busy, long nowNs) {
        idleSinceNs.keySet().removeIf(wait -> !wait.needed.equals(candidates.get(wait.id)) || busy.contains(wait.id));
        return candidates.entrySet().stream()
                .filter(candidate -> nowNs
                                - idleSinceNs.computeIfAbsent(
                                        new Wait(candidate.getKey(), candidate.getValue()), _ -> nowNs)
                        >= candidate.getValue().toNanos())
                .map(Map.Entry::getKey)
                .toList();
    }

    private static Set<String> regions(Collection<Server> servers) {
        return servers.stream().map(Server::region).collect(Collectors.toSet());
    }
}
