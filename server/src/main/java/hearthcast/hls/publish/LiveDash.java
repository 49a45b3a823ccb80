package hearthcast.hls.publish;

import static java.nio.charset.StandardCharsets.UTF_8;

import hearthcast.hls.TitleIndex;
import hearthcast.hls.Uris;
import hearthcast.hls.publish.LiveFiles.Placed;
import hearthcast.hls.publish.LivePeriod.Series;
import hearthcast.hls.publish.LiveTrack.Ready;
import hearthcast.hls.publish.LiveTrack.Taken;
import hearthcast.hls.publish.PackageFiles.Content;
import hearthcast.hls.publish.Reference.Kind;
import hearthcast.hls.publish.Rendition.Segment;
import hearthcast.hls.publish.Representation.Address;
import hearthcast.hls.publish.Representation.Slot;
import hearthcast.source.Urls;
import java.net.URI;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.w3c.dom.Element;

/**
 * A live MPD. Players keep one timeline, which starts when the first encoder's did. An encoder that restarts has a
 * timeline of its own, which is shifted onto theirs as a new period.
 */
final class LiveDash implements LiveManifest {
    /** Packagers that work the start time out afresh for each update get it this close. */
    private static final long SAME_START_MS = 1000;

    private static final long ROUNDING_MS = 2;

    /** How far back segments are looked for if only the clock numbers them and the manifest names no depth. */
    private static final long BACKLOG_MS = 3_600_000;

    /** As in HLS, players keep this many segments from the edge, which covers the way through peers. */
    private static final int DELAY_SEGMENTS = 3;

    private final LiveTitle title;
    private final Watched file;
    private final MpdLinks links;
    private final Map<String, LiveTrack> tracks = new HashMap<>();
    private final Map<String, LiveTitle.Trouble> troubles = new HashMap<>();
    private final List<LivePeriod> periods = new ArrayList<>();

    /** By representation: where its last segment of this run ends, on the encoder's timeline. */
    private final Map<String, Long> takenUntilMs = new HashMap<>();

    private @Nullable Mpd source;
    private long playersStartMs = Mpd.UNKNOWN;
    private long encoderStartMs = Mpd.UNKNOWN;

    /** What turns a time on the encoder's timeline into one on the players'. */
    private long shiftMs;

    /** Players have seen the encoder's timeline up to here, from an earlier run. */
    private long seenUntilMs = Long.MIN_VALUE / 2;

    private boolean pending;
    private boolean toldOfLocation;
    private int segmentMs;

    /** Where the newest listed segment ends, on the encoder's timeline. */
    private long lastListedMs;

    /** Where the manifest last had news, on the players'. */
    private long newsMs = Mpd.UNKNOWN;

    private String rendered = "";
    private long renderedMs;

    LiveDash(LiveTitle title, Watched file) {
        this.title = title;
        this.file = file;
        this.links = new MpdLinks(title.source, file.file().path(), title.notices);
    }

    @Override
    public boolean refresh(long nowMs) {
        boolean wasEnded = isEnded();
        boolean relisted = Boolean.TRUE.equals(file.poll(nowMs, this::onManifest));
        // Tokens change the text of a manifest that says nothing new.
        boolean changed = relisted && !(file.isFetched() && wasEnded && isEnded());
        if (file.isFetched() && file.askedMs() == nowMs) {
            pace();
        }
        for (LiveTrack track : tracks.values()) {
            changed |= track.mendGrown(relisted, nowMs);
            if (track.isDenied()) {
                file.onDenied();
            }
        }
        Mpd current = source;
        if (current != null && (relisted || pending)) {
            pending = false;
            skipBacklog(current);
            for (Representation one : timed(current)) {
                Integer taken = troubles.computeIfAbsent(one.key(), _ -> title.new Trouble())
                        .attempt(() -> take(current, one, nowMs));
                changed |= taken != null && taken > 0;
                pending |= taken == null || one.isOpenEnded();
            }
        }
        return changed;
    }

    @Override
    public boolean isReady(boolean partly) {
        return source != null && periods.stream().anyMatch(LivePeriod::isReady);
    }

    @Override
    public @Nullable RuntimeException problem() {
        return Stream.concat(
                        Stream.ofNullable(file.problem()),
                        troubles.values().stream().flatMap(one -> Stream.ofNullable(one.last())))
                .findFirst()
                .orElse(null);
    }

    @Override
    public boolean isEnded() {
        return source != null && source.isEnded();
    }

    @Override
    public int segmentMs() {
        return segmentMs;
    }

    @Override
    public List<LiveTrack> tracks() {
        return periods.isEmpty()
                ? List.of()
                : periods.getLast().series.values().stream()
                        .map(one -> one.track)
                        .toList();
    }

    @Override
    public Map<String, String> render(boolean ended, int listedTracks) {
        Mpd mpd = Objects.requireNonNull(source);
        Element root = (Element) mpd.root().cloneNode(true);
        long delayMs = Math.max(mpd.millis(root, "suggestedPresentationDelay", 0), (long) DELAY_SEGMENTS * segmentMs);
        boolean slides = root.hasAttribute("timeShiftBufferDepth");
        long depthMs = Math.max(mpd.millis(root, "timeShiftBufferDepth", 0), 2 * delayMs);
        long endMs = periods.getLast().endMs();
        if (slides) {
            periods.removeIf(period -> period.dropBefore(endMs - depthMs - segmentMs) && period.endMs() < endMs);
            root.setAttribute("timeShiftBufferDepth", Mpd.duration(depthMs));
        }
        List<Element> theirs = Xml.children(root, "Period");
        for (LivePeriod period : periods) {
            if (period.isReady()) {
                period.render(root, theirs.getFirst(), listedTracks, depthMs + 2L * segmentMs);
            } else {
                period.keep(depthMs);
            }
        }
        theirs.forEach(root::removeChild);
        // Low latency is not on offer, and a time that was right when it was written is wrong when it arrives.
        Xml.remove(root, "BaseURL", "ServiceDescription");
        Xml.children(root, "UTCTiming").stream()
                .filter(timing -> timing.getAttribute("schemeIdUri").contains(":direct:"))
                .forEach(root::removeChild);
        root.setAttribute("profiles", "urn:mpeg:dash:profile:isoff-live:2011");
        root.setAttribute("type", "dynamic");
        root.setAttribute(
                "availabilityStartTime", Instant.ofEpochMilli(playersStartMs).toString());
        root.setAttribute("suggestedPresentationDelay", Mpd.duration(delayMs));
        root.setAttribute("minimumUpdatePeriod", Mpd.duration(Math.max(1000, segmentMs / 2)));
        root.removeAttribute("mediaPresentationDuration");
        if (ended) {
            Mpd.makeStatic(root, endMs);
        }
        return Map.of(mpd.path(), withPublishTime(root));
    }

    @Override
    public void adopt(TitleIndex index) {
        String path = file.file().path();
        String text = index.playlists().get(path);
        if (text == null) {
            return;
        }
        Mpd published = new Mpd(path, text.getBytes(UTF_8), new PublishedNames(path), null);
        playersStartMs = published.instantMs("availabilityStartTime");
        renderedMs = published.instantMs("publishTime");
        byPeriod(published).forEach((key, representations) -> {
            LivePeriod period = new LivePeriod(
                    title.files,
                    path,
                    Integer.parseInt(key),
                    representations.getFirst().period().startMs(),
                    representations);
            periods.add(period);
            for (Representation one : representations) {
                List<Slot> slots = one.slots(Integer.MIN_VALUE, 0);
                track(one).adopt(adopted(one.address(slots.getLast())));
                Address initialization = one.initialization();
                Series series = period.open(one, track(one), initialization == null ? null : adopted(initialization));
                slots.forEach(slot -> period.add(series, slot, adopted(one.address(slot))));
                noteDuration(one, slots.getLast());
            }
        });
    }

    private Placed adopted(Address address) {
        String name = Locator.resolve(file.file().path(), Uris.decode(address.uri()));
        return Objects.requireNonNull(title.files.find(String.valueOf(name), 0));
    }

    /** Players fetch it again only if that has moved, and the index is sent again only if the text has. */
    private String withPublishTime(Element root) {
        root.removeAttribute("publishTime");
        String text = Xml.text(root);
        renderedMs = text.equals(rendered) ? renderedMs : Math.max(renderedMs + 1, System.currentTimeMillis());
        rendered = text;
        root.setAttribute("publishTime", Instant.ofEpochMilli(renderedMs).toString());
        return Xml.text(root);
    }

    /** False for a cache's old copy. */
    private boolean onManifest(Content content) {
        Mpd mpd = new Mpd(file.file().path(), content.bytes(), title.source.locator(file.file(), content), links);
        long writtenMs = mpd.instantMs("publishTime");
        if (timed(mpd).isEmpty()) {
            throw PackageFiles.bad("", mpd.path() + " lists no segments", null);
        }
        if (source != null
                && content.url() != null
                && writtenMs != Mpd.UNKNOWN
                && writtenMs < source.instantMs("publishTime")) {
            return false;
        }
        long startMs = mpd.instantMs("availabilityStartTime");
        List.of("suggestedPresentationDelay", "timeShiftBufferDepth").forEach(name -> mpd.millis(mpd.root(), name, 0));
        if (source == null) {
            mpd.notice().ifPresent(title.notices);
            encoderStartMs = startMs;
            if (periods.isEmpty() || !continuesAdopted(mpd)) {
                startRun(mpd, startMs);
            }
        } else if (!keepsTimeline(mpd, startMs) || isRewound(mpd)) {
            title.notices.accept(mpd.path() + " started over; players will see a new period");
            startRun(mpd, startMs);
        }
        if (!mpd.isDynamic() && source != null && source.root().hasAttribute("timeShiftBufferDepth")) {
            mpd.root().setAttribute("timeShiftBufferDepth", source.root().getAttribute("timeShiftBufferDepth"));
        }
        source = mpd;
        lastListedMs = listedUntilMs(mpd).values().stream().max(Long::compare).orElse(0L);
        follow(mpd.location());
        byPeriod(mpd)
                .forEach((key, representations) -> periods.stream()
                        .filter(period -> key.equals(period.sourceKey))
                        .forEach(period -> period.describe(representations)));
        return true;
    }

    private void follow(@Nullable URI location) {
        if (location == null || !file.isFetched()) {
            return;
        }
        if (title.source.allows(location)) {
            file.continueAt(location);
        } else if (!toldOfLocation) {
            toldOfLocation = true;
            title.notices.accept(file.file().path() + " gives its updates at " + Urls.shown(location)
                    + "; --allow-host lets them be read there");
        }
    }

    /** A manifest whose segments only the clock lists has nothing to wait for, so it is read once a segment. */
    private void pace() {
        Mpd mpd = source;
        if (mpd == null || file.problem() != null || segmentMs == 0) {
            return;
        }
        // Each rendition has to have its next segment, apart from those that have stopped or are sparse.
        long untilMs = listedUntilMs(mpd).values().stream()
                .filter(endMs -> endMs > lastListedMs - 2L * segmentMs)
                .min(Long::compare)
                .orElse(Mpd.UNKNOWN);
        if (untilMs == Mpd.UNKNOWN) {
            file.rest(segmentMs);
        } else if (untilMs + shiftMs != newsMs) {
            newsMs = untilMs + shiftMs;
            file.onNews(segmentMs);
        }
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
        boolean sameKey = byPeriod(mpd).containsKey(last.sourceKey);
        for (Representation one : timed(mpd)) {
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
        Representation last = timed(mpd).getLast();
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
        for (Representation one : timed(mpd)) {
            List<Slot> slots = one.isOpenEnded() ? List.of() : one.slots(Integer.MIN_VALUE, 0);
            if (!slots.isEmpty()) {
                untilMs.merge(one.key(), endMs(one, slots.getLast()), Math::max);
            }
        }
        return untilMs;
    }

    /** If this encoder wrote the last segments that players got, their period carries on. */
    private boolean continuesAdopted(Mpd read) {
        LivePeriod last = periods.getLast();
        for (Representation one : timed(read)) {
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
    private void skipBacklog(Mpd mpd) {
        long edgeMs = timed(mpd).stream().anyMatch(Representation::isOpenEnded)
                ? System.currentTimeMillis() - encoderStartMs
                : lastListedMs;
        long reachedMs = takenUntilMs.values().stream().max(Long::compare).orElse(Math.max(0, seenUntilMs));
        if (!mpd.isEnded() && Backlog.isTooLong(edgeMs - reachedMs, takenUntilMs.isEmpty())) {
            seenUntilMs = edgeMs - Backlog.KEPT_MS;
            takenUntilMs.clear();
        }
    }

    /** Returns how many segments it took. */
    private int take(Mpd from, Representation one, long nowMs) {
        List<Slot> slots = untaken(from, one);
        if (slots.isEmpty()) {
            return 0;
        }
        LiveTrack track = track(one);
        long next = track.run().isEmpty() ? -1 : track.run().lastKey() + 1;
        boolean newRun = !takenUntilMs.containsKey(one.key())
                || (next >= 0 && slots.getFirst().number() > next);
        long first = newRun || next < 0 ? slots.getFirst().number() : next;
        List<Segment> listed = slots.stream()
                .map(slot -> new Segment(
                        one.reference(one.address(slot), Kind.SEGMENT),
                        one.period().startMs() + one.millisInPeriod(slot.time()),
                        (int) (one.millisInPeriod(slot.end()) - one.millisInPeriod(slot.time())),
                        false))
                .toList();
        List<Ready> ready = track.look(
                first, listed, one.isOpenEnded() && from.isDynamic() ? Math.max(1, encoderStartMs) : 0, nowMs);
        pending |= ready.size() < slots.size();
        if (newRun) {
            ready = ready.stream()
                    .dropWhile(segment -> segment.content() == null)
                    .toList();
        }
        if (ready.isEmpty()) {
            return 0;
        }
        Address address = one.initialization();
        LivePeriod period = periodOf(one);
        Series series = period == null ? null : period.series.get(one.key());
        Placed initialization =
                series != null || address == null ? null : title.place(one.reference(address, Kind.ASSET));
        track.setGrade(one.grade());
        List<Taken> taken = track.take(ready, newRun);
        period = period != null
                ? period
                : openPeriod(from, one, taken.getFirst().segment.startMs());
        series = series != null ? series : period.open(one, track, initialization);
        for (Taken segment : taken) {
            Slot slot = slots.get((int) (segment.number - first));
            takenUntilMs.put(one.key(), endMs(one, slot));
            noteDuration(one, slot);
            if (segment.placed != null) {
                period.add(series, slot, segment.placed);
            }
        }
        return taken.size();
    }

    /** Those whose middle is later than what has been taken. If only the clock lists them, they have ended by now. */
    private List<Slot> untaken(Mpd mpd, Representation one) {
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

    private @Nullable LivePeriod periodOf(Representation one) {
        return periods.stream()
                .filter(period -> one.period().key().equals(period.sourceKey))
                .findFirst()
                .orElse(null);
    }

    /** The first period of a later run starts where its segments do, which may be far into the encoder's. */
    private LivePeriod openPeriod(Mpd mpd, Representation one, long firstSegmentMs) {
        boolean splices = !periods.isEmpty() && periods.getLast().sourceKey == null;
        long startMs = splices
                ? Math.max(one.period().startMs(), Math.max(firstSegmentMs, seenUntilMs))
                : one.period().startMs();
        LivePeriod period = new LivePeriod(
                title.files,
                mpd.path(),
                periods.isEmpty() ? 0 : periods.getLast().id + 1,
                startMs + shiftMs,
                Objects.requireNonNull(byPeriod(mpd).get(one.period().key())));
        period.sourceKey = one.period().key();
        period.cutMs = startMs - one.period().startMs();
        periods.add(period);
        return period;
    }

    private void noteDuration(Representation one, Slot slot) {
        if (one.grade() != null) {
            segmentMs = Math.max(segmentMs, (int) (one.millisInPeriod(slot.end()) - one.millisInPeriod(slot.time())));
        }
    }

    private LiveTrack track(Representation one) {
        return tracks.computeIfAbsent(
                one.key(), key -> new LiveTrack(title, file.file().path() + " " + key));
    }

    private static long endMs(Representation one, Slot slot) {
        return one.period().startMs() + one.millisInPeriod(slot.end());
    }

    /** A representation that is one whole file has no place in a live stream. */
    private static List<Representation> timed(Mpd mpd) {
        return mpd.representations().stream().filter(one -> !one.isOneFile()).toList();
    }

    private static Map<String, List<Representation>> byPeriod(Mpd mpd) {
        return mpd.representations().stream()
                .collect(Collectors.groupingBy(one -> one.period().key(), LinkedHashMap::new, Collectors.toList()));
    }
}
