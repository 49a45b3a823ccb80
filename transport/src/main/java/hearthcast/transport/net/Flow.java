package hearthcast.transport.net;

import java.util.concurrent.atomic.AtomicLong;

/** An origin's answer to one request, as its {@link FlowTurns} and the {@link Pacer} see it. Its loop's thread owns it. */
abstract class Flow {
    static final int REFUSAL = Integer.MAX_VALUE;

    private static final AtomicLong ARRIVALS = new AtomicLong();

    /** Rises with each request, on whichever loop. */
    final long arrival = ARRIVALS.getAndIncrement();

    final FlowTurns turns;

    /** What it has drawn from the cap and not yet seen leave. The pacer's lock guards this and the next four. */
    long heldBytes;

    long slowBytes;
    long wantedBytes;
    boolean begun;
    double paidBeforeUs;

    Flow(FlowTurns turns) {
        this.turns = turns;
    }

    /** The higher is sent first. It never changes. */
    abstract int level();

    /** What it would cost to send all that is ready now. */
    abstract long readyBytes();

    /** Sends the next bytes, at most {@link #readyBytes}. */
    abstract void send(int bytes);

    /** Bytes already sent that are still waiting in buffers. */
    abstract long unsentBytes();

    /** All that was ready has left. */
    abstract void onCaughtUp();

    /** Ends the flow and its connection. Harmless if it is over. */
    abstract void abort();

    abstract boolean isOver();
}
