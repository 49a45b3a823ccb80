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
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The segments that a live index offers on a track, as they are played. That is the order of the track's playlist, or else of its MPD.
 * The head's keys have the same, and so no page is read, unless something was placed twice, late or on the asset track.
 *
 * <p>No list crosses a hole that may yet be filled. A playlist's promised segments have their keys reserved, and are listed. An
 * MPD reserves none, so the list keeps to one side of such a hole.
 */
public final class LiveOrder {
    /** A live MPD's segment, by its period, track and time. */
    private static final Pattern TIMED =
            Pattern.compile(TrackLayout.LIVE_MPD_FOLDER + "([0-9]{1,18})/([0-9]{1,4})/([0-9]{1,18})\\.\\w+");

    /** The same for the first that a timeline lists. */
    private static final Pattern FIRST_TIME = Pattern.compile(
            TrackLayout.LIVE_MPD_FOLDER + "([0-9]{1,18})/([0-9]{1,4})/\\$Time\\$[\\s\\S]*? t=\"([0-9]{1,18})\"");

    private static final Pattern VERSION = Pattern.compile("[?&]" + TrackLayout.VERSION_PARAMETER + "=([0-9]+)");

    /** Gives a page's content. */
    public interface PageReader {
        byte[] read(Piece page) throws IOException, InterruptedException;
    }

    /** A playlist's segment. Unless it is a gap, one without pieces has yet to be read. */
    private record Entry(List<Piece> pieces, boolean isGap) {}

    /** A playlist that is so many segments behind its track has stopped, and the MPD beside it goes on. */
    private static final int MOST_BEHIND = 8;

    private final int listedBy;
    private final int track;

    /** By name, then offset. */
    private final Map<String, NavigableMap<Long, Piece>> files = new HashMap<>();

    private final Set<Piece> promised = new HashSet<>();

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
        if (isPlain(index, numbered)) {
            return numbered;
        }
        LiveOrder order = new LiveOrder(listedBy, track);
        List<Piece> row = order.rowOf(index, pages, numbered);
        Set<Long> used = new HashSet<>(numbered);
        List<Piece> played = new ArrayList<>();
        for (Piece piece : Stream.concat(order.before(row, numbered, before).stream(), row.stream())
                .toList()) {
            dropRests(played, -piece.offset());
            if (!order.promised.contains(piece) || !used.contains(piece.key(listedBy))) {
                played.add(piece);
            }
        }
        if (!index.hasEnded()) {
            // They may yet lead the next segment.
            dropRests(played, Integer.MAX_VALUE);
        }
        List<Long> keys = played.stream()
                .map(piece -> piece.key(listedBy))
                .distinct()
                .filter(key -> editions.contains(SegmentKey.title(key)))
                .toList();
        return order.stretchOf(keys, new HashSet<>(before));
    }

    /** Whether one manifest has put each file on the track once, and in turn. */
    private static boolean isPlain(TitleIndex index, List<Long> numbered) {
        return !index.owesPast()
                && index.playlists().values().stream()
                                .map(TitleIndex::isMpd)
                                .distinct()
                                .count()
                        < 2
                && IntStream.range(1, numbered.size())
                        .allMatch(
                                at -> SegmentKey.sequence(numbered.get(at - 1)) < SegmentKey.sequence(numbered.get(at)))
                && index.files().keySet().stream().noneMatch(name -> name.contains("//"))
                && index.files().values().stream().flatMap(List::stream).noneMatch(LiveOrder::isAsset)
                && index.pages().files().stream()
                        .noneMatch(page -> page.names().hasVersions() || isOn(page, TrackLayout.ASSET_TRACK));
    }

    /**
     * Files stay for a while after they have left their manifest. They keep the order in which the application had them, or else go by
     * their numbers. One that a later edition has placed anew is played there.
     */
    private List<Piece> before(List<Piece> row, List<Long> numbered, List<Long> given) {
        Map<Long, Piece> byKey = new HashMap<>();
        Map<Long, List<Piece>> withRests = new HashMap<>();
        for (NavigableMap<Long, Piece> file : files.values()) {
            List<Piece> place = new ArrayList<>();
            for (Piece piece : file.values()) {
                byKey.put(piece.key(listedBy), piece);
                place = piece.track() == track
                        ? withRests.computeIfAbsent(piece.key(listedBy), _ -> new ArrayList<>())
                        : place;
                if (piece.track() == track || isAsset(piece)) {
                    place.add(piece);
                }
            }
        }
        Set<Long> listed = row.stream().map(piece -> piece.key(listedBy)).collect(Collectors.toSet());
        Map<Long, Integer> editions = new HashMap<>();
        row.forEach(piece -> editions.putIfAbsent(piece.checksum(), editionOf(piece)));
        boolean followsOn = !Collections.disjoint(given, listed);
        return (followsOn ? given : numbered)
                .stream()
                        .takeWhile(key -> !listed.contains(key))
                        .flatMap(key -> followsOn
                                ? Stream.ofNullable(byKey.get(key))
                                : withRests.getOrDefault(key, List.of()).stream())
                        .filter(piece -> Objects.requireNonNullElse(editions.get(piece.checksum()), editionOf(piece))
                                == editionOf(piece))
                        .toList();
    }

    private int editionOf(Piece piece) {
        return SegmentKey.title(piece.key(listedBy));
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

    /** The track's pieces as its manifest has them, with those that are promised or on the asset track. */
    private List<Piece> rowOf(TitleIndex index, PageReader pages, List<Long> numbered)
            throws IOException, InterruptedException {
        index.files().forEach(this::add);
        for (FilePage page : index.pages().files()) {
            if (isOn(page, track) || isOn(page, TrackLayout.ASSET_TRACK)) {
                FilePage.read(pages.read(page.piece())).forEach(this::add);
            }
        }
        Map<String, Piece> texts = new HashMap<>();
        index.pages().texts().forEach(page -> texts.put(page.id(), page.piece()));
        List<Piece> best = List.of();
        int furthest = -1;
        for (var manifest : new TreeMap<>(index.playlists()).entrySet()) {
            String path = manifest.getKey();
            String text = filled(manifest.getValue(), texts, pages);
            boolean isMpd = TitleIndex.isMpd(text);
            List<Piece> row = isMpd
                    ? timedIn(text)
                    : listedIn(path, text, index.notes().containsKey(TitleIndex.PROMISE_NOTE + path));
            int last = row.reversed().stream()
                    .filter(piece -> piece.track() == track && !promised.contains(piece))
                    .limit(1)
                    .mapToInt(piece ->
                            isMpd ? numbered.indexOf(piece.key(listedBy)) : lastCopy(piece, numbered) + MOST_BEHIND)
                    .findAny()
                    .orElse(-1);
            if (last > furthest) {
                furthest = last;
                best = row;
                afterHoles.clear();
                findHoles(path, text, index.notes().get(TitleIndex.OWED_NOTE + path));
            }
        }
        return best.stream()
                .filter(piece -> piece.track() == track || isAsset(piece))
                .toList();
    }

    /** An MPD that is out of step with the playlist places the same bytes again. */
    private int lastCopy(Piece piece, List<Long> numbered) {
        Set<Long> copies = files.values().stream()
                .flatMap(file -> file.values().stream())
                .filter(other -> other.checksum() == piece.checksum())
                .map(other -> other.key(listedBy))
                .collect(Collectors.toSet());
        return IntStream.range(0, numbered.size())
                .filter(at -> copies.contains(numbered.get(at)))
                .max()
                .orElse(-1);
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
                // A later run may have a file under a gap's name.
                entries.add(
                        new Entry(isGap ? List.of() : piecesOf(path, line.text().strip(), from, end), isGap));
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

    /** With what has slid out of its first period. Any other may have been cut short at its start. Their ids need not count up. */
    private List<Piece> timedIn(String mpd) {
        Map<String, Integer> positions = new HashMap<>();
        Map<String, Long> starts = new HashMap<>();
        for (Matcher first = FIRST_TIME.matcher(mpd); first.find(); ) {
            if (Integer.parseInt(first.group(2)) == track) {
                starts.put(first.group(1), starts.isEmpty() ? 0 : Long.parseLong(first.group(3)));
                positions.put(first.group(1), first.start());
            }
        }
        return files.keySet().stream()
                .map(TIMED::matcher)
                .filter(name -> name.matches()
                        && Integer.parseInt(name.group(2)) == track
                        && Long.parseLong(name.group(3)) >= starts.getOrDefault(name.group(1), Long.MAX_VALUE))
                .sorted(Comparator.<Matcher>comparingInt(name -> positions.getOrDefault(name.group(1), 0))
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
