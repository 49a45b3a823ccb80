package hearthcast.client.index;

import hearthcast.client.index.Pages.FilePage;
import hearthcast.client.index.Pages.TextPage;
import hearthcast.core.catalog.SegmentKey;
import java.io.IOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The segments that a live index offers on a track, as they are played. Its head has their keys. What a file gained, or what was sent
 * again, may lie on the asset track, where only its file or manifest gives it a place. Pages are read only if files lie there, or
 * some are still to come.
 *
 * <p>No list crosses a hole that may yet be filled. A playlist's promised segments have their keys reserved, and are listed. An
 * MPD reserves none, so the list keeps to one side of such a hole.
 */
public final class LiveOrder {
    /** A live MPD's segment, by its period, track and time. */
    private static final Pattern TIMED =
            Pattern.compile(TrackLayout.LIVE_MPD_FOLDER + "([0-9]{1,18})/([0-9]{1,4})/([0-9]{1,18})\\.\\w+");

    private static final Pattern VERSION = Pattern.compile("[?&]" + TrackLayout.VERSION_PARAMETER + "=([0-9]+)");

    /** Gives a page's content. */
    public interface PageReader {
        byte[] read(Piece page) throws IOException, InterruptedException;
    }

    /** A playlist's segment. Unless it is a gap, one without pieces has yet to be read. */
    private record Entry(List<Piece> pieces, boolean isGap) {}

    private record Content(String path, long offset, long checksum) {}

    private final int listedBy;
    private final int track;

    /** By name, then offset. */
    private final Map<String, NavigableMap<Long, Piece>> files = new HashMap<>();

    /** By the key of a segment on the track, the pieces that are played with it. */
    private final Map<Long, List<Piece>> places = new HashMap<>();

    private final Set<Long> placedAssets = new HashSet<>();
    private final Set<Piece> promised = new HashSet<>();

    /** The track's keys that a playlist lists. */
    private final Set<Long> inPlaylist = new HashSet<>();

    /** The keys before which an MPD may yet gain segments. */
    private final Set<Long> afterHoles = new HashSet<>();

    private LiveOrder(int listedBy, int track) {
        this.listedBy = listedBy;
        this.track = track;
    }

    /** For an application that has just tuned in. */
    public static List<Long> of(TitleIndex index, int listedBy, int track, List<Integer> editions, PageReader pages)
            throws IOException, InterruptedException {
        return of(index, listedBy, track, editions, pages, List.of());
    }

    /**
     * Each key names the edition that has its segment.
     *
     * @param listedBy the edition whose index this is
     * @param editions those that can be fetched from, in the order of their publication
     * @param before what the application was given last time. It is kept from passing a hole that follows any of it.
     */
    public static List<Long> of(
            TitleIndex index, int listedBy, int track, List<Integer> editions, PageReader pages, List<Long> before)
            throws IOException, InterruptedException {
        List<Long> numbered = numbered(index, listedBy, track, editions);
        if (!index.owesPast()
                && !mayHaveCopies(index)
                && index.files().values().stream().flatMap(List::stream).noneMatch(LiveOrder::isAsset)
                && index.pages().files().stream().noneMatch(page -> isOn(page, TrackLayout.ASSET_TRACK))) {
            return numbered;
        }
        LiveOrder order = new LiveOrder(listedBy, track);
        order.placeAll(index, pages);
        Set<Long> used = new HashSet<>(numbered);
        List<Piece> played = new ArrayList<>();
        for (long key : numbered) {
            for (Piece piece : order.places.getOrDefault(key, List.of())) {
                dropRests(played, -piece.offset());
                if (!order.promised.contains(piece) || !used.contains(piece.key(listedBy))) {
                    played.add(piece);
                }
            }
        }
        if (!index.hasEnded()) {
            // They may yet lead the next segment.
            dropRests(played, Integer.MAX_VALUE);
        }
        List<Long> keys = order.withoutCopies(played).stream()
                .map(piece -> piece.key(listedBy))
                .filter(key -> editions.contains(SegmentKey.title(key)))
                .toList();
        return order.stretchOf(keys, new HashSet<>(before));
    }

    private static boolean mayHaveCopies(TitleIndex index) {
        return index.playlists().values().stream()
                                .map(TitleIndex::isMpd)
                                .distinct()
                                .count()
                        > 1
                && (index.files().keySet().stream().anyMatch(name -> name.contains("//"))
                        || index.pages().files().stream()
                                .anyMatch(page -> page.names().hasVersions()));
    }

    /**
     * A playlist and an MPD that have got out of step may each give one file a place on their track. It is played at the first. A file
     * that is aired again differs from that, since one manifest has both its places.
     */
    private List<Piece> withoutCopies(List<Piece> played) {
        Map<Long, Content> contents = new HashMap<>();
        Set<Long> inMpd = new HashSet<>();
        files.forEach((name, file) -> file.values().forEach(piece -> {
            if (TIMED.matcher(name).matches()) {
                inMpd.add(piece.key(listedBy));
            } else {
                contents.put(
                        piece.key(listedBy), new Content(name.split("//", 2)[0], piece.offset(), piece.checksum()));
            }
        }));
        Map<Content, Piece> lastPlaces = new HashMap<>();
        List<Piece> kept = new ArrayList<>();
        for (Piece piece : played) {
            long key = piece.key(listedBy);
            Content content = contents.get(key);
            Piece earlier = content == null ? null : lastPlaces.get(content);
            boolean isMpds = inMpd.contains(key);
            if (earlier == null
                    || inMpd.contains(earlier.key(listedBy)) == isMpds
                    || inPlaylist.containsAll(List.of(earlier.key(listedBy), key))) {
                kept.add(piece);
                Optional.ofNullable(content).ifPresent(own -> lastPlaces.put(own, piece));
                continue;
            }
            // What only the copy's manifest has had before it comes before the first place too.
            int first = kept.lastIndexOf(earlier);
            int from = kept.size();
            while (from > first + 1
                    && inMpd.contains(kept.get(from - 1).key(listedBy)) == isMpds
                    && inPlaylist.contains(kept.get(from - 1).key(listedBy)) != isMpds) {
                from--;
            }
            Collections.rotate(kept.subList(first, kept.size()), kept.size() - from);
        }
        return kept;
    }

    /** Between holes, the first stretch that has some of what was given, or else the newest. */
    private List<Long> stretchOf(List<Long> keys, Set<Long> given) {
        int from = 0;
        for (int at = 0; at < keys.size(); at++) {
            if (afterHoles.contains(keys.get(at))) {
                if (!Collections.disjoint(given, keys.subList(from, at))) {
                    return keys.subList(from, at);
                }
                from = at;
            }
        }
        return keys.subList(from, keys.size());
    }

    private static List<Long> numbered(TitleIndex index, int listedBy, int track, List<Integer> editions) {
        Map<Integer, NavigableMap<Integer, Long>> byEdition = new HashMap<>();
        index.keys(listedBy)
                .filter(key -> SegmentKey.track(key) == track)
                .forEach(key -> byEdition
                        .computeIfAbsent(SegmentKey.title(key), _ -> new TreeMap<>())
                        .put(SegmentKey.sequence(key), key));
        List<Long> order = new ArrayList<>();
        NavigableMap<Integer, Long> numbered = new TreeMap<>();
        for (int edition : editions) {
            NavigableMap<Integer, Long> own = byEdition.get(edition);
            if (own != null) {
                if (!numbersOn(own, numbered)) {
                    order.addAll(numbered.values());
                    numbered.clear();
                }
                numbered.putAll(own);
            }
        }
        order.addAll(numbered.values());
        return List.copyOf(order);
    }

    /** An edition may also fill holes behind the edge. One that began out of sight of the earlier ones has numbers of its own. */
    private static boolean numbersOn(NavigableMap<Integer, Long> own, NavigableMap<Integer, Long> earlier) {
        return earlier.isEmpty()
                || (own.lastKey() > earlier.lastKey() && Collections.disjoint(own.keySet(), earlier.keySet()));
    }

    /** Drops the first so many bytes of what the last file gained, since the next segment begins with a copy of them. */
    private static void dropRests(List<Piece> played, long bytes) {
        int from = played.size();
        while (bytes > 0
                && from > 0
                && isAsset(played.get(from - 1))
                && played.get(from - 1).offset() > 0) {
            from--;
        }
        if (from < played.size()) {
            long until = played.get(from).offset() + bytes;
            played.subList(from, played.size()).removeIf(rest -> rest.offset() < until);
        }
    }

    private void placeAll(TitleIndex index, PageReader pages) throws IOException, InterruptedException {
        index.files().forEach(this::add);
        for (FilePage page : index.pages().files()) {
            if (isOn(page, track) || isOn(page, TrackLayout.ASSET_TRACK)) {
                FilePage.read(pages.read(page.piece())).forEach(this::add);
            }
        }
        Map<String, Piece> texts = new HashMap<>();
        index.pages().texts().forEach(page -> texts.put(page.id(), page.piece()));
        for (var manifest : index.playlists().entrySet()) {
            String path = manifest.getKey();
            String text = filled(manifest.getValue(), texts, pages);
            if (TitleIndex.isMpd(text)) {
                place(timedIn(text));
                findHoles(path, text, index.notes().get(TitleIndex.OWED_NOTE + path));
            } else {
                List<Piece> row = listedIn(path, text, index.notes().containsKey(TitleIndex.PROMISE_NOTE + path));
                row.stream()
                        .filter(piece -> piece.track() == track)
                        .forEach(piece -> inPlaylist.add(piece.key(listedBy)));
                place(row);
            }
        }
        if (!inPlaylist.isEmpty()) {
            afterHoles.clear(); // It lists what the MPD owes.
        }
        // Files stay for a while after they have left their playlist. What comes before a first segment there may be a
        // map.
        for (NavigableMap<Long, Piece> file : files.values()) {
            file.entrySet().stream()
                    .filter(piece -> piece.getValue().track() == track)
                    .findFirst()
                    .ifPresent(first ->
                            place(List.copyOf(file.tailMap(first.getKey()).values())));
        }
    }

    private void findHoles(String path, String mpd, @Nullable String owed) throws IOException {
        for (String uri :
                owed == null ? List.<String>of() : OwedTime.parse(owed).holesIn(mpd, track)) {
            piecesOf(path, uri, 0, 1).forEach(first -> afterHoles.add(first.key(listedBy)));
        }
    }

    private void add(String name, List<Piece> pieces) {
        pieces.forEach(
                piece -> files.computeIfAbsent(name, _ -> new TreeMap<>()).put(Math.max(0, piece.offset()), piece));
    }

    /** Of pieces in playing order, puts each that is promised or on the asset track after the one before it, or else before the first on the track. */
    private void place(List<Piece> row) {
        List<Piece> place = null;
        List<Piece> leading = new ArrayList<>();
        for (Piece piece : row) {
            if (piece.track() == track && !promised.contains(piece)) {
                place = places.computeIfAbsent(piece.key(listedBy), _ -> new ArrayList<>(List.of(piece)));
                place.addAll(0, leading.stream().filter(this::takeAsset).toList());
                leading.clear();
            } else if (place == null) {
                leading.add(piece);
            } else if (takeAsset(piece)) {
                place.add(piece);
            }
        }
    }

    private boolean takeAsset(Piece piece) {
        return (isAsset(piece) || promised.contains(piece)) && placedAssets.add(piece.key(listedBy));
    }

    /** A promised segment's sequence number is counted back from the next that is on the track. */
    private List<Piece> listedIn(String path, String playlist, boolean hasPromises) {
        List<Piece> backwards = new ArrayList<>();
        int sequence = -1;
        for (Entry entry : entries(path, playlist).reversed()) {
            List<Piece> pieces = entry.pieces;
            sequence = !pieces.isEmpty() && pieces.getFirst().track() == track
                    ? pieces.getFirst().sequence()
                    : sequence - 1;
            backwards.addAll(pieces.reversed());
            if (hasPromises && pieces.isEmpty() && !entry.isGap && sequence >= 0) {
                backwards.add(new Piece(0, 0, track, sequence));
                promised.add(backwards.getLast());
            }
        }
        return backwards.reversed();
    }

    private List<Entry> entries(String path, String playlist) {
        List<Entry> entries = new ArrayList<>();
        String range = null;
        boolean isGap = false;
        long end = 0;
        for (PlaylistLine line : PlaylistLine.split(playlist)) {
            isGap |= line.tag().equals("EXT-X-GAP");
            if (line.tag().equals("EXT-X-BYTERANGE")) {
                range = line.value();
            } else if (line.isUri()) {
                long from = range == null
                        ? 0
                        : range.contains("@") ? PlaylistLine.wholeNumber(range.substring(range.indexOf('@') + 1)) : end;
                end = range == null ? Long.MAX_VALUE : from + PlaylistLine.wholeNumber(range);
                entries.add(new Entry(piecesOf(path, line.text().strip(), from, end), isGap));
                range = null;
                isGap = false;
            }
        }
        return entries;
    }

    private List<Piece> piecesOf(String manifest, String uri, long from, long end) {
        NavigableMap<Long, Piece> file = Uris.isPlainRelative(uri) ? files.get(nameOf(manifest, uri)) : null;
        return file != null && from < end ? List.copyOf(file.subMap(from, end).values()) : List.of();
    }

    /** Periods that have left it come first. The others' ids need not count up. */
    private List<Piece> timedIn(String mpd) {
        Map<String, Integer> positions = new HashMap<>();
        return files.keySet().stream()
                .map(TIMED::matcher)
                .filter(name -> name.matches() && Integer.parseInt(name.group(2)) == track)
                .sorted(Comparator.<Matcher>comparingInt(name -> positions.computeIfAbsent(
                                name.group(1), id -> mpd.indexOf(TrackLayout.LIVE_MPD_FOLDER + id + "/")))
                        .thenComparingLong(name -> Long.parseLong(name.group(1)))
                        .thenComparingLong(name -> Long.parseLong(name.group(3))))
                .flatMap(name -> Stream.ofNullable(files.get(name.group())))
                .flatMap(file -> file.values().stream())
                .toList();
    }

    private static String nameOf(String manifest, String uri) {
        URI playlist = URI.create("/" + Uris.encodePath(manifest));
        String relative = "./" + Uris.encodePath(Uris.decode(Uris.path(uri)));
        String path = Uris.decode(playlist.resolve(relative).toString()).substring(1);
        Matcher version = VERSION.matcher(uri);
        return version.find() ? TrackLayout.versioned(path, version.group(1)) : path;
    }

    private static String filled(String head, Map<String, Piece> texts, PageReader pages)
            throws IOException, InterruptedException {
        StringBuilder whole = new StringBuilder();
        Matcher mark = Pages.MARK.matcher(head);
        int from = 0;
        while (mark.find()) {
            Piece page = texts.get(Pages.idIn(mark));
            whole.append(head, from, mark.start()).append(page == null ? "" : TextPage.read(pages.read(page)));
            from = mark.end();
        }
        return whole.append(head, from, head.length()).toString();
    }

    private static boolean isOn(FilePage page, int track) {
        return page.spans().stream().anyMatch(span -> SegmentKey.track(span.first()) == track);
    }

    private static boolean isAsset(Piece piece) {
        return piece.track() == TrackLayout.ASSET_TRACK;
    }
}
