package hearthcast.publisher.dash;

import hearthcast.publisher.live.LiveTitle;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What has been taken of one of the periods that a live MPD lists, for each of its representations. */
final class SourcePeriod {
    /**
     * A representation's last segment that was taken, or was left as a gap.
     *
     * @param until its end, in media time
     * @param middleMs on the players' timeline
     * @param endMs on the players' timeline
     */
    record Mark(long until, long middleMs, long endMs) {}

    /** These are by the representation's key. */
    final Map<String, Mark> marks = new HashMap<>();

    final Map<String, LiveLane> lanes = new HashMap<>();
    final Map<String, LiveTitle.Trouble> troubles = new HashMap<>();

    /** The media time at which its listed segments end. */
    final Map<String, Long> listedUntil = new HashMap<>();

    /** Counts the encoder's restarts. */
    final int run;

    /** Its segments whose middle is no later than this, on the players' timeline, are passed over. */
    long floorMs;

    /** Whether it was listed ahead of its time, as ads are, and has not grown since. */
    boolean isAnnounced;

    /** Whether a period has been listed before it, which may since have left the window. */
    boolean followsAnother;

    /** Null if players have had none of its time in an earlier period, or until that {@link #isPlaced}. */
    @Nullable
    Overrun overrun;

    /** Whether it is settled where it begins for players. */
    boolean isPlaced;

    /** Null until it has a segment. */
    @Nullable
    LivePeriod carrier;

    SourcePeriod(int run, long floorMs) {
        this.run = run;
        this.floorMs = floorMs;
    }
}
