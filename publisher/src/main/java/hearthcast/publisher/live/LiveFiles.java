package hearthcast.publisher.live;

import static hearthcast.client.index.TrackLayout.versioned;

import hearthcast.client.index.Piece;
import hearthcast.client.index.TitleIndex;
import hearthcast.client.index.TrackLayout;
import hearthcast.common.io.Sha256;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Track;
import hearthcast.publisher.live.Stowage.StowedFiles;
import hearthcast.publisher.read.PackageFiles;
import hearthcast.publisher.read.PublishedNames;
import hearthcast.publisher.read.Reference;
import hearthcast.publisher.read.Reference.Kind;
import hearthcast.publisher.read.TrackSizes;
import hearthcast.publisher.upload.EditionPart;
import hearthcast.transport.media.Manifest;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The files of a live title that players may still ask for, and the segments that carry them. Thread-safe.
 *
 * <p>A segment's identity is its hash, not its name: a restarted encoder writes new pictures under old names. A name
 * that comes back with other bytes gets a new version, which its URI carries, so both can be in the window at once.
 * So does one whose earlier bytes have been forgotten, since a paused player may still ask for them, and
 * one that is aired again, since each airing has its own place.
 */
public final class LiveFiles {

    /** As large as can be stored, since a rung whose segment is split falls out of step with the others. */
    public static final int MAX_PIECE_BYTES = Manifest.MAX_SEGMENT_BYTES;

    /** A version that no file gets. */
    public static final int NO_VERSION = 999_999_999;

    /** However short the playlist, a player that was paused this long can carry on. */
    private static final long LEAST_RETENTION_MS = 120_000;

    /** A gateway that is cut off goes on serving its last playlist, for less than this. */
    private static final long GATEWAY_LAG_MS = 20_000;

    /**
     * Schedulers spread only a live track's newest segments, so every late joiner would get an initialisation segment
     * from the origin. Small ones travel inside the index instead.
     */
    private static final int MAX_INLINE_BYTES = 16 << 10;

    /** Stands where the encoder lost a segment, so that whoever reads a track in order finds no hole. */
    private static final byte[] FILLER = new byte[Track.GAP_BYTES];

    private static final long LISTED = Long.MAX_VALUE;
    private static final String SPENT_NOTE = "spent";

    /** Bytes that have been given a place in the title. */
    public static final class Placed {
        /**
         * With offsets from 0, or below if the rest of the file before leads the first. What a file gained after it was placed is
         * on the asset track.
         */
        private final List<Piece> pieces = new CopyOnWriteArrayList<>();

        /** Of its first {@link #hashedBytes}, which are all of them unless another publisher placed it. */
        private byte[] sha256 = new byte[0];

        private int hashedBytes;
        private volatile byte @Nullable [] key;

        /** The sequence after its rest on its own track, if it has one. */
        private int trackEnd;

        private int version;
        private long keepMs = LEAST_RETENTION_MS;
        private long listedIn = -1;
        private boolean isInTop;
        private boolean isSealed;
        private long expiresMs = LISTED;

        /** 0 for a name's first content. */
        public int version() {
            return version;
        }

        public Piece first() {
            return pieces.getFirst();
        }

        /** Null unless it is a key that this publisher has read, or travels in the index. */
        public byte @Nullable [] keyOrMap() {
            return key != null ? key : first().inline();
        }

        int size() {
            return (int) pieces.getLast().end();
        }

        /** Whether the content is these bytes, perhaps with more after them. */
        public boolean begins(byte[] content) {
            return content.length >= size() && Arrays.equals(sha256, Sha256.of(Arrays.copyOf(content, hashedBytes)));
        }

        private int leadBytes() {
            return (int) -first().offset();
        }

        private void hash(byte[] content) {
            sha256 = Sha256.of(content);
            hashedBytes = content.length;
        }

        /** Whether a piece of an adopted index is a later one of these bytes, and not the next range of their file. */
        private boolean isContinuedBy(Piece piece) {
            boolean isSplit = first().length() == MAX_PIECE_BYTES && piece.offset() % MAX_PIECE_BYTES == 0;
            return size() >= piece.offset() && (piece.track() == TrackLayout.ASSET_TRACK || isSplit);
        }

        public boolean hasSameBytes(Placed other) {
            return size() == other.size() && Arrays.equals(sha256, other.sha256);
        }

        /** By their first pieces' checksums, which an adopted index has too. */
        public boolean seemsSame(Placed other) {
            return size() == other.size() && first().checksum() == other.first().checksum();
        }

        /** Like {@link #begins}, but of another publisher's older segments only the index's checksum is known, or just the size. */
        public boolean seemsToBegin(byte[] content) {
            if (sha256.length > 0) {
                return begins(content);
            }
            return content.length == size()
                    && (leadBytes() > 0
                            || (first().checksum() != Piece.UNCHECKED
                                    && first().matches(Arrays.copyOf(content, first().length()))));
        }

        /** False, too, if its bytes are not known. */
        public boolean differsFrom(byte[] content) {
            return sha256.length > 0 && !is(content);
        }

        boolean is(byte[] content) {
            return content.length == size() && begins(content);
        }

        /** A name has one piece for each byte, and a place on a track is known only by its piece. */
        private boolean mayGiveWayTo(Placed other) {
            return equals(other) || first().inline() != null;
        }

        /** A name may have thousands of contents, so the checksum of the {@code whole} comes before any hash. */
        private boolean mayBe(Piece whole, byte[] content) {
            boolean isOnePiece = pieces.size() == 1 && leadBytes() == 0 && first().checksum() != Piece.UNCHECKED;
            return (isOnePiece ? first().checksum() == whole.checksum() : content.length >= size())
                    && (sha256.length == 0 || begins(content));
        }
    }

    /** What the encoder's name for some bytes has in common with the index's, whatever tokens, prefixes and versions they have. */
    public record Lookalike(String name, long offset) {
        private static final Pattern FOLDERS_AND_PREFIX = Pattern.compile("(?s)^(.*/)?(hearthcast-[0-9]+-[0-9]+-)*");

        public static Lookalike of(Reference file) {
            return of(file.path(), file.offset());
        }

        private static Lookalike of(String path, long offset) {
            return new Lookalike(FOLDERS_AND_PREFIX.matcher(path).replaceFirst(""), offset);
        }
    }

    /** By the index's name, then offset. */
    private final Map<String, NavigableMap<Long, Placed>> named = new HashMap<>();

    private final Map<String, Integer> newestVersions = new HashMap<>();
    private final SpentNames spent = new SpentNames();

    /** Replaced, and never changed. */
    private List<StowedFiles> stowed = List.of();

    /** By name, of the files that have only some ranges there, where those end. */
    private final Map<String, Long> stowedUntil = new HashMap<>();

    /** What another publisher stored, and did not live to list. */
    private final List<Placed> orphans = new ArrayList<>();

    /** By track, what its newest file has gained, until that can lead its next segment. */
    private final Map<Integer, byte[]> rests = new HashMap<>();

    private final int[] nextSequence = new int[TrackLayout.KEY_TRACK + 1];
    private final Map<Integer, Integer> firstSent = new HashMap<>();
    /** Of the segments before those, the keys that are used, as if of title 0. */
    private final Set<Long> usedEarlier = new HashSet<>();

    private final Map<Object, Integer> owed = new HashMap<>();
    private final List<EditionPart> unsent = new ArrayList<>();
    /** The keys of segments that no origin in reach had, as this {@link #edition} lists them. */
    private final Set<Long> lost = new HashSet<>();

    private final Map<Lookalike, Set<Placed>> lostFiles = new HashMap<>();

    /** By those of the {@link #lost} keys that players are offered, and that go through peers. */
    private final Map<Long, Placed> lostMedia = new HashMap<>();

    private int edition;
    private boolean hasMoved;
    private boolean isEnding;

    private long snapshots;
    private boolean knowsStock = true;

    /** Takes on the files of another publisher's index, which stay for {@code playlistMs} unless they are listed. */
    public synchronized void adopt(TitleIndex index, long playlistMs) {
        Optional.ofNullable(index.notes().get(SPENT_NOTE)).ifPresent(spent::adopt);
        knowsStock = !index.owesPast();
        Map<Long, Placed> bySegment = new HashMap<>();
        Set<Piece> firsts = firstPieces(index);
        index.files().forEach((name, pieces) -> {
            int version = versionOf(name);
            newestVersions.merge(pathOf(name), version, Math::max);
            NavigableMap<Long, Placed> ofName = named.computeIfAbsent(name, _ -> new TreeMap<>());
            for (Piece piece : pieces) {
                onStored(piece.track(), piece.sequence());
                var before = ofName.lastEntry();
                boolean isRest = before != null
                        && !firsts.contains(piece.shifted(-piece.offset()))
                        && before.getValue().isContinuedBy(piece.shifted(-before.getKey()));
                long offset = isRest ? before.getKey() : Math.max(0, piece.offset());
                Placed placed = isRest ? before.getValue() : bySegment.computeIfAbsent(piece.key(0), _ -> new Placed());
                if (placed.pieces.isEmpty() || piece.offset() - offset == placed.size()) {
                    placed.pieces.add(piece.shifted(-offset));
                }
                placed.version = Math.max(placed.version, version);
                if (piece.inline() != null) {
                    placed.hash(piece.inline());
                }
                placed.keepMs = retentionMs(playlistMs);
                ofName.put(offset, placed);
            }
        });
    }

    /** Moved to offset 0, those with which a name or a playlist's range begins. On the asset track they look like a file's rest. */
    private static Set<Piece> firstPieces(TitleIndex index) {
        Map<String, Set<Long>> ranges = new HashMap<>();
        index.playlists().forEach((path, text) -> {
            if (!TitleIndex.isMpd(text) && text.contains("BYTERANGE")) {
                PublishedNames.read(path, text)
                        .references()
                        .forEach(file -> ranges.computeIfAbsent(file.path(), _ -> new HashSet<>())
                                .add(file.offset()));
            }
        });
        Set<Piece> firsts = new HashSet<>();
        index.files()
                .forEach((name, pieces) -> pieces.stream()
                        .filter(piece -> piece.track() == TrackLayout.ASSET_TRACK)
                        .filter(piece -> piece.offset() == 0
                                || ranges.getOrDefault(name, Set.of()).contains(piece.offset()))
                        .forEach(piece -> firsts.add(piece.shifted(-piece.offset()))));
        return firsts;
    }

    /** What {@link #adopt(TitleIndex, long)} needs beside the files. */
    public synchronized Map<String, String> notes() {
        return Map.of(SPENT_NOTE, spent.toNote());
    }

    /** Tells what another publisher stored as this segment, so that it can be recognised and need not be sent again. */
    public synchronized void adopt(long key, byte[] content) {
        int track = SegmentKey.track(key);
        int sequence = SegmentKey.sequence(key);
        onStored(track, sequence);
        Placed placed = at(track, sequence).orElse(null);
        if (placed == null) {
            placed = new Placed();
            placed.pieces.add(Piece.of(0, content, track, sequence, false).inheritedFrom(SegmentKey.title(key)));
            orphans.add(placed);
        }
        placed.hash(Arrays.copyOfRange(content, placed.leadBytes(), content.length));
    }

    public synchronized void onStored(int track, int sequence) {
        nextSequence[track] = Math.max(nextSequence[track], sequence + 1);
    }

    public synchronized int nextSequence(int track) {
        return nextSequence[track];
    }

    public synchronized boolean has(String path) {
        return newestVersions.containsKey(path)
                || stowed.stream().anyMatch(page -> page.names().mayInclude(path));
    }

    /** Whether a further content under this name would get a version. */
    public synchronized boolean hasHad(String path) {
        return has(path) || spent.freeVersion(path) > 0;
    }

    /** Leaves so many sequences free on a track, for {@link #placeEarlier}. It cannot once it has sent any. */
    synchronized boolean leaveFree(int track, int count) {
        boolean isUnsent = !firstSent.containsKey(track);
        nextSequence[track] += isUnsent ? count : 0;
        return isUnsent;
    }

    /**
     * Takes note of the keys that no origin in reach has, and tells whether one of them is new.
     *
     * @param listedBy the edition that it writes
     */
    public synchronized boolean setLost(Set<Long> keys, int listedBy) {
        Set<Long> before = Set.copyOf(lost);
        unstow(page -> !keys.isEmpty()
                && page.spans().stream()
                        .anyMatch(span -> LongStream.rangeClosed(span.first(), span.last())
                                .anyMatch(keys::contains)));
        edition = listedBy;
        lost.clear();
        lostFiles.clear();
        lostMedia.clear();
        (keys.isEmpty() ? Map.<String, NavigableMap<Long, Placed>>of() : named)
                .forEach((name, ofName) -> ofName.forEach((offset, placed) -> {
                    List<Long> its = placed.pieces.stream()
                            .filter(piece -> piece.inline() == null)
                            .map(piece -> piece.key(edition))
                            .filter(keys::contains)
                            .toList();
                    lost.addAll(its);
                    if (!its.isEmpty() && placed.expiresMs == LISTED) {
                        // The encoder knows none of an MPD's own names. Boxes go by keys.
                        if (!name.startsWith(TrackLayout.LIVE_MPD_FOLDER)) {
                            lostFiles
                                    .computeIfAbsent(Lookalike.of(pathOf(name), offset), _ -> new HashSet<>())
                                    .add(placed);
                        }
                        its.stream()
                                .filter(key -> SegmentKey.track(key) != TrackLayout.KEY_TRACK)
                                .forEach(key -> lostMedia.put(key, placed));
                    }
                }));
        return !before.containsAll(lost);
    }

    /** Whether players are offered some lost content that this file may have. */
    public synchronized boolean mayBeLost(Reference file) {
        return lostFiles.containsKey(Lookalike.of(file));
    }

    /** Of those that are listed. */
    public synchronized int countLost() {
        return (int) lostFiles.values().stream()
                .flatMap(Set::stream)
                .distinct()
                .filter(this::isLost)
                .count();
    }

    /**
     * Sends again whichever lost pieces have these bytes of the file.
     *
     * @param hasRoom false if an earlier edition's places on their tracks may be used or trimmed in this one
     */
    public synchronized void mend(Reference file, byte[] content, boolean hasRoom) {
        Piece whole = Piece.of(0, content, 0, 0, false);
        lostFiles.computeIfPresent(Lookalike.of(file), (_, candidates) -> {
            for (Placed placed : candidates) {
                if (placed.mayBe(whole, content)) {
                    placed.pieces.replaceAll(piece -> isLost(piece) ? mended(placed, piece, content, hasRoom) : piece);
                }
            }
            candidates.removeIf(placed -> !isLost(placed));
            return candidates.isEmpty() ? null : candidates;
        });
    }

    public synchronized List<Long> lostKeys() {
        return List.copyOf(lost);
    }

    public synchronized boolean boxesMayRestore(long key) {
        return lost.contains(key) && lostMedia.containsKey(key);
    }

    /** Like {@link #mend}, with the content that was signed under a lost key. Tells whether it was of use. */
    public synchronized boolean restore(long key, byte[] content, boolean hasRoom) {
        Placed placed = lostMedia.get(key);
        if (placed == null || !lost.contains(key)) {
            return false;
        }
        placed.pieces.replaceAll(piece -> {
            if (!isLost(piece) || piece.key(edition) != key || !piece.matches(content)) {
                return piece;
            }
            // Only in its own place may it be led by another file's rest.
            int lead = SegmentKey.title(key) == edition ? 0 : (int) Math.max(0, -piece.offset());
            byte[] bytes = Arrays.copyOfRange(content, lead, content.length);
            return sentAgain(piece, piece.offset() + lead, bytes, lead == 0, hasRoom);
        });
        return !lost.contains(key);
    }

    /** Whether a piece has been given another place since the last call. */
    public synchronized boolean pollHasMoved() {
        boolean had = hasMoved;
        hasMoved = false;
        return had;
    }

    /** One that was led by another file's rest does without, and only its hash can vouch for it. */
    private Piece mended(Placed placed, Piece piece, byte[] content, boolean hasRoom) {
        int from = (int) Math.max(0, piece.offset());
        byte[] bytes = Arrays.copyOfRange(content, from, (int) piece.end());
        boolean isSame = piece.checksum() != Piece.UNCHECKED && piece.matches(bytes);
        return isSame || placed.hashedBytes >= piece.end() ? sentAgain(piece, from, bytes, isSame, hasRoom) : piece;
    }

    private Piece sentAgain(Piece piece, long from, byte[] bytes, boolean isSame, boolean hasRoom) {
        int track = piece.track();
        long key = piece.key(edition);
        boolean isMedia = track >= TrackLayout.FIRST_MEDIA_TRACK && track != TrackLayout.KEY_TRACK;
        boolean keepsPlace = isSame
                && (SegmentKey.title(key) == edition || (hasRoom && isMedia && useEarlier(track, piece.sequence())));
        Piece sent = keepsPlace
                ? send(track, piece.sequence(), from, bytes)
                : send(isMedia ? TrackLayout.ASSET_TRACK : track, from, bytes);
        lost.remove(key);
        hasMoved |= sent.key(edition) != key;
        return sent;
    }

    private boolean isLost(Placed placed) {
        return !lost.isEmpty() && placed.pieces.stream().anyMatch(this::isLost);
    }

    private boolean isLost(Piece piece) {
        return piece.inline() == null && lost.contains(piece.key(edition));
    }

    /** By the index's name. */
    public synchronized @Nullable Placed find(String name, long offset) {
        return named.getOrDefault(name, new TreeMap<>()).get(offset);
    }

    /** The place that these bytes have under this name's newest version, if they have one. */
    public synchronized @Nullable Placed known(Reference reference, byte[] content) {
        Placed placed =
                find(versioned(reference.path(), newestVersions.getOrDefault(reference.path(), 0)), reference.offset());
        return placed != null && placed.is(content) ? placed : null;
    }

    /** Throws if the file is a key to one line and media to another, since keys never go through peers. */
    synchronized void checkKind(Reference reference) {
        Placed placed = find(versioned(reference.path(), newestVersions.getOrDefault(reference.path(), 0)), 0);
        if (placed != null && (placed.first().track() == TrackLayout.KEY_TRACK) != (reference.kind() == Kind.KEY)) {
            throw PackageFiles.bad(
                    reference.where(),
                    reference.path() + " is both a key and media, and keys never go through peers",
                    null);
        }
    }

    /** Places a key, an initialisation segment or a side file, unless it has a place. */
    public synchronized Placed place(Reference reference, byte[] content) {
        checkKind(reference);
        Placed placed = Objects.requireNonNullElseGet(known(reference, content), () -> beside(reference, content));
        placed.key = reference.kind() == Kind.KEY ? content : null;
        return register(reference, placed, content);
    }

    /** The same under a name that players already have, and that no other file has had. */
    public synchronized void placePromised(Reference reference, byte[] content) {
        register(reference, 0, beside(reference, content), content);
    }

    private Placed beside(Reference reference, byte[] content) {
        Placed placed = new Placed();
        if (reference.kind() == Kind.KEY) {
            placed.pieces.add(send(TrackLayout.KEY_TRACK, 0, content));
        } else if (content.length <= MAX_INLINE_BYTES) {
            placed.pieces.add(inline(content));
        }
        return placed;
    }

    /**
     * Places a segment on its track, at {@code sequence} unless that is taken. One that already lies there or later,
     * from the title's other manifest or another publisher, stays where it is.
     */
    synchronized Placed placeSegment(Reference reference, byte[] content, int track, int sequence) {
        List<Placed> candidates = new ArrayList<>(orphans);
        candidates.add(known(reference, content));
        for (Placed one : candidates) {
            if (one != null && one.first().track() == track && one.first().sequence() >= sequence && one.is(content)) {
                orphans.remove(one);
                return register(reference, one, content);
            }
        }
        Placed placed = new Placed();
        fill(track, content.length == 0 ? sequence + 1 : sequence);
        if (content.length == 0) {
            placed.pieces.add(inline(content));
        }
        byte[] rest = rests.remove(track);
        if (rest != null && reference.offset() == 0 && rest.length + content.length <= MAX_PIECE_BYTES) {
            placed.pieces.add(send(track, -rest.length, join(rest, content)));
        } else if (rest != null) {
            append(new Placed(), rest, track, MAX_PIECE_BYTES);
        }
        append(placed, content, track, MAX_PIECE_BYTES);
        return register(reference, placed, content);
    }

    /** Places a segment whose sequence number is used, where only a manifest leads to it. */
    public synchronized Placed placeAside(Reference reference, byte[] content) {
        Placed placed = new Placed();
        if (content.length == 0) {
            placed.pieces.add(inline(content));
        }
        return register(reference, placed, content);
    }

    /** Whether it knows which sequences before the newest another publisher has used. */
    public synchronized boolean knowsStock() {
        return knowsStock;
    }

    /** That one may have stored earlier segments, or fillers for them, and not lived to list them. */
    public synchronized void onStock(Set<Long> keys) {
        keys.forEach(key -> usedEarlier.add(SegmentKey.of(0, SegmentKey.track(key), SegmentKey.sequence(key))));
        knowsStock = true;
    }

    /** Tells whether it was free. It has to come before one that this publisher has sent, or it might pass for the newest of a new edition. */
    private boolean useEarlier(int track, int sequence) {
        return sequence >= 0
                && sequence < firstSent.getOrDefault(track, 0)
                && usedEarlier.add(SegmentKey.of(0, track, sequence));
    }

    /** Says on which track, if any, this history's segments are still to come. Origins would refuse them once it was trimmed. */
    public synchronized void setOwed(Object history, int track) {
        owed.compute(history, (_, _) -> track == Track.NONE ? null : track);
    }

    public synchronized boolean isOwed(int track) {
        return owed.containsValue(track);
    }

    /**
     * Places a segment of one piece behind the edge: at this sequence if that is free, and else where only a manifest leads to it.
     *
     * @param isPromised whether players have its name already, without a version
     */
    public synchronized Placed placeEarlier(
            Reference reference, boolean isPromised, byte[] content, int track, int sequence) {
        Placed known = known(reference, content);
        // The title's other manifest may have placed these bytes under the name that was promised.
        Placed promised = isPromised ? find(reference.path(), reference.offset()) : null;
        boolean isSame = promised != null && promised.is(content);
        if (promised != null && isSame && promised.first().track() == track) {
            return promised;
        }
        Placed placed = new Placed();
        if (useEarlier(track, sequence)) {
            placed.pieces.add(send(track, sequence, 0, content));
        } else if (known != null) {
            return known;
        }
        boolean keepsName = isPromised && (promised == null || isSame);
        return register(reference, keepsName ? 0 : versionFor(reference, placed, content), placed, content);
    }

    /** Players have been promised a content under this name, so any other needs a version. */
    public synchronized void spend(Reference promised) {
        spent.add(promised.path(), 0);
    }

    public synchronized void fillEarlier(int track, int sequence) {
        if (useEarlier(track, sequence)) {
            send(track, sequence, 0, FILLER);
        }
    }

    /** Leaves no hole on the track below this sequence. A track may start anywhere. */
    public synchronized void fill(int track, int untilSequence) {
        if (nextSequence[track] == 0) {
            nextSequence[track] = Math.max(0, untilSequence);
        }
        while (nextSequence[track] < untilSequence) {
            if (rests.containsKey(track)) {
                sendRest(track);
            } else {
                send(track, 0, FILLER);
            }
        }
    }

    /**
     * Adds what a segment's file has gained. A copy comes next on its track, for whoever reads that in order, unless the track
     * has gone on.
     *
     * @param keepsStep whether the copy must not take a sequence number, and so has to lead the next segment
     */
    synchronized void grow(Placed placed, byte[] content, boolean keepsStep) {
        if (content.length <= placed.size()) {
            return;
        }
        int track = placed.first().track();
        if (track >= TrackLayout.FIRST_MEDIA_TRACK
                && nextSequence[track]
                        == Math.max(placed.trackEnd, placed.first().sequence() + 1)) {
            addRest(track, Arrays.copyOfRange(content, placed.size(), content.length));
            if (!keepsStep) {
                sendRest(track);
                placed.trackEnd = nextSequence[track];
            }
        }
        extend(placed, content);
    }

    /** What the file in this segment gained, by an adopted index. */
    public synchronized List<Piece> gains(int track, int sequence) {
        return at(track, sequence).stream()
                .flatMap(placed -> placed.pieces.stream().skip(1))
                .filter(piece -> piece.track() == TrackLayout.ASSET_TRACK)
                .toList();
    }

    /** Has these bytes come next on the track, after any others that wait. */
    public synchronized void addRest(int track, byte[] rest) {
        rests.merge(track, rest, LiveFiles::join);
    }

    /** Call when no segment will follow. */
    public synchronized void endTracks() {
        isEnding = true;
        List.copyOf(rests.keySet()).forEach(this::sendRest);
    }

    private void sendRest(int track) {
        append(new Placed(), Objects.requireNonNull(rests.remove(track)), track, MAX_PIECE_BYTES);
    }

    private static byte[] join(byte[] one, byte[] other) {
        return ByteBuffer.allocate(one.length + other.length)
                .put(one)
                .put(other)
                .array();
    }

    /** Adds what the content has beyond the bytes that are placed. */
    private void extend(Placed placed, byte[] content) {
        append(placed, content, TrackLayout.ASSET_TRACK, TrackSizes.FILLER_BYTES);
        placed.hash(content);
    }

    private void append(Placed placed, byte[] content, int track, int pieceBytes) {
        for (int at = placed.pieces.isEmpty() ? 0 : placed.size(); at < content.length; at = placed.size()) {
            int end = Math.min(content.length, at + pieceBytes);
            placed.pieces.add(send(track, at, Arrays.copyOfRange(content, at, end)));
        }
    }

    /** Places a page of the index, which has no name. */
    public synchronized Piece sendPage(byte[] content) {
        return send(TrackLayout.ASSET_TRACK, 0, content);
    }

    /** Makes the bytes a whole file under a further name. */
    public synchronized void alias(String name, Placed placed) {
        named.put(name, new TreeMap<>(Map.of(0L, placed)));
    }

    /**
     * Keeps the bytes through the next {@link #retained}, and for as long after they are last listed as RFC 8216, 6.2.2,
     * asks: their own duration plus that of the longest playlist that listed them, which {@code playlistMs} adds up.
     */
    public synchronized void list(Placed placed, long playlistMs) {
        placed.listedIn = snapshots;
        placed.keepMs = Math.max(placed.keepMs, retentionMs(playlistMs));
    }

    /** Whether the bytes stay listed without {@link #list}. */
    public synchronized void seal(Placed placed, boolean isSealed) {
        placed.isSealed = isSealed;
    }

    /** Keeps these files only as their page, if they are all sealed media. They are then no longer among the {@link #retained}. */
    public synchronized void stow(Map<String, List<Piece>> files, Supplier<StowedFiles> paging) {
        if (!files.entrySet().stream()
                .allMatch(file -> file.getValue().stream().allMatch(piece -> mayStow(file.getKey(), piece)))) {
            return;
        }
        StowedFiles page = paging.get();
        files.forEach((name, pieces) -> {
            pieces.forEach(piece -> Objects.requireNonNull(named.get(name)).remove(piece.offset()));
            if (!name.startsWith(TrackLayout.LIVE_MPD_FOLDER)) {
                spent.add(pathOf(name), versionOf(name));
            }
            if (!Objects.requireNonNull(named.get(name)).isEmpty()) {
                stowedUntil.merge(name, pieces.getLast().end(), Math::max);
            }
        });
        stowed = Stream.concat(stowed.stream(), Stream.of(page)).toList();
    }

    private boolean mayStow(String name, Piece piece) {
        Placed placed = find(name, piece.offset());
        return placed != null
                && placed.isSealed
                && piece.track() >= TrackLayout.FIRST_MEDIA_TRACK
                && piece.track() != TrackLayout.KEY_TRACK
                && placed.pieces.equals(List.of(piece.shifted(-piece.offset())))
                && !isLost(piece);
    }

    /** Their files can be found again, and are still sealed. */
    public synchronized void unstow(Predicate<StowedFiles> isNeeded) {
        Map<Boolean, List<StowedFiles>> byNeed = stowed.stream().collect(Collectors.partitioningBy(isNeeded));
        stowed = List.copyOf(Objects.requireNonNull(byNeed.get(false)));
        // An MPD gives each segment a second name.
        Map<Piece, Placed> byPiece = new HashMap<>();
        for (StowedFiles page : Objects.requireNonNull(byNeed.get(true))) {
            if (byPiece.isEmpty()) {
                placed().forEach(one -> byPiece.put(one.first(), one));
            }
            page.files().forEach((name, pieces) -> {
                newestVersions.merge(pathOf(name), versionOf(name), Math::max);
                for (Piece piece : pieces) {
                    Placed placed = byPiece.computeIfAbsent(piece.shifted(-piece.offset()), own -> {
                        Placed fresh = new Placed();
                        fresh.pieces.add(own);
                        return fresh;
                    });
                    placed.version = Math.max(placed.version, versionOf(name));
                    placed.isSealed = true;
                    named.computeIfAbsent(name, _ -> new TreeMap<>()).put(piece.offset(), placed);
                }
            });
        }
    }

    /** The same for a key or side file of a top playlist, which names it without a version. */
    public synchronized void listInTop(Placed placed) {
        placed.isInTop = true;
        list(placed, 0);
    }

    /** The segments placed since the last call, in order. */
    public synchronized List<EditionPart> takeUnsent() {
        List<EditionPart> taken = List.copyOf(unsent);
        unsent.clear();
        return taken;
    }

    synchronized long unsentBytes(int track) {
        return unsent.stream()
                .filter(part -> part.track() == track)
                .mapToLong(EditionPart::length)
                .sum();
    }

    /** Goes on in a new edition. What has been stored stays in {@code earlier}, and {@code unconfirmed} is to be sent again. */
    public synchronized void leave(int earlier, List<EditionPart> unconfirmed) {
        unstow(_ -> true);
        unsent.addAll(0, unconfirmed);
        isEnding = false;
        lost.clear();
        lostFiles.clear();
        lostMedia.clear();
        Set<List<Integer>> own = unsent.stream()
                .map(part -> List.of(part.track(), part.sequence()))
                .collect(Collectors.toSet());
        placed().forEach(placed -> placed.pieces.replaceAll(piece ->
                own.contains(List.of(piece.track(), piece.sequence())) ? piece : piece.inheritedFrom(earlier)));
    }

    /** The first piece of the newest named segment on this track. */
    public synchronized Optional<Piece> newestOn(int track) {
        return placed().map(Placed::first)
                .filter(piece -> piece.track() == track)
                .max(Comparator.comparingInt(Piece::sequence));
    }

    private Optional<Placed> at(int track, int sequence) {
        return placed().filter(
                        one -> one.first().track() == track && one.first().sequence() == sequence)
                .findFirst();
    }

    private Stream<Placed> placed() {
        return named.values().stream().flatMap(ofName -> ofName.values().stream());
    }

    public synchronized boolean hasUnsent() {
        return !unsent.isEmpty();
    }

    /** {@code loose} are as the index names them. */
    public record Retained(Map<String, List<Piece>> loose, List<StowedFiles> stowed) {}

    /** Forgets what has been out of the playlists for long enough, and returns the rest. */
    public synchronized Retained retained(long nowMs) {
        Map<String, List<Piece>> retained = new HashMap<>();
        named.forEach((name, ofName) -> {
            if (ofName.values().removeIf(placed -> hasExpired(placed, nowMs))
                    && !name.startsWith(TrackLayout.LIVE_MPD_FOLDER)) {
                spent.add(pathOf(name), versionOf(name));
            }
            ofName.forEach((offset, placed) -> placed.pieces.forEach(piece ->
                    retained.computeIfAbsent(name, _ -> new ArrayList<>()).add(piece.shifted(offset))));
        });
        named.values().removeIf(Map::isEmpty);
        newestVersions.entrySet().removeIf(one -> !named.containsKey(versioned(one.getKey(), one.getValue())));
        newestVersions.forEach((path, version) -> {
            Placed newest = find(versioned(path, version), 0);
            if (newest != null && newest.isInTop) {
                retained.putIfAbsent(path, Objects.requireNonNull(retained.get(versioned(path, version))));
            }
        });
        snapshots++;
        return new Retained(retained, stowed);
    }

    private boolean hasExpired(Placed placed, long nowMs) {
        if (placed.listedIn == snapshots || placed.isSealed) {
            placed.expiresMs = LISTED;
        } else if (placed.expiresMs == LISTED) {
            placed.expiresMs = nowMs + placed.keepMs;
        }
        // One that seems lost may be out of reach. But a recording would list it for good.
        return nowMs > placed.expiresMs || (isEnding && placed.expiresMs != LISTED && isLost(placed));
    }

    private Placed register(Reference reference, Placed placed, byte[] content) {
        return register(reference, versionFor(reference, placed, content), placed, content);
    }

    private Placed register(Reference reference, int version, Placed placed, byte[] content) {
        extend(placed, content);
        placed.version = version;
        newestVersions.merge(reference.path(), version, Math::max);
        named.computeIfAbsent(versioned(reference.path(), version), _ -> new TreeMap<>())
                .put(reference.offset(), placed);
        return placed;
    }

    /** The newest that is at hand, if these bytes fit into it. Later ones may be stowed or forgotten, and only {@link #spent} has those. */
    private int versionFor(Reference reference, Placed placed, byte[] content) {
        String path = reference.path();
        int version = newestVersions.getOrDefault(path, 0);
        String name = versioned(path, version);
        var nearest =
                named.getOrDefault(name, new TreeMap<>()).lowerEntry(reference.offset() + Math.max(1, content.length));
        if (nearest == null) {
            return Math.max(version, spent.freeVersion(path));
        }
        boolean overlaps = nearest.getKey() + Math.max(1, nearest.getValue().size()) > reference.offset();
        boolean fits = reference.offset() >= stowedUntil.getOrDefault(name, 0L)
                && (!overlaps
                        || (nearest.getKey() == reference.offset()
                                && nearest.getValue().is(content)
                                && nearest.getValue().mayGiveWayTo(placed)));
        return fits ? version : Math.max(version + 1, spent.freeVersion(path));
    }

    private Piece send(int track, long offset, byte[] content) {
        firstSent.putIfAbsent(track, nextSequence[track]);
        return send(track, nextSequence[track]++, offset, content);
    }

    private Piece send(int track, int sequence, long offset, byte[] content) {
        unsent.add(new EditionPart(track, sequence, content));
        return Piece.of(offset, content, track, sequence, false);
    }

    /** Its number only tells it from others, for the gateway's entity tags. */
    private Piece inline(byte[] content) {
        return Piece.of(0, content, TrackLayout.INDEX_TRACK, nextSequence[TrackLayout.INDEX_TRACK]++, true);
    }

    private static long retentionMs(long playlistMs) {
        return Math.max(LEAST_RETENTION_MS, playlistMs + GATEWAY_LAG_MS);
    }

    public static String pathOf(String name) {
        return name.split("//", 2)[0];
    }

    private static int versionOf(String name) {
        String[] pathAndVersion = name.split("//", 2);
        return pathAndVersion.length == 1 ? 0 : Integer.parseInt(pathAndVersion[1]);
    }
}
