package hearthcast.hls.publish;

import hearthcast.BadInput;
import hearthcast.core.catalog.Track;
import hearthcast.hls.Layout;
import hearthcast.hls.Piece;
import hearthcast.hls.TitleIndex;
import hearthcast.hls.publish.Reference.Kind;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;

/**
 * An on-demand package, checked in full and cut into segments, before anything has been sent.
 *
 * <p>Every byte of every file belongs to exactly one segment. Media playlists claim their segments first, in order.
 * What they leave over (initialisation segments, the gaps between byte ranges) goes on the asset track, so that the
 * gateway can answer for any range of any file.
 */
public final class Edition {
    static final int MAX_KEY_BYTES = 4096;

    /** Small enough for one home to deliver within a lease. */
    private static final int FILLER_BYTES = 2 << 20;

    /** The pace that the catalogue states for tracks that have no timing of their own. */
    static final int NOMINAL_SEGMENT_MS = 4000;

    /** One segment to send. Its content is read only when asked for. */
    record Part(int track, int sequence, int length, Supplier<byte[]> content) {}

    private final PackageFolder folder;
    private final HlsPackage source;
    private final Map<String, Long> sizes = new LinkedHashMap<>();
    private final Map<String, NavigableMap<Long, Piece>> pieces = new HashMap<>();
    private final Set<String> keys = new HashSet<>();
    private final List<Part> parts = new ArrayList<>();
    private final int[] segments = new int[Layout.KEY_TRACK + 1];
    private final long[] bytes = new long[Layout.KEY_TRACK + 1];
    private final int[] largestBytes = new int[Layout.KEY_TRACK + 1];
    private final Set<Integer> numbered = new HashSet<>();

    /** Reads the package whose top playlist this is. Throws {@link BadInput} if any of it cannot be published. */
    public Edition(Path playlist) {
        folder = new PackageFolder(playlist);
        source = HlsPackage.read(folder);
        references(Kind.KEY).forEach(this::addKey);
        for (int i = 0; i < source.media().size(); i++) {
            addSegments(source.media().get(i), Layout.FIRST_MEDIA_TRACK + i);
        }
        references(Kind.ASSET).forEach(asset -> claim(asset, Layout.ASSET_TRACK));
        sizes.keySet().forEach(this::fillGaps);
        byte[] index = index().toBytes();
        if (index.length > Layout.MAX_PIECE_BYTES) {
            throw new BadInput(folder.entry() + " has too many segments for one title: " + parts.size());
        }
        addPart(Layout.INDEX_TRACK, index.length, () -> index);
    }

    /** The path of the top playlist, under the title's URL. */
    public String entry() {
        return folder.entry();
    }

    /** Media playlists that lack EXT-X-ENDLIST, which players will keep reloading. */
    public List<String> unendedPlaylists() {
        return source.media().stream()
                .filter(playlist -> !playlist.isEnded())
                .map(Playlist::path)
                .toList();
    }

    List<Part> parts() {
        return parts;
    }

    List<Track> tracks() {
        List<Track> tracks = new ArrayList<>();
        tracks.add(track(Layout.INDEX_TRACK, NOMINAL_SEGMENT_MS, Track.NONE));
        tracks.add(track(Layout.ASSET_TRACK, NOMINAL_SEGMENT_MS, Track.NONE));
        for (Playlist playlist : source.media()) {
            int track = tracks.size();
            tracks.add(track(track, meanSegmentMs(playlist), Ladder.lower(source, track, numbered)));
        }
        return tracks;
    }

    static int meanSegmentMs(Playlist playlist) {
        double mean = playlist.segments().stream()
                .mapToInt(Playlist.Item::durationMs)
                .average()
                .orElse(NOMINAL_SEGMENT_MS);
        return (int) Math.max(1, Math.round(mean));
    }

    static Track track(long meanBytes, int largestBytes, int segmentMs, int segments, int lower) {
        int size = Math.clamp(meanBytes, 1, Layout.MAX_PIECE_BYTES);
        return new Track(Math.max(1, size * Byte.SIZE / segmentMs), size, segmentMs, segments, lower, largestBytes);
    }

    /** A key's bytes, wherever they were written. */
    static byte[] readKey(PackageFolder folder, Reference key) {
        byte[] embedded = key.embedded();
        long size = embedded != null
                ? embedded.length
                : folder.attributes(key.path()).size();
        if (size == 0 || size > MAX_KEY_BYTES) {
            throw new BadInput(key.where() + ": " + key.path() + " is no key: it has " + size + " bytes");
        }
        return embedded != null ? embedded : folder.read(key.path(), 0, (int) size);
    }

    private Track track(int track, int segmentMs, int lower) {
        return track(
                bytes[track] / Math.max(1, segments[track]), largestBytes[track], segmentMs, segments[track], lower);
    }

    private List<Reference> references(Kind kind) {
        return source.playlists()
                .flatMap(Playlist::references)
                .filter(reference -> reference.kind() == kind)
                .toList();
    }

    private void addKey(Reference key) {
        if (keys.add(key.path())) {
            byte[] content = readKey(folder, key);
            int sequence = addPart(Layout.KEY_TRACK, content.length, () -> content);
            piecesOf(key.path()).put(0L, new Piece(0, content.length, Layout.KEY_TRACK, sequence));
        }
    }

    private void addSegments(Playlist playlist, int track) {
        List<Playlist.Item> listed = playlist.segments();
        if (listed.isEmpty()) {
            throw new BadInput(playlist.path() + " lists no segments (no EXTINF)");
        }
        boolean inStep = true;
        for (Playlist.Item item : listed) {
            int before = segments[track];
            Reference segment = item.reference();
            if (segment != null) {
                claim(segment, track);
            }
            inStep &= segments[track] == before + 1;
        }
        if (inStep) {
            numbered.add(track);
        }
    }

    /** Puts the referenced bytes on this track, unless some of them already have a place. */
    private void claim(Reference reference, int track) {
        String path = reference.path();
        if (keys.contains(path)) {
            throw new BadInput(reference.where() + ": " + path + " is also a key, and keys never go through peers");
        }
        long size = sizes.computeIfAbsent(path, _ -> folder.attributes(path).size());
        long end = reference.length() == Reference.WHOLE ? size : reference.offset() + reference.length();
        Map.Entry<Long, Piece> before = piecesOf(path).lowerEntry(end);
        if (before == null || before.getValue().end() <= reference.offset()) {
            cut(path, reference.offset(), end, track, end - reference.offset() > Layout.MAX_PIECE_BYTES);
        }
    }

    private void fillGaps(String path) {
        long at = 0;
        for (Piece piece : List.copyOf(piecesOf(path).values())) {
            cut(path, at, piece.offset(), Layout.ASSET_TRACK, true);
            at = piece.end();
        }
        cut(path, at, sizes.getOrDefault(path, at), Layout.ASSET_TRACK, true);
    }

    private void cut(String path, long from, long to, int track, boolean split) {
        long step = split ? FILLER_BYTES : to - from;
        for (long at = from; at < to; at += step) {
            long offset = at;
            int length = (int) Math.min(step, to - at);
            int sequence = addPart(track, length, () -> folder.read(path, offset, length));
            piecesOf(path).put(offset, new Piece(offset, length, track, sequence));
        }
    }

    private int addPart(int track, int length, Supplier<byte[]> content) {
        parts.add(new Part(track, segments[track], length, content));
        bytes[track] += length;
        largestBytes[track] = Math.max(largestBytes[track], length);
        return segments[track]++;
    }

    private NavigableMap<Long, Piece> piecesOf(String path) {
        return pieces.computeIfAbsent(path, _ -> new TreeMap<>());
    }

    private TitleIndex index() {
        Map<String, String> playlists = new HashMap<>();
        source.playlists().forEach(playlist -> playlists.put(playlist.path(), playlist.text()));
        Map<String, List<Piece>> files = new HashMap<>();
        pieces.forEach((path, ofFile) -> files.put(path, List.copyOf(ofFile.values())));
        return new TitleIndex(folder.entry(), playlists, files, source.rungs());
    }
}
