package hearthcast.net;

import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;

/**
 * Divides an origin's {@link Budget} among its uploads. It finishes old ones before new ones, so that a backlog makes a
 * few late and not all. It ticks only while it has some. The loop's thread owns it.
 *
 * <p>Unsent bytes have been paid for, yet leave all together when a partition heals. So their sum stays within the
 * burst. A flow gets a small piece at a time, and the next only when that has left; one reader that stops then holds
 * little. If stopped readers ever hold most of the room, they are aborted.
 */
public final class Pacer {
    private static final long STUCK_US = 1_000_000;
    private static final int LEAST_PIECES_PER_BURST = 8;

    /** Bytes waiting for their turn. */
    interface Flow {
        /** The bytes that are ready now. */
        long remainingBytes();

        /** Bytes already sent that are still waiting in buffers. */
        long unsentBytes();

        /** Sends the next bytes, at most {@link #remainingBytes}. */
        void send(int bytes);

        /** The flow is stuck and in the way of others. It has been removed. */
        void abort();
    }

    /** Oldest first. */
    final List<Flow> flows = new ArrayList<>();

    private final IdentityHashMap<Flow, Long> sentAtUs = new IdentityHashMap<>();
    private final Loop loop;
    private final Budget budget;
    private final int tickUs;
    private Loop.Timer timer = Loop.Timer.NONE;
    private long dueUs = Long.MAX_VALUE;

    public Pacer(Loop loop, Budget budget, int tickUs) {
        this.loop = loop;
        this.budget = budget;
        this.tickUs = tickUs;
    }

    /** Adds a flow, which stays until it is removed. It is never called from within this call. */
    void add(Flow flow) {
        flows.addLast(flow);
        resume();
    }

    /** Adds a few bytes that should not wait behind a backlog. */
    void addUrgent(Flow flow) {
        flows.addFirst(flow);
        resume();
    }

    void remove(Flow flow) {
        flows.remove(flow);
        sentAtUs.remove(flow);
    }

    /** A flow that had nothing to send has more now. */
    void resume() {
        tickIn(0);
    }

    private void tickIn(long delayUs) {
        long atUs = Loop.nowUs() + delayUs;
        if (atUs < dueUs) {
            dueUs = atUs;
            timer.cancel();
            timer = loop.at(atUs, this::tick);
        }
    }

    private void tick() {
        dueUs = Long.MAX_VALUE;
        timer = Loop.Timer.NONE;
        long burst = budget.burstBytes();
        long room = burst;
        for (Flow flow : flows) {
            room -= Math.min(burst, flow.unsentBytes());
        }
        long piece = Math.max(1, burst / Math.max(LEAST_PIECES_PER_BURST, 2L * flows.size()));
        if (room < burst / 4) {
            abortStuck();
        }
        serve(piece, room);
        if (flows.stream().anyMatch(flow -> flow.remainingBytes() > 0)) {
            tickIn(tickUs);
        }
    }

    private void serve(long piece, long room) {
        // One burst a tick at most, or a machine slower than its cap would never get back to its sockets.
        long left = budget.burstBytes();
        for (Flow flow : List.copyOf(flows)) {
            while (flow.remainingBytes() > 0 && flow.unsentBytes() == 0) {
                long wanted = Math.min(Math.min(piece, flow.remainingBytes()), Math.min(room, left));
                long nowUs = Loop.nowUs();
                long taken = wanted > 0 ? budget.take(wanted, nowUs) : 0;
                if (taken > 0) {
                    sentAtUs.put(flow, nowUs);
                    flow.send((int) taken);
                    left -= taken;
                    room -= Math.min(taken, flow.unsentBytes());
                }
                if (taken == 0 || taken < wanted) {
                    return;
                }
            }
        }
    }

    private void abortStuck() {
        long nowUs = Loop.nowUs();
        for (Flow flow : List.copyOf(flows)) {
            if (flow.unsentBytes() > 0 && nowUs - sentAtUs.getOrDefault(flow, nowUs) > STUCK_US) {
                remove(flow);
                flow.abort();
            }
        }
    }
}
