package hearthcast.publisher.hls;

import static java.nio.charset.StandardCharsets.UTF_8;

import hearthcast.BadInput;
import hearthcast.client.index.PlaylistLine;
import hearthcast.client.index.TitleIndex;
import hearthcast.origin.source.HttpSource.Stat;
import hearthcast.publisher.hls.LiveSeams.Landing;
import hearthcast.publisher.hls.LiveSeams.Proof;
import hearthcast.publisher.hls.LiveWindow.Entry;
import hearthcast.publisher.live.Adoption;
import hearthcast.publisher.live.Joint;
import hearthcast.publisher.live.Leap;
import hearthcast.publisher.live.LiveBacklog;
import hearthcast.publisher.live.LiveFiles.Placed;
import hearthcast.publisher.live.LiveManifest;
import hearthcast.publisher.live.LiveTitle;
import hearthcast.publisher.live.LiveTrack;
import hearthcast.publisher.live.LiveTrack.Ready;
import hearthcast.publisher.live.LiveTrack.Taken;
import hearthcast.publisher.live.Watched;
import hearthcast.publisher.parts.HlsParts;
import hearthcast.publisher.parts.Remnant;
import hearthcast.publisher.read.HlsPackage;
import hearthcast.publisher.read.PackageFiles.Content;
import hearthcast.publisher.read.Playlist;
import hearthcast.publisher.read.PlaylistReader;
import hearthcast.publisher.read.Reference;
import hearthcast.publisher.read.Reference.Kind;
import hearthcast.publisher.read.Rendition.Segment;
import java.util.Arrays;
import java.util.BitSet;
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

    /** Before a playlist's path, the note of {@link LiveSeams.Lane#note}, and then the length of a window that slides. */
    private static final String RUN_NOTE = "run ";

    private final LiveTitle title;
    private final String path;
    private final Watched file;
    private final LiveTrack track;
    private final LiveWindow window;
    private final LiveSeams.Lane seams;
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

    private volatile boolean adopted;
    /** Until it has taken a segment after it. */
    private @Nullable Leap leap;

    /** Whether players have had all the moments that a new run lists. */
    private boolean hasHadAll;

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

    /** The last number that the {@link #time} has heard of. */
    private long timed = -1;

    private boolean hasRestarted;
    private long sightedMs = LiveManifest.NEVER;

    /** Whether it has stood still since the last segment was taken, as it does while an encoder restarts. */
    private boolean paused;

    /** Whether it comes from another session than the last segment did. */
    private boolean moved;

    /** Where a new session or run with numbers of its own carries on, or -1. */
    private long resumeAt = -1;

    /** The first number that was listed when a segment was last taken. */
    private long runListedFrom;

    LivePlaylist(LiveTitle title, Watched file, LiveSeams ladder, IntPredicate isBeside) {
        this.title = title;
        this.path = file.file().path();
        this.file = file;
        this.track = new LiveTrack(title, file.file().path(), isBeside);
        this.window = new LiveWindow(title, file.file().path());
        this.seams = ladder.add(window);
        this.history = new LiveHistory(title, track, window);
        this.past = new LivePast(track::tryRead);
        this.time = new EncoderTime(title.calendar);
        this.parts = new HlsParts(title.source, this::hurry);
        this.trouble = title.new Trouble();
        this.entrance = file.file();
        this.standing = standing(0);
    }

    /** As players have it. */
    String path() {
        return path;
    }

    boolean isFetched() {
        return entrance.url() != null;
    }

    LiveTrack track() {
        return track;
    }

    LiveSeams.Lane seams() {
        return seams;
    }

    /** Whether it is an event's, whose past only grows. */
    boolean keepsAll() {
        return window.keepsAll();
    }

    boolean saysEvent() {
        return window.saysEvent();
    }

    /** Whether all that it has came from another publisher. */
    boolean isAdopted() {
        return adopted;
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
        return window.hasContent();
    }

    /** Whether it has ever had a segment. Its window may since have filled with gaps. */
    boolean hasBegun() {
        return window.last() != null;
    }

    String render(boolean over, int paceMs) {
        title.notes.put(RUN_NOTE + path(), seams.note() + " " + window.slidLength());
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
        // Without a note, the sound's lead in numbers is no proof of missed time.
        long[] run = fields(from.index().notes().getOrDefault(RUN_NOTE + path(), "-1 0 1 0"));
        List<Entry> entries = window.adopt(published, run[3], from);
        entries.forEach(one -> past.add(new LivePast.Had(
                one.sourceSequence(), one.segment().reference(), one.uri().placed(), one.discontinuous(), true)));
        leap = past.next() < 0 ? null : from.leap();
        time.adopt(from);
        Placed newest = window.newest();
        edgeNote = from.index().notes().get(Joint.EDGE_NOTE + path());
        if (edgeNote != null) {
            long[] fields = fields(edgeNote);
            track.adopt((int) fields[0], (int) fields[1]);
            past.renumber(fields[2]);
        } else if (newest != null) {
            track.adopt(newest);
        }
        if (!entries.isEmpty()) {
            Entry last = entries.getLast();
            // Up to 0.7.0 no note says which discontinuity began the run.
            long unbroken = entries.reversed().stream()
                    .takeWhile(one -> !one.discontinuous())
                    .count();
            past.onRun(run[0] < 0 ? unbroken + 1 : Math.max(1, past.next() - run[0]));
            int usualMs = usualMs(entries.reversed().stream()
                    .map(Entry::segment)
                    .filter(one -> one.durationMs() > 1)
                    .limit(NEAR_EDGE)
                    .toList());
            seams.adopt(
                    new LiveSeams.Edge(past.next() - 1, last.sequence(), last.discontinuities(), 0, -1, usualMs, 0),
                    run[0],
                    run[1] == 0 || leap == null ? run[1] : run[1] + leap.breaks(),
                    run[2] != 0);
        }
        adopted = edgeNote != null || newest != null;
        standing = standing(0);
    }

    private static long[] fields(String note) {
        return Arrays.stream(note.split(" ")).mapToLong(Long::parseLong).toArray();
    }

    /** Reads the playlist, and tells whether the encoder has written anything. {@link #settle} comes next. */
    boolean look(Map<String, String> imports, boolean takes, long nowMs) {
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
        return changed;
    }

    /** How many segments the last {@link #look} found, if those are of a new run. Otherwise 0. */
    int newRunLength() {
        return course == Course.RESTARTED ? listed.size() : 0;
    }

    /** Takes what is new, if it is to, and tells whether players have more. */
    boolean settle(boolean takes, long nowMs) {
        boolean changed = false;
        if (adopted
                && track.isSubtitles()
                && !listed.isEmpty()
                && seams.lacksSeam()
                && (course == Course.OLD || first + listed.size() == next)
                && time.isAfterAdopted(writtenMs())) {
            course = Course.RESTARTED; // Empty ones look like any that players have had.
        }
        Playlist source = latest;
        if (takes && source != null && !isBehind() && !(course == Course.RESTARTED && seeksOldRun(nowMs))) {
            changed = Boolean.TRUE.equals(trouble.attempt(() -> take(source, nowMs)));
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
        boolean isRunning = hasBegun() || (!isTaking && !listed.isEmpty());
        return new Standing(
                latest != null,
                isRunning,
                isRunning && file.problem() == null && !track.isDenied() && !file.isStalled(nowMs),
                ended,
                ended && !isOfType("VOD"),
                isDated,
                !listed.isEmpty()
                        && ((course == Course.RESTARTED ? !hasHadAll : next < first + listed.size())
                                || window.showsPromises()),
                continuesAdopted,
                segmentMs,
                newestListed,
                sightedMs,
                file.problem());
    }

    private void onListing(Playlist read, long nowMs) {
        long firstBefore = unabridgedFirst;
        latest = read;
        listed = read.segments();
        listedMs = nowMs;
        shown = false;
        hasHadAll = false;
        first = read.number("EXT-X-MEDIA-SEQUENCE");
        unabridgedFirst = first - abridged();
        segmentMs = (int) Math.min(
                listed.stream().mapToInt(Segment::durationMs).max().orElse(0), (long) LONGEST_FACTOR * usualMs(listed));
        ended = read.isEnded();
        isDated = read.has("EXT-X-PROGRAM-DATE-TIME");
        moved |= file.hasMoved();
        paused |= file.isStalled(nowMs);
        course = judge(read, file.isFetched() && course == Course.CONTINUES && unabridgedFirst >= firstBefore, nowMs);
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
        resumeAt = course == Course.RESTARTED && !adopted && (moved || first > runListedFrom)
                ? past.findNext(read, moved ? NEAR_EDGE : 0)
                : -1;
        // ffmpeg lists its earlier run again under higher numbers, if it appends and numbers by the clock.
        resumeAt = moved || resumeAt > next ? resumeAt : -1;
        long last = first + listed.size() - 1;
        if (!listed.isEmpty()
                && course != Course.OLD
                && (last > edge || ((course == Course.RESTARTED || next < 0) && last != edge))) {
            edge = last;
            file.onNews(usualMs());
        }
        if (!listed.isEmpty() && !isBehind() && (last != timed || (course == Course.RESTARTED && !adopted))) {
            long known = timed >= 0 ? timed + 1 : next;
            timed = last;
            time.onNews(
                    course == Course.CONTINUES && known >= first ? listedFrom(known) : null,
                    listed.getLast().durationMs(),
                    writtenMs(),
                    ended);
        }
        if (!listed.isEmpty()) {
            sightedMs = newestListed >= 0 && last != newestListed ? nowMs : sightedMs;
            newestListedMs = last == newestListed ? newestListedMs : nowMs;
            newestListed = last;
        }
    }

    /** When its newest segment was written, if it is on this machine. The playlist may be written again, and an ad is stored. */
    private long writtenMs() {
        if (!file.isFetched() && !ended && parts.segment(0) != null) {
            return file.modifiedMs() - parts.growingMs();
        }
        Reference newest = listed.getLast().reference();
        Stat stat = file.isFetched() || newest == null || newest.url() != null ? null : track.tryStat(newest);
        long listedAtMs = file.isFetched() ? 0 : file.modifiedMs();
        return stat != null && listedAtMs - stat.modifiedMs() < listed.getLast().durationMs()
                ? Math.min(listedAtMs, stat.modifiedMs())
                : listedAtMs;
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

    /** Of the newest that are listed. */
    private int usualMs() {
        return usualMs(listed.subList(Math.max(0, listed.size() - NEAR_EDGE), listed.size()));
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
        return isFetched() ? kept : Renames.movedTo(path, kept);
    }

    private boolean take(Playlist source, long nowMs) {
        long last = first + listed.size() - 1;
        boolean abandons = course == Course.CONTINUES && abandonsParts(source);
        boolean restarted = course == Course.RESTARTED
                || abandons
                || (adopted && !listed.isEmpty() && last >= next && seams.isOverruled(last, usualMs(), nowMs));
        boolean isNewRun = restarted;
        long level = level(isNewRun, nowMs);
        long oldest = Math.clamp(restarted && adopted ? withLag(source, level) : level, first, last + 1);
        hasHadAll = restarted && oldest > last;
        // After a leap, players that are watching go on at the newest segment. What they pass over is read later.
        long from = leap == null || ended ? oldest : Math.max(oldest, last);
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
        if (!restarted && !adopted && first == next && hasJumpedInTime(source, ready)) {
            course = Course.RESTARTED;
            return false;
        }
        boolean hasContent = ready.stream().anyMatch(one -> one.content() != null);
        if (restarted && !abandons) {
            history.giveUp();
        } else if (ready.isEmpty()) {
            history.fill(source, nowMs);
            // An index is dear, so what is filled in usually waits for the one that the next segment brings.
            shown &= !window.hasUnshown() || (history.owes() && nowMs - shownMs < SHOW_PAST_MS);
        }
        if ((restarted || (next < 0 && !listed.isEmpty())) ? !hasContent : shown && ready.isEmpty()) {
            return false;
        }
        oldest = stale == 0 || (!restarted && !adopted) ? oldest : from;
        long reach = oldest < from ? Math.max(oldest, history.reach(source, from)) : from;
        oldest = leap == null && oldest < reach && history.hasLostStart(source, reach) ? reach : oldest;
        LiveTags.Placing placed = window.placeTags(source, restarted, paused, reach, from + ready.size(), nowMs);
        ready = ready.stream()
                .map(one -> placed.isLost(one.number()) ? new Ready(one.number(), one.segment(), null) : one)
                .toList();
        Remnant remnant = restarted && leap == null ? track.remnant(adopted) : null;
        Landing landing = null;
        if (restarted || (window.last() == null && !ready.isEmpty())) {
            landing = seams.begin(
                    startOf(source, oldest, Math.max(oldest, level), ready, remnant),
                    () -> level(isNewRun, nowMs) == level,
                    nowMs);
            if (landing == null) {
                return false; // Another playlist has decided meanwhile where all begin.
            }
            landing = leap != null && leap.isWindowLost() ? landing.afresh() : landing;
            past.onRun(0);
        }
        Entry newest = window.last();
        long listedAs = landing != null ? landing.sequence() : newest == null ? oldest : newest.sequence() + 1;
        if (leap != null && !ready.isEmpty()) {
            track.leaveRoom((int) (from - oldest));
        }
        List<Taken> taken = track.take(ready, restarted, null);
        if (adopted && !restarted && !history.owes()) {
            history.inherit(next, taken);
        }
        if (!taken.isEmpty() && oldest < taken.getFirst().number && (leap != null || (next < 0 && !restarted))) {
            taken = history.begin(source, oldest, taken, leap == null && listedAs == oldest ? null : listedAs - oldest);
        }
        LiveTags.Placing tags = oldest < reach ? history.promiseTags(source, reach, listedAs, placed) : placed;
        boolean hasNews = !ready.isEmpty() || window.hasUnshown();
        next = ready.isEmpty() ? next : ready.getLast().number() + 1;
        LiveSeams.Owed owed = seams.owed(last, adopted ? Long.MIN_VALUE : sightedMs);
        synchronized (window) {
            if (landing != null && landing.hasSlid()) {
                window.onSlidPast(listed.size());
            }
            window.update(source, abridged(), tags, taken, next, landing, remnant, owed);
            window.onTaken(from, leap == null || window.last() == null ? Long.MIN_VALUE : hadBefore(leap));
            cameWithEnd = ended && next > last && (cameWithEnd || !taken.isEmpty());
            edgeNote = taken.isEmpty()
                    ? edgeNote
                    : track.track() + " " + taken.getLast().sequence + " " + taken.getLast().number;
        }
        if (!taken.isEmpty()) {
            onTaken(source, taken, nowMs);
        }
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
     * The players' number up to which they may have had the moments before a leap: as far as any playlist had come. If a later index may
     * be out of sight, that had all that was made while the channel still moved.
     */
    private long hadBefore(Leap leap) {
        boolean mayBeHad = leap.isBlind() && time.ageMs(writtenMs()) > segmentMs * 5L / 4;
        return Math.max(
                seams.adoptedByAny(),
                mayBeHad ? Objects.requireNonNull(window.last()).sequence() : Long.MIN_VALUE);
    }

    /** The window has these now. */
    private void onTaken(Playlist source, List<Taken> taken, long nowMs) {
        runListedFrom = unabridgedFirst;
        Entry entry = Objects.requireNonNull(window.last());
        seams.onTaken(
                new LiveSeams.Edge(
                        next - 1,
                        entry.sequence(),
                        entry.discontinuities(),
                        window.addedDiscontinuities(),
                        first + listed.size() - 1,
                        usualMs(),
                        nowMs),
                track.isSubtitles());
        taken.getLast().date = isDated ? window.newestDate() : null;
        track.expectParts(ended ? null : parts.segment(next));
        title.madeMs.accumulateAndGet(time.madeMs(listedFrom(next)), Math::max);
        BitSet marked = Breaks.in(source);
        taken.forEach(one -> past.add(new LivePast.Had(
                one.number, one.segment.reference(), one.placed, marked.get((int) (one.number - first)), false)));
    }

    /** The encoder's number of the first segment that players have not had. At a takeover, of any playlist. */
    private long level(boolean restarted, long nowMs) {
        if (!restarted || !adopted) {
            return Math.max(first, course == Course.RESTARTED ? resumeAt : next);
        }
        if (course == Course.CONTINUES && seams.knowsItsPlace()) {
            return next + seams.lag();
        }
        boolean isAllNew = (leap != null && leap.isWindowLost()) || (first >= past.next() && seams.isSameEncoder());
        long own = isAllNew ? first : first + withoutEarlierRun(time.firstMissed(listed, mostBacklogMs(true, nowMs)));
        // A listing that is that old is of a run before the others', whatever its numbers.
        return own > first + listed.size() ? own : seams.level(own, first + listed.size() - 1, usualMs(), nowMs);
    }

    /** The durations of an encoder that appends say nothing of the time that it was down, so they may lead back into its earlier run. */
    private int withoutEarlierRun(int at) {
        int mark = Breaks.in(Objects.requireNonNull(latest)).nextSetBit(at + 1);
        return mark > 0 && mark < listed.size() && !track.isSubtitles() && past.hasHadEndOf(listed.subList(0, mark))
                ? mark
                : at;
    }

    /**
     * An encoder that restarts and appends gives its first segment the number of the one that it left unfinished. For players that is a
     * new run, if they have had parts under that number, of this playlist or another.
     */
    private boolean abandonsParts(Playlist source) {
        if (leap != null
                || next < first
                || next >= first + listed.size()
                || !Breaks.in(source).get((int) (next - first))) {
            return false;
        }
        Remnant remnant = track.remnant(adopted);
        if (remnant == null || remnant.media().length == 0) {
            return seams.hasAnotherBegunAt(next);
        }
        Reference segment = listed.get((int) (next - first)).reference();
        Content content = segment == null ? null : track.tryRead(segment);
        return content == null || !remnant.begins(content.bytes());
    }

    /** A listing that has none of the segments before these may be a restarted encoder's, however long it is. */
    private boolean hasJumpedInTime(Playlist source, List<Ready> ready) {
        return !track.goesOnInTime(ready).orElse(true) && !Breaks.in(source).get(0);
    }

    /** It makes up for no moment before one of the encoder's discontinuities, which the other playlists would not count. */
    private long withLag(Playlist source, long level) {
        long number = level - seams.lag();
        long breaks = Breaks.upTo(source, level);
        return Breaks.upTo(source, number) == breaks
                ? number
                : first + Breaks.in(source).previousSetBit((int) (level - first));
    }

    /** Whether the listing may be the last one's after it has slid, though it has none of its segments. */
    private boolean mayHaveSlid() {
        return window.maySlideTo(listed.size() + abridged(), seams.hasSlidingSibling());
    }

    private LiveSeams.Start startOf(
            Playlist source, long number, long level, List<Ready> ready, @Nullable Remnant remnant) {
        long last = first + listed.size() - 1;
        long counted = Breaks.upTo(source, number);
        boolean isFresh = first < past.next() || !mayHaveSlid();
        boolean hasGoneBack = !adopted && number > 1 && last < next - 1;
        return new LiveSeams.Start(
                number,
                level,
                counted,
                counted > Breaks.upTo(source, number - 1),
                number == unabridgedFirst,
                last,
                usualMs(),
                isFresh,
                first < past.next()
                        || track.goesOnInTime(ready).map(does -> !does).orElse(isFresh && first == past.next()),
                resumeAt >= 0 && !moved,
                remnant == null ? 0 : 1,
                hasGoneBack && title.hasFallback ? window.length() : 0);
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
        long mostMs = window.keepsAll() ? Long.MAX_VALUE : LiveBacklog.MOST_MS;
        if (restarted && !adopted) {
            // A new run or session may list pictures again that players have had.
            return Math.min(mostMs, LiveBacklog.MOST_AT_START_MS + nowMs - takenMs);
        }
        return restarted || next >= 0 ? mostMs : LiveBacklog.MOST_AT_START_MS;
    }

    private List<Segment> listedFrom(long number) {
        return listed.subList(Math.clamp(number - first, 0, listed.size()), listed.size());
    }

    /** @param steady whether its numbers may be believed without a request, since they have only gone forward */
    private Course judge(Playlist source, boolean steady, long nowMs) {
        long last = first + listed.size() - 1;
        if (listed.isEmpty()) {
            return hasSegments() || next >= 0 ? Course.BEHIND : Course.CONTINUES;
        }
        if (adopted) {
            return findAdopted(source, nowMs);
        }
        if (next < 0) {
            return Course.CONTINUES;
        }
        if (first == next) {
            // An encoder may restart at its next number, as ffmpeg does with -start_number.
            boolean hasMissedSeam =
                    nowMs - newestListedMs > segmentMs * 3L / 2 && seams.hasMissedSeam(last, usualMs(), nowMs);
            return mayHaveSlid() && !hasMissedSeam ? Course.CONTINUES : Course.RESTARTED;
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
        // Subtitles are often empty, so only their dates tell.
        boolean same = isSame(shared, track.isSubtitles() && !file.isFetched())
                || (last >= next
                        && shared > first
                        && !listed.get((int) (shared - 1 - first)).optional()
                        && isSame(shared - 1, true));
        boolean wasSilent = nowMs - newestListedMs > segmentMs * 3L / 2;
        return same && (!wasSilent || past.hasSameBefore(shared, source, (int) (shared - first)))
                ? Course.CONTINUES
                : Course.RESTARTED;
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
        if (known != null
                && known.placed != null
                && !known.segment.optional()
                && listed.get((int) (number - first)).optional()) {
            return false; // A gap has its number.
        }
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
    private Course findAdopted(Playlist source, long nowMs) {
        if (first + listed.size() < past.next() && isOldCopy(nowMs)) {
            return Course.OLD;
        }
        long after = past.findNext(source, moved ? NEAR_EDGE : 0);
        boolean isOther = after < 0 || replacesLostPast(after);
        if (!isOther) {
            next = after;
            past.renumber(after - 1);
        }
        boolean isOtherSound =
                after < 0 && track.isSound() && past.next() > first && past.next() <= first + listed.size();
        Proof proof = isOtherSound
                ? Proof.OTHER_SOUND
                : isOther ? Proof.OTHER : track.isSubtitles() || !past.isTelling() ? Proof.WEAK : Proof.SAME;
        seams.onCompared(proof, isOther ? null : startOf(source, after - 1, after - 1, List.of(), null), nowMs);
        return isOther ? Course.RESTARTED : after > first + listed.size() ? Course.OLD : Course.CONTINUES;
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
        return end != null && (file.isFetched() || (end.isAdopted() && (adopted || !track.isSubtitles())));
    }
}
