package hearthcast.transport.media;

/**
 * A queue of work that has not begun.
 *
 * @param waitedUs by the oldest
 * @param eachUs the usual time from one leaving the queue to the next, while it is not empty
 */
public record Backlog(int waiting, long waitedUs, double eachUs) {
    public static final Backlog NONE = new Backlog(0, 0, 0);

    /** Averages {@code eachUs} over a few dozen. A pause counts for little, since it says nothing of the next. */
    public static double usualUs(double soFarUs, double tookUs) {
        return soFarUs + (Math.min(tookUs, 8 * soFarUs + 100) - soFarUs) / 32;
    }
}
