package hearthcast.core.viewer;

import java.util.List;

/** A shard's answer to one ask. The flags are described in the wire schema. */
record Reply(
        long number,
        List<Grant> grants,
        boolean shortage,
        boolean held,
        boolean overLimit,
        int retryUs,
        int liveEdge) {}
