package hearthcast.publisher.hls;

import hearthcast.client.index.Piece;
import hearthcast.client.index.PlaylistLine;
import hearthcast.client.index.Skipped;
import hearthcast.client.index.TitleIndex;
import hearthcast.client.index.TrackLayout;
import hearthcast.client.index.Uris;
import hearthcast.common.io.Crc;
import hearthcast.publisher.hls.LiveHistory.Promises;
import hearthcast.publisher.live.Adoption;
import hearthcast.publisher.live.Leap;
import hearthcast.publisher.live.LiveBacklog;
import hearthcast.publisher.live.LiveDates;
import hearthcast.publisher.live.LiveFiles;
import hearthcast.publisher.live.LiveFiles.Placed;
import hearthcast.publisher.live.LiveSeams;
import hearthcast.publisher.live.LiveSeams.Seam;
import hearthcast.publisher.live.LiveTitle;
import hearthcast.publisher.live.LiveTrack.Taken;
import hearthcast.publisher.live.PageSizes;
import hearthcast.publisher.live.Stowage;
import hearthcast.publisher.parts.Remnant;
import hearthcast.publisher.read.Locator;
import hearthcast.publisher.read.Playlist;
import hearthcast.publisher.read.Playlist.Item;
import hearthcast.publisher.read.PlaylistReader;
import hearthcast.publisher.read.PublishedNames;
import hearthcast.publisher.read.Reference;
import hearthcast.publisher.read.Rendition.Segment;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IntSummaryStatistics;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One live media playlist as players see it.
 *
 * <p>While the encoder runs, that is the encoder's own text. A restarted encoder begins a new <em>run</em> with its own
 * numbering, which players would take for an error or a rewind. From then on the window is spliced: the old run slides
 * out as the new one comes in, a discontinuity divides them, and the numbering carries on. A standby that takes over
 * splices in the same way onto the window that players have. The segments of the present run keep the tags that the encoder
 * gives them now, since it may date only the first, or keep its cues at the head.
 *
 * <p>An event's older segments are <em>sealed</em>: only their text is kept, and of that only the marks of its pages. If the window
 * has to slide after all, they are read from that again.
 *
 * <p>One thread at a time changes it, and any may read it.
 */
final class LiveWindow {
    private static final String DISCONTINUITY = "EXT-X-DISCONTINUITY";
    private static final String GAP = "#EXT-X-GAP";
    private static final String DATE = "EXT-X-PROGRAM-DATE-TIME";
    private static final String CUE = "EXT-X-DATERANGE";
    private static final String MAP = "EXT-X-MAP";
    private static final String KEY = "EXT-X-KEY";
    private static final Set<String> RENUMBERED = Set.of(
            "EXTM3U", "EXT-X-MEDIA-SEQUENCE", "EXT-X-DISCONTINUITY-SEQUENCE", "EXT-X-TARGETDURATION", "EXT-X-ENDLIST");

    /** Numbers that are further apart than most windows are long do not meet. */
    private static final int MOST_FILLED = 32;

    /** Time for every home to find the channel again after an outage, and for its players to reload. */
    private static final int HELD_S = 30;

    /** And at least so many segments. */
    private static final int LEAST_HELD = 3;

    /** Outages that follow each other lengthen the window by no more segments than this. */
    private static final int MOST_HELD = 128;

    /** A date nearly doubles what a segment takes in an index, so beyond so many in a window only some are shown. */
    private static final int ALL_DATED = 256;

    private static final int DATED_EVERY = 16;
    private static final DateTimeFormatter WRITTEN =
            new DateTimeFormatterBuilder().appendInstant(3).toFormatter(Locale.ROOT);

    /** A line with its final URI, and the bytes behind that. */
    record Listed(PlaylistLine line, @Nullable Placed placed) {
        static Listed of(PlaylistLine line, @Nullable Placed placed) {
            return new Listed(withVersion(line, placed == null ? 0 : placed.version()), placed);
        }

        private static PlaylistLine withVersion(PlaylistLine line, int version) {
            String uri = line.uri();
            return uri == null
                            || version == 0
                            || PublishedNames.VERSION.matcher(uri).find()
                    ? line
                    : line.withUri(Uris.withQuery(uri, TrackLayout.VERSION_PARAMETER + "=" + version));
        }
    }

    /**
     * A segment.
     *
     * @param discontinuities how many there have been, up to and including its own
     * @param state the keys and the map that apply to it, in their order
     * @param mapKeys the keys that its map is encrypted with
     * @param lines its other tags, then its URI
     * @param date when it starts, if this publisher has to say so
     */
    record Entry(
            long sequence,
            long sourceSequence,
            long discontinuities,
            boolean discontinuous,
            List<Listed> state,
            List<Listed> mapKeys,
            List<PlaylistLine> lines,
            Listed uri,
            Segment segment,
            @Nullable Instant date) {
        /** Whether it has no content, and yet is no gap. */
        boolean isPromise() {
            return uri.placed == null
                    && lines.stream().noneMatch(line -> line.tag().equals("EXT-X-GAP"));
        }

        Entry after(long numbers, long breaks) {
            return new Entry(
                    sequence + numbers,
                    sourceSequence,
                    discontinuities + breaks,
                    discontinuous,
                    state,
                    mapKeys,
                    lines,
                    uri,
                    segment,
                    date);
        }

        Stream<Placed> files() {
            return Stream.of(state, mapKeys, List.of(uri))
                    .flatMap(List::stream)
                    .flatMap(one -> Stream.ofNullable(one.placed));
        }

        Entry asSeam() {
            return new Entry(
                    sequence, sourceSequence, discontinuities, true, state, mapKeys, lines, uri, segment, date);
        }

        Entry withLines(List<PlaylistLine> others) {
            return with(others, uri);
        }

        Entry with(List<PlaylistLine> others, Listed otherUri) {
            return new Entry(
                    sequence,
                    sourceSequence,
                    discontinuities,
                    discontinuous,
                    state,
                    mapKeys,
                    List.copyOf(others),
                    otherUri,
                    segment,
                    date);
        }
    }

    private final LiveTitle title;

    private final String path;

    /** What comes before {@link #carried}, in the whole text and in the {@link Sequel}. */
    private Splice sealed = new Splice();

    private Splice sealedSequel = new Splice();
    private Skipped sealedDates = new Skipped();
    private long sealedMs;

    /** The encoder's number of the first segment in this run's last playlist, before that was abridged. */
    private long listedFrom = -1;

    private boolean hasSlid;
    private boolean keepsCarried;

    private List<Entry> carried = List.of();
    private List<Entry> run = List.of();

    /** By the players' number, the promised segments that the next update gives their content. */
    private final Map<Long, Placed> filled = new HashMap<>();

    /** By the encoder's number, what begins the names of some that the next update promises. */
    private final Map<Long, String> prefixes = new HashMap<>();

    private Promises promises = Promises.NONE;
    /** Those of the last update. */
    private Promises shownPromises = Promises.NONE;

    private List<Listed> asWritten = List.of();
    private List<PlaylistLine> trailer = List.of();
    private int length;
    private long targetDurationS;
    private boolean spliced;

    private long addedDiscontinuities;

    private final LiveTags tags;

    /** The encoder's number of the first segment that players get of this run. */
    private long runStart = Long.MAX_VALUE;

    /** Nothing slides out before the encoder's segment of this number is taken. */
    private long heldUntil = Long.MIN_VALUE;

    /** The one that the next run takes. */
    private @Nullable Leap leap;

    /** The players' number for the first segment of that run. */
    private long landing;

    /** What ends this run, if the next update begins another. */
    private @Nullable Entry closing;

    private final Sequel sequel = new Sequel();
    private boolean hasTaken;
    private boolean hasLeapt;
    private boolean isTakenOver;
    private long firstAtTakeover;
    /** Where the newest segment ends, if a publisher has dated it. */
    private @Nullable Instant nextDate;

    LiveWindow(LiveTitle title, String path) {
        this.path = path;
        this.title = title;
        this.tags = new LiveTags(title);
    }

    /** The newest segment that is no gap. */
    @Nullable
    synchronized Placed newest() {
        Entry entry = newestEntry();
        return entry == null ? null : entry.uri.placed;
    }

    /** Whether a segment that players have had under this number is still there. */
    boolean lists(long sequence) {
        List<Entry> oldest = carried.isEmpty() ? run : carried;
        return !oldest.isEmpty() && sequence >= oldest.getFirst().sequence;
    }

    /** A promised segment has come. Players get it with the next {@link #update}. */
    synchronized void fill(long sequence, Placed placed) {
        filled.put(sequence, placed);
    }

    synchronized void prefix(long number, String prefix) {
        prefixes.put(number, prefix);
    }

    /** Others that have not come are gaps from the next {@link #update} on. */
    synchronized void promise(Promises now) {
        promises = now;
    }

    synchronized boolean showsPromises() {
        return !shownPromises.equals(Promises.NONE);
    }

    boolean hasUnshown() {
        return !promises.equals(shownPromises);
    }

    /** @param next the encoder's number after the last that was adopted */
    List<LiveHistory.Owed> inheritedPromises(long next) {
        Piece after = null;
        long afterSequence = 0;
        List<LiveHistory.Owed> owed = new ArrayList<>();
        for (Entry entry : carried.reversed()) {
            next--;
            if (entry.uri.placed != null && entry.sequence > promises.last()) {
                after = entry.uri.placed.first();
                afterSequence = entry.sequence;
            } else if (promises.cover(entry.sequence) && entry.isPromise()) {
                int at = after == null || after.track() < TrackLayout.FIRST_MEDIA_TRACK
                        ? -1
                        : after.sequence() - (int) (afterSequence - entry.sequence);
                owed.add(new LiveHistory.Owed(next, entry.sequence, at, entry.segment.reference()));
            }
        }
        return owed.reversed();
    }

    private void settle() {
        if (hasUnshown()) {
            carried = carried.stream().map(this::settled).toList();
            run = run.stream().map(this::settled).toList();
            filled.clear();
            shownPromises = promises;
        }
    }

    private Entry settled(Entry entry) {
        Placed come = filled.get(entry.sequence);
        if (come != null) {
            return entry.with(entry.lines, Listed.of(entry.uri.line, come));
        }
        return !promises.cover(entry.sequence) && entry.isPromise()
                ? entry.withLines(Stream.concat(entry.lines.stream(), Stream.of(new PlaylistLine(0, GAP)))
                        .toList())
                : entry;
    }

    /**
     * Places the keys and maps, by line, of a playlist whose segments {@code from} to {@code until} are about to be taken.
     *
     * @param paused whether the encoder stood still before them
     */
    LiveTags.Placing placeTags(Playlist source, boolean restarted, boolean paused, long from, long until, long nowMs) {
        long start = restarted || run.isEmpty() ? from : runStart;
        boolean afterBreak = paused || hasDiscontinuity(source, from, until);
        return tags.place(source, restarted, new LiveTags.Span(start, from, until, afterBreak), nowMs, number -> {
            Entry entry = restarted ? null : inRun(number);
            return entry == null
                    ? List.of()
                    : Stream.concat(entry.state.stream(), entry.mapKeys.stream())
                            .toList();
        });
    }

    /**
     * Takes in the encoder's latest playlist.
     *
     * @param abridged how many segments an {@link Abridger} has left out of it
     * @param taken its segments that are new
     * @param until the number of the first segment that has not been taken
     * @param added what the title's other playlists add to the encoder's count of discontinuities, if a new run is to follow them
     * @param owed what another playlist's restart has brought, if this one has yet to follow
     */
    synchronized Seam update(
            Playlist source,
            int abridged,
            LiveTags.Placing placedTags,
            List<Taken> taken,
            boolean restarted,
            long until,
            @Nullable Long added,
            LiveSeams.Owed owed) {
        long first = source.number("EXT-X-MEDIA-SEQUENCE");
        PlaylistLine type = source.find("EXT-X-PLAYLIST-TYPE");
        boolean isEvent = type != null && Set.of("EVENT", "VOD").contains(type.value());
        settle();
        hasSlid = !restarted && (hasSlid || (listedFrom >= 0 && first - abridged != listedFrom));
        listedFrom = first - abridged;
        if (hasSlid || (restarted && !isEvent)) {
            unseal();
        } else if (abridged > 0 && !restarted && first > runStart) {
            sealBefore(first);
        }
        List<Entry> older = new ArrayList<>(carried);
        int runLength = run.size();
        if (restarted) {
            older.addAll(run);
            length = older.size();
            run = List.of();
            spliced = true;
        }
        if (run.isEmpty() && !taken.isEmpty()) {
            runStart = taken.getFirst().number;
        }
        Map<Long, Placed> fresh = new HashMap<>();
        taken.forEach(one -> fresh.put(one.number, one.placed));
        Entry last = !run.isEmpty() ? run.getLast() : older.isEmpty() ? null : older.getLast();
        Reading reading = new Reading(source, placedTags, fresh, last, restarted, added);
        reading.owed = owed;
        reading.isAbridged = abridged > 0;
        taken.forEach(one -> reading.timestamps.put(one.number, one.timestampMs));
        upTo(source, until - first).forEach(reading::add);
        if (reading.entries.isEmpty() && last != null) {
            return Seam.NONE;
        }

        if (reading.jumps) {
            older.addAll(0, takeSealed());
        }
        older.addAll(reading.fillers);
        length += reading.fillers.size();
        boolean keepsAll = mayBeEvent(listedFrom, restarted, older, reading.entries) || isEvent;
        keepsCarried = keepsAll;
        // As many stay as the encoder still lists before this run, or as fill the window that players had.
        long wanted = Math.max(runStart - first, (long) length - reading.entries.size());
        int room = keepsAll ? older.size() : Math.clamp(wanted, 0, older.size());
        // Players of an undated playlist find their place by a segment that they have had, so an outage must not push
        // out all.
        boolean crowdsOut = restarted
                ? taken.size() > Math.max(1, runLength - LEAST_HELD)
                : runLength > LEAST_HELD && taken.size() >= LEAST_HELD && first >= run.getLast().sourceSequence;
        if (crowdsOut && !reading.jumps && !reading.isDated) {
            heldUntil = until + Math.max(LEAST_HELD, HELD_S / Math.max(1, targetDurationS));
            spliced = true;
        } else if (restarted) {
            heldUntil = Long.MIN_VALUE;
        }
        if (until <= heldUntil) {
            long head = reading.entries.getFirst().sequence;
            run.stream().filter(entry -> entry.sequence < head).forEach(older::add);
            carried = without(older, Math.max(0, older.size() - Math.max(room, MOST_HELD)));
        } else {
            carried = first > runStart || reading.jumps ? List.of() : without(older, older.size() - room);
        }
        length = reading.jumps ? 0 : length;
        run = reading.entries;
        hasTaken |= !run.isEmpty();
        leap = run.isEmpty() ? leap : null;
        spliced |= reading.seam == Seam.MARKED;
        spliced |= !run.isEmpty() && (reading.hasSkipped || (last == null && addedDiscontinuities != 0));
        asWritten = reading.all;
        trailer = reading.lines;
        targetDurationS = Math.max(targetDurationS, source.number("EXT-X-TARGETDURATION"));
        if (maySeal()
                && carried.size()
                        >= PageSizes.here().unsealed() + PageSizes.here().abridged()) {
            sealBefore(Long.MIN_VALUE);
        }
        return reading.seam;
    }

    /** Whether nothing that it has is to change or to slide out, as far as can be told. */
    synchronized boolean maySeal() {
        return title.maySeal()
                && !hasSlid
                && !run.isEmpty()
                && (carried.isEmpty() || keepsCarried)
                && !showsPromises()
                && !hasUnshown()
                && !sequel.isWaiting();
    }

    /** Seals what it carries, and this run up to the encoder's segment of this number. */
    private void sealBefore(long number) {
        List<Entry> older = Stream.concat(
                        carried.stream(), run.stream().takeWhile(entry -> entry.sourceSequence < number))
                .toList();
        for (Entry entry : older) {
            if (sequel.landing() > (sealed.isEmpty() ? entry.sequence : sealed.firstSequence())
                    && entry.sequence >= sequel.landing()) {
                sealedSequel.add(
                        sealedSequel.isEmpty() ? dated(entry, sealedDates).asSeam() : entry);
            }
            sealed.add(entry);
            sealedDates.add(entry.lines, entry.segment.durationMs());
            sealedMs += entry.segment.durationMs();
            entry.files().forEach(placed -> title.files.seal(placed, true));
        }
        run = List.copyOf(run.subList(older.size() - carried.size(), run.size()));
        runStart = Math.max(runStart, number);
        carried = List.of();
        spliced = true;
    }

    private void unseal() {
        if (!sealed.isEmpty()) {
            carried = Stream.concat(takeSealed().stream(), carried.stream()).toList();
            length = Math.max(length, carried.size() + run.size());
        }
    }

    private List<Entry> takeSealed() {
        if (sealed.isEmpty()) {
            return List.of();
        }
        title.files.unstow(_ -> true);
        String text = Stowage.expand(sealed.text(header(), targetDurationS, List.of()), title.stowage.pagesOf(path));
        List<Entry> entries = new LiveWindow(title, path)
                .readPublished(PublishedNames.read(path, text), file -> title.files.find(file.path(), file.offset()))
                .entries;
        for (Placed placed : entries.stream().flatMap(Entry::files).toList()) {
            title.files.list(placed, sealedMs);
            title.files.seal(placed, false);
        }
        sealed = new Splice();
        sealedSequel = new Splice();
        sealedDates = new Skipped();
        sealedMs = 0;
        return entries;
    }

    /**
     * An event need not say that it is one, and with {@code -hls_list_size 0} does not. So a takeover drops nothing of a long window
     * until its encoder drops something or restarts.
     */
    private boolean mayBeEvent(long first, boolean restarted, List<Entry> older, List<Entry> newer) {
        firstAtTakeover = hasTaken ? firstAtTakeover : first;
        isTakenOver &= first == firstAtTakeover && !(hasTaken && restarted);
        return isTakenOver
                && sealedMs
                                + Stream.concat(older.stream(), newer.stream())
                                        .mapToLong(entry -> entry.segment.durationMs())
                                        .sum()
                        >= LiveBacklog.MOST_AT_START_MS;
    }

    /**
     * Gaps that take no time, up to the players' number of a run's first segment. A fallback has the encoder's numbers, and hls.js
     * stops for good if its window has one of them for another file than the gateway's had. So the few that an encoder has skipped
     * are filled, and one that has gone back a few is left a whole window behind.
     */
    private static List<Entry> fillersAfter(Entry last, long next) {
        if (next - last.sequence > MOST_FILLED) {
            return List.of();
        }
        return LongStream.range(last.sequence + 1, next)
                .mapToObj(number -> new Entry(
                        number,
                        number,
                        last.discontinuities,
                        false,
                        last.state,
                        last.mapKeys,
                        List.of(new PlaylistLine(0, GAP), new PlaylistLine(0, "#EXTINF:0.001,")),
                        made(PlaylistReader.gapLike(last.uri.line.text())),
                        new Segment(null, 0, 1, true),
                        null))
                .toList();
    }

    /** The next update begins another run. It follows what players may have had of this one's unfinished segment. */
    void closeRun(@Nullable Remnant remnant) {
        List<Entry> newest = run.isEmpty() ? carried : run;
        Entry gap = remnant == null || newest.isEmpty()
                ? null
                : fillersAfter(newest.getLast(), newest.getLast().sequence + 2).getFirst();
        if (gap == null || remnant == null || remnant.media().length == 0) {
            closing = gap;
            return;
        }
        String uri = Reference.prefixed(
                gap.uri.line.text(), "unfinished-" + Integer.toHexString(Crc.of(remnant.media())) + "-");
        Reference file = Reference.whole(Reference.Kind.SEGMENT, Locator.folderOf(path) + uri, null, path);
        closing = new Entry(
                gap.sequence,
                gap.sourceSequence,
                gap.discontinuities,
                false,
                gap.state,
                gap.mapKeys,
                List.of(new PlaylistLine(0, "#EXTINF:" + BigDecimal.valueOf(remnant.durationMs(), 3) + ",")),
                Listed.of(new PlaylistLine(0, uri), title.files.placeAside(file, remnant.media())),
                new Segment(file, 0, remnant.durationMs(), false),
                null);
    }

    /** The players' number after those that were adopted. */
    long nextAdopted() {
        return carried.isEmpty() ? 0 : carried.getLast().sequence + 1;
    }

    /** How many of those have content, without the first after each seam, which may repeat a moment. */
    long adoptedMoments() {
        return carried.stream()
                .filter(entry -> entry.uri.placed != null && !entry.discontinuous)
                .count();
    }

    /** The run that follows a leap is to begin at this number of the players'. */
    void landAt(long sequence) {
        landing = sequence;
    }

    /** The encoder's segment of this number was the first that the last update took at the edge. */
    void onTaken(long number) {
        Entry entry = inRun(number);
        if (entry != null) {
            sequel.onTaken(entry.sequence);
        }
    }

    /** How many players have had, at the newest segment. */
    long discontinuities() {
        List<Entry> newest = run.isEmpty() ? carried : run;
        return newest.isEmpty() ? 0 : newest.getLast().discontinuities;
    }

    /** How many more discontinuities players have had than the encoder counts, at the newest segment. */
    long addedDiscontinuities() {
        return addedDiscontinuities;
    }

    /** When the newest segment starts, if the encoder dates this run. */
    @Nullable
    Instant newestDate() {
        Skipped all = carried.isEmpty() && !run.isEmpty() && !run.getFirst().discontinuous
                ? sealedDates.copy()
                : new Skipped();
        for (int i = 0; i < run.size(); i++) {
            all.add(run.get(i).lines, i + 1 < run.size() ? run.get(i).segment.durationMs() : 0);
        }
        return all.nextDate();
    }

    /** The first that is left is dated, if only those before it were. */
    private static List<Entry> without(List<Entry> entries, int gone) {
        return without(entries, gone, new Skipped());
    }

    private static List<Entry> without(List<Entry> entries, int gone, Skipped skipped) {
        entries.subList(0, gone).forEach(one -> skipped.add(one.lines, one.segment.durationMs()));
        List<Entry> left = new ArrayList<>(entries.subList(gone, entries.size()));
        if (!left.isEmpty()) {
            left.set(0, dated(left.getFirst(), skipped));
        }
        return left;
    }

    private static Entry dated(Entry entry, Skipped before) {
        List<PlaylistLine> lines = new ArrayList<>(entry.lines);
        before.date(lines);
        return entry.withLines(lines);
    }

    /**
     * The text of two published playlists, one after the other. It is all that this window is used for.
     *
     * @param cut how many of the later one's segments are left out
     * @param numbers how much higher its others are numbered, with {@code breaks} more discontinuities before them
     */
    String joined(Playlist earlier, Playlist later, int cut, long numbers, long breaks) {
        List<Entry> before = readPublished(earlier, _ -> null).entries;
        Reading reading = readPublished(later, _ -> null);
        List<Entry> after = without(reading.entries, cut);
        Entry seam = after.getFirst().after(numbers, breaks).asSeam();
        List<Entry> all = new ArrayList<>();
        for (Entry entry : before) {
            Entry last = before.getLast();
            all.add(entry.after(seam.sequence - 1 - last.sequence, seam.discontinuities - 1 - last.discontinuities));
        }
        all.add(seam);
        after.stream().skip(1).forEach(entry -> all.add(entry.after(numbers, breaks)));
        asWritten = reading.all;
        trailer = reading.lines;
        targetDurationS = Math.max(earlier.number("EXT-X-TARGETDURATION"), later.number("EXT-X-TARGETDURATION"));
        return text(new Splice(), all) + (later.isEnded() ? "#EXT-X-ENDLIST\n" : "");
    }

    private Reading readPublished(Playlist published, Function<Reference, @Nullable Placed> places) {
        long number = published.number("EXT-X-MEDIA-SEQUENCE");
        Map<Integer, Listed> placedTags = new HashMap<>();
        Map<Long, Placed> segments = new HashMap<>();
        for (Item item : published.items()) {
            Reference file = item.reference();
            Placed placed = file == null || item.gap() ? null : places.apply(file);
            if (item.line().isUri()) {
                segments.put(number++, placed);
            } else if (placed != null) {
                placedTags.put(item.line().number(), Listed.of(item.line(), placed));
            }
        }
        promises = Promises.ALL; // Its gaps are marked already.
        Reading reading =
                new Reading(published, new LiveTags.Placing(placedTags, Map.of()), segments, null, false, null);
        published.items().forEach(reading::add);
        return reading;
    }

    /** Starts from the text that another publisher gave players, whose files have been adopted, and returns its segments. */
    List<LivePast.Had> adopt(String text, Adoption from) {
        Leap ahead = from.leap();
        Playlist published = PublishedNames.read(path, text);
        Reading reading = readPublished(published, file -> title.files.find(file.path(), file.offset()));
        carried = ahead == null
                ? reading.entries
                : reading.entries.stream()
                        .map(entry -> entry.after(ahead.numbers(), ahead.breaks()))
                        .toList();
        if (!carried.isEmpty()) {
            sequel.adopt(path, from.index(), carried.getFirst().sequence, ahead);
        }
        asWritten = reading.all;
        length = carried.size();
        Skipped had = new Skipped();
        carried.forEach(entry -> had.add(entry.lines, entry.segment.durationMs()));
        nextDate = had.nextDate();
        LongSummaryStatistics unread = carried.stream()
                .filter(Entry::isPromise)
                .mapToLong(Entry::sequence)
                .summaryStatistics();
        promises = new Promises(unread.getMin(), unread.getMax());
        shownPromises = promises;
        spliced = !carried.isEmpty();
        leap = ahead;
        hasLeapt = ahead != null;
        isTakenOver = true;
        targetDurationS = published.number("EXT-X-TARGETDURATION");
        return carried.stream()
                .map(entry -> new LivePast.Had(entry.sourceSequence, entry.segment.reference(), entry.uri.placed, true))
                .toList();
    }

    /**
     * The playlist for players. Listing a file keeps it available.
     *
     * @param segmentMs for the target duration of a playlist that the encoder has not written yet
     */
    synchronized String render(boolean ended, int segmentMs) {
        if (ended && showsPromises()) {
            promises = Promises.NONE;
            settle();
            spliced = true;
        }
        List<Entry> entries = Stream.concat(carried.stream(), run.stream()).toList();
        IntSummaryStatistics durations =
                entries.stream().mapToInt(entry -> entry.segment.durationMs()).summaryStatistics();
        (spliced
                        ? entries.stream().flatMap(Entry::files)
                        : asWritten.stream().flatMap(one -> Stream.ofNullable(one.placed)))
                .forEach(placed ->
                        title.files.list(placed, sealedMs + durations.getSum() + Math.max(0, durations.getMax())));
        String end = ended ? "#EXT-X-ENDLIST\n" : "";
        sealed.edit(text -> title.stowage.abridge(path, text));
        sealedSequel.edit(text -> title.stowage.abridge(TitleIndex.SEQUEL_NOTE + path, text));
        if (!entries.isEmpty()) {
            long first = sealed.isEmpty() ? entries.getFirst().sequence : sealed.firstSequence();
            sequel.note(title.notes, path, first, end, from -> {
                if (!sealedSequel.isEmpty()) {
                    return text(sealedSequel, entries);
                }
                List<Entry> rest = without(entries, (int) (from - entries.getFirst().sequence), sealedDates.copy());
                rest.set(0, rest.getFirst().asSeam());
                return text(new Splice(), rest);
            });
        }
        if (spliced) {
            return text(sealed, entries) + end;
        }
        return (asWritten.isEmpty()
                        ? "#EXTM3U\n#EXT-X-TARGETDURATION:%d\n".formatted(Math.ceilDiv(segmentMs, 1000))
                        : text(asWritten))
                + end;
    }

    private static String text(List<Listed> listed) {
        StringBuilder text = new StringBuilder();
        for (Listed one : listed) {
            if (!one.line.tag().equals("EXT-X-ENDLIST")) {
                text.append(one.line.text()).append('\n');
            }
        }
        return text.toString();
    }

    private @Nullable Entry newestEntry() {
        return Stream.concat(run.reversed().stream(), carried.reversed().stream())
                .filter(entry -> entry.uri.placed != null)
                .findFirst()
                .orElse(null);
    }

    private static boolean hasDiscontinuity(Playlist source, long from, long until) {
        long number = source.number("EXT-X-MEDIA-SEQUENCE");
        for (Item item : source.items()) {
            number += item.line().isUri() ? 1 : 0;
            if (number >= from && number < until && item.line().tag().equals(DISCONTINUITY)) {
                return true;
            }
        }
        return false;
    }

    /** The lines of so many segments, and those after them unless they belong to a further one. */
    private static List<Item> upTo(Playlist source, long segments) {
        List<Item> items = source.items();
        int end = 0;
        long seen = 0;
        for (int i = 0; i < items.size(); i++) {
            if (seen >= segments && items.get(i).line().tag().equals("EXTINF")) {
                return items.subList(0, seen == 0 ? i : end);
            }
            if (items.get(i).line().isUri()) {
                seen++;
                end = i + 1;
            }
        }
        return items;
    }

    private @Nullable Entry inRun(long sourceSequence) {
        long at = run.isEmpty() ? -1 : sourceSequence - run.getFirst().sourceSequence;
        return at >= 0 && at < run.size() ? run.get((int) at) : null;
    }

    private String text(Splice start, List<Entry> entries) {
        Splice all = start.copy();
        entries.forEach(all::add);
        return all.text(header(), targetDurationS, trailer);
    }

    private List<PlaylistLine> header() {
        return asWritten.stream()
                .map(Listed::line)
                .filter(PlaylistLine::isHeader)
                .toList();
    }

    static Listed made(String text) {
        return new Listed(new PlaylistLine(0, text), null);
    }

    /** One pass over the encoder's playlist, which gives new files their places. */
    private final class Reading {
        private final List<Listed> all = new ArrayList<>();
        private final List<Entry> entries = new ArrayList<>();
        private final Map<String, Listed> state = new LinkedHashMap<>();
        private final List<PlaylistLine> lines = new ArrayList<>();
        private final Playlist source;
        /** By the encoder's number, of those that are taken from it. */
        private final Map<Long, OptionalLong> timestamps = new HashMap<>();

        private final LiveTags.Placing placedTags;
        /** Where the last EXTINF is among {@link #all}. */
        private int lengthAt;

        private List<Listed> mapKeys = List.of();
        private List<Entry> fillers = List.of();
        private LiveSeams.Owed owed = LiveSeams.Owed.NOTHING;
        private Seam seam = Seam.NONE;

        /** By the encoder's number; null for a gap. */
        private final Map<Long, Placed> fresh;

        private final @Nullable Long added;
        private final boolean isDated;

        /** The cues among segments that players do not get. They may be about later ones. */
        private final List<PlaylistLine> cues = new ArrayList<>();

        private @Nullable Entry before;
        private long sourceDiscontinuities;
        private boolean hasSkipped;
        private boolean isAbridged;

        /** Whether the run starts afresh, after a lost window or as the other playlists number it, and not spliced onto the last. */
        private boolean jumps;

        private long sourceSequence;
        private boolean restarted;
        private boolean discontinuous;
        private Skipped skipped = new Skipped();

        Reading(
                Playlist source,
                LiveTags.Placing placedTags,
                Map<Long, Placed> fresh,
                @Nullable Entry before,
                boolean restarted,
                @Nullable Long added) {
            this.source = source;
            this.added = added;
            this.isDated = source.has(DATE);
            this.sourceDiscontinuities = source.number("EXT-X-DISCONTINUITY-SEQUENCE");
            this.placedTags = placedTags;
            this.fresh = fresh;
            this.before = before;
            this.restarted = restarted;
            this.sourceSequence = source.number("EXT-X-MEDIA-SEQUENCE");
        }

        void add(Item item) {
            if (item.line().isUri()) {
                addSegment(item);
                return;
            }
            if (discontinuous && item.line().tag().equals(DISCONTINUITY)) {
                return; // ffmpeg may write two, which players would count as such.
            }
            if (placedTags.lost().containsKey(item.line().number())) {
                return; // Players would ask for it, though its segments are gaps.
            }
            Listed listed = placedTags.listed().getOrDefault(item.line().number(), new Listed(item.line(), null));
            String tag = item.line().tag();
            lengthAt = tag.equals("EXTINF") ? all.size() : lengthAt;
            all.add(listed);
            if (tag.equals(DISCONTINUITY)) {
                discontinuous = true;
            } else if (tag.equals(KEY) && "NONE".equals(item.line().attribute("METHOD"))) {
                state.keySet().removeIf(name -> !name.equals(MAP));
            } else if (tag.equals(KEY) || tag.equals(MAP)) {
                mapKeys = tag.equals(MAP) ? Splice.keysOf(state.values()) : mapKeys;
                String name = Playlist.role(item.line());
                state.remove(name);
                state.put(name, listed);
            } else if (!RENUMBERED.contains(tag) && !item.line().isHeader()) {
                lines.add(item.line());
            }
        }

        private void addSegment(Item item) {
            sourceDiscontinuities += discontinuous ? 1 : 0;
            Entry entry = inRun(sourceSequence);
            if (entry == null && fresh.containsKey(sourceSequence)) {
                entry = newEntry(item);
            }
            if (entry != null) {
                // The encoder's text has one tag for a key or map whose bytes have changed, and players need both.
                spliced |= entry.state.stream().anyMatch(this::isOutdated);
                // ffmpeg and nginx-rtmp forget a discontinuity once its tag has slid out, and a number may not change.
                spliced |= entry.discontinuities != sourceDiscontinuities;
                if (entry.uri.placed == null && !item.gap() && !promises.cover(entry.sequence)) {
                    all.add(made(GAP));
                    lines.add(new PlaylistLine(0, GAP));
                }
                skipped.date(lines);
                boolean showsDate = (sealed.isEmpty() && entries.size() < ALL_DATED)
                        || entry.discontinuous
                        || entry.sequence % DATED_EVERY == 0;
                if (entry.date != null && !isDated && showsDate) {
                    Listed date = made("#" + DATE + ":" + WRITTEN.format(entry.date));
                    lines.addFirst(date.line);
                    all.add(lengthAt, date);
                }
                lines.addAll(0, cues);
                lines.replaceAll(line -> withOffset(line, item.reference()));
                if (isAbridged && entries.isEmpty() && !entry.lines.isEmpty()) {
                    // Its tags are those of all that was left out, of which only a cue can be news.
                    lines.removeIf(line -> !line.tag().equals(CUE));
                    lines.removeAll(entry.lines);
                    lines.addAll(entry.lines);
                }
                entries.add(entry.withLines(lines));
                all.add(entry.uri);
                skipped = new Skipped();
                cues.clear();
            } else {
                hasSkipped = true;
                skipped.add(lines, item.segment().durationMs());
                lines.stream().filter(line -> line.tag().equals(CUE)).forEach(cues::add);
            }
            lines.clear();
            discontinuous = false;
            sourceSequence++;
        }

        private boolean isOutdated(Listed old) {
            Listed now = state.get(Playlist.role(old.line));
            return now != null && now.placed != null && old.placed != null && !now.placed.hasSameBytes(old.placed);
        }

        private Entry newEntry(Item item) {
            Entry last = before;
            long inStep = sourceDiscontinuities + (added == null ? 0 : added);
            long due = restarted || sourceSequence >= owed.from() ? owed.discontinuities() : 0;
            boolean marks = restarted || (last != null && last.discontinuities < due && !discontinuous);
            boolean isSeam = discontinuous || marks;
            // Its own encoder may have marked the same restart.
            boolean isLevel = last == null || (due > 0 && last.discontinuities + (discontinuous ? 1 : 0) >= due);
            seam = last != null && marks ? Seam.MARKED : isLevel ? Seam.JOINED : seam;
            owed = marks || isLevel ? LiveSeams.Owed.NOTHING : owed;
            long sequence = last == null ? sourceSequence : last.sequence + 1;
            long count = last == null ? Math.max(inStep, isSeam ? 1 : 0) : last.discontinuities + (isSeam ? 1 : 0);
            if (last != null && restarted && added != null) {
                long ahead = sourceSequence - last.sourceSequence;
                jumps = inStep > count || (inStep == last.discontinuities && ahead > 1);
                if (jumps) {
                    seam = Seam.JOINED;
                    isSeam = discontinuous;
                    sequence = last.sequence + Math.max(closing == null ? 1 : 2, ahead);
                    count = inStep;
                }
            }
            if (last != null && restarted && leap != null) {
                jumps = leap.isWindowLost();
                fillers = fillersAfter(last, landing);
                sequence += fillers.size();
            } else if (last != null && restarted && !jumps) {
                boolean hasGoneBack = hasTaken
                        && sourceSequence > 1
                        && source.number("EXT-X-MEDIA-SEQUENCE")
                                        + source.segments().size()
                                <= last.sourceSequence;
                long ahead = hasGoneBack && title.hasFallback
                        ? title.seams.clearance(count, sequence - sourceSequence, length)
                        : 0;
                Entry end = Objects.requireNonNullElse(closing, last);
                fillers = Stream.concat(Stream.ofNullable(closing), fillersAfter(end, sourceSequence + ahead).stream())
                        .toList();
                sequence += fillers.size();
            }
            addedDiscontinuities = count - sourceDiscontinuities;
            before = new Entry(
                    sequence,
                    sourceSequence,
                    count,
                    isSeam,
                    List.copyOf(state.values()),
                    mapKeys,
                    List.of(),
                    uriOf(item, sequence),
                    item.segment(),
                    date(item, count));
            restarted = false;
            return before;
        }

        /** One without content must not lead to another's, for not every player heeds a gap. */
        private Listed uriOf(Item item, long sequence) {
            Placed placed = fresh.get(sourceSequence);
            Reference file = item.reference();
            String prefix = prefixes.remove(sourceSequence);
            if (prefix != null) {
                // The next range of its file has another URI, and so cannot do without its offset.
                spliced |= file != null && !file.isWhole();
                return new Listed(
                        item.line()
                                .withUri(Reference.prefixed(
                                        Uris.path(item.line().text().strip()), prefix)),
                        null);
            }
            return placed == null
                            && file != null
                            && file.isWhole()
                            && !promises.cover(sequence)
                            && title.files.has(file.path())
                    ? new Listed(Listed.withVersion(item.line(), LiveFiles.NO_VERSION), null)
                    : Listed.of(item.line(), placed);
        }

        private @Nullable Instant date(Item item, long discontinuities) {
            OptionalLong timestampMs = timestamps.get(sourceSequence);
            if (timestampMs == null || isDated || !(title.needsDates || hasLeapt)) {
                nextDate = null;
                return null;
            }
            Instant date = nextDate;
            if (date == null || restarted) {
                Instant begun = title.dates.begin(source, sourceSequence);
                date = date == null || begun.isAfter(date) ? begun : date;
            }
            Duration duration = LiveDates.lengthOf(item);
            if (timestampMs.isPresent()) {
                date = title.dates.byTimestamp(date, discontinuities, timestampMs.getAsLong(), duration);
            }
            nextDate = date.plus(duration);
            return date;
        }

        /** A range that leans on the one before it would lose its place when that slides out. */
        private static PlaylistLine withOffset(PlaylistLine line, @Nullable Reference reference) {
            boolean leans =
                    line.tag().equals("EXT-X-BYTERANGE") && !line.value().contains("@");
            return leans && reference != null
                    ? new PlaylistLine(0, line.text().strip() + "@" + reference.offset())
                    : line;
        }
    }
}
