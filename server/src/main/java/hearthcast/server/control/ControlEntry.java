package hearthcast.server.control;

/**
 * One entry of control's log.
 *
 * @param request the same on every retry of one call, so that it takes effect once; or {@link #REPEATABLE}
 * @param atMs the leader's calendar time
 */
record ControlEntry(int format, long request, long atMs, Command command) {
    /** The newest. A leader writes it once every replica has been {@linkplain Upgrade upgraded}, since it stops one of 0.7.0. */
    static final int FORMAT = 4;

    /** That of 0.7.0. The first such entry makes control give {@link hearthcast.client.directory.DirectoryStamps}, and stops a replica of 0.6.0. */
    static final int STAMPED_FORMAT = 3;

    /** That of 0.5.0 and 0.6.0. */
    static final int UNSTAMPED_FORMAT = 2;

    static final long REPEATABLE = 0;
}
