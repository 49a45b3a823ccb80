package hearthcast.client;

/**
 * Which rung a player should take.
 *
 * @param track for the coming segment, which may be held already
 * @param sustainable the highest that supply keeps up with now
 */
public record Advice(int track, int sustainable) {}
