package hearthcast.core.scheduler;

import hearthcast.core.catalog.Region;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** This shard's part of each other region's inbound link: an equal part for every shard outside that region. */
final class Abroad {
    private static final double LINK_SHARE = 0.95;

    /** The rate booked on one link, by the second in which it ends. */
    static final class Link {
        private static final int SECONDS = 128;

        /** The end of the link is kept for lowest rungs. */
        private static final double UPPER_RUNGS = 0.95;

        final Pressure pressure = new Pressure();
        private final double[] ending = new double[SECONDS];
        private double bytesPerS;
        private double bookedBytesPerS;
        private long second;

        /** A link that is too small for one run carries one all the same, slowly. */
        boolean allows(double rate, boolean isLowest) {
            return bytesPerS > 0
                    && (bookedBytesPerS < 1 || bookedBytesPerS + rate <= bytesPerS * (isLowest ? 1 : UPPER_RUNGS));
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
            pressure.onTick(bookedBytesPerS / Math.max(1, bytesPerS), nowUs);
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
