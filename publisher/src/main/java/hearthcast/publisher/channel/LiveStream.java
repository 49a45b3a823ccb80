package hearthcast.publisher.channel;

import hearthcast.BadInput;
import hearthcast.client.index.MixedTracks;
import hearthcast.client.index.Pages;
import hearthcast.client.index.Piece;
import hearthcast.client.index.PlaylistLine;
import hearthcast.client.index.TitleIndex;
import hearthcast.client.index.TrackLayout;
import hearthcast.client.index.TrackParts;
import hearthcast.common.process.Ambient;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Title;
import hearthcast.core.catalog.Track;
import hearthcast.publisher.channel.ListingGate.Ground;
import hearthcast.publisher.live.Adoption;
import hearthcast.publisher.live.Joint;
import hearthcast.publisher.live.Leap;
import hearthcast.publisher.live.LiveEnv;
import hearthcast.publisher.live.LiveFiles;
import hearthcast.publisher.live.LiveTitle;
import hearthcast.publisher.live.LiveTrack;
import hearthcast.publisher.live.Stowage;
import hearthcast.publisher.read.Input;
import hearthcast.publisher.read.Mpd;
import hearthcast.publisher.read.PlaylistReader;
import hearthcast.publisher.read.PublishedNames;
import hearthcast.publisher.upload.Destination;
import hearthcast.publisher.upload.EditionPart;
import hearthcast.publisher.upload.Superseded;
import hearthcast.server.control.Predecessor;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Follows the manifests that an encoder keeps writing. Each change sends the new segments, then an index that lists
 * them, so no manifest ever names a segment that the origin lacks. The caller supplies the time and calls
 * {@link #poll} again and again, from one thread.
 */
public final class LiveStream {
    /** Holds the end back for {@link #BREAK_MS} and the time that a restarted encoder needs for its first segment. */
    public static final long USUAL_END = -1;

    /** An end that waits shows life so seldom that a standby with further segments still takes over. */
    static final int LIFE_SIGN_SEGMENTS = 2;

    private static final long BREAK_MS = 10_000;

    /** How long renditions that have not appeared are waited for, before players are offered the others. */
    private static final long LADDER_PATIENCE_MS = 20_000;

    /** Of a longer time between two looks at the source, the rest was spent paused or waiting for the origins. */
    private static final long LONGEST_TRY_MS = 3_000;

    private static final long TRIM_EVERY_MS = 30_000;

    /** A low-latency source's renditions are taken as each ends, a frame or two apart. One index is enough for them all. */
    private static final long GATHER_MS = 100;

    /** A programme's id is below this, so that any reader of JSON holds it exactly. */
    private static final long PROGRAMMES = 1L << 53;

    private static final String TERM_NOTE = "term";

    /** It has to go on as another programme, to which the past is then joined. */
    static final class Reshaped extends IOException {
        private static final long serialVersionUID = 1;

        Reshaped() {
            super("the encoder has changed between a lone playlist and a ladder");
        }
    }

    private final LiveEnv env;
    private final LiveTitle live;
    private final LiveSource source;
    private final LiveIndexes indexes = new LiveIndexes();
    private final Pager pager;
    private final Mending mending;
    private final Deque<List<EditionPart>> unsent = new ArrayDeque<>();
    private final long endAfterMs;
    private final Consumer<String> notices;

    /** What players will see is told once it is sent, since another publisher may have taken over meanwhile. */
    private final Queue<String> untold = new ConcurrentLinkedQueue<>();

    private @Nullable LiveListing listing;
    private Map<String, String> published = Map.of();
    private LiveFiles.Retained retained = new LiveFiles.Retained(Map.of(), List.of());
    private Pager.@Nullable Paged last;

    /** The last that players may have seen. Unlike a later one, it names only segments that origins have confirmed. */
    private Pager.@Nullable Paged offered;

    /** The last that it has stored in its present edition. */
    private Mending.@Nullable Confirmed confirmed;

    /** See {@link IndexAge}: the note, and the newest segments when it was made. */
    private String clocks = "";

    private long lateMs;

    private List<LiveTrack.Taken> clocked = List.of();

    private @Nullable Prologue prologue;
    private boolean isEndAudited;
    private long indexedAtMs;
    private boolean isListed;
    private int term;
    private int offeredIndexes;
    private int offeredTracks;
    private @Nullable Long playableSinceMs;
    private long changedAtMs;
    private long dirtySinceMs;

    /** For how long it has tried to take a listed segment, with no other read or taken. */
    private long stuckMs;

    private long refreshedAtMs;

    private long sentAtMs;
    private long trimmedAtMs;

    /** By rendition. Trims are a turn behind, since homes may still go by an earlier index. */
    private Map<Integer, Long> oldestAtLastTrim = Map.of();

    private boolean dirty;
    private boolean ended;

    public LiveStream(Path manifest, long endAfterMs, Consumer<String> notices) {
        this(Input.of(manifest), endAfterMs, notices);
    }

    /**
     * @param endAfterMs how long the encoder's end is held back, in case it is only restarting, or {@link #USUAL_END}
     * @param notices hears of restarts, gaps and files that could not be read, from any thread
     */
    public LiveStream(Input input, long endAfterMs, Consumer<String> notices) {
        this(input, endAfterMs, LiveEnv.SYSTEM, notices);
    }

    public LiveStream(Input input, long endAfterMs, LiveEnv env, Consumer<String> notices) {
        this.env = env;
        this.live = new LiveTitle(input, env.calendar(), untold::add);
        this.notices = notices;
        this.source = new LiveSource(live);
        this.pager = new Pager(live.files, live.stowage);
        this.mending = new Mending(live, source, pager, env.background());
        this.endAfterMs = endAfterMs;
    }

    /** The paths of the top manifests, under the title's URL. */
    public List<String> entries() {
        return source.entries();
    }

    /** A fresh view of the same source, to look at and never to take from. Its folder need not be there just now. */
    LiveSource newLookout() {
        LiveTitle lookout = new LiveTitle(live.source, live.calendar, _ -> {});
        lookout.isLookout = true;
        return new LiveSource(lookout);
    }

    /** Call before it reads anything, if its programme is to go on without some of its channel's past. */
    LiveStream awaiting(@Nullable Prologue past) {
        prologue = past;
        live.needsRoom = past != null;
        return this;
    }

    @Nullable
    Prologue prologue() {
        return prologue;
    }

    /**
     * Call after a poll that has sent all. Once the prologue has been found, it gives a stream that has it too, and that has to go on
     * in a new edition. This one is none the worse if that comes to nothing.
     */
    @Nullable
    LiveStream reunite(Reunion reunion, Supplier<LiveStream> streams, Destination destination, long nowMs)
            throws IOException {
        Reunion.Outcome outcome =
                prologue == null || source.hasEnded() || source.isInTurn() || !prologue.equals(Prologue.of(lastIndex()))
                        ? null
                        : reunion.poll(live, listing().title().id(), Objects.requireNonNull(last), nowMs);
        if (outcome == null) {
            return null;
        }
        TitleIndex joined = outcome.joined();
        if (joined == null) {
            prologue = outcome.rest();
            dirty = true;
            published = Map.of();
            return null;
        }
        LiveStream fresh = streams.get();
        fresh.live.reserveTracks(outcome.tracks());
        return leapTo(fresh, Joint.numberedOn(joined, lastIndex(), fresh.live.files), destination, false, nowMs);
    }

    LiveTitle live() {
        return live;
    }

    LiveSource source() {
        return source;
    }

    /** Takes segments without sending anything, and tells whether players could start on it. */
    boolean prepare(long nowMs) {
        boolean ready = refresh(nowMs);
        tell();
        return ready;
    }

    /** Gives up the segments taken since the last call, after which it must not be started. */
    List<EditionPart> dropTaken() {
        return live.files.takeUnsent();
    }

    private void tell() {
        for (String notice = untold.poll(); notice != null; notice = untold.poll()) {
            notices.accept(notice);
        }
    }

    private boolean refresh(long nowMs) {
        boolean changed = source.take(nowMs);
        dirtySinceMs = dirty ? dirtySinceMs : nowMs;
        dirty |= changed;
        changedAtMs = changed ? nowMs : changedAtMs;
        boolean hasMoved = live.hasReadOn.getAndSet(false) || changed;
        boolean isStuck = !hasMoved && (source.hasUntaken() || mending.isBusy());
        stuckMs = isStuck ? stuckMs + Math.min(nowMs - refreshedAtMs, LONGEST_TRY_MS) : 0;
        refreshedAtMs = nowMs;
        if (!source.isReady(true)) {
            return false;
        }
        playableSinceMs = playableSinceMs == null ? Long.valueOf(nowMs) : playableSinceMs;
        return nowMs - playableSinceMs >= LADDER_PATIENCE_MS || source.isReady(false);
    }

    /** Why none of it can be played, if something cannot be read. */
    @Nullable
    RuntimeException problem() {
        return playableSinceMs != null ? null : source.problem();
    }

    /** Sends the first window and lists the title, as a new programme. What it cannot finish sending is deleted. */
    public Title start(Destination destination, String name, long nowMs) throws IOException {
        return start(new ListingGate(destination, name), null, Ground.ANOTHER_EVENT, nowMs);
    }

    /** @param after what it carries on, if it has moved to an edition */
    Title start(ListingGate gate, @Nullable Predecessor after, Ground ground, long nowMs) throws IOException {
        try {
            return offer(gate, after, ground, nowMs);
        } catch (IOException e) {
            if (!unsent.isEmpty()) {
                gate.destination().catalogue().discard(listing().title().id(), e);
            }
            throw e;
        }
    }

    /** The same, but after a failure the next call takes up where it left off. */
    Title offer(ListingGate gate, @Nullable Predecessor after, Ground ground, long nowMs) throws IOException {
        Destination destination = gate.destination();
        if (!hasEdition()) {
            if (playableSinceMs == null && !prepare(nowMs) && playableSinceMs == null) {
                throw Objects.requireNonNullElse(
                        problem(), new BadInput(entries().getFirst() + " lists no segments"));
            }
            begin(destination, gate.name(), nowMs);
        }
        if (published.isEmpty()) {
            snapshot(destination, nowMs);
        }
        flush(destination, nowMs);
        gate.list(edition(), described().tracks(), after, ground);
        destination.catalogue().awaitPlayers();
        isListed = true;
        return listing().title();
    }

    /** Gives a new programme its edition. Polls then send to that, though nobody can see it yet. */
    void begin(Destination destination, String name, long nowMs) throws IOException {
        live.parts.seekAdmission(destination.catalogue(), Runnable::run, nowMs);
        int id = destination.catalogue().newTitleId(name);
        List<Track> tracks = LiveListing.describe(live.tracks(), tracks(), List.of());
        Title title = new Title(id, name, tracks, true, 0, 0)
                .withProgramme(Ambient.here().draw(1, PROGRAMMES));
        listing = new LiveListing(title, env.background(), live.notices);
        mending.onNewProgramme(nowMs);
        // Until now nothing could be sent, and so no more than a batch could be taken.
        stuckMs = 0;
        changedAtMs = nowMs;
        trimmedAtMs = nowMs;
        sentAtMs = nowMs;
    }

    /** Its edition, with the tracks as they are now. */
    Title described() {
        Title title = listing().title();
        return title.withTracks(LiveListing.describe(live.tracks(), tracks(), title.tracks()));
    }

    Recording recording() {
        return new Recording(
                listing().title().id(), Objects.requireNonNull(last).whole());
    }

    Title edition() {
        return listing().title();
    }

    boolean hasEdition() {
        return listing != null;
    }

    /**
     * Takes up another publisher's edition where that left off, in place of {@link #start}. Nothing may be sent until {@link
     * #writeInTerm} or {@link #moveTo} has said where. The pieces name their edition, since that may be a new one.
     *
     * @param newest the key of the last segment that the origins hold of each track
     */
    void adopt(Destination destination, Title title, Adoption from, Map<Integer, Long> newest, long nowMs)
            throws IOException {
        TitleIndex index = from.index();
        last = Pager.Paged.of(index);
        offered = last;
        clocks = index.notes().getOrDefault(IndexAge.NOTE, "");
        lateMs = IndexAge.lateMs(index);
        prologue = Prologue.first(Prologue.of(index), prologue);
        pager.adopt(index);
        live.stayBehindAs(index.notes());
        live.reserveTracks(title.tracks().size());
        index.keys(title.id())
                .mapToInt(SegmentKey::track)
                .filter(track -> track != TrackLayout.KEY_TRACK)
                .max()
                .ifPresent(track -> live.reserveTracks(track + 1));
        live.files.adopt(index.inheritedFrom(title.id()), longestPlaylistMs(index));
        for (long key : newest.values()) {
            int track = SegmentKey.track(key);
            if (track == TrackLayout.INDEX_TRACK) {
                indexes.onStored(SegmentKey.sequence(key));
            } else if (track == TrackLayout.DELTA_TRACK && title.tracks().size() <= track) {
                indexes.onStored(SegmentKey.sequence(key));
                indexes.startDeltas();
            } else if (track == TrackLayout.ASSET_TRACK || track == TrackLayout.KEY_TRACK) {
                live.files.onStored(track, SegmentKey.sequence(key));
            } else {
                live.reserveTracks(track + 1);
                adoptNewest(destination, key);
            }
        }
        listing = new LiveListing(title, env.background(), live.notices);
        source.adopt(from);
        offeredIndexes = indexes.next();
        live.parts.adopt(title, index, destination.store());
        live.notes.putAll(MixedTracks.note(title, index.rungs(), index.notes()));
        live.parts.startAfter(indexes.next());
        changedAtMs = nowMs;
        trimmedAtMs = nowMs;
        sentAtMs = nowMs;
    }

    /** For a plain start, which may follow the repair of a packager whose files grew late. */
    void returnToEdge() {
        live.stayBehindAs(Map.of());
    }

    /** Has an adopted stream go on in its edition, or says that the edition it has moved to is listed. */
    void writeInTerm(int claimed) {
        term = claimed;
        isListed = true;
        // Until now nothing could be mended.
        stuckMs = mending.isBusy() ? 0 : stuckMs;
    }

    /** Goes on with the same programme in an edition that has yet to be listed, and returns that. */
    Title moveTo(int edition) {
        Title earlier = listing().title();
        live.files.leave(
                earlier.id(),
                unsent.stream()
                        .filter(batch -> batch.getFirst().track() != TrackLayout.INDEX_TRACK)
                        .flatMap(List::stream)
                        .toList());
        unsent.clear();
        pager.leave();
        live.parts.startAfter(indexes.next());
        mending.onNewEdition();
        published = Map.of();
        dirty = true;
        ended = false;
        isEndAudited = false;
        confirmed = null;
        isListed = false;
        listing = new LiveListing(
                new Title(edition, earlier.name(), earlier.tracks(), true, 0, 0).withProgramme(earlier.programme()),
                env.background(),
                live.notices);
        return listing.title();
    }

    /** That in which the adopted index was written. A publisher of 0.5.0 does not say, and is taken for the edition's first. */
    int adoptedTerm() {
        return Integer.parseInt(lastIndex().notes().getOrDefault(TERM_NOTE, "0"));
    }

    /** Whether players of its playlists can go back to its start, or at least so far. */
    boolean keepsPast(long leastMs) {
        return keepsPast(lastIndex(), leastMs);
    }

    private static boolean keepsPast(TitleIndex index, long leastMs) {
        return longestPlaylistMs(index) >= leastMs
                || index.playlists().values().stream().anyMatch(text -> text.contains("#EXT-X-PLAYLIST-TYPE:EVENT"));
    }

    /** The same for players of any of its manifests. */
    static boolean hasLongPast(TitleIndex index, long leastMs) {
        return keepsPast(index, leastMs)
                || index.playlists().entrySet().stream()
                        .filter(manifest -> TitleIndex.isMpd(manifest.getValue()))
                        .map(manifest -> new Mpd(
                                manifest.getKey(),
                                manifest.getValue().getBytes(StandardCharsets.UTF_8),
                                new PublishedNames(manifest.getKey()),
                                null))
                        .anyMatch(mpd -> mpd.millis(mpd.root(), "timeShiftBufferDepth", leastMs) >= leastMs);
    }

    /** Without its sealed past. */
    TitleIndex lastIndex() {
        return Objects.requireNonNull(last).recent();
    }

    /** Whether its encoder has gone from a lone playlist to a ladder, or back, and that index has a past that would be lost. */
    boolean isReshaped(TitleIndex index) {
        return source.hasOtherShapeThan(index)
                && (!index.pages().isEmpty() || hasLongPast(index, 2 * LiveChannel.RETURN_MS));
    }

    /**
     * Call once it has taken a segment after the index that it adopted. Whether that has promised a past which its encoder did not make,
     * while this one lists more than was read. A leap to all of its listing then keeps those moments.
     */
    boolean hasFullerPast() {
        TitleIndex adopted = lastIndex();
        return !adopted.promising().isEmpty()
                && !hasMpd()
                && !source.continuesAdopted()
                && source.files().count()
                        > adopted.files().values().stream()
                                .mapToLong(List::size)
                                .sum();
    }

    /** Whether players get an MPD of it. */
    boolean hasMpd() {
        return lastIndex().playlists().values().stream().anyMatch(TitleIndex::isMpd);
    }

    /** Has a fresh stream carry this one's programme on, after a {@link Leap}. */
    LiveStream leapTo(LiveStream fresh, Destination destination, boolean isWindowLost, long nowMs) throws IOException {
        return leapTo(fresh, Objects.requireNonNull(offered).whole(), destination, isWindowLost, nowMs);
    }

    private LiveStream leapTo(
            LiveStream fresh, TitleIndex own, Destination destination, boolean isWindowLost, long nowMs)
            throws IOException {
        long ageMs = IndexAge.missedMs(
                own, destination.store().clocks(listing().title().id()), env.calendar());
        Adoption from =
                new Adoption(own, 0, env.calendar().millis(), Leap.fromOwn(env.calendar(), own, ageMs, isWindowLost));
        fresh.adopt(destination, listing().title(), from, Map.of(), nowMs);
        return fresh;
    }

    /** Whether it has something for players that they have not had: a segment, or the end. */
    boolean hasNews(long nowMs) {
        return hasTaken() || isEnding(nowMs);
    }

    boolean hasTaken() {
        return tracks().stream().anyMatch(track -> !track.run().isEmpty());
    }

    /** The end also waits for listed segments. One that cannot be read gets as long as an encoder does to return. */
    boolean isEnding(long nowMs) {
        long usualMs = BREAK_MS + 2L * source.segmentMs();
        return source.hasEnded()
                && nowMs - changedAtMs >= (endAfterMs == USUAL_END ? usualMs : endAfterMs)
                && ((!source.hasUntaken() && !(isListed && mending.isBusy())) || stuckMs >= usualMs);
    }

    /** Publishes whatever is new, and tells whether the stream goes on. After a failure, the next call takes up where it left off. */
    public boolean poll(Destination destination, long nowMs) throws IOException {
        return poll(destination, nowMs, () -> true);
    }

    /** @param mayEnd asked whenever the end is due */
    boolean poll(Destination destination, long nowMs, BooleanSupplier mayEnd) throws IOException {
        flush(destination, nowMs);
        if (ended) {
            return false;
        }
        live.hasFallback = destination.catalogue().hasFallback(listing().title().id());
        if (!live.files.knowsStock()) {
            live.files.onStock(
                    term == 0
                            ? Set.of()
                            : destination.store().stock(listing().title().id()));
        }
        if (isListed && confirmed != null) {
            mending.poll(destination.store(), confirmed, nowMs);
        }
        refresh(nowMs);
        if (dirty && last != null && isReshaped(lastIndex())) {
            throw new Reshaped();
        }
        boolean awaitsControl = hasUnlistedTrack();
        ended = !awaitsControl && isEndDue(destination, nowMs) && mayEnd.getAsBoolean();
        // Standbys would take a publisher that holds its end back for dead, and then each other.
        boolean showsLife = source.hasEnded()
                && (mending.isBusy() || awaitsControl)
                && nowMs - indexedAtMs >= (long) LIFE_SIGN_SEGMENTS * source.segmentMs();
        if (mending.pollNeedsIndex() || showsLife) {
            dirty = true;
            published = Map.of();
        }
        if (ended && source.hasUntaken()) {
            untold.add("The stream ends without its last segments, which could not be read");
        }
        if (ended) {
            mending.tellOfLosses();
            live.files.endTracks();
        }
        boolean gathers = nowMs - dirtySinceMs < GATHER_MS && live.parts.isSegmentDue();
        if ((dirty && !gathers) || ended || listing().title().tracks().size() != offeredTracks) {
            snapshot(destination, nowMs);
        } else {
            unsent.addAll(EditionPart.batches(live.files.takeUnsent()));
        }
        flush(destination, nowMs);
        tell();
        if (isListed) {
            live.parts.seekAdmission(destination.catalogue(), env.background(), nowMs);
            live.parts.open(listing().title(), indexes.next(), destination.store()::putParts);
            listing().update(destination.catalogue(), live.tracks(), tracks(), source.segmentMs(), nowMs);
        }
        if (nowMs - trimmedAtMs >= TRIM_EVERY_MS) {
            trimmedAtMs = nowMs;
            trim(destination);
        }
        return !ended;
    }

    /** Homes refuse its segments until control has it, and after the end nobody would tell control. */
    private boolean hasUnlistedTrack() {
        int listed = listing().title().tracks().size();
        return isListed && tracks().stream().anyMatch(track -> track.track() >= listed && track.hasHadSegments());
    }

    /** A listed edition is audited once more first. One that carries a programme on cannot be until it is listed. */
    private boolean isEndDue(Destination destination, long nowMs) {
        if (isEndAudited && !source.hasEnded()) {
            isEndAudited = false;
            mending.onNoEnd(nowMs);
        }
        if (!isListed || !isEnding(nowMs)) {
            return isEnding(nowMs) && !mending.isBusy();
        }
        if (!isEndAudited && confirmed != null) {
            isEndAudited = true;
            mending.beforeEnd(destination.store(), confirmed, nowMs);
        }
        return isEndAudited && isEnding(nowMs);
    }

    /** A line for the operator. */
    public String status() {
        long newest = tracks().stream()
                .filter(track -> !track.run().isEmpty())
                .mapToLong(track -> track.run().lastKey())
                .findFirst()
                .orElse(0);
        return "Live: " + entries().getFirst() + " has reached segment " + newest;
    }

    /** The last segment that players got shows where the encoder goes on. Later ones were stored and never listed. */
    private void adoptNewest(Destination destination, long newest) throws IOException {
        int track = SegmentKey.track(newest);
        long listed = live.files
                .newestOn(track)
                .map(piece -> piece.key(SegmentKey.title(newest)))
                .orElse(newest);
        live.files.onStored(track, SegmentKey.sequence(newest));
        for (int sequence = SegmentKey.sequence(listed); sequence <= SegmentKey.sequence(newest); sequence++) {
            long key = sequence == SegmentKey.sequence(listed) ? listed : SegmentKey.withSequence(newest, sequence);
            byte[] content = destination.store().read(key);
            if (content != null) {
                live.files.adopt(key, content);
            }
        }
        for (Piece gain : live.files.gains(track, SegmentKey.sequence(newest))) {
            byte[] rest = destination.store().read(gain.key(SegmentKey.title(newest)));
            if (rest != null) {
                live.files.addRest(track, rest);
            }
        }
    }

    /** The last of these indexes, without its pages, unless no origin in reach has it. */
    static @Nullable TitleIndex readHead(Destination destination, Map<Integer, Long> newest) throws IOException {
        Long key = newest.get(TrackLayout.INDEX_TRACK);
        byte[] bytes = key == null ? null : destination.store().read(key);
        return bytes == null ? null : TitleIndex.fromBytes(bytes);
    }

    static long longestPlaylistMs(TitleIndex index) {
        return durations(index.playlists())
                .mapToLong(durations -> Math.round(durations.getSum() + Math.max(0, durations.getMax())))
                .max()
                .orElse(0);
    }

    private static Stream<DoubleSummaryStatistics> durations(Map<String, String> playlists) {
        return playlists.values().stream()
                .map(text -> PlaylistLine.split(text).stream()
                        .filter(line -> line.tag().equals("EXTINF"))
                        .mapToDouble(line -> 1000 * PlaylistReader.number(line.value()))
                        .summaryStatistics());
    }

    private List<LiveTrack> tracks() {
        return source.tracks();
    }

    private LiveListing listing() {
        return Objects.requireNonNull(listing, "the stream has not been started");
    }

    private void snapshot(Destination destination, long nowMs) throws IOException {
        noteClocks(destination);
        dirty = false;
        offeredTracks = listing().title().tracks().size();
        Map<String, String> texts = source.render(ended, offeredTracks);
        LiveFiles.Retained kept = live.files.retained(nowMs);
        // A promised segment changes no text when it comes.
        boolean hadPromised = last != null && !lastIndex().promising().isEmpty();
        if (texts.equals(published) && !live.files.hasUnsent() && !hadPromised) {
            return;
        }
        retained = kept;
        published = texts;
        indexedAtMs = nowMs;
        List<TitleIndex.Rung> rungs = LiveListing.watched(tracks()).stream()
                .filter(rung -> rung.track() < offeredTracks)
                .toList();
        Map<String, String> notes = new HashMap<>(live.files.notes());
        live.notes.putAll(MixedTracks.note(listing().title(), rungs, live.notes));
        notes.putAll(live.notes);
        notes.putAll(live.parts.records(listing().title(), ended));
        if (listing().title().hasParts() && !ended) {
            List<Integer> current = tracks().stream().map(LiveTrack::track).toList();
            notes.putAll(TrackParts.notes(
                    texts,
                    path -> live.stowage.segmentsMarked(path, texts.getOrDefault(path, "")),
                    live.parts.stated(listing().title(), current, indexes.next())));
        }
        notes.put(TERM_NOTE, Integer.toString(isListed ? term : 0));
        if (!clocks.isEmpty()) {
            notes.put(IndexAge.NOTE, clocks);
        }
        if (lateMs > 0) {
            notes.put(IndexAge.LATE_NOTE, Long.toString(lateMs));
        }
        if (prologue != null && prologue.lacksBeginning()) {
            Map<String, String> whole = new HashMap<>(texts);
            whole.replaceAll((path, text) -> Stowage.expand(text, live.stowage.pagesOf(path)));
            long listedMs =
                    durations(whole).mapToLong(all -> (long) all.getSum()).max().orElse(0);
            prologue = prologue.begun(new Prologue.Beginning(
                    listing().title().id(), listedMs + lateMs, env.calendar().millis(), clocks));
        }
        Prologue.note(prologue, notes);
        TitleIndex recent = new TitleIndex(
                entries().getFirst(),
                texts,
                retained.loose(),
                rungs,
                ended,
                env.calendar().millis(),
                Map.of(),
                indexes.hasDeltas(live.tracks()),
                notes);
        last = pager.page(recent, retained.stowed(), listing().title().id(), nowMs);
        unsent.addAll(EditionPart.batches(live.files.takeUnsent()));
        unsent.add(indexes.write(last.head(), source.segmentMs(), nowMs));
    }

    private void noteClocks(Destination destination) throws IOException {
        List<LiveTrack.Taken> newest = tracks().stream()
                .flatMap(track -> Stream.ofNullable(track.newest()))
                .toList();
        if (!newest.equals(clocked)) {
            clocks = IndexAge.note(destination.store().clocks(listing().title().id()));
            clocked = newest;
            long madeMs = live.madeMs.get();
            lateMs = madeMs == 0 ? 0 : Math.max(0, env.calendar().millis() - madeMs);
        }
    }

    /** Origins refuse a publisher that has been overtaken. One may have lost its disk, so after a silence it asks them all. */
    private void flush(Destination destination, long nowMs) throws IOException {
        int id = listing().title().id();
        if (!unsent.isEmpty() && nowMs - sentAtMs > LiveChannel.quietMs(source.segmentMs())) {
            long askedMs = env.calendar().millis();
            Long newest = destination.store().newest(id).get(TrackLayout.INDEX_TRACK);
            nowMs += Math.max(0, env.calendar().millis() - askedMs); // Or the wait would pass for the next silence.
            if (newest != null && SegmentKey.sequence(newest) >= offeredIndexes) {
                throw new Superseded();
            }
        }
        while (!unsent.isEmpty()) {
            EditionPart first = unsent.getFirst().getFirst();
            if (first.track() == TrackLayout.INDEX_TRACK) {
                offeredIndexes = first.sequence() + 1;
                offered = last;
                live.parts.onSegmentsUploaded();
            }
            put(destination, EditionPart.read(id, unsent.getFirst()));
            unsent.removeFirst();
            if (first.track() == TrackLayout.INDEX_TRACK) {
                confirmed = new Mending.Confirmed(
                        Objects.requireNonNull(last).head(), SegmentKey.of(id, first.track(), first.sequence()));
            }
            sentAtMs = nowMs;
        }
    }

    private void put(Destination destination, SequencedMap<Long, byte[]> segments) throws IOException {
        if (!isListed) {
            destination.store().putUnlisted(segments);
            return;
        }
        try {
            destination.store().put(segments, term);
        } catch (BadInput refused) {
            for (var segment : segments.entrySet()) {
                byte[] stored = destination.store().read(segment.getKey());
                if (stored != null && !Arrays.equals(stored, segment.getValue())) {
                    throw new Superseded();
                }
            }
            throw refused;
        }
    }

    private void trim(Destination destination) throws IOException {
        int id = listing().title().id();
        Map<Integer, Long> oldest = new HashMap<>();
        // Origins would refuse what is sent again behind a trim.
        boolean keepsRoom = mending.keepsRoom();
        Stream.concat(
                        Stream.concat(indexes.oldestKept(id, live.tracks()), pager.keys(id)),
                        Stream.concat(
                                        retained.loose().values().stream()
                                                .flatMap(List::stream)
                                                .filter(piece -> piece.inline() == null)
                                                .map(piece -> piece.key(id)),
                                        retained.stowed().stream()
                                                .flatMap(page -> page.spans().stream())
                                                .map(Pages.Span::first))
                                .filter(key -> !keepsRoom || SegmentKey.track(key) < TrackLayout.FIRST_MEDIA_TRACK))
                .filter(key -> !live.files.isOwed(SegmentKey.track(key)))
                // A reunion needs that edition's own pages and segments, of which this stream knows nothing.
                .filter(key -> prologue == null || SegmentKey.title(key) == id)
                .forEach(key -> oldest.merge(SegmentKey.rendition(key), key, Math::min));
        Map<Integer, Long> earlier = oldestAtLastTrim;
        oldestAtLastTrim = oldest;
        for (long needed : oldest.values()) {
            long key = Math.min(needed, earlier.getOrDefault(SegmentKey.rendition(needed), 0L));
            if (SegmentKey.sequence(key) > 0) {
                destination.store().trim(SegmentKey.title(key), SegmentKey.track(key), SegmentKey.sequence(key));
            }
        }
    }
}
