package hearthcast.publisher.upload;

import java.util.Map;

/**
 * The sole right to write a live edition from now on.
 *
 * @param term goes with each write
 * @param newest by track, the last key that earlier publishers used
 */
public record Claim(int term, Map<Integer, Long> newest) {}
