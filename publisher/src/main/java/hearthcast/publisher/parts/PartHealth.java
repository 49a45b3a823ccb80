package hearthcast.publisher.parts;

/** Decides, from how a rendition's last segments went, whether its parts are worth offering and reading. */
final class PartHealth {
    /** A restart costs one or two segments their parts. After more, players are better off further from the edge. */
    private static final int MOST_IN_A_ROW = 3;

    /** After more misses than an ad break has, the catalogue forgets the parts, and the source is seldom tried. */
    private static final int LASTING_MISSES = 64;

    private static final int SELDOM = 8;

    /** In segments. Each try on a line that is too thin delays whole segments for a while, so the rests grow. */
    private static final int FIRST_REST = 16;

    private static final int LONGEST_REST = 4_096;

    /** How often in a row the newest segment has come without its parts, and the same for strain. */
    private int misses;

    private int strains;
    private int restLeft;
    private int nextRest = FIRST_REST;

    /**
     * One or more segments have been taken.
     *
     * @param hadParts whether the newest was exactly its parts
     * @param wasStrained whether parts or whole segments have been slow to reach the origins
     */
    void onTaken(boolean hadParts, boolean wasStrained) {
        strains = wasStrained && restLeft == 0 ? strains + 1 : 0;
        misses = hadParts && restLeft == 0 ? 0 : misses + 1;
        restLeft = Math.max(0, restLeft - 1);
        if (strains == MOST_IN_A_ROW) {
            misses = Math.max(misses, MOST_IN_A_ROW);
            restLeft = nextRest;
            nextRest = Math.min(LONGEST_REST, 4 * nextRest);
        } else if (misses == 0 && strains == 0) {
            nextRest = Math.max(FIRST_REST, nextRest - 1);
        }
    }

    void restWith(PartHealth other) {
        misses = Math.max(misses, MOST_IN_A_ROW);
        restLeft = other.restLeft;
        nextRest = other.nextRest;
    }

    boolean isOffered() {
        return misses < MOST_IN_A_ROW;
    }

    boolean isListed() {
        return misses < LASTING_MISSES;
    }

    /** Whether parts leave the publisher's line to whole segments. */
    boolean isResting() {
        return restLeft > 0;
    }

    boolean isWorthReading() {
        return !isResting() && (isListed() || misses % SELDOM == 0);
    }
}
