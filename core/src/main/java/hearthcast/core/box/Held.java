package hearthcast.core.box;

/**
 * What a box has of one reel.
 *
 * @param stripe the chunks that it carries
 * @param segments for each rung, bit n stands for the segment n after {@code first}
 */
record Held(int stripe, int first, int[] segments) {}
