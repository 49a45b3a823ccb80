package hearthcast.client.hls;

import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Title;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The segments of a track's rendition, as they are played. One that a title lists twice, such as a logo that every rung
 * opens with, is stored once, on the first track that has it. The index then has the rendition's order among its texts.
 */
public final class PlayingOrder {
    private PlayingOrder() {}

    /** For a title on demand: the keys to fetch, in order. */
    public static List<Long> of(Title title, int track, Initialization.Fetch fetch) throws Exception {
        String text = track < TrackLayout.FIRST_MEDIA_TRACK
                ? null
                : TitleIndex.fromBytes(fetch.segment(SegmentKey.of(title.id(), TrackLayout.INDEX_TRACK, 0)))
                        .playlists()
                        .get(path(track));
        if (text == null) {
            return IntStream.range(0, title.tracks().get(track).segments())
                    .mapToObj(sequence -> SegmentKey.of(title.id(), track, sequence))
                    .toList();
        }
        return text.lines()
                .map(line -> line.split(" ", -1))
                .map(words -> SegmentKey.of(title.id(), Integer.parseInt(words[1]), Integer.parseInt(words[2])))
                .toList();
    }

    /** Where the index has it, unless it is that of the track's own numbers. No real path has an empty step. */
    public static String path(int track) {
        return "hearthcast-order//" + track;
    }

    /** Each line is a comment to whatever reads it as a playlist. */
    public static String text(List<Piece> played) {
        return played.stream()
                .map(piece -> "# " + piece.track() + " " + piece.sequence() + "\n")
                .collect(Collectors.joining());
    }
}
