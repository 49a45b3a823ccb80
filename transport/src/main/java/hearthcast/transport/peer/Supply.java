package hearthcast.transport.peer;

import hearthcast.protocol.transfer.Source;
import hearthcast.transport.media.SegmentStore;
import hearthcast.transport.media.Slice;
import hearthcast.transport.net.Budget;

/**
 * What a box uploads with.
 *
 * @param source admits leases, and takes proofs
 * @param budget the household's limit, which pays for manifests and content each time they are sent, but not for headers
 * @param shrink for runs with scaled-down segments and rates, in which a manifest costs that much less and a burst
 *     lasts that much longer
 */
public record Supply(Source source, SegmentStore store, Budget budget, int shrink) {
    public Supply(Source source, SegmentStore store, Budget budget) {
        this(source, store, budget, 1);
    }

    int cost(Slice slice) {
        return slice.isManifest() ? Math.ceilDiv(slice.length(), shrink) : slice.length();
    }
}
