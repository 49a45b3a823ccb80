package hearthcast.publisher.dash;

import hearthcast.publisher.dash.LiveEdge.End;
import hearthcast.publisher.dash.LivePeriod.Series;
import hearthcast.publisher.dash.SourcePeriod.Mark;
import hearthcast.publisher.live.Adoption;
import hearthcast.publisher.live.Leap;
import hearthcast.publisher.live.LiveBacklog;
import hearthcast.publisher.read.Ladder;
import hearthcast.publisher.read.Mpd;
import hearthcast.publisher.read.Mpd.Period;
import hearthcast.publisher.read.PackageFiles.Content;
import hearthcast.publisher.read.Reference.Kind;
import hearthcast.publisher.read.Representation;
import hearthcast.publisher.read.Representation.Slot;
import java.time.InstantSource;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Lays a live MPD's timeline over the players', and tells which of its segments are yet to be taken. Players keep one
 * timeline, which starts when the first encoder's did. An encoder that restarts begins a <em>run</em> with a timeline of
 * its own, which is shifted onto theirs as a new period.
 */
final class LiveTimeline {
    /** Packagers that work the start time out afresh for each update get it this close. */
    private static final long SAME_START_MS = 1000;

    /** Holes of 0.05 and 0.19 s froze dash.js's picture, and none of 0.59 s or more did. */
    private static final long LEAST_HOLE_MS = 600;

    private static final long ROUNDING_MS = 2;
    private static final long NO_TIME = Long.MIN_VALUE / 2;

    /** How far back segments are looked for if only the clock numbers them and the manifest names no depth. */
    private static final long BACKLOG_MS = 3_600_000;

    /** The same behind the edge. An event is no longer, and such a timeline may count from 1970. */
    private static final long PAST_MS = 86_400_000;

    private static final int LEAST_DEPTH_SEGMENTS = 4;

    private final PlayersMpd players;
    private final InstantSource calendar;
    private final LiveEdge edge;
    private final long roomMs;

    /** Those of this run that are listed, by key. */
    private final Map<String, SourcePeriod> sources = new HashMap<>();

    private int run;

    /** What turns a time on the encoder's timeline into one on the players'. The times below are on theirs. */
    private long shiftMs;

    /** The part of that which keeps it clear of the run before. */
    private long clearanceMs;

    /** Where the run before this one ended. */
    private long splicedMs = NO_TIME;

    /** The floor of a period that is listed from now on. */
    private long floorMs = NO_TIME;

    /** Where this run's newest sound or picture ends. */
    private long reachedMs = NO_TIME;

    /** On its own timeline, where an encoder's listing ends that seems to have stopped before players' segments did. */
    private long stoppedAtMs = NO_TIME;

    private boolean isSplicing;
    private boolean continuesAdopted;
    private boolean wroteAdopted;
    private boolean leaps;

    /** @param roomMs how long before the first encoder's the players' timeline starts */
    LiveTimeline(PlayersMpd players, InstantSource calendar, long roomMs) {
        this.roomMs = roomMs;
        this.players = players;
        this.calendar = calendar;
        this.edge = new LiveEdge(calendar);
    }

    LiveEdge edge() {
        return edge;
    }

    int run() {
        return run;
    }

    SourcePeriod sourceOf(Period period) {
        return sources.computeIfAbsent(period.key(), _ -> new SourcePeriod(run, floorMs));
    }

    /** Whether this encoder has the last segments that players got from another publisher. */
    boolean continuesAdopted() {
        return continuesAdopted;
    }

    /** Whether it also has those before them. */
    boolean wroteAdopted() {
        return wroteAdopted;
    }

    /** Players may have had more than was adopted, so the first run begins with its newest segment, under a distant id. */
    void leap(Leap leap) {
        leaps = true;
        players.leap(leap);
    }

    /**
     * Takes the encoder's first manifest.
     *
     * @param writtenMs its date if it is a file on this machine, and otherwise 0
     */
    void start(Mpd mpd, long writtenMs, long nowMs) {
        edge.restart(mpd.startMs());
        continuesAdopted = !leaps && findAdopted(mpd);
        if (continuesAdopted) {
            onListed(mpd, nowMs);
        } else {
            startRun(mpd, writtenMs, nowMs);
        }
    }

    /** Whether it ends before what has been taken, on a segment that players have with the same bytes, as a mirror's that lags does. */
    boolean isBehind(Mpd mpd) {
        Representation one = mpd.paced().getLast();
        SourcePeriod source = sources.get(one.period().key());
        Series series = source == null || source.carrier == null ? null : source.carrier.series.get(one.key());
        if (series == null
                || one.isOpenEnded()
                || !mpd.isDynamic()
                || mpd.endMs() <= reachedMs - shiftMs
                || Math.abs(mpd.startMs() - edge.startMs()) > SAME_START_MS) {
            return false;
        }
        long takenMs = reachedMs - shiftMs - players.segmentMs() / 2;
        return mpd.paced().stream().allMatch(other -> !other.isOpenEnded() && endsBefore(other, takenMs))
                && endsOnACut(one, series);
    }

    private static boolean endsOnACut(Representation one, Series series) {
        List<Slot> slots = one.liveSlots(Long.MIN_VALUE, 0);
        return !slots.isEmpty()
                && series.cuts.stream()
                        .anyMatch(cut ->
                                cut.time() == slots.getLast().time() && isSame(one, slots.getLast(), series, cut));
    }

    /** {@link #isBehind} for a publisher's first manifest. {@code expectedMs} is where the series starts if the run is the same. */
    private static boolean lags(Mpd mpd, Representation one, Series series, long expectedMs) {
        return mpd.isDynamic()
                && mpd.locator().url() != null
                && !one.isOpenEnded()
                && Math.abs(startOf(one, series) - expectedMs) <= SAME_START_MS
                && endsOnACut(one, series);
    }

    private static boolean endsBefore(Representation one, long timeMs) {
        return one.liveSlots(timeMs - one.period().startMs(), 0).stream().allMatch(slot -> one.endMs(slot) < timeMs);
    }

    /** Takes a later one. False if the encoder has started over. */
    boolean carryOn(Mpd mpd, long nowMs) {
        if (keepsTimeline(mpd)) {
            onListed(mpd, nowMs);
            if (stoppedAtMs != NO_TIME && stoppedAtMs != edge.listedMs(nowMs)) {
                startRun(mpd, nowMs); // It runs after all, by another calendar.
                return true;
            }
            if (!isRewound(mpd) && (edge.isOver(mpd, nowMs) || !edge.hasJumped(players.segmentMs(), nowMs))) {
                return true;
            }
        }
        startRun(mpd, nowMs);
        return false;
    }

    /** What the manifest lists beyond the end of the players' timeline will be a new period. */
    void startRun(Mpd mpd, long nowMs) {
        startRun(mpd, 0, nowMs);
    }

    private void startRun(Mpd mpd, long writtenMs, long nowMs) {
        boolean isDated = !players.periods().isEmpty()
                && writtenMs <= calendar.millis()
                && writtenMs > players.startMs() + players.endMs() - Adoption.MOST_STALE_MS;
        stoppedAtMs = NO_TIME;
        run++;
        sources.clear();
        boolean isAdopted = run == 1 && reachedMs == NO_TIME;
        reachedMs = NO_TIME;
        edge.restart(
                mpd.startMs() != Mpd.UNKNOWN
                        ? mpd.startMs()
                        : unstatedStartMs(mpd, isAdopted, isDated ? writtenMs : calendar.millis()));
        onListed(mpd, nowMs);
        isSplicing = !players.periods().isEmpty();
        if (!isSplicing) {
            shiftMs = Math.clamp(edge.ownStartMs(), 0, roomMs);
            players.startAt(edge.ownStartMs() - shiftMs);
            floorMs = NO_TIME;
        } else {
            long edgeMs = edge.listedMs(nowMs);
            splicedMs = players.periods().getLast().seamMs(players.segmentMs());
            shiftMs = edge.ownStartMs() - players.startMs();
            long freshMs = Math.max(splicedMs + players.segmentMs(), calendar.millis() - players.startMs());
            boolean isAstray =
                    edgeMs + shiftMs < splicedMs - players.segmentMs() || edgeMs + shiftMs > freshMs + LiveEdge.FAR_MS;
            if (isAstray && isDated && Math.abs(edge.ownStartMs() + edgeMs - writtenMs) <= 2L * players.segmentMs()) {
                stoppedAtMs = edgeMs;
            } else if (edgeMs != Mpd.UNKNOWN && !edge.isClocked() && isAstray) {
                // Its start time does not tell when its segments were made, so its newest is taken to be fresh.
                shiftMs = freshMs - edgeMs;
            }
            clearanceMs = leaps ? 0 : clearanceMs(mpd, isAdopted);
            shiftMs += clearanceMs;
            // Where only the clock lists segments, the newest may have ended a segment's time ago.
            long newestMs =
                    edge.isClocked() && !edge.isOver(mpd, nowMs) ? edge.elapsedMs() - players.segmentMs() : edgeMs;
            floorMs = leaps && newestMs != Mpd.UNKNOWN
                    ? Math.max(splicedMs, newestMs + shiftMs - players.segmentMs())
                    : splicedMs;
            if (leaps) {
                players.onSkipTo(floorMs);
            }
        }
        sources.values().forEach(source -> source.floorMs = floorMs);
    }

    /**
     * By how much a low-latency run is put off, so that it does not begin just after what players had of the one before. They wait at
     * that end, and Chromium then plays the sound on over a small hole and leaves the picture behind, before dash.js can jump it.
     */
    private long clearanceMs(Mpd mpd, boolean isAdopted) {
        Representation one = mpd.timed().getFirst();
        if (!one.isChunked()) {
            return 0;
        }
        IntSummaryStatistics had = players.remnantsMs(isAdopted);
        long clearMs = splicedMs + had.getMax() + LEAST_HOLE_MS;
        long inPeriodMs = splicedMs - startMs(one.period());
        long untilMs = Math.max(0, inPeriodMs) + 3L * players.segmentMs();
        return one
                .liveSlots(
                        inPeriodMs - players.segmentMs(),
                        one.isOpenEnded() ? untilMs : one.period().durationMs())
                .stream()
                .flatMapToLong(slot -> LongStream.of(startMs(one, slot), one.endMs(slot) + shiftMs))
                .filter(cutMs -> cutMs > splicedMs + had.getMin() + ROUNDING_MS && cutMs < clearMs)
                .map(cutMs -> clearMs - cutMs)
                .max()
                .orElse(0);
    }

    /** Takes note of what a manifest of this run lists. */
    void onListed(Mpd mpd, long nowMs) {
        Map<String, List<Representation>> listed = mpd.byPeriod();
        for (String key : Set.copyOf(sources.keySet())) {
            if (!listed.containsKey(key)) {
                // It may come back under another id.
                Objects.requireNonNull(sources.remove(key))
                        .marks
                        .values()
                        .forEach(mark -> floorMs = Math.max(floorMs, mark.middleMs()));
            }
        }
        for (List<Representation> representations : listed.values()) {
            LivePeriod carrier = sourceOf(representations.getFirst().period()).carrier;
            if (carrier != null) {
                carrier.describe(representations);
            }
        }
        edge.onListed(mpd, this::sourceOf, players.segmentMs(), nowMs);
    }

    /** What was skipped by the wrong clock is not lost. Players have their timeline by the publisher's. */
    void setClock(long aheadMs) {
        edge.setClock(aheadMs);
        if (players.periods().isEmpty()) {
            players.startAt(edge.ownStartMs() - shiftMs);
        } else if (isSplicing) {
            shiftMs = edge.ownStartMs() - players.startMs() + clearanceMs;
        }
        long oldestMs = Math.max(Math.max(reachedMs, splicedMs), shiftMs + edge.elapsedMs() - LiveBacklog.KEPT_MS);
        if (!leaps && oldestMs < floorMs) {
            floorMs = oldestMs;
            sources.values().forEach(source -> source.floorMs = Math.min(source.floorMs, oldestMs));
        }
    }

    /** The timeline that players get has a gap there, or starts after it. */
    void skipBacklog(Mpd mpd, long nowMs) {
        long edgeMs = shiftMs + (edge.isClocked() ? edge.elapsedMs() : edge.listedMs(nowMs));
        long takenMs = Math.max(Math.max(reachedMs, floorMs), shiftMs);
        long mostMs = players.periods().isEmpty() ? LiveBacklog.MOST_AT_START_MS : LiveBacklog.MOST_MS;
        if (!edge.isOver(mpd, nowMs) && edgeMs - takenMs > mostMs) {
            floorMs = edgeMs - LiveBacklog.KEPT_MS;
            players.onSkipTo(floorMs);
            sources.values().forEach(source -> source.floorMs = floorMs);
        }
    }

    /** Its segments that are in their period, have not been taken, and whose time has come. */
    List<Slot> untaken(Mpd mpd, Representation one, long nowMs) {
        SourcePeriod source = sourceOf(one.period());
        Period period = one.period();
        Mark mark = source.marks.get(one.key());
        boolean clocked = one.isOpenEnded() && (mpd.isDynamic() || period.durationMs() == Mpd.UNKNOWN);
        long elapsedMs = edge.elapsedMs() - period.startMs();
        long lengthMs = Math.min(
                edge.endMs() - period.startMs(),
                period.durationMs() == Mpd.UNKNOWN ? Mpd.ENDLESS : period.durationMs());
        long fromMs = Math.max(source.floorMs - shiftMs - period.startMs(), NO_TIME);
        fromMs = mark == null ? fromMs : Math.max(fromMs, one.millisInPeriod(mark.until()));
        fromMs = clocked ? Math.max(fromMs, elapsedMs - depthMs(mpd)) : fromMs;
        List<Slot> slots = one.liveSlots(fromMs, clocked ? Math.min(elapsedMs, lengthMs) : period.durationMs());
        // Timestamps that have wrapped may all lie before their period's start.
        boolean reachesStart =
                !slots.isEmpty() && one.millisInPeriod(slots.getLast().end()) > 0;
        return slots.stream()
                .filter(slot -> mark == null || slot.time() + slot.duration() / 2 >= mark.until())
                .filter(slot -> !reachesStart || one.millisInPeriod(slot.end()) > 0)
                .filter(slot -> middleMs(one, slot) > source.floorMs && one.startMs(slot) < period.endMs())
                .takeWhile(slot -> clocked
                        ? Math.min(one.endMs(slot), edge.endMs()) <= edge.elapsedMs()
                        : edge.isOver(mpd, nowMs) || isDue(source, one, slot, nowMs))
                .toList();
    }

    /** Its segments in this stretch, taken or not, as far as they are in their period and in the window. */
    List<Slot> listedIn(PlayersMpd.Owed stretch, Mpd mpd, Representation one) {
        Period period = one.period();
        long afterMs = Math.max(stretch.afterMs(), players.oldestMs());
        long fromMs = afterMs - startMs(period);
        long untilMs = period.durationMs();
        if (one.isOpenEnded() && (mpd.isDynamic() || untilMs == Mpd.UNKNOWN)) {
            long depthMs = mpd.millis(mpd.root(), "timeShiftBufferDepth", PAST_MS);
            fromMs = Math.max(fromMs, edge.elapsedMs() - period.startMs() - depthMs);
            untilMs = Math.min(stretch.untilMs() - startMs(period), untilMs == Mpd.UNKNOWN ? Mpd.ENDLESS : untilMs);
            if (untilMs <= Math.max(0, fromMs)) {
                return List.of();
            }
        }
        return one.liveSlots(fromMs, untilMs).stream()
                .filter(slot -> one.millisInPeriod(slot.end()) > 0 && one.startMs(slot) < period.endMs())
                .filter(slot -> middleMs(one, slot) > afterMs && middleMs(one, slot) <= stretch.untilMs())
                .toList();
    }

    /** Whether this encoder made the first segment that the period has of this representation, for the same time. */
    boolean began(LivePeriod period, Representation one) {
        Series series = period.series.get(one.key());
        if (series == null || Math.abs(startOf(one, series) + shiftMs - period.startMs) > SAME_START_MS) {
            return false;
        }
        Slot slot = slotAt(one, series.cuts.getFirst().time());
        return slot != null && isSame(one, slot, series, series.cuts.getFirst());
    }

    /** On the players' timeline. */
    long startMs(Period period) {
        return period.startMs() + shiftMs;
    }

    /** How long after its end a segment is looked for. It outlasts the depth by its own duration, and its encoder may be late. */
    long depthMs(Mpd mpd) {
        return Math.max(
                mpd.millis(mpd.root(), "timeShiftBufferDepth", BACKLOG_MS),
                (long) LEAST_DEPTH_SEGMENTS * Math.max(1000, players.segmentMs()));
    }

    /** An announced period's segments come one by one, as if they were being made, and after those of the period before. */
    private boolean isDue(SourcePeriod source, Representation one, Slot slot, long nowMs) {
        if (!source.isAnnounced) {
            return !edge.isFar(one.startMs(slot), nowMs);
        }
        long startMs = one.period().startMs();
        long presentMs = edge.presentMs(nowMs);
        boolean followsUnfinished = edge.ends().stream()
                .anyMatch(end -> end.one().period().endMs() == startMs && end.ms() < startMs - Ladder.ALIGNMENT_MS);
        return presentMs >= one.startMs(slot) + Math.min(one.durationMs(slot), players.segmentMs()) / 2
                && (!followsUnfinished || presentMs >= startMs + (long) LiveEdge.LAG_SEGMENTS * players.segmentMs());
    }

    void onTaken(SourcePeriod source, Representation one, Slot slot) {
        source.marks.put(one.key(), new Mark(slot.end(), middleMs(one, slot), one.endMs(slot) + shiftMs));
        reachedMs = one.isPlayed() ? Math.max(reachedMs, one.endMs(slot) + shiftMs) : reachedMs;
    }

    /** Where players start to play the segment. */
    long startMs(Representation one, Slot slot) {
        return one.startMs(slot) + shiftMs;
    }

    /** The players' last period, if it is of this run and the source's would follow it. */
    @Nullable
    LivePeriod periodBefore(SourcePeriod source) {
        return isSplicing || source.carrier != null || players.periods().isEmpty()
                ? null
                : players.periods().getLast();
    }

    /** The players' period for the source's. One that follows an earlier run, or a skip, starts where its segments do. */
    LivePeriod carrierOf(SourcePeriod source, Representation one, Slot first) {
        LivePeriod carrier = source.carrier;
        if (carrier == null) {
            long ownMs = one.period().startMs() + shiftMs;
            boolean isCut = isSplicing
                    || source.overrun != null
                    || (source.floorMs > ownMs && !players.periods().isEmpty());
            long startMs = Math.max(isCut ? startMs(one, first) : ownMs, splicedMs);
            carrier = players.open(startMs, one.siblings());
            carrier.cutMs = startMs - ownMs;
            carrier.isSpliced = isSplicing;
            source.carrier = carrier;
            isSplicing = false;
            leaps = false;
        }
        return carrier;
    }

    /**
     * A packager may move its start time, and its period's start, offset and id, while its segments keep their media
     * times. Then its timeline is laid over the players' anew. A restart, too, brings the same media times again, but
     * later by as long as the run has lasted.
     */
    private boolean keepsTimeline(Mpd mpd) {
        long laterMs = mpd.startMs() == Mpd.UNKNOWN ? 0 : mpd.startMs() - edge.startMs();
        LivePeriod last = players.periods().isEmpty() ? null : players.periods().getLast();
        String key = sources.entrySet().stream()
                .filter(one -> last != null && one.getValue().carrier == last)
                .map(Map.Entry::getKey)
                .findFirst()
                .orElse(null);
        if (last == null || key == null) {
            return Math.abs(laterMs) <= SAME_START_MS;
        }
        boolean sameKey = mpd.byPeriod().containsKey(key);
        for (Representation one : witnesses(mpd, last)) {
            Series series = last.series.get(one.key());
            boolean mayBeIt = sameKey
                    ? one.period().key().equals(key)
                    : !sources.containsKey(one.period().key());
            if (series != null && sameKey && mayBeIt && series.timescale != one.timescale()) {
                return false;
            }
            Slot slot = series == null || !mayBeIt ? null : newestIn(one, series);
            if (series == null || slot == null) {
                continue;
            }
            long movedMs = startOf(one, series) + shiftMs - last.startMs;
            if (sameKey && Math.abs(movedMs) <= ROUNDING_MS && Math.abs(laterMs) <= SAME_START_MS) {
                last.cutMs = one.millisInPeriod(series.timeOffset);
                return true;
            }
            if (Math.abs(laterMs + movedMs) < (Math.max(0, last.cutMs) + series.endMs()) / 2
                    || (sameKey && !one.isOpenEnded() && isNewest(one, slot, series))) {
                sources.put(one.period().key(), Objects.requireNonNull(sources.remove(key)));
                last.cutMs = one.millisInPeriod(series.timeOffset);
                shiftMs -= movedMs;
                edge.move(laterMs, movedMs);
                return true;
            }
            return false;
        }
        return Math.abs(laterMs) <= SAME_START_MS;
    }

    /** Only the last period tells, since an ad may be cut short. */
    private boolean isRewound(Mpd mpd) {
        Period last = mpd.representations().getLast().period();
        long listedMs = edge.ends().stream().mapToLong(End::ms).reduce(last.startMs(), Math::max);
        boolean listsLess = !edge.isClocked()
                && !edge.ends().isEmpty()
                && listedMs + shiftMs + (long) LiveEdge.LAG_SEGMENTS * players.segmentMs() < reachedMs;
        return listsLess
                || edge.ends().stream().anyMatch(end -> {
                    Mark mark = end.source().marks.get(end.one().key());
                    return mark != null
                            && (end.one().period().equals(last) || end.one().stepsBack())
                            && end.ms() + shiftMs + players.segmentMs() / 2 < mark.endMs();
                });
    }

    /**
     * If this encoder wrote the last segments that players got, their period carries on. So does an earlier one that a
     * representation had yet to finish.
     */
    private boolean findAdopted(Mpd read) {
        for (LivePeriod period : players.periods().reversed()) {
            boolean isLast = period == players.periods().getLast();
            // An ad may be in the window twice.
            long expectedMs = period.startMs + players.startMs() - edge.startMs();
            for (Representation one : witnesses(read, period).stream()
                    .sorted(Comparator.comparingLong(
                            one -> Math.abs(one.period().startMs() - expectedMs)))
                    .toList()) {
                Series series = period.series.get(one.key());
                boolean mayBeIt = series != null
                        && !sources.containsKey(one.period().key())
                        && (isLast
                                || (Math.abs(startOf(one, series) + shiftMs - period.startMs) <= ROUNDING_MS
                                        && startMs(one.period()) <= period.startMs + ROUNDING_MS));
                Slot slot = series == null || !mayBeIt ? null : newestIn(one, series);
                if (series != null
                        && (slot != null
                                ? !isLeftOver(one, slot, series, expectedMs)
                                        && isNewest(one, slot, series)
                                        && !hasOtherSound(one, period)
                                : mayBeIt && lags(read, one, series, expectedMs))) {
                    shiftMs = isLast ? period.startMs - startOf(one, series) : shiftMs;
                    // The period may have run on into this one of the source's.
                    floorMs = Math.max(floorMs, Math.max(period.startMs, startMs(one.period())));
                    resume(period, one, series);
                    break;
                }
            }
            if (sources.values().stream().noneMatch(source -> source.carrier == period)) {
                // Both encoders may have the same ad, and other pictures before it.
                wroteAdopted = !isLast
                        && (players.periods().getLast().isSpliced
                                || witnesses(read, period).stream().noneMatch(one -> contradicts(one, period)));
                return !isLast;
            }
        }
        wroteAdopted = !sources.isEmpty();
        return wroteAdopted;
    }

    /** Where only the clock lists segments, a restarted encoder's folder has the last run's files beyond those that it has made. */
    private boolean isLeftOver(Representation one, Slot slot, Series series, long expectedMs) {
        return one.isOpenEnded()
                && Math.abs(startOf(one, series) - expectedMs) > SAME_START_MS
                && (one.startMs(slot) >= one.period().endMs() || one.endMs(slot) > edge.elapsedMs());
    }

    /** Any encoder makes a still picture alike. */
    private static boolean hasOtherSound(Representation picture, LivePeriod period) {
        return picture.siblings().stream()
                .filter(one -> one.type().equals("audio") && !one.isOneFile())
                .anyMatch(one -> {
                    Series series = period.series.get(one.key());
                    Slot slot = series == null ? null : newestIn(one, series);
                    Content content = series == null || slot == null ? null : read(one, slot, series);
                    return series != null
                            && content != null
                            && !series.cuts.getLast().placed().seemsToBegin(content.bytes());
                });
    }

    /** Whether it lists other bytes for the period's newest segment. */
    private boolean contradicts(Representation one, LivePeriod period) {
        Series series = period.series.get(one.key());
        boolean isThere = series != null && Math.abs(startOf(one, series) + shiftMs - period.startMs) <= SAME_START_MS;
        Slot slot = series == null || !isThere ? null : newestIn(one, series);
        return series != null && slot != null && !isNewest(one, slot, series);
    }

    /** Those whose bytes tell who made the period: its pictures, if it has any. Two encoders or runs may have the same sound or subtitles. */
    private static List<Representation> witnesses(Mpd mpd, LivePeriod period) {
        boolean hasPictures = period.playedTypes().contains("video");
        return mpd.paced().stream()
                .filter(one -> !hasPictures || one.type().equals("video"))
                .toList();
    }

    private void resume(LivePeriod period, Representation one, Series found) {
        SourcePeriod source = sourceOf(one.period());
        source.carrier = period;
        source.floorMs = period.startMs;
        period.cutMs = one.millisInPeriod(found.timeOffset);
        period.series.forEach((key, series) -> {
            LivePeriod.Cut cut = series.cuts.getLast();
            long middleMs = period.startMs + series.millis(cut.time() + cut.duration() / 2);
            long endMs = Math.min(period.startMs + series.endMs(), one.period().endMs() + shiftMs);
            source.marks.put(key, new Mark(cut.time() + cut.duration(), middleMs, endMs));
            source.lanes.put(key, series.lane);
        });
        reachedMs = Math.max(reachedMs, period.endMs(players.segmentMs()));
    }

    /** Of the part of the segment that lies in its period, on the players' timeline. */
    long middleMs(Representation one, Slot slot) {
        return (one.startMs(slot) + one.endMs(slot)) / 2 + shiftMs;
    }

    /** For a manifest that names no start time: by players' newest segment if it has that, and else by its end. */
    private long unstatedStartMs(Mpd mpd, boolean isAdopted, long endedMs) {
        if (isAdopted && !players.periods().isEmpty()) {
            LivePeriod last = players.periods().getLast();
            for (Representation one : witnesses(mpd, last).reversed()) {
                Series series = last.series.get(one.key());
                Slot slot = series == null ? null : newestIn(one, series);
                if (series != null && slot != null && isNewest(one, slot, series)) {
                    return players.startMs() + last.startMs - startOf(one, series);
                }
            }
        }
        return endedMs - lengthMs(mpd);
    }

    private static long lengthMs(Mpd mpd) {
        Representation last = mpd.timed().getLast();
        List<Slot> slots = last.isOpenEnded() ? List.of() : last.liveSlots(Long.MIN_VALUE, 0);
        return Math.max(
                slots.isEmpty() ? 0 : last.endMs(slots.getLast()),
                mpd.millis(mpd.root(), "mediaPresentationDuration", 0));
    }

    /** Where the series' period starts on the encoder's timeline. */
    private static long startOf(Representation one, Series series) {
        return one.period().startMs() + one.millisInPeriod(series.timeOffset);
    }

    /** Its segment with the media time of the newest that players have. */
    private static @Nullable Slot newestIn(Representation one, Series series) {
        return slotAt(one, series.cuts.getLast().time());
    }

    private static @Nullable Slot slotAt(Representation one, long time) {
        long atMs = one.millisInPeriod(time);
        return one.liveSlots(atMs, atMs + 1).stream()
                .filter(slot -> slot.time() == time)
                .findFirst()
                .orElse(null);
    }

    private static boolean isNewest(Representation one, Slot slot, Series series) {
        return isSame(one, slot, series, series.cuts.getLast());
    }

    private static boolean isSame(Representation one, Slot slot, Series series, LivePeriod.Cut cut) {
        Content content = read(one, slot, series);
        return content != null && cut.placed().seemsToBegin(content.bytes());
    }

    private static @Nullable Content read(Representation one, Slot slot, Series series) {
        return series.lane.track.tryRead(one.reference(one.address(slot), Kind.SEGMENT));
    }
}
