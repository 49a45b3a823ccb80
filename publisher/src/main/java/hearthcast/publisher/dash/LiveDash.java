package hearthcast.publisher.dash;

import hearthcast.origin.source.Urls;
import hearthcast.publisher.live.Adoption;
import hearthcast.publisher.live.Joint;
import hearthcast.publisher.live.LiveManifest;
import hearthcast.publisher.live.LiveTitle;
import hearthcast.publisher.live.LiveTrack;
import hearthcast.publisher.live.Watched;
import hearthcast.publisher.read.Mpd;
import hearthcast.publisher.read.MpdLinks;
import hearthcast.publisher.read.PackageFiles;
import hearthcast.publisher.read.PackageFiles.Content;
import hearthcast.publisher.read.Reference;
import hearthcast.publisher.read.Representation;
import java.io.UncheckedIOException;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Follows a live MPD, and writes the one that players get. */
public final class LiveDash implements LiveManifest {
    /** After an outage, segments are asked for again within this. */
    private static final long CATCH_UP_MS = 15_000;

    private record OldCopy(long writtenMs, long readMs) {}

    private final LiveTitle title;
    private final Watched file;
    private final MpdLinks links;
    private final IndexedFiles indexed;
    private final PlayersMpd players;
    private final LiveTimeline timeline;
    private final LiveLanes lanes;
    private final LiveIntake intake;
    private final MissedPast past;
    private final SourceClock clock;

    /** When it was first read, by the calendar. */
    private final long openedMs;

    private @Nullable Mpd source;
    private boolean isEnded;

    /** The first of those in a row that were dated before {@link #source}. */
    private @Nullable OldCopy oldCopy;

    private long edgeMs = NEVER;
    private long sightedMs = NEVER;
    private long downMs = NEVER;
    private boolean toldOfLocation;

    /** Where the manifest last had news, on its timeline. */
    private long newsMs = Mpd.UNKNOWN;

    public LiveDash(LiveTitle title, Watched file) {
        this.title = title;
        this.file = file;
        this.links = new MpdLinks(title.source, file.file().path(), title.notices);
        this.indexed = new IndexedFiles(title);
        this.players = new PlayersMpd(title, file.file().path());
        this.timeline = new LiveTimeline(players, title.calendar, title.needsRoom ? Joint.ROOM_MS : 0);
        this.lanes = new LiveLanes(title, file.file().path());
        this.intake = new LiveIntake(title, timeline, players, lanes);
        this.past = new MissedPast(title, timeline, players);
        this.clock = new SourceClock(title);
        this.openedMs = title.calendar.millis();
    }

    @Override
    public boolean refresh(boolean takes, long nowMs) {
        boolean wasEnded = isEnded();
        players.onRefresh(intake::isComing, nowMs);
        boolean relisted = Boolean.TRUE.equals(file.poll(nowMs, content -> onManifest(content, nowMs)));
        Mpd mpd = source;
        if (mpd == null) {
            return false;
        }
        if (indexed.cut(mpd, nowMs)) {
            timeline.onListed(mpd, nowMs);
            intake.onListed(mpd, nowMs);
        }
        if (timeline.edge().isClocked() && clock.read(mpd, segmentMs(), nowMs)) {
            timeline.setClock(clock.aheadMs());
        }
        isEnded = hasEnded(mpd, nowMs);
        if (isEnded && !wasEnded) {
            intake.onListed(mpd, nowMs);
        }
        long listedMs = timeline.edge().listedMs(nowMs);
        sightedMs = edgeMs != NEVER && edgeMs != listedMs ? nowMs : sightedMs;
        edgeMs = listedMs;
        if (file.isFetched() && file.askedMs() == nowMs) {
            pace(nowMs);
        }
        // An encoder that has removed its MPD is restarting, and the clock would list the next run's files for this
        // one.
        boolean isWithdrawn = timeline.edge().isClocked() && !file.isFetched() && file.problem() != null;
        boolean hasTaken = takes && !isWithdrawn && intake.take(mpd, nowMs);
        sightedMs = hasTaken && intake.clockedUntilMs() > openedMs ? nowMs : sightedMs;
        hasTaken |= takes && past.take(mpd, isEnded, nowMs);
        if (takes && intake.isDenied()) {
            file.onDenied();
        }
        // Tokens change the text of a manifest that says nothing new.
        return hasTaken || (relisted && !(file.isFetched() && wasEnded && isEnded()));
    }

    @Override
    public boolean listsSegments() {
        return source != null;
    }

    @Override
    public boolean hasUntaken() {
        return intake.hasUntaken() || players.due() != null;
    }

    @Override
    public long sightedMs() {
        return sightedMs;
    }

    @Override
    public boolean isClocked() {
        return timeline.edge().isClocked();
    }

    /** Where only the clock lists segments, those up to the players' last are passed over whoever made them. */
    @Override
    public boolean continuesAdopted() {
        return timeline.continuesAdopted()
                || (source != null && !isEnded && timeline.edge().isClocked());
    }

    @Override
    public boolean wroteAdopted() {
        return timeline.wroteAdopted();
    }

    @Override
    public Set<String> reloaded() {
        return Set.of(file.file().path());
    }

    @Override
    public boolean isReady(boolean partly) {
        return source != null && players.isReady();
    }

    @Override
    public @Nullable RuntimeException problem() {
        return Stream.concat(Stream.ofNullable(file.problem()), intake.problems().stream())
                .findFirst()
                .orElse(null);
    }

    @Override
    public boolean isEnded() {
        return isEnded;
    }

    @Override
    public int segmentMs() {
        return players.segmentMs();
    }

    @Override
    public Stream<Reference> files() {
        Mpd mpd = source;
        return mpd == null || players.periods().isEmpty()
                ? Stream.empty()
                : past.filesUpTo(players.endMs() + segmentMs(), mpd);
    }

    @Override
    public List<LiveTrack> tracks() {
        return players.periods().isEmpty()
                ? List.of()
                : players.periods().getLast().series.values().stream()
                        .map(one -> one.lane.track)
                        .toList();
    }

    @Override
    public Map<String, String> render(boolean ended, int listedTracks) {
        past.onRender(ended);
        return Map.of(
                file.file().path(),
                players.render(Objects.requireNonNull(source), timeline.run(), ended, listedTracks));
    }

    @Override
    public void adopt(Adoption from) {
        String text = from.index().playlists().get(file.file().path());
        if (text != null) {
            players.adopt(text, from.index().notes(), lanes);
            if (from.leap() != null) {
                timeline.leap(from.leap());
            }
        }
    }

    /** A source that is down when its stated end comes is waited for, while it may have the last segments or a later end. */
    private boolean hasEnded(Mpd mpd, long nowMs) {
        LiveEdge edge = timeline.edge();
        boolean isDown = file.problem() instanceof UncheckedIOException;
        downMs = isDown ? nowMs : downMs;
        boolean isAwaited = mpd.isDynamic()
                && (intake.hasUntaken() ? downMs > nowMs - CATCH_UP_MS : isDown && !isEnded)
                && edge.presentMs(nowMs) - edge.endMs() < timeline.depthMs(mpd);
        return edge.isOver(mpd, nowMs) && !isAwaited;
    }

    /** False for a cache's old copy. Those that go on being written, with no newer one between them, come from a slower clock. */
    private boolean onManifest(Content content, long nowMs) {
        Mpd mpd = new Mpd(file.file().path(), content.bytes(), title.source.locator(file.file(), content), links);
        long writtenMs = mpd.instantMs("publishTime");
        mpd.placeLists(source);
        indexed.retain(mpd);
        indexed.cut(mpd, nowMs);
        if (mpd.timed().isEmpty()) {
            throw PackageFiles.bad("", mpd.path() + " lists no segments", null);
        }
        if (source != null
                && content.url() != null
                && writtenMs != Mpd.UNKNOWN
                && writtenMs < source.instantMs("publishTime")) {
            OldCopy first = Objects.requireNonNullElse(oldCopy, new OldCopy(writtenMs, nowMs));
            oldCopy = first;
            if (writtenMs <= first.writtenMs || nowMs - first.readMs < (long) PlayersMpd.DELAY_SEGMENTS * segmentMs()) {
                return false;
            }
        }
        if (content.url() != null && timeline.isBehind(mpd)) {
            return false;
        }
        oldCopy = null;
        List.of("suggestedPresentationDelay", "timeShiftBufferDepth").forEach(name -> mpd.millis(mpd.root(), name, 0));
        notePace(mpd);
        if (source == null) {
            mpd.notice().ifPresent(title.notices);
            timeline.start(mpd, content.url() == null ? content.stat().modifiedMs() : 0, nowMs);
        } else if (!timeline.carryOn(mpd, nowMs)) {
            title.notices.accept(mpd.path() + " started over; players will see a new period");
        }
        if (!mpd.isDynamic() && source != null && source.root().hasAttribute("timeShiftBufferDepth")) {
            mpd.root().setAttribute("timeShiftBufferDepth", source.root().getAttribute("timeShiftBufferDepth"));
        }
        source = mpd;
        intake.onListed(mpd, nowMs);
        follow(mpd.location());
        return true;
    }

    /** Until a segment has been taken, the first that are listed say how long they last. */
    private void notePace(Mpd mpd) {
        for (Representation one : players.periods().isEmpty() ? mpd.timed() : List.<Representation>of()) {
            one.liveSlots(one.isOpenEnded() ? 0 : Long.MIN_VALUE, one.isOpenEnded() ? 1 : 0).stream()
                    .limit(1)
                    .forEach(slot -> players.noteDuration(one, slot));
        }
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
    private void pace(long nowMs) {
        if (file.problem() != null || segmentMs() == 0) {
            return;
        }
        long untilMs = timeline.edge().listedForAllMs(segmentMs(), nowMs);
        if (untilMs == Mpd.UNKNOWN) {
            file.rest(segmentMs());
        } else if (untilMs != newsMs) {
            newsMs = untilMs;
            file.onNews(segmentMs());
        }
    }
}
