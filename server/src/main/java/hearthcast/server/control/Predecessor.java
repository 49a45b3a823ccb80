package hearthcast.server.control;

/**
 * The live edition whose programme a new one carries on, as its publisher knew it when it chose its numbers. Control lists the
 * new one only if that still holds.
 *
 * @param mostStandbys how many it may have had
 */
public record Predecessor(int edition, int mostStandbys) {
    /** How the refusal ends. */
    public static final String CHANGED = " has been unpublished or has another publisher";

    /** For numbers that no standby of that edition can have used. */
    public Predecessor(int edition) {
        this(edition, Integer.MAX_VALUE);
    }
}
