package hearthcast.server.control;

import hearthcast.BadInput;
import hearthcast.client.cluster.ClusterDir;
import hearthcast.client.cluster.Server;
import hearthcast.client.directory.DirectoryFetcher;
import hearthcast.client.directory.Listing;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Where control's replicas may be, for a client that runs while they move. Either its file or its directory may be the newer. Thread-safe. */
final class ControlFinder {
    private static final Duration SEARCHES_APART = Duration.ofSeconds(1);
    private static final int ASKED_PER_SEARCH = 3;

    private final ClusterDir cluster;
    private final DirectoryFetcher fetcher;

    // Guarded by this.
    private List<Server> inFile;
    private @Nullable Listing newest;
    private @Nullable Thread search;
    private long searchAtNs = System.nanoTime();
    private int asked;

    ControlFinder(ClusterDir cluster, DirectoryFetcher fetcher) {
        this.cluster = cluster;
        this.fetcher = fetcher;
        inFile = cluster.spec().controls();
    }

    synchronized List<Server> replicas() {
        List<Server> all = new ArrayList<>(inFile);
        for (Server listed :
                newest == null ? List.<Server>of() : newest.settings().spec().controls()) {
            if (all.stream().noneMatch(known -> known.adminUri().equals(listed.adminUri()))) {
                all.add(listed);
            }
        }
        return all;
    }

    synchronized void learn(Listing listing) {
        if (newest == null || listing.version() > newest.version()) {
            newest = listing;
        }
    }

    /** Call when none of them leads. Reads the file again, and the directories of a few servers in turn. Never blocks. */
    synchronized void searchSoon() {
        if ((search == null || !search.isAlive()) && System.nanoTime() - searchAtNs >= 0) {
            searchAtNs = System.nanoTime() + SEARCHES_APART.toNanos();
            Listing known = newest;
            int first = asked;
            asked += ASKED_PER_SEARCH;
            search = Thread.startVirtualThread(() -> search(known, first));
        }
    }

    private void search(@Nullable Listing known, int first) {
        List<Server> configured = cluster.specNow().controls();
        synchronized (this) {
            inFile = configured;
        }
        for (int nth = 0; known != null && nth < ASKED_PER_SEARCH; nth++) {
            List<Server> servers = known.settings().spec().servers();
            try {
                learn(fetcher.newest(
                        servers.get(Math.floorMod(first + nth, servers.size())).adminUri(), known));
            } catch (IOException | BadInput _) {
                // The next may do, and the caller hears of its own failure.
            }
        }
    }
}
