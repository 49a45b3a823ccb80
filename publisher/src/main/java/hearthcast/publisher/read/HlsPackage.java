package hearthcast.publisher.read;

import static java.nio.charset.StandardCharsets.UTF_8;

import hearthcast.BadInput;
import hearthcast.client.index.StatedStretch;
import hearthcast.publisher.read.PackageFiles.Content;
import hearthcast.publisher.read.Playlist.Item;
import hearthcast.publisher.read.Reference.Kind;
import hearthcast.publisher.read.Rendition.Passage;
import hearthcast.publisher.read.Rendition.Segment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Reads the playlists of an on-demand package. */
public final class HlsPackage {
    private HlsPackage() {}

    static Presentation read(PackageFiles files, Reference top, Content content) {
        return read(files, top, content, new HashSet<>(Set.of(top.path())));
    }

    /** {@code seen} are the top playlists that have been read: the first, and those that links led to. */
    private static Presentation read(PackageFiles files, Reference top, Content content, Set<String> seen) {
        List<String> notices = new ArrayList<>();
        Playlist written = files.variants(top).named(PlaylistReader.read(files, top, content, Map.of()));
        List<Item> lacking = written.items().stream()
                .filter(item -> isMissingExtra(files, item, notices::add))
                .toList();
        Playlist entry = lacking.isEmpty() ? written : written.without(lacking::contains);
        List<Playlist> media = entry.isMultivariant() ? readMedia(files, entry) : List.of(entry);

        Map<String, String> texts = new HashMap<>();
        List<Reference> others = new ArrayList<>();
        Map<String, List<Reference>> listings = new HashMap<>();
        Stream.concat(Stream.of(entry), media.stream()).forEach(playlist -> {
            if (texts.put(playlist.path(), playlist.text()) == null) {
                playlist.references()
                        .filter(reference -> reference.kind() == Kind.KEY || reference.kind() == Kind.ASSET)
                        .forEach(others::add);
                listings.put(
                        playlist.path(),
                        playlist.references()
                                .filter(one -> one.kind() != Kind.PLAYLIST)
                                .toList());
            }
        });
        media.stream()
                .filter(playlist -> !playlist.isEnded())
                .limit(1)
                .forEach(playlist -> notices.add(playlist.path()
                        + " has no EXT-X-ENDLIST. It is published as it stands; --live would follow it."));
        List<Rendition> renditions = media.stream()
                .map(playlist -> rendition(entry, playlist))
                .collect(Collectors.toCollection(ArrayList::new));
        for (Reference link : media.stream().flatMap(Playlist::references).toList()) {
            if (link.kind() == Kind.LINK && seen.add(link.path())) {
                TrackSizes.checkTracks(link.where(), seen.size());
                Presentation linked = readLinked(files, link, seen);
                linked.texts().forEach(texts::putIfAbsent);
                linked.renditions()
                        .forEach(one -> renditions.add(
                                new Rendition(one.segments(), null, one.role(), one.passages(), one.spares())));
                others.addAll(linked.others());
                notices.addAll(linked.notices());
                listings.putAll(linked.listings());
            }
        }
        return new Presentation(
                texts, renditions, others, notices, listings, media.stream().allMatch(Playlist::isEnded));
    }

    private static Rendition rendition(Playlist entry, Playlist media) {
        List<Segment> segments = media.segments();
        List<Passage> passages = new ArrayList<>();
        int[] breaks = new int[segments.size() + 1];
        int at = 0;
        for (Item item : media.items()) {
            breaks[at] += item.line().tag().equals("EXT-X-DISCONTINUITY") ? 1 : 0;
            at += item.line().isUri() ? 1 : 0;
        }
        Arrays.parallelPrefix(breaks, Integer::sum);
        long startMs = 0;
        for (int from = 0, to = 1; to <= segments.size(); to++) {
            Reference map = segments.get(from).initialization();
            if (to == segments.size()
                    || breaks[to] != breaks[from]
                    || !Objects.equals(map, segments.get(to).initialization())) {
                List<Segment> own = segments.subList(from, to);
                long endMs =
                        startMs + own.stream().mapToLong(Segment::durationMs).sum();
                passages.add(new Passage(map, own, startMs, endMs, StatedStretch.UNKNOWN, breaks[from]));
                startMs = endMs;
                from = to;
            }
        }
        return new Rendition(segments, entry.gradeOf(media.path()), entry.roleOf(media.path()), passages, Set.of());
    }

    private static Presentation readLinked(PackageFiles files, Reference link, Set<String> seen) {
        Content content = files.readManifest(link);
        if (!new String(content.bytes(), UTF_8).contains("#EXTM3U")) {
            throw PackageFiles.bad(
                    link.where(),
                    link.path() + " is no playlist, and would not be found at the gateway; give its whole URL",
                    null);
        }
        return read(files, link, content, seen);
    }

    /** One of the media playlists that a multivariant playlist lists. */
    static Playlist readMedia(PackageFiles files, Reference listed, Content content, Map<String, String> imports) {
        return asMedia(listed, PlaylistReader.read(files, listed, content, imports));
    }

    public static Playlist asMedia(Reference listed, Playlist playlist) {
        if (playlist.isMultivariant()) {
            throw PackageFiles.bad(listed.where(), listed.shown() + " lists playlists, not segments", null);
        }
        return playlist;
    }

    private static List<Playlist> readMedia(PackageFiles files, Playlist entry) {
        Map<String, Playlist> media = new LinkedHashMap<>();
        entry.references()
                .filter(listed -> listed.kind() == Kind.PLAYLIST)
                .forEach(listed -> media.computeIfAbsent(listed.path(), _ -> {
                    TrackSizes.checkTracks(listed.where(), media.size() + 1);
                    return readMedia(files, listed, files.readManifest(listed), entry.variables());
                }));
        // I-frame playlists point into other playlists' segments, so those have to be cut first.
        return media.values().stream()
                .sorted(Comparator.comparing(playlist -> playlist.has("EXT-X-I-FRAMES-ONLY")))
                .toList();
    }

    /** Whether the item points to something that playing does not need, and that is not there. */
    public static boolean isMissingExtra(PackageFiles files, Item item, Consumer<String> notices) {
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
