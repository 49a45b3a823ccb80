package hearthcast.harness.bench.placement;

/**
 * When one trial happens, on this process's clock.
 *
 * @param startUs viewers begin to ask
 * @param fromUs requests that are due from here up to {@code toUs} are scored
 * @param killUs a scheduler of this generator's region dies, or {@link #NEVER}
 */
record Window(long startUs, long fromUs, long toUs, long killUs) {
    static final long NEVER = Long.MAX_VALUE / 2;

    /** How long the last requests have to be decided. */
    static final long SETTLE_US = 500_000;

    /** The span after a kill that is also scored by itself. */
    static final long AT_KILL_US = 1_000_000;

    static final Window NONE = new Window(0, 0, 0, NEVER);

    boolean scores(long atUs) {
        return atUs >= fromUs && atUs < toUs;
    }

    long endUs() {
        return toUs + SETTLE_US;
    }
}
