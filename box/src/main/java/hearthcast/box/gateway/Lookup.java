package hearthcast.box.gateway;

import hearthcast.client.index.PartRecord;
import hearthcast.client.index.Piece;
import hearthcast.client.index.PlaylistLine;
import hearthcast.client.index.TitleIndex;
import hearthcast.client.index.TrackLayout;
import hearthcast.core.catalog.SegmentKey;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tells a segment's names, bytes and map by one index: from its head or its pages, and from a playlist or an MPD. Calls block.
 * A map is the pieces of an initialisation. It is empty if the segment has none, and null if the index does not tell.
 */
final class Lookup {
    private final PageReader pages;
    private final Rungs rungs;
    private final TitleIndex index;
    private final Patience patience;

    Lookup(PageReader pages, Rungs rungs, Patience patience) {
        this.pages = pages;
        this.rungs = rungs;
        this.patience = patience;
        index = rungs.index();
    }

    @Nullable
    List<Piece> file(String name) throws Unavailable, InterruptedException {
        return pages.file(rungs.title(), index, name, null, patience);
    }

    /** Null if no file has this segment, whole or as a range. */
    @Nullable
    Piece piece(long segment) throws Unavailable, InterruptedException {
        return names(segment).values().stream().findAny().orElse(null);
    }

    /** @param asked the name of the same moment on any rung. If it is an MPD's, its period decides. */
    @Nullable
    List<Piece> mapOf(long segment, String asked) throws Unavailable, InterruptedException {
        int track = SegmentKey.track(segment);
        return mapOf(
                track, Contents.isTimed(asked) ? Set.of(asked) : names(segment).keySet());
    }

    /**
     * That of a file with this first piece.
     *
     * @param auto what its URL says, which may name the map
     */
    @Nullable
    List<Piece> mapOf(Piece first, String name, String auto) throws Unavailable, InterruptedException {
        if (auto.equals(Target.PLAIN)) {
            return List.of();
        }
        List<Piece> named = assets().filter(file -> auto.endsWith(Target.mapTag(file.getKey())))
                .map(Map.Entry::getValue)
                .findAny()
                .orElse(null);
        named = named != null ? named : listedMap(first.track(), auto);
        return named != null ? named : mapOf(first.track(), Set.of(name));
    }

    /** One that a playlist still has, though only a page has its pieces. */
    private @Nullable List<Piece> listedMap(int track, String auto) throws Unavailable, InterruptedException {
        for (String path : auto.equals(Target.MP4) ? List.<String>of() : playlists(track)) {
            for (PlaylistLine map : mapsIn(path)) {
                String tag = Target.mapTag(path, map);
                if (!tag.isEmpty() && auto.endsWith(tag)) {
                    return piecesOf(path, map);
                }
            }
        }
        return null;
    }

    private List<PlaylistLine> mapsIn(String path) throws Unavailable, InterruptedException {
        List<PlaylistLine> maps = new ArrayList<>();
        for (String text : pages.parts(rungs.title(), index, path, patience)) {
            text.lines()
                    .filter(line -> line.startsWith(Rungs.MAP))
                    .forEach(line -> maps.add(new PlaylistLine(0, line)));
        }
        return maps;
    }

    /** The files that may begin with these parts of a segment, likeliest first. One that was never finished is listed as an asset. */
    List<List<Piece>> filesOf(long segment, PartRecord parts) throws Unavailable, InterruptedException {
        return Stream.concat(
                        assets().map(Map.Entry::getValue)
                                .filter(file ->
                                        !parts.isWhole() && FileSender.size(file) == parts.offset(parts.count())),
                        Stream.ofNullable(piece(segment)).map(List::of))
                .toList();
    }

    private Stream<Map.Entry<String, List<Piece>>> assets() {
        return index.files().entrySet().stream()
                .filter(file -> file.getValue().stream().anyMatch(Lookup::isAsset));
    }

    private static boolean isAsset(Piece piece) {
        return piece.track() < TrackLayout.FIRST_MEDIA_TRACK;
    }

    /** With the piece that each has. */
    private Map<String, Piece> names(long segment) throws Unavailable, InterruptedException {
        Map<String, Piece> names = new HashMap<>();
        for (var files : List.of(index.files(), pages.filesBeside(segment, rungs.title(), index, patience))) {
            files.forEach((name, pieces) -> pieces.stream()
                    .filter(piece -> piece.key(rungs.title().id()) == segment)
                    .forEach(piece -> names.put(name, piece)));
        }
        return names;
    }

    private @Nullable List<Piece> mapOf(int track, Set<String> names) throws Unavailable, InterruptedException {
        List<String> inPlaylists =
                names.stream().filter(name -> !Contents.isTimed(name)).sorted().toList();
        for (String path : inPlaylists.isEmpty() ? List.<String>of() : playlists(track)) {
            PlaylistLine map = null;
            for (String text : pages.parts(rungs.title(), index, path, patience)) {
                int listed = inPlaylists.stream()
                        .mapToInt(name -> Rungs.find(path, text, name))
                        .max()
                        .orElseThrow();
                int at = text.lastIndexOf(Rungs.MAP, listed < 0 ? text.length() : listed);
                map = at < 0 ? map : Rungs.lineAt(text, at);
                if (listed >= 0) {
                    return map == null ? List.of() : piecesOf(path, map);
                }
            }
        }
        for (String name : names.stream().sorted().toList()) {
            String inPeriod = Contents.initializationOf(name, track);
            if (inPeriod != null) {
                return file(inPeriod);
            }
        }
        return names.isEmpty() ? null : onlyMap(track);
    }

    /** The track's own first. One of key frames has a map even for MPEG-TS, whose whole segments need none. */
    private List<String> playlists(int track) {
        return index.playlists().entrySet().stream()
                .filter(one ->
                        one.getValue().contains("#EXTINF") && !one.getValue().contains("#EXT-X-I-FRAMES-ONLY"))
                .map(Map.Entry::getKey)
                .sorted(Comparator.comparing((String path) -> !endsOn(track, path))
                        .thenComparing(path -> path))
                .toList();
    }

    private boolean endsOn(int track, String path) {
        return rungs.lastOf(path).stream().anyMatch(piece -> piece.track() == track);
    }

    private @Nullable List<Piece> piecesOf(String path, PlaylistLine map) throws Unavailable, InterruptedException {
        String uri = Objects.requireNonNullElse(map.uri(), "");
        List<Piece> pieces = file(Rungs.resolve(path, uri));
        String range = map.attribute("BYTERANGE");
        if (pieces == null || range == null) {
            return pieces;
        }
        String[] lengthAndOffset = (range + "@0").split("@", -1);
        long from = PlaylistLine.wholeNumber(lengthAndOffset[1]);
        long to = from + PlaylistLine.wholeNumber(lengthAndOffset[0]);
        List<Piece> within = pieces.stream()
                .filter(piece -> piece.offset() >= from && piece.end() <= to)
                .toList();
        return within.stream().mapToLong(Piece::length).sum() == to - from ? within : null;
    }

    /** For a segment that has left its playlist: the one that its track has, unless the index has another that it may have had. */
    private @Nullable List<Piece> onlyMap(int track) throws Unavailable, InterruptedException {
        Map<String, PlaylistLine> maps = new HashMap<>();
        String playlist = null;
        for (String path : playlists(track)) {
            if (!index.playlists().getOrDefault(path, "").contains(Rungs.MAP) || !isOn(track, path)) {
                continue;
            }
            playlist = path;
            mapsIn(path).forEach(map -> maps.put(map.text(), map));
        }
        if (maps.size() > 1 || hasAssetLeft()) {
            return null;
        }
        return playlist == null
                ? List.of()
                : piecesOf(playlist, maps.values().iterator().next());
    }

    /** A live playlist's last segment does not tell its track, since that may be an advert or a gap. */
    private boolean isOn(int track, String path) {
        return PlaylistLine.split(index.playlists().getOrDefault(path, "")).stream()
                .filter(PlaylistLine::isUri)
                .flatMap(line -> rungs.file(path, line).stream())
                .anyMatch(piece -> piece.track() == track);
    }

    /** A file stays in the index for as long as the segments that left with it. An MPD has names of its own for the same pieces. */
    private boolean hasAssetLeft() {
        int id = rungs.title().id();
        Set<Long> current = index.playlists().entrySet().stream()
                .flatMap(manifest -> namesIn(manifest.getKey(), manifest.getValue()))
                .flatMap(name -> index.files().getOrDefault(name, List.of()).stream())
                .map(piece -> piece.key(id))
                .collect(Collectors.toSet());
        return assets().flatMap(file -> file.getValue().stream())
                .anyMatch(piece -> isAsset(piece) && !current.contains(piece.key(id)));
    }

    /** Of an MPD, only its last period's initialisations. An earlier one's may be a map that a playlist has dropped. */
    private static Stream<String> namesIn(String path, String text) {
        Stream<String> uris = TitleIndex.isMpd(text)
                ? new LiveMpd(text).periods().getLast().initializations()
                : PlaylistLine.split(text).stream().map(line -> Objects.requireNonNullElse(line.uri(), ""));
        return uris.map(uri -> Rungs.resolve(path, uri));
    }
}
