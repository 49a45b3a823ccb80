package hearthcast.client.hls;

import hearthcast.client.index.Piece;
import hearthcast.client.index.StatedStretch;
import hearthcast.client.index.StatedStretch.Bytes;
import hearthcast.client.index.StatedStretch.Segment;
import hearthcast.client.index.TitleIndex;
import hearthcast.core.catalog.Title;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;

/** Gives the bytes that a player needs before a track's segments, as the title's index states them. */
public final class Initialization {
    /** How the application gets a segment, with whatever patience it has. */
    @FunctionalInterface
    public interface Fetch {
        byte[] segment(long key) throws Exception;
    }

    /** Segments that are played one after another, and the bytes that a decoder needs before them. */
    public static final class Stretch {
        private final byte[] initialization;
        private final List<Long> segments = new ArrayList<>();
        private final StatedStretch first;
        private StatedStretch last;

        private Stretch(byte[] initialization, StatedStretch first) {
            this.initialization = initialization;
            this.first = first;
            this.last = first;
        }

        /** Empty if they need none. */
        public byte[] initialization() {
            return initialization.clone();
        }

        /** The keys to fetch, in order. */
        public List<Long> segments() {
            return Collections.unmodifiableList(segments);
        }

        /** On the title's timeline. Empty for a title of 0.4.0 or before. */
        public OptionalLong startMs() {
            return known(first.startMs());
        }

        /** Likewise, and empty too if its MPD gives no length. */
        public OptionalLong endMs() {
            return known(last.endMs());
        }

        /**
         * The timestamp of what is shown at its start. A DASH period's segments may hold more than it shows, so leave out what
         * comes before this, and what would come after its end. Empty if the segments are played whole.
         */
        public OptionalLong mediaStartMs() {
            return known(first.mediaStartMs());
        }

        private static OptionalLong known(long ms) {
            return ms == StatedStretch.UNKNOWN ? OptionalLong.empty() : OptionalLong.of(ms);
        }
    }

    private Initialization() {}

    /**
     * For a title on demand: that of the track's segment 0. Others may need {@linkplain #stretches another}. Empty if the
     * track needs none, as in MPEG-TS.
     */
    public static byte[] of(Title title, int track, Fetch fetch) throws Exception {
        TitleIndex index = PlayingOrder.index(title, track, fetch);
        for (StatedStretch stated : PlayingOrder.stated(title, index, track)) {
            if (stated.segments().contains(new Segment(track, 0))) {
                return read(title, index, stated.initialization(), fetch);
            }
        }
        return new byte[0];
    }

    /**
     * For a title on demand: the track's {@link PlayingOrder}, cut wherever the initialisation changes, as it may after a
     * logo or an ad, and wherever a DASH period does not go on from the one before.
     */
    public static List<Stretch> stretches(Title title, int track, Fetch fetch) throws Exception {
        TitleIndex index = PlayingOrder.index(title, track, fetch);
        Map<Bytes, byte[]> contents = new HashMap<>();
        List<Stretch> stretches = new ArrayList<>();
        for (StatedStretch stated : PlayingOrder.known(title, index, track)) {
            byte[] content = contents.get(stated.initialization());
            if (content == null) {
                content = read(title, index, stated.initialization(), fetch);
                contents.put(stated.initialization(), content);
            }
            if (stretches.isEmpty()
                    || !stated.goesOn()
                    || !Arrays.equals(content, stretches.getLast().initialization)) {
                stretches.add(new Stretch(content, stated));
            }
            Stretch stretch = stretches.getLast();
            stretch.last = stated;
            stated.segments().forEach(segment -> stretch.segments.add(segment.key(title.id())));
        }
        return List.copyOf(stretches);
    }

    private static byte[] read(Title title, TitleIndex index, Bytes bytes, Fetch fetch) throws Exception {
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        for (Piece piece : index.files().getOrDefault(bytes.file(), List.of())) {
            long from = Math.max(bytes.from(), piece.offset());
            long to = Math.min(bytes.to(), piece.end());
            if (from < to) {
                out.write(fetch.segment(piece.key(title.id())), (int) (from - piece.offset()), (int) (to - from));
            }
        }
        return out.toByteArray();
    }
}
