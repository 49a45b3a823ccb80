package hearthcast.core.scheduler;

import hearthcast.core.guard.RateCounter;
import hearthcast.protocol.Times;
import hearthcast.protocol.message.ReportDecoder;
import hearthcast.protocol.message.StockDecoder;

/**
 * Keeps one home from taking the room for everybody's answers. Just after a shard's egress has backed up, and for as long as a
 * flood then lasts, the shard reads only so many datagrams a second from each home. See journal/reserving-egress.md.
 */
final class FloodGate {
    /** A home that works as it should sends a few, and repeats any that goes unanswered. */
    private static final int MOST_PER_S = 32;

    /** Twice the grants that a box may have for filling its shelves. */
    private static final int FLOOD_PER_S = 128;

    /** Holds a whole second of counting. */
    private static final long AFTER_BACKUP_US = 2_000_000;

    /** A flood that begins anew backs the shard up for over a second, so a short pause must not open the gate. */
    private static final long AFTER_FLOOD_US = 60_000_000;

    private final RateCounter byHome = new RateCounter(1_000_000);
    private long waryUntilUs = Times.LONG_AGO;

    void onBackedUp(long nowUs) {
        waryUntilUs = Math.max(waryUntilUs, nowUs + AFTER_BACKUP_US);
    }

    /** Whether to drop this authentic datagram. Lists of shelves and reviews come in bursts, and get no reply. */
    boolean drops(long home, int type, long nowUs) {
        if (nowUs >= waryUntilUs || type == StockDecoder.TEMPLATE_ID || type == ReportDecoder.TEMPLATE_ID) {
            return false;
        }
        int count = byHome.count(home, 1, nowUs);
        if (count > FLOOD_PER_S) {
            waryUntilUs = nowUs + AFTER_FLOOD_US;
        }
        return count > MOST_PER_S;
    }
}
