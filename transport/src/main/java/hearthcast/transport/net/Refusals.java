package hearthcast.transport.net;

import java.util.concurrent.atomic.AtomicLong;

/**
 * The time that an origin may spend on those whom it turns away. A refusal costs a third of a small transfer, so a large crowd could
 * take all of it. Once it is spent, a refusal ends its connection and no new ones are taken: the kernel drops those for next to
 * nothing, and homes that are being served keep theirs. Thread-safe. See journal/goodput.md.
 */
final class Refusals {
    /** Of each loop's time. Reading a request, and taking its connection, cost a few times as much again. */
    private static final double SHARE = 0.04;

    /** The share of so long can be saved up, which answers a burst in full. */
    private static final long SAVED_US = 2_000_000;

    /** So the door opens this soon after the last refusal, however many came before. */
    private static final long MOST_OWED_US = 10_000;

    private final double share;
    private final AtomicLong earnedAtUs = new AtomicLong(Long.MIN_VALUE);

    Refusals(int loops) {
        share = SHARE * loops;
    }

    /** Returns whether any is left. */
    boolean spend(long tookUs, long nowUs) {
        long costUs = (long) ((double) tookUs / share);
        return earnedAtUs.updateAndGet(
                        atUs -> Math.min(Math.max(atUs, nowUs - SAVED_US) + costUs, nowUs + MOST_OWED_US))
                <= nowUs;
    }

    boolean areSpent(long nowUs) {
        return earnedAtUs.get() > nowUs;
    }
}
