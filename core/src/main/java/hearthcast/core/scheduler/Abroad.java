package hearthcast.core.scheduler;

import hearthcast.core.catalog.Region;
import hearthcast.core.catalog.Topology;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** This shard's part of each other region's inbound link: an equal part for every shard outside that region. */
final class Abroad {
    private static final double LINK_SHARE = 0.95;

    private final Context context;
    private final List<Allowance> byRegion = new ArrayList<>();
    private @Nullable Topology topology;

    Abroad(Context context) {
        this.context = context;
    }

    /** Null for a region that does not exist. */
    @Nullable
    Allowance to(int region) {
        return region < byRegion.size() ? byRegion.get(region) : null;
    }

    @SuppressWarnings("ReferenceEquality") // A new topology is a new object; comparing contents each tick is wasteful.
    void onTick() {
        if (topology == context.directory.topology()) {
            return;
        }
        topology = context.directory.topology();
        List<Region> regions = topology.regions();
        int shards = regions.stream().mapToInt(region -> region.shards().size()).sum();
        for (int at = 0; at < regions.size(); at++) {
            if (at == byRegion.size()) {
                byRegion.add(new Allowance());
            }
            Region region = regions.get(at);
            double bytesPerS = Math.min(1e14, (double) region.inboundBytesPerS());
            byRegion.get(at)
                    .setRate(
                            bytesPerS
                                    * LINK_SHARE
                                    / Math.max(1, shards - region.shards().size()),
                            context.nowUs);
        }
    }
}
