package hearthcast.suite;

/**
 * Where a test may run.
 *
 * @param ownCores how many cores it needs to itself, or 0 if it is held to no time
 * @param onlyComputes whether it keeps its own clock and waits for no thread, so that it can stand still for any time
 */
record CoreNeed(int ownCores, boolean onlyComputes) {
    static final CoreNeed SHARED = new CoreNeed(0, false);
    static final CoreNeed SPARE = new CoreNeed(0, true);

    static final CoreNeed WHOLE_MACHINE = own(Short.MAX_VALUE);

    static CoreNeed own(int cores) {
        return new CoreNeed(cores, false);
    }
}
