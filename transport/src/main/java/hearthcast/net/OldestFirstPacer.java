package hearthcast.net;

import java.util.IdentityHashMap;
import java.util.List;

/**
 * See {@link Pacer#oldestFirst}.
 *
 * <p>Unsent bytes have been paid for, yet leave all together when a partition heals. So their sum stays within the
 * burst. A flow gets a small piece at a time, and the next only when that has left; one reader that stops then holds
 * little. If stopped readers ever hold most of the room, they are aborted.
 */
final class OldestFirstPacer extends Pacer {
    private static final long STUCK_US = 1_000_000;
    private static final int LEAST_PIECES_PER_BURST = 8;

    private final IdentityHashMap<Flow, Long> sentAtUs = new IdentityHashMap<>();

    OldestFirstPacer(Loop loop, Budget budget, int tickUs) {
        super(loop, budget, tickUs);
    }

    @Override
    public void remove(Flow flow) {
        super.remove(flow);
        sentAtUs.remove(flow);
    }

    @Override
    long onArrival() {
        return 0;
    }

    @Override
    long tick() {
        long burst = budget.burstBytes();
        long room = burst;
        for (Flow flow : flows) {
            room -= Math.min(burst, flow.unsentBytes());
        }
        long piece = Math.clamp(burst / Math.max(LEAST_PIECES_PER_BURST, 2L * flows.size()), 1, MAX_PIECE_BYTES);
        if (room < burst / 4) {
            abortStuck();
        }
        serve(piece, room);
        return flows.stream().anyMatch(flow -> flow.remainingBytes() > 0) ? tickUs : -1;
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
