package hearthcast.suite;

/**
 * Where a test may run.
 *
 * @param ownCores how many cores it needs to itself, or 0 if it is held to no time
 * @param onlyComputes whether it keeps its own clock and waits for no thread, so that it can stand still for any time
 */
record Lane(int ownCores, boolean onlyComputes) {
    static final Lane SHARED = new Lane(0, false);
    static final Lane SPARE = new Lane(0, true);

    static final Lane WHOLE_MACHINE = own(Short.MAX_VALUE);

    static Lane own(int cores) {
        return new Lane(cores, false);
    }
}
