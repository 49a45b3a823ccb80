package hearthcast.origin.host;

import hearthcast.BadInput;
import hearthcast.client.cluster.Server;
import hearthcast.client.directory.Listing;
import hearthcast.core.catalog.Title;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/**
 * Takes from the other origins whatever is newer of in-place titles: URLs and headers. These change under
 * the same keys, so {@link Repair}, which asks only what is missing, cannot see it. One thread runs it.
 */
final class LinkRepair implements Chores.Round {
    private static final Duration LOOK_EVERY = Duration.ofMillis(500);
    private static final int KEYS_PER_CALL = 256;

    private final OriginStore store;
    private final Supplier<Listing> listing;
    private final OtherOrigins peers;

    /** Each peer's {@link OriginWatch.Standing#relinked} when this origin was last level with it. */
    private final Map<Server, Long> levelAt = new HashMap<>();

    /** Titles whose links have come from one origin, which may have had old ones. */
    private final Set<Integer> suspected = ConcurrentHashMap.newKeySet();

    /** The last directory that knew of no newer links than this origin has. */
    private long metVersion;

    private volatile @Nullable String problem = "not compared with the other origins yet";

    LinkRepair(OriginStore store, Supplier<Listing> listing, OtherOrigins peers) {
        this.store = store;
        this.listing = listing;
        this.peers = peers;
    }

    /** For the health check. */
    @Nullable
    String problem() {
        String now = problem;
        return now == null || !peers.exist() || inPlace().isEmpty()
                ? null
                : "those of in-place titles may be old: " + now;
    }

    void suspect(int title) {
        suspected.add(title);
    }

    @Override
    public Duration run() {
        List<Integer> copied = List.copyOf(suspected);
        copied.forEach(suspected::remove);
        Map<Server, OriginWatch.Standing> standings = peers.standings();
        if (!copied.isEmpty()) {
            levelAt.keySet().retainAll(standings.keySet());
        }
        String failure =
                problem != null && standings.isEmpty() && !inPlace().isEmpty() ? "no other origin is in reach" : null;
        for (Map.Entry<Server, OriginWatch.Standing> peer : standings.entrySet()) {
            Long relinked = peer.getValue().relinked();
            try {
                for (int title : relinked.equals(levelAt.remove(peer.getKey())) ? copied : inPlace()) {
                    compare(peer.getKey(), title);
                }
                levelAt.put(peer.getKey(), relinked);
            } catch (IOException | BadInput e) {
                failure = e.getMessage();
            }
        }
        problem = failure != null ? failure : behindCatalogue();
        return LOOK_EVERY;
    }

    private @Nullable String behindCatalogue() {
        Listing now = listing.get();
        if (now.version() != metVersion) {
            for (Title title : now.titles()) {
                long least = now.leastLinksVersion(title.id());
                try {
                    if (least > 0 && store.permit(title.id()).linkStamp() < least) {
                        return "'" + title.name()
                                + "' was given newer ones; start the origin that has them, or publish it again";
                    }
                } catch (IOException e) {
                    return e.toString();
                }
            }
            metVersion = now.version();
        }
        return null;
    }

    private void compare(Server peer, int title) throws IOException {
        Links.Summary theirs = peers.summary(peer, title);
        if (listing.get().isPurged(title)) {
            return;
        }
        store.takeNewer(title, theirs.permit());
        if (theirs.digest() != store.summary(title).digest()) {
            for (List<Long> keys : store.linked(title).stream()
                    .gather(Gatherers.windowFixed(KEYS_PER_CALL))
                    .toList()) {
                store.put(peers.links(peer, title, keys));
            }
        }
    }

    private List<Integer> inPlace() {
        Listing now = listing.get();
        return now.catalog().titles().stream()
                .map(Title::id)
                .filter(now::isInPlace)
                .toList();
    }
}
