package hearthcast.core.box;

/**
 * What a box has of one reel.
 *
 * @param stripe the chunks that it carries
 * @param segments for each rung, bit n stands for the segment n after {@code first}
 * @param slivers for each rung, the set that it has of every segment
 */
record Held(int stripe, int first, int[] segments, int[] slivers) {
    Held(int stripe, int first, int[] segments) {
        this(stripe, first, segments, new int[segments.length]);
    }
}
