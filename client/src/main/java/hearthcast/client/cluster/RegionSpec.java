package hearthcast.client.cluster;

import hearthcast.core.catalog.Region;
import java.util.List;

/**
 * A region and its scheduler processes.
 *
 * @param inboundBytesPerS its budget for upper rungs from other regions' boxes, or {@link Region#UNLIMITED}
 */
public record RegionSpec(String name, long inboundBytesPerS, int shardsPerScheduler, List<Server> schedulers) {
    public RegionSpec {
        schedulers = List.copyOf(schedulers);
    }
}
