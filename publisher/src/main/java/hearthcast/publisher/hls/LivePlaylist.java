package hearthcast.publisher.hls;

import static java.nio.charset.StandardCharsets.UTF_8;

import hearthcast.BadInput;
import hearthcast.client.index.PlaylistLine;
import hearthcast.client.index.TitleIndex;
import hearthcast.origin.source.HttpSource.Stat;
import hearthcast.publisher.live.Adoption;
import hearthcast.publisher.live.Joint;
import hearthcast.publisher.live.Leap;
import hearthcast.publisher.live.LiveBacklog;
import hearthcast.publisher.live.LiveFiles.Placed;
import hearthcast.publisher.live.LiveManifest;
import hearthcast.publisher.live.LiveSeams;
import hearthcast.publisher.live.LiveTitle;
import hearthcast.publisher.live.LiveTrack;
import hearthcast.publisher.live.LiveTrack.Ready;
import hearthcast.publisher.live.LiveTrack.Taken;
import hearthcast.publisher.live.Watched;
import hearthcast.publisher.parts.HlsParts;
import hearthcast.publisher.read.HlsPackage;
import hearthcast.publisher.read.PackageFiles.Content;
import hearthcast.publisher.read.Playlist;
import hearthcast.publisher.read.PlaylistReader;
import hearthcast.publisher.read.Reference;
import hearthcast.publisher.read.Reference.Kind;
import hearthcast.publisher.read.Rendition.Segment;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Follows one live media playlist, and decides which of its segments are new and whether its encoder has restarted. One
 * thread at a time refreshes it, and may wait long for its source. The other methods do not wait for that.
 */
final class LivePlaylist {
    /** How the encoder's playlist stands to what has been taken from it. */
    private enum Course {
        CONTINUES,
        /** It is half written, or a cache's old copy, or the encoder has restarted on files that it did not rewrite. */
        BEHIND,
        /** It ends on a segment of an earlier run or publisher. Only if that lasts has the encoder begun the same again. */
        OLD,
        RESTARTED
    }

    /**
     * How it stood after its last refresh.
     *
     * @param isRunning whether it has had a segment; until any is to be taken, a listed one counts
     * @param isWell otherwise the top playlist may have a better URL for it
     * @param mayBeLeftOver whether it has ended, and does not say that it never changes
     * @param continuesAdopted whether this encoder wrote the last segment that players got from another publisher
     */
    record Standing(
            boolean isRead,
            boolean isRunning,
            boolean isWell,
            boolean isEnded,
            boolean mayBeLeftOver,
            boolean isDated,
            boolean hasUntaken,
            boolean continuesAdopted,
            int segmentMs,
            long newest,
            long sightedMs,
            @Nullable RuntimeException problem) {}

    /**
     * The encoder's numbers of what may have been on air between the last known index and the edge.
     *
     * @param listedAs the players' number for the first
     */
    private record Hole(long from, long until, long listedAs) {}

    /** What an abridged listing was made of, and how many segments it lacks. */
    private record Unabridged(Content content, Map<String, String> imports, int skipped) {}

    /** For so many segments, a fetched playlist that has gone back over the same bytes is taken for a mirror that lags. */
    private static final int MOST_LAG = 4;

    /** Of so many looks in a segment's time, one is nearly sure to meet a mirror that lists it. */
    private static final int MIRROR_LOOKS = 10;

    private static final long SEEK_EVERY_MS = 100;

    /** Where no mirror has been seen to lag. So many looks miss the other of two once in 16, and delay a restart that little. */
    private static final long FIRST_SEEK_MS = 5 * SEEK_EVERY_MS;
    /** Within the time for which a gateway holds a request. */
    private static final long SHOW_PAST_MS = 4000;

    /** A duration of more than so many usual ones comes from a jump of the encoder's clock, or is a slate. */
    private static final int LONGEST_FACTOR = 4;

    /** A new session lists the last segment that was taken among so many of its newest, if at all. */
    private static final int NEAR_EDGE = 4;

    /** Before a playlist's path, the note of how many restarts it has counted. */
    private static final String RESTARTS_NOTE = "restarts ";

    private final LiveTitle title;
    private final Watched file;
    private final LiveTrack track;
    private final LiveWindow window;
    private final LiveHistory history;
    private final LivePast past;
    private final EncoderTime time;
    private final HlsParts parts;
    private final LiveTitle.Trouble trouble;
    private final LiveNumbers numbers = new LiveNumbers();
    private final Abridger abridger = new Abridger();

    private volatile Reference entrance;
    private volatile boolean isHurried;
    private volatile boolean listsPlaylists;
    private volatile Standing standing;

    /** It changes with the window, under that one's lock. */
    private @Nullable String edgeNote;

    /** Whether the window's last segment was first listed together with an end. Under the same lock. */
    private boolean cameWithEnd;

    private volatile @Nullable Playlist latest;
    /** Null unless that is abridged. */
    private volatile @Nullable Unabridged unabridged;

    private List<Segment> listed = List.of();
    private long first;
    private long unabridgedFirst;
    private int segmentMs;
    private boolean ended;
    private boolean isDated;
    private long listedMs;
    private Course course = Course.CONTINUES;
    private long behindSinceMs = Long.MAX_VALUE;
    /** When a listing first showed a run that has yet to be taken. */
    private long restartSeenMs = Long.MAX_VALUE;

    /** The encoder's number of the segment to take next, or -1 for the first that it lists. */
    private long next = -1;

    private boolean adopted;
    /** Until it has taken a segment after it. */
    private @Nullable Leap leap;

    private boolean continuesAdopted;
    private boolean isTaking;
    private boolean shown;
    private long shownMs;
    private long takenMs;
    private boolean toldOfLinks;

    /** The highest number that has been listed in this run. */
    private long edge = -1;

    /** The last number that was listed, and when that was seen to change. */
    private long newestListed = -1;

    private long newestListedMs;
    private boolean hasRestarted;
    private long sightedMs = LiveManifest.NEVER;

    /** Whether it has stood still since the last segment was taken, as it does while an encoder restarts. */
    private boolean paused;

    /** Whether it comes from another session than the last segment did. */
    private boolean moved;

    /** Where a new session with numbers of its own carries on, or -1. */
    private long resumeAt = -1;

    LivePlaylist(LiveTitle title, Watched file, IntPredicate isBeside) {
        this.title = title;
        this.file = file;
        this.track = new LiveTrack(title, file.file().path(), isBeside);
        this.window = new LiveWindow(title, file.file().path());
        this.history = new LiveHistory(title, track, window);
        this.past = new LivePast(track::tryRead);
        this.time = new EncoderTime(title.calendar);
        this.parts = new HlsParts(title.source, this::hurry);
        this.trouble = title.new Trouble();
        this.entrance = file.file();
        this.standing = standing(0);
    }

    String path() {
        return entrance.path();
    }

    boolean isFetched() {
        return entrance.url() != null;
    }

    LiveTrack track() {
        return track;
    }

    void moveTo(Reference reference) {
        entrance = reference;
    }

    /** The next refresh asks its source. */
    void hurry() {
        isHurried = true;
    }

    Standing standing() {
        return standing;
    }

    /** Whether it was last read as a top playlist. */
    boolean listsPlaylists() {
        return listsPlaylists && standing.problem() != null;
    }

    /** All that the encoder last listed. */
    Stream<Reference> files() {
        Unabridged all = unabridged;
        Playlist source = latest;
        try {
            source = all == null
                    ? source
                    : withoutLinks(PlaylistReader.readRunning(title.source, file.file(), all.content, all.imports));
        } catch (BadInput _) {
            // Its newest are all that can be had.
        }
        return source == null ? Stream.empty() : source.references();
    }

    boolean hasSegments() {
        return window.newest() != null;
    }

    String render(boolean over, int paceMs) {
        int restarts = title.seams.restarts(path());
        title.notes.compute(RESTARTS_NOTE + path(), (_, _) -> restarts == 0 ? null : Integer.toString(restarts));
        synchronized (window) {
            if (edgeNote != null) {
                title.notes.put(Joint.EDGE_NOTE + path(), edgeNote);
            }
            title.notes.compute(TitleIndex.ENDING_NOTE + path(), (_, _) -> cameWithEnd && !over ? "" : null);
            title.notes.compute(
                    TitleIndex.PROMISE_NOTE + path(), (_, _) -> !over && window.showsPromises() ? "" : null);
            return window.render(over, paceMs);
        }
    }

    /** Starts from the text that another publisher gave players. */
    void adopt(String published, Adoption from) {
        window.adopt(published, from).forEach(past::add);
        int restarts = Integer.parseInt(from.index().notes().getOrDefault(RESTARTS_NOTE + path(), "0"));
        title.seams.adopt(path(), restarts, window.discontinuities());
        leap = past.next() < 0 ? null : from.leap();
        time.adopt(from.missedMs(), from.atMs());
        Placed newest = window.newest();
        edgeNote = from.index().notes().get(Joint.EDGE_NOTE + path());
        if (edgeNote != null) {
            long[] fields = Arrays.stream(edgeNote.split(" "))
                    .mapToLong(Long::parseLong)
                    .toArray();
            track.adopt((int) fields[0], (int) fields[1]);
            past.renumber(fields[2]);
        } else if (newest != null) {
            track.adopt(newest);
        }
        adopted = edgeNote != null || newest != null;
        standing = standing(0);
    }

    /** Tells whether the encoder has written anything. */
    boolean refresh(Map<String, String> imports, boolean takes, long nowMs) {
        isTaking |= takes;
        file.moveTo(entrance);
        long mirrorsEveryMs = Math.max(SEEK_EVERY_MS, seeksOldRun(nowMs) ? 0 : segmentMs / MIRROR_LOOKS);
        boolean looksOften = seeksOldRun(nowMs) || (title.hasMirrors && !ended && file.problem() == null);
        if (isHurried || (looksOften && nowMs - file.askedMs() >= mirrorsEveryMs)) {
            isHurried = false;
            file.hurry();
        }
        if (track.isDenied()) {
            file.onDenied();
        }
        Playlist read = file.poll(nowMs, content -> read(content, imports, mayAbridge()));
        // Tokens change the text of a playlist that says nothing new.
        boolean changed = read != null && (!file.isFetched() || !outline(read).equals(outline(latest)));
        changed |= track.mendGrown(read != null && (read.isEnded() || until(read) > next));
        if (read != null) {
            onListing(withoutLinks(read), nowMs);
            Unabridged all = unabridged;
            Playlist whole = all != null && course == Course.RESTARTED
                    ? trouble.attempt(() -> read(all.content, imports, false))
                    : null;
            if (whole != null) {
                onListing(withoutLinks(whole), nowMs);
            }
        }
        if (file.problem() == null) {
            time.onLooked();
        }
        if (course == Course.BEHIND
                && file.problem() == null
                && file.file().url() == null
                && !listed.isEmpty()
                && nowMs - listedMs > segmentMs / 2) {
            course = Course.RESTARTED;
        }
        Playlist source = latest;
        if (takes && source != null && !isBehind() && !(course == Course.RESTARTED && seeksOldRun(nowMs))) {
            changed |= Boolean.TRUE.equals(trouble.attempt(() -> take(source, nowMs)));
        }
        standing = standing(nowMs);
        return changed;
    }

    private boolean mayAbridge() {
        return numbers.isAsStated() && (title.isLookout || (!adopted && !history.owes() && window.maySeal()));
    }

    private Playlist read(Content content, Map<String, String> imports, boolean mayAbridge) {
        Abridger.Abridged rest =
                abridger.abridge(content.bytes(), !mayAbridge ? -1 : title.isLookout ? newestListed : next);
        if (rest == null) {
            Playlist whole = numbers.checked(HlsPackage.asMedia(file.file(), parse(content, imports)));
            unabridged = null;
            return whole;
        }
        Playlist recent = HlsPackage.asMedia(
                file.file(), parse(new Content(rest.text().getBytes(UTF_8), content.stat(), content.url()), imports));
        numbers.onAbridged();
        unabridged = new Unabridged(content, imports, rest.skipped());
        return recent;
    }

    private int abridged() {
        Unabridged all = unabridged;
        return all == null ? 0 : all.skipped;
    }

    private Playlist parse(Content content, Map<String, String> imports) {
        Playlist read = hasSegments()
                ? PlaylistReader.readRunning(title.source, file.file(), content, imports)
                : PlaylistReader.read(title.source, file.file(), content, imports);
        listsPlaylists = read.isMultivariant();
        parts.onRead(file.file(), content, read.variables());
        return read;
    }

    private Standing standing(long nowMs) {
        boolean isRunning = hasSegments() || (!isTaking && !listed.isEmpty());
        return new Standing(
                latest != null,
                isRunning,
                isRunning && file.problem() == null && !track.isDenied() && !file.isStalled(nowMs),
                ended,
                ended && !isOfType("VOD"),
                isDated,
                !listed.isEmpty()
                        && (course == Course.RESTARTED || next < first + listed.size() || window.showsPromises()),
                continuesAdopted,
                segmentMs,
                newestListed,
                sightedMs,
                file.problem());
    }

    private void onListing(Playlist read, long nowMs) {
        long firstBefore = unabridgedFirst;
        long edgeBefore = edge;
        latest = read;
        listed = read.segments();
        listedMs = nowMs;
        shown = false;
        first = read.number("EXT-X-MEDIA-SEQUENCE");
        unabridgedFirst = first - abridged();
        segmentMs = (int) Math.min(
                listed.stream().mapToInt(Segment::durationMs).max().orElse(0), (long) LONGEST_FACTOR * usualMs(listed));
        ended = read.isEnded();
        isDated = read.has("EXT-X-PROGRAM-DATE-TIME");
        moved |= file.hasMoved();
        paused |= file.isStalled(nowMs);
        course = judge(file.isFetched() && course == Course.CONTINUES && unabridgedFirst >= firstBefore, nowMs);
        if ((course == Course.RESTARTED || first == next) && isOldCopy(nowMs)) {
            course = Course.OLD;
        }
        continuesAdopted = adopted && !listed.isEmpty() ? course != Course.RESTARTED : continuesAdopted;
        if (course == Course.CONTINUES && behindSinceMs <= nowMs && file.isFetched()) {
            title.hasMirrors = true;
        }
        behindSinceMs = course == Course.CONTINUES
                ? Long.MAX_VALUE
                : isBehind() ? Math.min(behindSinceMs, nowMs) : behindSinceMs;
        hasRestarted |= course == Course.RESTARTED;
        restartSeenMs = course == Course.RESTARTED ? Math.min(restartSeenMs, nowMs) : restartSeenMs;
        resumeAt = course == Course.RESTARTED && moved && !adopted ? past.findNext(first, listed, NEAR_EDGE) : -1;
        long last = first + listed.size() - 1;
        if (!listed.isEmpty()
                && course != Course.OLD
                && (last > edge || ((course == Course.RESTARTED || next < 0) && last != edge))) {
            edge = last;
            file.onNews(usualMs(listed.subList(Math.max(0, listed.size() - NEAR_EDGE), listed.size())));
        }
        if (!listed.isEmpty() && !isBehind()) {
            long known = newestListed >= 0 ? edgeBefore + 1 : next;
            time.onListed(listedFrom(known), course == Course.CONTINUES && known >= first);
        }
        if (!listed.isEmpty()) {
            sightedMs = newestListed >= 0 && last != newestListed ? nowMs : sightedMs;
            newestListedMs = last == newestListed ? newestListedMs : nowMs;
            newestListed = last;
        }
    }

    /** For a while after a restart, another mirror may list last segments of the run before that this one never did. */
    private boolean seeksOldRun(long nowMs) {
        long forMs =
                title.hasMirrors ? segmentMs : file.isFetched() && !adopted ? Math.min(segmentMs, FIRST_SEEK_MS) : 0;
        return isTaking && restartSeenMs <= nowMs && nowMs - restartSeenMs < forMs;
    }

    private boolean isOfType(String type) {
        PlaylistLine stated = latest == null ? null : latest.find("EXT-X-PLAYLIST-TYPE");
        return stated != null && stated.value().equals(type);
    }

    private boolean isBehind() {
        return course == Course.BEHIND || course == Course.OLD;
    }

    /** The median duration. */
    private static int usualMs(List<Segment> segments) {
        return segments.stream()
                .mapToInt(Segment::durationMs)
                .sorted()
                .skip(segments.size() / 2)
                .findFirst()
                .orElse(0);
    }

    /** The number after that of its last segment. */
    private static long until(Playlist playlist) {
        return playlist.number("EXT-X-MEDIA-SEQUENCE") + playlist.segments().size();
    }

    private static List<Object> outline(@Nullable Playlist playlist) {
        return playlist == null
                ? List.of()
                : List.of(
                        playlist.number("EXT-X-MEDIA-SEQUENCE"),
                        playlist.items().size(),
                        playlist.isEnded());
    }

    private Playlist withoutLinks(Playlist read) {
        Playlist kept = read.without(
                item -> item.reference() != null && item.reference().kind() == Kind.LINK);
        if (!toldOfLinks && kept.items().size() < read.items().size()) {
            toldOfLinks = true;
            title.notices.accept(path() + " links to local ads, which are left out; give their whole URLs");
        }
        return kept;
    }

    private boolean take(Playlist source, long nowMs) {
        boolean restarted = course == Course.RESTARTED;
        long from = restarted && adopted ? firstMissed(missedMs()) : restarted ? first : Math.max(first, next);
        from = restarted ? Math.clamp(resumeAt, from, first + listed.size()) : from;
        Hole hole = leap == null || listed.isEmpty() ? null : hole(leap, source, restarted);
        from = hole == null ? from : hole.until;
        int stale = ended
                ? 0
                : LiveBacklog.stale(
                        listed.subList((int) (from - first), listed.size()), mostBacklogMs(restarted, nowMs));
        from += stale;
        restarted |= stale > 0 && next >= 0;
        List<Ready> ready = track.look(
                from,
                listed.subList((int) (from - first), listed.size()),
                false,
                (segment, stat) -> mayBeLeftOver(segment, stat, nowMs),
                nowMs);
        boolean hasContent = ready.stream().anyMatch(one -> one.content() != null);
        if (restarted) {
            history.giveUp();
        } else if (ready.isEmpty()) {
            history.fill(first, listed, nowMs);
            // An index is dear, so what is filled in usually waits for the one that the next segment brings.
            shown &= !window.hasUnshown() || (history.owes() && nowMs - shownMs < SHOW_PAST_MS);
        }
        if ((restarted || (next < 0 && !listed.isEmpty())) ? !hasContent : shown && ready.isEmpty()) {
            return false;
        }
        long oldest = stale > 0 && !restarted && !adopted
                ? history.reach(source, from)
                : hole != null && stale == 0 ? hole.from : from;
        LiveTags.Placing tags = window.placeTags(source, restarted, paused, oldest, from + ready.size(), nowMs);
        ready = ready.stream()
                .map(one -> tags.isLost(one.number()) ? new Ready(one.number(), one.segment(), null) : one)
                .toList();
        if (hole != null && !ready.isEmpty()) {
            window.landAt(hole.listedAs);
            track.leaveRoom((int) (from - oldest));
        }
        if (restarted && leap == null) {
            window.closeRun(title.parts.remnant(track.track(), adopted));
        }
        List<Taken> taken = track.take(ready, restarted, null);
        if (adopted && !restarted && !history.owes()) {
            history.inherit(next, taken);
        }
        if (!taken.isEmpty() && oldest < taken.getFirst().number && (hole != null || (next < 0 && !restarted))) {
            taken = history.begin(source, oldest, taken, hole == null ? null : hole.listedAs - oldest);
        }
        boolean hasNews = !ready.isEmpty() || window.hasUnshown();
        next = ready.isEmpty() ? next : ready.getLast().number() + 1;
        long last = first + listed.size() - 1;
        // Fetched playlists are taken side by side, and each has to see what the one before it has counted.
        synchronized (title.seams) {
            Long added = adopted ? null : title.seams.addedFor(path(), from, last, segmentMs);
            LiveSeams.Seam seam;
            synchronized (window) {
                seam = window.update(
                        source,
                        abridged(),
                        tags,
                        taken,
                        restarted,
                        next,
                        added,
                        title.seams.owedBy(path(), from, last, sightedMs));
                window.onTaken(from);
                cameWithEnd = ended && next > last && (cameWithEnd || !taken.isEmpty());
                edgeNote = taken.isEmpty()
                        ? edgeNote
                        : track.track() + " " + taken.getLast().sequence + " " + taken.getLast().number;
            }
            title.seams.onSeam(path(), seam, new LiveSeams.Skip(past.next(), from), window.discontinuities(), nowMs);
            if (!taken.isEmpty()) {
                taken.getLast().date = isDated ? window.newestDate() : null;
                title.seams.onTaken(path(), new LiveSeams.Edge(next - 1, window.addedDiscontinuities(), nowMs));
            }
        }
        if (!taken.isEmpty()) {
            track.expectParts(ended ? null : parts.segment(next));
            title.madeMs.accumulateAndGet(time.madeMs(listedFrom(next)), Math::max);
        }
        taken.forEach(one -> past.add(new LivePast.Had(one.number, one.segment.reference(), one.placed, false)));
        if (restarted) {
            title.notices.accept(
                    entrance.shown() + " started over or skipped ahead; players will see a discontinuity or a jump");
        }
        course = Course.CONTINUES;
        behindSinceMs = Long.MAX_VALUE;
        restartSeenMs = restarted || (!ready.isEmpty() && !seeksOldRun(nowMs)) ? Long.MAX_VALUE : restartSeenMs;
        adopted &= ready.isEmpty();
        leap = ready.isEmpty() ? leap : null;
        moved &= ready.isEmpty();
        paused &= ready.isEmpty();
        shown = true;
        shownMs = nowMs;
        takenMs = ready.isEmpty() ? takenMs : nowMs;
        return hasNews;
    }

    /**
     * GStreamer lists a name a moment before its new file replaces an earlier run's. So a file that is older than the one before it gets
     * a short while, after which it is taken for a slate or an ad. Fetched ads are many, so there it takes a restart to doubt one.
     */
    private boolean mayBeLeftOver(Segment segment, Stat stat, long nowMs) {
        if (!segment.equals(listed.getLast())
                || nowMs - newestListedMs >= segment.durationMs() / 4
                || (file.isFetched() && !hasRestarted)
                || stat.modifiedMs() >= file.modifiedMs() - segment.durationMs()) {
            return false;
        }
        Reference before =
                listed.size() < 2 ? null : listed.get(listed.size() - 2).reference();
        Stat itsStat = before == null ? null : track.tryStat(before);
        return itsStat == null ? hasRestarted : stat.modifiedMs() < itsStat.modifiedMs();
    }

    private long mostBacklogMs(boolean restarted, long nowMs) {
        long mostMs = isOfType("EVENT") ? Long.MAX_VALUE : LiveBacklog.MOST_MS;
        if (restarted && !adopted) {
            // A new run or session may list pictures again that players have had.
            return Math.min(mostMs, LiveBacklog.MOST_AT_START_MS + nowMs - takenMs);
        }
        return restarted || next >= 0 ? mostMs : LiveBacklog.MOST_AT_START_MS;
    }

    /** Players that are watching go on at the newest segment, unless there will be no more. What they pass over is read later. */
    private Hole hole(Leap after, Playlist source, boolean restarted) {
        long from = !restarted
                ? Math.max(first, next)
                : after.isWindowLost() ? first : firstMissed(after.hiddenMs() + segmentMs - 1);
        long until = ended ? from : Math.max(from, first + listed.size() - 1);
        long reach = until > from ? Math.max(from, history.reach(source, until)) : from;
        if (!restarted) {
            return new Hole(from, reach > from ? from : until, window.nextAdopted());
        }
        long alike = after.land(window.nextAdopted(), reach);
        from = Math.clamp(alike, reach > from ? reach : first, first + listed.size());
        return new Hole(from, ended ? from : Math.max(from, until), window.nextAdopted() + Math.max(0, from - alike));
    }

    private List<Segment> listedFrom(long number) {
        return listed.subList(Math.clamp(number - first, 0, listed.size()), listed.size());
    }

    /** Only an event's players sit out more than the longest backlog. */
    private long missedMs() {
        return isOfType("EVENT") ? time.missedMs() : Math.min(time.missedMs(), LiveBacklog.MOST_MS);
    }

    /** Another publisher's players have seen this encoder's older segments, as pictures of their own. */
    private long firstMissed(long missedMs) {
        int at = listed.size() - 1;
        for (long leftMs = missedMs - listed.get(at).durationMs();
                at > 0 && leftMs >= listed.get(at - 1).durationMs(); ) {
            leftMs -= listed.get(--at).durationMs();
        }
        return first + at;
    }

    /** @param steady whether its numbers may be believed without a request, since they have only gone forward */
    private Course judge(boolean steady, long nowMs) {
        long last = first + listed.size() - 1;
        if (listed.isEmpty()) {
            return hasSegments() || next >= 0 ? Course.BEHIND : Course.CONTINUES;
        }
        if (adopted) {
            return findAdopted(nowMs);
        }
        if (next < 0 || first == next) {
            return Course.CONTINUES;
        }
        long shared = Math.min(last, next - 1);
        if (shared < first || !track.run().containsKey(shared)) {
            return Course.RESTARTED;
        }
        if (shared == last && isCutShort(listed.getLast(), last)) {
            return Course.BEHIND;
        }
        if (last < next - 1) {
            // Mirrors give the same files their own dates.
            boolean mayLag = file.isFetched() && (nowMs - (long) MOST_LAG * segmentMs < behindSinceMs || isDatedAnew());
            return isSame(shared, !moved && !mayLag) ? Course.BEHIND : Course.RESTARTED;
        }
        // An encoder that restarts and reaches the same number has been silent for a while.
        if (steady && (last < next || (!file.isStalled(nowMs) && looksSame(shared)))) {
            return Course.CONTINUES;
        }
        // A packager may patch its newest file. An encoder that restarted has written the one before it again too.
        boolean same = isSame(shared, false) || (last >= next && shared > first && isSame(shared - 1, true));
        return same ? Course.CONTINUES : Course.RESTARTED;
    }

    /** Whether even the newest file has another date. An encoder that has gone back has yet to write that one again. */
    private boolean isDatedAnew() {
        Taken newest = track.newest();
        Reference newestFile = newest == null ? null : newest.segment.reference();
        Stat then = newest == null ? null : newest.stat;
        Stat now = newestFile == null || then == null ? null : track.tryStat(newestFile);
        return now != null && now.isRewriteOf(then);
    }

    /** Whether the playlist ends in the middle of this segment's name. */
    private boolean isCutShort(Segment segment, long number) {
        Reference now = segment.reference();
        Taken known = track.run().get(number);
        Reference then = known == null ? null : known.segment.reference();
        return now != null
                && then != null
                && !then.shown().equals(now.shown())
                && then.shown().startsWith(now.shown());
    }

    /** A token may be anywhere in a segment's URL, but a new session's segments have to be known by more than their numbers. */
    private boolean looksSame(long number) {
        Segment then = Objects.requireNonNull(track.run().get(number)).segment;
        Segment now = listed.get((int) (number - first));
        return now.durationMs() == then.durationMs() && (!moved || nameOf(now).equals(nameOf(then)));
    }

    private static String nameOf(Segment segment) {
        return segment.reference() == null ? "" : segment.reference().name();
    }

    /** @param untouched whether a file that was written again, with the same bytes, counts as another */
    private boolean isSame(long number, boolean untouched) {
        Taken known = track.run().get(number);
        Reference then = known == null ? null : known.segment.reference();
        Reference now = listed.get((int) (number - first)).reference();
        if (known == null || then == null || now == null) {
            return known != null;
        }
        if (now.url() != null && !now.path().equals(then.path())) {
            Content content = known.placed == null ? null : track.tryRead(now);
            return content == null || known.placed == null
                    ? now.name().equals(then.name())
                    : known.placed.begins(content.bytes());
        }
        if (!now.path().equals(then.path()) || now.offset() != then.offset()) {
            return false;
        }
        if (known.placed == null || (now.url() != null && !now.isWhole())) {
            return true;
        }
        Stat stat = track.tryStat(now);
        boolean touched = stat != null && now.isWhole() && stat.isRewriteOf(known.stat);
        if (stat == null || (now.url() != null && !touched && !stat.version().isEmpty())) {
            return true;
        }
        Content content = track.tryRead(now);
        return !(untouched && touched) && (content == null || known.placed.begins(content.bytes()));
    }

    /** If this encoder wrote the last segment that players got, they can carry on without noticing. */
    private Course findAdopted(long nowMs) {
        if (first + listed.size() < past.next() && isOldCopy(nowMs)) {
            return Course.OLD;
        }
        long after = past.findNext(first, listed, moved ? NEAR_EDGE : 0);
        if (replacesLostPast(after)) {
            return Course.RESTARTED;
        }
        if (after >= 0) {
            next = after;
            past.renumber(after - 1);
        }
        if (after > first + listed.size()) {
            return Course.OLD;
        }
        return after >= 0 || next == first ? Course.CONTINUES : Course.RESTARTED;
    }

    /**
     * Whether the origins have lost a past that began on another encoder, and this one has as long a past of its own. Mending
     * could send again only what has the same bytes.
     *
     * @param after its number for the segment after those that players have had, or -1
     */
    private boolean replacesLostPast(long after) {
        return leap != null
                && leap.isWindowLost()
                && after > first
                && after <= first + listed.size()
                && after - first >= window.adoptedMoments()
                && past.lacksOldest(listed);
    }

    /** A file on this machine goes back only if it was another publisher's source too, which was ahead. */
    private boolean isOldCopy(long nowMs) {
        if (listed.isEmpty() || nowMs - (long) MOST_LAG * segmentMs >= behindSinceMs) {
            return false;
        }
        LivePast.Had end = past.findEnd(first, listed, first == next);
        return end != null && (file.isFetched() || end.isAdopted());
    }
}
