package hearthcast.net;

import java.util.ArrayList;
import java.util.List;

/** Divides a {@link Budget} among open uploads. It ticks only while it has some. The loop's thread owns it. */
public abstract sealed class Pacer permits SharedPacer, OldestFirstPacer {
    /** The most that one write hands to a socket. */
    static final int MAX_PIECE_BYTES = 256 << 10;

    /** Bytes waiting for their turn. */
    public interface Flow {
        long remainingBytes();

        /** Bytes already sent that are still waiting in buffers. */
        long unsentBytes();

        /** Sends the next bytes, at most {@link #remainingBytes}. */
        void send(int bytes);

        /** The flow is stuck and in the way of others. It has been removed. */
        void abort();
    }

    final Budget budget;
    final int tickUs;

    /** Oldest first. */
    final List<Flow> flows = new ArrayList<>();

    private final Loop loop;
    private final Runnable onTimer = this::onTimer;
    private Loop.Timer timer = Loop.Timer.NONE;
    private long dueUs = Long.MAX_VALUE;

    Pacer(Loop loop, Budget budget, int tickUs) {
        this.loop = loop;
        this.budget = budget;
        this.tickUs = tickUs;
    }

    /** Gives all flows equal shares, as TCP would on a full uplink. Viewers judge a box by its steady progress. */
    public static Pacer shared(Loop loop, Budget budget, int tickUs) {
        return new SharedPacer(loop, budget, tickUs);
    }

    /**
     * Finishes old flows before new ones, so that a backlog makes a few late and not all. It also keeps the unsent
     * bytes of all flows within the budget's burst.
     */
    public static Pacer oldestFirst(Loop loop, Budget budget, int tickUs) {
        return new OldestFirstPacer(loop, budget, tickUs);
    }

    /** Adds a flow, which stays until it is removed. It is never called from within this call. */
    public final void add(Flow flow) {
        insert(flows.size(), flow);
    }

    /** Adds a few bytes that should not wait behind a backlog. */
    public final void addUrgent(Flow flow) {
        insert(0, flow);
    }

    public void remove(Flow flow) {
        flows.remove(flow);
    }

    /** A flow that had nothing to send has more now. */
    public final void resume() {
        tickIn(onArrival());
    }

    /** A flow has joined or has more to send. Returns the delay until the next tick. */
    abstract long onArrival();

    /** Sends what may be sent. Returns the delay until the next tick, or -1 if none is needed. */
    abstract long tick();

    private void insert(int index, Flow flow) {
        flows.add(index, flow);
        resume();
    }

    private void tickIn(long delayUs) {
        long atUs = Loop.nowUs() + delayUs;
        if (delayUs >= 0 && atUs < dueUs) {
            dueUs = atUs;
            timer.cancel();
            timer = loop.at(atUs, onTimer);
        }
    }

    private void onTimer() {
        dueUs = Long.MAX_VALUE;
        timer = Loop.Timer.NONE;
        tickIn(tick());
    }
}
