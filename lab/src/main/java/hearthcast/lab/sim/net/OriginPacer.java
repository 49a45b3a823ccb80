package hearthcast.lab.sim.net;

import hearthcast.core.origin.EgressLimiter;
import hearthcast.lab.record.Measure;
import hearthcast.lab.world.DatagramBudget;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Sends the bytes of one origin process through its limiter, highest level and then oldest first, and records them. */
final class OriginPacer {
    /** Half the time in which the limiter's bucket fills, so that no tokens spill. */
    private static final int TICK_US = 5_000;

    /** The limiter also pays for framing and tags. */
    private static final double SENT_PER_CONTENT_BYTE = 1.003;

    /** The handshake's answer, the refusal and the close, with their IPv6 and TCP headers. */
    private static final int REFUSAL_BYTES = 230;

    /**
     * Reading a ticket and refusing it takes about 20 µs, and origins have about a core for each 1.25 Gbps of the cap
     * (journal/origin-speed.md). So they can read a ticket in the time in which they may send this much.
     */
    private static final double CAP_BYTES_PER_TICKET = 3_125;

    /** However small the cap, an origin has a tenth of a core. */
    private static final double LEAST_TICKETS_PER_S = 5_000;

    private final DatagramBudget tickets;
    private final Incarnation origin;
    private final Lane lane;
    private final EgressLimiter limiter;
    private final List<Paced> queue = new ArrayList<>();
    private boolean ticking;

    private static final class Paced {
        final SimUpload upload;
        final int level;
        final long mostPerTick;
        long leftBytes;

        Paced(SimUpload upload) {
            this.upload = upload;
            level = upload.level();
            mostPerTick = (long) Math.ceil(upload.contentPerUs(Double.POSITIVE_INFINITY) * TICK_US);
            leftBytes = (long) Math.ceil(SENT_PER_CONTENT_BYTE * (double) upload.bytesToGoal()) + 1;
        }
    }

    OriginPacer(Incarnation origin, EgressLimiter limiter) {
        this.origin = origin;
        this.limiter = limiter;
        lane = origin.machine.lane;
        tickets = new DatagramBudget(
                Math.max(LEAST_TICKETS_PER_S, (double) limiter.wholeBytesPerS() / CAP_BYTES_PER_TICKET));
    }

    /** How long one more ticket waits for the processor, or {@link DatagramBudget#DROPPED} whatever its rank. */
    long onTicket() {
        lane.recorder().count(Measure.ORIGIN_BIDS, 0, lane.nowUs(), 1);
        return tickets.waitUs(lane.nowUs());
    }

    /** As at a real origin, a refusal is no content, but its packets come out of the cap. */
    void onTurnedAway() {
        limiter.charge(REFUSAL_BYTES, origin.nowUs());
    }

    void add(SimUpload upload) {
        int at = queue.size();
        while (at > 0 && queue.get(at - 1).level < upload.level()) {
            at--;
        }
        queue.add(at, new Paced(upload));
        if (!ticking) {
            ticking = true;
            lane.after(0, this::tick);
        }
    }

    private void tick() {
        if (!origin.isAlive()) {
            // The origin's process died and its machine did not, so the kernel closes the connections.
            queue.forEach(paced -> paced.upload.reset());
            return;
        }
        queue.removeIf(paced -> paced.leftBytes == 0 || paced.upload.isStopped());
        ticking = !queue.isEmpty();
        if (ticking) {
            send();
            lane.after(TICK_US, this::tick);
        }
    }

    /** Takes the tokens for the coming tick. */
    private void send() {
        long sentBytes = 0;
        boolean dry = origin.isPaused();
        // A full line knows nothing of ranks.
        List<Long> lines = origin.machine.thinLines;
        double fairPerUs = lines.isEmpty() ? Double.POSITIVE_INFINITY : Collections.min(lines) / 1e6 / queue.size();
        for (Paced paced : queue) {
            long most = Math.min(
                    paced.mostPerTick, (long) Math.ceil(Math.min(fairPerUs, paced.upload.tcpPerUs()) * TICK_US));
            long wanted = dry || !paced.upload.isConnected() ? 0 : Math.min(paced.leftBytes, most);
            long taken = wanted == 0 ? 0 : limiter.take(wanted, origin.nowUs());
            dry |= taken < wanted;
            sentBytes += taken;
            paced.leftBytes -= taken;
            paced.upload.sendAt((double) (paced.leftBytes == 0 ? most : taken) / TICK_US / SENT_PER_CONTENT_BYTE);
        }
        if (sentBytes > 0) {
            lane.recorder().egress(lane.nowUs(), sentBytes);
        }
    }
}
