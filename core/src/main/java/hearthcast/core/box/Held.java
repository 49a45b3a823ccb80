package hearthcast.core.box;

/**
 * What a box has of one reel.
 *
 * @param stripe the chunks that it carries
 * @param segments for each rung, bit n stands for the segment n after {@code first}
 * @param slivers for each rung, the set that it has of every segment
 * @param hasCompanions whether it has {@link hearthcast.core.catalog.Reel#hasCompanion those} too
 */
record Held(int stripe, int first, int[] segments, int[] slivers, boolean hasCompanions) {
    Held(int stripe, int first, int[] segments) {
        this(stripe, first, segments, new int[segments.length], false);
    }

    Held withCompanions() {
        return new Held(stripe, first, segments, slivers, true);
    }
}
