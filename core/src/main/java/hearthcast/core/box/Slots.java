package hearthcast.core.box;

import hearthcast.core.Tuning;
import hearthcast.core.Witness;
import java.util.ArrayList;
import java.util.List;

/**
 * Promise 3: the box alone issues leases, and only here, one for each free slot.
 *
 * <p>A slot is free again when its lease has expired by the box's clock, when its upload has ended, or when its holder has
 * withdrawn the request. The holder counts the same duration from an earlier instant, so it lets go first. A box that has
 * just started cannot know what it leased before, and waits for the longest lease to pass.
 */
final class Slots {
    private final Witness witness;
    private final int maxLeaseUs;
    private final long openUs;
    private final List<Lease> leases = new ArrayList<>(2);
    private int wanted;
    private int advertised = -1;

    Slots(int slots, int maxLeaseUs, Witness witness, long nowUs) {
        this.wanted = slots;
        this.maxLeaseUs = maxLeaseUs;
        this.witness = witness;
        this.openUs = nowUs + 2L * maxLeaseUs - Tuning.discountDrift(maxLeaseUs);
    }

    /** When the first lease may be issued. */
    long openUs() {
        return openUs;
    }

    /** The leases that hold a slot. */
    List<Lease> leases() {
        return leases;
    }

    void resize(int slots) {
        wanted = slots;
    }

    boolean hasFree(long nowUs) {
        if (nowUs < openUs) {
            return false;
        }
        if (advertised != wanted && leases.size() <= wanted) {
            advertised = wanted;
            witness.slotsAdvertised(wanted);
        }
        return leases.size() < wanted;
    }

    void take(Lease lease, long nowUs) {
        if (!hasFree(nowUs) || lease.ticket.expiresUs() > nowUs + maxLeaseUs) {
            throw new IllegalStateException("a lease needs a free slot, and must be short");
        }
        leases.add(lease);
    }

    void free(Lease lease) {
        leases.remove(lease);
    }
}
