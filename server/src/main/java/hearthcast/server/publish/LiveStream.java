package hearthcast.server.publish;

import hearthcast.BadInput;
import hearthcast.client.hls.Piece;
import hearthcast.client.hls.PlaylistLine;
import hearthcast.client.hls.TitleIndex;
import hearthcast.client.hls.TrackLayout;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Title;
import hearthcast.core.catalog.Track;
import hearthcast.server.origin.Superseded;
import hearthcast.server.publish.Edition.Part;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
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

    private static final long BREAK_MS = 10_000;

    /** How long renditions that have not appeared are waited for, before players are offered the others. */
    private static final long LADDER_PATIENCE_MS = 20_000;

    private static final long TRIM_EVERY_MS = 30_000;

    /** Enough that a gateway which has just heard of an index can still fetch it. */
    private static final int INDEXES_KEPT = 64;

    private final LiveTitle live;
    private final List<Watched> tops;
    private final Map<Watched, LiveManifest> manifests = new LinkedHashMap<>();
    private final Deque<List<Part>> unsent = new ArrayDeque<>();
    private final long endAfterMs;
    private final Consumer<String> notices;

    /** What players will see is told once it is sent, since another publisher may have taken over meanwhile. */
    private final Queue<String> untold = new ConcurrentLinkedQueue<>();

    private @Nullable LiveListing listing;
    private @Nullable TitleIndex adopted;
    private Map<String, String> published = Map.of();
    private Map<String, List<Piece>> retained = Map.of();
    private int term;
    private int indexes;
    private int offeredIndexes;
    private int offeredTracks;
    private @Nullable Long playableSinceMs;
    private long changedAtMs;
    private long sentAtMs;
    private long trimmedAtMs;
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
        this.live = new LiveTitle(input, untold::add);
        this.notices = notices;
        this.tops =
                live.source.tops().stream().map(top -> new Watched(live, top)).toList();
        this.endAfterMs = endAfterMs;
    }

    /** The paths of the top manifests, under the title's URL. */
    public List<String> entries() {
        return tops.stream().map(top -> top.file().path()).toList();
    }

    /** Reads the package without sending anything, and tells whether players could start on it. */
    boolean prepare(long nowMs) {
        boolean ready = refresh(nowMs);
        tell();
        return ready;
    }

    private void tell() {
        for (String notice = untold.poll(); notice != null; notice = untold.poll()) {
            notices.accept(notice);
        }
    }

    private boolean refresh(long nowMs) {
        for (Watched top : tops) {
            if (!manifests.containsKey(top)) {
                open(top, nowMs);
            }
        }
        for (LiveManifest manifest : manifests.values()) {
            if (manifest.refresh(nowMs)) {
                dirty = true;
                changedAtMs = nowMs;
            }
        }
        if (manifests.size() < tops.size() || !manifests.values().stream().allMatch(one -> one.isReady(true))) {
            return false;
        }
        playableSinceMs = playableSinceMs == null ? Long.valueOf(nowMs) : playableSinceMs;
        return nowMs - playableSinceMs >= LADDER_PATIENCE_MS
                || manifests.values().stream().allMatch(one -> one.isReady(false));
    }

    /** Why none of it can be played, if something cannot be read. */
    @Nullable
    RuntimeException problem() {
        return playableSinceMs != null
                ? null
                : Stream.concat(
                                tops.stream().map(Watched::problem),
                                manifests.values().stream().map(LiveManifest::problem))
                        .filter(Objects::nonNull)
                        .findFirst()
                        .orElse(null);
    }

    /** Reads the top manifests and nothing more, and says why one cannot be read, if so. */
    @Nullable
    String probe() {
        try {
            tops.forEach(top -> live.source.readManifest(top.file()));
            return null;
        } catch (BadInput | UncheckedIOException e) {
            return e.getMessage();
        }
    }

    /** Whether every top manifest has been seen. */
    boolean isOpen() {
        return manifests.size() == tops.size();
    }

    /** Sends the first window and lists the title, as a new edition. */
    public Title start(Destination destination, String name, long nowMs) throws IOException {
        if (playableSinceMs == null && !prepare(nowMs) && playableSinceMs == null) {
            throw Objects.requireNonNullElse(problem(), new BadInput(entries().getFirst() + " lists no segments"));
        }
        int id = destination.newTitleId(name);
        Title title = new Title(id, name, LiveListing.describe(live.tracks(), tracks(), List.of()), true, 0, 0);
        listing = new LiveListing(title, live.notices);
        changedAtMs = nowMs;
        trimmedAtMs = nowMs;
        sentAtMs = nowMs;
        snapshot(nowMs);
        try {
            flush(destination, nowMs);
        } catch (IOException e) {
            EditionUpload.discard(destination, id, e);
            throw e;
        }
        destination.commit(title);
        return title;
    }

    /**
     * Takes up another publisher's edition where that left off, in place of {@link #start}. Nothing may be sent until {@link
     * #writeAs} has said where. The pieces name their edition, since that may be a new one.
     *
     * @param newest the key of the last segment that the origins hold of each track
     */
    void adopt(Destination destination, Title title, TitleIndex index, Map<Integer, Long> newest, long nowMs)
            throws IOException {
        live.reserveTracks(title.tracks().size());
        live.files.adopt(index.inheritedFrom(title.id()).files(), longestPlaylistMs(index));
        for (long key : newest.values()) {
            int track = SegmentKey.track(key);
            if (track == TrackLayout.INDEX_TRACK) {
                indexes = SegmentKey.sequence(key) + 1;
            } else if (track == TrackLayout.ASSET_TRACK || track == TrackLayout.KEY_TRACK) {
                live.files.onStored(track, SegmentKey.sequence(key));
            } else {
                live.reserveTracks(track + 1);
                adoptNewest(destination, index, key);
            }
        }
        listing = new LiveListing(title, live.notices);
        adopted = index;
        offeredIndexes = indexes;
        changedAtMs = nowMs;
        trimmedAtMs = nowMs;
        sentAtMs = nowMs;
    }

    /** Has an adopted stream go on in this edition and term. */
    void writeAs(Title title, int claimed) {
        listing = new LiveListing(title, live.notices);
        term = claimed;
    }

    /** Whether it has something for players that they have not had: a segment, or the end. */
    boolean hasNews(long nowMs) {
        return tracks().stream().anyMatch(track -> !track.run().isEmpty()) || isEnding(nowMs);
    }

    /** Whether the encoder says that it has finished. */
    boolean hasEncoderEnded() {
        return isOpen() && manifests.values().stream().allMatch(LiveManifest::isEnded);
    }

    /** The longest that a segment lasts. */
    int segmentMs() {
        return manifests.values().stream()
                .mapToInt(LiveManifest::segmentMs)
                .max()
                .orElse(0);
    }

    /** Publishes whatever is new, and tells whether the stream goes on. After a failure, the next call takes up where it left off. */
    public boolean poll(Destination destination, long nowMs) throws IOException {
        flush(destination, nowMs);
        if (ended) {
            return false;
        }
        refresh(nowMs);
        ended = isEnding(nowMs);
        if (dirty || ended || listing().title().tracks().size() != offeredTracks) {
            snapshot(nowMs);
            flush(destination, nowMs);
        }
        tell();
        listing().update(destination, live.tracks(), tracks(), segmentMs(), nowMs);
        if (nowMs - trimmedAtMs >= TRIM_EVERY_MS) {
            trimmedAtMs = nowMs;
            trim(destination);
        }
        return !ended;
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

    private void open(Watched top, long nowMs) {
        Boolean isMpd = top.poll(nowMs, content -> {
            if (content.bytes().length == 0) {
                throw new BadInput(top.file().path() + " is empty");
            }
            return Mpd.isMpd(top.file(), content);
        });
        if (isMpd != null) {
            top.forget();
            LiveManifest manifest = isMpd ? new LiveDash(live, top) : new LiveHls(live, top, tops.size() > 1);
            if (adopted != null) {
                manifest.adopt(adopted);
            }
            manifests.put(top, manifest);
        }
    }

    /** The last segment that players got shows where the encoder goes on. Later ones were stored and never listed. */
    private void adoptNewest(Destination destination, TitleIndex index, long newest) throws IOException {
        int track = SegmentKey.track(newest);
        long listed = index.files().values().stream()
                .flatMap(List::stream)
                .filter(piece -> piece.track() == track)
                .max(Comparator.comparingInt(Piece::sequence))
                .map(piece -> piece.key(SegmentKey.title(newest)))
                .orElse(newest);
        live.files.onStored(track, SegmentKey.sequence(newest));
        for (int sequence = SegmentKey.sequence(listed); sequence <= SegmentKey.sequence(newest); sequence++) {
            long key = sequence == SegmentKey.sequence(listed) ? listed : SegmentKey.withSequence(newest, sequence);
            byte[] content = destination.read(key);
            if (content != null) {
                live.files.adopt(key, content);
            }
        }
    }

    private static long longestPlaylistMs(TitleIndex index) {
        return index.playlists().values().stream()
                .map(text -> PlaylistLine.split(text).stream()
                        .filter(line -> line.tag().equals("EXTINF"))
                        .mapToDouble(line -> 1000 * PlaylistReader.number(line.value()))
                        .summaryStatistics())
                .mapToLong(durations -> Math.round(durations.getSum() + Math.max(0, durations.getMax())))
                .max()
                .orElse(0);
    }

    private boolean isEnding(long nowMs) {
        return hasEncoderEnded()
                && nowMs - changedAtMs >= (endAfterMs == USUAL_END ? BREAK_MS + 2L * segmentMs() : endAfterMs);
    }

    private List<LiveTrack> tracks() {
        return manifests.values().stream()
                .flatMap(manifest -> manifest.tracks().stream())
                .filter(track -> track.track() != Track.NONE)
                .toList();
    }

    private LiveListing listing() {
        return Objects.requireNonNull(listing, "the stream has not been started");
    }

    private void snapshot(long nowMs) {
        dirty = false;
        offeredTracks = listing().title().tracks().size();
        Map<String, String> texts = new HashMap<>();
        manifests
                .values()
                .forEach(manifest -> manifest.render(ended, offeredTracks).forEach(texts::putIfAbsent));
        retained = live.files.retained(nowMs);
        if (texts.equals(published) && !live.files.hasUnsent()) {
            return;
        }
        published = texts;
        List<TitleIndex.Rung> rungs = LiveListing.ladder(tracks()).rungs().stream()
                .filter(rung -> rung.track() < offeredTracks)
                .toList();
        byte[] index = new TitleIndex(entries().getFirst(), texts, retained, rungs).toBytes();
        unsent.addAll(EditionUpload.batches(live.files.takeUnsent()));
        unsent.add(List.of(new Part(TrackLayout.INDEX_TRACK, indexes++, index)));
    }

    /** Origins refuse a publisher that has been overtaken. One may have lost its disk, so after a silence it asks them all. */
    private void flush(Destination destination, long nowMs) throws IOException {
        int id = listing().title().id();
        if (!unsent.isEmpty() && nowMs - sentAtMs > LiveChannel.quietMs(segmentMs())) {
            Long newest = destination.newest(id).get(TrackLayout.INDEX_TRACK);
            if (newest != null && SegmentKey.sequence(newest) >= offeredIndexes) {
                throw new Superseded();
            }
        }
        while (!unsent.isEmpty()) {
            Part first = unsent.getFirst().getFirst();
            offeredIndexes = first.track() == TrackLayout.INDEX_TRACK ? first.sequence() + 1 : offeredIndexes;
            put(destination, EditionUpload.read(id, unsent.getFirst()));
            unsent.removeFirst();
            sentAtMs = nowMs;
        }
    }

    private void put(Destination destination, SequencedMap<Long, byte[]> segments) throws IOException {
        try {
            destination.put(segments, term);
        } catch (BadInput refused) {
            for (var segment : segments.entrySet()) {
                byte[] stored = destination.read(segment.getKey());
                if (stored != null && !Arrays.equals(stored, segment.getValue())) {
                    throw new Superseded();
                }
            }
            throw refused;
        }
    }

    /** This is also what keeps an earlier edition from being purged while its segments are listed. */
    private void trim(Destination destination) throws IOException {
        int id = listing().title().id();
        Map<Integer, Long> oldest = new HashMap<>();
        Stream.concat(
                        Stream.of(SegmentKey.of(id, TrackLayout.INDEX_TRACK, Math.max(0, indexes - INDEXES_KEPT))),
                        retained.values().stream()
                                .flatMap(List::stream)
                                .filter(piece -> piece.inline() == null)
                                .map(piece -> piece.key(id)))
                .forEach(key -> oldest.merge(SegmentKey.rendition(key), key, Math::min));
        for (long key : oldest.values()) {
            if (SegmentKey.sequence(key) > 0 || SegmentKey.title(key) != id) {
                destination.trim(SegmentKey.title(key), SegmentKey.track(key), SegmentKey.sequence(key));
            }
        }
    }
}
