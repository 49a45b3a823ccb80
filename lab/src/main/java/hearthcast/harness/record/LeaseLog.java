package hearthcast.harness.record;

import hearthcast.core.auth.Ticket;
import java.util.ArrayDeque;
import org.agrona.collections.Long2ObjectHashMap;

/** Follows leases from their arrival at a holder to their end, and records each once. Shares its recorder's thread. */
public final class LeaseLog implements AutoCloseable {
    private final Recorder recorder;
    private final Long2ObjectHashMap<Held> byKey = new Long2ObjectHashMap<>();
    private final ArrayDeque<Held> byArrival = new ArrayDeque<>();

    public LeaseLog(Recorder recorder) {
        this.recorder = recorder;
    }

    /** A second copy of a lease at the same holder is the same lease. At another holder, it is a second grant. */
    public void arrived(Ticket ticket, long fromUs, long untilUs) {
        if (ticket.isCentral()) {
            return;
        }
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
            Ticket ticket = held.ticket;
            byKey.remove(key(ticket));
            recorder.lease(ticket.box(), ticket.term(), ticket.number(), ticket.holder(), held.fromUs, held.untilUs);
        }
    }

    /** Records the rest as lasting until they expire. The recorder stays open. */
    @Override
    public void close() {
        expire(Long.MAX_VALUE);
    }

    private static long key(Ticket ticket) {
        return Ids.mix(Ids.lease(ticket.box(), ticket.term(), ticket.number())) + ticket.holder();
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
