package hearthcast.box.gateway;

import hearthcast.client.index.Piece;
import hearthcast.client.index.PlaylistLine;
import hearthcast.client.index.TitleIndex;
import hearthcast.client.index.TrackLayout;
import hearthcast.client.index.TrackParts;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Title;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** An index in memory, with those of its playlists that have been made ready to send. Thread-safe. */
final class Contents {
    /** A live MPD's segment, by its folder, period and time. */
    private static final Pattern TIMED =
            Pattern.compile("(" + TrackLayout.LIVE_MPD_FOLDER + "([0-9]{1,18})/.*/)([0-9]{1,18})\\.\\w+");

    private static final Pattern RANGE = Pattern.compile("([0-9]{1,18})(?:@([0-9]{1,18}))?");

    /** @param end of its range, or 0 if it is a whole file */
    record Listed(String file, boolean isGap, long end) {}

    /**
     * A name where an MPD's timeline breaks off. A low-latency MPD may have listed it while it grew.
     *
     * @param before the segment ahead of it, or null unless the timeline may yet go on from there
     */
    record Brink(@Nullable Piece before) {}

    private final TitleIndex index;
    private final long heapBytes;
    private final byte @Nullable [] fields;
    private final Map<Integer, OptionalLong> newest = new ConcurrentHashMap<>();
    private final Map<Integer, long[]> byTrack = new ConcurrentHashMap<>();
    private final Map<String, Document> documents = new ConcurrentHashMap<>();
    private final Map<String, Optional<PartedPlaylist>> parted = new ConcurrentHashMap<>();
    private final Map<String, Document> sequels = new ConcurrentHashMap<>();
    private final Map<String, Map<String, Long>> unread = new ConcurrentHashMap<>();
    private volatile @Nullable Map<String, Brink> brinks;

    /** From {@link TitleIndex#toFields}. */
    Contents(byte[] fields) throws IOException {
        index = TitleIndex.fromFields(fields);
        this.fields = index.hasDeltas() ? fields : null;
        heapBytes = (long) fields.length * (TitleIndex.HEAP_PER_BYTE + (index.hasDeltas() ? 1 : 0));
    }

    /** What the next delta edits, if there are to be any. */
    byte @Nullable [] fields() {
        return fields;
    }

    TitleIndex index() {
        return index;
    }

    long heapBytes() {
        return heapBytes;
    }

    /** The last segment that it lists of this one's rendition. */
    long newest(long segment, int listedBy) {
        return newest.computeIfAbsent(
                        SegmentKey.rendition(segment),
                        rendition -> LongStream.concat(
                                        index.pages().newest(rendition),
                                        index.files().values().stream()
                                                .flatMap(List::stream)
                                                .mapToLong(piece -> piece.key(listedBy)))
                                .filter(key -> SegmentKey.rendition(key) == rendition)
                                .max())
                .orElse(segment);
    }

    /** How far a segment comes after the last that it lists of that rendition. 0 if it lists none. */
    int after(long segment, int listedBy) {
        return SegmentKey.sequence(segment) - SegmentKey.sequence(newest(segment, listedBy));
    }

    /** If a playlist lists this file, or ranges of it, which its publisher may have yet to read: how long it is at least. */
    OptionalLong promisedSize(String file) {
        return index.hasEnded()
                ? OptionalLong.empty()
                : index.promising().stream()
                        .flatMap(path -> Stream.ofNullable(
                                unread.computeIfAbsent(path, this::unreadIn).get(file)))
                        .mapToLong(Long::longValue)
                        .max();
    }

    private Map<String, Long> unreadIn(String path) {
        return listedIn(path).stream()
                .filter(one -> !one.isGap && (one.end > 0 || !index.files().containsKey(one.file)))
                .collect(Collectors.toMap(Listed::file, Listed::end, Math::max));
    }

    boolean isGap(String file) {
        return index.playlists().entrySet().stream()
                .filter(playlist -> playlist.getValue().contains("#EXT-X-GAP"))
                .flatMap(playlist -> listedIn(playlist.getKey()).stream())
                .anyMatch(one -> one.isGap && one.file.equals(file));
    }

    private List<Listed> listedIn(String path) {
        return listedIn(path, index.playlists().getOrDefault(path, ""));
    }

    /** Its segments, and then their keys and maps. {@code text} is some or all of that playlist. */
    static List<Listed> listedIn(String path, String text) {
        List<Listed> files = new ArrayList<>();
        List<Listed> tags = new ArrayList<>();
        boolean isGap = false;
        long end = 0;
        for (PlaylistLine line : PlaylistLine.split(text)) {
            String file = line.isUri() ? Rungs.resolve(path, line.text()) : "";
            if (!file.isEmpty()) {
                files.add(new Listed(file, isGap, end));
            } else if (line.tag().matches("EXT-X-(KEY|MAP)") && line.uri() != null) {
                tags.add(new Listed(Rungs.resolve(path, line.uri()), false, 0));
            }
            isGap = !line.isUri() && (isGap || line.tag().equals("EXT-X-GAP"));
            if (line.tag().equals("EXT-X-BYTERANGE")) {
                end = endOf(line, files.isEmpty() ? 0 : files.getLast().end);
            }
            end = line.isUri() ? 0 : end;
        }
        files.addAll(tags);
        return files;
    }

    /** A range without an offset follows the one before. */
    private static long endOf(PlaylistLine line, long lastEnd) {
        Matcher range = RANGE.matcher(line.value());
        return range.find()
                ? Long.parseLong(range.group(1)) + (range.group(2) == null ? lastEnd : Long.parseLong(range.group(2)))
                : 0;
    }

    /** How many later segments it lists on this one's track, in its edition and the next ones. */
    int countAfter(long segment, int listedBy) {
        long[] keys = byTrack.computeIfAbsent(
                SegmentKey.track(segment),
                track -> index.files().values().stream()
                        .flatMap(List::stream)
                        .filter(piece -> piece.track() == track)
                        .mapToLong(piece -> piece.key(listedBy))
                        .sorted()
                        .distinct()
                        .toArray());
        return keys.length - Math.abs(Arrays.binarySearch(keys, segment) + 1);
    }

    /** Whether players are meant to start at this media playlist, and not to reach it through a top playlist. */
    boolean isEntrance(String path) {
        return path.equals(index.entry())
                || index.playlists().values().stream().noneMatch(text -> Document.listsPlaylists(text));
    }

    /** Whether this would be a live MPD's segment, had the channel not ended before it. */
    boolean isPastEnd(String path) {
        Matcher asked = TIMED.matcher(path);
        return index.hasEnded()
                && asked.matches()
                && index.files().keySet().stream()
                        .map(TIMED::matcher)
                        .filter(name -> name.matches() && name.group(1).equals(asked.group(1)))
                        .allMatch(name -> Long.parseLong(name.group(3)) < Long.parseLong(asked.group(3)));
    }

    /** Whether this would be a live MPD's segment, had the channel not ended without it, or gone on to a later one or a later period. */
    boolean hasPassedOver(String path) {
        Matcher asked = TIMED.matcher(path);
        return !index.files().containsKey(path)
                && asked.find()
                && (index.hasEnded()
                        || index.files().keySet().stream()
                                .map(TIMED::matcher)
                                .filter(Matcher::find)
                                .anyMatch(name ->
                                        isLater(name, asked, name.group(1).equals(asked.group(1)) ? 3 : 2)));
    }

    /** Null for any other name. */
    @Nullable
    Brink brink(String name) {
        Map<String, Brink> known = brinks;
        if (known == null) {
            known = new HashMap<>();
            for (var manifest : index.playlists().entrySet()) {
                if (TitleIndex.isMpd(manifest.getValue())
                        && manifest.getValue().contains(TrackLayout.LIVE_MPD_FOLDER)) {
                    addBrinks(manifest.getKey(), new LiveMpd(manifest.getValue()).periods(), known);
                }
            }
            brinks = known;
        }
        return known.get(name);
    }

    /** Whether this name is the next that an MPD's timeline would have. */
    boolean awaits(String name) {
        Brink brink = brink(name);
        return brink != null && brink.before != null;
    }

    private void addBrinks(String path, List<LiveMpd.Period> periods, Map<String, Brink> found) {
        for (LiveMpd.Period period : periods) {
            for (LiveMpd.Timeline timeline : period.timelines()) {
                List<String> names = timeline.urisAtBreaks()
                        .map(uri -> Rungs.resolve(path, uri))
                        .toList();
                names.stream()
                        .filter(name -> !index.files().containsKey(name))
                        .forEach(name -> found.put(name, new Brink(null)));
                List<Piece> last = index.files().get(Rungs.resolve(path, timeline.lastUri()));
                if (last != null && period.equals(periods.getLast()) && !index.hasEnded()) {
                    found.put(names.getLast(), new Brink(last.getFirst()));
                }
            }
        }
    }

    /** Whether it is a live MPD's name for a segment. */
    static boolean isTimed(String name) {
        return TIMED.matcher(name).find();
    }

    /** The name of this track's initialisation in the period of a live MPD's segment, or null for any other file. */
    static @Nullable String initializationOf(String path, int track) {
        Matcher timed = TIMED.matcher(path);
        return timed.find()
                ? path.substring(0, timed.end(2)) + "/" + track + "/" + TrackLayout.LIVE_MPD_INITIALIZATION
                : null;
    }

    private static boolean isLater(Matcher name, Matcher other, int group) {
        return Long.parseLong(name.group(group)) > Long.parseLong(other.group(group));
    }

    @Nullable
    Document document(String path) {
        String text = index.playlists().get(path);
        return text == null ? null : documents.computeIfAbsent(path, _ -> Document.of(text));
    }

    /** Null unless it is a running media playlist of a track with parts. */
    @Nullable
    PartedPlaylist parted(Title title, String path) {
        return index.notes().containsKey(TrackParts.NEXT_NOTE + path)
                ? parted.computeIfAbsent(
                                path, _ -> Optional.ofNullable(PartedPlaylist.of(new Rungs(title, index), path)))
                        .orElse(null)
                : null;
    }

    /** The id of this manifest's start, or for a top playlist that of its media playlists. Empty if all players get the same. */
    String start(String path) {
        Document document = document(path);
        return index.playlists().entrySet().stream()
                .filter(one -> document != null && document.listsPlaylists()
                        ? !TitleIndex.isMpd(one.getValue())
                        : one.getKey().equals(path))
                .flatMap(one -> Stream.ofNullable(index.notes().get(TitleIndex.START_NOTE + one.getKey())))
                .findFirst()
                .orElse("");
    }

    /** For a player that joined under this start. */
    @Nullable
    Document document(String path, String start) {
        String sequel = index.notes().get(TitleIndex.SEQUEL_NOTE + path);
        return sequel == null || start.equals(start(path))
                ? document(path)
                : sequels.computeIfAbsent(path, _ -> Document.of(sequel));
    }
}
