package hearthcast.box.viewing;

/**
 * A stretch of the picture that a player has just been given: a segment, or a part of one.
 *
 * @param number counts such stretches alike on all rungs
 * @param kbps its rung's
 * @param lowestKbps its ladder's lowest rung's
 * @param ageMs how long ago its first picture was made, or {@link #NOT_LIVE}
 * @param isLast whether the title ends with it
 */
public record Footage(
        int number, int durationMs, int kbps, int lowestKbps, boolean isTopRung, long ageMs, boolean isLast) {
    public static final long NOT_LIVE = -1;

    boolean isLive() {
        return ageMs != NOT_LIVE;
    }
}
