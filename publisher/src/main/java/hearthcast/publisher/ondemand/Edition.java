package hearthcast.publisher.ondemand;

import hearthcast.BadInput;
import hearthcast.client.hls.PlayingOrder;
import hearthcast.client.index.Piece;
import hearthcast.client.index.StatedStretch;
import hearthcast.client.index.TitleIndex;
import hearthcast.client.index.TrackLayout;
import hearthcast.common.io.Json;
import hearthcast.common.io.Sha256;
import hearthcast.core.catalog.Title;
import hearthcast.core.catalog.Track;
import hearthcast.origin.format.FileRole;
import hearthcast.origin.format.Format;
import hearthcast.origin.format.SealedSizes;
import hearthcast.origin.format.Shape;
import hearthcast.origin.source.SourceAccess;
import hearthcast.publisher.read.Input;
import hearthcast.publisher.read.Ladder;
import hearthcast.publisher.read.Locks.Lock;
import hearthcast.publisher.read.PackageFiles;
import hearthcast.publisher.read.Presentation;
import hearthcast.publisher.read.Reference;
import hearthcast.publisher.read.Reference.Kind;
import hearthcast.publisher.read.Rendition;
import hearthcast.publisher.read.Rendition.Grade;
import hearthcast.publisher.read.Rendition.Segment;
import hearthcast.publisher.read.Seams;
import hearthcast.publisher.read.SteadyReading;
import hearthcast.publisher.read.TrackSizes;
import hearthcast.publisher.upload.EditionPart;
import hearthcast.transport.media.Location;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An on-demand package, checked in full and cut into segments, before anything has been sent.
 *
 * <p>Every byte of every file belongs to exactly one segment, however many manifests name it. Renditions claim their
 * segments first, in order. What they leave over (initialisation segments, the gaps between byte ranges) goes on the
 * asset track, so that the gateway can answer for any range of any file.
 */
public final class Edition {

    private static final int REQUESTS_AT_ONCE = 16;
    private static final long COARSEST_CLOCK_MS = 2000;

    private final PackageFiles source;
    private final SourceAccess access;
    private final Map<String, String> texts = new HashMap<>();
    private final List<String> entries = new ArrayList<>();
    private final List<String> notices = new ArrayList<>();
    private final Map<String, FirstLook> files = new LinkedHashMap<>();
    private final Map<String, NavigableMap<Long, Piece>> pieces = new HashMap<>();
    private final Map<String, byte[]> keys = new HashMap<>();
    private final List<EditionPart> parts = new ArrayList<>();

    /** By path and then by their place among the parts, a file's contents as the source now gives them. */
    private final Map<String, Map<Integer, Supplier<byte[]>>> afresh = new HashMap<>();

    /** The further URLs that a manifest gives for a piece, which must have the same bytes. */
    private final Map<Piece, Map<URI, Reference>> twins = new HashMap<>();

    private final Map<Piece, Reference> readFrom = new HashMap<>();
    private final SteadyReading readings;
    private final int[] segments = new int[TrackLayout.KEY_TRACK + 1];
    private final long[] bytes = new long[TrackLayout.KEY_TRACK + 1];
    private final int[] largestBytes = new int[TrackLayout.KEY_TRACK + 1];

    /** Each media track's segments, as its manifest lists them. */
    private final List<List<Segment>> media = new ArrayList<>();

    private final List<Rendition> renditions = new ArrayList<>();
    private final TitleIndex stated;
    private final Map<Integer, Grade> grades = new HashMap<>();

    /** The tracks whose nth segment is their manifest's nth. */
    private final Set<Integer> numbered = new HashSet<>();

    public Edition(Path manifest) {
        this(Input.of(manifest));
    }

    /** Throws {@link BadInput} if any of it cannot be published. */
    public Edition(Input input) {
        source = new PackageFiles(input, false);
        source.tellTo(notices::add);
        access = input.access();
        List<Presentation> presentations = source.readTops();
        for (int i = 0; i < presentations.size(); i++) {
            take(source.tops().get(i), presentations.get(i));
        }
        List<Reference> others =
                presentations.stream().flatMap(one -> one.others().stream()).toList();
        others.stream().filter(other -> other.kind() == Kind.KEY).forEach(this::addKey);
        presentations.forEach(one -> addRenditions(one, !media.isEmpty()));
        others.stream()
                .filter(other -> other.kind() != Kind.KEY)
                .forEach(asset -> claim(asset, TrackLayout.ASSET_TRACK));
        files.values().forEach(this::fillGaps);
        presentations.stream().flatMap(Presentation::references).forEach(this::noteTwin);
        files.values().stream()
                .filter(file -> file.stat.size() == 0)
                .forEach(file -> notices.add("The source says that " + file.reference.shown() + " is empty."));
        Companions.of(source, texts.keySet(), this::holds).forEach((path, companion) -> {
            entries.add(path);
            companion.texts().forEach(texts::putIfAbsent);
        });

        source.checkTokens(texts);
        Map<String, List<Piece>> listed = new HashMap<>();
        pieces.forEach((path, ofFile) -> listed.put(path, List.copyOf(ofFile.values())));
        stated = new TitleIndex(entry(), texts, listed, rungs(), true, 0, orders());
        byte[] index = stated.toBytes();
        if (index.length > TrackLayout.MAX_PIECE_BYTES) {
            throw new BadInput(entry() + " has too many segments for one title: " + parts.size());
        }
        addPart(TrackLayout.INDEX_TRACK, index.length, () -> index, null);
        source.tellTo(_ -> {});
        readings = new SteadyReading(entry(), parts.size(), () -> checkUnchanged(presentations));
    }

    /** The path of the first top manifest, under the title's URL. */
    public String entry() {
        return entries.getFirst();
    }

    /** The paths of all of them. */
    public List<String> entries() {
        return entries;
    }

    /** Those, and the paths of the manifests that they lead to. */
    Set<String> manifests() {
        return texts.keySet();
    }

    /** The paths of its other files. */
    Set<String> files() {
        return stated.files().keySet();
    }

    /** What the operator should know of the package. */
    public List<String> notices() {
        return notices;
    }

    /** Null unless some of it is fetched over HTTP. */
    public @Nullable SourceAccess access() {
        return parts.stream().anyMatch(part -> part.place() != null) ? source.access() : null;
    }

    /**
     * Text that stays the same until a file is touched, without reading the media. Null if that cannot be told: a server
     * gives no version, or a file is so new that it could change again within its clock's tick.
     */
    public @Nullable String stamp() {
        long recentMs = System.currentTimeMillis() - COARSEST_CLOCK_MS;
        if (files.values().stream()
                .anyMatch(file -> file.stat.version().isEmpty() || file.stat.modifiedMs() > recentMs)) {
            return null;
        }
        StringBuilder all = new StringBuilder(Json.MAPPER.writeValueAsString(access));
        parts.stream()
                .filter(part -> part.track() == TrackLayout.INDEX_TRACK || part.track() == TrackLayout.KEY_TRACK)
                .forEach(part -> all.append(Sha256.hex(part.content().get())));
        files.values().forEach(file -> all.append(source.stamp(file.reference, file.stat)));
        return Sha256.ofToken(all.toString());
    }

    /** How many it is cut into. */
    public int segments() {
        return parts.size();
    }

    List<EditionPart> parts() {
        return parts;
    }

    /** Whether its tracks are this edition's, but for the size of the index, which depends on its format. */
    boolean hasTracksOf(Title title) {
        List<Track> own = tracks();
        own.set(TrackLayout.INDEX_TRACK, title.tracks().getFirst());
        return own.equals(title.tracks());
    }

    /** Whether a published title's index, though of an earlier format, says all that this edition's does. */
    boolean isStatedBy(Title title, byte @Nullable [] index) {
        try {
            return index != null && PlayingOrder.isAsGood(title, TitleIndex.fromBytes(index), stated);
        } catch (IOException _) {
            return false; // It is of a later format.
        }
    }

    List<Track> tracks() {
        Ladder ladder = new Ladder(grades);
        List<Track> tracks = new ArrayList<>();
        tracks.add(track(TrackLayout.INDEX_TRACK, TrackSizes.NOMINAL_SEGMENT_MS, Track.NONE));
        tracks.add(track(TrackLayout.ASSET_TRACK, TrackSizes.NOMINAL_SEGMENT_MS, Track.NONE));
        for (List<Segment> listed : media) {
            int track = tracks.size();
            int lower = ladder.lower(
                    track,
                    other -> numbered.containsAll(List.of(track, other))
                            && Ladder.isAligned(listed, media.get(other - TrackLayout.FIRST_MEDIA_TRACK)));
            tracks.add(track(track, TrackSizes.meanSegmentMs(listed), lower));
        }
        return tracks;
    }

    private Track track(int track, int segmentMs, int lower) {
        return TrackSizes.track(
                bytes[track] / Math.max(1, segments[track]), largestBytes[track], segmentMs, segments[track], lower);
    }

    /** For when every part has been read. */
    private void checkUnchanged(List<Presentation> presentations) {
        Stream<String> moved = sideBySide(
                files.values().stream(), file -> file.hasMoved() ? List.of(file.reference.path()) : List.of());
        Stream.concat(keys.keySet().stream(), moved.toList().stream())
                .flatMap(path -> afresh.getOrDefault(path, Map.of()).entrySet().stream())
                .forEach(part -> readings.note(part.getKey(), part.getValue().get()));
        if (!source.has(Input.Flag.SOURCE_VARIES)) {
            FirstLook.checkVersions(files.values());
        }
        SecondReading.check(source, presentations);
    }

    /** Over HTTP each step costs a round trip, so several are taken at once. */
    private <T, R> Stream<R> sideBySide(Stream<T> all, Function<T, List<R>> step) {
        return (access.hosts().isEmpty() ? all.map(step) : all.gather(Gatherers.mapConcurrent(REQUESTS_AT_ONCE, step)))
                .flatMap(List::stream);
    }

    private void take(Reference top, Presentation read) {
        if (read.renditions().stream().allMatch(one -> one.segments().isEmpty())) {
            throw new BadInput(top.path() + " lists no segments");
        }
        entries.add(top.path());
        read.texts().forEach(texts::putIfAbsent);
        notices.addAll(read.notices());
        findFiles(read);
    }

    private void findFiles(Presentation presentation) {
        Map<String, Segment> wanted = new LinkedHashMap<>();
        Stream.concat(
                        presentation.renditions().stream().flatMap(Edition::withRoles),
                        presentation.others().stream()
                                .filter(other -> other.kind() != Kind.KEY)
                                .map(other -> new Segment(other, 0, 0, false)))
                .forEach(one -> {
                    if (one.reference() != null
                            && !files.containsKey(one.reference().path())) {
                        wanted.merge(one.reference().path(), one, (a, b) -> a.optional() ? b : a);
                    }
                });
        sideBySide(wanted.values().stream(), segment -> find(segment, presentation.isEnded()))
                .forEach(file -> files.put(file.reference.path(), file));
        presentation.renditions().forEach(one -> settleRole(one, presentation.isEnded()));
        checkFormats(presentation);
    }

    private void checkFormats(Presentation presentation) {
        for (Rendition rendition : presentation.renditions()) {
            List<FirstLook> there = rendition.segments().stream()
                    .filter(this::isThere)
                    .map(this::fileOf)
                    .toList();
            Set<Shape> shapes = there.stream().map(file -> file.shape).collect(Collectors.toSet());
            there.forEach(file -> source.checkSegment(file.reference, file.shape, shapes));
            if (rendition.role() != FileRole.SUBTITLES) {
                checkSizes(rendition);
            }
        }
        files.values().forEach(file -> source.checkInitialization(file.reference, file.shape));
    }

    private void checkSizes(Rendition rendition) {
        List<Segment> there =
                rendition.segments().stream().filter(this::isThere).toList();
        boolean isSound = rendition.role() == FileRole.SOUND_OR_VIDEO && rendition.grade() == null;
        SealedSizes sizes = new SealedSizes();
        there.forEach(one -> sizes.note(fileOf(one).shape, fileOf(one).stat.size(), one.durationMs()));
        for (Segment one : there) {
            FirstLook file = fileOf(one);
            source.checkSize(file.reference, sizes.allow(file.shape, file.stat.size(), one.durationMs(), isSound));
        }
    }

    /** One of no stated kind may be subtitles, which may be empty. That is settled once all its files have been seen. */
    private static Stream<Segment> withRoles(Rendition rendition) {
        FileRole role = rendition.role() == FileRole.SEGMENT ? FileRole.SUBTITLES : rendition.role();
        return rendition.segments().stream().map(one -> one.as(role));
    }

    /** Asks again for those files of a fetched rendition of no stated kind that do not go with its others. */
    private void settleRole(Rendition rendition, boolean isEnded) {
        List<Segment> there = rendition.segments().stream()
                .filter(one -> rendition.role() == FileRole.SEGMENT && isThere(one))
                .filter(one -> fileOf(one).reference.url() != null)
                .toList();
        FileRole role = FileRole.beside(
                there.stream().map(one -> fileOf(one).shape.format()).toList());
        there.stream()
                .filter(one -> !role.allows(fileOf(one).shape.format()))
                .flatMap(one -> find(one.as(role), isEnded).stream())
                .forEach(file -> files.put(file.reference.path(), file));
    }

    private FirstLook fileOf(Segment segment) {
        return Objects.requireNonNull(
                files.get(Objects.requireNonNull(segment.reference()).path()));
    }

    /** Empty if an optional file is not there, which object stores say with a 403. */
    private List<FirstLook> find(Segment segment, boolean isEnded) {
        Reference file = Objects.requireNonNull(segment.reference());
        try {
            return List.of(new FirstLook(source, file, isEnded));
        } catch (BadInput e) {
            if (segment.optional()) {
                return List.of();
            }
            throw e;
        }
    }

    private void addKey(Reference key) {
        if (!keys.containsKey(key.path())) {
            byte[] content = source.readKey(key);
            keys.put(key.path(), content);
            int sequence = addPart(TrackLayout.KEY_TRACK, content.length, () -> content, null);
            afresh.put(key.path(), Map.of(parts.size() - 1, () -> source.readKey(key)));
            piecesOf(key.path()).put(0L, new Piece(0, content.length, TrackLayout.KEY_TRACK, sequence));
        }
    }

    /** @param shares whether a rendition needs no track if another manifest's has its segments */
    private void addRenditions(Presentation presentation, boolean shares) {
        Map<String, String> joined = joinedLadders(presentation);
        for (Rendition rendition : presentation.renditions()) {
            List<Segment> listed = new ArrayList<>(rendition.segments());
            listed.removeIf(one -> rendition.spares().contains(one) && isThere(one) && !isTail(one, rendition));
            while (!listed.isEmpty() && !isThere(listed.getLast())) {
                listed.removeLast();
            }
            if (shares && listed.stream().allMatch(one -> !isThere(one) || isClaimed(one.reference()))) {
                continue;
            }
            int track = TrackLayout.FIRST_MEDIA_TRACK + media.size();
            media.add(listed);
            renditions.add(rendition);
            TrackSizes.checkTracks(entry(), media.size());
            boolean inStep = true;
            for (Segment segment : listed) {
                int before = segments[track];
                if (segment.reference() != null && isThere(segment)) {
                    claim(segment.reference(), track);
                }
                inStep &= segments[track] == before + 1;
            }
            if (inStep) {
                numbered.add(track);
            }
            Grade grade = rendition.grade();
            if (grade != null && segments[track] > 0) {
                grades.put(
                        track,
                        new Grade(grade.kbps(), joined.getOrDefault(grade.ladder(), grade.ladder()), grade.declared()));
            }
        }
    }

    /** Each top manifest has its own ladders, as it may be of another version. One that shares a rung is the earlier one. */
    private Map<String, String> joinedLadders(Presentation presentation) {
        Map<List<String>, String> earlier = new HashMap<>();
        grades.forEach((track, grade) ->
                earlier.put(placesOf(renditions.get(track - TrackLayout.FIRST_MEDIA_TRACK)), grade.ladder()));
        Map<String, String> joined = new HashMap<>();
        for (Rendition rendition : presentation.renditions()) {
            String ladder = earlier.get(placesOf(rendition));
            if (rendition.grade() != null && ladder != null && !joined.containsValue(ladder)) {
                joined.put(rendition.grade().ladder(), ladder);
            }
        }
        return joined;
    }

    private static List<String> placesOf(Rendition rendition) {
        return rendition.segments().stream()
                .flatMap(one -> Stream.ofNullable(one.reference()))
                .map(file -> file.offset() + " " + file.path())
                .toList();
    }

    /** Sound often runs a moment past the length that an MPD gives, and that little last file is part of it. */
    private boolean isTail(Segment spare, Rendition rendition) {
        List<Segment> all = rendition.segments();
        Segment first = all.getFirst();
        return rendition.grade() == null
                && spare.equals(all.getLast())
                && isThere(first)
                && 2 * end(Objects.requireNonNull(spare.reference())) < end(Objects.requireNonNull(first.reference()));
    }

    private boolean isThere(Segment segment) {
        return segment.reference() != null && holds(segment.reference());
    }

    private boolean holds(Reference reference) {
        return (reference.kind() == Kind.KEY ? keys : files).containsKey(reference.path());
    }

    /** Whether some of the bytes have a place. */
    private boolean isClaimed(@Nullable Reference reference) {
        Map.Entry<Long, Piece> before =
                reference == null ? null : piecesOf(reference.path()).lowerEntry(end(reference));
        return reference != null && before != null && before.getValue().end() > reference.offset();
    }

    private void claim(Reference reference, int track) {
        if (texts.containsKey(reference.path())) {
            throw PackageFiles.bad(reference.where(), reference.path() + " is a manifest, and no segment", null);
        }
        if (keys.containsKey(reference.path())) {
            throw PackageFiles.bad(
                    reference.where(), reference.shown() + " is also a key, and keys never go through peers", null);
        }
        if (!isClaimed(reference)) {
            long end = end(reference);
            cut(reference, reference.offset(), end, track, end - reference.offset() > TrackLayout.MAX_PIECE_BYTES);
        }
    }

    private long end(Reference reference) {
        return PackageFiles.end(
                reference,
                Objects.requireNonNull(files.get(reference.path())).stat.size());
    }

    private void fillGaps(FirstLook file) {
        long at = 0;
        for (Piece piece : List.copyOf(piecesOf(file.reference.path()).values())) {
            cut(file.reference, at, piece.offset(), TrackLayout.ASSET_TRACK, true);
            at = piece.end();
        }
        cut(file.reference, at, file.stat.size(), TrackLayout.ASSET_TRACK, true);
    }

    private void cut(Reference file, long from, long to, int track, boolean split) {
        long step = split ? TrackSizes.FILLER_BYTES : to - from;
        for (long at = from; at < to; at += step) {
            Piece piece = new Piece(at, (int) Math.min(step, to - at), track, segments[track]);
            addPart(
                    track,
                    piece.length(),
                    () -> readAlike(file, piece),
                    file.url() == null
                            ? null
                            : () -> new Location(Objects.requireNonNull(source.url(file)), piece.offset()));
            afresh.computeIfAbsent(file.path(), _ -> new HashMap<>())
                    .put(parts.size() - 1, () -> readAlike(file, piece));
            piecesOf(file.path()).put(at, piece);
            readFrom.put(piece, file);
        }
    }

    /** Those that hold some of the bytes. */
    private Collection<Piece> piecesIn(Reference reference) {
        NavigableMap<Long, Piece> ofFile = piecesOf(reference.path());
        Long first = ofFile.floorKey(reference.offset());
        return first == null ? List.of() : ofFile.subMap(first, end(reference)).values();
    }

    /** Only HLS has automatic streams, so no other package is read for them. */
    private List<TitleIndex.Rung> rungs() {
        boolean isHls = !texts.values().stream().allMatch(TitleIndex::isMpd);
        Seams seams = new Seams(this::head, access.hosts().isEmpty() ? 1 : REQUESTS_AT_ONCE);
        return new Ladder(grades)
                .rungs((upper, lower) -> isHls
                        && seams.fit(
                                media.get(upper - TrackLayout.FIRST_MEDIA_TRACK),
                                media.get(lower - TrackLayout.FIRST_MEDIA_TRACK)));
    }

    /** A key, or the beginning of a file. One that is fetched has shown already whether it is worth a request. */
    private byte[] head(Reference reference, int mostBytes) {
        FirstLook file = files.get(reference.path());
        if (file == null
                || (reference.url() != null && file.shape.format() != Format.CONTAINER && reference.lock() == null)) {
            return keys.getOrDefault(reference.path(), new byte[0]);
        }
        int length = (int) Math.min(end(reference) - reference.offset(), mostBytes);
        return file.read(reference, new Piece(reference.offset(), length, TrackLayout.ASSET_TRACK, 0));
    }

    /** A track without segments of its own, as of I-frames, is nothing to play. */
    private Map<Integer, List<StatedStretch>> orders() {
        Map<Integer, List<StatedStretch>> orders = new HashMap<>();
        for (int i = 0; i < media.size(); i++) {
            int track = TrackLayout.FIRST_MEDIA_TRACK + i;
            Set<Segment> kept = media.get(i).stream().filter(Segment::optional).collect(Collectors.toSet());
            orders.put(
                    track,
                    segments[track] == 0
                            ? List.of()
                            : new PlayOrders(source, this::piecesIn)
                                    .of(
                                            renditions.get(i),
                                            one -> isThere(one) && (!one.optional() || kept.contains(one))));
        }
        return orders;
    }

    private void noteTwin(Reference reference) {
        URI url = reference.url();
        if (url == null || reference.kind() == Kind.KEY || !holds(reference)) {
            return;
        }
        for (Piece piece : piecesIn(reference)) {
            if (!url.equals(Objects.requireNonNull(readFrom.get(piece)).url())) {
                twins.computeIfAbsent(piece, _ -> new HashMap<>()).put(url, reference);
            }
        }
    }

    private byte[] readAlike(Reference file, Piece piece) {
        byte[] content = read(file, piece);
        for (Reference twin : twins.getOrDefault(piece, Map.of()).values()) {
            if (!Arrays.equals(content, read(twin, piece))) {
                throw PackageFiles.bad(
                        twin.where(),
                        twin.shown() + " is not the file that " + file.where()
                                + " names so; give each a path of its own",
                        null);
            }
        }
        return content;
    }

    private byte[] read(Reference from, Piece piece) {
        byte[] content = Objects.requireNonNull(files.get(from.path())).read(from, piece);
        checkKey(from, piece, content);
        return content;
    }

    /** Every segment is tried, since a package that is being encrypted anew has some under each key. */
    private void checkKey(Reference segment, Piece piece, byte[] content) {
        Lock lock = segment.lock();
        byte[] key = lock == null ? null : keys.get(lock.key().path());
        if (lock != null && key != null && piece.offset() == segment.offset() && source.checks(lock)) {
            lock.check(key, content, piece.end() == end(segment));
        }
    }

    private int addPart(int track, int length, Supplier<byte[]> content, @Nullable Supplier<Location> location) {
        int place = parts.size();
        parts.add(new EditionPart(
                track, segments[track], length, () -> readings.checked(place, content.get()), location));
        bytes[track] += length;
        largestBytes[track] = Math.max(largestBytes[track], length);
        return segments[track]++;
    }

    private NavigableMap<Long, Piece> piecesOf(String path) {
        return pieces.computeIfAbsent(path, _ -> new TreeMap<>());
    }
}
