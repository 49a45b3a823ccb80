package hearthcast.publisher.dash;

import static java.nio.charset.StandardCharsets.UTF_8;

import hearthcast.client.index.TitleIndex;
import hearthcast.client.index.TrackParts;
import hearthcast.client.index.Uris;
import hearthcast.publisher.dash.LivePeriod.Series;
import hearthcast.publisher.live.Leap;
import hearthcast.publisher.live.LiveFiles.Placed;
import hearthcast.publisher.live.LiveTitle;
import hearthcast.publisher.parts.Remnant;
import hearthcast.publisher.read.Locator;
import hearthcast.publisher.read.Mpd;
import hearthcast.publisher.read.PublishedNames;
import hearthcast.publisher.read.Representation;
import hearthcast.publisher.read.Representation.Address;
import hearthcast.publisher.read.Representation.Slot;
import hearthcast.publisher.read.Xml;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.w3c.dom.Element;

/** The live MPD that players get: its periods, when each is offered, and its text. */
final class PlayersMpd {
    /** As in HLS, players keep this many segments from the edge, which covers the way through peers. */
    static final int DELAY_SEGMENTS = 3;

    /** A representation that has none when another has this many is not waited for, unless it is catching up. */
    private static final int PATIENCE_SEGMENTS = 3;

    private static final int RESTART_SEGMENTS = 5;
    private static final long CATCH_UP_MS = 30_000;
    private static final long LONGEST_ROUND_MS = 1000;
    private static final long UNEVEN_END_MS = 500;

    /** Where a publisher of 0.6.0 began on the timeline. It left what came before until the end. */
    private static final String LATE_NOTE = "began at";

    /** A long segment sets the pace for this long at least, and for twice as long at most. */
    private static final long PACE_LASTS_MS = 120_000;

    private static final int NO_RUN = -2;
    private static final int ADOPTED_RUN = -1;
    private static final String DEPTH = "timeShiftBufferDepth";
    private static final Pattern START_TIME = Pattern.compile("availabilityStartTime=\"([^\"]+)\"");

    /** The stretch in which the middles of segments lie that players lack, and that the encoder may list. */
    record Owed(long afterMs, long untilMs) {
        /** From the timeline's start. */
        static Owed upTo(long untilMs) {
            return new Owed(-1, untilMs);
        }

        boolean isOpenEnded() {
            return afterMs < 0;
        }
    }

    private final LiveTitle title;
    private final String path;
    private final List<LivePeriod> periods = new ArrayList<>();

    /** When each of those was opened that have yet to be offered. */
    private final Map<LivePeriod, Long> openedMs = new HashMap<>();

    /** Whether a period's representation of this key has segments on their way. */
    private BiPredicate<LivePeriod, String> isComing = (_, _) -> false;

    private long startMs = Mpd.UNKNOWN;
    private int nextId;

    /** Periods whose segments are lost go as soon as there is another, so that no player asks for them. */
    private int lostBelowId;

    private long refreshedMs = Long.MAX_VALUE;

    /** Stands still while nothing can be published, so that no patience runs out then. */
    private long nowMs;

    private int longestMs;
    private int longestBeforeMs;
    private long longestSinceMs;

    private @Nullable Owed owed;

    /** Where the window began when it was last rendered. */
    private long oldestMs = -1;

    /** See {@link TitleIndex#START_NOTE}. */
    private String start = "";

    /** The last run that stated no depth. The past then only grows, whatever a later run or encoder states. */
    private int eventRun = NO_RUN;

    private boolean hasSlid;
    private String rendered = "";
    private long renderedMs;

    PlayersMpd(LiveTitle title, String path) {
        this.title = title;
        this.path = path;
    }

    /** In order of time. */
    List<LivePeriod> periods() {
        return periods;
    }

    /** The date at which its timeline starts. */
    long startMs() {
        return startMs;
    }

    void startAt(long dateMs) {
        startMs = dateMs;
    }

    /** The edge has passed over the time from where players' segments end. */
    void onSkipTo(long timeMs) {
        long afterMs = periods.isEmpty() || periods.getLast().id < lostBelowId ? -1 : endMs();
        if (timeMs > afterMs) {
            owed = new Owed(owed == null ? afterMs : Math.min(afterMs, owed.afterMs), timeMs);
        }
    }

    /** What is owed and still in the window, once players have what follows it. */
    @Nullable
    Owed due() {
        boolean isPassed = owed != null
                && !periods.isEmpty()
                && periods.getLast().isOffered
                && periods.getFirst().id >= lostBelowId
                && periods.getLast().lastMs() > owed.untilMs;
        return isPassed ? owed : null;
    }

    void unseal() {
        periods.forEach(LivePeriod::unseal);
    }

    long oldestMs() {
        return oldestMs;
    }

    /** More may have come to be owed meanwhile. */
    void onPaid(Owed paid, boolean hasGrown) {
        owed = paid.equals(owed) ? null : owed;
        start = hasGrown ? Leap.newStart() : start;
    }

    /** The last that starts by then. */
    @Nullable
    LivePeriod periodAt(long timeMs) {
        return periods.reversed().stream()
                .filter(period -> period.startMs <= timeMs)
                .findFirst()
                .orElse(null);
    }

    void leap(Leap leap) {
        nextId += leap.breaks();
        lostBelowId = leap.isWindowLost() ? nextId : 0;
    }

    long endMs() {
        return periods.getLast().endMs(segmentMs());
    }

    /**
     * How much of an unfinished segment each representation's players may have had beyond {@link #endMs}. May block.
     *
     * @param isAdopted whether another publisher gave it them
     */
    IntSummaryStatistics remnantsMs(boolean isAdopted) {
        return periods.getLast().series.values().stream()
                .map(one -> Optional.ofNullable(one.lane.track.remnant(isAdopted)))
                .mapToInt(remnant -> remnant.map(Remnant::durationMs).orElse(0))
                .summaryStatistics();
    }

    /** The longest that a segment has lasted of late. */
    int segmentMs() {
        return Math.max(longestMs, longestBeforeMs);
    }

    void noteDuration(Representation one, Slot slot) {
        if (one.grade() == null) {
            return;
        }
        if (nowMs - longestSinceMs > PACE_LASTS_MS) {
            longestBeforeMs = longestMs;
            longestMs = 0;
            longestSinceMs = nowMs;
        }
        longestMs = Math.max(longestMs, one.durationMs(slot));
    }

    void onRefresh(BiPredicate<LivePeriod, String> coming, long atMs) {
        isComing = coming;
        nowMs += atMs < refreshedMs ? 0 : Math.min(atMs - refreshedMs, LONGEST_ROUND_MS);
        refreshedMs = atMs;
    }

    LivePeriod open(long atMs, List<Representation> representations) {
        LivePeriod period = new LivePeriod(title.files, path, nextId++, atMs, representations);
        periods.add(period);
        periods.sort(Comparator.comparingLong(one -> one.startMs));
        openedMs.put(period, nowMs);
        return period;
    }

    /** Whether players could start. */
    boolean isReady() {
        return periods.stream().anyMatch(period -> period.isOffered)
                || (!periods.isEmpty() && !waits(periods.getFirst(), Integer.MAX_VALUE));
    }

    /** Starts from the text that another publisher gave players, whose files have been adopted. */
    void adopt(String text, Map<String, String> notes, LiveLanes lanes) {
        Mpd published = published(text);
        Predicate<Address> isLate = lateBy(notes.get(TitleIndex.SEQUEL_NOTE + path));
        start = notes.getOrDefault(TitleIndex.START_NOTE + path, "");
        String[] ends = notes.getOrDefault(TitleIndex.OWED_NOTE + path, "").split(" ", -1);
        String began = notes.get(LATE_NOTE);
        owed = ends.length == 2
                ? new Owed(Long.parseLong(ends[0]), Long.parseLong(ends[1]))
                : began == null ? null : Owed.upTo(Long.parseLong(began));
        // An end that the origins refused has no start time of its own.
        String running = notes.get(TitleIndex.RUNNING_NOTE + path);
        Matcher stated = START_TIME.matcher(published.isDynamic() || running == null ? "" : running);
        startMs = stated.find() ? Instant.parse(stated.group(1)).toEpochMilli() : published.startMs();
        renderedMs = published.instantMs("publishTime");
        eventRun = published.isDynamic() && !published.root().hasAttribute(DEPTH) ? ADOPTED_RUN : NO_RUN;
        Xml.children(published.root(), "Period")
                .forEach(period -> nextId = Math.max(nextId, Integer.parseInt(period.getAttribute("id")) + 1));
        published.byPeriod().forEach((id, representations) -> {
            long atMs = representations.getFirst().period().startMs();
            if (!periods.isEmpty() && atMs < periods.getLast().startMs) {
                return; // An earlier release could list an old period again.
            }
            LivePeriod period = new LivePeriod(title.files, path, Integer.parseInt(id), atMs, representations);
            period.isOffered = true;
            periods.add(period);
            representations.forEach(one -> adopt(period, one, lanes, isLate));
            period.series
                    .values()
                    .forEach(one -> one.goesOn = TrackParts.lastChunked(notes, one.track) > one.lastSequence());
        });
    }

    private Mpd published(String text) {
        return new Mpd(path, text.getBytes(UTF_8), new PublishedNames(path), null);
    }

    private Predicate<Address> lateBy(@Nullable String sequel) {
        if (sequel == null) {
            return _ -> false;
        }
        Set<Address> early = published(sequel).representations().stream()
                .flatMap(one -> one.slots(Long.MIN_VALUE, 0).stream().map(one::address))
                .collect(Collectors.toSet());
        return address -> !early.contains(address);
    }

    private void adopt(LivePeriod period, Representation one, LiveLanes lanes, Predicate<Address> isLate) {
        List<String> steps = List.of(Objects.requireNonNull(one.template()).split("/", -1));
        int track = Integer.parseInt(steps.get(steps.size() - 2));
        LiveLane lane = lanes.adopt(track, one);
        Address initialization = one.initialization();
        Series series = period.open(
                one,
                lane,
                track,
                initialization == null ? null : adopted(initialization),
                steps.getLast().replace("$Time$", ""));
        for (Slot slot : one.slots(Long.MIN_VALUE, 0)) {
            Placed placed = adopted(one.address(slot));
            period.add(
                    series, new LivePeriod.Cut(slot.time(), slot.duration(), placed, isLate.test(one.address(slot))));
            lane.track.adopt(placed);
            noteDuration(one, slot);
        }
    }

    private Placed adopted(Address address) {
        String name = Locator.resolve(path, Uris.decode(address.uri()));
        return Objects.requireNonNull(title.files.find(String.valueOf(name), 0));
    }

    /** See {@link LiveManifest#render}. All but the periods is as the packager last wrote it. */
    String render(Mpd mpd, int run, boolean ended, int listedTracks) {
        Element root = (Element) mpd.root().cloneNode(true);
        long behind = DELAY_SEGMENTS + (mpd.timed().stream().anyMatch(Representation::hasOpenFiles) ? 1L : 0L);
        long delayMs = Math.max(mpd.millis(root, "suggestedPresentationDelay", 0), behind * segmentMs());
        long depthMs = Math.max(mpd.millis(root, DEPTH, 0), 2 * delayMs);
        offer(ended, listedTracks);
        if (mpd.isDynamic() && (!root.hasAttribute(DEPTH) || run == eventRun)) {
            eventRun = root.hasAttribute(DEPTH) ? NO_RUN : run;
        }
        boolean hasDepth = eventRun == NO_RUN && root.hasAttribute(DEPTH);
        root.removeAttribute(DEPTH);
        hasSlid |= hasDepth && endMs() - depthMs - segmentMs() > periods.getFirst().startMs;
        if (hasSlid || periods.getFirst().id < lostBelowId) {
            unseal();
        } else if (owed == null && title.maySeal()) {
            periods.forEach(LivePeriod::seal);
        }
        if (shown(listedTracks, true).getLast().id >= lostBelowId) {
            periods.removeIf(period -> period.id < lostBelowId);
        }
        if (hasDepth) {
            LivePeriod last = shown(listedTracks, true).getLast();
            oldestMs = last.endMs(segmentMs()) - depthMs - segmentMs();
            // A period lasts until the next starts, which is how dash.js learns of its end after an outage.
            while (periods.getFirst() != last && periods.get(1).startMs < oldestMs) {
                periods.removeFirst();
            }
            periods.forEach(period -> period.dropBefore(oldestMs));
            openedMs.keySet().retainAll(periods);
            root.setAttribute(DEPTH, Mpd.duration(depthMs));
        }
        periods.forEach(period -> period.keep(depthMs + 2L * segmentMs()));
        noteChunked(shown(listedTracks, true).getLast());
        title.notes.compute(
                TitleIndex.OWED_NOTE + path,
                (_, _) -> owed == null || ended ? null : owed.afterMs + " " + owed.untilMs);
        // Low latency is for a gateway to offer, and a time that was right when it was written is wrong when it
        // arrives.
        Xml.remove(root, "BaseURL", "ServiceDescription");
        Xml.children(root, "UTCTiming").stream()
                .filter(timing -> timing.getAttribute("schemeIdUri").contains(":direct:"))
                .forEach(root::removeChild);
        root.setAttribute("profiles", "urn:mpeg:dash:profile:isoff-live:2011");
        root.setAttribute("type", "dynamic");
        root.setAttribute("availabilityStartTime", Instant.ofEpochMilli(startMs).toString());
        root.setAttribute("suggestedPresentationDelay", Mpd.duration(delayMs));
        root.setAttribute("minimumUpdatePeriod", Mpd.duration(Math.max(1000, segmentMs() / 2)));
        root.removeAttribute("mediaPresentationDuration");
        if (ended) {
            title.notes.put(TitleIndex.RUNNING_NOTE + path, Xml.text((Element) root.cloneNode(false)));
            Mpd.makeStatic(root, lengthMs(shown(listedTracks, true).getLast()));
        }
        Element sequel = periods.stream().anyMatch(LivePeriod::hasLate) ? (Element) root.cloneNode(true) : null;
        String text = withPublishTime(withPeriods(root, listedTracks, true));
        if (sequel != null) {
            withPeriods(sequel, listedTracks, false).setAttribute("publishTime", root.getAttribute("publishTime"));
        }
        title.notes.compute(TitleIndex.SEQUEL_NOTE + path, (_, _) -> sequel == null ? null : Xml.text(sequel));
        title.notes.compute(TitleIndex.START_NOTE + path, (_, _) -> sequel == null ? null : start);
        return text;
    }

    /** Parts say nothing of periods, so a gateway is told which of them it may list in this one. */
    private void noteChunked(LivePeriod last) {
        for (Series one : last.series.values()) {
            int sequence = one.lastSequence() + (one.goesOn && last == periods.getLast() ? 1 : 0);
            title.notes.compute(
                    TrackParts.CHUNKED_NOTE + one.track,
                    (_, _) -> title.parts.partMs(one.track) == 0 ? null : Integer.toString(sequence));
        }
    }

    /** Puts the players' periods in place of the packager's. */
    private Element withPeriods(Element root, int listedTracks, boolean withLate) {
        List<Element> theirs = Xml.children(root, "Period");
        List<LivePeriod> shown = shown(listedTracks, withLate);
        for (int i = 0; i < shown.size(); i++) {
            LivePeriod before = i == 0 ? null : shown.get(i - 1);
            LivePeriod after = i + 1 == shown.size() ? null : shown.get(i + 1);
            shown.get(i).render(root, theirs.getFirst(), listedTracks, withLate, before, after);
        }
        theirs.forEach(root::removeChild);
        return root;
    }

    /** Sound and pictures seldom end at the same instant, and Shaka waits for good for the little that one of them lacks. */
    private long lengthMs(LivePeriod last) {
        long allMs = last.endMs(segmentMs());
        return last.lastMs() - allMs <= UNEVEN_END_MS ? allMs : last.lastMs();
    }

    /** Never none. */
    private List<LivePeriod> shown(int listedTracks, boolean withLate) {
        List<LivePeriod> shown = periods.stream()
                .filter(period -> period.isOffered && period.hasAny(listedTracks, withLate))
                .toList();
        return shown.isEmpty() ? List.of(periods.getFirst()) : shown;
    }

    /** In order, since players look for new periods only after those that they know. */
    private void offer(boolean ended, int listedTracks) {
        for (LivePeriod period : periods) {
            if (!period.isOffered && !ended && waits(period, listedTracks)) {
                return;
            }
            period.isOffered = true;
            openedMs.remove(period);
        }
    }

    /** Players settle on a period's representations when they first see it. */
    private boolean waits(LivePeriod period, int listedTracks) {
        long waitedMs = nowMs - openedMs.getOrDefault(period, nowMs);
        boolean isOutrun = period != periods.getLast()
                || period.series.values().stream().anyMatch(one -> one.cuts.size() >= PATIENCE_SEGMENTS);
        return (waitedMs < (long) RESTART_SEGMENTS * segmentMs() && lacksAType(period))
                || period.lacking().anyMatch(key -> !isOutrun || (isComing.test(period, key) && waitedMs < CATCH_UP_MS))
                || (waitedMs < (long) PATIENCE_SEGMENTS * segmentMs()
                        && period.series.values().stream().anyMatch(one -> one.track >= listedTracks));
    }

    /** Shaka Packager lists sound or pictures only from their first segment on, so a restart's first MPD may have but one. */
    private boolean lacksAType(LivePeriod period) {
        int at = periods.indexOf(period);
        return period.isSpliced
                && period.mayListMore()
                && at > 0
                && !period.playedTypes().containsAll(periods.get(at - 1).playedTypes());
    }

    /** Players fetch it again only if that has moved, and the index is sent again only if the text has. */
    private String withPublishTime(Element root) {
        root.removeAttribute("publishTime");
        String text = Xml.text(root);
        renderedMs = text.equals(rendered) ? renderedMs : Math.max(renderedMs + 1, title.calendar.millis());
        rendered = text;
        root.setAttribute("publishTime", Instant.ofEpochMilli(renderedMs).toString());
        return Xml.text(root);
    }
}
