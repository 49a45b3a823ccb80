package hearthcast.core.scheduler;

import hearthcast.core.catalog.FillLimits;
import hearthcast.core.catalog.Topology;
import hearthcast.protocol.Counters;

/**
 * One shard's even part of the operator's {@link FillLimits}. A fill is charged whole when it is ordered, and the next waits until that
 * is paid off. So none is cut short, which would waste what it has fetched.
 */
final class FillBudget {
    /** What is not used is saved for no longer, so that the hours do not open with a burst. */
    private static final double SAVED_S = 1;

    private final Counters<ShardCounter> counters;
    private FillLimits limits = FillLimits.NONE;
    private boolean isOpen = true;
    private double creditBytes;

    FillBudget(Counters<ShardCounter> counters) {
        this.counters = counters;
    }

    void onTick(FillLimits latest, Topology topology, long elapsedUs, long wallMs) {
        limits = latest;
        isOpen = limits.isOpenAt(wallMs);
        if (limits.bytesPerS() == FillLimits.UNLIMITED) {
            creditBytes = 0;
        } else if (isOpen) {
            double bytesPerS = (double) limits.bytesPerS()
                    / topology.regions().stream()
                            .mapToInt(region -> region.shards().size())
                            .sum();
            creditBytes = Math.min(bytesPerS * SAVED_S, creditBytes + bytesPerS * (double) elapsedUs / 1e6);
        }
    }

    boolean isLimited() {
        return limits.isAny();
    }

    boolean allows() {
        return isOpen && creditBytes >= 0;
    }

    /** Charges a fill that may turn to an origin, if it {@link #allows} one. */
    boolean spend(long bytes) {
        if (!allows()) {
            return false;
        }
        creditBytes -= limits.bytesPerS() == FillLimits.UNLIMITED ? 0 : (double) bytes;
        counters.add(ShardCounter.BUDGETED_FILL_BYTES, bytes);
        return true;
    }
}
