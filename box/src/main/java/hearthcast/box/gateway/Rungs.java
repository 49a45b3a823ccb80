package hearthcast.box.gateway;

import hearthcast.client.index.Piece;
import hearthcast.client.index.PlaylistLine;
import hearthcast.client.index.TitleIndex;
import hearthcast.client.index.TrackLayout;
import hearthcast.client.index.Uris;
import hearthcast.core.catalog.Title;
import java.net.URI;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Looks up an HLS title's rungs in its index. A live index is new for every segment and may list hours, so nothing is kept, and
 * only the lines that matter are parsed.
 */
record Rungs(Title title, TitleIndex index) {
    static final String MAP = "#EXT-X-MAP:";

    /** The index's name for what a playlist's URI leads to, or an empty one if that is elsewhere. */
    static String resolve(String playlist, String line) {
        String uri = line.strip();
        if (!Uris.isPlainRelative(uri)) {
            return "";
        }
        String path = Uris.path(uri);
        URI file = URI.create("/title/" + Uris.encodePath(playlist)).resolve(Uris.encodePath(Uris.decode(path)));
        return Target.parse(file + uri.substring(path.length())).file();
    }

    /** A package may have any name, even one that looks like an automatic stream's. */
    boolean lists(String name) {
        return index.files().containsKey(name) || index.playlists().containsKey(name);
    }

    /** Whether it has a lower rung, in a ladder that its publisher has found fit to be mixed. */
    boolean hasChoice(int track) {
        int top = title.top(track);
        return title.rungsBelow(track) > 0
                && title.hasProvenRungs(top)
                && index.rungs().stream().anyMatch(rung -> rung.track() == top && rung.isSeamless());
    }

    /** Whether this player gets an automatic stream for a media playlist. A range of a file means other bytes on every rung. */
    boolean isOffered(String playlist, Player player) {
        String text = index.playlists().getOrDefault(playlist, "");
        List<Piece> last = lastOf(playlist);
        return !last.isEmpty()
                && hasChoice(last.getFirst().track())
                && (isTop(playlist) || player == Player.SCRIPT)
                && !text.contains("BYTERANGE")
                && player.takesMixedRungs(text.contains(MAP));
    }

    /** Whether it does, or may have done earlier in a channel. A playlist without a top one has no ladder. */
    boolean mayBeFollowed(String playlist, Player player) {
        return title.live() ? !playlist.equals(index.entry()) : isOffered(playlist, player);
    }

    boolean isTop(String playlist) {
        List<Piece> last = lastOf(playlist);
        return !last.isEmpty() && last.getFirst().track() == ladderOf(playlist);
    }

    /** The top track of a media playlist's ladder, or -1. */
    int ladderOf(String playlist) {
        List<Piece> last = lastOf(playlist);
        return last.isEmpty() ? -1 : title.top(last.getFirst().track());
    }

    /** The pieces of a media playlist's last segment. None if it lists no such file. */
    List<Piece> lastOf(String playlist) {
        String text = index.playlists().getOrDefault(playlist, "");
        return PlaylistLine.split(text.substring(Math.max(0, text.lastIndexOf("#EXTINF")))).stream()
                .filter(PlaylistLine::isUri)
                .findFirst()
                .map(line -> file(playlist, line))
                .orElse(List.of());
    }

    /** The name of the file that is just this segment. One from an earlier publisher was not compared, and has none. */
    @Nullable
    String nameOf(long segment) {
        return nameOf(segment, false);
    }

    /** The same, whichever publisher of this edition wrote it. */
    @Nullable
    String anyNameOf(long segment) {
        return nameOf(segment, true);
    }

    private @Nullable String nameOf(long segment, boolean mayBeAdopted) {
        for (var file : index.files().entrySet()) {
            List<Piece> pieces = file.getValue();
            if (pieces.size() == 1
                    && pieces.getFirst().key(title.id()) == segment
                    && (mayBeAdopted || pieces.getFirst().edition() == Piece.OWN)
                    && pieces.getFirst().offset() == 0) {
                return file.getKey();
            }
        }
        return null;
    }

    /**
     * The pieces of a segment's initialisation, if it has one, by the playlist that lists it. A live playlist's last segment does
     * not tell its track, since that may be an advert or a gap. One that has just left its playlist has the oldest, and null
     * if its own may have left too.
     */
    @Nullable
    List<Piece> initialization(int track, String name) {
        List<Piece> oldest = List.of();
        for (var entry : index.playlists().entrySet()) {
            String playlist = entry.getKey();
            String text = entry.getValue();
            int first = text.indexOf(MAP);
            // A playlist of key frames has a map even for MPEG-TS, whose whole segments need none.
            if (first < 0 || text.contains("#EXT-X-I-FRAMES-ONLY")) {
                continue;
            }
            int listed = find(playlist, text, name);
            if (listed >= 0) {
                return listed < first ? List.of() : file(playlist, lineAt(text, text.lastIndexOf(MAP, listed)));
            }
            if (beginsOn(track, playlist, text)) {
                oldest = file(playlist, lineAt(text, first));
            }
        }
        return oldest.isEmpty() || !hasAssetLeft() ? oldest : null;
    }

    /** A file stays in the index for as long as the segments that left with it. An MPD has names of its own for the same pieces. */
    private boolean hasAssetLeft() {
        Set<Long> current = index.playlists().entrySet().stream()
                .flatMap(manifest -> namesIn(manifest.getKey(), manifest.getValue()))
                .flatMap(name -> index.files().getOrDefault(name, List.of()).stream())
                .map(piece -> piece.key(title.id()))
                .collect(Collectors.toSet());
        return index.files().values().stream()
                .flatMap(List::stream)
                .anyMatch(piece ->
                        piece.track() < TrackLayout.FIRST_MEDIA_TRACK && !current.contains(piece.key(title.id())));
    }

    /** Of an MPD, only its last period's initialisations. An earlier one's may be a map that a playlist has dropped. */
    private static Stream<String> namesIn(String path, String text) {
        Stream<String> uris = TitleIndex.isMpd(text)
                ? new LiveMpd(text).periods().getLast().initializations()
                : PlaylistLine.split(text).stream().map(line -> Objects.requireNonNullElse(line.uri(), ""));
        return uris.map(uri -> resolve(path, uri));
    }

    private boolean beginsOn(int track, String playlist, String text) {
        return text.lines()
                .map(line -> new PlaylistLine(0, line))
                .filter(PlaylistLine::isUri)
                .flatMap(line -> file(playlist, line).stream())
                .limit(1)
                .anyMatch(piece -> piece.track() == track);
    }

    List<Piece> file(String playlist, PlaylistLine line) {
        return index.files().getOrDefault(resolve(playlist, Objects.requireNonNullElse(line.uri(), "")), List.of());
    }

    /** A place in the line that lists the file, or -1. */
    static int find(String playlist, String text, String name) {
        String path = name.split("//", -1)[0];
        String last = Uris.encodePath(path.substring(path.lastIndexOf('/') + 1));
        int at = text.indexOf(last);
        while (at >= 0 && !resolve(playlist, lineAt(text, at).text()).equals(name)) {
            at = text.indexOf(last, at + 1);
        }
        return at;
    }

    static PlaylistLine lineAt(String text, int at) {
        int end = text.indexOf('\n', at);
        return new PlaylistLine(0, text.substring(text.lastIndexOf('\n', at) + 1, end < 0 ? text.length() : end));
    }
}
