package hearthcast.server.directory;

import hearthcast.client.cluster.ClusterDir;
import hearthcast.client.directory.CacheFile;
import hearthcast.client.directory.Listing;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;

public final class TestCaches {
    private TestCaches() {}

    /** Leaves this directory in the data folder of a server, or of a home. */
    public static void plant(Listing listing, ClusterDir cluster, Path dataDir, boolean isServer) throws IOException {
        new CacheFile(dataDir.resolve("directory.json"), cluster.trust(), isServer)
                .write(listing, Map.of(), listing.parts(false)::get);
    }
}
