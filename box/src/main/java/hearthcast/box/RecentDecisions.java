package hearthcast.box;

import java.util.ArrayDeque;
import java.util.Deque;

/** How long schedulers took to answer in the last few seconds. An older answer says nothing about now. Thread-safe. */
final class RecentDecisions {
    static final int WINDOW_S = 10;
    private static final int MOST = 1_000;

    private record Decision(long atUs, long tookUs) {}

    private final Deque<Decision> decisions = new ArrayDeque<>();

    synchronized void add(long nowUs, long tookUs) {
        if (decisions.size() == MOST) {
            decisions.removeFirst();
        }
        decisions.addLast(new Decision(nowUs, tookUs));
    }

    /** The time within which this share were answered, or 0 if there were none. */
    synchronized double quantileS(long nowUs, double share) {
        decisions.removeIf(decision -> nowUs - decision.atUs > WINDOW_S * 1_000_000L);
        long[] sorted = decisions.stream().mapToLong(Decision::tookUs).sorted().toArray();
        return sorted.length == 0 ? 0 : (double) sorted[(int) (share * sorted.length)] / 1e6;
    }
}
