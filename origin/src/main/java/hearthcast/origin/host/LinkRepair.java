package hearthcast.origin.host;

import hearthcast.client.cluster.Server;
import hearthcast.client.directory.Listing;
import hearthcast.core.catalog.Title;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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

    private final LinkLevels levels = new LinkLevels();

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
        levels.suspect(title);
    }

    @Override
    public Duration run() {
        Map<Server, Long> relinked = new HashMap<>();
        peers.standings().forEach((peer, standing) -> relinked.put(peer, standing.relinked()));
        String failure = levels.round(relinked, this::inPlace, this::compare);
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
