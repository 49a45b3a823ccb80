package hearthcast.server.publish;

import hearthcast.BadInput;
import hearthcast.server.publish.LiveTrack.Taken;
import hearthcast.server.publish.PackageFiles.Content;
import hearthcast.server.publish.Playlist.Item;
import hearthcast.server.publish.Rendition.Segment;
import hearthcast.server.source.HttpSource.Stat;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The part of a long window that a live playlist already had when its programme began here. The edge must not wait for hours
 * of video, and a playlist may not grow backwards (RFC 8216, 6.2.1). So these segments are listed as gaps at first, and filled
 * in from the newest. For one thread at a time.
 */
final class LiveHistory {
    /** Keys and maps are read before the channel starts, so the window reaches back over no more of them. */
    private static final int MOST_TAGS = 64;

    /** A new segment waits for the turn that is under way, which ends once it has read so many bytes or files. */
    private static final int TURN_BYTES = 256 << 10;

    private static final int LOCAL_TURN = 64;
    private static final int FETCHED_TURN = 2;

    /** A source that fails is asked again a segment later, and the gap stays after so many tries at which it gave its newest. */
    private static final int TRIES = 3;

    private final LiveTitle title;
    private final LiveTrack track;
    private final LiveWindow window;

    /** Oldest first. */
    private final Deque<Taken> owed = new ArrayDeque<>();

    /** The encoder's numbers of the segments just before a discontinuity. Each stands for its encoding (RFC 8216, 4.3.2.3). */
    private final Set<Long> beforeBreaks = new HashSet<>();

    /** No file that is owed was written later, by this clock or that of the file system. */
    private long listedMs;

    /** By path, the sizes of the newest files then. One that holds many segments goes on growing. */
    private final Map<String, Long> listedBytes = new HashMap<>();

    private long retryMs = Long.MIN_VALUE;
    private int failures;

    LiveHistory(LiveTitle title, LiveTrack track, LiveWindow window) {
        this.title = title;
        this.track = track;
        this.window = window;
    }

    /** The encoder's number of the oldest segment before {@code from} whose keys and map can be had. */
    long reach(Playlist source, long from) {
        long number = source.number("EXT-X-MEDIA-SEQUENCE") + source.segments().size();
        Map<String, Long> nextOfRole = new HashMap<>();
        Set<String> files = new HashSet<>();
        for (Item item : source.items().reversed()) {
            if (item.line().isUri()) {
                number--;
            } else if (item.line().tag().equals("EXT-X-DISCONTINUITY")) {
                beforeBreaks.add(number - 1);
            } else if (number <= from
                    && (item.reference() != null || item.line().tag().equals("EXT-X-KEY"))) {
                Long until = nextOfRole.put(LiveTags.role(item.line()), number);
                Reference file = item.reference();
                if (until != null
                        && file != null
                        && files.add(file.path() + "@" + file.offset())
                        && (files.size() > MOST_TAGS || !canPlace(file))) {
                    return until;
                }
            }
        }
        return number;
    }

    /** Owes these segments, which lead up to the first that were taken, and returns those with a gap for each before them. */
    List<Taken> begin(List<Segment> earlier, List<Taken> taken) {
        Taken first = taken.getFirst();
        for (int back = Math.min(earlier.size(), first.sequence); back > 0; back--) {
            owed.add(first.gapBefore(back, earlier.get(earlier.size() - back)));
        }
        title.files.setOwed(track.track(), owes());
        listedMs = taken.stream()
                .flatMap(one -> Stream.ofNullable(one.stat))
                .mapToLong(Stat::modifiedMs)
                .reduce(System.currentTimeMillis(), Math::max);
        for (Taken one : taken) {
            Reference file = one.segment.reference();
            if (file != null && one.stat != null) {
                listedBytes.put(file.path(), one.stat.size());
            }
        }
        return Stream.concat(owed.stream(), taken.stream()).toList();
    }

    boolean owes() {
        return !owed.isEmpty();
    }

    /** A restarted encoder writes other pictures under the old names. */
    void giveUp() {
        if (owes()) {
            owed.clear();
            title.files.setOwed(track.track(), false);
        }
    }

    /**
     * Takes a turn's worth.
     *
     * @param first the number of the first that is listed now
     */
    void fill(long first, List<Segment> listed, long nowMs) {
        long bytes = 0;
        for (int files = 0, most = 1; owes() && nowMs >= retryMs && bytes < TURN_BYTES && files < most; files++) {
            Taken gap = owed.getLast();
            if (gap.number < first || !window.lists(gap.number) || !title.files.isFree(track.track(), gap.sequence)) {
                giveUp();
                break;
            }
            Segment segment = listed.get((int) (gap.number - first));
            Reference file = segment.reference();
            Content content = file == null ? null : track.tryRead(file);
            boolean isFetched = file != null && file.url() != null;
            if (content == null && isFetched && !segment.optional() && (!givesNewest(listed) || ++failures < TRIES)) {
                retryMs = nowMs + segment.durationMs();
                break;
            }
            owed.removeLast();
            title.files.setOwed(track.track(), owes());
            failures = 0;
            most = isFetched ? FETCHED_TURN : LOCAL_TURN;
            if (file != null && content != null && isSound(file, content)) {
                window.fill(gap.number, title.files.placeEarlier(file, content.bytes(), track.track(), gap.sequence));
                bytes += content.bytes().length;
                if (beforeBreaks.contains(gap.number)) {
                    track.sampleEarlier(gap.sequence, segment, content.bytes());
                }
            } else {
                title.files.fillEarlier(track.track(), gap.sequence);
            }
        }
    }

    /** An encoder that restarts writes its first files before its playlist. A server's dates say nothing of that. */
    private boolean isSound(Reference file, Content content) {
        boolean hasOnlyGrown =
                !file.isWhole() && content.stat().size() >= listedBytes.getOrDefault(file.path(), Long.MAX_VALUE);
        return content.bytes().length > 0
                && content.bytes().length <= LiveFiles.MAX_PIECE_BYTES
                && (file.url() != null || hasOnlyGrown || content.stat().modifiedMs() <= listedMs);
    }

    private boolean givesNewest(List<Segment> listed) {
        return listed.reversed().stream()
                .filter(one -> !one.optional())
                .flatMap(one -> Stream.ofNullable(one.reference()))
                .limit(2)
                .anyMatch(file -> track.tryStat(file) != null);
    }

    private boolean canPlace(Reference file) {
        try {
            title.place(file);
            return true;
        } catch (BadInput | UncheckedIOException _) {
            return false;
        }
    }
}
