package hearthcast.publisher.live;

import hearthcast.client.index.Piece;
import hearthcast.client.index.TitleIndex;
import hearthcast.client.index.TrackLayout;
import hearthcast.core.catalog.SegmentKey;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Where an earlier programme's index is put before a later one's. Both may have used the same names, so the earlier files get others. */
public final class Joint {
    /** A later programme's timeline starts so long before its encoder's, which leaves room for the earlier one. */
    public static final long ROOM_MS = 7 * 86_400_000L;

    /** Before a playlist's path, the note with its newest segment's track, sequence there, and number at the encoder. */
    public static final String EDGE_NOTE = "edge ";

    public final TitleIndex earlier;
    public final TitleIndex later;

    /** How long before the later one's newest segment the earlier one's was made. */
    public final long endsApartMs;

    /** How long before the earlier one's newest segment the later one's first began. Below zero if they do not overlap. */
    public final long overlapMs;

    /** Whether the later one begins with some of the earlier one's own segments, after which it may lack others. */
    public final boolean isContinued;

    private final Map<String, List<Piece>> files;
    private final int inlines;

    /** @param earlier with pieces that name their editions */
    public Joint(TitleIndex earlier, TitleIndex later, long endsApartMs, long overlapMs, boolean isContinued) {
        this.isContinued = isContinued;
        this.earlier = earlier;
        this.later = later;
        this.endsApartMs = endsApartMs;
        this.overlapMs = overlapMs;
        this.files = new HashMap<>(later.files());
        this.inlines = files.values().stream()
                .flatMap(List::stream)
                .filter(piece -> piece.track() == TrackLayout.INDEX_TRACK)
                .mapToInt(piece -> piece.sequence() + 1)
                .max()
                .orElse(0);
    }

    /** Lists an earlier file under a name that the later programme does not have. */
    public void keep(String name, String as) {
        List<Piece> pieces = earlier.files().get(name);
        if (pieces != null) {
            files.computeIfAbsent(as, _ -> pieces.stream().map(this::apart).toList());
        }
    }

    /** The later programme's, and those that were kept. */
    public Map<String, List<Piece>> files() {
        return files;
    }

    /**
     * Moves the edge of every track on by as many sequences as any needs to clear the earlier programme's, so rungs stay in step.
     *
     * @param files of the publisher that is to adopt the result
     */
    public static TitleIndex numberedOn(TitleIndex joined, TitleIndex later, LiveFiles files) {
        Map<Integer, Integer> edges = newestByTrack(later);
        Map<String, String[]> noted = new HashMap<>();
        joined.notes().forEach((subject, note) -> {
            if (subject.startsWith(EDGE_NOTE)) {
                String[] fields = note.split(" ", 3);
                noted.put(subject, fields);
                edges.computeIfPresent(Integer.parseInt(fields[0]), (_, _) -> Integer.parseInt(fields[1]));
            }
        });
        Map<Integer, Integer> used = newestByTrack(joined);
        int by = edges.entrySet().stream()
                .mapToInt(edge -> used.getOrDefault(edge.getKey(), 0) - edge.getValue())
                .reduce(0, Math::max);
        edges.forEach((track, sequence) -> files.onStored(track, sequence + by));
        Map<String, String> notes = new HashMap<>(joined.notes());
        noted.forEach((subject, fields) ->
                notes.put(subject, fields[0] + " " + (Integer.parseInt(fields[1]) + by) + " " + fields[2]));
        return joined.with(joined.playlists(), joined.files(), notes, joined.pages());
    }

    private static Map<Integer, Integer> newestByTrack(TitleIndex index) {
        Map<Integer, Integer> newest = new HashMap<>();
        index.keys(0).forEach(key -> newest.merge(SegmentKey.track(key), SegmentKey.sequence(key), Math::max));
        newest.keySet().removeIf(track -> track < TrackLayout.FIRST_MEDIA_TRACK || track == TrackLayout.KEY_TRACK);
        return newest;
    }

    /** Bytes that travel in an index are told apart by their numbers alone. */
    private Piece apart(Piece piece) {
        return piece.inline() == null
                ? piece
                : Piece.of(piece.offset(), piece.inline(), piece.track(), piece.sequence() + inlines, true);
    }
}
