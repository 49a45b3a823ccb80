package hearthcast.core.gateway;

import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Title;
import hearthcast.core.catalog.Track;
import java.util.OptionalLong;
import java.util.function.LongSupplier;
import java.util.function.LongToIntFunction;

/**
 * Steers one player along one ladder. The gateway and the harness's HLS viewer both run it, and neither asks the viewer
 * for advice in any other way. Each segment goes through {@link #moveTo}, the request to the viewer, {@link #onRequested}
 * and, unless a person is waiting for it, {@link #pace}. Thread-safe, and no request waits for the viewer's
 * answer to another.
 */
public final class Guide {
    /** Between requests, the viewer is asked no more often than this. */
    public static final int REVIEW_US = 500_000;

    /** A player that changes rung may repeat or pass a segment or two. Anything further is a seek. */
    private static final int MOST_STEP = 2;

    /** With this much, a player can take its time over stepping down. */
    private static final long LONG_BUFFER_US = 60_000_000;

    /** So many segments of a buffer, with the one being sent, are not spent on the top rung. */
    private static final int KEPT_ON_TOP = 4;

    /** One segment may use one part in this many of what a buffer has beyond two segments. */
    private static final int SPARE_PARTS = 4;

    /** An upper live rung may use one part in this many of the buffer. The rest is for a lower one. */
    private static final int TRIAL_PARTS = 3;

    private static final int USUAL_LIVE_SEGMENTS = 3;

    /** For a player still on the top rung. Advice flickers, and one fast segment undoes what three slow ones taught it. */
    private static final long WARNING_LASTS_US = 8_000_000;

    /** While it {@code isShort}, a lower rung than the top is advised, and the pace is worth asking again. */
    public record Pace(long timeUs, boolean isShort) {}

    /** What the viewer said of one segment, and when. */
    private record Reading(int sequence, int track, long atUs) {}

    private static final Reading NONE = new Reading(-1, Track.NONE, 0);

    private final int top;
    private final LongToIntFunction outlook;
    private final LongSupplier clockUs;
    private volatile Reading latest = NONE;
    private Reading warning = NONE;
    private volatile int advised = Track.NONE;
    private int position = -1;

    /** Where the player started, or last sought to. */
    private volatile int start;

    private long askedUs;
    private Reading asked = NONE;
    private boolean isFixed;

    /** What the player had to play at {@link #askedUs}, with that segment, had it never paused. */
    private volatile long bufferUs;

    /** {@code outlook} is the viewer's {@link hearthcast.core.viewer.Viewer#outlook}. */
    public Guide(int top, LongToIntFunction outlook, LongSupplier clockUs) {
        this.top = top;
        this.outlook = outlook;
        this.clockUs = clockUs;
    }

    /** The player wants this segment. Returns whether that is a start or a seek, for which a person is waiting. */
    public boolean moveTo(Title title, int sequence) {
        boolean isAwaited = step(title, sequence);
        if (isAwaited) {
            advised = advise(title, Track.NONE, sequence);
        }
        return isAwaited;
    }

    synchronized int position() {
        return position;
    }

    /** Whether its player could ask for this segment without having sought. */
    synchronized boolean isNear(int sequence) {
        return position >= 0 && Math.abs((long) sequence - position) <= MOST_STEP;
    }

    /** Like {@link #moveTo}, for a player that is not steered, since the gateway chooses its rung. */
    public synchronized boolean step(Title title, int sequence) {
        long nowUs = clockUs.getAsLong();
        long segmentUs = segmentUs(title, top);
        boolean isAwaited = !isNear(sequence);
        // Shaka Player reads a channel's times from one segment, which it does not play, and then begins further on.
        boolean begins = isAwaited || (title.live() && position == start && sequence > position + 1);
        start = begins ? sequence : start;
        // A player that had run dry asks for more as soon as it has the last segment, and so still has all of that.
        long leftUs = Math.max(sequence > position ? segmentUs : 0, bufferUs - (nowUs - askedUs));
        bufferUs = begins ? segmentUs : leftUs + (sequence - position) * segmentUs;
        position = sequence;
        askedUs = nowUs;
        latest = NONE;
        return isAwaited;
    }

    /**
     * How long this request is worth trying in a shortage, if the player would then be better off with a refusal. A live buffer is
     * shorter than a player's patience, so that holds for one that has a lower rung. If it asks for the same again, it waits
     * like any other until it changes rung. To be called once for a request, after {@link #moveTo}.
     */
    public synchronized OptionalLong trialUs(Title title, int track, int sequence) {
        isFixed = track == asked.track && (isFixed || sequence == asked.sequence);
        asked = new Reading(sequence, track, askedUs);
        if (!title.live() || isFixed || title.rungsBelow(track) == 0) {
            return OptionalLong.empty();
        }
        long segmentUs = segmentUs(title, track);
        return OptionalLong.of(Math.max(segmentUs, (bufferUs - segmentUs) / TRIAL_PARTS));
    }

    /** The viewer has just been given the request, on this track. */
    public void onRequested(Title title, int track, int sequence) {
        advised = advise(title, track, sequence + 1);
    }

    /** How much more the player has to play than a live player usually has. May be negative. */
    public long surplusUs(Title title) {
        return bufferUs - USUAL_LIVE_SEGMENTS * segmentUs(title, top);
    }

    /** The track that a player which followed at once would ask on now: as advised at its last request, or at its start. */
    public int advised() {
        return advised;
    }

    /** How long after the request this segment's last byte is due, for the player to take the advised rung by itself. */
    public Pace pace(Title title, int track, int sequence, int bytes, boolean isBrowser) {
        if (title.rungsBelow(top) == 0 || isFilling(title, sequence)) {
            return new Pace(0, false);
        }
        int next = advise(title, track, sequence + 1);
        // The viewer's word on a film does not flicker for a browser, which follows slowly.
        Reading reading = latest;
        next = isBrowser && !title.live() && reading.track != Track.NONE ? reading.track : next;
        long segmentUs = segmentUs(title, track);
        // Top segments are in hand and cost no supply, so a short buffer is kept for the rungs on the way down.
        long spareUs = track == top ? bufferUs - KEPT_ON_TOP * segmentUs : (bufferUs - 2 * segmentUs) / SPARE_PARTS;
        long timeUs = HandOver.delayUs(title, track, next, bytes, isBrowser ? Math.max(0, spareUs) : 0);
        if (isBrowser && bufferUs < LONG_BUFFER_US) {
            timeUs = Math.max(timeUs, HandOver.briskUs(title.tracks().get(top).kbps(), bytes, segmentUs));
        }
        // No pace outlasts what the player has left to play.
        return new Pace(Math.clamp(bufferUs - segmentUs, 0, timeUs), next != top);
    }

    /**
     * Whether the player has only just started. It may have begun at the very end of its first segment, and so have nothing to
     * play. A live one can fill its buffer only now, before it reaches the edge. Nothing has been read ahead for it yet, so the
     * speed that it measures is the supply's own.
     */
    private boolean isFilling(Title title, int sequence) {
        return Math.abs((long) sequence - start) <= (title.live() ? USUAL_LIVE_SEGMENTS : 1);
    }

    /** The track for this segment, for a player that is now on {@code track}. */
    private int advise(Title title, int track, int sequence) {
        if (title.rungsBelow(top) == 0) {
            return top;
        }
        long nowUs = clockUs.getAsLong();
        Reading reading = latest;
        if (reading.sequence != sequence || nowUs - reading.atUs >= REVIEW_US) {
            reading = new Reading(sequence, outlook.applyAsInt(SegmentKey.of(title.id(), top, sequence)), nowUs);
        }
        return heed(reading, track, nowUs);
    }

    private synchronized int heed(Reading reading, int track, long nowUs) {
        latest = reading;
        warning = track != top ? NONE : reading.track == top ? warning : reading;
        boolean isWarned = warning.track != Track.NONE && nowUs - warning.atUs < WARNING_LASTS_US;
        return isWarned ? warning.track : reading.track;
    }

    private static long segmentUs(Title title, int track) {
        return title.tracks().get(track).segmentMs() * 1_000L;
    }
}
