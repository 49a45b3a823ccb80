package hearthcast.server.control;

/**
 * One entry of control's log.
 *
 * @param request the same on every retry of one call, so that it takes effect once; or {@link #REPEATABLE}
 * @param atMs the leader's calendar time
 */
record ControlEntry(int format, long request, long atMs, Command command) {
    static final int FORMAT = 2;
    static final long REPEATABLE = 0;
}
