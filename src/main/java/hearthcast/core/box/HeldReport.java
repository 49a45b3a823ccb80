package hearthcast.core.box;

/**
 * Saves a datagram by holding back the report of a spent lease until the next one, while the shard knows of another free
 * slot. The shard only counts the slot as taken for longer, so this cannot overbook.
 */
final class HeldReport {
    static final int NONE = -1;

    private int uploads;
    private long latestUntilUs;
    private int number = NONE;
    private long expiresUs;

    /** @param untilUs the latest that its lease can last */
    void onUploadStarted(long untilUs) {
        latestUntilUs = untilUs;
        uploads++;
    }

    void onUploadEnded() {
        uploads--;
    }

    /** Holds the report of a lease that has just been spent, if the box is now idle and holds none that still matters. */
    boolean hold(int spent, long nowUs) {
        if (uploads > 0 || (number != NONE && nowUs < expiresUs)) {
            return false;
        }
        number = spent;
        expiresUs = latestUntilUs;
        return true;
    }

    boolean isHeld() {
        return number != NONE;
    }

    /** The lease's number, or {@link #NONE}. */
    int take() {
        int taken = number;
        number = NONE;
        return taken;
    }
}
