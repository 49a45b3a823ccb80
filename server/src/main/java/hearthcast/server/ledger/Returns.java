package hearthcast.server.ledger;

import java.util.HashMap;
import java.util.Map;

/**
 * Tells a follower that boxes cannot reach its leader: a batch that it sent there has come back. It watches only a sample, so one
 * return speaks for all boxes for a while. One thread owns it.
 */
final class Returns {
    private static final int SAMPLE = 1_024;

    /** Less than a box waits for an answer, and more than lies between a datagram and its duplicate. */
    private static final long SOONEST_US = 500_000;

    /** Longer than a box takes to try all three replicas. */
    private static final long LATEST_US = 90_000_000;

    private static final long LASTS_US = 10_000_000;

    private final Map<Long, Long> sentOnAtUs = new HashMap<>();
    private int leader = -1;
    private long sampledSinceUs;
    private long untilUs = Long.MIN_VALUE;

    /** If this is false, the batch is taken to be sent on to that leader. */
    boolean showUnreachable(int presentLeader, long batch, long nowUs) {
        if (presentLeader != leader || nowUs - sampledSinceUs > LATEST_US) {
            leader = presentLeader;
            sampledSinceUs = nowUs;
            untilUs = Long.MIN_VALUE;
            sentOnAtUs.clear();
        }
        if (nowUs - sentOnAtUs.getOrDefault(batch, nowUs) >= SOONEST_US) {
            untilUs = nowUs + LASTS_US;
        }
        if (nowUs >= untilUs && sentOnAtUs.size() < SAMPLE) {
            sentOnAtUs.putIfAbsent(batch, nowUs);
        }
        return nowUs < untilUs;
    }
}
