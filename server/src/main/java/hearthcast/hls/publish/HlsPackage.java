package hearthcast.hls.publish;

import hearthcast.BadInput;
import hearthcast.hls.publish.PackageFiles.Content;
import hearthcast.hls.publish.Playlist.Item;
import hearthcast.hls.publish.Reference.Kind;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Reads the playlists of an on-demand package. */
final class HlsPackage {
    private HlsPackage() {}

    static Presentation read(PackageFiles files, Reference top, Content content) {
        List<String> notices = new ArrayList<>();
        Playlist written = PlaylistReader.read(files, top, content, Map.of());
        List<Item> lacking = written.items().stream()
                .filter(item -> isMissingExtra(files, item, notices::add))
                .toList();
        Playlist entry = lacking.isEmpty() ? written : written.without(lacking::contains);
        List<Playlist> media = entry.isMultivariant() ? readMedia(files, entry) : List.of(entry);

        Map<String, String> texts = new HashMap<>();
        List<Reference> others = new ArrayList<>();
        Stream.concat(Stream.of(entry), media.stream()).forEach(playlist -> {
            if (texts.put(playlist.path(), playlist.text()) == null) {
                playlist.references()
                        .filter(reference -> reference.kind() == Kind.KEY || reference.kind() == Kind.ASSET)
                        .forEach(others::add);
            }
        });
        media.stream()
                .filter(playlist -> !playlist.isEnded())
                .limit(1)
                .forEach(playlist -> notices.add(playlist.path()
                        + " has no EXT-X-ENDLIST. It is published as it stands; --live would follow it."));
        List<Rendition> renditions = media.stream()
                .map(playlist -> new Rendition(playlist.segments(), entry.gradeOf(playlist.path())))
                .toList();
        return new Presentation(texts, renditions, others, notices);
    }

    /** One of the media playlists that a multivariant playlist lists. */
    static Playlist readMedia(PackageFiles files, Reference listed, Content content, Map<String, String> imports) {
        Playlist playlist = PlaylistReader.read(files, listed, content, imports);
        if (playlist.isMultivariant()) {
            throw PackageFiles.bad(listed.where(), listed.path() + " lists playlists, not segments", null);
        }
        return playlist;
    }

    private static List<Playlist> readMedia(PackageFiles files, Playlist entry) {
        Map<String, Playlist> media = new LinkedHashMap<>();
        entry.references()
                .filter(listed -> listed.kind() == Kind.PLAYLIST)
                .forEach(listed -> media.computeIfAbsent(listed.path(), _ -> {
                    Edition.checkTracks(listed.where(), media.size() + 1);
                    return readMedia(files, listed, files.readManifest(listed), entry.variables());
                }));
        // I-frame playlists point into other playlists' segments, so those have to be cut first.
        return media.values().stream()
                .sorted(Comparator.comparing(playlist -> playlist.has("EXT-X-I-FRAMES-ONLY")))
                .toList();
    }

    /** Whether the item points to something that playing does not need, and that is not there. */
    static boolean isMissingExtra(PackageFiles files, Item item, Consumer<String> notices) {
        try {
            if (item.isExtra() && item.reference() != null) {
                files.stat(item.reference());
            }
            return false;
        } catch (BadInput e) {
            if (!PackageFiles.isMissing(e)) {
                throw e;
            }
            notices.accept(e.getMessage() + ". The line is left out.");
            return true;
        }
    }
}
