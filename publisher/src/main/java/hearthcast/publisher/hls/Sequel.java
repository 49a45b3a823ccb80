package hearthcast.publisher.hls;

import hearthcast.client.index.TitleIndex;
import hearthcast.publisher.live.Leap;
import hearthcast.publisher.read.PublishedNames;
import java.util.Map;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * What one media playlist gives players that joined before its last {@link Leap}. Its past has new numbers, and they would play it
 * again, so their text begins where the leap landed. For one thread at a time.
 */
final class Sequel {
    private static final String SEQUENCE = "EXT-X-MEDIA-SEQUENCE";

    private String start = "";
    private long landing = Long.MIN_VALUE;
    private long least = Long.MIN_VALUE;

    /** See {@link TitleIndex#WAITING_NOTE}. */
    private @Nullable String waitingSince;

    /** Their last text, which they keep until the playlist has a segment after the leap. */
    private @Nullable String waiting;

    /** @param first the number with which the adopted playlist begins */
    void adopt(String path, TitleIndex index, long first, @Nullable Leap leap) {
        String text = index.notes().get(TitleIndex.SEQUEL_NOTE + path);
        if (leap != null) {
            start = leap.start();
            waitingSince = index.notes().getOrDefault(TitleIndex.WAITING_NOTE + path, Long.toString(index.writtenMs()));
            // The end may have been the index that the origins refused.
            waiting = (text != null ? text : index.playlists().getOrDefault(path, "")).replace("#EXT-X-ENDLIST\n", "");
        } else if (text != null) {
            start = index.notes().getOrDefault(TitleIndex.START_NOTE + path, "");
            landing = PublishedNames.read(path, text).number(SEQUENCE);
            waiting = landing < first ? text : null;
            waitingSince = index.notes().get(TitleIndex.WAITING_NOTE + path);
        }
    }

    boolean isWaiting() {
        return waiting != null;
    }

    /** The number with which it begins, or one below all. */
    long landing() {
        return landing;
    }

    /** It may not begin before this number, since players may have had the moments up to there. */
    void putOff(long sequence) {
        least = Math.max(least, sequence);
    }

    /** This publisher has taken the segments of these numbers at the edge. */
    void onTaken(long first, long last) {
        if (waiting != null && last >= least) {
            waiting = null;
            landing = Math.max(first, least);
        }
    }

    /**
     * Puts it among the index's notes, or takes it out once the window has slid to the landing.
     *
     * @param from gives the playlist from the segment of this number on
     */
    void note(Map<String, String> notes, String path, long first, String end, LongFunction<String> from) {
        String text = waiting != null ? waiting : landing > first ? from.apply(landing) : null;
        notes.compute(TitleIndex.SEQUEL_NOTE + path, (_, _) -> text == null ? null : text + end);
        notes.compute(TitleIndex.WAITING_NOTE + path, (_, _) -> waiting == null ? null : waitingSince);
        notes.compute(TitleIndex.START_NOTE + path, (_, _) -> text == null ? null : start);
    }
}
