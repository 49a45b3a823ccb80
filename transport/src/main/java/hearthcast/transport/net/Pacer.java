package hearthcast.transport.net;

import hearthcast.core.origin.EgressLimiter;
import java.util.function.LongConsumer;

/**
 * Divides the cap among the flows of all an origin's loops, a piece at a time. Thread-safe.
 *
 * <p>Bytes that are paid for and have not left, whether in a socket or on their way to it, leave all together when a
 * partition heals or a thread wakes. So their sum stays within the burst. A flow gets its next piece only when the last
 * has left, and pieces shrink as more sockets hold one back, so a reader that stops holds little. They must not shrink
 * with anything that a shortage of CPU raises, or lateness would feed itself.
 */
public final class Pacer {
    /** The limiter saves up about 10 ms of its rate, so the pacer must come by well within that. */
    static final int TICK_US = 2_000;

    /** About what TCP and IP add to a piece. */
    public static final double HEADER_BYTES = 64;

    private static final int LEAST_PIECES = 8;
    private static final int PACKET_BYTES = 1_400;

    /** Sockets also hold bytes back when the link is full. Pieces that were mostly headers would keep it so. */
    private static final int LEAST_PIECE_BYTES = 256;

    private final Loop clock;
    private final EgressLimiter limiter;
    private final LongConsumer meter;
    private final Triage waiting = new Triage(Triage.BY_LEVEL);
    private long heldBytes;

    /** The part of that which sockets have taken and not sent. */
    private long slowBytes;

    private int slowFlows;
    private boolean ticking;
    private long servedUs;
    private long writtenBytes;
    private long addedBytes;

    /** How long the cap would have taken for all that was paid. Waiting that long is no fault of the machine's. */
    private double paidUs;

    private volatile long lateUs;

    /** @param meter told of all bytes before they are sent, by one thread at a time */
    public Pacer(Loop clock, EgressLimiter limiter, LongConsumer meter) {
        this.clock = clock;
        this.limiter = limiter;
        this.meter = meter;
        limiter.empty(KernelClock.unslewedUs());
    }

    public synchronized void setCap(long bytesPerS) {
        limiter.setCap(bytesPerS, KernelClock.unslewedUs());
    }

    /** All that counts against the cap. */
    public synchronized long paidBytes() {
        return writtenBytes + addedBytes;
    }

    synchronized long writtenBytes() {
        return writtenBytes;
    }

    /** The kernel has sent this much beside the pieces. */
    synchronized void onAdded(long bytes) {
        addedBytes += bytes;
        paidUs += timeUs(bytes);
        limiter.charge(bytes, KernelClock.unslewedUs());
    }

    public synchronized void onDatagram(long bytes) {
        addedBytes += bytes;
        paidUs += timeUs(bytes);
        limiter.chargeDatagram(bytes);
    }

    synchronized long bytesPerS() {
        return limiter.bytesPerS();
    }

    /** How much longer flows have waited here than the cap explains: for late ticks, or for a full line to drain. */
    long lateUs() {
        return lateUs;
    }

    /** How much of this the flow may send now. If none, it is given a piece later by {@link FlowTurns#onPaid}. */
    synchronized int take(Flow flow, long wantedBytes) {
        flow.wantedBytes = wantedBytes;
        long nowUs = Loop.nowUs();
        if (nowUs - servedUs > 2 * TICK_US) {
            // The clock's thread may be waiting for a core, while the limiter spills what nobody takes.
            serveWaiting(nowUs);
        }
        int piece = waiting.wouldBeFirst(flow) ? pay(flow) : 0;
        if (piece == 0) {
            flow.paidBeforeUs = paidUs;
            waiting.add(flow, nowUs);
            planTick();
        }
        return piece;
    }

    /** The flow's piece was written, and all but so many bytes have left. */
    synchronized void hold(Flow flow, long unsent) {
        slowFlows += Long.signum(unsent) - Long.signum(flow.slowBytes);
        slowBytes += unsent - flow.slowBytes;
        heldBytes += unsent - flow.heldBytes;
        flow.slowBytes = unsent;
        flow.heldBytes = unsent;
    }

    synchronized void remove(Flow flow) {
        waiting.remove(flow);
        hold(flow, 0);
    }

    /** Whether unsent bytes take most of the room. */
    synchronized boolean isClogged() {
        return heldBytes > limiter.burstBytes() * 3 / 4;
    }

    private int pay(Flow flow) {
        // Each piece pays for a packet's headers, so a small burst is cut into fewer.
        long pieces = Math.clamp(limiter.burstBytes() / PACKET_BYTES, 2, LEAST_PIECES);
        long share = (limiter.burstBytes() - slowBytes) / Math.max(pieces, 2L * slowFlows);
        long least = Math.clamp(limiter.burstBytes() / pieces, 1, LEAST_PIECE_BYTES);
        int piece = (int) Math.min(flow.wantedBytes, Math.max(least, share));
        if (heldBytes + piece > limiter.burstBytes() || !limiter.tryTake(piece, KernelClock.unslewedUs())) {
            return 0;
        }
        flow.begun = true;
        flow.heldBytes = piece;
        heldBytes += piece;
        writtenBytes += piece;
        paidUs += timeUs(piece);
        meter.accept(piece);
        return piece;
    }

    private double timeUs(long bytes) {
        return (double) bytes * 1e6 / (double) Math.max(1, limiter.wholeBytesPerS());
    }

    private void planTick() {
        if (!ticking && !waiting.isEmpty()) {
            ticking = true;
            clock.after(TICK_US, this::tick);
        }
    }

    private synchronized void tick() {
        serveWaiting(Loop.nowUs());
        ticking = false;
        planTick();
    }

    private void serveWaiting(long nowUs) {
        servedUs = nowUs;
        while (!waiting.isEmpty()) {
            Flow flow = waiting.first();
            int piece = pay(flow);
            if (piece == 0) {
                break;
            }
            waiting.remove(flow);
            flow.turns.onPaid(flow, piece);
        }
        lateUs = waiting.isEmpty() ? 0 : waiting.lateBeyondUs(nowUs, paidUs - waiting.oldest().paidBeforeUs);
    }
}
