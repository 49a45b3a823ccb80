package hearthcast.core.box;

import hearthcast.core.auth.Ticket;
import hearthcast.core.transfer.Honoured;
import org.jspecify.annotations.Nullable;

/** One turn on a slot, as the box knows it. */
final class Lease {
    final GrantedRun run;
    final Ticket ticket;

    /** The number of the request that it answers, and the only address that it was sent to. */
    final int request;

    final long address;
    final int chunks;
    final double bytes;
    final long issuedUs;

    /** Null until the holder has come for the bytes. */
    @Nullable
    Honoured upload;

    Lease(GrantedRun run, Ticket ticket, double bytes, long nowUs) {
        this.run = run;
        this.ticket = ticket;
        this.request = run.request;
        this.address = run.address;
        this.chunks = run.chunks;
        this.bytes = bytes;
        this.issuedUs = nowUs;
    }
}
