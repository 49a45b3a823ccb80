package hearthcast.publisher.hls;

import hearthcast.client.index.Piece;
import hearthcast.client.index.PlaylistLine;
import hearthcast.client.index.Skipped;
import hearthcast.client.index.TitleIndex;
import hearthcast.client.index.TrackLayout;
import hearthcast.client.index.Uris;
import hearthcast.common.io.Crc;
import hearthcast.publisher.hls.LiveHistory.Promises;
import hearthcast.publisher.hls.LiveSeams.Gap;
import hearthcast.publisher.hls.LiveSeams.Landing;
import hearthcast.publisher.live.Adoption;
import hearthcast.publisher.live.Leap;
import hearthcast.publisher.live.LiveDates;
import hearthcast.publisher.live.LiveFiles;
import hearthcast.publisher.live.LiveFiles.Placed;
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
    private static final String TYPE = "EXT-X-PLAYLIST-TYPE";
    private static final Set<String> RENUMBERED = Set.of(
            "EXTM3U", "EXT-X-MEDIA-SEQUENCE", "EXT-X-DISCONTINUITY-SEQUENCE", "EXT-X-TARGETDURATION", "EXT-X-ENDLIST");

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

    /**
     * A line with its final URI, and the bytes behind that.
     *
     * @param promised a key or map of the {@link LiveHistory} that has yet to be read
     */
    record Listed(
            PlaylistLine line,
            @Nullable Placed placed,
            @Nullable Reference promised) {
        Listed(PlaylistLine line, @Nullable Placed placed) {
            this(line, placed, null);
        }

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

        /** Its keys and map that have yet to be read, by {@link LiveTags#useOf}. */
        Map<String, Reference> promisedTags() {
            Map<String, Reference> promised = new HashMap<>();
            for (boolean isOfMap : List.of(false, true)) {
                for (Listed tag : isOfMap ? mapKeys : state) {
                    promised.compute(LiveTags.useOf(tag.line, isOfMap), (_, _) -> tag.promised);
                }
            }
            return promised;
        }

        /** @param change gives what becomes of each of its keys and its map */
        Entry withTags(Function<Listed, Stream<Listed>> change) {
            return new Entry(
                    sequence,
                    sourceSequence,
                    discontinuities,
                    discontinuous,
                    state.stream().flatMap(change).toList(),
                    mapKeys.stream().flatMap(change).toList(),
                    lines,
                    uri,
                    segment,
                    date);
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
    private boolean hasSealedContent;

    /** The encoder's number of the first segment in this run's last playlist, before that was abridged. */
    private long listedFrom = -1;

    /** How many segments the encoder listed when it last dropped one, or 0 if it keeps all. */
    private long slidLength;

    /** What the encoder calls its playlist. Players may count on an event's staying one, whatever it says later. */
    private String type = "";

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

    /** The keys and maps of this run's earlier segments are the {@link LiveHistory}'s to read. */
    private long tagsFrom;

    /** Nothing slides out before the encoder's segment of this number is taken. */
    private long heldUntil = Long.MIN_VALUE;

    private final Sequel sequel = new Sequel();
    private boolean hasLeapt;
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

    /** Whether some segment is no gap. */
    synchronized boolean hasContent() {
        return hasSealedContent || newestEntry() != null;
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
            return entry.with(entry.lines, Listed.of(entry.uri.line, come)).withTags(this::asRead);
        }
        return !promises.cover(entry.sequence) && entry.uri.placed == null
                ? entry.withLines(
                                entry.isPromise()
                                        ? Stream.concat(entry.lines.stream(), Stream.of(new PlaylistLine(0, GAP)))
                                                .toList()
                                        : entry.lines)
                        .withTags(this::asRead)
                : entry;
    }

    /** One that was promised and never read is left out, since players would ask for it though its segments are gaps. */
    private Stream<Listed> asRead(Listed tag) {
        return tag.promised == null
                ? Stream.of(tag)
                : Stream.ofNullable(title.files.find(tag.promised.path(), tag.promised.offset()))
                        .map(placed -> new Listed(tag.line, placed));
    }

    /** By the players' number. Null unless it is listed, and not sealed. */
    @Nullable
    synchronized Entry entry(long sequence) {
        List<Entry> part = run.isEmpty() || sequence < run.getFirst().sequence ? carried : run;
        long at = part.isEmpty() ? -1 : sequence - part.getFirst().sequence;
        return at >= 0 && at < part.size() ? part.get((int) at) : null;
    }

    /**
     * Places the keys and maps, by line, of a playlist whose segments {@code from} to {@code until} are about to be taken.
     *
     * @param paused whether the encoder stood still before them
     */
    LiveTags.Placing placeTags(Playlist source, boolean restarted, boolean paused, long from, long until, long nowMs) {
        tagsFrom = restarted || run.isEmpty() ? from : Math.max(tagsFrom, runStart);
        boolean afterBreak = paused || Breaks.upTo(source, until - 1) > Breaks.upTo(source, from - 1);
        return tags.place(source, restarted, new LiveTags.Span(tagsFrom, from, until, afterBreak), nowMs, number -> {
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
     * @param landing of the first of those, if it begins a run
     * @param remnant what players may have had of the unfinished segment of the run before
     * @param owed what another playlist's restart has brought, if this one has yet to follow
     */
    synchronized void update(
            Playlist source,
            int abridged,
            LiveTags.Placing placedTags,
            List<Taken> taken,
            long until,
            @Nullable Landing landing,
            @Nullable Remnant remnant,
            LiveSeams.Owed owed) {
        long first = source.number("EXT-X-MEDIA-SEQUENCE");
        boolean restarted = landing != null && last() != null;
        boolean jumps = landing != null && landing.jumps();
        settle();
        noteKind(source, first - abridged, until, restarted);
        if (jumps || !keepsAll()) {
            unseal();
        } else if (abridged > 0 && !restarted && first > runStart) {
            sealBefore(first);
        }
        List<Entry> older = new ArrayList<>(carried);
        int runLength = run.size();
        if (restarted) {
            older.addAll(run);
            run = List.of();
            spliced = true;
            if (!jumps) {
                close(older, remnant, Objects.requireNonNull(landing).gaps());
            }
            length = older.size();
        }
        if (run.isEmpty() && !taken.isEmpty()) {
            runStart = taken.getFirst().number;
        }
        Map<Long, Placed> fresh = new HashMap<>();
        taken.forEach(one -> fresh.put(one.number, one.placed));
        Entry last = !run.isEmpty() ? run.getLast() : older.isEmpty() ? null : older.getLast();
        Reading reading = new Reading(source, placedTags, fresh, last, landing);
        reading.owed = owed;
        reading.isAbridged = abridged > 0;
        taken.forEach(one -> reading.timestamps.put(one.number, one.timestampMs));
        upTo(source, until - first).forEach(reading::add);
        if (reading.entries.isEmpty() && last != null) {
            return;
        }

        // Players of an undated playlist find their place by a segment that they have had, so an outage must not push
        // out all.
        boolean crowdsOut = restarted
                ? taken.size() > Math.max(1, runLength - LEAST_HELD)
                : runLength > LEAST_HELD && taken.size() >= LEAST_HELD && first >= run.getLast().sourceSequence;
        if (crowdsOut && !jumps && !reading.isDated) {
            heldUntil = until + Math.max(LEAST_HELD, HELD_S / Math.max(1, targetDurationS));
            spliced = true;
        } else if (restarted) {
            heldUntil = Long.MIN_VALUE;
        }
        run.stream()
                .filter(entry -> entry.sequence < reading.entries.getFirst().sequence)
                .forEach(older::add);
        long room = jumps ? 0 : room(first, until, reading.entries.size());
        carried = without(older, (int) Math.max(0, older.size() - room));
        length = jumps ? 0 : length;
        run = reading.entries;
        spliced |= (reading.hasSkipped && !run.isEmpty())
                || !carried.isEmpty()
                || (type.equals("EVENT") && !source.has(TYPE));
        asWritten = reading.all;
        trailer = reading.lines;
        targetDurationS = Math.max(targetDurationS, source.number("EXT-X-TARGETDURATION"));
        if (maySeal()
                && carried.size()
                        >= PageSizes.here().unsealed() + PageSizes.here().abridged()) {
            sealBefore(Long.MIN_VALUE);
        }
    }

    /** How many segments stay before the {@code listed} ones of this run. Nothing else makes the window shorter, but a jump. */
    private long room(long first, long until, int listed) {
        if (keepsAll()) {
            return Long.MAX_VALUE;
        }
        // As many stay as the encoder still lists before this run, or as fill the window that players had.
        long wanted = Math.max(0, Math.max(runStart - first, (long) length - listed));
        return until <= heldUntil ? Math.max(wanted, MOST_HELD) : first > runStart ? 0 : wanted;
    }

    /**
     * Whether it is an event, whose past only grows. One need not say so, and with {@code -hls_list_size 0} does not. So it is one
     * until its encoder is seen to drop a segment, and a restart does not count as that.
     */
    synchronized boolean keepsAll() {
        return slidLength == 0 || saysEvent();
    }

    static boolean saysEvent(String published) {
        return published.contains("#" + TYPE + ":EVENT");
    }

    synchronized boolean saysEvent() {
        return type.equals("EVENT") || type.equals("VOD");
    }

    private void noteKind(Playlist source, long first, long until, boolean restarted) {
        PlaylistLine stated = source.find(TYPE);
        type = type.equals("EVENT") ? type : stated == null ? "" : stated.value();
        // A run of one segment may have been followed by another, at the next number.
        boolean isCertain = slidLength > 0 || until - first > 1 || first - runStart > 1;
        if (!restarted && listedFrom >= 0 && first > listedFrom && isCertain) {
            if (slidLength == 0 && type.equals("EVENT")) {
                title.notices.accept(path + " has said that it is an EVENT, so players keep the segments that it drops;"
                        + " for a channel without an end, leave that tag out and unpublish it first");
            }
            slidLength = Math.max(1, until - first);
        } else if (until - first > 2 * slidLength) {
            slidLength = 0;
        }
        listedFrom = first;
    }

    /** Whether a listing of so many segments, none of which players have had, may be the last one's after it has slid. */
    synchronized boolean maySlideTo(int listed, boolean othersSlide) {
        Entry last = last();
        long before = last == null
                ? 0
                : listedFrom >= 0
                        ? last.sourceSequence + 1 - listedFrom
                        : slidLength > 0 ? slidLength : last.sequence + 1 - firstSequence();
        // One that has not been seen to slide may be an event that does not say so, if it begins where encoders do.
        boolean maySlide = slidLength > 0 || (!saysEvent() && (othersSlide || before <= 1 || firstSequence() > 1));
        return maySlide && listed > before / 2;
    }

    /** The encoder has dropped segments that this window has not seen. */
    synchronized void onSlidPast(int listed) {
        slidLength = listed;
    }

    /** How many segments it lists, but for sealed ones. */
    synchronized int length() {
        return carried.size() + run.size();
    }

    /** For a successor's {@link #adopt}. */
    synchronized long slidLength() {
        return slidLength;
    }

    /** The players' number of its oldest segment. */
    synchronized long firstSequence() {
        List<Entry> oldest = carried.isEmpty() ? run : carried;
        return !sealed.isEmpty() ? sealed.firstSequence() : oldest.isEmpty() ? 0 : oldest.getFirst().sequence;
    }

    /** Its newest segment, which may be a gap. */
    @Nullable
    synchronized Entry last() {
        List<Entry> newest = run.isEmpty() ? carried : run;
        return newest.isEmpty() ? null : newest.getLast();
    }

    /** Whether nothing that it has is to change or to slide out, as far as can be told. */
    synchronized boolean maySeal() {
        return title.maySeal()
                && keepsAll()
                && !run.isEmpty()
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
            hasSealedContent |= entry.uri.placed != null;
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
        hasSealedContent = false;
        return entries;
    }

    /** Adds what comes between these and the next run. */
    private void close(List<Entry> entries, @Nullable Remnant remnant, List<Gap> gaps) {
        if (remnant != null) {
            Entry gap = gapAfter(entries.getLast(), new Gap(1, entries.getLast().discontinuities));
            entries.add(remnant.media().length == 0 ? gap : unfinished(gap, remnant));
        }
        gaps.forEach(gap -> entries.add(gapAfter(entries.getLast(), gap)));
    }

    private static Entry gapAfter(Entry last, Gap gap) {
        return new Entry(
                last.sequence + 1,
                last.sequence + 1,
                gap.discontinuities(),
                gap.discontinuities() > last.discontinuities,
                last.state,
                last.mapKeys,
                List.of(new PlaylistLine(0, GAP), lengthTag(gap.durationMs())),
                made(PlaylistReader.gapLike(last.uri.line.text())),
                new Segment(null, 0, gap.durationMs(), true),
                null);
    }

    private Entry unfinished(Entry gap, Remnant remnant) {
        String uri = Reference.prefixed(
                gap.uri.line.text(), "unfinished-" + Integer.toHexString(Crc.of(remnant.media())) + "-");
        Reference file = Reference.whole(Reference.Kind.SEGMENT, Locator.folderOf(path) + uri, null, path);
        return new Entry(
                gap.sequence,
                gap.sourceSequence,
                gap.discontinuities,
                false,
                gap.state,
                gap.mapKeys,
                List.of(lengthTag(remnant.durationMs())),
                Listed.of(new PlaylistLine(0, uri), title.files.placeAside(file, remnant.media())),
                new Segment(file, 0, remnant.durationMs(), false),
                null);
    }

    private static PlaylistLine lengthTag(int durationMs) {
        return new PlaylistLine(0, "#EXTINF:" + BigDecimal.valueOf(durationMs, 3) + ",");
    }

    /** How many adopted segments have content, without the first after each seam, which may repeat a moment. */
    long adoptedMoments() {
        return carried.stream()
                .filter(entry -> entry.uri.placed != null && !entry.discontinuous)
                .count();
    }

    /**
     * The encoder's segment of this number was the first that the last update took at the edge.
     *
     * @param had the players' number up to which those who watched before a leap may have had the moments
     */
    void onTaken(long number, long had) {
        Entry entry = inRun(number);
        if (entry != null) {
            sequel.putOff(had + 1);
            sequel.onTaken(entry.sequence, run.getLast().sequence);
        }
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
        type = saysEvent(earlier.text()) ? "EVENT" : type;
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
            } else if (file != null) {
                placedTags.put(
                        item.line().number(),
                        placed == null ? new Listed(item.line(), null, file) : Listed.of(item.line(), placed));
            }
        }
        promises = Promises.ALL; // Its gaps are marked already.
        Reading reading = new Reading(published, new LiveTags.Placing(placedTags, Map.of()), segments, null, null);
        published.items().forEach(reading::add);
        return reading;
    }

    /** Starts from the text that another publisher gave players, whose files have been adopted, and returns its segments. */
    List<Entry> adopt(String text, long itsSlidLength, Adoption from) {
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
        hasLeapt = ahead != null;
        slidLength = itsSlidLength;
        PlaylistLine stated = published.find(TYPE);
        type = stated == null ? "" : stated.value();
        targetDurationS = published.number("EXT-X-TARGETDURATION");
        return carried;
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
            sequel.note(title.notes, path, firstSequence(), end, from -> {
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
        List<PlaylistLine> header = new ArrayList<>();
        asWritten.stream().map(Listed::line).filter(PlaylistLine::isHeader).forEach(header::add);
        if (type.equals("EVENT") && header.stream().noneMatch(line -> line.tag().equals(TYPE))) {
            header.add(new PlaylistLine(0, "#" + TYPE + ":" + type));
        }
        return header;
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
        private LiveSeams.Owed owed = LiveSeams.Owed.NOTHING;

        /** By the encoder's number; null for a gap. */
        private final Map<Long, Placed> fresh;

        private final boolean isDated;

        /** The cues among segments that players do not get. They may be about later ones. */
        private final List<PlaylistLine> cues = new ArrayList<>();

        private @Nullable Entry before;
        private long sourceDiscontinuities;
        private boolean hasSkipped;
        private boolean isAbridged;

        /** Of the next new segment, if that begins a run. */
        private @Nullable Landing landing;

        private long sourceSequence;
        private boolean discontinuous;
        private Skipped skipped = new Skipped();

        Reading(
                Playlist source,
                LiveTags.Placing placedTags,
                Map<Long, Placed> fresh,
                @Nullable Entry before,
                @Nullable Landing landing) {
            this.source = source;
            this.landing = landing;
            this.isDated = source.has(DATE);
            this.sourceDiscontinuities = source.number("EXT-X-DISCONTINUITY-SEQUENCE");
            this.placedTags = placedTags;
            this.fresh = fresh;
            this.before = before;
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
                spliced |= entry.state.stream().anyMatch(tag -> tag.promised != null || isOutdated(tag));
                // ffmpeg and nginx-rtmp forget a discontinuity once its tag has slid out, and a number may not change.
                spliced |= entry.discontinuities != sourceDiscontinuities || entry.sequence != sourceSequence;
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
            Landing start = landing;
            boolean isSeam = discontinuous;
            long sequence = sourceSequence;
            long count = sourceDiscontinuities;
            if (start != null) {
                isSeam = start.isMarked();
                sequence = start.sequence();
                count = start.discontinuities();
            } else if (last != null) {
                isSeam |= sourceSequence >= owed.from() && last.discontinuities < owed.discontinuities();
                sequence = last.sequence + 1;
                count = last.discontinuities + (isSeam ? 1 : 0);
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
            landing = null;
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
            if (date == null || landing != null) {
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
