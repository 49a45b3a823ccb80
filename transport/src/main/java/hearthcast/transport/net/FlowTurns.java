package hearthcast.transport.net;

import hearthcast.transport.media.Backlog;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;

/**
 * Sends one loop's flows, in short turns between which the loop reads its sockets. So a backlog forms here, where it
 * is seen, and not unread in the kernel. The loop's thread owns it.
 *
 * <p>A flow that is offered waits for the thread, then for the {@link Pacer}, then for its piece to leave the socket,
 * and so on until it has nothing ready. Levels decide who is let in, and then the thread serves by age: a low level that
 * waited behind every newcomer would make the queue look late for all.
 */
final class FlowTurns {
    private static final long TURN_US = 2_000;
    private static final long STUCK_US = 1_000_000;

    /** Falling asleep and waking costs a third of a small transfer, so a busy loop lets requests gather this long. */
    private static final long GATHER_US = 1_000;

    final Loop loop;
    final Map<Flow, Long> drainingSinceUs = new LinkedHashMap<>();
    private final Pacer pacer;
    private final Triage ready = new Triage(Triage.BY_AGE);
    private boolean turning;
    private boolean polling;

    /** Flows that are ready and have sent nothing yet. */
    private int fresh;

    /** The usual time from one of those to the next, with all else that the thread does between: reading, refusing, later pieces. */
    private double eachUs;

    private long freshLeftUs;
    private long behindSinceUs = Long.MAX_VALUE;
    private long restedUs = -GATHER_US;
    private volatile long lateSinceUs = Long.MAX_VALUE;

    FlowTurns(Loop loop, Pacer pacer) {
        this.loop = loop;
        this.pacer = pacer;
    }

    long bytesPerS() {
        return pacer.bytesPerS();
    }

    long lateUs() {
        long nowUs = Loop.nowUs();
        return ready.lateUs(nowUs, fresh * Triage.weighedUs(eachUs, nowUs - behindSinceUs));
    }

    /** The same from any thread, as of the last turn. It goes on rising while the loop stands still. */
    long seenLateUs() {
        return Math.max(0, Loop.nowUs() - lateSinceUs);
    }

    /** The flow has bytes ready. Offer it again only after {@link Flow#onCaughtUp}. */
    void offer(Flow flow) {
        if (flow.level() == Flow.REFUSAL) {
            send(flow, pacer.take(flow, flow.readyBytes()));
            return;
        }
        long nowUs = Loop.nowUs();
        ready.add(flow, nowUs);
        if (!flow.begun && fresh++ == 0) {
            freshLeftUs = nowUs;
        }
        if (!turning) {
            turning = true;
            loop.execute(this::turn);
        }
    }

    /** From any thread. */
    void onPaid(Flow flow, int bytes) {
        loop.execute(() -> send(flow, bytes));
    }

    /** Looks now, ahead of the next poll, whether the flow's piece has left. */
    void poll(Flow flow) {
        if (drainingSinceUs.containsKey(flow)) {
            follow(flow);
        }
    }

    /** The flow is over, and nothing of it is left in a socket. */
    void remove(Flow flow) {
        leave(flow);
        drainingSinceUs.remove(flow);
        pacer.remove(flow);
    }

    private void turn() {
        long beganUs = Loop.nowUs();
        long nowUs = beganUs;
        while (!ready.isEmpty() && nowUs < beganUs + TURN_US) {
            Flow flow = ready.first();
            if (leave(flow)) {
                eachUs = Backlog.usualUs(eachUs, (double) (nowUs - freshLeftUs));
                freshLeftUs = nowUs;
            }
            send(flow, pacer.take(flow, flow.readyBytes()));
            nowUs = Loop.nowUs();
        }
        long lateUs = lateUs();
        lateSinceUs = lateUs == 0 ? Long.MAX_VALUE : nowUs - lateUs;
        behindSinceUs = lateUs > Capacity.BEHIND_US ? Math.min(behindSinceUs, nowUs) : Long.MAX_VALUE;
        turning = !ready.isEmpty();
        if (turning) {
            // A task would run before the sockets are read, and a timer runs after.
            loop.at(nowUs, this::turn);
        } else {
            rest(beganUs, nowUs);
        }
    }

    /** If work came soon after the last rest, more is on its way: sleeps out the turn, and no request wakes the loop. */
    private void rest(long beganUs, long nowUs) {
        if (beganUs - restedUs < GATHER_US) {
            LockSupport.parkNanos((beganUs + GATHER_US - nowUs) * 1_000);
        }
        restedUs = Loop.nowUs();
    }

    /** Returns whether a fresh flow has left the queue. */
    private boolean leave(Flow flow) {
        boolean wasFresh = ready.remove(flow) && !flow.begun;
        fresh -= wasFresh ? 1 : 0;
        return wasFresh;
    }

    private void send(Flow flow, int bytes) {
        if (bytes > 0 && !flow.isOver()) {
            flow.send(bytes);
            follow(flow);
        }
    }

    private void follow(Flow flow) {
        long unsent = flow.unsentBytes();
        pacer.hold(flow, unsent);
        if (unsent > 0) {
            drainingSinceUs.putIfAbsent(flow, Loop.nowUs());
            planPoll();
            return;
        }
        drainingSinceUs.remove(flow);
        if (flow.readyBytes() > 0) {
            offer(flow);
        } else {
            flow.onCaughtUp();
        }
    }

    private void planPoll() {
        if (!polling) {
            polling = true;
            loop.after(Pacer.TICK_US, this::pollAll);
        }
    }

    private void pollAll() {
        polling = false;
        long stuckBeforeUs = pacer.isClogged() ? Loop.nowUs() - STUCK_US : Long.MIN_VALUE;
        for (Flow flow : List.copyOf(drainingSinceUs.keySet())) {
            poll(flow);
            if (drainingSinceUs.getOrDefault(flow, Long.MAX_VALUE) < stuckBeforeUs) {
                flow.abort();
            }
        }
    }
}
