package hearthcast.publisher.read;

import static java.nio.charset.StandardCharsets.UTF_8;

import hearthcast.BadInput;
import hearthcast.client.index.TrackLayout;
import hearthcast.publisher.read.PackageFiles.Content;
import hearthcast.publisher.read.Reference.Kind;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Which local playlists the manifests of one folder lead to, whatever hosts and keys their packages may need. */
public final class ManifestLinks {
    private final Map<Path, Set<Path>> reached = new LinkedHashMap<>();
    private final Set<Path> unreadable = new HashSet<>();
    private final Set<Path> ofKeyFrames = new HashSet<>();
    private final boolean countsAds;

    /** @param countsAds whether an interstitial counts, or only renditions do */
    public ManifestLinks(List<Path> manifests, boolean countsAds) {
        this.countsAds = countsAds;
        manifests.forEach(manifest -> reached.put(manifest, reachedFrom(manifest)));
    }

    /** Those that no other leads to, unless they lead back to it. */
    public List<Path> tops() {
        Set<Path> below = new HashSet<>();
        reached.forEach((from, all) -> all.stream()
                .filter(to -> !reached.getOrDefault(to, Set.of()).contains(from))
                .forEach(below::add));
        return reached.keySet().stream().filter(one -> !below.contains(one)).toList();
    }

    public boolean hasRenditions(Path top) {
        return ManifestFiles.isMpdName(top.toString())
                || !reached.getOrDefault(top, Set.of()).isEmpty();
    }

    public boolean hasOnlyKeyFrames(Path top) {
        return ofKeyFrames.contains(top);
    }

    public Set<Path> listed() {
        return reached.values().stream().flatMap(Set::stream).collect(Collectors.toSet());
    }

    /** A top one that cannot be read, so that it is unknown what it lists. */
    public Optional<Path> unreadTop() {
        return tops().stream().filter(unreadable::contains).findFirst();
    }

    private Set<Path> reachedFrom(Path manifest) {
        Set<String> paths = new HashSet<>();
        Set<Path> found = new HashSet<>();
        try {
            PackageFiles files = new PackageFiles(Input.of(manifest), false);
            Playlist top = follow(
                    files, new PackageFolder(manifest, false), files.tops().getFirst(), Map.of(), paths);
            if (top != null && (top.has("EXT-X-I-FRAMES-ONLY") || top.has("EXT-X-IMAGES-ONLY"))) {
                ofKeyFrames.add(manifest);
            }
            paths.forEach(path -> found.add(manifest.resolveSibling(path)));
        } catch (BadInput | InvalidPathException _) {
            unreadable.add(manifest);
        }
        return found;
    }

    /** Returns the playlist, or null for an MPD. */
    private @Nullable Playlist follow(
            PackageFiles files, PackageFolder folder, Reference file, Map<String, String> imports, Set<String> paths) {
        Content content = files.readManifest(file);
        if (Mpd.isMpd(file, content)) {
            return null;
        }
        Playlist playlist = PlaylistReader.read(
                new Lenient(folder, file.path()), file.path(), new String(content.bytes(), UTF_8), imports);
        for (Reference next : playlist.references().toList()) {
            boolean counts = next.kind() == Kind.PLAYLIST || (countsAds && next.kind() == Kind.LINK);
            if (counts
                    && !next.path().isEmpty()
                    && paths.size() <= TrackLayout.MAX_MEDIA_TRACKS
                    && paths.add(next.path())) {
                try {
                    follow(files, folder, next, playlist.variables(), paths);
                } catch (BadInput _) {
                    // Publishing the title says what is wrong.
                }
            }
        }
        return playlist;
    }

    /** Gives an empty path to all but the playlists in the folder. */
    private record Lenient(PackageFolder folder, String from) implements Locator {
        @Override
        public Found locate(String uri, Kind kind, boolean ranged) {
            boolean isPlaylist = kind == Kind.PLAYLIST || kind == Kind.LINK;
            Found found = isPlaylist && !PackageLocator.isUrl(uri) ? folder.locate(from, uri) : null;
            return found != null ? found : new Found("", null, uri);
        }

        @Override
        public @Nullable String elsewhere(String uri) {
            return uri;
        }
    }
}
