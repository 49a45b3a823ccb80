package hearthcast.core.gateway;

import hearthcast.core.catalog.Title;
import hearthcast.core.catalog.Track;

/**
 * The pace at which a verified segment goes to a player, so that the player chooses the advised rung by itself.
 *
 * <p>Players choose by the throughput that they measure, and take a rung at up to 95% of it. So the rate of the rung above
 * the advised one is just too slow for that rung. No lower pace is used to hold a player, because it would be slower to climb
 * back. Rungs count at their mean rates, the least that any player takes them for.
 */
public final class HandOver {
    /** A player loses a little time between segments, so one that takes all of its playing time drains the buffer. */
    private static final double MOST_OF_PLAYING_TIME = 0.99;

    /** For a player that is above the advised rung, the pace is this share of the next one up, so far as time allows. */
    private static final double TO_LEAVE = 0.5;

    /** hls.js forgets this much in two playing times. It still allows for playing at double speed. */
    private static final int BRISK_TIMES_TOP = 4;

    private HandOver() {}

    /**
     * How long after the request the last byte is due: 0 if no rung is above the advised one.
     *
     * @param track the one that was asked for
     * @param advised the one for the next segment
     * @param spareUs what the player's buffer can afford beyond the segment's playing time. It then steps down sooner,
     *     and lives on its buffer while others need the supply.
     */
    public static int delayUs(Title title, int track, int advised, int bytes, long spareUs) {
        int above = above(title, advised);
        if (above == Track.NONE) {
            return 0;
        }
        double kbps =
                title.tracks().get(above).kbps() * (title.rungsBelow(track) > title.rungsBelow(advised) ? TO_LEAVE : 1);
        double pacedUs = bytes * 8_000.0 / Math.max(1, kbps);
        double playingUs = title.tracks().get(track).segmentMs() * 1_000.0;
        double mostUs = MOST_OF_PLAYING_TIME * playingUs + Math.min((double) spareUs, playingUs);
        return (int) Math.max(0, Math.min(pacedUs, mostUs));
    }

    /**
     * The least time for a player that averages its throughput over time. Having measured a
     * gigabit, it would need more time to believe in a shortage than its buffer and the segments in hand last.
     *
     * <p>The listed rate is only a mean, so a segment that is larger than that goes as much faster than it plays.
     */
    static long briskUs(int topKbps, int bytes, long playingUs) {
        return Math.min(playingUs, bytes * 8_000L / Math.max(1, topKbps)) / BRISK_TIMES_TOP;
    }

    private static int above(Title title, int track) {
        for (int other = 0; other < title.tracks().size(); other++) {
            if (title.tracks().get(other).lower() == track) {
                return other;
            }
        }
        return Track.NONE;
    }
}
