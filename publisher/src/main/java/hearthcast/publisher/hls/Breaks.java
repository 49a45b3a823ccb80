package hearthcast.publisher.hls;

import hearthcast.publisher.read.Playlist;
import hearthcast.publisher.read.Playlist.Item;
import java.util.BitSet;

/** A listing's discontinuities. Two tags on one segment count once. */
final class Breaks {
    private Breaks() {}

    /** The places of the segments that have one. */
    static BitSet in(Playlist source) {
        BitSet marked = new BitSet();
        int at = 0;
        for (Item item : source.items()) {
            if (item.line().isUri()) {
                at++;
            } else if (item.line().tag().equals("EXT-X-DISCONTINUITY")) {
                marked.set(at);
            }
        }
        return marked;
    }

    /** How many its encoder counts, up to and including the segment of this number. */
    static long upTo(Playlist source, long number) {
        long listed = number + 1 - source.number("EXT-X-MEDIA-SEQUENCE");
        return source.number("EXT-X-DISCONTINUITY-SEQUENCE")
                + in(source).get(0, Math.clamp(listed, 0, Integer.MAX_VALUE)).cardinality();
    }
}
