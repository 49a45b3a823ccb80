package hearthcast.core.viewer;

import hearthcast.core.auth.Grant;
import hearthcast.core.auth.Key;
import hearthcast.core.auth.Ticket;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A shard's answer to one ask. The fields are described in the wire schema. */
record Answer(
        Query query,
        long number,
        int track,
        int advised,
        List<Introduction> grants,
        @Nullable CentralLease central,
        boolean covered,
        boolean shortage,
        boolean crowd,
        boolean overLimit,
        boolean single,
        int retryUs) {
    /** @param shard who granted it, and so who hears how it went */
    record Introduction(
            Grant grant,
            Key key,
            long shard,
            int booked,
            float bytesPerS,
            boolean open,
            long address,
            long alternate) {}

    /** @param expiresUs on the holder's clock, counted from when it sent the ask */
    record CentralLease(Ticket ticket, int origin, long address, long expiresUs) {}
}
