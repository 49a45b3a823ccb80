package hearthcast.box.gateway;

import hearthcast.client.index.MixedTracks;
import hearthcast.client.index.Piece;
import hearthcast.client.index.PlaylistLine;
import hearthcast.client.index.TitleIndex;
import hearthcast.client.index.Uris;
import hearthcast.core.catalog.Title;
import java.net.URI;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Looks up an HLS title's rungs in its index. A live index is new for every segment and may list hours, so nothing is kept, and
 * only the lines that matter are parsed. {@link Lookup} also reads pages.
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
        return MixedTracks.hasChoice(title, index.rungs(), track);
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

    /**
     * The name of the file that is just this segment: a playlist's, if an MPD has one too. One from an earlier publisher was not
     * compared, and has none.
     */
    @Nullable
    String nameOf(long segment) {
        return index.files().entrySet().stream()
                .filter(file -> file.getValue().size() == 1
                        && file.getValue().getFirst().key(title.id()) == segment
                        && file.getValue().getFirst().edition() == Piece.OWN
                        && file.getValue().getFirst().offset() == 0)
                .map(Map.Entry::getKey)
                .min(Comparator.comparing(Contents::isTimed))
                .orElse(null);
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
