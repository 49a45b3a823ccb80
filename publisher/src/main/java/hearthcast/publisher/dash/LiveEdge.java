package hearthcast.publisher.dash;

import hearthcast.publisher.read.Mpd;
import hearthcast.publisher.read.Mpd.Period;
import hearthcast.publisher.read.Representation;
import hearthcast.publisher.read.Representation.Slot;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.function.Function;

/**
 * Where the present is on a live MPD's timeline. Its newest segment does not say, since ads are listed whole before their
 * time, nor does the calendar, since encoders lag and their clocks differ. So it is where a listing last grew, and the
 * calendar counts only until one has.
 */
final class LiveEdge {
    /** A segment so far ahead of the present comes of a jump in the timestamps. */
    static final long FAR_MS = 600_000;

    /** A representation that is more segments behind than this has stopped, or is sparse. */
    static final int LAG_SEGMENTS = 2;

    /** A representation's last listed segment. */
    record End(Representation one, Slot slot, SourcePeriod source, boolean hasGrown) {
        long ms() {
            return one.endMs(slot);
        }
    }

    private final InstantSource calendar;
    private List<End> ends = List.of();
    private boolean isClocked;
    private long startMs = Mpd.UNKNOWN;

    /** How far the source's clock is ahead of the calendar. */
    private long aheadMs;

    private long endMs = Mpd.ENDLESS;

    /** How often in a row that has moved on with the segments. Some packagers state how far they have got, which is no end. */
    private int postponements;

    /** How far the segments went when it last did. */
    private long postponedAtMs;

    private boolean isObserved;

    /** What turns the publisher's clock into the present, once that has been observed. */
    private long observedMs;

    LiveEdge(InstantSource calendar) {
        this.calendar = calendar;
    }

    /** The date at which the timeline starts. */
    long startMs() {
        return startMs;
    }

    void restart(long atMs) {
        startMs = atMs;
        isObserved = false;
    }

    /** The packager has moved its start by {@code laterMs}, and its segments by {@code movedMs} on the timeline. */
    void move(long laterMs, long movedMs) {
        startMs += laterMs;
        observedMs += movedMs;
    }

    /** When the timeline starts by the publisher's calendar. */
    long ownStartMs() {
        return startMs - aheadMs;
    }

    void setClock(long sourceAheadMs) {
        aheadMs = sourceAheadMs;
    }

    /** The present by the source's calendar. */
    long elapsedMs() {
        return calendar.millis() - ownStartMs();
    }

    /** See {@link Mpd#endMs}. */
    long endMs() {
        return endMs;
    }

    /** Whether the manifest that was listed last is static, or the present has reached the end that it states. */
    boolean isOver(Mpd mpd, long nowMs) {
        return !mpd.isDynamic()
                || (mpd.promisesUpdates()
                        ? postponements < 2 && presentMs(nowMs) >= endMs
                        : Math.max(presentMs(nowMs), elapsedMs()) >= endMs);
    }

    long presentMs(long nowMs) {
        return isObserved ? observedMs + nowMs : elapsedMs();
    }

    boolean isFar(long timeMs, long nowMs) {
        return isObserved && timeMs > presentMs(nowMs) + FAR_MS;
    }

    /** Of sound and pictures that are listed one by one, in the order of their periods. */
    List<End> ends() {
        return ends;
    }

    /** Whether only the clock lists some of its segments. */
    boolean isClocked() {
        return isClocked;
    }

    void onListed(Mpd mpd, Function<Period, SourcePeriod> sources, int segmentMs, long nowMs) {
        isClocked = mpd.timed().stream().anyMatch(Representation::isOpenEnded);
        isObserved &= !isClocked;
        boolean isPostponed = mpd.endMs() > endMs;
        postponements += isPostponed ? 1 : 0;
        endMs = mpd.endMs();

        List<End> listed = new ArrayList<>();
        for (Representation one : mpd.paced()) {
            List<Slot> slots = one.isOpenEnded() ? List.of() : one.liveSlots(Long.MIN_VALUE, 0);
            if (!slots.isEmpty()) {
                SourcePeriod source = sources.apply(one.period());
                Long before = source.listedUntil.get(one.key());
                Slot last = slots.getLast();
                listed.add(new End(one, last, source, before != null && last.end() > before));
            }
        }
        ends = listed;
        ends.stream()
                .filter(end -> end.hasGrown && !isFar(end.ms(), nowMs))
                .findFirst()
                .flatMap(grown -> ends.stream()
                        .filter(end -> end.source == grown.source && !isFar(end.ms(), nowMs))
                        .max(Comparator.comparingLong(End::ms)))
                .ifPresent(end -> observe(end.ms(), nowMs));
        for (End end : ends) {
            Period period = end.one.period();
            boolean mayBeAnnounced =
                    end.source.listedUntil.isEmpty() && (period.durationMs() != Mpd.UNKNOWN || !period.isFirst());
            end.source.isAnnounced |= mayBeAnnounced && end.ms() > presentMs(nowMs) + segmentMs / 2;
        }
        for (End end : ends) {
            end.source.listedUntil.put(end.one.key(), end.slot.end());
            end.source.isAnnounced &= !end.hasGrown && !isOver(mpd, nowMs);
        }
        if (!isObserved && ends.stream().noneMatch(end -> end.source.isAnnounced)) {
            // While timestamps wrap, the representations that have yet to do so are far ahead of the others.
            ends.stream()
                    .filter(end -> end.one.stepsBack())
                    .mapToLong(End::ms)
                    .max()
                    .ifPresent(wrappedMs -> observe(wrappedMs, nowMs));
            reached(nowMs).stream().max(Long::compare).ifPresent(edgeMs -> observe(edgeMs, nowMs));
        }
        long madeMs = isClocked ? elapsedMs() : listedMs(nowMs);
        postponedAtMs = isPostponed ? madeMs : postponedAtMs;
        // Where the clock lists the segments, they will reach the end without another word from the packager.
        if ((isClocked ? endMs : madeMs) > postponedAtMs + segmentMs * 3L / 2) {
            postponements = 0;
        }
    }

    /** How far the segments go whose time has come, or {@link Mpd#UNKNOWN} if none is listed. */
    long listedMs(long nowMs) {
        return reached(nowMs).stream().max(Long::compare).orElse(Mpd.UNKNOWN);
    }

    /** How far they go for every rendition that is running, or {@link Mpd#UNKNOWN} if no listing need come soon. */
    long listedForAllMs(int segmentMs, long nowMs) {
        long presentMs = presentMs(nowMs);
        if (ends.isEmpty()
                || (isClocked && listedMs(nowMs) < presentMs - (long) LAG_SEGMENTS * segmentMs)
                || ends.stream()
                        .anyMatch(end -> end.source.isAnnounced
                                && end.one.period().startMs() <= presentMs
                                && end.ms() > presentMs)) {
            return Mpd.UNKNOWN;
        }
        List<End> due = ends.stream().filter(end -> !end.source.isAnnounced).toList();
        return leastRunning(
                due.stream()
                        .filter(end -> end.source == due.getLast().source)
                        .map(End::ms)
                        .toList(),
                segmentMs);
    }

    /** Whether all that is running has gone far into the future. */
    boolean hasJumped(int segmentMs, long nowMs) {
        long runningMs = presentMs(nowMs) - (long) (LAG_SEGMENTS + 1) * segmentMs;
        return ends.stream().anyMatch(end -> !end.source.isAnnounced && isFar(end.ms(), nowMs))
                && reached(nowMs).stream().allMatch(endMs -> endMs < runningMs);
    }

    /** The earliest of these ends that is not far behind the latest, or 0. */
    static long leastRunning(List<Long> endsMs, int segmentMs) {
        LongSummaryStatistics all = endsMs.stream().mapToLong(Long::longValue).summaryStatistics();
        return endsMs.stream()
                .filter(endMs -> endMs >= all.getMax() - (long) LAG_SEGMENTS * segmentMs)
                .min(Long::compare)
                .orElse(0L);
    }

    private List<Long> reached(long nowMs) {
        long presentMs = presentMs(nowMs);
        return ends.stream()
                .filter(end ->
                        end.source.isAnnounced ? end.one.period().startMs() <= presentMs : !isFar(end.ms(), nowMs))
                .map(end -> end.source.isAnnounced ? Math.min(end.ms(), presentMs) : end.ms())
                .toList();
    }

    private void observe(long presentMs, long nowMs) {
        isObserved = !isClocked;
        observedMs = presentMs - nowMs;
    }
}
