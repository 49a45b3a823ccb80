package hearthcast.server.origin;

import hearthcast.client.cluster.Server;
import hearthcast.client.cluster.Sites;
import java.util.List;
import java.util.Map;

/**
 * What each origin holds of some keys. One that was heard for only part of them counts as lacking the rest.
 *
 * @param hashes by the name of each origin that answered, the hash of each segment by key, as its manifest has it
 * @param silent the names of the others
 * @param origins all of them
 */
public record Stocktake(Map<String, Map<Long, byte[]>> hashes, List<String> silent, List<Server> origins) {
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
