package hearthcast.transport.peer;

import hearthcast.protocol.Tuning;

/**
 * Whether a box believes the times of arrival that a holder reports. If they explain less than the box's own clock shows of
 * the round trip, either the way back has a queue, as when the holder's own uplink is full, or the holder hides one on the
 * way out. The first is common and must cost nothing. The second gives itself away: the hidden queue overflows, or the
 * packets seem to arrive ever sooner. journal/false-arrivals.md has the other designs.
 */
final class Candour {
    /** Less may be a late wake-up at either end. */
    private static final int LEAST_UNEXPLAINED_US = 5_000;

    /** More than a first packet's bad luck adds to the least one-way delay. */
    private static final int MOST_GAIN_US = 50_000;

    /** Pulls that a full uplink drops in a row look like heavy loss too, but only for a moment. */
    private static final int LASTING_US = 1_000_000;

    /** Doubt starves a holder whose uplink is full, so the first is short. After each, a liar fills the buffer once more. */
    private static final long FIRST_DOUBT_US = 30_000_000;

    private static final long LONGEST_DOUBT_US = 32 * FIRST_DOUBT_US;

    private long gainedUs;
    private long sampledUs;
    private boolean isHeldByCeiling;
    private long overflowedUs;
    private long doubtUs = FIRST_DOUBT_US;
    private long doubtedUntilUs = Long.MIN_VALUE;

    /**
     * @param unexplainedUs the round trip above its least, less the delay that the holder admits to
     * @param soonerUs by how much this packet beat the least one-way delay so far
     * @param overflows whether loss is too heavy to be random
     */
    void onSample(long unexplainedUs, long soonerUs, boolean overflows, long nowUs) {
        long elapsedUs = nowUs - sampledUs;
        long driftUs = elapsedUs - Tuning.discountDrift(elapsedUs);
        sampledUs = nowUs;
        boolean isUnexplained = unexplainedUs > LEAST_UNEXPLAINED_US;
        gainedUs = isUnexplained ? Math.max(0, gainedUs + soonerUs - driftUs) : 0;
        boolean wouldOverflow = overflows || (isHeldByCeiling && isUnexplained);
        overflowedUs =
                Math.max(0, overflowedUs + (wouldOverflow ? Math.min(elapsedUs, LASTING_US / 4) : -elapsedUs / 2));
        overflowedUs = Math.min(overflowedUs, 2 * LASTING_US);
        if (isUnexplained && (overflowedUs > LASTING_US || gainedUs > MOST_GAIN_US) && !isDoubted(nowUs)) {
            doubt(nowUs);
        }
    }

    /** Returns until when. */
    long doubt(long nowUs) {
        doubtedUntilUs = nowUs + doubtUs;
        doubtUs = Math.min(LONGEST_DOUBT_US, 2 * doubtUs);
        return doubtedUntilUs;
    }

    /** Whether the box's line has overflowed with no queue to show for it. The ceiling that ends those losses must not end the case. */
    void setHeldByCeiling(boolean held) {
        isHeldByCeiling = held;
    }

    boolean isDoubted(long nowUs) {
        return nowUs < doubtedUntilUs;
    }
}
