package hearthcast.server.control;

/**
 * The edition that a new one replaces, as its publisher knew it when it chose to start, or chose its numbers. Control lists the
 * new one only if that still holds.
 *
 * @param mostStandbys how many it may have had
 */
public record Predecessor(int edition, int mostStandbys) {
    /** How the refusal ends. */
    public static final String CHANGED = " has been unpublished or has another publisher";

    /** For a name that has no edition. */
    public static final Predecessor NONE = new Predecessor(-1);

    /** For numbers that no standby of that edition can have used. */
    public Predecessor(int edition) {
        this(edition, Integer.MAX_VALUE);
    }
}
