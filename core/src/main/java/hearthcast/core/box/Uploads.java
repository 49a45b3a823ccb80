package hearthcast.core.box;

import hearthcast.core.catalog.Reel;
import hearthcast.core.ledger.Outbox;
import hearthcast.core.link.HomeLink;
import hearthcast.protocol.HomeCounter;
import hearthcast.protocol.auth.Grant;
import hearthcast.protocol.auth.Proof;
import hearthcast.protocol.auth.Rank;
import hearthcast.protocol.auth.Receipt;
import hearthcast.protocol.auth.Run;
import hearthcast.protocol.auth.Ticket;
import hearthcast.protocol.transfer.Honoured;
import hearthcast.protocol.transfer.Pieces;
import hearthcast.protocol.transfer.Source;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Gives the slots to tickets by rank, and turns the holders' proofs into receipts. A higher rank cuts off a lower, and a
 * much earlier deadline wins within a rank. A full box says so at once and queues nothing.
 */
final class Uploads implements Source {
    /** Within a rank that can wait, a deadline this much earlier wins. Each cut-off wastes half a chunk: 1.2% of the uplink at 3 s. */
    private static final long EARLIER_US = 10_000_000;

    /** What the uploads need to know of the rest of the box. */
    interface Host {
        boolean isLending();

        /** Those of this segment that the box can send. */
        long pieces(Reel reel, long segment);

        void onUsed(Guest guest, long segment, Rank claimed);

        /** A lease that held its slot for so long has brought so many bytes, by its holder's word. */
        void onSent(Guest guest, int bytes, long tookUs);
    }

    final SentByIsp sent = new SentByIsp();

    private final HomeLink link;
    private final Host host;
    private final Slots slots;
    private final Guests guests;
    private final Subscribers subscribers;
    private final Outbox outbox;
    private final List<Lease> leases = new ArrayList<>(2);

    Uploads(HomeLink link, Host host, Slots slots, Guests guests, Subscribers subscribers, Outbox outbox) {
        this.link = link;
        this.host = host;
        this.slots = slots;
        this.guests = guests;
        this.subscribers = subscribers;
        this.outbox = outbox;
    }

    @Override
    public @Nullable Secret secret(Ticket presented) {
        Guest guest = guestOf(presented);
        long address = guest == null ? 0 : guest.signedFrom(presented);
        return guest == null || address == 0
                ? null
                : new Secret(link.mac(guest.key).secret(presented.seal()), address);
    }

    @Override
    public @Nullable Upload open(Ticket ticket, int first, int end, Runnable cutOff) {
        long now = link.nowUs();
        Guest guest = guestOf(ticket);
        long address = guest == null ? 0 : guest.signedFrom(ticket);
        if (guest == null || address == 0 || !ticket.covers(first, end)) {
            return turnAway(HomeCounter.LEASES_FORGED);
        }
        int index = Run.index(ticket.number());
        Reel reel = guest.reelOf(ticket.segment());
        if (!guest.accept(ticket, address)
                || now >= guest.grant.endUs()
                || index >= Run.leases(guest.grant.mint())
                || link.directory().isLatelyRevoked(guest.grant.holder())) {
            return turnAway(HomeCounter.LEASES_STALE);
        }
        if (index < guest.leases
                || reel == null
                || (Pieces.mask(first, end) & ~host.pieces(reel, ticket.segment())) != 0) {
            // The holder is out of date.
            guests.tell(guest);
            return turnAway(index < guest.leases ? HomeCounter.LEASES_STALE : HomeCounter.LEASES_NOT_HELD);
        }
        host.onUsed(guest, ticket.segment(), ticket.plea().rank());
        Lease lease = new Lease(guest, ticket, reel, reel.rung(ticket.segment()), now, cutOff);
        if (!host.isLending() || !makeRoom(lease, now)) {
            return turnAway(HomeCounter.BUSY_REPLIES);
        }
        slots.take(now);
        leases.add(lease);
        guest.leases = index + 1;
        guest.isServed = true;
        subscribers.onLeased(guest, ticket.segment(), (int) Pieces.mask(first, end));
        link.counters().increment(HomeCounter.UPLOADS);
        link.env().wakeUrgentlyAt(lease.expiresUs);
        return lease;
    }

    void onWake() {
        for (int at = leases.size() - 1; at >= 0; at--) {
            Lease lease = leases.get(at);
            if (link.nowUs() >= lease.expiresUs) {
                cutOff(lease);
            } else {
                link.env().wakeUrgentlyAt(lease.expiresUs);
            }
        }
        // Fewer slots take effect as soon as they can.
        slots.hasFree(link.nowUs());
    }

    void cutOff(Guest guest) {
        leases.stream().filter(lease -> lease.guest.equals(guest)).toList().forEach(this::cutOff);
    }

    /** How many slots are free, or held by a lower rank. */
    int room(Rank rank) {
        int room = slots.spare(link.nowUs());
        for (Lease lease : leases) {
            room += rank.isAbove(lease.rank) ? 1 : 0;
        }
        return room;
    }

    private boolean makeRoom(Lease next, long nowUs) {
        int kept = subscribers.keptFrom(next.guest, next.rank);
        if (kept > 0 && room(next.rank) <= kept) {
            return false;
        }
        Lease victim = null;
        for (Lease other : List.copyOf(leases)) {
            // The holder's close may be behind its next ticket, and a grant has one lease at a time.
            if (other.guest.equals(next.guest) || nowUs >= other.expiresUs) {
                cutOff(other);
            } else if (next.outranks(other, nowUs) && (victim == null || victim.rank.isAbove(other.rank))) {
                victim = other;
            }
        }
        if (victim != null && !slots.hasFree(nowUs)) {
            victim.yielded = victim.ticket.holder() != next.ticket.holder();
            cutOff(victim);
        }
        boolean free = slots.hasFree(nowUs);
        if (free && next.ticket.plea().late() && next.rank.isAbove(Rank.COPY)) {
            leases.stream()
                    .filter(other -> Rank.COPY.isAbove(other.rank))
                    .toList()
                    .forEach(this::cutOff);
        }
        return free;
    }

    private void cutOff(Lease lease) {
        if (lease.cutOff()) {
            link.counters().increment(HomeCounter.UPLOADS_CUT_OFF);
        }
    }

    private @Nullable Guest guestOf(Ticket ticket) {
        Guest guest = guests.find(ticket.term(), Run.grant(ticket.number()));
        Grant grant = guest == null ? null : guest.grant;
        boolean matches = grant != null
                && ticket.box() == grant.box()
                && ticket.holder() == grant.holder()
                && ticket.mint() == grant.mint()
                && ticket.epoch() == grant.epoch();
        return matches ? guest : null;
    }

    private @Nullable Upload turnAway(HomeCounter why) {
        link.counters().increment(why);
        return null;
    }

    /** One turn on a slot. */
    private final class Lease extends Honoured {
        final Guest guest;
        final Ticket ticket;
        final Reel reel;
        final int rung;
        final Rank rank;
        final long begunUs;
        final long dueUs;
        final long expiresUs;

        /** Whether another home took its slot. */
        boolean yielded;

        private long endedUs;

        Lease(Guest guest, Ticket ticket, Reel reel, int rung, long nowUs, Runnable cutOff) {
            super(cutOff);
            this.guest = guest;
            this.ticket = ticket;
            this.reel = reel;
            this.rung = rung;
            rank = guest.believe(ticket.plea(), rung, nowUs);
            // Whoever has used up its allowance is not believed about its deadline either.
            dueUs = nowUs
                    + Math.max(ticket.plea().dueUs(), rank == ticket.plea().rank() ? 0 : EARLIER_US);
            begunUs = nowUs;
            expiresUs = nowUs + link.tuning().maxLeaseUs();
        }

        boolean outranks(Lease other, long nowUs) {
            if (guest.relaysParts() && other.guest.relaysParts()) {
                // Such a lease is over in a few round trips. Cutting it off would waste more of the slot than it saved.
                return false;
            } else if (rank != other.rank) {
                return rank.isAbove(other.rank);
            }
            boolean muchSooner = rank.isAbove(Rank.COPY) && other.dueUs - nowUs > (dueUs - nowUs) * 3 / 2 + 500_000;
            return muchSooner || (rank != Rank.BACKGROUND && other.dueUs - dueUs > EARLIER_US);
        }

        @Override
        protected void onEnd() {
            endedUs = link.nowUs();
            link.witness().leaseSpent(ticket);
            // Not by its proof, which a holder can withhold.
            guest.charge(rank, rung, yielded ? 0 : (int) reel.bytes(ticket), endedUs);
            leases.remove(this);
            slots.free(endedUs);
            guest.isServed = false;
            subscribers.onSlotFreed();
        }

        @Override
        protected void onProof(Proof proof) {
            host.onSent(guest, proof.bytes(), endedUs - begunUs);
            sent.add(guest.grant, Math.min(proof.bytes(), Run.leaseBytes(ticket.mint())));
            if (!Run.isPaid(ticket.mint())) {
                return;
            } else if (proof.bytes() > Run.leaseBytes(ticket.mint())
                    || link.nowUs() - endedUs > Outbox.LATEST_PROOF_US) {
                link.counters().increment(HomeCounter.PROOFS_MISSING);
                return;
            }
            Receipt alone = new Receipt(
                    ticket.box(),
                    ticket.term(),
                    ticket.number(),
                    ticket.holder(),
                    ticket.epoch(),
                    proof.bytes(),
                    ticket.mint(),
                    proof.proof(),
                    Receipt.OF_RUN);

            outbox.add(alone, alone.asTotal(proof.totalBytes(), proof.totalProof()));
        }
    }
}
