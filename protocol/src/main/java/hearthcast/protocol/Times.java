package hearthcast.protocol;

/** Instants that no clock reads, and that a clock's reading can be added to or taken from without overflow. */
public final class Times {
    public static final long LONG_AGO = Long.MIN_VALUE / 4;
    public static final long NEVER = Long.MAX_VALUE / 4;

    private Times() {}
}
