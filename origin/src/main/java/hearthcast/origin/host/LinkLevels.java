package hearthcast.origin.host;

import hearthcast.BadInput;
import hearthcast.client.cluster.Server;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Which titles' links are due to be compared with which origin, and whether this one may lack newer ones. One thread runs the rounds. */
final class LinkLevels {
    interface Comparison {
        void run(Server peer, int title) throws IOException;
    }

    /** Each peer's {@link OriginWatch.Standing#relinked} when this origin was last level with it. */
    private final Map<Server, Long> levelAt = new HashMap<>();

    /** Titles whose links have come from one origin, which may have had old ones. */
    private final Set<Integer> suspected = ConcurrentHashMap.newKeySet();

    /** From its start, and once a peer has had news that it could not fetch, until a round finds it level with all in reach. */
    private boolean mayBeBehind = true;

    void suspect(int title) {
        suspected.add(title);
    }

    /**
     * Returns why the links may be old, or null.
     *
     * @param relinked of each origin in reach
     */
    @Nullable
    String round(Map<Server, Long> relinked, Supplier<List<Integer>> inPlace, Comparison comparison) {
        List<Integer> copied = List.copyOf(suspected);
        copied.forEach(suspected::remove);
        if (!copied.isEmpty()) {
            levelAt.keySet().retainAll(relinked.keySet());
        }
        if (relinked.isEmpty()) {
            mayBeBehind = mayBeBehind && !inPlace.get().isEmpty();
            return mayBeBehind ? "no other origin is in reach" : null;
        }
        String failure = null;
        mayBeBehind = false;
        for (Map.Entry<Server, Long> peer : relinked.entrySet()) {
            boolean isLevel = peer.getValue().equals(levelAt.get(peer.getKey()));
            try {
                for (int title : isLevel ? copied : inPlace.get()) {
                    comparison.run(peer.getKey(), title);
                }
                levelAt.put(peer.getKey(), peer.getValue());
            } catch (IOException | BadInput e) {
                failure = e.getMessage();
                mayBeBehind |= !isLevel;
                suspected.addAll(copied);
            }
        }
        return failure;
    }
}
