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

    /** 1 if a request that is due then is scored, and else 0. */
    long scored(long dueUs) {
        return within(dueUs, fromUs, toUs);
    }

    long afterKill(long dueUs) {
        return within(dueUs, killUs, toUs);
    }

    long atKill(long dueUs) {
        return within(dueUs, killUs, Math.min(toUs, killUs + AT_KILL_US));
    }

    long endUs() {
        return toUs + SETTLE_US;
    }

    /** Without a branch: the compiler leaves out one that the warm-up never took, and stalls to put it back. */
    private static long within(long atUs, long fromUs, long toUs) {
        return ((fromUs - 1 - atUs) & (atUs - toUs)) >>> 63;
    }
}
