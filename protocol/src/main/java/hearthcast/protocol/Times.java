package hearthcast.protocol;

/** Instants that no clock reads, and that a clock's reading can be added to or taken from without overflow. */
public final class Times {
    public static final long LONG_AGO = Long.MIN_VALUE / 4;
    public static final long NEVER = Long.MAX_VALUE / 4;

    /** The year 2100. Numbers that start from a calendar take no later one, which leaves them room to count on. */
    public static final long LATEST_CALENDAR_MS = 4_102_444_800_000L;

    private Times() {}
}
