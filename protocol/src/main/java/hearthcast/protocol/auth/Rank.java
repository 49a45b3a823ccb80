package hearthcast.protocol.auth;

/** How much a transfer matters, from the least. A source that is full cuts off a lower rank for a higher. */
public enum Rank {
    /** A copy that nobody waits for. */
    BACKGROUND,
    /** An upper rung, read far ahead or copied at leisure. */
    AHEAD,
    /** Due soon, but something else would do, or there is time. */
    SOON,
    /** A copy of an upper rung that viewers are waiting for. */
    COPY,
    /** The player gets this or nothing. */
    NEEDED,
    /** The lowest rung, due now: a viewer's last resort, or the copy that will be. */
    RESCUE;

    private static final Rank[] ALL = values();

    /** Any number stands for some rank. */
    public static Rank of(int number) {
        return ALL[Math.clamp(number, 0, ALL.length - 1)];
    }

    public boolean isAbove(Rank other) {
        return compareTo(other) > 0;
    }

    public Rank atMost(Rank limit) {
        return isAbove(limit) ? limit : this;
    }
}
