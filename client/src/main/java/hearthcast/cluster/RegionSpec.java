package hearthcast.cluster;

import hearthcast.core.catalog.Region;
import java.util.ArrayList;
import java.util.List;

/**
 * A region and its scheduler processes.
 *
 * @param inboundBytesPerS the most that it may receive from other regions' boxes, or {@link Region#UNLIMITED}
 */
public record RegionSpec(String name, long inboundBytesPerS, int shardsPerScheduler, List<Server> schedulers) {
    public RegionSpec {
        schedulers = List.copyOf(schedulers);
    }

    /** Deals the shards round the schedulers, so that neighbours in the ring never share a process. */
    Region ring() {
        List<Long> shards = new ArrayList<>();
        for (int local = 0; local < shardsPerScheduler; local++) {
            for (Server scheduler : schedulers) {
                shards.add(scheduler.shardAddress(local));
            }
        }
        return new Region(name, shards, inboundBytesPerS);
    }
}
