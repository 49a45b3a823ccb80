package hearthcast.lab.bench.placement;

import hearthcast.core.catalog.Shelf;
import hearthcast.protocol.Tuning;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * What to measure, and the sizes and times that follow from a region's rate. Hosts agree on these without talking.
 *
 * @param threads the shards of a region, shared evenly among its {@code schedulers}
 * @param generators threads, on each host that generates load
 * @param ratePerS of all regions together; null asks for a search
 * @param boxes in the bare mix; the others have five for each request a second
 * @param killAfter how far into the trial a third of each region's schedulers are killed, if they are
 * @param restartFor how long the load goes on after all schedulers were restarted at the trial's end, if they are
 * @param overload how many times the usual load is offered for a part of the trial, or 1
 * @param cold skips what it takes to reach a steady state, for a quick look
 */
public record BenchSettings(
        Mix mix,
        int threads,
        int schedulers,
        int generators,
        @Nullable Long ratePerS,
        int boxes,
        int titles,
        Duration length,
        @Nullable Duration killAfter,
        @Nullable Duration restartFor,
        double overload,
        boolean cold) {
    /** The full fleet has 14 million boxes for 2.75 million requests a second. */
    static final double BOXES_PER_REQUEST_S = 14 / 2.75;

    /** In bytes a second: 400 Gbps for 18 regions. The directory's share of it must carry the homes' polls. */
    static final long CAP_PER_REGION = 50_000_000_000L / 18;

    /** So many viewers book a third of the boxes' time. At low rates there are fewer, to keep the warm-up short. */
    private static final double BARE_VIEWERS_PER_BOX = 0.8;

    private static final long MOST_BARE_HOLD_US = 3_000_000;
    private static final double JOINS_PER_SHARD_S = 25_000;
    private static final double BEATS_PER_SHARD_S = 100_000;

    int boxes(double perS) {
        return (int) Math.ceil(mix == Mix.BARE ? Math.max(boxes, 3 * perS) : perS * BOXES_PER_REQUEST_S);
    }

    /** How many of a region's first schedulers die. */
    int killed() {
        return Math.max(1, schedulers / 3);
    }

    /** How often a viewer requests. In the bare mix that is also how long it holds a grant. */
    long periodUs(double perS) {
        return mix == Mix.BARE
                ? (long) Math.min(MOST_BARE_HOLD_US, boxes(perS) * BARE_VIEWERS_PER_BOX / perS * 1e6)
                : BenchCatalog.SEGMENT_US;
    }

    /** Boxes join over at least one interval between beats, so that their phases are spread evenly. */
    long joinUs(int joining) {
        long leastUs = (long) (1e6 * joining / (JOINS_PER_SHARD_S * threads));
        return mix == Mix.BARE || cold ? leastUs : Math.max(leastUs, Tuning.DEFAULT.beatUs());
    }

    /** How long the bare mix's boxes take to beat once more. */
    long hushUs(int beating) {
        return (long) (1e6 * beating / (BEATS_PER_SHARD_S * threads));
    }

    /** The trial whose viewers start at this time. It is scored once every run in hand is a real one. */
    TrialWindow window(long startUs, double perS) {
        int periods = mix == Mix.BARE || cold ? 2 : Shelf.RUN;
        long fromUs = startUs + periods * periodUs(perS) + 1_000_000;
        long killUs = killAfter != null ? fromUs + killAfter.toNanos() / 1_000 : TrialWindow.NEVER;
        long endUs = fromUs + length.toNanos() / 1_000;
        long toUs = restartFor == null ? endUs : endUs + restartFor.toNanos() / 1_000;
        long restartUs = restartFor == null ? TrialWindow.NEVER : endUs;
        return new TrialWindow(startUs, fromUs, toUs, periodUs(perS), killUs, restartUs, overload);
    }
}
