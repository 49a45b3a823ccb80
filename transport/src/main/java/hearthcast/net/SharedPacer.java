package hearthcast.net;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** See {@link Pacer#shared}. A tick comes early when a flow is about to finish, so coarse ticks delay nothing. */
final class SharedPacer extends Pacer {
    /** A flow whose reader is this far behind sits a tick out, and the others get its share. */
    private static final int BACKED_UP_BYTES = 64 << 10;

    private static final int SHORTEST_TICK_US = 500;
    /** Viewers drop a source whose first byte is late, so that one does not wait for a coarse tick. */
    private static final int FIRST_TICK_US = 20_000;

    private static final Comparator<Flow> SHORTEST_FIRST = Comparator.comparingLong(Flow::remainingBytes);

    private boolean idle = true;

    SharedPacer(Loop loop, Budget budget, int tickUs) {
        super(loop, budget, tickUs);
    }

    @Override
    public void remove(Flow flow) {
        super.remove(flow);
        idle |= flows.isEmpty();
    }

    @Override
    long onArrival() {
        return Math.min(FIRST_TICK_US, plan(ready()));
    }

    @Override
    long tick() {
        List<Flow> ready = ready();
        long wanted = 0;
        for (Flow flow : ready) {
            wanted += piece(flow);
        }
        long left = idle ? 0 : budget.take(wanted, Loop.nowUs());
        for (int i = 0; i < ready.size(); i++) {
            Flow flow = ready.get(i);
            long share = Math.min(piece(flow), Math.ceilDiv(left, ready.size() - i));
            if (share > 0 && flows.contains(flow)) {
                left -= share;
                flow.send((int) share);
            }
        }
        ready.removeIf(flow -> flow.remainingBytes() == 0);
        return plan(ready);
    }

    private long plan(List<Flow> ready) {
        if (idle) {
            budget.onIdle(Loop.nowUs());
        }
        idle = ready.isEmpty();
        if (idle) {
            return flows.stream().anyMatch(flow -> flow.remainingBytes() > 0) ? tickUs : -1;
        }
        long untilFirstEndsUs =
                Math.ceilDiv(piece(ready.getFirst()) * ready.size() * 1_000_000, Math.max(1, budget.bytesPerS()));
        return Math.min(tickUs, Math.max(SHORTEST_TICK_US, untilFirstEndsUs));
    }

    private List<Flow> ready() {
        List<Flow> ready = new ArrayList<>(flows.size());
        for (Flow flow : flows) {
            if (flow.remainingBytes() > 0 && flow.unsentBytes() < BACKED_UP_BYTES) {
                ready.add(flow);
            }
        }
        ready.sort(SHORTEST_FIRST);
        return ready;
    }

    private static long piece(Flow flow) {
        return Math.min(flow.remainingBytes(), MAX_PIECE_BYTES);
    }
}
