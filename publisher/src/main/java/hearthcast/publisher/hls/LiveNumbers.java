package hearthcast.publisher.hls;

import hearthcast.client.index.PlaylistLine;
import hearthcast.publisher.live.PageSizes;
import hearthcast.publisher.read.PackageFiles;
import hearthcast.publisher.read.Playlist;
import hearthcast.publisher.read.Playlist.Item;
import hearthcast.publisher.read.Reference;
import hearthcast.publisher.read.Rendition.Segment;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/** Makes sure that one live media playlist's segments can be known by their numbers. */
final class LiveNumbers {
    private static final String SEQUENCE = "EXT-X-MEDIA-SEQUENCE";

    /** Leaves room to count on. */
    private static final long LARGEST = Long.MAX_VALUE - Integer.MAX_VALUE;

    /** So many that have slid out are still known, for a mirror that lags. */
    private static final int REMEMBERED = 32;

    private record Name(String file, long offset, long length) {
        static Name of(Reference file) {
            return new Name(file.url() == null ? file.path() : file.name(), file.offset(), file.length());
        }
    }

    private final NavigableMap<Long, Name> numbered = new TreeMap<>();
    private long statedBefore = -1;
    private int lengthBefore;

    /** What was added to that. */
    private long shift;

    /**
     * ffmpeg slides a window over a single file and leaves its number at 0, and some packagers do so with whole files. Such a
     * playlist gets the number that it should have had, by where its head was listed before, unless its numbers are IVs. A number
     * that cannot be counted on from is refused.
     */
    Playlist checked(Playlist read) {
        PlaylistLine tag = read.find(SEQUENCE);
        long stated = read.number(SEQUENCE);
        if (tag != null && (tag.value().startsWith("-") || stated > LARGEST)) {
            throw PackageFiles.bad(
                    read.path() + " line " + tag.number(), "the media sequence must be from 0 to " + LARGEST, null);
        }
        NavigableMap<Integer, Name> names = names(read.segments());
        if (names.isEmpty()
                || read.items().stream().anyMatch(item -> item.line().impliesIv())) {
            return read;
        }
        Optional<Long> known = numbered.entrySet().stream()
                .filter(one -> one.getValue().equals(names.firstEntry().getValue()) && one.getKey() >= names.firstKey())
                .map(one -> one.getKey() - names.firstKey())
                .min(Comparator.comparingLong(number -> Math.abs(number - stated - shift)));
        // One that has shrunk is a restarted encoder's, which may have a range again that came later in its last run.
        boolean hasShrunk = read.segments().size() <= lengthBefore / 2;
        lengthBefore = read.segments().size();
        long first = (stated != statedBefore || hasShrunk) && shift == 0
                ? stated
                : known.orElse(stated > statedBefore ? stated + shift : stated);
        statedBefore = stated;
        shift = first - stated;
        if (!known.equals(Optional.of(first))) {
            numbered.clear();
        }
        names.forEach((at, name) -> numbered.put(first + at, name));
        numbered.headMap(first - REMEMBERED).clear();
        return shift == 0 ? read : from(first, read);
    }

    /** Whether the last playlist needed no other number. */
    boolean isAsStated() {
        return shift == 0;
    }

    /** A playlist has the same head as the last, and is not checked. Should it slide later, that is where it will begin. */
    void onAbridged() {
        if (!numbered.isEmpty()) {
            numbered.tailMap(statedBefore + PageSizes.here().abridged()).clear();
        }
    }

    /** By their places, of those that have a file. */
    private static NavigableMap<Integer, Name> names(List<Segment> listed) {
        NavigableMap<Integer, Name> names = new TreeMap<>();
        for (int at = 0; at < listed.size(); at++) {
            Reference file = listed.get(at).reference();
            if (file != null) {
                names.put(at, Name.of(file));
            }
        }
        return names;
    }

    private static Playlist from(long first, Playlist read) {
        List<Item> items = new ArrayList<>(read.items());
        items.removeIf(item -> item.line().tag().equals(SEQUENCE));
        items.add(1, new Item(new PlaylistLine(0, "#" + SEQUENCE + ":" + first), null, null, false));
        return new Playlist(read.path(), items, read.variables());
    }
}
