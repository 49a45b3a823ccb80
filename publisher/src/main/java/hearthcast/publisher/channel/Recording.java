package hearthcast.publisher.channel;

import hearthcast.client.index.Pages;
import hearthcast.client.index.Piece;
import hearthcast.client.index.TitleIndex;
import hearthcast.client.index.TrackLayout;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Track;
import hearthcast.publisher.read.Playlist;
import hearthcast.publisher.read.PublishedNames;
import hearthcast.publisher.read.Reference;
import hearthcast.publisher.upload.EditionPart;
import hearthcast.publisher.upload.EditionStore;
import java.io.IOException;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The media of a channel that has ended or been abandoned, by which a later publisher tells whether its encoder has the same event. */
final class Recording {
    /** In the index of a programme whose past a publisher of 0.6.0 has dropped. */
    private static final String LEAP_NOTE = "leapt";

    private record Mark(long length, long checksum) {
        static Mark of(Piece piece) {
            return new Mark(piece.length(), piece.checksum());
        }
    }

    private final int edition;
    private final TitleIndex index;
    private final Set<Long> keys = new HashSet<>();
    private final Set<Mark> marks = new HashSet<>();

    /** Without those that are only kept for players who are behind. */
    private final Set<Mark> listed = new HashSet<>();

    /** The same by format, since a playlist and an MPD over the same files may each have some that the other lacks. */
    private final Set<Mark> inPlaylists = new HashSet<>();

    private final Set<Mark> inMpds = new HashSet<>();

    /** Without sound and subtitles, in which two events may be equally silent. */
    private final Set<Mark> pictures = new HashSet<>();

    /** By segment, its keys and map, and then an MPD's. An encoder that restarts may write others under the same names. */
    private final Map<Mark, Set<Mark>> playedWith = new HashMap<>();

    private final Set<Mark> initializations = new HashSet<>();

    private final Set<Mark> met = new HashSet<>();
    private final @Nullable Mark last;

    /** Those of the top rung, and what the encoder has by track and sequence. */
    private final NavigableMap<Long, Mark> ofTop = new TreeMap<>();

    private final Map<Long, Mark> metAt = new HashMap<>();

    /** How many segments its playlists have, where one that is repeated counts each time, and a gap does not. */
    private long filled;

    private boolean hasGaps;

    private final boolean hasEnded;
    private final boolean hasLeapt;
    private final @Nullable Prologue prologue;

    Recording(int edition, TitleIndex index) {
        int top = index.rungs().isEmpty() ? Track.NONE : index.rungs().getLast().track();
        this.edition = edition;
        this.index = index;
        this.prologue = Prologue.of(index);
        List<Integer> rungs = index.rungs().stream()
                .filter(rung -> rung.kbps() > 0)
                .map(TitleIndex.Rung::track)
                .toList();
        // A prologue's sequences may be the higher ones.
        int firstOwn = Integer.parseInt(index.notes().getOrDefault(Reunion.JOINED_NOTE, "0"));
        Set<String> named = new HashSet<>();
        Map<String, Map<Long, Long>> segments = new HashMap<>();
        index.playlists().forEach((path, text) -> {
            if (text.contains("#EXTINF")) {
                Playlist playlist = PublishedNames.read(path, text);
                playlist.references().map(Reference::path).forEach(named::add);
                playlist.segments().stream()
                        .flatMap(segment -> Stream.ofNullable(segment.reference()))
                        .forEach(file -> segments.computeIfAbsent(file.path(), _ -> new HashMap<>())
                                .put(file.offset(), file.length()));
                noteKeysAndMaps(playlist);
                hasGaps |= playlist.has("EXT-X-GAP");
                filled += playlist.segments().stream()
                        .filter(one -> !one.optional())
                        .count();
            }
        });
        for (var entry : index.files().entrySet()) {
            List<Piece> file = entry.getValue();
            if (entry.getKey().startsWith(TrackLayout.LIVE_MPD_FOLDER)) {
                file.stream()
                        .filter(piece -> piece.inline() != null)
                        .forEach(piece -> initializations.add(Mark.of(piece)));
            }
            boolean isOfMpd = entry.getKey().startsWith(TrackLayout.LIVE_MPD_FOLDER)
                    && !entry.getKey().endsWith(TrackLayout.LIVE_MPD_INITIALIZATION);
            noteAside(
                    entry.getKey(),
                    file,
                    isOfMpd ? Map.of(0L, Reference.WHOLE) : segments.getOrDefault(entry.getKey(), Map.of()));
            List<Piece> media =
                    file.stream().filter(piece -> isMedia(piece.track())).toList();
            for (Piece piece : media) {
                keys.add(piece.key(edition));
                // No checksum covers just a file that grew, or one that the rest of another leads.
                boolean isRecut = piece.offset() < 0 || (media.size() == 1 && file.size() > 1);
                Mark mark = isRecut ? new Mark(file.getLast().end(), Piece.UNCHECKED) : Mark.of(piece);
                marks.add(mark);
                if (rungs.isEmpty() || rungs.contains(piece.track())) {
                    pictures.add(mark);
                }
                if (named.contains(entry.getKey()) || entry.getKey().startsWith(TrackLayout.LIVE_MPD_FOLDER)) {
                    list(mark, entry.getKey());
                }

                if ((top == Track.NONE || piece.track() == top) && SegmentKey.title(piece.key(edition)) >= firstOwn) {
                    ofTop.put(SegmentKey.of(edition, piece.track(), piece.sequence()), mark);
                }
            }
        }
        last = ofTop.isEmpty() ? null : ofTop.lastEntry().getValue();
        hasEnded = index.hasEnded();
        hasLeapt = index.notes().containsKey(LEAP_NOTE);
    }

    /** Of one whose pages cannot all be read, it knows only those, as if they were its files. */
    static Recording ofPages(int edition, TitleIndex head) {
        Map<String, List<Piece>> pages = new HashMap<>();
        head.pages().pieces().forEach(page -> pages.put("hearthcast-page-" + page.sequence(), List.of(page)));
        return new Recording(edition, head.with(Map.of(), pages, Map.of(), Pages.NONE));
    }

    /**
     * A segment whose number was used lies on the asset track.
     *
     * @param lengths of the file's segments, by offset
     */
    private void noteAside(String name, List<Piece> file, Map<Long, Long> lengths) {
        for (Piece piece : file) {
            Long stated = lengths.get(piece.offset());
            if (stated != null && piece.track() == TrackLayout.ASSET_TRACK) {
                long length = stated == Reference.WHOLE ? file.getLast().end() : stated;
                Mark mark = length == piece.length() ? Mark.of(piece) : new Mark(length, Piece.UNCHECKED);
                keys.add(piece.key(edition));
                marks.add(mark);
                list(mark, name);
                pictures.add(mark);
            }
        }
    }

    private void list(Mark mark, String name) {
        listed.add(mark);
        (name.startsWith(TrackLayout.LIVE_MPD_FOLDER) ? inMpds : inPlaylists).add(mark);
    }

    int edition() {
        return edition;
    }

    /** Its own, and those that have its segments. A past that was joined to it is of another programme. */
    Set<Integer> editions() {
        return Stream.concat(Stream.of(edition), keys.stream().map(SegmentKey::title))
                .collect(Collectors.toSet());
    }

    TitleIndex index() {
        return index;
    }

    boolean hasEnded() {
        return hasEnded;
    }

    @Nullable
    Prologue prologue() {
        return prologue;
    }

    /** Takes note of what the encoder lists. */
    void meet(List<EditionPart> parts) {
        parts.stream()
                .filter(part -> part.track() != TrackLayout.KEY_TRACK && part.length() > Track.GAP_BYTES)
                .forEach(this::meet);
    }

    /** Whether the encoder lists nothing else, or has its last picture. It may have what was a gap, or came too late. */
    boolean isOfSameEvent() {
        return marks.containsAll(met) || met.contains(last);
    }

    /** If so, the encoder is not shown to have another event. It may have been stopped in the middle of this one. */
    boolean sharesPictures() {
        return !Collections.disjoint(pictures, met);
    }

    /** Whether both have other pictures at some place before that one, as two events with the same closing do, or two encoders. */
    boolean differsEarlier() {
        return metAt.entrySet().stream()
                .filter(one -> one.getValue().equals(last))
                .max(Map.Entry.comparingByKey())
                .filter(end -> ofTop.entrySet().stream().anyMatch(own -> {
                    Mark theirs = metAt.get(end.getKey() - (ofTop.lastKey() - own.getKey()));
                    return theirs != null && !marks.contains(theirs) && !met.contains(own.getValue());
                }))
                .isPresent();
    }

    /** Whether the encoder has all of it, and more than the origins do. */
    boolean gainsByReplacement(EditionStore store) throws IOException {
        if (!met.containsAll(marks)) {
            // What a leap dropped is kept for a while, and may be another encoder's.
            return hasLeapt && met.containsAll(listed) && met.size() > listed.size();
        }
        Set<Long> held = new HashSet<>();
        for (int id : editions()) {
            held.addAll(store.stock(id));
        }
        return !held.containsAll(keys) || met.size() > listed.size() || (hasGaps && metAt.size() > filled);
    }

    /** Whether the other has all that this one lists, with the same keys and maps. */
    boolean isPartOf(Recording other) {
        return areAmong(inPlaylists, other.inPlaylists)
                && areAmong(inMpds, other.inMpds)
                && other.initializations.containsAll(initializations)
                && playedWith.entrySet().stream()
                        .allMatch(one -> other.playedWith
                                .getOrDefault(one.getKey(), one.getValue())
                                .containsAll(one.getValue()));
    }

    private static boolean areAmong(Set<Mark> some, Set<Mark> others) {
        Set<Mark> theirs = new HashSet<>(others);
        others.forEach(mark -> theirs.add(new Mark(mark.length, Piece.UNCHECKED)));
        return theirs.containsAll(some);
    }

    private void noteKeysAndMaps(Playlist playlist) {
        Map<String, Mark> byRole = new HashMap<>();
        for (Playlist.Item item : playlist.items()) {
            Reference file = item.reference();
            Mark mark = file == null
                    ? null
                    : index.files().getOrDefault(file.path(), List.of()).stream()
                            .filter(piece -> piece.offset() == file.offset())
                            .findFirst()
                            .map(Mark::of)
                            .orElse(null);
            if (mark != null && item.line().isUri()) {
                playedWith.computeIfAbsent(mark, _ -> new HashSet<>()).addAll(byRole.values());
            } else if (mark != null) {
                byRole.put(Playlist.role(item.line()), mark);
            }
        }
    }

    private void meet(EditionPart part) {
        Mark exact = Mark.of(Piece.of(0, part.content().get(), part.track(), part.sequence(), false));
        Mark recut = new Mark(part.length(), Piece.UNCHECKED);
        Mark mark = marks.contains(recut) && !marks.contains(exact) ? recut : exact;
        if (isMedia(part.track()) || marks.contains(mark)) {
            met.add(mark);
            metAt.put(SegmentKey.of(0, part.track(), part.sequence()), mark);
        }
    }

    private static boolean isMedia(int track) {
        return track >= TrackLayout.FIRST_MEDIA_TRACK && track != TrackLayout.KEY_TRACK;
    }
}
