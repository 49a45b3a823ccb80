package hearthcast.server.publish;

import hearthcast.server.publish.LivePeriod.Series;
import hearthcast.server.publish.PackageFiles.Content;
import hearthcast.server.publish.Reference.Kind;
import hearthcast.server.publish.Representation.Slot;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Lays a live MPD's timeline over the players'. They keep one timeline, which starts when the first encoder's did. An encoder that restarts has a
 * timeline of its own, which is shifted onto theirs as a new period.
 */
final class LiveTimeline {
    /** Packagers that work the start time out afresh for each update get it this close. */
    private static final long SAME_START_MS = 1000;

    private static final long ROUNDING_MS = 2;
    private static final String START = "availabilityStartTime";

    /** How far back segments are looked for if only the clock numbers them and the manifest names no depth. */
    private static final long BACKLOG_MS = 3_600_000;

    final List<LivePeriod> periods = new ArrayList<>();

    private final LiveFiles files;

    /** By representation: where its last segment of this run ends, on the encoder's timeline. */
    private final Map<String, Long> takenUntilMs = new HashMap<>();

    private long playersStartMs = Mpd.UNKNOWN;
    private long encoderStartMs = Mpd.UNKNOWN;

    /** What turns a time on the encoder's timeline into one on the players'. */
    private long shiftMs;

    /** Players have seen the encoder's timeline up to here, from an earlier run. */
    private long seenUntilMs = Long.MIN_VALUE / 2;

    private int segmentMs;
    private boolean continuesAdopted;

    /** Where the newest listed segment ends, on the encoder's timeline. */
    private long lastListedMs;

    private long listedForAllMs = Mpd.UNKNOWN;

    LiveTimeline(LiveFiles files) {
        this.files = files;
    }

    long playersStartMs() {
        return playersStartMs;
    }

    long encoderStartMs() {
        return encoderStartMs;
    }

    /** The longest that a segment has lasted. */
    int segmentMs() {
        return segmentMs;
    }

    long lastListedMs() {
        return lastListedMs;
    }

    /** Whether this encoder wrote the last segments that players got from another publisher. */
    boolean continuesAdopted() {
        return continuesAdopted;
    }

    /** How far on the players' timeline every rendition is listed, or {@link Mpd#UNKNOWN} if only the clock says. */
    long listedForAllMs() {
        return listedForAllMs;
    }

    /** Takes on the start of the MPD that another publisher gave players. */
    void adopt(Mpd published) {
        playersStartMs = published.instantMs(START);
    }

    /** Takes the encoder's first manifest. */
    void start(Mpd mpd) {
        encoderStartMs = mpd.instantMs(START);
        continuesAdopted = !periods.isEmpty() && findAdopted(mpd);
        if (!continuesAdopted) {
            startRun(mpd, encoderStartMs);
        }
        onListed(mpd);
    }

    /** Takes a later one. False if the encoder has started over. */
    boolean carryOn(Mpd mpd) {
        boolean sameRun = keepsTimeline(mpd, mpd.instantMs(START)) && !isRewound(mpd);
        if (!sameRun) {
            startRun(mpd, mpd.instantMs(START));
        }
        onListed(mpd);
        return sameRun;
    }

    /** Whether the representation has had a segment in this run. */
    boolean hasTaken(Representation one) {
        return takenUntilMs.containsKey(one.key());
    }

    void onTaken(Representation one, Slot slot) {
        takenUntilMs.put(one.key(), endMs(one, slot));
        noteDuration(one, slot);
    }

    private void onListed(Mpd mpd) {
        Collection<Long> ends = listedUntilMs(mpd).values();
        lastListedMs = ends.stream().max(Long::compare).orElse(0L);
        // Renditions that have stopped, or are sparse, are not waited for.
        listedForAllMs = ends.stream()
                .filter(endMs -> endMs >= lastListedMs - 2L * segmentMs)
                .map(endMs -> endMs + shiftMs)
                .min(Long::compare)
                .orElse(Mpd.UNKNOWN);
        mpd.byPeriod()
                .forEach((key, representations) -> periods.stream()
                        .filter(period -> key.equals(period.sourceKey))
                        .forEach(period -> period.describe(representations)));
    }

    /**
     * A packager may move its start time, and its period's start, offset and id, while its segments keep their media
     * times. Then its timeline is laid over the players' anew. A restart, too, brings the same media times again, but
     * later by as long as the run has lasted.
     */
    private boolean keepsTimeline(Mpd mpd, long startMs) {
        long laterMs = startMs == Mpd.UNKNOWN ? 0 : startMs - encoderStartMs;
        LivePeriod last = periods.isEmpty() ? null : periods.getLast();
        if (last == null || last.sourceKey == null) {
            return Math.abs(laterMs) <= SAME_START_MS;
        }
        boolean sameKey = mpd.byPeriod().containsKey(last.sourceKey);
        for (Representation one : mpd.timed()) {
            Series series = last.series.get(one.key());
            Slot slot = series == null || (sameKey && !one.period().key().equals(last.sourceKey))
                    ? null
                    : newestIn(one, series);
            if (series == null || slot == null) {
                continue;
            }
            long movedMs = startOf(one, series) + shiftMs - last.startMs;
            if (sameKey && Math.abs(movedMs) <= ROUNDING_MS && Math.abs(laterMs) <= SAME_START_MS) {
                return true;
            }
            if (Math.abs(laterMs + movedMs) < (Math.max(0, last.cutMs) + series.endMs()) / 2
                    || (sameKey && !one.isOpenEnded() && isNewest(one, slot, series))) {
                encoderStartMs += laterMs;
                anchor(last, one, series);
                return true;
            }
            return false;
        }
        return Math.abs(laterMs) <= SAME_START_MS;
    }

    private void startRun(Mpd mpd, long startMs) {
        long nowMs = System.currentTimeMillis();
        Representation last = mpd.timed().getLast();
        List<Slot> slots = last.isOpenEnded() ? List.of() : last.slots(Integer.MIN_VALUE, 0);
        long edgeMs = slots.isEmpty() ? Mpd.UNKNOWN : endMs(last, slots.getLast());
        encoderStartMs = startMs != Mpd.UNKNOWN
                ? startMs
                : nowMs - Math.max(edgeMs, mpd.millis(mpd.root(), "mediaPresentationDuration", 0));
        takenUntilMs.clear();
        periods.forEach(period -> period.sourceKey = null);
        if (periods.isEmpty()) {
            playersStartMs = encoderStartMs;
            return;
        }
        long endMs = periods.getLast().endMs();
        shiftMs = encoderStartMs - playersStartMs;
        if (edgeMs != Mpd.UNKNOWN && edgeMs + shiftMs < endMs - segmentMs) {
            // Its start time does not tell when its segments were made, so its newest is taken to be fresh.
            shiftMs = Math.max(endMs + segmentMs, nowMs - playersStartMs) - edgeMs;
        }
        seenUntilMs = endMs - shiftMs;
    }

    private boolean isRewound(Mpd mpd) {
        return listedUntilMs(mpd).entrySet().stream()
                .anyMatch(one -> one.getValue() + segmentMs / 2 < takenUntilMs.getOrDefault(one.getKey(), 0L));
    }

    /** By representation, for those whose segments it lists one by one. */
    private static Map<String, Long> listedUntilMs(Mpd mpd) {
        Map<String, Long> untilMs = new HashMap<>();
        for (Representation one : mpd.timed()) {
            List<Slot> slots = one.isOpenEnded() ? List.of() : one.slots(Integer.MIN_VALUE, 0);
            if (!slots.isEmpty()) {
                untilMs.merge(one.key(), endMs(one, slots.getLast()), Math::max);
            }
        }
        return untilMs;
    }

    /** If this encoder wrote the last segments that players got, their period carries on. */
    private boolean findAdopted(Mpd read) {
        LivePeriod last = periods.getLast();
        for (Representation one : read.timed()) {
            Series series = last.series.get(one.key());
            Slot slot = series == null ? null : newestIn(one, series);
            if (series != null && slot != null && isNewest(one, slot, series)) {
                anchor(last, one, series);
                last.series.forEach((key, each) -> takenUntilMs.put(key, last.startMs + each.endMs() - shiftMs));
                return true;
            }
        }
        return false;
    }

    /** Makes the representation's period the source of {@code last}, with each media time where players have it. */
    private void anchor(LivePeriod last, Representation one, Series series) {
        long movedMs = startOf(one, series) + shiftMs - last.startMs;
        periods.forEach(
                period -> period.sourceKey = one.period().key().equals(period.sourceKey) ? null : period.sourceKey);
        last.sourceKey = one.period().key();
        last.cutMs = one.millisInPeriod(series.timeOffset);
        shiftMs -= movedMs;
        seenUntilMs += movedMs;
        takenUntilMs.replaceAll((_, untilMs) -> untilMs + movedMs);
    }

    /** Where the series' period starts on the encoder's timeline. */
    private static long startOf(Representation one, Series series) {
        return one.period().startMs() + one.millisInPeriod(series.timeOffset);
    }

    /** Its segment with the media time of the newest that players have. */
    private static @Nullable Slot newestIn(Representation one, Series series) {
        if (series.cuts.isEmpty()) {
            return null;
        }
        long time = series.cuts.getLast().time();
        long atMs = one.millisInPeriod(time);
        return one.slots(atMs, atMs + 1).stream()
                .filter(slot -> slot.time() == time)
                .findFirst()
                .orElse(null);
    }

    private static boolean isNewest(Representation one, Slot slot, Series series) {
        Content content = series.track.tryRead(one.reference(one.address(slot), Kind.SEGMENT));
        return content != null && series.cuts.getLast().placed().begins(content.bytes());
    }

    /** The timeline that players get has a gap there, or starts after it. */
    void skipBacklog(Mpd mpd) {
        long edgeMs = mpd.timed().stream().anyMatch(Representation::isOpenEnded)
                ? System.currentTimeMillis() - encoderStartMs
                : lastListedMs;
        long reachedMs = takenUntilMs.values().stream().max(Long::compare).orElse(Math.max(0, seenUntilMs));
        if (!mpd.isEnded() && LiveBacklog.isTooLong(edgeMs - reachedMs, takenUntilMs.isEmpty())) {
            seenUntilMs = edgeMs - LiveBacklog.KEPT_MS;
            takenUntilMs.clear();
        }
    }

    /** Those whose middle is later than what has been taken. If only the clock lists them, they have ended by now. */
    List<Slot> untaken(Mpd mpd, Representation one) {
        long periodMs = one.period().startMs();
        long lengthMs = one.period().durationMs() == Mpd.UNKNOWN
                ? Long.MAX_VALUE
                : one.period().durationMs();
        boolean clocked = one.isOpenEnded() && (mpd.isDynamic() || lengthMs == Long.MAX_VALUE);
        long elapsedMs = System.currentTimeMillis() - encoderStartMs - periodMs;
        long takenMs = takenUntilMs.getOrDefault(one.key(), seenUntilMs) - periodMs;
        long backlogMs = mpd.millis(mpd.root(), "timeShiftBufferDepth", BACKLOG_MS);
        long fromMs = Math.max(takenMs, clocked ? elapsedMs - backlogMs : Integer.MIN_VALUE);
        return one
                .slots(
                        fromMs,
                        clocked ? Math.min(elapsedMs, lengthMs) : one.period().durationMs())
                .stream()
                .filter(slot -> one.millisInPeriod(slot.time() + slot.duration() / 2) > takenMs)
                .filter(slot -> !clocked || one.millisInPeriod(slot.end()) <= elapsedMs)
                .toList();
    }

    @Nullable
    LivePeriod periodOf(Representation one) {
        return periods.stream()
                .filter(period -> one.period().key().equals(period.sourceKey))
                .findFirst()
                .orElse(null);
    }

    /** The first period of a later run starts where its segments do, which may be far into the encoder's. */
    LivePeriod openPeriod(Mpd mpd, Representation one, long firstSegmentMs) {
        boolean splices = !periods.isEmpty() && periods.getLast().sourceKey == null;
        long startMs = splices
                ? Math.max(one.period().startMs(), Math.max(firstSegmentMs, seenUntilMs))
                : one.period().startMs();
        LivePeriod period = new LivePeriod(
                files,
                mpd.path(),
                periods.isEmpty() ? 0 : periods.getLast().id + 1,
                startMs + shiftMs,
                Objects.requireNonNull(mpd.byPeriod().get(one.period().key())));
        period.sourceKey = one.period().key();
        period.cutMs = startMs - one.period().startMs();
        periods.add(period);
        return period;
    }

    /** Learns the pace of a manifest from which nothing is taken. */
    void noteDurations(Mpd mpd) {
        for (Representation one : mpd.timed()) {
            one.slots(one.isOpenEnded() ? 0 : Integer.MIN_VALUE, one.isOpenEnded() ? 1 : 0).stream()
                    .limit(1)
                    .forEach(slot -> noteDuration(one, slot));
        }
    }

    void noteDuration(Representation one, Slot slot) {
        if (one.grade() != null) {
            segmentMs = Math.max(segmentMs, (int) (one.millisInPeriod(slot.end()) - one.millisInPeriod(slot.time())));
        }
    }

    private static long endMs(Representation one, Slot slot) {
        return one.period().startMs() + one.millisInPeriod(slot.end());
    }
}
