package hearthcast.server.publish;

import static java.nio.charset.StandardCharsets.UTF_8;

import hearthcast.client.hls.TitleIndex;
import hearthcast.client.hls.Uris;
import hearthcast.server.publish.LiveFiles.Placed;
import hearthcast.server.publish.LivePeriod.Series;
import hearthcast.server.publish.LiveTrack.Ready;
import hearthcast.server.publish.LiveTrack.Taken;
import hearthcast.server.publish.PackageFiles.Content;
import hearthcast.server.publish.Reference.Kind;
import hearthcast.server.publish.Rendition.Segment;
import hearthcast.server.publish.Representation.Address;
import hearthcast.server.publish.Representation.Slot;
import hearthcast.server.source.Urls;
import java.net.URI;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.w3c.dom.Element;

/** Follows a live MPD, and writes the one that players get. */
final class LiveDash implements LiveManifest {
    /** As in HLS, players keep this many segments from the edge, which covers the way through peers. */
    private static final int DELAY_SEGMENTS = 3;

    private record OldCopy(long writtenMs, long readMs) {}

    private final LiveTitle title;
    private final Watched file;
    private final MpdLinks links;
    private final LiveTimeline timeline;
    private final Map<String, LiveTrack> tracks = new HashMap<>();
    private final Map<String, LiveTitle.Trouble> troubles = new HashMap<>();
    private @Nullable Mpd source;

    /** The first of those in a row that were dated before {@link #source}. */
    private @Nullable OldCopy oldCopy;

    /** Whether there may be something to take though the manifest stays the same, and whether that is a listed segment. */
    private boolean pending;

    private boolean hasUntaken;
    private long sightedMs = NEVER;
    private boolean toldOfLocation;

    /** Where the manifest last had news, on the players' timeline. */
    private long newsMs = Mpd.UNKNOWN;

    private String rendered = "";
    private long renderedMs;

    LiveDash(LiveTitle title, Watched file) {
        this.title = title;
        this.file = file;
        this.timeline = new LiveTimeline(title.files);
        this.links = new MpdLinks(title.source, file.file().path(), title.notices);
    }

    @Override
    public boolean refresh(boolean takes, long nowMs) {
        boolean wasEnded = isEnded();
        long edgeMs = source == null ? Mpd.UNKNOWN : timeline.lastListedMs();
        boolean relisted = Boolean.TRUE.equals(file.poll(nowMs, content -> onManifest(content, nowMs)));
        sightedMs = edgeMs != Mpd.UNKNOWN && edgeMs != timeline.lastListedMs() ? nowMs : sightedMs;
        if (relisted && !takes) {
            timeline.noteDurations(Objects.requireNonNull(source));
        }
        // Tokens change the text of a manifest that says nothing new.
        boolean changed = relisted && !(file.isFetched() && wasEnded && isEnded());
        if (file.isFetched() && file.askedMs() == nowMs) {
            pace();
        }
        for (LiveTrack track : tracks.values()) {
            changed |= track.mendGrown(relisted && isEnded(), nowMs);
            if (track.isDenied()) {
                file.onDenied();
            }
        }
        Mpd current = source;
        pending |= relisted;
        if (takes && current != null && pending) {
            pending = false;
            hasUntaken = false;
            timeline.skipBacklog(current);
            for (Representation one : current.timed()) {
                Boolean added = troubles.computeIfAbsent(one.key(), _ -> title.new Trouble())
                        .attempt(() -> take(current, one, nowMs));
                changed |= Boolean.TRUE.equals(added);
                hasUntaken |= added == null;
                pending |= hasUntaken || one.isOpenEnded();
            }
        }
        return changed;
    }

    @Override
    public boolean listsSegments() {
        return source != null;
    }

    @Override
    public boolean hasUntaken() {
        return hasUntaken;
    }

    @Override
    public long sightedMs() {
        return sightedMs;
    }

    /** Where only the clock lists segments, those up to the players' last are passed over whoever made them. */
    @Override
    public boolean continuesAdopted() {
        Mpd mpd = source;
        return timeline.continuesAdopted()
                || (mpd != null && !mpd.isEnded() && mpd.timed().stream().anyMatch(Representation::isOpenEnded));
    }

    @Override
    public boolean isReady(boolean partly) {
        return source != null && timeline.periods.stream().anyMatch(LivePeriod::isReady);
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
        return timeline.segmentMs();
    }

    @Override
    public List<LiveTrack> tracks() {
        return timeline.periods.isEmpty()
                ? List.of()
                : timeline.periods.getLast().series.values().stream()
                        .map(one -> one.track)
                        .toList();
    }

    @Override
    public Map<String, String> render(boolean ended, int listedTracks) {
        Mpd mpd = Objects.requireNonNull(source);
        Element root = (Element) mpd.root().cloneNode(true);
        long delayMs = Math.max(mpd.millis(root, "suggestedPresentationDelay", 0), (long) DELAY_SEGMENTS * segmentMs());
        boolean slides = root.hasAttribute("timeShiftBufferDepth");
        long depthMs = Math.max(mpd.millis(root, "timeShiftBufferDepth", 0), 2 * delayMs);
        long endMs = timeline.periods.getLast().endMs();
        if (slides) {
            timeline.periods.removeIf(
                    period -> period.dropBefore(endMs - depthMs - segmentMs()) && period.endMs() < endMs);
            root.setAttribute("timeShiftBufferDepth", Mpd.duration(depthMs));
        }
        List<Element> theirs = Xml.children(root, "Period");
        for (LivePeriod period : timeline.periods) {
            if (period.isReady()) {
                period.render(root, theirs.getFirst(), listedTracks, depthMs + 2L * segmentMs());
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
                "availabilityStartTime",
                Instant.ofEpochMilli(timeline.playersStartMs()).toString());
        root.setAttribute("suggestedPresentationDelay", Mpd.duration(delayMs));
        root.setAttribute("minimumUpdatePeriod", Mpd.duration(Math.max(1000, segmentMs() / 2)));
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
        timeline.adopt(published);
        renderedMs = published.instantMs("publishTime");
        published.byPeriod().forEach((key, representations) -> {
            LivePeriod period = new LivePeriod(
                    title.files,
                    path,
                    Integer.parseInt(key),
                    representations.getFirst().period().startMs(),
                    representations);
            timeline.periods.add(period);
            for (Representation one : representations) {
                List<Slot> slots = one.slots(Integer.MIN_VALUE, 0);
                track(one).adopt(adopted(one.address(slots.getLast())));
                Address initialization = one.initialization();
                Series series = period.open(one, track(one), initialization == null ? null : adopted(initialization));
                slots.forEach(slot -> period.add(series, slot, adopted(one.address(slot))));
                timeline.noteDuration(one, slots.getLast());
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

    /** False for a cache's old copy. Those that go on being written, with no newer one between them, come from a slower clock. */
    private boolean onManifest(Content content, long nowMs) {
        Mpd mpd = new Mpd(file.file().path(), content.bytes(), title.source.locator(file.file(), content), links);
        long writtenMs = mpd.instantMs("publishTime");
        if (mpd.timed().isEmpty()) {
            throw PackageFiles.bad("", mpd.path() + " lists no segments", null);
        }
        if (source != null
                && content.url() != null
                && writtenMs != Mpd.UNKNOWN
                && writtenMs < source.instantMs("publishTime")) {
            OldCopy first = Objects.requireNonNullElse(oldCopy, new OldCopy(writtenMs, nowMs));
            oldCopy = first;
            if (writtenMs <= first.writtenMs || nowMs - first.readMs < (long) DELAY_SEGMENTS * segmentMs()) {
                return false;
            }
        }
        oldCopy = null;
        List.of("suggestedPresentationDelay", "timeShiftBufferDepth").forEach(name -> mpd.millis(mpd.root(), name, 0));
        if (source == null) {
            mpd.notice().ifPresent(title.notices);
            timeline.start(mpd);
        } else if (!timeline.carryOn(mpd)) {
            title.notices.accept(mpd.path() + " started over; players will see a new period");
        }
        if (!mpd.isDynamic() && source != null && source.root().hasAttribute("timeShiftBufferDepth")) {
            mpd.root().setAttribute("timeShiftBufferDepth", source.root().getAttribute("timeShiftBufferDepth"));
        }
        source = mpd;
        follow(mpd.location());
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
        if (file.problem() != null || segmentMs() == 0) {
            return;
        }
        long untilMs = timeline.listedForAllMs();
        if (untilMs == Mpd.UNKNOWN) {
            file.rest(segmentMs());
        } else if (untilMs != newsMs) {
            newsMs = untilMs;
            file.onNews(segmentMs());
        }
    }

    /** Tells whether there is anything new for players. */
    private boolean take(Mpd from, Representation one, long nowMs) {
        LiveTrack track = track(one);
        track.setGrade(one.grade(), one.type().equals("audio"));
        List<Slot> slots = timeline.untaken(from, one);
        if (slots.isEmpty()) {
            return false;
        }
        boolean grown = track.mendGrown(true, nowMs);
        long next = track.run().isEmpty() ? -1 : track.run().lastKey() + 1;
        boolean newRun =
                !timeline.hasTaken(one) || (next >= 0 && slots.getFirst().number() > next);
        long first = newRun || next < 0 ? slots.getFirst().number() : next;
        List<Segment> listed = slots.stream()
                .map(slot -> new Segment(
                        one.reference(one.address(slot), Kind.SEGMENT),
                        one.period().startMs() + one.millisInPeriod(slot.time()),
                        (int) (one.millisInPeriod(slot.end()) - one.millisInPeriod(slot.time())),
                        false))
                .toList();
        List<Ready> ready = track.look(
                first,
                listed,
                one.isOpenEnded() && from.isDynamic() ? Math.max(1, timeline.encoderStartMs()) : 0,
                nowMs);
        hasUntaken |= ready.size() < slots.size();
        if (newRun) {
            ready = ready.stream()
                    .dropWhile(segment -> segment.content() == null)
                    .toList();
        }
        if (ready.isEmpty()) {
            return grown;
        }
        Address address = one.initialization();
        LivePeriod period = timeline.periodOf(one);
        Series series = period == null ? null : period.series.get(one.key());
        Placed initialization =
                series != null || address == null ? null : title.place(one.reference(address, Kind.ASSET));
        List<Taken> taken = track.take(ready, newRun);
        period = period != null
                ? period
                : timeline.openPeriod(from, one, taken.getFirst().segment.startMs());
        series = series != null ? series : period.open(one, track, initialization);
        for (Taken segment : taken) {
            Slot slot = slots.get((int) (segment.number - first));
            timeline.onTaken(one, slot);
            if (segment.placed != null) {
                period.add(series, slot, segment.placed);
            }
        }
        return true;
    }

    private LiveTrack track(Representation one) {
        return tracks.computeIfAbsent(
                one.key(), key -> new LiveTrack(title, file.file().path() + " " + key, this::isInUse));
    }

    private boolean isInUse(int track) {
        return source != null
                && source.timed().stream()
                        .map(one -> tracks.get(one.key()))
                        .anyMatch(one -> one != null && one.track() == track);
    }
}
