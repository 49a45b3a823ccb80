package hearthcast.server.publish;

import hearthcast.client.hls.PlaylistLine;
import hearthcast.server.publish.LiveTrack.Taken;
import hearthcast.server.publish.Playlist.Item;
import hearthcast.server.publish.Rendition.Segment;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Makes sure that one live media playlist's segments can be known by their numbers. */
final class LiveNumbers {
    private static final String SEQUENCE = "EXT-X-MEDIA-SEQUENCE";

    /** Leaves room to count on. */
    private static final long LARGEST = Long.MAX_VALUE - Integer.MAX_VALUE;

    private long statedBefore = -1;

    /**
     * ffmpeg slides a window over a single file and leaves its number at 0. Such a playlist gets the number that it should
     * have had, by where it lists the range that was taken last. A number that cannot be counted on from is refused.
     */
    Playlist checked(Playlist read, @Nullable Taken newest) {
        PlaylistLine tag = read.find(SEQUENCE);
        long stated = read.number(SEQUENCE);
        if (tag != null && (tag.value().startsWith("-") || stated > LARGEST)) {
            throw PackageFiles.bad(
                    read.path() + " line " + tag.number(), "the media sequence must be from 0 to " + LARGEST, null);
        }
        boolean standsStill = stated == statedBefore;
        statedBefore = stated;
        int at = standsStill && newest != null ? placeOf(newest.segment.reference(), read.segments()) : -1;
        if (tag == null || newest == null || at < 0 || stated + at >= newest.number) {
            return read;
        }
        Item own = new Item(
                new PlaylistLine(tag.number(), "#" + SEQUENCE + ":" + (newest.number - at)), null, null, false);
        return new Playlist(
                read.path(),
                read.items().stream()
                        .map(item -> item.line().equals(tag) ? own : item)
                        .toList(),
                read.variables());
    }

    private static int placeOf(@Nullable Reference range, List<Segment> listed) {
        for (int at = listed.size() - 1; range != null && !range.isWhole() && at >= 0; at--) {
            Reference other = listed.get(at).reference();
            if (other != null
                    && other.path().equals(range.path())
                    && other.offset() == range.offset()
                    && other.length() == range.length()) {
                return at;
            }
        }
        return -1;
    }
}
