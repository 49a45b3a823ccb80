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

    private static final long SHORT_BUFFER_US = 20_000_000;

    /** One segment may use one part in this many of what a buffer has beyond two segments. */
    private static final int SPARE_PARTS = 4;

    /** An upper live rung may use one part in this many of the buffer. The rest is for a lower one. */
    private static final int TRIAL_PARTS = 3;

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
    private final Drain drain = new Drain();
    private volatile Reading latest = NONE;
    private Reading warning = NONE;
    private volatile int advised = Track.NONE;
    private int position = -1;
    private long askedUs;
    private Reading asked = NONE;
    private boolean isAdaptive;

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

    private synchronized boolean step(Title title, int sequence) {
        long nowUs = clockUs.getAsLong();
        long segmentUs = segmentUs(title, top);
        boolean isAwaited = position < 0 || Math.abs((long) sequence - position) > MOST_STEP;
        bufferUs =
                isAwaited ? segmentUs : Math.max(0, bufferUs - (nowUs - askedUs)) + (sequence - position) * segmentUs;
        if (isAwaited) {
            drain.observe(-1, segmentUs, nowUs);
        }
        position = sequence;
        askedUs = nowUs;
        latest = NONE;
        return isAwaited;
    }

    /**
     * How long this request is worth trying in a shortage, if the player would then be better off with a refusal. A live buffer is
     * shorter than a player's patience, so that holds for one that is known to change rung, and has a lower one.
     * If it asks for the same again, it waits like any other. To be called once for a request, after {@link #moveTo}.
     */
    public synchronized OptionalLong trialUs(Title title, int track, int sequence) {
        boolean isRetry = track == asked.track && sequence == asked.sequence;
        isAdaptive |= asked.track != Track.NONE && track != asked.track;
        asked = new Reading(sequence, track, askedUs);
        if (!title.live() || !isAdaptive || isRetry || title.rungsBelow(track) == 0) {
            return OptionalLong.empty();
        }
        long segmentUs = segmentUs(title, track);
        return OptionalLong.of(Math.max(segmentUs, (bufferUs - segmentUs) / TRIAL_PARTS));
    }

    /** The viewer has just been given the request, on this track. */
    public void onRequested(Title title, int track, int sequence) {
        advised = advise(title, track, sequence + 1);
    }

    /** The track that a player which followed at once would ask on now: as advised at its last request, or at its start. */
    public int advised() {
        return advised;
    }

    /**
     * For a player that averages its throughput over time. The advice is the top for as long as the next segment is in
     * hand, and such a player needs several more to step down, so it is warned once reading ahead keeps falling behind.
     *
     * @param firstMissing the viewer's {@link hearthcast.core.viewer.Viewer#firstMissing} for the segment being sent
     */
    public void onReadAhead(Title title, int track, int firstMissing) {
        if (track == top && !title.live()) {
            drain.observe(firstMissing, segmentUs(title, top), clockUs.getAsLong());
        }
    }

    /** How long after the request this segment's last byte is due, for the player to take the advised rung by itself. */
    public Pace pace(Title title, int track, int sequence, int bytes, boolean isBrowser) {
        if (title.rungsBelow(top) == 0) {
            return new Pace(0, false);
        }
        int next = advise(title, track, sequence + 1);
        while (isBrowser && drain.isDraining(clockUs.getAsLong()) && title.rungsBelow(next) > 0) {
            next = title.tracks().get(next).lower();
        }
        boolean isBufferShort = bufferUs < SHORT_BUFFER_US;
        // Top segments are in hand and cost no supply, so a short buffer is kept for the rungs on the way down.
        long spareUs = !isBrowser || (isBufferShort && track == top)
                ? 0
                : Math.max(0, bufferUs - 2 * segmentUs(title, track)) / SPARE_PARTS;
        long timeUs = HandOver.delayUs(title, track, next, bytes, spareUs);
        if (isBrowser && isBufferShort) {
            timeUs = Math.max(timeUs, HandOver.briskUs(title.tracks().get(top).kbps(), bytes));
        }
        return new Pace(timeUs, next != top);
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
