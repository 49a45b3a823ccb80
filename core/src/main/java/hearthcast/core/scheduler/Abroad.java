package hearthcast.core.scheduler;

import hearthcast.core.catalog.Region;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** This shard's part of each other region's inbound link: an equal part for every shard outside that region. */
final class Abroad {
    private static final double LINK_SHARE = 0.95;

    /** The rate granted on one link, by the second in which it ends. */
    static final class Link {
        private static final int SECONDS = 128;

        private final double[] ending = new double[SECONDS];
        private double bytesPerS;
        private double bookedBytesPerS;
        private long second;

        boolean exists() {
            return bytesPerS > 0;
        }

        /** Whether an upper rung at this rate fits. Lowest rungs are granted even when none does. */
        boolean allows(double rate) {
            return bookedBytesPerS + rate <= bytesPerS;
        }

        void book(double rate, long untilUs) {
            bookedBytesPerS += rate;
            ending[
                    (int) (Math.clamp(Math.round((double) untilUs / 1e6), second + 1, second + SECONDS - 1)
                            % SECONDS)] += rate;
        }

        private void onTick(long nowUs) {
            for (second = Math.max(second, nowUs / 1_000_000 - SECONDS); second < nowUs / 1_000_000; ) {
                int at = (int) (++second % SECONDS);
                bookedBytesPerS -= ending[at];
                ending[at] = 0;
            }
        }
    }

    private final List<Link> byRegion = new ArrayList<>();

    /** Null for a region that does not exist. */
    @Nullable
    Link to(int region) {
        return region < byRegion.size() ? byRegion.get(region) : null;
    }

    void onTick(List<Region> regions, long nowUs) {
        int shards = 0;
        for (Region region : regions) {
            shards += region.shards().size();
        }
        for (int at = 0; at < regions.size(); at++) {
            if (at == byRegion.size()) {
                byRegion.add(new Link());
            }
            Region region = regions.get(at);
            byRegion.get(at).bytesPerS = (double) region.inboundBytesPerS()
                    * LINK_SHARE
                    / Math.max(1, shards - region.shards().size());
            byRegion.get(at).onTick(nowUs);
        }
    }
}
