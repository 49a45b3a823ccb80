package hearthcast.core.predict;

/**
 * What a box's own past says about its near future. A box sends this; it never sends the past itself.
 *
 * @param uptimeS how long the box has been online without a break
 * @param departuresPerDay how often it leaves, per day spent online
 * @param habit how much more often than usual it leaves for long at this time of day; 1 for no habit
 */
public record Outlook(float uptimeS, float departuresPerDay, float habit) {
    /** A box that has just come online for the first time. */
    public static final Outlook UNKNOWN = new UptimeHistory().outlook(0, 0);
}
