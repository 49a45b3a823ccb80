package hearthcast.server.ledger;

import hearthcast.BadInput;
import hearthcast.client.admin.AdminClient;
import hearthcast.client.cluster.Server;
import hearthcast.client.directory.ControlRestore;
import hearthcast.client.directory.Listing;
import hearthcast.server.control.ControlServer;
import hearthcast.server.directory.DirectorySync;
import java.io.IOException;
import org.slf4j.LoggerFactory;

/**
 * Tells whether a key that this server lacks is lost. Control's word is not enough after it has been restored: a server that
 * it has not heard since may bring the key back.
 */
final class KeyCensus {
    private final DirectorySync directory;
    private final AdminClient client;

    /** A version of the directory in which control awaited no server, or 0. */
    private volatile long allHeardIn;

    KeyCensus(DirectorySync directory, AdminClient client) {
        this.directory = directory;
        this.client = client;
    }

    /** For any thread. It does not wait. */
    boolean hasEveryKey() {
        return directory.hearsControl() && isComplete(directory.listing());
    }

    /** Asks control, if there has been a restore since the last answer. One thread calls it now and then. */
    void refresh() {
        for (Server control : directory.spec().controls()) {
            try {
                if (allHeardIn < lastRestore(directory.listing())) {
                    allHeardIn = client.get(control, ControlServer.ALL_HEARD, Long.class);
                }
            } catch (IOException | BadInput e) {
                LoggerFactory.getLogger(KeyCensus.class).debug("{} did not say: {}", control.name(), e.getMessage());
            }
        }
    }

    private boolean isComplete(Listing listing) {
        return lastRestore(listing) <= allHeardIn && allHeardIn <= listing.version();
    }

    private static long lastRestore(Listing listing) {
        return listing.settings().gaps().stream()
                .mapToLong(ControlRestore::resumedIn)
                .max()
                .orElse(0);
    }
}
