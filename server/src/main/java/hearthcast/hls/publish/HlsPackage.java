package hearthcast.hls.publish;

import hearthcast.BadInput;
import hearthcast.hls.Layout;
import hearthcast.hls.Line;
import hearthcast.hls.TitleIndex.Rung;
import hearthcast.hls.publish.Reference.Kind;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The playlists of one package.
 *
 * @param multivariant null if the package is a single media playlist
 * @param media in the order of their tracks
 */
record HlsPackage(@Nullable Playlist multivariant, List<Playlist> media) {
    private static final int MAX_KBPS = 1 << 30;

    /** A playlist that EXT-X-STREAM-INF lists. */
    record Variant(int track, Line tag) {
        int kbps() {
            long bitsPerS = Long.parseLong(Objects.requireNonNull(tag.attribute("BANDWIDTH")));
            return Math.clamp(bitsPerS / 1000, 1, MAX_KBPS);
        }
    }

    static HlsPackage read(PackageFolder folder) {
        Playlist entry = PlaylistReader.read(folder, folder.entry(), Map.of());
        if (!entry.isMultivariant()) {
            return new HlsPackage(null, List.of(entry));
        }
        Map<String, Playlist> media = new LinkedHashMap<>();
        for (Reference listed : entry.references().toList()) {
            if (listed.kind() != Kind.PLAYLIST || media.containsKey(listed.path())) {
                continue;
            }
            if (media.size() == Layout.MAX_MEDIA_TRACKS) {
                throw new BadInput(listed.where() + ": a title has at most " + media.size() + " media playlists");
            }
            Playlist playlist = PlaylistReader.read(folder, listed.path(), entry.variables());
            if (playlist.isMultivariant()) {
                throw new BadInput(listed.where() + ": " + listed.path() + " lists playlists, not segments");
            }
            media.put(listed.path(), playlist);
        }
        // I-frame playlists point into other playlists' segments, so those have to be cut first.
        return new HlsPackage(
                entry,
                media.values().stream()
                        .sorted(Comparator.comparing(playlist -> playlist.has("EXT-X-I-FRAMES-ONLY")))
                        .toList());
    }

    Stream<Playlist> playlists() {
        return Stream.concat(Stream.ofNullable(multivariant), media.stream());
    }

    /** Lowest bandwidth first. */
    List<Variant> variants() {
        List<String> paths = media.stream().map(Playlist::path).toList();
        List<Variant> variants = new ArrayList<>();
        for (Playlist.Item item : multivariant == null ? List.<Playlist.Item>of() : multivariant.items()) {
            Reference listed = item.reference();
            Line tag = item.described();
            if (listed != null && tag != null) {
                variants.add(new Variant(Layout.FIRST_MEDIA_TRACK + paths.indexOf(listed.path()), tag));
            }
        }
        variants.sort(Comparator.comparingInt(Variant::kbps));
        return variants;
    }

    List<Rung> rungs() {
        List<Variant> variants = variants();
        return variants.stream()
                .filter(variant -> !isAudioRendition(variant))
                .map(upper -> new Rung(
                        upper.track(), upper.kbps(), variants.stream().anyMatch(other -> Ladder.isBelow(other, upper))))
                .toList();
    }

    /** ffmpeg lists a group's audio as a variant too, although it is played beside the picture and not in its place. */
    private boolean isAudioRendition(Variant variant) {
        String path = media.get(variant.track() - Layout.FIRST_MEDIA_TRACK).path();
        return multivariant != null
                && multivariant.items().stream()
                        .filter(item -> item.line().tag().equals("EXT-X-MEDIA")
                                && "AUDIO".equals(item.line().attribute("TYPE")))
                        .flatMap(item -> Stream.ofNullable(item.reference()))
                        .anyMatch(listed -> listed.path().equals(path));
    }
}
