package hearthcast.transport.net;

/**
 * Finds what an origin's line can carry, where that is less than its cap. Transfers share a full line, so all end too late, and
 * no queue at the origin shows it. The sign is that hardly any is prompt, and homes abandon many while bytes wait in their sockets.
 * Homes' own thin lines give the same sign if there are no others, so a limit that does not help is lifted. Thread-safe.
 * See journal/bugs/narrow_line_wastes_origin.md.
 */
final class FullLine {
    /** A little longer than the core lets a transfer wait. */
    private static final long PROMPT_US = 600_000;

    /** Transfers count for about this long after they have ended. */
    private static final double RECENT_US = 1_000_000;

    /** The shares of recent bytes that are the sign, and how many transfers must have been abandoned. */
    private static final double PROMPT_SHARE = 1.0 / 3;

    private static final double WASTED_SHARE = 1.0 / 3;
    private static final int LEAST_ABANDONED = 4;

    /** The limit goes to this share of what a full line sends, and no lower than the second. */
    private static final double DRAINING = 0.85;

    private static final double LEAST_SHARE = 0.65;

    /** Any backlog has drained or been abandoned by then. */
    private static final long TRIED_US = 8_000_000;

    private static final long REST_US = 60_000_000;

    /** The limit rises by this share a second, and ever faster after the second time. It ends at so many times what is sent. */
    private static final double RISE = 0.02;

    private static final double BOLD_US = 4_000_000;
    private static final int AMPLE_TIMES = 16;

    private double bytes;
    private double promptBytes;
    private double wastedBytes;
    private double abandoned;
    private double bytesPerS = Capacity.UNLIMITED;
    private long readUs;
    private long slowUs;
    private long soundUs;
    private long restsUntilUs = Long.MIN_VALUE;

    /** All of a transfer has left its socket. */
    synchronized void onSent(long sentBytes, long tookUs) {
        bytes += (double) sentBytes;
        promptBytes += tookUs < PROMPT_US ? (double) sentBytes : 0;
    }

    /** One has ended while bytes waited in its socket. If that was soon, its home has only found another source. */
    synchronized void onAbandoned(long sentBytes, long tookUs) {
        if (tookUs >= PROMPT_US) {
            bytes += (double) sentBytes;
            wastedBytes += (double) sentBytes;
            abandoned++;
        }
    }

    /** Returns the most to take on, which may be no limit. */
    synchronized long onReading(long nowUs) {
        double elapsedUs = (double) (nowUs - readUs);
        double kept = Math.exp(-elapsedUs / RECENT_US);
        readUs = nowUs;
        bytes *= kept;
        promptBytes *= kept;
        wastedBytes *= kept;
        abandoned *= kept;
        double sentPerS = bytes * 1e6 / RECENT_US;
        boolean isLimited = bytesPerS < Capacity.UNLIMITED;
        boolean isWasteful = wastedBytes > WASTED_SHARE * bytes;
        boolean isFull = promptBytes < PROMPT_SHARE * bytes
                && (isLimited || (isWasteful && abandoned >= LEAST_ABANDONED && nowUs >= restsUntilUs));
        if (!isFull) {
            soundUs = nowUs;
            bytesPerS *= 1 + RISE * elapsedUs / 1e6 * (1 + Math.pow((double) (nowUs - slowUs) / BOLD_US, 2));
            bytesPerS = bytesPerS < AMPLE_TIMES * sentPerS ? bytesPerS : Capacity.UNLIMITED;
        } else if (nowUs - soundUs < TRIED_US) {
            slowUs = nowUs;
            // Transfers end in bursts, so one reading may be far too low, and the first usually is.
            double lowered = bytesPerS + Math.min(0, DRAINING * sentPerS - bytesPerS) * (1 - kept);
            bytesPerS = isLimited ? Math.max(lowered, LEAST_SHARE * sentPerS) : DRAINING * sentPerS;
        } else {
            soundUs = nowUs;
            restsUntilUs = isWasteful ? nowUs + REST_US : restsUntilUs;
            bytesPerS = Capacity.UNLIMITED;
        }
        return (long) bytesPerS;
    }
}
