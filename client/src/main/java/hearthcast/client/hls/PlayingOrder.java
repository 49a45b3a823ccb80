package hearthcast.client.hls;

import hearthcast.client.index.StatedStretch;
import hearthcast.client.index.TitleIndex;
import hearthcast.client.index.TrackLayout;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Title;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * The segments of a track's rendition, as they are played. One that a title lists twice, such as a logo that every rung
 * opens with, is stored once, on the first track that has it.
 */
public final class PlayingOrder {
    private PlayingOrder() {}

    /** For a title on demand: the keys to fetch, in order. Throws {@link IOException} unless that {@link #isKnown}. */
    public static List<Long> of(Title title, int track, Initialization.Fetch fetch) throws Exception {
        return known(title, index(title, track, fetch), track).stream()
                .flatMap(stretch -> stretch.segments().stream())
                .map(segment -> segment.key(title.id()))
                .toList();
    }

    /** Whether this index states each track's order, or its manifests leave no doubt of it. */
    public static boolean isKnown(Title title, TitleIndex index) throws IOException {
        for (int track = 0; track < title.tracks().size(); track++) {
            if (!isKnown(title, index, track)) {
                return false;
            }
        }
        return true;
    }

    private static boolean isKnown(Title title, TitleIndex index, int track) throws IOException {
        return track < TrackLayout.FIRST_MEDIA_TRACK
                || index.orders().containsKey(track)
                || EarlierOrders.isSure(index, own(title, track));
    }

    /**
     * Whether a title's index of an earlier format is as good as this one, so that publishing it again need not make a new
     * edition. It is not if the library reads another order or initialisation from it, or if periods need their times.
     */
    public static boolean isAsGood(Title title, TitleIndex earlier, TitleIndex stated) throws IOException {
        boolean isAsGood = earlier.orders().isEmpty() && stated.servesTheSameAs(earlier) && isKnown(title, earlier);
        for (int track : stated.orders().keySet()) {
            List<StatedStretch> order = stated(title, stated, track);
            isAsGood = isAsGood
                    && (order.size() <= 1 || order.getFirst().mediaStartMs() == StatedStretch.UNKNOWN)
                    && played(order).equals(played(stated(title, earlier, track)));
        }
        return isAsGood;
    }

    private static List<Map.Entry<StatedStretch.Segment, StatedStretch.Bytes>> played(List<StatedStretch> order) {
        return order.stream()
                .flatMap(stretch -> stretch.segments().stream()
                        .map(one -> Map.entry(one, stretch.initialization().beginning())))
                .toList();
    }

    /** The first tracks need none, and a title that {@code publish} did not make may have none. */
    static TitleIndex index(Title title, int track, Initialization.Fetch fetch) throws Exception {
        if (track < TrackLayout.FIRST_MEDIA_TRACK) {
            return new TitleIndex("", Map.of(), Map.of(), List.of());
        }
        return TitleIndex.fromBytes(fetch.segment(SegmentKey.of(title.id(), TrackLayout.INDEX_TRACK, 0)));
    }

    static List<StatedStretch> known(Title title, TitleIndex index, int track) throws IOException {
        if (!isKnown(title, index, track)) {
            throw new IOException(
                    "'" + title.name() + "' may repeat segments that its index, of 0.4.0 or earlier, lists"
                            + " once; its operator has to run `hearthcast migrate --titles`");
        }
        return stated(title, index, track);
    }

    /** The same, but one that is not known may lack a segment's later turns, and those of other tracks. */
    static List<StatedStretch> stated(Title title, TitleIndex index, int track) throws IOException {
        List<StatedStretch> stated = index.orders().get(track);
        if (stated != null) {
            return stated;
        }
        return track < TrackLayout.FIRST_MEDIA_TRACK
                ? List.of(StatedStretch.untimed(StatedStretch.Bytes.NONE, own(title, track)))
                : EarlierOrders.of(index, track, own(title, track));
    }

    private static List<StatedStretch.Segment> own(Title title, int track) {
        return IntStream.range(0, title.tracks().get(track).segments())
                .mapToObj(sequence -> new StatedStretch.Segment(track, sequence))
                .toList();
    }
}
