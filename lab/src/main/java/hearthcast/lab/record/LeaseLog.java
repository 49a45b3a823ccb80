package hearthcast.lab.record;

import hearthcast.protocol.Scatter;
import hearthcast.protocol.auth.Ticket;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.agrona.collections.Long2ObjectHashMap;

/** Follows leases from their arrival at a holder to their end, and records each once. Shares its recorder's thread. */
public final class LeaseLog implements AutoCloseable {
    private final Recorder recorder;
    private final Long2ObjectHashMap<Held> byKey = new Long2ObjectHashMap<>();
    private final ArrayDeque<Held> byArrival = new ArrayDeque<>();
    private final SequencedMap<Long, Held> bids = new LinkedHashMap<>();

    public LeaseLog(Recorder recorder) {
        this.recorder = recorder;
    }

    /** A bid that brings nothing is a row of no length. Even one that is turned away may have been spent before. */
    public void sought(Ticket ticket, long atUs, long untilUs) {
        Held bid = new Held(ticket, atUs);
        bid.untilUs = untilUs;
        bids.putLast(key(ticket), bid);
    }

    /** A second copy of a lease at the same holder is the same lease. At another holder, it is a second grant. */
    public void arrived(Ticket ticket, long fromUs, long untilUs) {
        if (ticket.isCentral()) {
            return;
        }
        bids.remove(key(ticket));
        Held held = byKey.get(key(ticket));
        if (held == null) {
            held = new Held(ticket, fromUs);
            byKey.put(key(ticket), held);
            byArrival.add(held);
        }
        held.untilUs = Math.max(held.untilUs, untilUs);
    }

    public void givenUp(Ticket ticket, long atUs) {
        Held held = byKey.get(key(ticket));
        if (held != null) {
            held.untilUs = Math.min(held.untilUs, atUs);
        }
    }

    /** Records the leases that are over, in order of arrival. */
    public void expire(long nowUs) {
        while (!byArrival.isEmpty() && byArrival.getFirst().untilUs <= nowUs) {
            Held held = byArrival.removeFirst();
            byKey.remove(key(held.ticket));
            write(held, held.untilUs);
        }
        while (!bids.isEmpty() && bids.firstEntry().getValue().untilUs <= nowUs) {
            Held bid = bids.pollFirstEntry().getValue();
            write(bid, bid.fromUs);
        }
    }

    /** Records the rest as lasting until they expire. The recorder stays open. */
    @Override
    public void close() {
        expire(Long.MAX_VALUE);
    }

    private void write(Held held, long untilUs) {
        Ticket ticket = held.ticket;
        recorder.lease(ticket.box(), ticket.term(), ticket.number(), ticket.holder(), held.fromUs, untilUs);
    }

    private static long key(Ticket ticket) {
        return Scatter.mix(Ids.lease(ticket.box(), ticket.term(), ticket.number())) + ticket.holder();
    }

    private static final class Held {
        final Ticket ticket;
        final long fromUs;
        long untilUs;

        Held(Ticket ticket, long fromUs) {
            this.ticket = ticket;
            this.fromUs = fromUs;
            this.untilUs = fromUs;
        }
    }
}
