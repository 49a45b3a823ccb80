package hearthcast.harness.bench.placement;

import hearthcast.core.Tuning;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * What to measure, and the sizes and times that follow from a region's rate. Hosts agree on these without talking.
 *
 * @param threads the shards of a region, shared evenly among its {@code schedulers}
 * @param generators threads, on each host that generates load
 * @param ratePerS of all regions together; null asks for a search
 * @param boxes in the bare mix; the full mix has five for each request a second
 * @param killAfter how far into the trial the first scheduler is killed, if it is
 * @param cold skips what it takes to reach a steady state, for a quick look
 */
public record Settings(
        Mix mix,
        int threads,
        int schedulers,
        int generators,
        @Nullable Long ratePerS,
        int boxes,
        int titles,
        Duration length,
        @Nullable Duration killAfter,
        boolean cold) {
    /** Lanternfly has 14 million boxes for 2.75 million requests a second. */
    static final double BOXES_PER_REQUEST_S = 14 / 2.75;

    private static final long SEGMENT_US = 4_000_000;

    /** A third of the slots at the usual rate; at lower rates, as long as a lease allows. */
    private static final double BARE_LEASED_PER_BOX = 1.37 / 3;

    private static final long MOST_BARE_HOLD_US = 3_000_000;
    private static final double JOINS_PER_SHARD_S = 25_000;
    private static final double PLEDGES_PER_SHARD_S = 75_000;

    /** A viewer keeps this many reviews, so it takes as many requests until asks carry their usual share. */
    private static final int REVIEW_PERIODS = 4;

    int boxes(double perS) {
        return (int) Math.ceil(mix == Mix.BARE ? Math.max(boxes, 3 * perS) : perS * BOXES_PER_REQUEST_S);
    }

    /** How often a viewer asks. In the bare mix that is also how long it holds a lease. */
    long periodUs(double perS) {
        return mix == Mix.BARE
                ? (long) Math.min(MOST_BARE_HOLD_US, boxes(perS) * BARE_LEASED_PER_BOX / perS * 1e6)
                : SEGMENT_US;
    }

    /** How long it takes to make this share of the viewers known to every shard, at twice the trial's rate of asks. */
    long introductionUs(double share) {
        return mix == Mix.BARE || threads == 1 || cold ? 0 : (long) (share * SEGMENT_US * threads / 2);
    }

    /** Boxes that renew join over whole intervals between renewals, so that their phases are spread evenly. */
    long joinUs(int joining, double perS) {
        double joinsPerS = Math.min(JOINS_PER_SHARD_S * threads, Math.max(JOINS_PER_SHARD_S, perS / 4));
        long leastUs = (long) (1e6 * joining / joinsPerS);
        long renewEveryUs = Tuning.DEFAULT.renewEveryUs();
        return mix == Mix.BARE || cold ? leastUs : Math.ceilDiv(leastUs, renewEveryUs) * renewEveryUs;
    }

    /** How long the bare mix's boxes take to pledge once more. */
    long pledgeUs(int pledging) {
        return (long) (1e6 * pledging / (PLEDGES_PER_SHARD_S * threads));
    }

    /** The trial whose viewers start at this time. */
    Window window(long startUs, boolean losesScheduler) {
        int periods = mix == Mix.BARE || cold ? 1 : Math.min(threads, REVIEW_PERIODS);
        long fromUs = startUs + (1 + periods) * SEGMENT_US + 1_000_000;
        long killUs = killAfter != null && losesScheduler ? fromUs + killAfter.toNanos() / 1_000 : Window.NEVER;
        return new Window(startUs, fromUs, fromUs + length.toNanos() / 1_000, killUs);
    }
}
