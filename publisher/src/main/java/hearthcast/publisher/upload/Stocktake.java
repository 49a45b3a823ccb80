package hearthcast.publisher.upload;

import hearthcast.client.cluster.Server;
import hearthcast.client.cluster.Sites;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * What each origin holds of some keys. One that was heard for only part of them counts as lacking the rest.
 *
 * @param hashes by the name of each origin that answered, the hash of each segment by key, as its manifest has it
 * @param silent the names of the others
 * @param origins all of them
 */
public record Stocktake(Map<String, Map<Long, byte[]>> hashes, List<String> silent, List<Server> origins) {
    /** The same, where an origin holds one of the {@code doubted} keys only if it is {@code confirmed} under its name. */
    public Stocktake narrowed(Set<Long> doubted, Map<String, Set<Long>> confirmed) {
        Map<String, Map<Long, byte[]>> left = new TreeMap<>();
        hashes.forEach((origin, held) -> {
            Map<Long, byte[]> its = new HashMap<>(held);
            its.keySet()
                    .removeIf(key -> doubted.contains(key)
                            && !confirmed.getOrDefault(origin, Set.of()).contains(key));
            left.put(origin, its);
        });
        return new Stocktake(left, silent, origins);
    }

    public boolean anyHolds(long key) {
        return hashes.values().stream().anyMatch(held -> held.containsKey(key));
    }

    /** See {@link Sites#areEnough}. */
    public boolean enoughHold(long key) {
        return anyHolds(key)
                && Sites.areEnough(
                        origins.stream()
                                .filter(origin -> hashes.getOrDefault(origin.name(), Map.of())
                                        .containsKey(key))
                                .toList(),
                        origins);
    }
}
