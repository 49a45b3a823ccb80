package hearthcast.client.directory;

import hearthcast.protocol.Backoff;
import hearthcast.protocol.Times;

/**
 * Decides which signs that a home's directory is old are worth a poll. Other homes can cause such signs, and a server may be
 * the one that is behind, so they are heeded ever less often while the polls bring nothing. Thread-safe.
 */
final class PollTriggers {
    private static final long FIRST_PAUSE_US = 500_000;
    private static final long LONGEST_PAUSE_US = 30_000_000;

    private final Backoff pauses = new Backoff(FIRST_PAUSE_US, LONGEST_PAUSE_US, 2);
    private long doubtedVersion = -1;
    private long nextUs = Times.LONG_AGO;

    /** @param version that of the directory which the home has */
    synchronized boolean heed(long version, long nowUs) {
        if (version != doubtedVersion || nowUs - nextUs > LONGEST_PAUSE_US) {
            pauses.reset();
        } else if (nowUs < nextUs) {
            return false;
        }
        doubtedVersion = version;
        nextUs = nowUs + pauses.pause();
        pauses.grow();
        return true;
    }
}
